"""Finds the column about which a sample's centre of mass swings. It needs air on both sides, but no opposite views.

The lines are rounded so that every sum over them is exact, which makes the answer the same on any CPU.
"""

import math

import numpy as np

from slicefarm.engine.angles import cos_sin
from slicefarm.engine.center.mirror import FIXED_ONE, Match
from slicefarm.engine.moments import moments_of, noise_of

_LEAST_FRAMES, _LEAST_SHARE = 12, 0.7
_ODD_MASS = 0.15
"""A projection whose mass is this far from the usual one is blocked, or has no beam or no sample."""
_WORST_ERROR = 0.4
_ENDS = 4
"""So many projections at each end all but decide the centre."""


@np.errstate(all="ignore")
def mass_match(angles_deg: np.ndarray, lines: np.ndarray, lit: range) -> Match | None:
    """`lines` is ln T, (frame, column), from all over the scan. A rival allows for an uneven beam."""
    lines = np.rint(lines[:, lit.start : lit.stop].astype(np.float64) * -FIXED_ONE) / FIXED_ONE
    if not (moments := len(lines) >= _LEAST_FRAMES and lines.shape[1] >= 24 and moments_of(lines, noise_of(lines))):
        return None
    used = moments.contained & (np.abs(moments.mass / np.median(moments.mass) - 1) < _ODD_MASS)
    if (count := int(used.sum())) < max(_LEAST_FRAMES, _LEAST_SHARE * len(lines)):
        return None
    cos, sin = cos_sin(angles_deg[used])
    sin = _without(sin, cos)
    level, position = (_without(_without(values, cos), sin) for values in (np.ones(count), moments.position[used]))
    left, weight = _without(position, level), _dot(level, level)
    # Some of the residual is taken to be slow, so that more frames would not average it away.
    error = np.sqrt(_dot(left, left) / (count - 3) * (1 + count / 8) / weight)
    center = _dot(position, level) / weight
    is_sure = error < _WORST_ERROR and 0 < center < lines.shape[1] - 1
    if not is_sure:
        return None
    ends = np.flatnonzero(used)[np.argsort(angles_deg[used], kind="stable")][np.r_[:_ENDS, -_ENDS:0]].reshape(2, -1)
    moved = math.fsum(_by_the_beam(lines[k], moments.shadows[:, k]) / moments.mass[k[0]] / 2 for k in ends)
    own = lit.start + float(center)
    return Match(own, math.inf, float(error), rivals=(own - moved,) * (abs(moved) > _WORST_ERROR))


def _by_the_beam(lines: np.ndarray, shadows: np.ndarray) -> float:
    """The first moment that an uneven beam may add to these shadows, beyond what noise would suggest.

    The air behind the sample is taken to be a straight line. If it slopes otherwise at the sides, it must bend.
    """
    line, first, last = lines.sum(axis=0) / len(lines), int(shadows[0].min()), int(shadows[1].max())
    (across, width), (air, rise) = (
        _about_means(each[:first], each[last + 1 :]) for each in (np.arange(len(line)), line)
    )
    left, slope = _without(air, across), _dot(air, across) / _dot(across, across) - rise / width
    noise = np.sqrt(_dot(left, left) / len(left) / _dot(across, across))
    return float(np.sign(slope) * np.fmax(abs(slope) - 2 * noise, 0) * width * width * width / 60)


def _about_means(left: np.ndarray, right: np.ndarray) -> tuple[np.ndarray, float]:
    """Both, each less its own mean, and the step from one mean to the other."""
    low, high = math.fsum(left) / len(left), math.fsum(right) / len(right)
    return np.r_[left - low, right - high], high - low


def _without(values: np.ndarray, term: np.ndarray) -> np.ndarray:
    return np.asarray(values - term * (_dot(values, term) / _dot(term, term)))


def _dot(one: np.ndarray, other: np.ndarray) -> np.float64:
    return np.float64(math.fsum(one * other))
