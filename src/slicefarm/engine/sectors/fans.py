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
_FARTHEST, _SHAPE = 0.53, 8.9
"""Within this share of the slice's width from the axis, the taps are right to 6e-5."""
LIKE_A_SHIFT = 0.005
"""Of the width. Fans need the endless ramp and the core has the usual one, which harms the rim as such a shift does."""


class Fan(NamedTuple):
    """Rays that are resampled, and not yet spread."""

    first_angle: int
    spectra: np.ndarray
    """(ray, sample, 2, row)"""
    factors: np.ndarray

    def alone(self, row: int) -> "Fan":
        return self._replace(spectra=self.spectra[..., row : row + 1].copy())

    def spent(self) -> "Fan":
        return Fan(self.first_angle + len(self.spectra), self.spectra[:0].copy(), self.factors)

    def left_in(self, room: np.ndarray, end_angle: int) -> "Fan":
        """Once the rays up to this one have passed through the room."""
        first = max(self.first_angle, end_angle - end_angle % FAN)
        return Fan(first, room[first % len(room) :][: end_angle - first].copy(), self.factors)


NO_FAN = Fan(0, NONE, NONE)


def suit_fans(plan: Plan, settings: ScanSettings, center: float) -> bool:
    """Whether lines about this centre can be resampled, and have neighbours. A sharp filter's spectrum does not fade out."""
    is_near = max(center, plan.columns - center) <= _FARTHEST * plan.slice_columns
    return is_near and plan.is_in_order and not (settings.sharp or isinstance(settings, AsIn10))


def fan_room(fan: Fan, threads: Threads, rays: int) -> np.ndarray:
    """For at least so many. Each has its place by its number, and those that wait are in theirs."""
    shape = FAN * math.ceil(max(1, rays) / FAN), *fan.spectra.shape[1:]
    room = threads.memory.empty(math.prod(shape)).reshape(shape)
    room[fan.first_angle % len(room) :][: len(fan.spectra)] = fan.spectra
    return room


@functools.cache
def fan_taps() -> np.ndarray:
    """A sinc in Kaiser's window, as (phase, tap)."""
    distances = np.arange(_TAPS) - (_TAPS // 2 - 1) - np.arange(_PHASES + 1)[:, None] / _PHASES
    window = bessel(_SHAPE, distances / (_TAPS / 2)) / bessel(_SHAPE, np.zeros(1))
    taps = sinc(distances.ravel()).reshape(distances.shape) * window
    return np.pad(taps, [(0, 0), (0, _LANES - _TAPS)]).astype(np.float32)
