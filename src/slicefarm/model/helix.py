"""A sample that moves along the axis as it turns: which heights make the volume, and which projections see each.

Neighbouring slices that share their projections are a *storey*, which is summed as an ordinary scan of those.
Rows are binned here. Travel is in degrees from the first projection.
"""

import functools
import itertools
import math
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, Any

from slicefarm.model.errors import invalid

if TYPE_CHECKING:
    from slicefarm.model.sights import Sights, Turning, Windows

NAME = "helical_rows_per_turn"
RISES = 1e-3, 1e5
"""The least and the most size."""
_LEAST_TRAVEL_DEG, _HAIR = 175, 1e-6
_AMPLE = 8 / 7
"""A level view of over half a turn keeps an eighth of the rows."""


class Helix:
    """Making one takes no time. The `drift` is as in `Sights`. It changes a slice's projections, but not the volume."""

    def __init__(self, rows_per_turn: float, angles_deg: Sequence[float], rows: int, drift: bytes = b"") -> None:
        self._rows_per_turn, self._angles_deg, self.rows, self._drift = rows_per_turn, angles_deg, rows, drift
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

    def with_rise(self, rows_per_turn: float) -> "Helix":
        other = Helix(rows_per_turn, self._angles_deg, self.rows, self._drift)
        other.turning = self.turning
        return other

    def storeys(self, slices: range, lit: range | None = None) -> Iterator[tuple[range, range]]:
        """Runs of these slices, each with its projections. Those never depend on which slices are asked for.

        If only some rows are `lit`, a slice does without the others, unless that leaves under half a turn.
        """
        windows = self.windows_of(slices, lit)
        for first, stop in itertools.pairwise(windows.storeys().tolist()):
            yield slices[first:stop], range(windows.first[first], windows.stop[first])

    def windows_of(self, slices: range, lit: range | None = None) -> "Windows":
        return self._sights.windows(self._heights(slices), lit)

    @functools.cached_property
    def windows(self) -> "Windows":
        """Of every slice."""
        return self.windows_of(range(self.slices))

    @functools.cached_property
    def longest_window(self) -> int:
        return int(self.windows.lengths.max())

    @functools.cached_property
    def mean_storey_rows(self) -> float:
        return self.slices / (len(self.windows.storeys()) - 1)

    @functools.cached_property
    def low_storey_rows(self) -> float:
        """The mean without the tallest, since a task may have none of those."""
        edges = self.windows.storeys()
        heights = edges[1:] - edges[:-1]
        heights.sort()
        return float(heights[: max(1, len(heights) * 3 // 4)].mean())

    def slices_with_wedges(self, used: Sequence[int]) -> list[int]:
        """Those for which these projections miss part of half a turn."""
        return self._sights.with_wedges(self.windows, used)

    @functools.cached_property
    def slices_out_of_view(self) -> list[int]:
        """Those that the drift takes beyond the detector for part of their half turn."""
        return self._sights.out_of_view(self._heights(range(self.slices))) if self._drift else []

    def level_view(self, place: float, is_full_turn: bool, lit: range) -> tuple[range, range]:
        """Half a turn or a whole one, this share along the scan, and the slices that stay in the `lit` rows."""
        most_deg = (len(lit) - 1) / abs(self._speed) / _AMPLE
        travel_deg = min(self._end_deg, max(180, min(360, most_deg)) if is_full_turn else 180)
        start_deg = place * (self._end_deg - travel_deg)
        window = self.turning.window(start_deg, start_deg + travel_deg)
        drift = sorted(memoryview(self._drift).cast("d")[window.start : window.stop]) or [0]
        least, most = sorted(self.row_of_first_slice_at(self._angles_deg[k]) for k in (window[0], window[-1]))
        least, most = least + drift[len(drift) // 20], most + drift[-1 - len(drift) // 20]
        first = min(max(0, math.ceil(lit.start - least)), self.slices - 1)
        return window, range(first, max(first + 1, min(self.slices, math.floor(lit.stop - most))))

    def require_volume(self, bin: int) -> None:
        if back := self.turning.turns_back_at:
            raise invalid(
                f"{NAME} needs angles that keep turning one way and go on beyond 360, but they turn back at "
                f"projection {back:,}, to {self._angles_deg[back]:g}."
            )
        if self._end_deg < _LEAST_TRAVEL_DEG:
            raise invalid(f"{NAME} needs half a turn or more, but the angles cover {self._end_deg:.4g} degrees.")
        start, end = sorted((edge - self.first_row) / self._speed for edge in (0, self.rows - 1))
        if min(self._end_deg, end) - max(0, start) + _HAIR / abs(self._speed) < self._half_deg - _HAIR:
            raise invalid(
                f"With this {NAME}, no height stays in view for half a turn. Its size must be under about "
                f"{2 * bin * (self.rows - 1):,}."
            )

    def require_two_angles(self, usable: Sequence[int], slices: range | None = None) -> None:
        """Of these projections, for these slices or all."""
        if lacking := self.turning.without_two_angles(self.windows_of(slices) if slices else self.windows, usable):
            raise invalid(
                f"With this {NAME}, some slices are seen only by projections {lacking[0]:,} to {lacking[-1]:,}. "
                "skip_projections and pick_projections must leave two angles of those."
            )

    @functools.cached_property
    def turning(self) -> "Turning":
        from slicefarm.model.sights import turning_of  # With numpy, which most commands do without.

        return turning_of(self._angles_deg)

    @property
    def _sights(self) -> "Sights":
        from slicefarm.model.sights import Sights

        return Sights(self.turning, self._speed, self._end_deg, self.rows, self._drift)

    def _heights(self, slices: range) -> range:
        return range(self.first_row + slices.start, self.first_row + slices.stop)


helix_for = functools.lru_cache(16)(Helix)
