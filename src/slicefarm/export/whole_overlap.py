"""What all the slices of an overlap say about an offset that a few of them gave.

Those few may be plain, or lost in noise. Here every slice counts, as a thumbnail without its rings, at several scales.
"""

import math
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import numpy as np

from slicefarm.blobs.strips import Image
from slicefarm.export import overlaps

SIDE, _LEAST_SIDE = 64, 16
_CLEARLY, _LIKELY = 6, 3
"""In standard errors."""
_SLIGHT = 0.01
"""Of the slices' variance. Sound scans may differ by this much, as where the beam's energy changes with the row."""
_LASTING, _NOT_RINGS, _UNSHARED = 0.5, 0.4, 0.25
"""A real difference has these shares: of itself with its noise, of itself with its rings, and of both scans' detail."""
_SEAMS = 12


class Better(NamedTuple):
    offset: float
    is_sure: bool
    """It is known to about a slice."""


class WholeOverlap:
    """From slices that are reduced to `SIDE`, by their rows."""

    def __init__(self, upper: Mapping[int, Image], lower: Mapping[int, Image], offset: float) -> None:
        side = len(next(iter(upper.values())))
        pairs = [(image, lower[row - round(offset)]) for row, image in upper.items() if row - round(offset) in lower]
        one, other = np.mean(pairs, axis=0)
        aside = overlaps.sideways(one, other, side // 2)
        lower = {row: overlaps.moved(image, aside) for row, image in lower.items()}
        sides = [side >> k for k in range(3) if not k or side >> k >= _LEAST_SIDE * 3 // 4]
        self._scales = [_Scale(upper, lower, side) for side in sides]

    def better_than(self, offset: float, among: range) -> Better | None:
        """Another one, if details fit clearly better there."""
        found = [better for scale in self._scales if (better := scale.better_than(offset, among))]
        return max(found, key=lambda better: better.is_sure, default=None)

    def repeats_between(self, given: float, found: float) -> bool:
        """Whether each lies in a valley of its own, and the given one is nearly as deep."""
        return self._scales[0].repeats_between(given, round(found))

    def differs_at(self, offset: float) -> bool:
        return any(scale.differs_at(round(offset), _SLIGHT) for scale in self._scales)

    def has_unshared_details(self, offset: float) -> bool:
        """However small they are."""
        return any(scale.differs_at(round(offset), overlaps.NEGLIGIBLE) for scale in self._scales)

    def clearest_row(self, offset: float) -> int | None:
        """The upper scan's row in which the two share the most. None unless they change alike."""
        rows = (scale.clearest_row(round(offset)) for scale in self._scales)
        return next((row for row in rows if row is not None), None)


class _Scale:
    def __init__(self, upper: Mapping[int, Image], lower: Mapping[int, Image], side: int) -> None:
        self._rows = np.array([*upper]), np.array([*lower])
        images = [np.array([overlaps.binned(image, side) for image in some.values()]) for some in (upper, lower)]
        weight = np.sqrt(overlaps.circle(images[0].shape[1]))
        self._whole = [some * weight for some in images]
        self._details = [some * weight for some in _without_half_rings(*images)]
        self._variance = float(np.mean([some.var(axis=(1, 2)).mean() for some in images]))

    def clearest_row(self, offset: int) -> int | None:
        high, low = self._facing(offset)
        shared = (self._details[0][high] * self._details[1][low]).sum(axis=(1, 2))
        return int(self._rows[0][high[shared.argmax()]]) if self._change_alike(offset) else None

    def better_than(self, offset: float, among: range) -> Better | None:
        tried = {*among, math.floor(offset), math.ceil(offset)}
        mismatches = {each: self._mismatches(each) for each in tried if len(self._facing(each)[0]) > 1}
        if not (nearest := {math.floor(offset), math.ceil(offset)} & mismatches.keys()):
            return None

        def gain(one: int, other: int) -> float:
            """Over the slices that face some slice at both offsets."""
            return float(np.nansum(mismatches.get(other, np.nan) - mismatches[one]))

        gains = {each: min(gain(each, own) for own in nearest) for each in mismatches}
        best = max(gains, key=gains.__getitem__)
        freedom = _freedom(self._difference(self._details, best))

        def sigmas(other: int, excused: float = 0) -> float:
            """By which the best offset beats this one."""
            own = mismatches[best][np.isfinite(mismatches[best] + mismatches[other])]
            error = math.sqrt(6 * len(own) / freedom) * float(own.mean()) if len(own) else 0
            beyond = gain(best, other) - excused - len(own) * overlaps.NEGLIGIBLE * self._variance
            return beyond / max(error, 1e-30)

        # A sample that repeats may fit as well between two whole offsets, though neither of those does.
        half_a_slice = max(0, gain(best, best - 1) + gain(best, best + 1)) / 4
        if min(sigmas(own, half_a_slice) for own in nearest) <= _LIKELY or not self._change_alike(best):
            return None
        worse = {each for each in mismatches if sigmas(each) > _LIKELY}
        if not min(worse) < best < max(worse):  # What changes with the detector's row gives a slope, but no valley.
            return None
        rivals = (each for each in mismatches.keys() - worse if gains[each] > gains[best] / 2)
        fraction = overlaps.vertex([gain(best, best + step) for step in (-1, 0, 1)])
        return Better(best + fraction, all(abs(each - best) <= 1 for each in rivals))

    def repeats_between(self, given: float, found: int) -> bool:
        least, ends = self._mismatches(found), (math.floor(given), math.ceil(given), found)
        excesses = {each: self._mismatches(each) - least for each in range(min(ends), max(ends) + 1)}
        heights = {each: np.nansum(some) / max(1, np.isfinite(some).sum()) for each, some in excesses.items()}
        own = min(ends[:2], key=heights.__getitem__)
        ridge = max((height for each, height in heights.items() if each not in ends), default=0)
        return bool(ridge > max(0, 2 * heights[own]) and self._change_alike(own))

    def differs_at(self, offset: int, slight: float) -> bool:
        """Unlike noise, a real difference lasts from one run of slices to the next."""
        high, low = self._facing(offset)
        if len(high) < 2:
            return False
        parts = np.array([self._details[0][high], self._details[1][low], self._difference(self._whole, offset)])
        for some in parts, parts - parts.mean(axis=1, keepdims=True):  # A holder that both show may outweigh the rest.
            for upper, lower, whole in _in_ever_longer_runs(some):
                lasting, power = _lasting(difference := upper - lower), float(np.square(difference).mean())
                chance = _CLEARLY / math.sqrt((len(whole) - 1) * _freedom(np.diff(difference, axis=0)))
                detail = float(np.square(upper).mean() + np.square(lower).mean())
                noise = max(_LASTING * power, chance * (power - lasting))
                if lasting > max(noise, _NOT_RINGS * _lasting(whole), _UNSHARED * detail, slight * self._variance):
                    return True
        return False

    def _change_alike(self, offset: int) -> bool:
        """An offset may also fit better by leaving out a bad row. A broad detail shows at the next offsets too."""
        if not len(self._facing(offset)[0]):
            return False
        upper, lower = ((some - np.median(some, axis=0)).reshape(len(some), -1) for some in self._details)
        products = upper @ lower.T / upper.shape[1]
        shared = [float(products[self._facing(offset + step)].sum()) for step in (-1, 0, 1)]
        difference = self._difference(self._details, offset)
        of_noise = float(np.square(difference).mean()) / 2 / math.sqrt(_freedom(difference))
        # What is left of rings has a few patterns, and so is alike by chance more often than noise is.
        error = max(of_noise, float(np.quantile(np.abs(products), 0.68))) * math.sqrt(len(difference))
        return max(shared[1], sum(shared) / math.sqrt(3)) > _CLEARLY * error

    def _facing(self, offset: int) -> tuple[np.ndarray, np.ndarray]:
        return np.intersect1d(self._rows[0], self._rows[1] + offset, return_indices=True)[1:]

    def _difference(self, images: list[np.ndarray], offset: int) -> np.ndarray:
        high, low = self._facing(offset)
        return np.asarray(images[0][high] - images[1][low])

    def _mismatches(self, offset: int) -> np.ndarray:
        """For each slice of the upper scan and then of the lower. NaN if it faces none."""
        (high, low), found = self._facing(offset), np.full(sum(map(len, self._rows)), np.nan)
        difference = self._difference(self._details, offset)
        found[high] = found[len(self._rows[0]) + low] = np.square(difference).mean(axis=(1, 2))
        return found


def _without_half_rings(upper: np.ndarray, lower: np.ndarray) -> list[np.ndarray]:
    """Half a turn draws half of each ring. The halves meet in the direction that leaves the least."""
    across = np.arange(upper.shape[1]) - (upper.shape[1] - 1) / 2
    turned = (np.cos(angle) * across + np.sin(angle) * across[:, None] for angle in np.arange(_SEAMS) * np.pi / _SEAMS)
    few = [image for some in (upper, lower) for image in some[:: len(some) // 16 + 1]]
    half = min((one > 0 for one in turned), key=lambda half: sum(overlaps.without_rings(x, half).var() for x in few))
    return [np.array([overlaps.without_rings(image, half) for image in some]) for some in (upper, lower)]


def _in_ever_longer_runs(stacks: np.ndarray) -> Iterator[np.ndarray]:
    """The means of 1, 2, 4 and more slices, as (stack, run, y, x)."""
    while stacks.shape[1] > 1:
        yield stacks
        stacks = (stacks[:, :-1:2] + stacks[:, 1::2]) / 2


def _lasting(images: np.ndarray) -> float:
    return float((images[1:] * images[:-1]).mean())


def _freedom(noise: np.ndarray) -> float:
    """How many independent values each of these slices holds, going by their spectrum."""
    power = np.square(np.abs(np.fft.fftn(noise := noise[:SIDE])), dtype=float)
    return float(2 * power.sum() ** 2 / np.square(power).sum() / len(noise)) if power.any() else 1.0
