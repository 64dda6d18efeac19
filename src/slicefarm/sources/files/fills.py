"""Angles that may never have been written.

HDF5 reads such an angle as the list's fill value, which is usually 0, and keeps no record of it if it shares its
storage with written ones. But 0 is also a likely angle. So a fill value is believed only where the angles next to it
lead to it.
"""

import itertools
from collections.abc import Collection

import numpy as np

from slicefarm.sources.files.angle_steps import TURN_RAD, Degrees, Indexes, is_even

_Run = tuple[float, list[int]]
"""An angle, and the places in the plan of the consecutive projections that have it."""


def unlikely_fills(values: Degrees, places: Indexes, fills: Collection[float]) -> list[int]:
    """The places of the projections whose angle is a fill value that nothing leads to."""
    pairs = sorted(zip(places.tolist(), values.tolist(), strict=True))
    runs = [(value, [place for place, _ in some]) for value, some in itertools.groupby(pairs, lambda pair: pair[1])]
    others = values[~np.isin(values, list(fills))]
    turn = 360 if np.abs(others).max(initial=0) > TURN_RAD else 2 * np.pi
    ascending = [(value, [rank]) for rank, value in enumerate(sorted(values.tolist()))]

    def is_likely(k: int) -> bool:
        value, some = runs[k]
        if (k == 0 and _may_begin(runs)) or len(some) <= _led_from_both_sides(runs, k, turn):
            return True
        rank = int((values < value).sum())  # Shuffled angles lead to it once they are sorted.
        return bool((values == value).sum() == 1) and _led_from_both_sides(ascending, rank, turn) == 2

    return [place for k, (value, some) in enumerate(runs) if value in fills and not is_likely(k) for place in some]


def _led_from_both_sides(runs: list[_Run], k: int, turn: float) -> int:
    return _led_to(runs[max(0, k - 4) : k + 1], turn) + _led_to(
        [(v, at[::-1]) for v, at in runs[k : k + 5]][::-1], turn
    )


def _may_begin(runs: list[_Run]) -> bool:
    """The stage leaves its first angle by a step like the others. After resting there, it leaves by a usual one."""
    (first, at_first), *others = runs
    if len(others) < 2:
        return first == 0 and len(at_first) == 1
    steps = [abs(after - value) / (at[0] - some[-1]) for (value, some), (after, at) in itertools.pairwise(runs)]
    return bool(steps[0] < (4 * max(steps[1:]) if len(at_first) == 1 else 1.5 * np.median(steps[1:])))


def _led_to(runs: list[_Run], turn: float) -> int:
    """How many projections at the last angle the earlier ones account for: as many as at the one before, or none.

    Even steps need only point to within half a step of it. Others could do that by chance, so they must hit it.
    """
    if len(runs) < 3:
        return 0
    (first, at_first), (second, at_second), (value, at) = runs[-3:]
    step = second - first
    miss = abs(second + step * (at[0] - at_second[0]) / (at_second[0] - at_first[0]) - value)
    are_even = is_even(np.array([angle for angle, _ in runs[:-1]]))
    return len(at_second) * (min(miss, abs(miss - turn)) < abs(step) / (2 if are_even else 20))
