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
LEAST_SAMPLES = 4


class Match(NamedTuple):
    center: float
    evidence: float
    """The logarithm of how unlikely so good a match is by chance."""
    error: float
    """The standard error that the mismatch implies, in columns."""
    correlation: float = 0
    blur: int = 0
    rivals: tuple[float, ...] = ()
    """Other centres that fit about as well."""

    @property
    def centers(self) -> tuple[float, ...]:
        return self.center, *self.rivals


class Mirroring:
    """How well lines, which are (side, pair, column) from column `first` on, mirror about every half column.

    Details finer than `blur` columns are ignored.
    """

    def __init__(self, lines: np.ndarray, blur: int, first: int = 0, totals: np.ndarray | None = None) -> None:
        """The `totals` are the lines `twice_totalled`, if the caller has them."""
        slopes = _in_levels(_slopes(lines, blur) if totals is None else _third_differences(totals, blur))
        self.blur, self._first, self._lost = blur, first, lines.shape[-1] - slopes.shape[-1]
        correlation, overlap, power = _correlations(slopes) if slopes.any() else np.zeros((3, 1))
        self._correlation: np.ndarray = correlation
        self._power = power / np.maximum(overlap, 1)
        self._samples = np.maximum(overlap / (1.5 * blur) - 1, 0) * lines.shape[1]
        self._explained = np.clip(self._correlation, 0, BEST_CORRELATION)
        self._evidence = -self._samples / 2 * logarithm(1 - self._explained * self._explained)

    def match(self, near: float | None = None) -> Match | None:
        """The peak with the most evidence, or the one on whose slope this column is."""
        peak, last = int(self._evidence.argmax()) if near is None else self._pairing(near), len(self._evidence) - 1
        # Evidence leans towards wide overlaps. The correlation itself does not.
        while 0 < peak < last and (step := int(self._correlation[peak - 1 : peak + 2].argmax()) - 1):
            peak += step
        return self._match(peak) if 0 < peak < last and self._evidence[peak] > 0 else None

    def peaks(self, least_evidence: float, most: int) -> list[Match]:
        """Those with the highest correlation, which comes first."""
        before, own, after = self._correlation[:-2], self._correlation[1:-1], self._correlation[2:]
        peaks = np.flatnonzero((own > before) & (own >= after) & (self._evidence[1:-1] >= least_evidence))
        return [self._match(int(peak) + 1) for peak in peaks[np.argsort(-own[peaks], kind="stable")[:most]]]

    def fit(self, center: float) -> tuple[float, float]:
        """The best correlation about this centre, give or take a little, and its evidence. NaN if too near the edge."""
        pairing, reach = self._pairing(center), max(2, self.blur // 2)
        if not reach <= pairing < len(self._samples) - reach or self._samples[pairing] < LEAST_SAMPLES:
            return math.nan, 0
        best = pairing - reach + int(self._correlation[pairing - reach : pairing + reach + 1].argmax())
        return float(self._correlation[best]), float(self._evidence[best])

    def height(self, center: float) -> float:
        """The correlation about this centre, or that at the top of a peak within half a column. At least 0."""
        if not 2 <= (pairing := self._pairing(center)) < len(self._explained) - 2:
            return 0
        peak = pairing - 1 + int(self._explained[pairing - 1 : pairing + 2].argmax())
        before, top, after = self._explained[peak - 1 : peak + 2].tolist()
        rise = (after - before) * (after - before) / (8 * (2 * top - before - after)) if top > max(before, after) else 0
        return float(min(top + rise, BEST_CORRELATION))

    def mismatch(self, center: float) -> float:
        """What is left unexplained in each column of the overlap. About the axis that is only noise."""
        return (1 - self.height(center)) * float(self._power.take(self._pairing(center), mode="clip"))

    def _pairing(self, center: float) -> int:
        return round(2 * (center - self._first)) - int(self._lost)

    def _match(self, peak: int) -> Match:
        before, top, after = self._correlation[peak - 1 : peak + 2].tolist()
        curvature = (top - before) + (top - after)
        error = math.sqrt(2 * (1 - self._explained[peak]) / (curvature * top * self._samples[peak])) / 2
        center = self._first + (peak + (after - before) / (2 * curvature) + self._lost) / 2
        return Match(center, float(self._evidence[peak]), error, top, self.blur)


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


def misfits(lines: np.ndarray, blur: int, pairings: np.ndarray) -> np.ndarray:
    """The variance of a blurred line less its opposite's mirror image, about half of each of these columns."""
    return misfits_and_powers(lines, blur, pairings)[0]


def misfits_and_powers(lines: np.ndarray, blur: int, pairings: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Also gives what those would be if the two had nothing in common."""
    values = _blurred(np.rint(lines * FIXED_ONE).astype(np.int64), blur)
    values = _in_levels(values - values.sum(axis=-1, keepdims=True) // values.shape[-1])
    products, first, end = (some[pairings - 2 * (blur - 1)] for some in _products(values))
    squares, totals, count = _totals((values * values).sum(axis=(0, 1))), _totals(values), end - first
    power, sums = squares[end] - squares[first], totals[..., end] - totals[..., first]
    misfit = power - 2 * products - np.square(sums[0] - sums[1]).sum(axis=0) / count
    return misfit / count, (power - np.square(sums).sum(axis=(0, 1)) / count) / count


def _in_levels(values: np.ndarray) -> np.ndarray:
    return np.asarray(
        np.rint(values * (LEVELS / max(1, int(values.max(initial=0)), -int(values.min(initial=0))))), np.int64
    )


def _slopes(lines: np.ndarray, blur: int) -> np.ndarray:
    """Slopes ignore the level of the air. Blurring them costs the same number of columns at each end."""
    return _third_differences(twice_totalled(lines), blur)


def twice_totalled(lines: np.ndarray) -> np.ndarray:
    """The slopes at any blur are differences of these."""
    return _totals(_totals(np.rint(lines * FIXED_ONE).astype(np.int64)))


def _third_differences(totals: np.ndarray, blur: int) -> np.ndarray:
    for _ in range(3):
        totals = totals[..., blur:] - totals[..., :-blur]
    return totals


def _blurred(values: np.ndarray, blur: int) -> np.ndarray:
    for _ in range(2):
        totals = _totals(values)
        values = totals[..., blur:] - totals[..., :-blur]
    return np.asarray(values)


def _correlations(slopes: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """For each sum of two columns' numbers: how alike the columns so paired are, their number, and their power."""
    products, first, end = _products(slopes)
    power = _totals(np.einsum("spc,spc->c", slopes, slopes))
    paired = power[end] - power[first] + FAINTEST * power[-1]
    return -2 * products / paired, end - first, paired


def _products(values: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """For each sum of two columns' numbers: that of the two sides' products, and where those columns start and end."""
    columns = values.shape[-1]
    pairings = np.arange(2 * columns - 1)
    front, back = np.fft.rfft(values, size := fft_size(len(pairings)))
    products = np.rint(np.fft.irfft((front * back).sum(axis=0), size)[: len(pairings)])
    return products, np.maximum(pairings - columns + 1, 0), np.minimum(pairings + 1, columns)


def _totals(values: np.ndarray) -> np.ndarray:
    totals = np.zeros((*values.shape[:-1], values.shape[-1] + 1), np.int64)
    np.cumsum(values, axis=-1, out=totals[..., 1:])
    return totals


def logarithm(x: np.ndarray | float) -> np.ndarray:
    """Close enough, from square roots. numpy's own differs between CPUs in its last bits."""
    for _ in range(10):
        x = np.sqrt(x)
    return np.asarray((x - 1) * 1024)
