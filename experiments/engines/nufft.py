"""The engine's formulas on scipy's FFT and ducc0's non-uniform FFT. It keeps spectra, and grids them at the end."""

import functools
import math

import ducc0
import numpy as np
import scipy.fft

from slicefarm.engine.angles import angle_weights
from slicefarm.engine.grid import points_for
from slicefarm.engine.ramp import _roll_off, _step_response, _window
from slicefarm.model.scan import ScanSettings


@functools.lru_cache(maxsize=2)
def tables(settings: ScanSettings, epsilon: float, real: type) -> tuple:
    """The transform, the factor of each sample, and the pixels outside the circle."""
    columns, size = settings.columns, 2 * points_for(settings.columns)
    f, radians = np.arange(size // 2) / size, np.radians(settings.angles_deg)[:, None]
    lags = np.arange(size) + math.floor(settings.center - columns / 2) + 1 - size // 2
    ramp = np.fft.rfft(np.roll(_step_response(lags), lags[0]))[:-1] * np.where(f > 0, 2, 1) / size
    shift = np.exp(2j * np.pi * f * (settings.center - np.sin(radians)))  # The axis is one row above ducc0's origin.
    factors = angle_weights(np.array(settings.angles_deg))[:, None] * ramp * shift
    factors *= _window(settings.filter, f) * _roll_off(f)
    places = 2 * np.pi * np.stack([-f * np.sin(radians), f * np.cos(radians)], axis=-1).reshape(-1, 2)
    transform = ducc0.nufft.plan(
        nu2u=True, coord=places.astype(real), grid_shape=(columns, columns), epsilon=epsilon, nthreads=1
    )
    down, right = np.ogrid[:columns, :columns]
    outside = np.hypot(right - columns // 2, down + 1 - columns // 2) > columns / 2
    return transform, factors.astype(np.result_type(real, np.complex64)), outside


class NufftSum:
    def __init__(self, settings: ScanSettings, rows: int, epsilon: float, real: type = np.float32) -> None:
        self._settings, self._real, self._added = settings, real, 0
        self._transform, self._factors, self._outside = tables(settings, epsilon, real)
        self._spectra = np.empty((rows, *self._factors.shape), self._factors.dtype)
        self.held_bytes = self._spectra.nbytes

    def add(self, frames: np.ndarray) -> None:
        angles = np.s_[self._added : self._added + len(frames)]
        for row, spectra in enumerate(self._spectra):
            lines = np.log(self._real(self._settings.flat_value) / frames[:, row])
            steps = np.diff(lines, prepend=lines[:, :1])
            spectra[angles] = scipy.fft.rfft(steps, 2 * spectra.shape[1])[:, :-1] * self._factors[angles]
        self._added += len(frames)

    def slice(self, row: int) -> np.ndarray:
        return np.where(self._outside, 0, self._transform.nu2u(forward=False, points=self._spectra[row].ravel()).real)
