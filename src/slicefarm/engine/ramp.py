"""The tables of the ramp filter.

The native code convolves the *differences* of a line with the filter's *step response*. That equals filtering the
line with its edge values repeated for ever, so the length of the FFT adds no offset to the slice.
"""

import math
from itertools import accumulate

import numpy as np

from slicefarm.engine.angles import cos_sin
from slicefarm.engine.fourier import Complex, product, sinc, spectrum
from slicefarm.engine.grid import points_for
from slicefarm.engine.tables import shared
from slicefarm.model.processing import FilterName

ROLL_OFF_FROM = 0.3
"""In cycles per pixel. From here, about as much noise passes as with linear interpolation."""


@shared
def response(name: FilterName, sharp: bool, slice_columns: int, center: float, movable: int = 0) -> np.ndarray:
    """Two complex factors for each frequency below 1/2. Lines are padded to twice as many samples as there are.

    Spectra with a `movable` response are right only once they are multiplied by `moving`. From that sample
    on, it is the endless ramp's. The usual one is cut off, and so repeats each line faintly just beyond the circle.
    """
    points = points_for(slice_columns)
    ramp = _ramp_about(slice_columns, center, movable)
    frequency, gain, (turn_cos, turn_sin) = _shared_by_centers(name, sharp, points)
    cos, sin = cos_sin(360 * center * frequency)
    filtering = product(ramp, (gain * cos, gain * sin))

    # A real line goes through a complex FFT of half its length. Unpacking its spectrum takes one factor for each
    # frequency and one for the conjugate of its mirror image.
    factors = *product(filtering, (1 - turn_sin, -turn_cos)), *product(filtering, (1 + turn_sin, turn_cos))
    return np.column_stack(factors).astype(np.float32)


def moving(slice_columns: int, center: float, shift: float, movable: int) -> Complex:
    """What a shift of the centre does to a movable response, besides turning its phase."""
    re, im = _ramp_about(slice_columns, center, movable)
    power = re * re + im * im
    return product(_ramp_about(slice_columns, center + shift, 0), (re / power, -im / power))


def _ramp_about(slice_columns: int, center: float, movable: int) -> Complex:
    """Of the lags from any column to the circle's shadow, which overhangs the detector if the axis is off centre."""
    points = points_for(slice_columns)
    re, im = _ramp(points, math.floor(center - slice_columns / 2) + 1 - points)
    if not movable:
        return re, im
    half = np.arange(movable, points) / (4 * points)
    cos, sin = cos_sin(360 * half)
    # The first may be zero, from which nothing could be moved.
    return np.r_[1, re[1:movable], half], np.r_[im[:movable], -half * cos / sin]


def passed(name: FilterName, sharp: bool, frequency: np.ndarray) -> np.ndarray:
    """The filter's response without the ramp."""
    return np.asarray(_window(name, frequency) * (1 if sharp else _roll_off(frequency)))


@shared
def _shared_by_centers(name: FilterName, sharp: bool, points: int) -> tuple[np.ndarray, np.ndarray, Complex]:
    frequency = np.arange(points) / (2 * points)
    gain = passed(name, sharp, frequency) / (4 * points)
    gain[0] /= 2  # Every other frequency gets a mirror image.
    return frequency, gain, cos_sin(360 * frequency)


@shared
def _ramp(points: int, first_lag: int) -> Complex:
    lags = np.arange(2 * points) + first_lag
    taps = np.empty(len(lags))
    taps[lags % len(lags)] = _step_response(lags)
    re, im = spectrum(taps)
    return re[:points], im[:points]


def _step_response(lags: np.ndarray) -> np.ndarray:
    """The running total of the taps of |f|, which are 1/4 at 0 and -1/(pi n)^2 at odd n. It is odd about -1/2."""
    distance = np.where(lags < 0, -1 - lags, lags)
    taps = (-(n % 2) / (math.pi * math.pi * n * n) for n in range(1, int(distance.max()) + 1))
    totals = np.array(list(accumulate(taps, initial=1 / 8)))[distance]
    return np.where(lags < 0, -totals, totals)


def _roll_off(frequency: np.ndarray) -> np.ndarray:
    """Cut off sharply at 1/2, the spectrum of an edge rings across the whole slice."""
    cos, _ = cos_sin(90 * np.maximum(frequency - ROLL_OFF_FROM, 0) / (0.5 - ROLL_OFF_FROM))
    return np.asarray(cos * cos)


def _window(name: FilterName, frequency: np.ndarray) -> np.ndarray:
    """For frequencies from 0 to 1/2 cycle per pixel."""
    cos, _ = cos_sin(180 * frequency)
    rest = 1 - 2 * frequency
    windows: dict[FilterName, np.ndarray] = {
        "ramlak": np.ones(len(frequency)),
        "shepp": sinc(frequency),
        "hann": cos * cos,
        "parzen": np.where(rest > 0.5, 1 - 24 * frequency * frequency * rest, 2 * rest * rest * rest),
    }
    return windows[name]
