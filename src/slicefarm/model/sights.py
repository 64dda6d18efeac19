"""Which projections of a helix see each height, for many heights at once. helix.py has the words.

The leader asks this on its event loop, so nothing here loops over projections or over slices.
"""

import functools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from slicefarm.model.wedges import FEWEST_ANGLES, HALF_TURN, PER_DEG, is_wedge

Floats = NDArray[np.float64]
Whole = NDArray[np.intp]
HAIR = 1e-6
_GRIDS_DEG = [22.5 / 2**halvings for halvings in range(8)]
"""A storey's projections begin and end on the coarsest of these that keeps its half turn, or its whole one."""
_HARMLESS_DEG, _HARMLESS_STEPS, _MOST_JUDGED = 10, 4, 200


class Turning:
    """The angles, which all the rises of a sweep share."""

    def __init__(self, angles_deg: Sequence[float]) -> None:
        self.angles_deg = np.array(angles_deg, float)
        self.travel_deg = np.abs(self.angles_deg - self.angles_deg[0])

    @functools.cached_property
    def turns_back_at(self) -> int | None:
        ways = np.sign(np.diff(self.angles_deg))
        back = np.flatnonzero(ways * ways[ways != 0][:1].sum() < 0)
        return int(back[0]) + 1 if back.size else None

    def without_two_angles(self, windows: "Windows", usable: Sequence[int]) -> range | None:
        """The first such window."""
        own = windows.among(usable)
        ends = np.array([own.first, own.stop - 1]).clip(0, len(usable) - 1)
        first, last = self.angles_deg[ends if len(usable) == len(self.angles_deg) else as_array(usable)[ends]]
        lacking = np.flatnonzero((own.lengths < 2) | (first == last))
        return range(windows.first[lacking[0]], windows.stop[lacking[0]]) if lacking.size else None

    def window(self, start_deg: float, end_deg: float) -> range:
        return range(*(int(ends[0]) for ends in self.windows(np.array([start_deg]), np.array([end_deg]))))

    def windows(self, start_deg: Floats, end_deg: Floats) -> "Windows":
        first = self.travel_deg.searchsorted(start_deg - HAIR).clip(None, len(self.travel_deg) - 1)
        return Windows(first, np.maximum(self.travel_deg.searchsorted(end_deg - HAIR), first + 1))


turning_of = functools.lru_cache(16)(Turning)


class Windows(NamedTuple):
    """For each of some slices, its first projection and the one after its last."""

    first: Whole
    stop: Whole

    def storeys(self) -> Whole:
        """Where each begins among those slices, and where the last one ends."""
        return np.flatnonzero(np.r_[True, (np.diff(self.first) != 0) | (np.diff(self.stop) != 0), True])

    def among(self, numbers: Sequence[int]) -> "Windows":
        """As places in this ascending list of projections."""
        if isinstance(numbers, range) and not numbers.start:
            return Windows(self.first.clip(None, len(numbers)), self.stop.clip(None, len(numbers)))
        listed = as_array(numbers)
        return Windows(listed.searchsorted(self.first), listed.searchsorted(self.stop))

    def runs(self) -> list[tuple[int, int]]:
        """The projections that are in any."""
        first, stop = np.sort(self.first), np.sort(self.stop)
        is_apart = first[1:] > stop[:-1]
        return list(zip(first[np.r_[True, is_apart]].tolist(), stop[np.r_[is_apart, True]].tolist(), strict=True))

    @property
    def lengths(self) -> Whole:
        return self.stop - self.first


