"""Making a slice or a preview smaller, for someone who only looks at it."""

import math

import numpy as np
from numpy.typing import NDArray
from PIL import Image


def reduced(image: NDArray[np.float32], size: int) -> NDArray[np.float32]:
    """Means of square blocks, the smallest that leave at most `size` pixels a side. Edge blocks may be cut short."""
    factor = math.ceil(max(image.shape) / size)
    return image if factor == 1 else np.asarray(Image.fromarray(image).reduce(factor))
