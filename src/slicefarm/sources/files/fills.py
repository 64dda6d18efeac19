"""Angles that may never have been written.

HDF5 reads such an angle as the list's fill value, which is usually 0, and keeps no record of it if it shares its
storage with written ones. But 0 is also a likely angle. So a fill value is believed only where the angles next to it
lead to it.
"""

import itertools
from collections.abc import Collection

import numpy as np

from slicefarm.sources.files.angle_steps import TURN_RAD, Degrees, Indexes, is_even

_MOST_LACKING = 3
_Run = tuple[float, list[int]]
"""An angle, and the places in the plan of the consecutive projections that have it."""


def unlikely_fills(values: Degrees, places: Indexes, fills: Collection[float]) -> list[int]:
    """The places of the projections whose angle is a fill value that nothing leads to."""
    pairs = sorted(zip(places.tolist(), values.tolist(), strict=True))
    runs = [(value, [place for place, _ in some]) for value, some in itertools.groupby(pairs, lambda pair: pair[1])]
    others = values[~np.isin(values, list(fills))]
    turn = 360 if np.abs(others).max(initial=0) > TURN_RAD else 2 * np.pi
    ascending = [(value, [rank]) for rank, value in enumerate(sorted(values.tolist()))]

    plain = [not {value for value, _ in runs[k : k + 3]} & set(fills) for k in range(len(runs) - 2)]
    jitter = max((_miss(runs[k : k + 3], turn) for k, is_plain in enumerate(plain) if is_plain), default=np.inf)

    def is_likely(k: int) -> bool:
        value, some = runs[k]
        slack = jitter if k + 1 < len(runs) else np.inf  # A stage may stop short of its last step.
        if (k == 0 and _may_begin(runs)) or len(some) <= _led_from_both_sides(runs, k, turn, slack):
            return True
        if _lies_between(runs[max(0, k - 2) : k + 3], turn, jitter):
            return True
        rank = int((values < value).sum())  # Shuffled angles lead to it once they are sorted.
        return bool((values == value).sum() == 1) and _led_from_both_sides(ascending, rank, turn, jitter) == 2

    return [place for k, (value, some) in enumerate(runs) if value in fills and not is_likely(k) for place in some]


def _led_from_both_sides(runs: list[_Run], k: int, turn: float, jitter: float) -> int:
    before, after = runs[max(0, k - 4) : k + 1], [(value, at[::-1]) for value, at in runs[k : k + 5]][::-1]
    return _led_to(before, turn, jitter) + _led_to(after, turn, jitter)


def _lies_between(five: list[_Run], turn: float, jitter: float) -> bool:
    """Whether the middle one is no more out of step than others are. Rounded angles come a varying number of times."""
    if len(five) < 5 or len(set(np.sign(np.diff([value for value, _ in five])))) > 1:
        return False
    return bool(np.ptp([len(some) for _, some in five]) <= 1 and _miss(five[:3], turn) <= 1.5 * jitter < np.inf)


def _may_begin(runs: list[_Run]) -> bool:
    """The stage leaves its first angle by a step like the others. After resting there, it leaves by a usual one."""
    (first, at_first), *others = runs
    if len(others) < 2:
        return first == 0 and len(at_first) == 1
    steps = [abs(after - value) / (at[0] - some[-1]) for (value, some), (after, at) in itertools.pairwise(runs)]
    return bool(steps[0] < 1.5 * (max(steps[1:]) if len(at_first) == 1 else np.median(steps[1:])))


def lacking_after_zero(values: Degrees) -> int:
    """How many projections are lacking after a first angle of 0, if the others lead back to it in a few even steps.

    Hardly any scan is planned to begin just there. If one is, a single view is off by those few steps.
    """
    if len(values) < 4 or values[0] or not (step := np.median(np.diff(values[1:]))):
        return 0
    lacking = round(steps := float(values[1] / step - 1))
    return lacking if 0 < lacking <= _MOST_LACKING and abs(steps - lacking) < 0.2 else 0


def _led_to(runs: list[_Run], turn: float, jitter: float) -> int:
    """How many projections at the last angle the earlier ones account for: as many as at the one before, or none.

    Even steps may miss it about as they miss other angles, which is by `jitter` at most. Others must hit it.
    """
    if len(runs) < 3:
        return 0
    step, are_even = abs(runs[-2][0] - runs[-3][0]), is_even(np.array([angle for angle, _ in runs[:-1]]))
    return len(runs[-2][1]) * (_miss(runs[-3:], turn) < max(step / 20, are_even * min(step / 2, 2 * jitter)))


def _miss(three: list[_Run], turn: float) -> float:
    """How far the third is from where the others lead."""
    (first, at_first), (second, at_second), (value, at) = three
    miss = abs(second + (second - first) * (at[0] - at_second[0]) / (at_second[0] - at_first[0]) - value)
    return min(miss, abs(miss - turn))
