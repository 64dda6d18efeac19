"""Neighbouring rays are spread together, as a *fan*. native/fan.h says how.

A fan is the same rays wherever chunks end, so the latest ones may have to wait for the rest of theirs.
"""

import functools
import math
from typing import NamedTuple

import numpy as np

from slicefarm.engine.fourier import sinc
from slicefarm.engine.grid import bessel
from slicefarm.engine.lines import NONE
from slicefarm.engine.plan import Plan
from slicefarm.engine.threads import Threads
from slicefarm.model.engines import AsIn10
from slicefarm.model.scan import ScanSettings

FAN, _TAPS, _PHASES, _LANES = 16, 12, 128, 16
"""As in native/sectors.h."""
_MOST_AT_ONCE = 4
_FARTHEST, _SHAPE = 0.53, 8.9
"""Within this share of the slice's width from the axis, the taps are right to 6e-5."""
LIKE_A_SHIFT = 0.005
"""Of the width. Fans need the endless ramp and the core has the usual one, which harms the rim as such a shift does."""


class Fan(NamedTuple):
    """The rays that are resampled, and not yet spread."""

    room: np.ndarray
    """(ray, sample, 2, row), for some whole fans. Each ray has its place by its number."""
    factors: np.ndarray
    angles: range = range(0)

    @classmethod
    def before_any(cls, factors: np.ndarray, rows: int, threads: Threads) -> "Fan":
        shape = FAN * min(threads.count, _MOST_AT_ONCE), len(factors), 2, rows
        return cls(threads.memory.lasting(math.prod(shape)).reshape(shape), factors)

    @property
    def spectra(self) -> np.ndarray:
        return self.room[self.angles.start % len(self.room) :][: len(self.angles)]

    def alone(self, row: int) -> "Fan":
        return self._replace(room=self.room[..., row : row + 1].copy())

    def up_to(self, end_angle: int) -> "Fan":
        """Once these rays have been added. Whole fans are spread at once."""
        return self._replace(angles=range(max(self.angles.start, end_angle - end_angle % FAN), end_angle))

    def spent(self) -> "Fan":
        return self._replace(angles=range(self.angles.stop, self.angles.stop))


NO_FAN = Fan(NONE, NONE)


def suit_fans(plan: Plan, settings: ScanSettings, center: float) -> bool:
    """Whether lines about this centre can be resampled, and have neighbours. A sharp spectrum does not fade out."""
    is_near = max(center, plan.columns - center) <= _FARTHEST * plan.slice_columns
    return is_near and plan.is_in_order and not (settings.sharp or isinstance(settings, AsIn10))


@functools.cache
def fan_taps() -> np.ndarray:
    """A sinc in Kaiser's window, as (phase, tap)."""
    distances = np.arange(_TAPS) - (_TAPS // 2 - 1) - np.arange(_PHASES + 1)[:, None] / _PHASES
    window = bessel(_SHAPE, distances / (_TAPS / 2)) / bessel(_SHAPE, np.zeros(1))
    taps = sinc(distances.ravel()).reshape(distances.shape) * window
    return np.pad(taps, [(0, 0), (0, _LANES - _TAPS)]).astype(np.float32)
