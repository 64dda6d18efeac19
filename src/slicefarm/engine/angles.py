"""The direction and the weight of each projection, from operations that IEEE 754 defines to the last bit."""

import math

import numpy as np

from slicefarm.model.wedges import stands_out

SAME_DIRECTION_DEG = 1e-4


def cos_sin(degrees: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """As exact as numpy's, whose last bits depend on the CPU and the C library."""
    quarters = np.rint(degrees / 90)
    radians = (degrees - 90 * quarters) * (math.pi / 180)
    square = radians * radians
    cos = sinc = np.ones_like(radians)
    for power in range(18, 0, -2):  # Taylor series, innermost term first.
        cos = 1 - cos * square / (power * (power - 1))
        sinc = 1 - sinc * square / (power * (power + 1))
    sin = sinc * radians
    quadrant = quarters.astype(np.int64) % 4
    return np.choose(quadrant, [cos, -sin, -cos, sin]), np.choose(quadrant, [sin, cos, -sin, -cos])


def angle_weights(degrees: np.ndarray) -> np.ndarray:
    """Shares pi among the projections. Each direction gets the arc that is nearer to it than to any other.

    Angles half a turn apart see the same rays, and projections from one direction share its arc equally.
    """
    folded = degrees - 180 * np.floor(degrees / 180)
    order = np.argsort(folded, kind="stable")
    gap_after = np.diff(folded[order], append=folded[order[0]] + 180)
    ends_direction = gap_after > SAME_DIRECTION_DEG
    gaps = _without_missing_wedge(gap_after[ends_direction])
    # The modulo joins angles just below 180 to those at 0.
    direction = (np.cumsum(ends_direction) - ends_direction) % len(gaps)
    arcs = (gaps + np.roll(gaps, 1)) * (math.pi / 2 / math.fsum(gaps))
    weights = np.empty(len(degrees))
    weights[order] = (arcs / np.bincount(direction))[direction]
    return weights


def _without_missing_wedge(gaps: np.ndarray) -> np.ndarray:
    """The two projections beside a wedge that was never scanned cannot stand in for it: they would draw streaks."""
    if len(gaps) > 1:
        second, widest = np.sort(gaps)[-2:]
        if stands_out(widest, second):
            return np.where(gaps == widest, second, gaps)
    return gaps
