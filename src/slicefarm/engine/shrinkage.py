"""Takes the finest noise out of lines, and keeps whatever stands out from it. This is wavelet shrinkage, by blocks."""

import numpy as np

from slicefarm.engine.medians import scatter

_SPACINGS = 1, 2
"""Of the wavelet's levels, in columns. What they leave is a blur of 2.2 columns."""
_STANDS_OUT = 4
"""Times the noise's variance. Noise alone hardly ever reaches that over a block."""


def shrunk(lines: np.ndarray, noise: np.ndarray) -> np.ndarray:
    """Both are (row, column). The second hold nothing but another draw of the noise in the first."""
    kept = np.zeros_like(lines)
    for spacing in _SPACINGS:
        smooth, smooth_noise = _blurred(lines, spacing), _blurred(noise, spacing)
        detail, chance = lines - smooth, scatter(noise - smooth_noise)
        in_block = _blurred(detail * detail, spacing, 2 * spacing, 4 * spacing)
        kept += detail * (in_block > _STANDS_OUT * chance * chance)
        lines, noise = smooth, smooth_noise
    return np.asarray(lines + kept)


def _blurred(lines: np.ndarray, *spacings: int) -> np.ndarray:
    """By the cubic B-spline's five taps, at each of these spacings in turn."""
    for spacing in 2 * spacings:
        padded = np.pad(lines, [(0, 0), (spacing, spacing)], "reflect")
        lines = (padded[:, : -2 * spacing] + padded[:, 2 * spacing :]) / 4 + lines / 2
    return lines