class Sights(NamedTuple):
    turning: Turning
    speed: float
    """Rows for each degree of travel."""
    end_deg: float
    rows: int
    drift: bytes
    """How many rows each picture has moved besides, as doubles. It is empty if none has."""

    def windows(self, heights: range, lit: range | None) -> Windows:
        """`heights` are rows of the first projection. Those that are not `lit` count only if half a turn needs them."""
        start, end = self.arcs(heights, range(self.rows))
        if self.drift:  # The volume is that of the helix alone, so its ends may be out of view.
            half_deg = self._half_deg
            middle = ((start + end) / 2).clip(half_deg / 2, self.end_deg - half_deg / 2)
            start, end = np.where(
                self._is_short(start, end), [middle - half_deg / 2, middle + half_deg / 2], [start, end]
            )
        start, end = self._on_a_grid(start, end)
        if lit:
            lit_start, lit_end = self.arcs(heights, lit)
            lit_start, lit_end = np.maximum(lit_start, start), np.minimum(lit_end, end)
            start, end = np.where(self._is_short(lit_start, lit_end), [start, end], self._on_a_grid(lit_start, lit_end))
        return self.turning.windows(start, end)

    def arcs(self, heights: range, rows: range) -> tuple[Floats, Floats]:
        """The travel at which each height comes into these rows for good, and that at which it first leaves them.

        Where stray shifts would leave under half a turn of that, they are passed over.
        """
        start, end = np.sort([(edge - as_array(heights)) / self.speed for edge in (rows[0], rows[-1])], axis=0)
        if not self.drift:
            return np.maximum(0, start), np.minimum(self.end_deg, end)
        as_if_deg = self.turning.travel_deg + np.frombuffer(self.drift) / self.speed
        travel_deg = np.append(self.turning.travel_deg, self.end_deg)

        def between(least: Floats, most: Floats) -> Floats:
            return travel_deg[[least.searchsorted(start - HAIR), most.searchsorted(end + HAIR, "right")]]

        arcs = between(np.minimum.accumulate(as_if_deg[::-1])[::-1], np.maximum.accumulate(as_if_deg))
        if (is_short := self._is_short(*arcs)).any():
            as_if_deg.sort()
            arcs = np.where(is_short, between(as_if_deg, as_if_deg), arcs)
        return arcs[0], arcs[1]

    def out_of_view(self, heights: range) -> list[int]:
        """The places of those that the drift leaves clearly under half a turn."""
        start, end = self.arcs(heights, range(self.rows))
        return list(
            np.flatnonzero(end - start < self._half_deg - self._harmless_deg(len(self.turning.travel_deg))).tolist()
        )

    def with_wedges(self, windows: Windows, used: Sequence[int]) -> list[int]:
        """The places of those in which these projections miss a wedge. Of very many storeys, it looks at a sample."""
        angles_deg = self.turning.angles_deg[as_array(used)]
        steps_deg = np.abs(np.diff(np.r_[self.turning.angles_deg[0], angles_deg, self.turning.angles_deg[-1]]))
        gaps, own = np.flatnonzero(steps_deg > self._harmless_deg(len(used))), windows.among(used)
        edges = windows.storeys()
        near = np.flatnonzero((gaps.searchsorted(own.first) < gaps.searchsorted(own.stop, "right"))[edges[:-1]])
        directions, verdicts = np.rint(angles_deg * PER_DEG).astype(int) % HALF_TURN, np.zeros(len(edges) - 1, bool)
        for first in range(0, len(near), step := 1 + len(near) // _MOST_JUDGED):
            number = edges[near[first]]
            verdicts[near[first : first + step]] = _has_wedge(directions[own.first[number] : own.stop[number]])
        return list(np.flatnonzero(verdicts.repeat(np.diff(edges))).tolist())

    @property
    def _half_deg(self) -> float:
        return min(180, self.end_deg)

    def _harmless_deg(self, projections: int) -> float:
        return max(_HARMLESS_DEG, _HARMLESS_STEPS * self.end_deg / max(1, projections))

    def _is_short(self, start: Floats, end: Floats) -> NDArray[np.bool_]:
        return end - start < self._half_deg - HAIR

    def _on_a_grid(self, start: Floats, end: Floats) -> Floats:
        needed_deg, arcs = np.where(end - start >= 360 - HAIR, 360, self._half_deg), np.array([start, end])
        for grid in reversed(_GRIDS_DEG):
            first = np.ceil(start / grid - HAIR) * grid
            last = np.where(end == self.end_deg, end, np.floor(end / grid + HAIR) * grid)
            arcs = np.where(last - first >= needed_deg - HAIR, [first, last], arcs)
        return arcs


def as_array(numbers: Sequence[int]) -> Whole:
    return np.arange(numbers.start, numbers.stop) if isinstance(numbers, range) else np.asarray(numbers, np.intp)


def _has_wedge(directions: Whole) -> bool:
    if len(directions) < FEWEST_ANGLES:
        return True
    seen = np.flatnonzero(np.bincount(directions))
    widths = np.sort(np.diff(seen, append=seen[0] + HALF_TURN))[::-1][:2].tolist()
    return is_wedge([*widths, 0], 0, len(seen))
