"""Making a slice or a preview smaller, for someone who only looks at it."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray
from PIL import Image

from slicefarm.model.looking import Tally


def reduced(image: NDArray[np.float32], size: int) -> NDArray[np.float32]:
    """Means of square blocks, the smallest that leave at most `size` pixels a side. Edge blocks may be cut short."""
    factor = math.ceil(max(image.shape) / size)
    return image if factor == 1 else np.asarray(Image.fromarray(image).reduce(factor))


def step(grey: tuple[float, float], levels: np.dtype[Any]) -> float:
    """The attenuation of one grey level."""
    return (grey[1] - grey[0]) / int(np.iinfo(levels).max)


def to_levels(image: NDArray[np.float32], grey: tuple[float, float], dtype: np.dtype[Any]) -> NDArray[Any]:
    levels = np.clip(image, *grey)
    levels -= grey[0]
    levels *= 1 / step(grey, dtype)
    return np.minimum(np.rint(levels, out=levels), np.iinfo(dtype).max, out=levels).astype(dtype)


def tally_of(image: NDArray[np.float32], grey: tuple[float, float] | None) -> Tally:
    low, high = float(image.min()), float(image.max())
    if not grey or grey[0] <= low <= high <= grey[1]:
        return Tally(low, high)
    return Tally(low, high, int(np.count_nonzero(image < grey[0]) + np.count_nonzero(image > grey[1])))
