"""How much noise a slice will have, from a few of its lines. Medians keep a sample's edges from counting as noise.

Noise and roughness are mean squares over all the slice's pixels.
"""

import math

import numpy as np

from slicefarm.engine.angles import cos_sin
from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.medians import middle, scatter
from slicefarm.engine.ramp import passed
from slicefarm.engine.tables import shared
from slicefarm.model.engines import AsIn10
from slicefarm.model.processing import FilterName
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import LEAST_FLATS

WATCHED = [first + k for first in range(0, 61, 15) for k in range(3)]
"""Threes of consecutive projections, all in the opening."""
_LEAST_SIDE = 64
"""It takes so many columns, and so many projections."""
_FREQUENCIES, _BIN = 512, 16
_PLAINLY_LESS = 0.85
"""Of a variance. Two measurements of the same noise differ by less."""


def rounds_by_noise(settings: ScanSettings) -> bool:
    """Phase retrieval leaves noise that is too slight and too smooth for a slice's roughness to show it."""
    shows_noise = min(settings.columns, settings.angles) >= _LEAST_SIDE
    return bool(settings.paganin and settings.rms_tolerance) and shows_noise and not isinstance(settings, AsIn10)


class Noise:
    def __init__(self) -> None:
        self._lines: list[np.ndarray] = []
        self._dimness: list[np.ndarray] = []
        self._of_flats = np.full((2, 1), math.inf, np.float32)

    def watch_flats(self, flats: np.ndarray, field: FlatField, good: np.ndarray) -> None:
        """A sample only adds noise. So if its lines seem to have far more than the flats, that is its fine detail."""
        if len(flats) > 1:
            last = np.argsort(good, axis=0, kind="stable")[-2:]
            self._of_flats = _sigmas(np.subtract(*field.logarithms(flats[last, np.arange(flats.shape[1])])), 2)
        self._is_known = good.sum(axis=0) >= LEAST_FLATS

    def watch(self, first: int, frames: np.ndarray, field: FlatField) -> None:
        if wanted := [number - first for number in WATCHED if 0 <= number - first < len(frames)]:
            self._lines += list(field.logarithms(frames[wanted]))
            self._dimness += list(_dimness(frames[wanted], field))

    def levels(self, good: np.ndarray, settings: ScanSettings, square_weight: float, decay: float) -> np.ndarray:
        """The roughness, the noise, and the noise once the slice is binned by 16, for each sum."""
        lines = np.broadcast_to(np.stack(self._lines), (len(WATCHED), good.shape[1], settings.columns))
        sound = good[WATCHED].reshape(-1, 3, good.shape[1], 1).all(axis=1)
        bends = ((lines[::3] - 2 * lines[1::3] + lines[2::3]) * sound).swapaxes(0, 1)
        measured, half_depth = _sigmas(bends, 6), scatter(lines[-1])[:, 0] / 3 * good[WATCHED[-1]]
        dimness, noisier = self._dimness[-1], 1 + half_depth + half_depth * half_depth / 2
        noisier = np.where(dimness < _PLAINLY_LESS, np.sqrt(dimness), noisier)  # The flats may have had less light.
        finest, usual = np.minimum(measured, self._of_flats * noisier)
        sigmas, gains = np.array([measured[0], usual, usual], float), _gains(settings.filter, settings.sharp, decay)
        # At low frequencies the ramp is a difference over two columns. What the filter passes beyond that is finer.
        finer = max(0, 1 - 1 / (8 * math.pi * math.pi * gains[1]))
        self._unblurred = 1 - finer + finer * np.square(np.divide(finest, usual, np.ones_like(usual), where=usual > 0))
        return np.asarray(math.pi / 4 * sigmas * sigmas * (gains * square_weight)[:, None])

    @np.errstate(all="ignore")
    def shares(self, numbers: np.ndarray, frames: np.ndarray, field: FlatField, good: np.ndarray) -> np.ndarray:
        """How much of the last two `levels` is surely there, going by these projections from all over the scan.

        Those take the noise to be white and steady. But a scintillator blurs it, and it falls if more light comes.
        """
        later = _mean(_dimness(frames, field), good[numbers]) / _mean(np.stack(self._dimness), good[WATCHED])
        shares = np.fmin(later, 1) * np.stack([np.fmin(self._unblurred, 1), np.ones_like(later)])
        return np.asarray(np.where(shares < _PLAINLY_LESS, shares, 1) * self._is_known)


def _sigmas(changes: np.ndarray, variances: int) -> np.ndarray:
    """A pixel's noise if it is white, by the finest detail and by that of two columns. Each change holds so many."""
    finest, usual = np.diff(changes, 2), changes[..., 2:] - changes[..., :-2]
    both = (finest, 6), (usual, 2)
    return np.stack([scatter(some.reshape(len(some), -1))[:, 0] / math.sqrt(k * variances) for some, k in both])


@np.errstate(all="ignore")
def _dimness(frames: np.ndarray, field: FlatField) -> np.ndarray:
    """One over each line's usual transmission. Its variance grows with that."""
    some = np.s_[..., :: frames.shape[2] // 64]
    return np.asarray(1 / middle(np.fmax((frames[some] - field.dark[some]) * field.gain[some], 1e-6))[..., 0])


def _mean(values: np.ndarray, good: np.ndarray) -> np.ndarray:
    """Over the good projections, or NaN."""
    return np.asarray(np.cumsum(values * good, axis=0)[-1] / good.sum(axis=0))


def binned_power(frequency: np.ndarray) -> np.ndarray:
    """About what binning by 16 leaves of it, over all directions."""
    return np.asarray(1 / (1 + np.square(np.square(2 * _BIN * frequency))))


@shared
def _gains(name: FilterName, sharp: bool, decay: float) -> np.ndarray:
    """For white noise in one projection of unit weight."""
    frequency = (np.arange(_FREQUENCIES) + 0.5) / (2 * _FREQUENCIES)
    damping = np.square(2 * math.pi * decay * frequency)
    retrieved = sum(1 / np.square(1 + damping + across) for across in damping.tolist()) / _FREQUENCIES
    power = np.square(frequency * passed(name, sharp, frequency)) * retrieved / _FREQUENCIES
    sin = cos_sin(180 * frequency)[1]
    bent = np.square(sin * sin)  # Second differences along the rows, over all directions, against white noise's.
    return np.array([math.fsum(power * share) for share in (bent, 1, binned_power(frequency))])
