"""Finding where two scans show the same part of a sample.

Two slices *match* if they differ no more than a scan's own neighbouring slices do. That allows for each scan's noise
and rings, without a number for either. But air matches air, and a tube matches itself at any height. So a match is
*evidence* of a height only if both scans also change alike from slice to slice.
"""

import itertools
import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from slicefarm.blobs.strips import Image
from slicefarm.model.selection import runs_of

SIDE, _LEAST_SIDE, _LINES = 256, 32, 64
_MATCH = 2.0
"""Times the mean square by which neighbours differ."""
_CLEARLY = 0.9
"""A given offset yields only to one that leaves less than this share of its mismatch."""
NEGLIGIBLE = 1e-4
"""A share of the slices' variance."""
_NOISY = 0.05
"""Slices are binned further while neighbours differ by more than this share of it."""
_VALLEY = 0.15
"""Offsets rival the best one up to this share of the way from its mismatch to the usual one."""
_UNSURE = 0.3
"""An offset is found to about this fraction of a slice."""
_CHANCE = 16
"""Over the side, about six deviations of the correlation of two reduced images of noise."""


class Match(NamedTuple):
    offset: float | None
    """The upper scan's row at which the lower one fits. None if none does, or several that are not the given one."""
    refutes_given: bool
    side: int
    """Of the slices that were compared."""


def reduced(image: Image, side: int = SIDE) -> Image:
    """Means of blocks, smoothed a little."""
    factor = math.ceil(len(image) / side)
    size = len(image) // factor
    blocks = image[: size * factor, : size * factor].reshape(size, factor, size, factor).mean(axis=(1, 3))
    for axis in 0, 1:
        blocks = (np.roll(blocks, 1, axis) + 2 * blocks + np.roll(blocks, -1, axis)) / 4
    return np.asarray(blocks, np.float32)


def best_offset(upper: Mapping[int, Image], lower: Mapping[int, Image], given: float) -> Match:
    """From some reduced slices of each scan, by their rows."""
    side = quiet_side([*upper.values()])
    upper, lower = ({row: binned(image, side) for row, image in some.items()} for some in (upper, lower))
    pairs: dict[int, list[float]] = {}
    for high, low in itertools.product(upper, lower):
        pairs.setdefault(high - low, []).append(_mismatch(upper[high], lower[low]))
    mismatch = {offset: float(np.mean(some)) for offset, some in pairs.items()}
    floor = NEGLIGIBLE * float(np.mean([image.var() for image in upper.values()]))

    def matches(offset: int) -> bool:
        facing = (image for row, image in lower.items() if row + offset in upper)
        return mismatch[offset] <= _MATCH * _neighbours_mismatch(upper.values(), facing) + floor

    nearest = {math.floor(given), math.ceil(given)} & mismatch.keys()
    offset = _lowest(mismatch, given, floor)
    is_found = offset is not None and round(offset) in mismatch and matches(round(offset))
    # Where neighbours differ much, any offset matches. So the given one also fails if it lies high between valleys.
    most = math.inf if offset is not None else 2 * _MATCH * min(mismatch.values()) + floor
    is_refuted = bool(nearest) and not any(mismatch[each] <= most and matches(each) for each in nearest)
    return Match(offset if is_found else None, is_refuted, side)


def quiet_side(neighbours: Sequence[Image]) -> int:
    """Noise would hide a mismatch. This is the largest side at which it is slight, or else the one with the least."""
    shares, side = dict[int, float](), len(neighbours[0])
    while not shares or (side >= _LEAST_SIDE and min(shares.values()) > _NOISY):
        images = [binned(image, side) for image in neighbours]
        shares[side] = _neighbours_mismatch(images) / (float(np.mean([image.var() for image in images])) or 1)
        side //= 2
    best = min(shares, key=shares.__getitem__)
    return best if shares[best] < 1 else len(neighbours[0])  # Where all is noise, binning brings nothing out.


def binned(image: Image, side: int) -> Image:
    """For one that is reduced already."""
    return reduced(image, side) if side < len(image) else image


def change_alike(upper: Sequence[Image], lower: Sequence[Image], side: int) -> bool:
    """Whether two reduced slices of one scan differ as two of the other do. Rings are left out of that."""
    (top, bottom), (other_top, other_bottom) = ([binned(image, side) for image in some] for some in (upper, lower))
    if (bottom - top).var() <= NEGLIGIBLE * top.var():
        return False
    other = moved(without_rings(other_bottom - other_top), _shift(top + bottom, other_top + other_bottom))
    return _correlation(without_rings(bottom - top), other) > _beyond_chance(side, least=0.15)


def sideways(upper: Image, lower: Image, quiet: int) -> tuple[float, float]:
    """How far the lower of two whole slices must move to lie clearly better on the upper, as (y, x)."""
    for side in 8 * SIDE, quiet:
        one, other, factor = reduced(upper, side), reduced(lower, side), math.ceil(len(upper) / side)
        aligned, least = moved(other, shift := _shift(one, other)), _beyond_chance(len(one), least=0.02)
        still, shifted = max(_correlation(one, other), 0), _correlation(one, aligned)
        if shifted - still > least * (1 - still):
            return shift[0] * factor, shift[1] * factor
    return 0.0, 0.0


