"""How much noise a slice will have, from a few of its lines. Medians keep a sample's edges from counting as noise.

Noise and roughness are mean squares over all the slice's pixels.
"""

import functools
import math
from collections.abc import Callable, Sequence

import numpy as np

from slicefarm.engine.angles import cos_sin
from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.full_turn import View, column_shares
from slicefarm.engine.medians import middle, scatter
from slicefarm.engine.ramp import passed
from slicefarm.engine.rings import exp
from slicefarm.engine.tables import shared
from slicefarm.model.noise import can_measure_noise, follows_noise
from slicefarm.model.processing import FilterName
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import LEAST_FLATS

WATCHED = [first + k for first in range(0, 61, 15) for k in range(3)]
"""Threes of consecutive projections, all in the opening."""
_FREQUENCIES, _BIN = 512, 16
_MOST_BIN_GAIN = 24
"""Binning lessens rounding 16-fold. If it takes much more of the noise, as with sharp filters, rounding is finer."""
_DARKEST = 14
"""In p."""
_PLAINLY_LESS = 0.85
"""Of a variance. Two measurements of the same noise differ by less."""


def limits_rounding(settings: ScanSettings) -> bool:
    """Phase retrieval leaves noise that is too slight and too smooth for a slice's roughness to show it."""
    return bool(settings.paganin and settings.rms_tolerance) and can_measure_noise(settings)


class Samples:
    """Line integrals from in front of the corrections that would hide their noise: a filter, or a curve."""

    def __init__(self, slope_at: Callable[[np.ndarray], np.ndarray]) -> None:
        """What is summed changes by `slope_at` times as much as they do."""
        self.slope_at, self.wanted, self.lines = slope_at, set[int](), dict[int, np.ndarray]()

    def keep(self, first: int, lines: np.ndarray, rows: np.ndarray | None = None) -> np.ndarray:
        """Any thread may call this. `rows` are (projection, sum), if the sums are not of all the lines."""
        for number in self.wanted.intersection(range(first, first + len(lines))):
            self.lines[number] = lines[number - first].copy() if rows is None else lines[number - first, rows[number]]
        return lines


