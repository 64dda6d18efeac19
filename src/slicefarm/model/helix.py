"""A sample that moves along the axis as it turns: which heights make the volume, and which projections see each.

Neighbouring slices that share their projections are a *storey*, which is summed as an ordinary scan of those.
Rows are binned here. Travel is in degrees from the first projection.
"""

import functools
import itertools
import math
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from typing import Any

from slicefarm.model.errors import invalid
from slicefarm.model.wedges import FEWEST_ANGLES, missing_wedges

NAME = "helical_rows_per_turn"
_GRIDS_DEG = [22.5 / 2**halvings for halvings in range(8)]
"""A storey's projections begin and end on the coarsest of these that keeps its half turn, or its whole one."""
_LEAST_TRAVEL_DEG, _HAIR = 175, 1e-6
_HARMLESS_DEG, _HARMLESS_STEPS, _MOST_JUDGED = 10, 4, 200
_AMPLE = 8 / 7
"""A level view of over half a turn keeps an eighth of the rows."""


class Helix:
    def __init__(self, rows_per_turn: float, angles_deg: Sequence[float], rows: int) -> None:
        self._rows_per_turn, self._angles_deg, self.rows = rows_per_turn, angles_deg, rows
        turned_deg = angles_deg[-1] - angles_deg[0]
        self._end_deg = abs(turned_deg) * len(angles_deg) / max(1, len(angles_deg) - 1)
        """The last projection stands for a step too."""
        self._speed = rows_per_turn / 360 * (-1 if turned_deg < 0 else 1)
        self._half_deg = min(180, self._end_deg)
        self.seen_deg = min(self._end_deg, (rows - 1) / abs(self._speed))
        """The longest that any height is in view."""
        self.seen_share = self.seen_deg / self._end_deg if self._end_deg else 1
        first_rise, last_rise = (self._speed * travel for travel in (self._half_deg, self._end_deg - self._half_deg))
        top, bottom = (-last_rise, -first_rise) if self._speed > 0 else (-first_rise, -last_rise)
        self.first_row = math.ceil(top - _HAIR)
        """Of the first projection, for slice 0. It may be beyond the detector."""
        self.slices = max(1, math.floor(rows - 1 + bottom + _HAIR) + 1 - self.first_row)

    def row_of_first_slice_at(self, angle_deg: Any) -> Any:
        """For a number, or an array."""
        return self.first_row + self._rows_per_turn * (angle_deg - self._angles_deg[0]) / 360

    def offset(self, projection: int) -> int:
        """What turns a slice's number into the detector's row at it, or just before it."""
        return math.floor(float(self.row_of_first_slice_at(self._angles_deg[projection])))

    def storeys(self, slices: range, lit: range | None = None) -> Iterator[tuple[range, range]]:
        """Runs of these slices, each with its projections. Those never depend on which slices are asked for.

        If only some rows are `lit`, a slice does without the others, unless that leaves under half a turn.
        """
        for arc, alike in itertools.groupby(slices, lambda number: self._summed_arc(number, lit)):
            run = list(alike)
            yield range(run[0], run[-1] + 1), self._projections_in(*arc)

    @functools.cached_property
    def windows(self) -> list[range]:
        """The projections of every storey."""
        return [projections for _, projections in self.storeys(range(self.slices))]

    def slices_with_wedges(self, used: Sequence[int]) -> list[int]:
        """Those for which these projections miss part of half a turn. Of very many storeys, it looks at a sample."""
        places = [(-1, self._angles_deg[0]), *((k, self._angles_deg[k]) for k in used)]
        places.append((len(self._angles_deg), self._angles_deg[-1]))
        harmless_deg = max(_HARMLESS_DEG, _HARMLESS_STEPS * self._end_deg / len(used))
        gaps = [(a, b) for (a, start), (b, end) in itertools.pairwise(places) if abs(end - start) > harmless_deg]
        storeys = self.storeys(range(self.slices)) if 0 < len(gaps) <= _MOST_JUDGED else ()
        near = [it for it in storeys if any(a < it[1].stop and it[1].start <= b for a, b in gaps)]
        found = list[int]()
        for first in range(0, len(near), step := 1 + len(near) // _MOST_JUDGED):
            own = used[bisect_left(used, near[first][1].start) : bisect_left(used, near[first][1].stop)]
            if len(own) < FEWEST_ANGLES or missing_wedges([self._angles_deg[k] for k in own]):
                found += (number for slices, _ in near[first : first + step] for number in slices)
        return found

    def level_view(self, place: float, is_full_turn: bool, lit: range) -> tuple[range, range]:
        """Half a turn or a whole one, this share along the scan, and the slices that stay in the `lit` rows."""
        most_deg = (len(lit) - 1) / abs(self._speed) / _AMPLE
        travel_deg = min(self._end_deg, max(180, min(360, most_deg)) if is_full_turn else 180)
        start_deg = place * (self._end_deg - travel_deg)
        window = self._projections_in(start_deg, start_deg + travel_deg)
        least, most = sorted(self.row_of_first_slice_at(self._angles_deg[k]) for k in (window[0], window[-1]))
        first = min(max(0, math.ceil(lit.start - least)), self.slices - 1)
        return window, range(first, max(first + 1, min(self.slices, math.floor(lit.stop - most))))

    def on_detector(self, start: int, stop: int) -> range:
        """An edge's row stands in for all beyond it."""
        return range(min(max(start, 0), self.rows - 1), max(min(stop, self.rows), 1))

    def require_volume(self, bin: int) -> None:
        steps = [later - angle for angle, later in itertools.pairwise(self._angles_deg)]
        if min(steps, default=0) < 0 < max(steps):
            back = next(place for place, step in enumerate(steps, 1) if step * next(filter(None, steps)) < 0)
            raise invalid(
                f"{NAME} needs angles that keep turning one way and go on beyond 360, but they turn back at "
                f"projection {back:,}, to {self._angles_deg[back]:g}."
            )
        if self._end_deg < _LEAST_TRAVEL_DEG:
            raise invalid(f"{NAME} needs half a turn or more, but the angles cover {self._end_deg:.4g} degrees.")
        if self._seen_deg_of(0) < self._half_deg - _HAIR:
            raise invalid(
                f"With this {NAME}, no height stays in view for half a turn. Its size must be under about "
                f"{2 * bin * (self.rows - 1):,}."
            )

    def _seen_deg_of(self, number: int) -> float:
        start, end = self._seen_arc(number, range(self.rows))
        return end - start + _HAIR / abs(self._speed)

    def _seen_arc(self, number: int, rows: range) -> tuple[float, float]:
        start, end = sorted((edge - self.first_row - number) / self._speed for edge in (rows[0], rows[-1]))
        return max(0, start), min(self._end_deg, end)

    def _summed_arc(self, number: int, lit: range | None) -> tuple[float, float]:
        whole = self._on_a_grid(*self._seen_arc(number, range(self.rows)))
        start, end = self._seen_arc(number, lit) if lit else whole
        start, end = max(start, whole[0]), min(end, whole[1])
        return self._on_a_grid(start, end) if lit and end - start >= self._half_deg - _HAIR else whole

    def _on_a_grid(self, start: float, end: float) -> tuple[float, float]:
        needed_deg = 360 if end - start >= 360 - _HAIR else self._half_deg
        for grid in _GRIDS_DEG:
            first = math.ceil(start / grid - _HAIR) * grid
            last = end if end == self._end_deg else math.floor(end / grid + _HAIR) * grid
            if last - first >= needed_deg - _HAIR:
                return first, last
        return start, end

    def _projections_in(self, start_deg: float, end_deg: float) -> range:
        origin_deg = self._angles_deg[0]
        first, stop = (
            bisect_left(self._angles_deg, travel - _HAIR, key=lambda angle: abs(angle - origin_deg))
            for travel in (start_deg, end_deg)
        )
        first = min(first, len(self._angles_deg) - 1)
        return range(first, max(stop, first + 1))


helix_for = functools.lru_cache(64)(Helix)
