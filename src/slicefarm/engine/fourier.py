"""Float64 arithmetic for the engine's tables, from operations that IEEE 754 defines to the last bit.

Complex numbers are pairs of real arrays here, because numpy fuses complex products on some CPUs and not on others.
"""

import functools
import math
from itertools import count

import numpy as np

from slicefarm.engine.angles import cos_sin

Complex = tuple[np.ndarray, np.ndarray]
_RADICES = (2, 3, 5)


@functools.lru_cache(256)
def fft_size(least: int) -> int:
    """The next size with no prime factor above 5."""
    return next(size for size in count(least) if pow(math.prod(_RADICES), size.bit_length(), size) == 0)


def product(a: Complex, b: Complex) -> Complex:
    return a[0] * b[0] - a[1] * b[1], a[0] * b[1] + a[1] * b[0]


def sinc(x: np.ndarray) -> np.ndarray:
    ratio: np.ndarray = np.divide(cos_sin(180 * x)[1], math.pi * x, out=np.ones(len(x)), where=x != 0)
    return ratio


def twiddles(size: int) -> np.ndarray:
    """exp(-2 pi i k / size), as (k, 2)."""
    return np.column_stack(cos_sin(np.arange(size) * (-360 / size)))


def spectrum(samples: np.ndarray) -> Complex:
    """The discrete Fourier transform. Each column holds the transform of one interleaved subsequence."""
    size = len(samples)
    cos, sin = twiddles(size).T
    re, im = samples[None], np.zeros((1, size))
    while (columns := re.shape[1]) > 1:
        radix = next(radix for radix in _RADICES if columns % radix == 0)
        step, frequency = columns // radix, np.arange(len(re) * radix)
        parts = zip(np.hsplit(np.tile(re, (radix, 1)), radix), np.hsplit(np.tile(im, (radix, 1)), radix), strict=True)
        re = im = np.zeros((len(frequency), step))
        for index, part in enumerate(parts):
            turn = frequency[:, None] * index * step % size
            turned_re, turned_im = product(part, (cos[turn], sin[turn]))
            re, im = re + turned_re, im + turned_im
    return re[:, 0], im[:, 0]
