"""Wrong angles whose signs are too faint for any two views, but add up over the scan.

Each test asks whether other pairs of projections are more alike than the angles make them. Noise is the same for all
pairs, so it need not be known. A beam could do the same, however unlikely that is, so these symptoms refuse no file.
"""

import functools
import math

import numpy as np

from slicefarm.engine.center.mirror import misfits_and_powers
from slicefarm.engine.check.agreement import levelled
from slicefarm.engine.check.sinogram import binned

_LEAST_PROJECTIONS, _BINS, _WIDEST_STEP_DEG = 80, 32, 2.1
_MOST_PASSES, _PROBES, _BEAM_PATTERNS = 8, 96, 4
_SIGMAS, _AS_ALIKE, _LEAST_LASTING = 6, 1.1, 0.2
_SIDE, _SEAM = 3, 1.3
"""The means of so many projections differ so many times as much across the seam of two passes as anywhere else."""


class Order:
    def __init__(self, angles_deg: np.ndarray, lines: np.ndarray) -> None:
        """`lines` is p, as (projection, bin)."""
        light = np.exp(-lines)  # The logarithm of a few counts is mostly noise.
        self._fine = np.log1p(light / light.mean(axis=1, keepdims=True))
        self._fine -= self._fine.mean(axis=0)
        self._changes = levelled(binned(self._fine, lines.shape[1] // _BINS))
        self._by_angle = np.argsort(np.mod(angles_deg - angles_deg.min(), 360), kind="stable")
        steps = np.diff(angles_deg)
        self._is_steady = bool(np.ptp(steps) < np.abs(steps).min() <= _WIDEST_STEP_DEG)
        self._is_half_turn = abs(np.ptp(angles_deg) - 180) < 2 * _WIDEST_STEP_DEG
        products = self._changes.T @ self._changes
        self._patterns = max(1, float(products.trace() ** 2 / (np.square(products).sum() + 1e-30)))
        self._usual = _likeness(self._changes, self._by_angle[:-1], self._by_angle[1:])

    @classmethod
    def of(cls, angles_deg: np.ndarray, lines: np.ndarray) -> "Order | None":
        """None unless the projections have close neighbours."""
        if len(lines) < _LEAST_PROJECTIONS or lines.shape[1] < 2 * _BINS:
            return None
        step_deg = np.quantile(np.diff(np.sort(np.mod(angles_deg, 360))), 0.9)
        return cls(angles_deg, lines) if 0 < step_deg <= _WIDEST_STEP_DEG else None

    def jump(self) -> int | None:
        """The first projection that is out of place."""
        if not self._is_steady:
            return 1 if self._follows_the_time() else None
        return self._second_pass() or self._first_misnamed()

    def turns_twice_as_far(self) -> bool:
        """Whether the second half of half a turn mirrors the first. That of a square on the axis also equals it."""
        half, bins = len(self._fine) // 2, self._fine.shape[1]
        some = np.arange(0, half, math.ceil(half / _PROBES))
        if not (self._is_steady and self._is_half_turn and self._usual > self._chance(half // 2)):
            return False
        if _likeness(self._changes, some, some + half) > self._usual * 3 / 4:
            return False
        if _likeness(self._changes, np.array([0, 0, 1, 1]), np.array([-1, -2, -1, -2])) < self._usual / 3:
            return False
        pairings, blur = np.arange(bins * 3 // 4, bins * 5 // 4), bins // _BINS
        misfit, power = misfits_and_powers(levelled(self._fine)[[some, some + half]], blur, pairings)
        return bool((misfit / power).min() < 1.01 - self._usual)

    def _second_pass(self) -> int | None:
        """Interlaced passes repeat each other. So do the sides of a regular sample, but those join up."""
        count = len(self._changes)
        sums = np.cumsum(np.pad(self._changes, [(1, 0), (0, 0)]), axis=0)
        across = sums[2 * _SIDE :] - 2 * sums[_SIDE:-_SIDE] + sums[: -2 * _SIDE]
        steps = np.pad(np.square(across).sum(axis=1), _SIDE, "edge")
        for passes in range(_MOST_PASSES, 1, -1):
            places = np.argsort(np.concatenate([np.arange(k, count, passes) for k in range(passes)]))
            true = _likeness(self._changes, places[:-1], places[1:])
            if true > self._chance(count) and 1 - true < _AS_ALIKE * (1 - self._usual):
                seam, *others = steps[np.add.outer(places[1:passes], np.arange(count // passes - _SIDE))].sum(axis=0)
                if seam > _SEAM * max(others[_SIDE:]) or true > self._usual + max(0.1, self._chance(2 * count)):
                    return int(places[1])
        return None

    def _first_misnamed(self) -> int | None:
        """If the frames were sorted as 1, 10, 100, 101 and so on."""
        for first in 0, 1:
            numbers = _by_name(first, len(self._changes))
            breaks, places = np.flatnonzero(np.diff(numbers) != 1), np.argsort(numbers)
            joins = np.flatnonzero(np.diff(places) != 1)
            true = _likeness(self._changes, places[joins], places[joins + 1])
            if true > max(0, _likeness(self._changes, breaks, breaks + 1)) + self._chance(len(joins)):
                return int(breaks[0]) + 1
        return None

    def _follows_the_time(self) -> bool:
        """Whether details last from frame to frame, although the angles leap, and not from angle to angle."""
        details, every = _details(self._changes), np.arange(len(self._changes) - 1)
        by_angle = _likeness(details, self._by_angle[:-1], self._by_angle[1:])
        return _likeness(details, every, every + 1) > 4 * max(0, by_angle) + _LEAST_LASTING

    def _chance(self, pairs: int) -> float:
        """The most likeness that so many unrelated pairs have. A beam that flickers has few independent patterns."""
        return _SIGMAS / math.sqrt(pairs * self._patterns)


def _likeness(lines: np.ndarray, some: np.ndarray, others: np.ndarray) -> float:
    one, other = lines[some].ravel(), lines[others].ravel()
    return float(2 * (one @ other) / (one @ one + other @ other + 1e-12))


def _details(changes: np.ndarray) -> np.ndarray:
    """Without the boldest patterns that stay in place, which may be the beam's."""
    return np.asarray(changes @ np.linalg.eigh(changes.T @ changes)[1][:, :-_BEAM_PATTERNS])


@functools.lru_cache(maxsize=4)
def _by_name(first: int, count: int) -> np.ndarray:
    return np.array(sorted(range(first, first + count), key=str))
