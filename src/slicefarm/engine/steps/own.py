"""Our own steps. They have the form of a beamline's, but are trusted to run in the engine's process."""

import functools
import math
from collections.abc import Sequence

import numpy as np

from slicefarm.engine.steps import _native

_SORTED_AT_ONCE = 1 << 17


@np.errstate(all="ignore")
def hardened(data: np.ndarray, coefficients: Sequence[float]) -> np.ndarray:
    """C1 p + C2 p^2 + ..., by Horner's rule."""
    result: np.ndarray = data * np.float32(coefficients[-1])
    for coefficient in reversed(coefficients[:-1]):
        result += np.float32(coefficient)
        result *= data
    return result


def slope_of(data: np.ndarray, coefficients: Sequence[float]) -> np.ndarray:
    """That of `hardened`."""
    higher = [power * coefficient for power, coefficient in enumerate(coefficients[1:], 2)]
    return np.asarray(hardened(data, higher or [0]) + np.float32(coefficients[0]))


def unit_of(coefficients: Sequence[float]) -> float:
    """A power of two near the curve's usual slope. Divided by it, a line integral is about as deep as it was measured.

    Ring removal and a half acquisition's drift go by such depths.
    """
    slope = np.abs(hardened(np.array([0.5, 1], np.float32), coefficients) * [2, 1]).max().clip(1e-12, 1e12)
    return math.ldexp(1, math.frexp(slope)[1] - 1)


def sorted_median(sinogram: np.ndarray, reach: int) -> np.ndarray:
    """Each value becomes the median of those of its rank in the columns within `reach`. (Vo et al., 2018.)

    Equal values are ranked by their projections, so the result does not depend on how numpy sorts.
    """
    projections, columns = sinogram.shape
    sinogram, result = np.ascontiguousarray(sinogram), np.empty(sinogram.shape, np.float32)
    step = max(16 * reach, _SORTED_AT_ONCE // projections // 16 * 16)
    keys = np.empty((min(columns, step + 2 * reach), projections), np.uint64)
    medians = np.empty((step, projections), np.float32)
    for start in range(0, columns, step):
        first, stop = max(0, start - reach), min(columns, start + step + reach)
        _native.rank_keys(sinogram, columns, first, some := keys[: stop - first])
        some.sort()
        own = medians[: min(step, columns - start)]
        _native.put_medians(some, first, _network(reach), reach, start, start + len(own), own)
        result[:, start : start + step] = own.T
    return result


@functools.cache
def _network(reach: int) -> bytes:
    """Pairs of places. Putting each pair in order, one after another, leaves the median of a window in its middle.

    They are those of Batcher's merge exchange, without the ones on which the middle does not depend.
    """
    size, pairs = 2 * reach + 1, list[tuple[int, int]]()
    for bit in (bits := [1 << power for power in reversed(range((size - 1).bit_length()))]):
        for apart, wanted in [(bit, 0), *((higher - bit, bit) for higher in bits if higher > bit)]:
            pairs += [(low, low + apart) for low in range(size - apart) if low & bit == wanted]
    needed, kept = {reach}, list[int]()
    for pair in reversed(pairs):
        if needed.intersection(pair):
            needed.update(pair)
            kept[:0] = pair
    return bytes(kept)
