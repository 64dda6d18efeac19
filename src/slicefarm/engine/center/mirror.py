"""Finds the column about which lines are the mirror images of their opposites.

Every sum is a sum of integers, so it is exact in any order, on any CPU.
"""

import math
from typing import NamedTuple

import numpy as np

from slicefarm.engine.fourier import fft_size

FIXED_ONE = 1 << 16
LEVELS = 1 << 11
"""Slopes are rounded to this many steps each way: so few that an FFT's error stays far below one half."""
BEST_CORRELATION = 0.9999
FAINTEST = 1e-5
"""Of the lines' power. An overlap with less is empty, however well it matches."""


class Match(NamedTuple):
    center: float
    evidence: float
    """The logarithm of how unlikely so good a match is by chance."""
    error: float
    """The standard error that the mismatch implies, in columns."""
    correlation: float = 0
    blur: int = 0


def mirror_match(lines: np.ndarray, blur: int) -> Match | None:
    """`lines` is (side, pair, column). Details finer than `blur` columns are ignored."""
    slopes = _slopes(lines, blur)
    if not slopes.any():
        return None
    slopes = np.rint(slopes * (LEVELS / int(np.abs(slopes).max()))).astype(np.int64)
    correlation, overlap = _correlations(slopes)
    samples = np.maximum(overlap / (1.5 * blur) - 1, 0) * lines.shape[1]
    explained = np.clip(correlation, 0, BEST_CORRELATION)
    evidence = -samples / 2 * _log(1 - explained * explained)
    peak = int(evidence.argmax())
    # Evidence leans towards wide overlaps. The correlation itself does not.
    while 0 < peak < len(evidence) - 1 and (step := int(correlation[peak - 1 : peak + 2].argmax()) - 1):
        peak += step
    if not 0 < peak < len(evidence) - 1 or evidence[peak] <= 0:
        return None
    before, top, after = correlation[peak - 1 : peak + 2].tolist()
    curvature = (top - before) + (top - after)
    error = math.sqrt(2 * (1 - explained[peak]) / (curvature * top * samples[peak])) / 2
    lost = lines.shape[-1] - slopes.shape[-1]
    return Match((peak + (after - before) / (2 * curvature) + lost) / 2, float(evidence[peak]), error, top, blur)


class Powers(NamedTuple):
    """Sums of squared slopes: of all columns, of those whose mirror image is in view, and of how far it differs."""

    whole: float
    paired: float
    mismatch: float

    @property
    def unmirrored(self) -> float:
        return self.whole - self.paired + self.mismatch


def powers_about(lines: np.ndarray, center: float, blur: int) -> Powers:
    slopes = _slopes(lines, blur).astype(float)
    pairing = max(round(2 * center) - (lines.shape[-1] - slopes.shape[-1]), -1)
    front, back = paired = slopes[..., max(pairing - slopes.shape[-1] + 1, 0) : pairing + 1]
    return Powers(*(math.fsum((some * some).ravel()) for some in (slopes, paired, front + back[..., ::-1])))


def _slopes(lines: np.ndarray, blur: int) -> np.ndarray:
    """Slopes ignore the level of the air. Blurring them costs the same number of columns at each end."""
    values = np.rint(lines * FIXED_ONE).astype(np.int64)
    values = values[..., blur:] - values[..., :-blur]
    for _ in range(2):
        totals = _totals(values)
        values = totals[..., blur:] - totals[..., :-blur]
    return np.asarray(values)


def _correlations(slopes: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """For each sum of two columns' numbers: how alike the columns so paired are, up to 1, and how many there are."""
    columns = slopes.shape[-1]
    pairings = np.arange(2 * columns - 1)
    first, end = np.maximum(pairings - columns + 1, 0), np.minimum(pairings + 1, columns)
    power = _totals((slopes * slopes).sum(axis=(0, 1)))
    size = fft_size(len(pairings))
    front, back = np.fft.rfft(slopes, size)
    products = np.rint(np.fft.irfft((front * back).sum(axis=0), size)[: len(pairings)])
    return -2 * products / (power[end] - power[first] + FAINTEST * power[-1]), end - first


def _totals(values: np.ndarray) -> np.ndarray:
    return np.cumsum(np.insert(values, 0, 0, axis=-1), axis=-1)


def _log(x: np.ndarray) -> np.ndarray:
    """Close enough, from square roots. numpy's own differs between CPUs in its last bits."""
    for _ in range(10):
        x = np.sqrt(x)
    return np.asarray((x - 1) * 1024)
