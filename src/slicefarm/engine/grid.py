"""The frequency grid that a row is summed on, and the kernel that spreads samples over its cells."""

import functools
import math
from typing import NamedTuple

import numpy as np

from slicefarm.engine.fourier import fft_size, sinc

WINDOW, BUNCH, TILE, PHASES, OFFSET_CELLS = 8, 2, 64, 64, 2
"""As in native/engine.h."""

OVERSAMPLING = 1.125
"""The grid stands for an image this much wider than the slice. The margin takes what the kernel lets wrap around."""
LEAST_COLUMNS = 48
"""Narrower slices get the same grid, so that a window and a vector always fit."""

_SERIES_TERMS = 40


class Kernel(NamedTuple):
    window: int
    taper: float
    """At 1, its spectrum would die out at the nearest part of the image that wraps into the slice."""

    @property
    def cells(self) -> float:
        """As wide as it can be, if a bunch of samples is to fit in one window."""
        return self.window - (BUNCH - 1) * OVERSAMPLING / 2

    @property
    def origin(self) -> float:
        return 1 - self.cells / 2

    @property
    def shape(self) -> float:
        return self.taper * math.pi * self.cells * (1 - 0.5 / OVERSAMPLING)


WIDE, NARROW = Kernel(WINDOW, 0.98), Kernel(6, 0.94)
"""The second takes 84 multiplications a sample in place of 144, and lets ten times as much wrap: 0.3%."""
KERNEL_CELLS, RAY_ORIGIN = WIDE.cells, WIDE.origin


def cells_for(columns: int) -> int:
    """The side of the whole grid."""
    return fft_size(math.ceil(OVERSAMPLING * max(columns, LEAST_COLUMNS)))


def points_for(columns: int) -> int:
    """The samples on a ray. A line is padded to twice as many, so they are at most OVERSAMPLING / 2 cells apart."""
    return fft_size(math.ceil(cells_for(columns) / OVERSAMPLING))


@functools.lru_cache(maxsize=64)
def tiles(columns: int) -> tuple[tuple[int, int], ...]:
    """The first cells, (across, down), of the tiles that touch the half disc of frequencies up to 1/2."""
    radius = cells_for(columns) // 2 + 1

    def gap(start: int) -> int:
        return max(start, 0, -(start + TILE + WINDOW))

    return tuple(
        (across, down)
        for across in range(-WINDOW, radius, TILE)
        for down in range(-radius - WINDOW, radius, TILE)
        if gap(across) ** 2 + gap(down) ** 2 <= radius**2
    )


def tiles_at_origin(columns: int) -> list[int]:
    near = range(-TILE - 2 * WINDOW, 2 * WINDOW)
    return [index for index, (across, down) in enumerate(tiles(columns)) if across in near and down in near]


def floats_per_sum(columns: int) -> int:
    return len(tiles(columns)) * 2 * (TILE + WINDOW) ** 2


def kernel(own: Kernel = WIDE) -> np.ndarray:
    """A Kaiser-Bessel window, lowered to end at zero, as (offset, cell, 2)."""
    offsets = np.arange(OFFSET_CELLS * PHASES + 1)[:, None] / PHASES
    distance = (np.arange(WINDOW) + own.origin - offsets) / (own.cells / 2)
    return np.stack([bessel(own.shape, distance) - 1] * 2, axis=-1)


def bessel(shape: float, distance: np.ndarray) -> np.ndarray:
    """I0(shape * sqrt(1 - distance^2)), with the same bits everywhere."""
    square = shape * shape / 4 * np.maximum(1 - distance * distance, 0)
    total = np.ones_like(square)
    for term in range(_SERIES_TERMS, 0, -1):
        total = 1 + total * square / (term * term)
    return np.asarray(total)


def unblur(columns: int, own: Kernel = WIDE) -> np.ndarray:
    """One over the spectrum of the kernel as it is interpolated from its table, by distance from the axis."""
    frequency = np.arange(columns // 2 + 2) / cells_for(columns)
    phase = math.pi * own.cells * frequency
    square = own.shape * own.shape - phase * phase
    sinh_ratio = np.ones_like(square)
    for term in range(2 * _SERIES_TERMS, 0, -2):
        sinh_ratio = 1 + sinh_ratio * square / (term * (term + 1))
    interpolation = sinc(frequency / PHASES)
    spectrum = own.cells * (sinh_ratio - sinc(own.cells * frequency)) * interpolation * interpolation
    return np.asarray(1 / spectrum)
