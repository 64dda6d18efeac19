"""The dark and the gain of each pixel, and which are bad or unlit. A pixel is only ever compared with its own row."""

import functools
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from slicefarm.engine import _native
from slicefarm.engine.bad_exposures import judge_exposures
from slicefarm.engine.medians import middle, running_median, scatter
from slicefarm.engine.saturation import ceilings
from slicefarm.engine.threads import instruction_sets
from slicefarm.engine.verdicts import GOOD, READING
from slicefarm.model.scan import FrameKind, ScanSettings

ZINGER_EXCESSES = 5
"""A pixel's brightest exposure is left out if it stands out this many times as far as is usual in the row."""
NEIGHBOURS = 4
OUTLIER_STEPS = 4
"""An outlier is also this many times as far from its neighbours as pixels in the row usually are from the next."""
WEAK, STRONG, HOT = 0.5, 0.25, 0.1
"""As shares of the neighbours' beam: how far a pixel's beam may be under or over theirs, and its dark over theirs."""
UNLIT = 0.002
"""Of the beam in the row's upper quartile."""
SHADED, GAP_GLOW = 0.2, 0.04
"""Stray light is under these shares of the beam: beside a slit's edge, and in a gap or an unlit row."""
SLIT_WITHIN, LEAST_SLIT_COLUMNS = 0.1, 12
"""A slit's edge rises within this share of the width, or so many columns. A beam that only fades is slower."""
STUCK_FLATS, STUCK_COUNTS = 5, 8
"""So many equal flats are no accident where the row's other pixels vary by so many counts."""
NEARLY_FULL, WIDEST_GAP = 0.9, 0.25
MAX_OVERFLOW, MAX_DEAD_RUN = 1.25, 3
"""As in native/correct.h."""


