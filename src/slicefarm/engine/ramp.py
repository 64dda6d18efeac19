"""The tables of the ramp filter.

The native code convolves the *differences* of a line with the filter's *step response*. That equals filtering the
line with its edge values repeated for ever, so the length of the FFT adds no offset to the slice.

Complex numbers are pairs of real arrays here, because numpy fuses complex products on some CPUs and not on others.
"""

import math
from itertools import accumulate

import numpy as np

from slicefarm.engine.angles import cos_sin
from slicefarm.model.scan import FilterName


def filter_tables(name: FilterName, columns: int, first_column: int) -> tuple[bytes, bytes]:
    """Twiddles and response, as native/engine.h lays them out, for filtered lines that begin at `first_column`."""
    points = 1 << (columns - 1).bit_length()
    size = 2 * points
    lags = np.arange(1 - columns, size + 1 - columns)
    taps = np.empty(size)
    taps[lags] = _step_response(lags + first_column)
    index = np.arange(size)
    window = _window(name, np.minimum(index, size - index) / size)
    re, im = (part * window / size for part in _spectrum(taps))

    # A real line of `size` samples goes through a complex FFT of half that length. Unpacking its spectrum, multiplying
    # and packing again come to one factor for each frequency and one for the conjugate of its mirror image.
    sum_re, sum_im = re[:points] + re[points:], im[:points] + im[points:]
    gap_re, gap_im = re[:points] - re[points:], im[:points] - im[points:]
    cos, sin = cos_sin(index[:points] * (360 / size))
    response = np.column_stack([sum_re - sin * gap_re, sum_im - sin * gap_im, -cos * gap_im, cos * gap_re])
    twiddles = np.column_stack([cos[::2], -sin[::2]])
    return twiddles.astype(np.float32).tobytes(), response[_bit_reversal(points)].astype(np.float32).tobytes()


def _step_response(lags: np.ndarray) -> np.ndarray:
    """The running total of the taps of |f|, which are 1/4 at 0 and -1/(pi n)^2 at odd n. It is odd about -1/2."""
    distance = np.where(lags < 0, -1 - lags, lags)
    taps = (-(n % 2) / (math.pi * math.pi * n * n) for n in range(1, int(distance.max()) + 1))
    totals = np.array(list(accumulate(taps, initial=1 / 8)))[distance]
    return np.where(lags < 0, -totals, totals)


def _window(name: FilterName, frequency: np.ndarray) -> np.ndarray:
    """For frequencies from 0 to 1/2 cycle per pixel."""
    cos, sin = cos_sin(180 * frequency)
    rest = 1 - 2 * frequency
    windows: dict[FilterName, np.ndarray] = {
        "ramlak": np.ones(len(frequency)),
        "shepp": np.divide(sin, math.pi * frequency, out=np.ones(len(frequency)), where=frequency > 0),
        "hann": cos * cos,
        "parzen": np.where(rest > 0.5, 1 - 24 * frequency * frequency * rest, 2 * rest * rest * rest),
    }
    return windows[name]


def _spectrum(samples: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The discrete Fourier transform in float64. Each column holds the transform of one interleaved subsequence."""
    cos, sin = cos_sin(np.arange(len(samples) // 2)[:, None] * (360 / len(samples)))
    re, im = samples[None], np.zeros((1, len(samples)))
    while half := re.shape[1] // 2:
        turned_re = re[:, half:] * cos[::half] + im[:, half:] * sin[::half]
        turned_im = im[:, half:] * cos[::half] - re[:, half:] * sin[::half]
        re = np.vstack([re[:, :half] + turned_re, re[:, :half] - turned_re])
        im = np.vstack([im[:, :half] + turned_im, im[:, :half] - turned_im])
    return re[:, 0], im[:, 0]


def _bit_reversal(count: int) -> np.ndarray:
    order = np.zeros(1, np.int64)
    while len(order) < count:
        order = np.concatenate([2 * order, 2 * order + 1])
    return order
