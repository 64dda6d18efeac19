"""8-bit and 16-bit output: one linear grey range for a whole volume."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from slicefarm.export.metadata import GreyRange
from slicefarm.model.errors import invalid

_SAMPLED_ROWS = 16
_HEADROOM = {8: 0.05, 16: 0.5}
"""By the bits. With few levels, writing a volume twice is the lesser cost."""


def checked(grey: GreyRange) -> GreyRange:
    low, high = map(float, grey)
    if not -1e30 < low < high - 1e-30 < 1e30:
        raise invalid(f"The grey range is {low:g} to {high:g}. Give two finite numbers, the lower one first.")
    return low, high


def sampled_rows(rows: int) -> list[int]:
    """Spread over the volume, with both ends, where the sample's holder and the detector's flaws tend to be."""
    return sorted({round(step * (rows - 1) / (_SAMPLED_ROWS - 1)) for step in range(_SAMPLED_ROWS)})


def with_headroom(low: float, high: float, bits: int) -> GreyRange:
    """A range that the rows which were not sampled probably fit in too."""
    room = _HEADROOM[bits] * (high - low if not math.isclose(low, high, abs_tol=1e-20) else 1.0)
    return low - room, high + room


def step(grey: GreyRange, levels: np.dtype[Any]) -> float:
    """The attenuation of one grey level."""
    return (grey[1] - grey[0]) / int(np.iinfo(levels).max)


def to_levels(image: NDArray[np.float32], grey: GreyRange, dtype: np.dtype[Any]) -> NDArray[Any]:
    levels = np.clip(image, *grey)
    levels -= grey[0]
    levels *= 1 / step(grey, dtype)
    return np.minimum(np.rint(levels, out=levels), np.iinfo(dtype).max, out=levels).astype(dtype)


def count_clipped(image: NDArray[np.float32], grey: GreyRange) -> int:
    return int(np.count_nonzero(image < grey[0]) + np.count_nonzero(image > grey[1]))
