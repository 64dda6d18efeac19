"""Paganin's phase retrieval: a low-pass filter on each projection's transmission, before the logarithm.

Along a row the filter is a product in the Fourier domain. Across rows it is a sum with fixed weights for each
frequency, over the row's own margins and no further. So a row is the same whichever rows are filtered with it.
Rows that get no beam take no part, and the others make up for their weight.
"""

import functools
import itertools
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from slicefarm.engine import _native
from slicefarm.engine.angles import cos_sin
from slicefarm.engine.flat_field import SHADED, FlatField, readable
from slicefarm.engine.fourier import fft_size, twiddles
from slicefarm.engine.threads import Threads
from slicefarm.engine.verdicts import READING
from slicefarm.model.engines import AsIn10
from slicefarm.model.phase import LEAST_REACH, decay_pixels
from slicefarm.model.scan import ScanSettings

_WHOLE_DECAYS = 9
"""Where no rows have to be fetched for it, the kernel is followed this far."""
_LEAST_PADDING = 32


class Filter(NamedTuple):
    decay: float
    """In the lines' pixels. It is 0 without phase retrieval."""
    margin: int
    folds: bool = True
    """Whether the kernel's tail goes to the outer rows of the margin. Up to `fourier-9` it was dropped."""

    @classmethod
    def of(cls, settings: ScanSettings) -> "Filter":
        return cls(decay_pixels(settings) / settings.bin, settings.phase_rows, not isinstance(settings, AsIn10))


class Retrieval:
    """Filters the rows `own` of a band that has their margins, except beyond the detector's edges."""

    def __init__(
        self, kernel: Filter, field: FlatField, own: slice, threads: Threads, beams: np.ndarray | None = None
    ) -> None:
        """The rows' `beams` are needed if the field does not show them."""
        self._tables = _tables(field.gain.shape[1], *kernel)
        self.raw_field, self._threads = field, threads
        self.ceiling = field.ceiling[own]
        self._stretches = list(_stretches(field.beams() if beams is None else beams, own, kernel.margin))
        self.field = FlatField.of_gain(field.gain[own] * 0 + 1)  # Bad pixels stay so.
        """For the frames that `filtered` gives."""

    def filtered(self, frames: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The transmissions of the own rows, and the readings of those lines before they were filtered."""
        return self._filtered(frames, self.raw_field)

    def blurred(self, factors: np.ndarray) -> np.ndarray:
        """What factors near 1 on the band's pixels amount to after the filter. There may be several bands of them."""
        ones = np.ones_like(self.raw_field.gain)
        lines, _ = self._filtered(factors.reshape(-1, *ones.shape), FlatField.of_gain(ones))
        return lines.reshape(-1, ones.shape[1])

    def _filtered(self, frames: np.ndarray, field: FlatField) -> tuple[np.ndarray, np.ndarray]:
        frames, step = readable(frames), math.ceil(len(frames) / self._threads.count)

        def retrieve(rows: range, band: slice, counted: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
            dark, gain, ceiling = field.part(band)
            tables = dark, np.where(counted[:, None], gain, np.float32(np.nan)), ceiling, *self._tables
            lines = np.empty((len(frames), len(rows), frames.shape[2]), np.float32)
            readings, name = np.empty(lines.shape[:2], READING), self._threads.instruction_set

            def run(some: slice) -> None:
                _native.retrieve(
                    name, frames[some, band], *tables, rows.start - band.start, readings[some], lines[some]
                )

            self._threads.map(run, [slice(first, first + step) for first in range(0, len(frames), step)])
            return lines, readings

        parts = zip(*itertools.starmap(retrieve, self._stretches), strict=True)
        lines, readings = (np.concatenate(some, axis=1) if some[1:] else some[0] for some in parts)
        return lines, readings


def _stretches(beams: np.ndarray, own: slice, margin: int) -> Iterator[tuple[range, slice, np.ndarray]]:
    """Runs of the own rows that agree on which rows are lit, each with its band and a mark for those of it that are.

    Stray light looks like a weak beam, so each row goes by its own. That is rounded, so that many rows agree.
    """
    first, lit = own.start, np.zeros(0, bool)
    least = np.append(np.ldexp(SHADED * (beams > 0), np.frexp(beams)[1]) / 1.5, 0)
    for row in range(own.start, own.stop + 1):
        top, start = max(0, row - margin), max(0, first - margin)
        seen, known = beams[top : row + margin + 1] >= least[row], lit[top - start :]
        if row < own.stop and np.array_equal(seen[: len(known)], known):
            lit = np.r_[lit, seen[len(known) :]]
        else:
            yield range(first, row), slice(start, start + len(lit)), lit
            first, lit = row, seen


@functools.lru_cache(8)
def _tables(columns: int, decay: float, margin: int, folds: bool) -> tuple[bytes, bytes, bytes]:
    """The FFT's twiddles, how many weights each frequency has, and those weights by distance in rows."""
    size = fft_size((columns + 1) // 2 + 2 * (math.ceil(_WHOLE_DECAYS * decay) + _LEAST_PADDING))
    along = np.arange(size // 2 + 1) * (2 * math.pi * decay / size)
    damping = 1 + along * along
    reaches = np.minimum(margin, np.ceil(_WHOLE_DECAYS * decay / np.sqrt(damping)).astype(int) + LEAST_REACH)
    # A higher frequency never reaches further, so this keeps their order.
    weights = [_weights(damping[reaches == reach], decay, reach, folds) for reach in np.unique(reaches)[::-1].tolist()]
    flat = np.concatenate([some.ravel() / size for some in weights])
    return twiddles(size).astype("f4").tobytes(), (reaches + 1).astype("i4").tobytes(), flat.astype("f4").tobytes()


def _weights(damping: np.ndarray, decay: float, reach: int, folds: bool) -> np.ndarray:
    """(frequency, distance): the inverse transform of 1 / (damping + (decay k)^2).

    A cut at its reach would pass on the fringes that it meets. With even samples of k, the tail beyond is folded back
    onto the nearest rows, which are most like those that are missing. With odd ones, it comes down to zero.
    """
    period, distances = 2 * reach + 2 - folds, np.arange(reach + 1)
    cosines = cos_sin(np.arange(2 * period) * (180 / period))[0]
    weights = np.zeros((len(damping), reach + 1))
    for sample in range(not folds, period, 2):  # One by one, because numpy chooses its own order for a sum.
        across = decay * sample * math.pi / period
        share = 1 if sample else 0.5  # The others stand for their negatives too.
        weights += share * cosines[sample * distances % (2 * period)] / (damping[:, None] + across * across)
    totals = np.array([2 * math.fsum(row) - row[0] for row in weights.tolist()])
    return np.asarray(weights / (totals * damping)[:, None])
