"""Finding where two scans show the same part of a sample.

Two slices *match* if they differ no more than a scan's own neighbouring slices do. That allows for each scan's noise
and rings, without a number for either.
"""

import itertools
import math
from collections.abc import Mapping, Sequence

import numpy as np

from slicefarm.blobs.strips import Image

_SIDE, _LINES = 256, 64
_MATCH = 2.0
"""Times the mean square by which neighbours differ."""
_CLEARLY = 0.9
"""A given offset yields only to one that leaves less than this share of its mismatch."""
_NEGLIGIBLE = 1e-4
"""A share of the slices' variance."""


def reduced(image: Image, side: int = _SIDE) -> Image:
    """Means of blocks, smoothed a little."""
    factor = math.ceil(len(image) / side)
    size = len(image) // factor
    blocks = image[: size * factor, : size * factor].reshape(size, factor, size, factor).mean(axis=(1, 3))
    for axis in 0, 1:
        blocks = (np.roll(blocks, 1, axis) + 2 * blocks + np.roll(blocks, -1, axis)) / 4
    return np.asarray(blocks, np.float32)


def best_offset(upper: Mapping[int, Image], lower: Mapping[int, Image], given: float) -> float | None:
    """The upper scan's row at which the lower one begins, from some reduced slices of each. None if none matches."""
    pairs: dict[int, list[float]] = {}
    for high, low in itertools.product(upper, lower):
        pairs.setdefault(high - low, []).append(_mismatch(upper[high], lower[low]))
    mismatch = {offset: float(np.mean(some)) for offset, some in pairs.items()}
    best = min(mismatch, key=mismatch.__getitem__)
    near = [*itertools.pairwise(upper.values()), *itertools.pairwise(lower[r] for r in lower if r + best in upper)]
    floor = _NEGLIGIBLE * float(np.mean([image.var() for image in upper.values()]))
    if mismatch[best] > _MATCH * np.mean([_mismatch(*pair) for pair in near]) + floor:
        return None
    if max(mismatch.values()) * _CLEARLY <= mismatch[best] + floor:  # The sample is the same at every height.
        return given
    if not {best - 1, best + 1} <= mismatch.keys():  # It may be better still further on.
        return given if best == round(given) else None
    around = [mismatch[best + step] for step in (-1, 0, 1)]
    if mismatch.get(round(given), math.inf) * _CLEARLY <= around[1] and max(around) * _CLEARLY <= around[1]:
        return given
    return best + _vertex(around)


def sideways(upper: Image, lower: Image) -> tuple[float, float]:
    """How far the lower of two whole slices must move to lie on the upper, as (y, x)."""
    one, other = reduced(upper, 8 * _SIDE), reduced(lower, 8 * _SIDE)
    (y, x), factor = _shift(one, other), math.ceil(len(upper) / (8 * _SIDE))
    return y * factor, x * factor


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


def _mismatch(one: Image, other: Image) -> float:
    """The mean square of their difference, once they lie on each other. A phase moves one without smoothing it."""
    y, x = _shift(one, other)
    phase = np.exp(-2j * np.pi * (y * np.fft.fftfreq(len(one))[:, None] + x * np.fft.rfftfreq(len(one))))
    return float(
        np.average((one - np.fft.irfft2(np.fft.rfft2(other) * phase, one.shape)) ** 2, None, _circle(len(one)))
    )


def _circle(side: int) -> Image:
    """It fades out towards the edge of what every angle sees."""
    across = (np.arange(side) + 0.5) * 2 / side - 1
    return np.asarray(np.clip((0.95 - np.hypot(across, across[:, None])) * 10, 0, 1), np.float32)


def _shift(one: Image, other: Image) -> tuple[float, float]:
    """At the peak of the correlation of their edges, within a twentieth of the side."""
    near = np.arange(-(reach := len(one) // 20 + 1), reach + 1) % len(one)
    ones, others = (np.fft.rfft2(np.gradient(image) * _circle(len(one))) for image in (one, other))
    unlike = -np.fft.irfft2((ones * others.conj()).sum(axis=0), one.shape)[np.ix_(near, near)]
    if (inner := unlike[1:-1, 1:-1]).min() >= unlike[reach, reach]:
        y = x = reach
    else:
        y, x = (int(at) + 1 for at in np.unravel_index(inner.argmin(), inner.shape))
    return y - reach + _vertex(unlike[y - 1 : y + 2, x].tolist()), x - reach + _vertex(
        unlike[y, x - 1 : x + 2].tolist()
    )


def _vertex(values: Sequence[float]) -> float:
    """Of the parabola through three values. Interpolating blurs, so a small fraction is dropped."""
    bend = values[0] - 2 * values[1] + values[2]
    fraction = min(0.49, max(-0.49, (values[0] - values[2]) / (2 * bend))) if bend > 0 else 0
    return fraction if abs(fraction) >= 0.2 else 0.0
