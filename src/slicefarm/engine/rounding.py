"""Rounding a slice to one uniform step, so that it packs well. See docs/engine.md."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from slicefarm.engine import _native

_STEPS = (3.85, 3.4, 1.9)
"""In units of the allowed RMS change. Errors that are spread evenly over the circle allow the first, those spread over
the whole square the second, and any at all the third."""
_MOST_STEPS = 1 << 21
"""Beyond this a step is hardly coarser than float32's own."""
_MARGIN = 0.999
"""The bounds hold even for somebody who checks them in single precision."""
_SMALLEST_STEP, _LARGEST_STEP = 2.0**-100, 2.0**100
"""No product or change that matters is then denormal or infinite."""


class Rounded(NamedTuple):
    image: NDArray[np.float32]
    step: float
    """Each pixel is the float32 product of this and a whole number. It is 0 if the image was left as it was."""


def rounded(image: NDArray[np.float32], tolerance: float) -> Rounded:
    """With the coarsest step whose measured change keeps both bounds, or else not at all."""
    if not tolerance:
        return Rounded(image, 0)
    image = np.ascontiguousarray(image, np.float32)
    allowed = tolerance * math.sqrt(_native.sum_of_squares(image) / image.size)
    result = np.empty_like(image)
    for factor in _STEPS:
        if not _SMALLEST_STEP < factor * allowed < _LARGEST_STEP:
            break
        step = float(np.float32(factor * allowed))
        squares, most, most_steps = _native.round_to_step(image, step, result)
        if not most_steps < _MOST_STEPS:
            break
        if max(math.sqrt(squares / image.size), most / 2) * step <= _MARGIN * allowed:
            return Rounded(result, step)
    return Rounded(image, 0)
