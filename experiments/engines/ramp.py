"""The tables of the filter in native/filter.h, which convolves a line's differences with the step response."""

import numpy as np

from slicefarm.engine.ramp import _step_response, _window
from slicefarm.model.processing import FilterName


def filter_tables(name: FilterName, columns: int, first_column: int) -> tuple[bytes, bytes]:
    """Twiddles and response, as native/engine.h lays them out, for filtered lines that begin at `first_column`."""
    points = 1 << (columns - 1).bit_length()
    size = 2 * points
    lags = np.arange(1 - columns, size + 1 - columns)
    taps = np.empty(size)
    taps[lags] = _step_response(lags + first_column)
    index = np.arange(size)
    window = _window(name, np.minimum(index, size - index) / size)
    spectrum = np.fft.fft(taps) * window / size

    # One factor for each frequency of the half-length FFT, and one for the conjugate of its mirror image.
    total, gap = spectrum[:points] + spectrum[points:], spectrum[:points] - spectrum[points:]
    turn = 2 * np.pi * index[:points] / size
    response = np.column_stack([total - np.sin(turn) * gap, 1j * np.cos(turn) * gap])
    twiddles = np.exp(-1j * turn[::2])
    return twiddles.astype(np.complex64).tobytes(), response[_bit_reversal(points)].astype(np.complex64).tobytes()


def _bit_reversal(count: int) -> np.ndarray:
    order = np.zeros(1, np.int64)
    while len(order) < count:
        order = np.concatenate([2 * order, 2 * order + 1])
    return order