def between(place: float) -> list[tuple[int, float]]:
    """The whole numbers around it, with their shares."""
    whole = math.floor(place := round(place, 6))
    return [(number, share) for number, share in ((whole, 1 + whole - place), (whole + 1, place - whole)) if share]


def add_moved(total: Image, image: Image, share: float, by: tuple[float, float]) -> None:
    """Zeros come in at the edge. It goes by a few lines, so that it takes no memory of its own."""
    side = len(image)
    for (y, y_share), (x, x_share) in itertools.product(*map(between, by)):
        target, source = (
            each[tuple(slice(max(0, sign * k), max(0, side + min(0, sign * k))) for k in (y, x))]
            for each, sign in ((total, 1), (image, -1))
        )
        for first in range(0, len(target), _LINES):
            target[first : first + _LINES] += np.float32(share * y_share * x_share) * source[first : first + _LINES]


def _lowest(mismatch: Mapping[int, float], given: float, floor: float) -> float | None:
    """The bottom of the one valley, or of the given offset's if the sample repeats."""

    def depth(offset: int) -> float:
        """A minimum between two whole offsets may be this low."""
        before, here, after = (mismatch.get(offset + step, mismatch[offset]) for step in (-1, 0, 1))
        return here - abs(before - after) / 2 * (here < min(before, after))

    least = min(mismatch.values())
    level = max(least / _CLEARLY, least + _VALLEY * (float(np.median([*mismatch.values()])) - least)) + floor
    valleys = [range(first, last + 1) for first, last in runs_of(each for each in mismatch if depth(each) <= level)]
    valley = min(valleys, key=lambda some: min(abs(each - given) for each in some))
    if len(valleys) > 1 and not valley.start - 1 <= given <= valley.stop:
        return None
    best = min(valley, key=mismatch.__getitem__)
    is_as_good = mismatch.get(round(given), math.inf) * _CLEARLY <= mismatch[best] + floor
    if not {best - 1, best + 1} <= mismatch.keys():  # It may be better still further on.
        return given if is_as_good else None
    around = [mismatch[best + step] for step in (-1, 0, 1)]
    if is_as_good and (abs(best - given) > 1 or max(around) * _CLEARLY <= around[1] + floor):
        return given
    return given if abs((found := best + vertex(around)) - given) < _UNSURE else found


def _neighbours_mismatch(*scans: Iterable[Image]) -> float:
    return float(np.mean([_mismatch(*pair) for images in scans for pair in itertools.pairwise(images)]))


def _mismatch(one: Image, other: Image) -> float:
    """The mean square of their difference, once they lie on each other."""
    return float(np.average((one - moved(other, _shift(one, other))) ** 2, None, circle(len(one))))


def moved(image: Image, by: tuple[float, float]) -> Image:
    """A phase moves it without smoothing it."""
    phase = np.exp(-2j * np.pi * (by[0] * np.fft.fftfreq(len(image))[:, None] + by[1] * np.fft.rfftfreq(len(image))))
    return np.asarray(np.fft.irfft2(np.fft.rfft2(image) * phase, image.shape), np.float32)


def _correlation(one: Image, other: Image) -> float:
    (first, shared), (_, second) = np.cov(one.ravel(), other.ravel(), aweights=circle(len(one)).ravel())
    return float(shared / math.sqrt(first * second)) if first * second > 0 else 0.0


def _beyond_chance(side: int, least: float) -> float:
    return min(max(_CHANCE / side, least), 0.8)


def without_rings(image: Image, half: np.ndarray | bool = False) -> Image:
    """The pixels that `half` marks have rings of their own."""
    across = np.arange(len(image)) - (len(image) - 1) / 2
    _, ring = np.unique((np.round(2 * np.hypot(across, across[:, None])) + half / 2).ravel(), return_inverse=True)
    means = np.bincount(ring, image.ravel()) / np.bincount(ring)
    return np.asarray(image - means[ring].reshape(image.shape), np.float32)


def circle(side: int) -> Image:
    """It fades out towards the edge of what every angle sees."""
    across = (np.arange(side) + 0.5) * 2 / side - 1
    return np.asarray(np.clip((0.95 - np.hypot(across, across[:, None])) * 10, 0, 1), np.float32)


def _shift(one: Image, other: Image) -> tuple[float, float]:
    """At the peak of the correlation of their edges, within a twentieth of the side."""
    near = np.arange(-(reach := len(one) // 20 + 1), reach + 1) % len(one)
    ones, others = (np.fft.rfft2(np.gradient(image) * circle(len(one))) for image in (one, other))
    unlike = -np.fft.irfft2((ones * others.conj()).sum(axis=0), one.shape)[np.ix_(near, near)]
    if (inner := unlike[1:-1, 1:-1]).min() >= unlike[reach, reach]:
        y = x = reach
    else:
        y, x = (int(at) + 1 for at in np.unravel_index(inner.argmin(), inner.shape))
    return y - reach + vertex(unlike[y - 1 : y + 2, x].tolist()), x - reach + vertex(unlike[y, x - 1 : x + 2].tolist())


def vertex(values: Sequence[float]) -> float:
    """Of the parabola through three values. Interpolating blurs, so a small fraction is dropped."""
    bend = values[0] - 2 * values[1] + values[2]
    fraction = min(0.49, max(-0.49, (values[0] - values[2]) / (2 * bend))) if bend > 0 else 0
    return fraction if abs(fraction) >= 0.2 else 0.0
