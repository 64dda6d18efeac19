"""Finds the column about which lines are the mirror images of their opposites.

Every sum is a sum of integers, so it is exact in any order, on any CPU.
"""

import math
from dataclasses import dataclass

import numpy as np

from slicefarm.engine.fourier import fft_size
from slicefarm.engine.medians import running_median

LEVELS = 1 << 12
"""Slopes are rounded to this many steps each way, so few that an FFT's error stays far below one half."""
FIXED_ONE = 1 << 16
BEST_CORRELATION = 0.999
FAINTEST = 1e-4
"""Of the lines' power. An overlap with less is empty, however well it matches."""


@dataclass(frozen=True)
class Match:
    center: float
    evidence: float
    """The logarithm of how unlikely so good a match is by chance."""
    error: float
    """The standard error that the mismatch implies, in columns."""


def mirror_match(lines: np.ndarray, blur: int) -> Match | None:
    """`lines` is (side, direction, column). Details finer than `blur` columns are ignored."""
    slopes, lost = _slopes(lines, blur)
    if not slopes.any():
        return None
    correlation, overlap = _correlations(slopes)
    samples = overlap * lines.shape[1] / (1.5 * blur + 1) - 3
    explained = np.clip(correlation, 0, BEST_CORRELATION)
    evidence = -np.maximum(samples, 0) / 2 * _log(1 - explained * explained)
    peak = int(evidence.argmax())
    while 0 < peak < len(evidence) - 1 and (step := int(correlation[peak - 1 : peak + 2].argmax()) - 1):
        peak += step
    if not 0 < peak < len(evidence) - 1 or evidence[peak] <= 0:
        return None
    before, top, after = correlation[peak - 1 : peak + 2].tolist()
    curvature = 2 * top - before - after
    error = math.sqrt(2 * (1 - explained[peak]) / (curvature * top * samples[peak])) / 2
    return Match((peak + (after - before) / (2 * curvature) + lost) / 2, float(evidence[peak]), error)


def _slopes(lines: np.ndarray, blur: int) -> tuple[np.ndarray, int]:
    """Slopes ignore the level of the air, and the median drops narrow stripes, each of which mirrors itself.

    Also returns the columns that were lost, half at each end.
    """
    columns = lines.shape[-1]
    values = np.rint(running_median(lines, min(2, columns // 32)) * FIXED_ONE).astype(np.int64)
    values = values[..., blur:] - values[..., :-blur]
    for _ in range(2):
        totals = np.cumsum(np.insert(values, 0, 0, axis=-1), axis=-1)
        values = totals[..., blur:] - totals[..., :-blur]
    scale = LEVELS / max(int(np.abs(values).max(initial=0)), 1)
    return np.rint(values * scale).astype(np.int64), columns - values.shape[-1]


def _correlations(slopes: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """For each sum of two columns' numbers: Pearson's correlation of the columns so paired, and how many there are."""
    _, directions, columns = slopes.shape
    pairings = np.arange(2 * columns - 1)
    first, end = np.maximum(pairings - columns + 1, 0), np.minimum(pairings + 1, columns)

    def over_overlap(values: np.ndarray) -> np.ndarray:
        totals = np.cumsum(np.insert(values.sum(axis=1), 0, 0, axis=-1), axis=-1)
        return np.asarray(totals[:, end] - totals[:, first], np.float64)

    size = fft_size(len(pairings))
    front, back = np.fft.rfft(slopes, size)
    products = np.rint(np.fft.irfft((front * back).sum(axis=0), size)[: len(pairings)])
    count, sums, squares = (end - first) * directions, over_overlap(slopes), over_overlap(slopes * slopes)
    power = squares - sums * sums / count
    floor = FAINTEST * (squares[0, columns - 1] + squares[1, columns - 1])
    return (sums[0] * sums[1] / count - products) / ((power[0] + power[1]) / 2 + floor), end - first


def _log(x: np.ndarray) -> np.ndarray:
    """Close enough, from square roots. numpy's own differs between CPUs in its last bits."""
    for _ in range(10):
        x = np.sqrt(x)
    return np.asarray((x - 1) * 1024)