class FlatField(NamedTuple):
    """T = (counts - dark) * gain. Both are float32 (row, column), and a bad pixel's gain is NaN."""

    dark: np.ndarray
    gain: np.ndarray
    ceiling: np.ndarray
    """(row, 1): the count at which pixels clip."""

    @classmethod
    def of_gain(cls, gain: np.ndarray) -> "FlatField":
        """With no dark and no ceiling."""
        return cls(np.zeros_like(gain), gain, np.full((len(gain), 1), np.inf, np.float32))

    @classmethod
    def of_lines(cls, gain: np.ndarray) -> "FlatField":
        """For frames that hold line integrals, which are taken as they are. The ceiling is NaN to say so."""
        return cls(np.zeros_like(gain), gain, np.full((len(gain), 1), np.nan, np.float32))

    @property
    def takes_lines(self) -> bool:
        return bool(np.isnan(self.ceiling).all())

    def logarithms(self, frames: np.ndarray) -> np.ndarray:
        """ln T, mended and clamped exactly as a sum does it."""
        return self.corrected(frames)[0]

    def add_logarithms(self, frames: np.ndarray, good: np.ndarray, totals: np.ndarray) -> None:
        """Those of the good lines, one by one."""
        _native.total_lines(instruction_sets()[0], readable(frames), *self, np.ascontiguousarray(good), totals)

    def readings(self, frames: np.ndarray) -> np.ndarray:
        return np.concatenate([self.corrected(frame[None])[1] for frame in frames])

    def corrected(self, frames: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        lines, readings = np.empty(frames.shape, np.float32), np.empty(frames.shape[:2], READING)
        _native.correct(instruction_sets()[0], readable(frames), *self, lines, readings)
        return lines, readings

    def overflows(self) -> np.ndarray:
        """Where a count at the ceiling is taken for the open beam, and not for a marker."""
        return np.asarray((self.ceiling - self.dark) * self.gain <= MAX_OVERFLOW)

    def filled(self, frames: np.ndarray) -> np.ndarray:
        """(row, column): in how many of these frames a good pixel measured nothing, and takes its neighbours' value."""
        least = self.dark + (np.finfo(np.float32).tiny if frames.dtype.kind == "f" else 0.5)
        counts = np.zeros(self.gain.shape, int)
        is_sound = ((frames.min(axis=0) >= least) & (frames.max(axis=0) < self.ceiling)) | np.isnan(self.gain)
        for row in () if self.takes_lines else np.flatnonzero(~is_sound.all(axis=1)).tolist():
            lines, runs = frames[:, row], functools.partial(sliding_window_view, window_shape=MAX_DEAD_RUN + 1, axis=1)
            starved = lines < least[row]
            opaque = runs(runs(np.pad(starved, [(0, 0), (MAX_DEAD_RUN,) * 2])).all(axis=2)).any(axis=2)
            marked = (lines >= self.ceiling[row]) & ~self.part(slice(row, row + 1)).overflows()
            counts[row] = (marked | (starved & ~opaque) | ~np.isfinite(lines)).sum(axis=0)
        return np.asarray(counts * ~np.isnan(self.gain))

    def part(self, rows: slice | np.ndarray) -> "FlatField":
        return FlatField(*(table[rows] for table in self))

    def lit(self) -> list[range]:
        """Each row's columns, without those behind a slit. A few dead pixels make no slit, and nor does a dead row."""
        good = ~np.isnan(self.gain) | (np.isfinite(self.gain).sum(axis=1, keepdims=True) < LEAST_SLIT_COLUMNS)
        first, last = (np.where(some < NEIGHBOURS, 0, some) for some in (good.argmax(1), good[:, ::-1].argmax(1)))
        return list(map(range, first, good.shape[1] - last))

    @np.errstate(all="ignore")
    def beams(self) -> np.ndarray:
        """The upper quartile of each row's open beam, in counts. It is 0 if no pixel is both good and unclipped."""
        gain = np.where(1 / self.gain + self.dark < 0.999 * self.ceiling, self.gain, np.inf)
        return np.asarray(1 / np.sort(gain)[np.arange(len(gain)), np.isfinite(gain).sum(axis=1) // 4])


def least_beam(beams: Iterable[float]) -> float:
    """Of these rows, those with less are unlit. The brightest may be stuck, and so is not gone by."""
    return GAP_GLOW * sorted([0, 0, *beams])[-2]


def readable(frames: np.ndarray) -> np.ndarray:
    """Laid out as the native code needs them."""
    if not frames.flags.aligned or frames.strides[2] != frames.itemsize:
        frames = frames.copy()
    is_explicit = frames.dtype.byteorder in "<>"  # As h5py gives it.
    return frames.view(frames.dtype.name) if is_explicit else frames


def no_references(rows: int, columns: int) -> dict[FrameKind, list[np.ndarray]]:
    """Stacks of darks and flats go into these lists until all are there, since each is judged by the others."""
    return {kind: [np.empty((0, rows, columns), np.uint8)] for kind in ("darks", "flats")}


@np.errstate(all="ignore")
def flat_field(
    settings: ScanSettings, dark_frames: np.ndarray, flat_frames: np.ndarray
) -> tuple[FlatField, dict[FrameKind, np.ndarray], np.ndarray]:
    """Also gives the verdicts on the darks and flats, (frame, row), and each row's number of saturated pixels."""
    dark_verdicts, flat_verdicts = judge_exposures(settings, dark_frames, flat_frames)
    dark, dark_excess = mean_and_excess(dark_frames, dark_verdicts == GOOD)
    flat, flat_excess = mean_and_excess(flat_frames, flat_verdicts == GOOD)
    ceiling = ceilings(
        settings, flat_frames, flat_verdicts == GOOD, noisy=middle(dark_excess) + middle(flat_excess) > 0
    )
    if settings.flat_value is not None:
        flat = np.full_like(dark, settings.flat_value)
    beam = flat - dark
    dark, gain = dark.astype(np.float32), (1 / beam).astype(np.float32)
    bad = ~((gain > 0) & np.isfinite(gain) & np.isfinite(dark))
    bad |= beam <= middle(dark_excess)  # Lost in the darks' noise.
    full = (flat.astype(np.float32) >= ceiling) & (len(flat_frames) > 0)
    bad |= _gaps(full, flat >= NEARLY_FULL * ceiling)
    enough = (flat_verdicts == GOOD).sum(axis=0)[:, None] >= STUCK_FLATS
    bad |= enough & (flat_excess == 0) & (middle(flat_excess) >= STUCK_COUNTS) & ~full
    bad |= _unlike_neighbours(np.where(bad, 0, beam).astype(np.float32), np.where(np.isfinite(dark), dark, 0))
    field = FlatField(dark, np.where(bad, np.float32(np.nan), gain), ceiling)
    return field, {"darks": dark_verdicts, "flats": flat_verdicts}, (full & ~bad).sum(axis=1)


def mean_and_excess(frames: np.ndarray, good: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The good frames' mean without zingers, and how far the brightest is above the mean of the others."""
    total, brightest, count = np.zeros(frames.shape[1:]), np.zeros(frames.shape[1:]), np.zeros(frames.shape[1], int)
    for frame, used in zip(frames, good, strict=True):  # One by one, because numpy chooses its own order for a sum.
        first, later = used & (count == 0), used & (count > 0)
        brightest[first] = frame[first]
        rows = slice(None) if later.all() else later
        exposure = frame[rows].astype(np.float64)
        total[rows] += np.minimum(brightest[rows], exposure)
        brightest[rows] = np.maximum(brightest[rows], exposure)
        count += used
    counts = count[:, None]
    others = np.where(counts > 1, total / (counts - 1), brightest)
    excess = np.where(counts > 1, brightest - others, 0)
    zinger = (excess > ZINGER_EXCESSES * middle(excess)) & (excess > ZINGER_EXCESSES * np.sqrt(np.abs(others)))
    return np.where(zinger, others, (total + brightest) / np.maximum(counts, 1)), excess


def _unlike_neighbours(beam: np.ndarray, dark: np.ndarray) -> np.ndarray:
    usual = running_median(beam, NEIGHBOURS)
    brighter, hotter = beam - usual, dark - running_median(dark, NEIGHBOURS)
    odd_beam = (brighter < -WEAK * usual) | (brighter > STRONG * usual)
    odd_beam &= np.abs(brighter) > OUTLIER_STEPS * scatter(np.diff(beam))
    hot = (hotter > HOT * usual) & (hotter > OUTLIER_STEPS * scatter(np.diff(dark)))
    bright = np.sort(usual)[:, [usual.shape[1] * 3 // 4]]
    from_left, from_right = np.maximum.accumulate(usual, axis=1), np.maximum.accumulate(usual[:, ::-1], axis=1)
    between = np.minimum(from_left, from_right[:, ::-1])
    unlit = (beam < UNLIT * bright) | _behind_slit(from_left) | _behind_slit(from_right)[:, ::-1]
    if (gap := usual < GAP_GLOW * between).any():
        beside = sliding_window_view(np.pad(gap, [(0, 0), (NEIGHBOURS,) * 2]), 2 * NEIGHBOURS + 1, axis=1).any(axis=2)
        unlit |= beside & (beam < (1 - SHADED) * between)
    return np.asarray(odd_beam | hot | unlit)


def _behind_slit(rising: np.ndarray) -> np.ndarray:
    """`rising` is the most beam up to each column. The half shadow counts too, since it changes if the slit moves."""
    columns = np.arange(rising.shape[1])
    ahead = rising[:, np.minimum(columns + max(LEAST_SLIT_COLUMNS, int(SLIT_WITHIN * len(columns))), columns[-1])]
    foot = np.where(rising < SHADED * ahead, columns, -1).max(axis=1, keepdims=True)
    halfway = (rising < np.take_along_axis(ahead, foot, 1) / 2).sum(axis=1, keepdims=True)
    return np.asarray((foot >= 0) & (columns < 2 * halfway - foot))


def _gaps(full: np.ndarray, nearly_full: np.ndarray) -> np.ndarray:
    """Flats at the ceiling mark a gap between sensors if they are a narrow run with a cliff on both sides.

    Otherwise the open beam overflows there, and those pixels still measure whatever the sample dims.
    """
    gaps = np.zeros_like(full)
    rows, edges = np.nonzero(np.diff(full, prepend=False, append=False))
    rows, starts, ends = rows[::2], edges[::2], edges[1::2]
    beside = np.pad(nearly_full, [(0, 0), (1, 1)])
    marked = (ends - starts <= WIDEST_GAP * full.shape[1]) & ~beside[rows, starts] & ~beside[rows, ends + 1]
    gaps[full] = np.repeat(marked, ends - starts)
    return gaps