class Noise:
    """It goes by the opening's projections, and by the light in the `later` ones, which are from all over the scan."""

    def __init__(self, settings: ScanSettings, later: np.ndarray) -> None:
        self._settings, self._later, self.is_followed = settings, later, follows_noise(settings)
        self.least_share = 1.0
        """Of what it measures, that is surely in the other projections too."""
        self._lines: list[np.ndarray] = []
        self._watched = sorted({*WATCHED, *later.tolist()})
        self._dimness: dict[int, np.ndarray] = {}
        self._of_flats = np.full((2, 1), math.inf, np.float32)
        self._samples: Samples | None = None
        self._slopes: dict[int, np.ndarray] = {}

    def go_by(self, samples: Samples) -> None:
        """In place of the frames. Each is kept before its projection is watched."""
        self._samples, samples.wanted = samples, set(self._watched)

    def watch_views(self, views: Sequence[View], are_paired: Sequence[bool]) -> None:
        """For each sum. It is paired if every projection has an opposite one."""
        shape = self._settings.columns, self._settings.slice_columns
        pairs = zip(views, are_paired, strict=True)
        self._coverage = np.array([_coverage(*shape, at, span if paired else None) for (at, span), paired in pairs])

    def watch_flats(self, flats: np.ndarray, field: FlatField, good: np.ndarray) -> None:
        """A sample only adds noise. So if its lines seem to have far more than the flats, that is its fine detail.

        No flat that may come late is among these, or the slices would depend on when it came.
        """
        if len(flats) > 1:
            last = np.argsort(good, axis=0, kind="stable")[-2:]
            self._of_flats = _sigmas(np.subtract(*field.logarithms(flats[last, np.arange(flats.shape[1])])), 2)
        self._is_known = good.sum(axis=0) >= LEAST_FLATS

    def watch(self, first: int, frames: np.ndarray, field: FlatField) -> None:
        if samples := self._samples:
            for number in sorted(samples.wanted.intersection(range(first, first + len(frames)))):
                self._watch_sample(number, field.logarithms(samples.lines.pop(number)[None])[0], samples)
            return
        if wanted := [number - first for number in WATCHED if 0 <= number - first < len(frames)]:
            self._lines += list(field.logarithms(frames[wanted]))
        if numbers := [number for number in self._watched if 0 <= number - first < len(frames)]:
            self._dimness |= zip(numbers, _dimness(frames, np.array(numbers) - first, field), strict=True)

    def _watch_sample(self, number: int, logarithms: np.ndarray, samples: Samples) -> None:
        self._lines += [logarithms] * (number in WATCHED)
        some = -logarithms[:, :: logarithms.shape[1] // 64]
        self._dimness[number] = exp(middle(some)[:, 0].clip(-_DARKEST, _DARKEST))
        slopes = np.abs(samples.slope_at(some))
        self._slopes[number] = np.minimum(middle(slopes)[:, 0], np.cumsum(slopes, axis=1)[:, -1] / slopes.shape[1])

    def levels(self, good: np.ndarray, square_weight: float, decay: float) -> np.ndarray:
        """The roughness, the noise, and the noise once the slice is binned by 16, for each sum."""
        settings = self._settings
        lines = np.broadcast_to(np.stack(self._lines), (len(WATCHED), good.shape[1], settings.columns))
        sound = good[WATCHED].reshape(-1, 3, good.shape[1], 1).all(axis=1)
        bends = ((lines[::3] - 2 * lines[1::3] + lines[2::3]) * sound).swapaxes(0, 1)
        measured, half_depth = _sigmas(bends, 6), scatter(lines[-1])[:, 0] / 3 * good[WATCHED[-1]]
        dimness, noisier = self._dimness[WATCHED[-1]], 1 + half_depth + half_depth * half_depth / 2
        noisier = np.where(dimness < _PLAINLY_LESS, np.sqrt(dimness), noisier)  # The flats may have had less light.
        finest, usual = np.minimum(measured, self._of_flats * noisier)
        sigmas, gains = np.array([measured[0], usual, usual], float), _gains(settings.filter, settings.sharp, decay)
        if self._slopes:
            sigmas *= middle(np.stack([self._slopes[number] for number in WATCHED], axis=1))[:, 0]
        # At low frequencies the ramp is a difference over two columns. What the filter passes beyond that is finer.
        finer = max(0, 1 - 1 / (8 * math.pi * math.pi * gains[1]))
        self._unblurred = 1 - finer + finer * np.square(np.divide(finest, usual, np.ones_like(usual), where=usual > 0))
        return np.asarray(math.pi / 4 * sigmas * sigmas * (gains * square_weight)[:, None])

    def sure(self, levels: np.ndarray, good: np.ndarray) -> np.ndarray:
        """How much of the last two `levels` is surely there, once all projections are in. 0 is unknown."""
        return self._sure(levels, good, self._later)

    def to_follow(self, levels: np.ndarray, good: np.ndarray, lately: bool = False) -> np.ndarray:
        """The noise that rounding may go by, or 0. With `lately`, as if all light were that of the last one watched."""
        if not self.is_followed:
            return np.zeros(levels.shape[1])
        noise, binned = self._sure(levels, good, np.array([max(self._dimness)]) if lately else self._later)
        return np.asarray(np.minimum(noise, _MOST_BIN_GAIN**2 * binned))

    @np.errstate(all="ignore")
    def _sure(self, levels: np.ndarray, good: np.ndarray, numbers: np.ndarray) -> np.ndarray:
        """The levels take the noise to be white and steady. But a scintillator blurs it, and more light lessens it."""
        variances = self._dimness | {k: self._dimness[k] * slope * slope for k, slope in self._slopes.items()}
        later, first = (_mean(np.stack([variances[k] for k in some]), good[some]) for some in (numbers, WATCHED))
        shares = np.fmin(later / first, 1) * np.stack([np.fmin(self._unblurred, 1), np.ones_like(later)])
        sure = levels[1:] * (np.where(shares < _PLAINLY_LESS, shares, 1) * self._is_known)
        return np.asarray(
            np.nan_to_num(sure * (self._coverage * self.least_share), posinf=0) if self.is_followed else sure
        )


@functools.lru_cache(256)
def _coverage(columns: int, slice_columns: int, center: float, span: range | None) -> float:
    """A slice's noise, over what it would be if every projection covered its circle once.

    Each column counts by the length of its ray in the circle, and by the square of its share in a half acquisition.
    """
    radius = slice_columns / 2
    chords = 2 * np.sqrt(np.maximum(radius * radius - np.square(np.arange(columns) - center), 0))
    shares = column_shares(columns, center, span) if span else 1
    return math.fsum(chords * shares * shares) / (math.pi * radius * radius)


def _sigmas(changes: np.ndarray, variances: int) -> np.ndarray:
    """A pixel's noise if it is white, by the finest detail and by that of two columns. Each change holds so many."""
    finest, usual = np.diff(changes, 2), changes[..., 2:] - changes[..., :-2]
    both = (finest, 6), (usual, 2)
    return np.stack([scatter(some.reshape(len(some), -1))[:, 0] / math.sqrt(k * variances) for some, k in both])


@np.errstate(all="ignore")
def _dimness(frames: np.ndarray, places: np.ndarray, field: FlatField) -> np.ndarray:
    """One over the usual transmission of each line of these frames. Its variance grows with that."""
    some = np.s_[..., :: frames.shape[2] // 64]
    return np.asarray(1 / middle(np.fmax((frames[some][places] - field.dark[some]) * field.gain[some], 1e-6))[..., 0])


def _mean(values: np.ndarray, good: np.ndarray) -> np.ndarray:
    """Over the good projections, or NaN."""
    return np.asarray(np.cumsum(values * good, axis=0)[-1] / good.sum(axis=0))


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
