"""What the steps in a list of angles show."""

import math

import numpy as np
from numpy.typing import NDArray

Degrees = NDArray[np.float64]
Indexes = NDArray[np.intp]

LARGEST_DEG = 1e6
TURN_RAD = 6.6
"""A turn and a little more."""
_STILL = 0.05
"""A stage that moves by less than this share of a step stands still."""
_ENCODER_DEG, _JITTERS, _FLOAT32 = 0.1, 4, 1e-6
_GOLDEN_STEPS_DEG = np.outer([180, 360], ((math.sqrt(5) - 1) / 2) ** np.array([1, 2]))


def are_usable(values: Degrees) -> bool:
    """Whether none is huge, infinite or NaN."""
    return bool((np.abs(values) <= LARGEST_DEG).all())


def is_even(values: Degrees) -> bool:
    with np.errstate(all="ignore"):
        steps = np.diff(values)
        return len(steps) > 1 and bool(np.ptp(steps) < np.abs(steps).min() / 2)


def may_be_radians(values: Degrees) -> bool:
    """They span at most a turn in radians, or as degrees neither their steps nor their range are round."""
    span = np.ptp(values)
    if len(values) < 8 or span < TURN_RAD or _has_round_steps(values):
        return bool(len(values) >= 8 and span < TURN_RAD)
    step = span / (len(values) - 1)
    arcs = span + np.array([0, step])  # With the last end point, and without it.
    slack = min(_ENCODER_DEG, step / 10)
    jitter = _JITTERS * np.median(np.abs(np.diff(values, 2))) + _FLOAT32 * np.abs(values).max()
    # Many a range in radians is near a multiple of ten by chance, but hardly within the list's own precision.
    is_round = _misses(arcs, 180) < slack or _misses(arcs, 10) < min(slack, jitter)
    is_golden = np.abs(np.abs(np.diff(values)).mean() - _GOLDEN_STEPS_DEG).min() < 1e-3
    return bool(
        span < 45 or not (is_golden or is_round or _divides_a_turn(values)) or _has_round_steps(np.degrees(values))
    )


def _misses(arcs: Degrees, unit: float) -> float:
    return float(np.abs(np.mod(arcs + unit / 2, unit) - unit / 2).min())


def moves(values: Degrees) -> NDArray[np.bool_]:
    """Whether the stage moves from each angle to the next, as it may if one of them is not known."""
    with np.errstate(all="ignore"):
        steps = np.abs(np.diff(values))
    known = steps[np.isfinite(steps) & (steps > 0)]
    return np.asarray(~(steps <= (_STILL * np.percentile(known, 75, method="lower") if known.size else 0)))


def while_moving(values: Degrees) -> Indexes:
    """Where a log of the stage has its projections: one wherever it stopped, except where it was only parked."""
    if not are_usable(values) or not np.ptp(values):
        return np.arange(len(values))
    steps = np.abs(np.diff(values))
    step = np.percentile(steps[steps > 0], 75, method="lower")
    stops = np.split(np.arange(len(values)), np.flatnonzero(moves(values)) + 1)
    if 2 * sum(len(stop) > 1 for stop in stops[1:-1]) > len(stops):  # Each view was exposed several times.
        return np.arange(len(values))
    while len(stops) > 2 and len(stops[0]) > 1 and steps[stops[0][-1]] > 1.5 * step:
        del stops[0]
    while len(stops) > 2 and len(stops[-1]) > 1 and steps[stops[-1][0] - 1] > 1.5 * step:
        del stops[-1]
    return np.array([stop[-1] if stop[0] == 0 else stop[0] for stop in stops])


def _divides_a_turn(degrees: Degrees) -> bool:
    """Whether all lie on even steps of which a whole number make a turn. Some projections may have been lost."""
    from_first = np.unique(degrees) - degrees.min()
    gaps = np.diff(from_first)
    steps_a_turn = 360 * np.rint(gaps / np.percentile(gaps, 25, method="lower")).sum() / from_first[-1]
    places = from_first * round(steps_a_turn) / 360
    return bool(abs(steps_a_turn - round(steps_a_turn)) < 1e-3 and np.abs(places - np.rint(places)).max() < 0.01)


def _has_round_steps(degrees: Degrees) -> bool:
    twentieths = (degrees - degrees[0]) * 20
    return bool(np.abs(twentieths - np.rint(twentieths)).max() < 0.02)
