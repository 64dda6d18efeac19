"""How much noise a slice will have, from a few of its lines. Medians keep a sample's edges from counting as noise.

Noise and roughness are mean squares over all the slice's pixels.
"""

import math

import numpy as np

from slicefarm.engine.angles import cos_sin
from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.medians import scatter
from slicefarm.engine.ramp import passed
from slicefarm.engine.tables import shared
from slicefarm.model.processing import FilterName
from slicefarm.model.scan import ScanSettings

WATCHED = [first + k for first in range(0, 61, 15) for k in range(3)]
"""Threes of consecutive projections, all in the opening."""
_FREQUENCIES, _BIN = 512, 16


class Noise:
    def __init__(self) -> None:
        self._lines: list[np.ndarray] = []
        self._of_flats: np.ndarray | float = math.inf

    def watch_flats(self, flats: np.ndarray, field: FlatField) -> None:
        """A sample only adds noise. So if its lines seem to have far more than the flats, that is its fine detail."""
        if len(flats) > 1:
            change = np.subtract(*field.logarithms(flats[-2:]))
            self._of_flats = scatter(change[:, 2:] - change[:, :-2])[:, 0] / 2

    def watch(self, first: int, frames: np.ndarray, field: FlatField) -> None:
        if wanted := [number - first for number in WATCHED if 0 <= number - first < len(frames)]:
            self._lines += list(field.logarithms(frames[wanted]))

    def levels(self, good: np.ndarray, settings: ScanSettings, square_weight: float, decay: float) -> np.ndarray:
        """The roughness, the noise, and the noise once the slice is binned by 16, for each sum."""
        lines = np.broadcast_to(np.stack(self._lines), (len(WATCHED), good.shape[1], settings.columns))
        sound = good[WATCHED].reshape(-1, 3, good.shape[1], 1).all(axis=1)
        bends = ((lines[::3] - 2 * lines[1::3] + lines[2::3]) * sound).swapaxes(0, 1)
        finest = scatter(np.diff(bends, 2).reshape(len(bends), -1))[:, 0] / 6
        usual = scatter((bends[..., 2:] - bends[..., :-2]).reshape(len(bends), -1))[:, 0] / math.sqrt(12)
        half_depth = scatter(lines[-1])[:, 0] / 3
        usual = np.minimum(usual, self._of_flats * (1 + half_depth + half_depth * half_depth / 2))
        sigmas = np.array([finest, usual, usual], float)
        gains = _gains(settings.filter, settings.sharp, decay) * square_weight
        return np.asarray(math.pi / 4 * sigmas * sigmas * gains[:, None])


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
