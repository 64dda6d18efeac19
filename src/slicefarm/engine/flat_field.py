"""The dark and the gain of each pixel, and which pixels are bad. A pixel is only ever compared with its own row."""

from typing import NamedTuple

import numpy as np

from slicefarm.engine import _native
from slicefarm.engine.medians import middle, running_median, scatter
from slicefarm.engine.threads import instruction_sets
from slicefarm.model.scan import ScanSettings

ZINGER_EXCESSES = 5
"""A pixel's brightest exposure is left out if it stands out this many times as far as is usual in the row."""
NEIGHBOURS = 4
OUTLIER_STEPS = 4
"""An outlier is also this many times as far from its neighbours as pixels in the row usually are from the next."""
WEAK, STRONG, HOT = 0.5, 0.25, 0.1
"""As shares of the neighbours' beam: how far a pixel's beam may be under or over theirs, and its dark over theirs."""
UNLIT = 0.002
"""Of the beam in the row's upper quartile."""
STUCK_FLATS, STUCK_COUNTS = 5, 8
"""So many equal flats are no accident where the row's other pixels vary by so many counts."""
NEARLY_FULL, WIDEST_GAP = 0.9, 0.25


class FlatField(NamedTuple):
    """T = (counts - dark) * gain. Both are float32 (row, column), and a bad pixel's gain is NaN."""

    dark: np.ndarray
    gain: np.ndarray

    def logarithms(self, frames: np.ndarray) -> np.ndarray:
        """ln T, mended and clamped exactly as a sum does it."""
        lines = np.empty(frames.shape, np.float32)
        _native.correct(instruction_sets()[0], readable(frames), self.dark, self.gain, lines)
        return lines


def readable(frames: np.ndarray) -> np.ndarray:
    """Laid out as the native code needs them."""
    if not frames.flags.aligned or frames.strides[2] != frames.itemsize:
        frames = frames.copy()
    return frames.view(frames.dtype.name)  # Drops an explicit byte order, as h5py gives.


class Exposures:
    """Darks or flats, reduced as they arrive."""

    def __init__(self, rows: int, columns: int) -> None:
        self.count = 0
        self._others, self._brightest = np.zeros((rows, columns)), np.full((rows, columns), -np.inf)

    @np.errstate(invalid="ignore")
    def add(self, frames: np.ndarray) -> None:
        for frame in frames:  # One by one, because numpy chooses its own order for a sum.
            exposure = frame.astype(np.float64)
            if self.count:
                self._others += np.minimum(self._brightest, exposure)
            np.maximum(self._brightest, exposure, out=self._brightest)
            self.count += 1

    def mean_and_excess(self) -> tuple[np.ndarray, np.ndarray]:
        """The mean without zingers, and how far the brightest exposure is above the mean of the others."""
        if self.count < 2:
            return self._brightest if self.count else self._others, np.zeros_like(self._others)
        others = self._others / (self.count - 1)
        excess = self._brightest - others
        zinger = (excess > ZINGER_EXCESSES * middle(excess)) & (excess > ZINGER_EXCESSES * np.sqrt(np.abs(others)))
        return np.where(zinger, others, (self._others + self._brightest) / self.count), excess


@np.errstate(all="ignore")
def flat_field(settings: ScanSettings, darks: Exposures, flats: Exposures) -> FlatField:
    (dark, dark_excess), (flat, flat_excess) = darks.mean_and_excess(), flats.mean_and_excess()
    if settings.flat_value is not None:
        flat = np.full_like(dark, settings.flat_value)
    beam = flat - dark
    dark, gain = dark.astype(np.float32), (1 / beam).astype(np.float32)
    bad = ~((gain > 0) & np.isfinite(gain) & np.isfinite(dark))
    bad |= beam <= middle(dark_excess)  # Lost in the darks' noise.
    full = np.zeros_like(bad)
    if settings.dtype != "float32" and flats.count:
        ceiling = np.iinfo(settings.dtype).max
        full = flat >= ceiling
        bad |= _gaps(full, flat >= NEARLY_FULL * ceiling)
    if flats.count >= STUCK_FLATS:
        bad |= (flat_excess == 0) & (middle(flat_excess) >= STUCK_COUNTS) & ~full
    bad |= _unlike_neighbours(np.where(bad, 0, beam).astype(np.float32), np.where(np.isfinite(dark), dark, 0))
    return FlatField(dark, np.where(bad, np.float32(np.nan), gain))


def _unlike_neighbours(beam: np.ndarray, dark: np.ndarray) -> np.ndarray:
    usual = running_median(beam, NEIGHBOURS)
    brighter, hotter = beam - usual, dark - running_median(dark, NEIGHBOURS)
    odd_beam = (brighter < -WEAK * usual) | (brighter > STRONG * usual)
    odd_beam &= np.abs(brighter) > OUTLIER_STEPS * scatter(np.diff(beam))
    hot = (hotter > HOT * usual) & (hotter > OUTLIER_STEPS * scatter(np.diff(dark)))
    bright = np.sort(usual)[:, [usual.shape[1] * 3 // 4]]
    return np.asarray(odd_beam | hot | (beam < UNLIT * bright))


def _gaps(full: np.ndarray, nearly_full: np.ndarray) -> np.ndarray:
    """Flats at the type's maximum mark a gap between sensors if they are a narrow run with a cliff on both sides.

    Otherwise the open beam overflows there, and those pixels still measure whatever the sample dims.
    """
    gaps = np.zeros_like(full)
    rows, edges = np.nonzero(np.diff(full, prepend=False, append=False))
    rows, starts, ends = rows[::2], edges[::2], edges[1::2]
    beside = np.pad(nearly_full, [(0, 0), (1, 1)])
    marked = (ends - starts <= WIDEST_GAP * full.shape[1]) & ~beside[rows, starts] & ~beside[rows, ends + 1]
    gaps[full] = np.repeat(marked, ends - starts)
    return gaps
