"""What the steps in a list of angles show, whatever their unit."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

Degrees = NDArray[np.float64]
Indexes = NDArray[np.intp]

LARGEST_DEG = 1e6
_STILL = 0.05
"""A stage that moves by less than this share of a step stands still."""


def are_usable(values: Degrees) -> bool:
    """Whether none is huge, infinite or NaN."""
    return bool((np.abs(values) <= LARGEST_DEG).all())


def is_even(values: Degrees) -> bool:
    with np.errstate(all="ignore"):
        steps = np.diff(values)
        return len(steps) > 1 and bool(np.ptp(steps) < np.abs(steps).min() / 2)


def keep_pace(values: Degrees, numbers: Sequence[int]) -> bool:
    """Whether there is one angle for each frame number, and the stage turned by one step for each count."""
    if len(values) != len(numbers) or not are_usable(values):
        return False
    line = np.polyfit(numbers, values, 1)
    step = abs(line[0]) * np.diff(numbers).min()
    return bool(np.abs(np.polyval(line, numbers) - values).max() < step / 2)


def while_moving(values: Degrees) -> Indexes:
    """Where a log of the stage has its projections: one wherever it stopped, except where it was only parked."""
    if not are_usable(values) or not np.ptp(values):
        return np.arange(len(values))
    steps = np.abs(np.diff(values))
    step = np.percentile(steps[steps > 0], 75, method="lower")
    stops = np.split(np.arange(len(values)), np.flatnonzero(steps > _STILL * step) + 1)
    if len(stops) > 2:
        if len(stops[0]) > 1 and steps[stops[0][-1]] > 1.5 * step:
            del stops[0]
        if len(stops[-1]) > 1 and steps[stops[-1][0] - 1] > 1.5 * step:
            del stops[-1]
    return np.array([stop[-1] if stop[0] == 0 else stop[0] for stop in stops])
