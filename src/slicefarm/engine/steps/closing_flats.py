"""Closing flats that come after the corrections have run.

What they change of each projection would take a second sum. So that change goes through the stages for a sample of
the projections, and the sum gets the steady line and the changing one that fit it best. For a lens that is exact.
Behind beam hardening it misses some of the flats' own noise. A row in which it misses more takes the exact pass,
where each projection gets its own change.
"""

import math
from collections.abc import Callable, Iterator

import numpy as np

from slicefarm.engine.medians import scatter
from slicefarm.engine.rings import exp

SAMPLED, _TRIED = 64, 24
_BINS = 1, 4, 16, 64
"""A beam's change may be fine, or faint and show only in many columns together."""
_ALIKE, _SIGMAS = 1.25, 4
"""Two mean squares of the same noise are within this factor, and so many times their scatter."""
_SLIGHT = 1 / 30
"""Of a slice's noise. Less may be missed in any case, even if it is alike in all projections."""
_USUAL_LINES = np.array([0, 1, 0.5, 1.5], np.float32)
"""The exact pass must know its rows before it has any projection. So the fit is tried on such line integrals."""
_MOST = 8
"""In line integrals. A steep polynomial may make any change of a dark pixel."""

_Change = Callable[[int], np.ndarray]
"""What the line integrals of a projection lack, in front of the stages."""
_Stages = Callable[[int, np.ndarray], np.ndarray]


class ClosingFlats:
    def __init__(self, shares: np.ndarray, change: _Change, stages: _Stages) -> None:
        """`shares` are each projection's, of the change. That is asked for only once all flats have come."""
        self._shares, self._change, self._stages = shares, change, stages
        self._numbers, self._lines = _spread(len(shares), SAMPLED), dict[int, np.ndarray]()

    def watch(self, first: int, lines: np.ndarray) -> None:
        """In front of the stages. Any thread may call this."""
        wanted = self._numbers[slice(*self._numbers.searchsorted([first, first + len(lines)]))].tolist()
        self._lines |= {number: lines[number - first : number - first + 1].copy() for number in wanted}

    @np.errstate(all="ignore")
    def factors(self) -> np.ndarray:
        """On the transmissions behind the stages: the steady ones and the changing ones, (2, row, column)."""
        moves = [self._move(self._change, number, self._lines.pop(number)) for number in self._numbers.tolist()]
        return exp(-_fitted(self._shares[self._numbers], moves).clip(-_MOST, _MOST))

    @np.errstate(all="ignore")
    def unfit_rows(self, noise: np.ndarray, by_chance: _Change) -> np.ndarray:
        """`noise` is half the difference of two flats, (row, column). `by_chance` is a change of mere noise."""
        missed, usual = self._missed(self._change), self._missed(by_chance)
        slight = 2 * np.square(scatter(noise)[:, 0]) * _SLIGHT**2 / len(self._shares)
        is_fit = np.ones(len(noise), bool)
        for size, own, of_noise in zip(_BINS, missed, usual, strict=True):
            allowance = _ALIKE * exp(np.array(2 * _SIGMAS / math.sqrt(noise.shape[1] // size)))
            is_fit &= own <= allowance * of_noise + slight / size
        return ~is_fit

    def changed(self, first: int, lines: np.ndarray) -> np.ndarray:
        """These projections, each with its own change, behind the stages."""
        return self._stages(first, lines + np.stack([self._change(first + place) for place in range(len(lines))]))

    def _missed(self, change: _Change) -> Iterator[np.ndarray]:
        """Each row's mean square of what the fit leaves of it, for each size of bins."""
        numbers, air = _spread(len(self._shares), _TRIED), np.zeros_like(change(0))[None]
        tried = zip(numbers.tolist(), np.resize(_USUAL_LINES, len(numbers)), strict=True)
        moves = [self._move(change, number, air + line) for number, line in tried]
        steady, changing = _fitted(shares := self._shares[numbers], moves)
        missed, done = np.stack(moves) - steady - shares[:, None, None] * changing, 1
        for size in _BINS:
            missed, done = _binned(missed, size // done), size
            yield np.cumsum(sum(np.square(missed)), axis=1)[:, -1] / (len(missed) * missed.shape[2])

    def _move(self, change: _Change, number: int, lines: np.ndarray) -> np.ndarray:
        return np.asarray(self._stages(number, lines + change(number))[0] - self._stages(number, lines)[0])


def _fitted(shares: np.ndarray, moves: list[np.ndarray]) -> np.ndarray:
    """By least squares. The terms are added one by one, because numpy chooses its own order for a sum."""
    middle = np.cumsum(shares)[-1] / np.float32(len(shares))
    slope = sum(apart * move for apart, move in zip(shares - middle, moves, strict=True))
    slope /= np.cumsum(np.square(shares - middle))[-1] or 1
    return np.stack([sum(moves) / np.float32(len(moves)) - middle * slope, slope])


def _binned(lines: np.ndarray, size: int) -> np.ndarray:
    return np.asarray(sum(lines[..., column::size][..., : lines.shape[-1] // size] for column in range(size)) / size)


def _spread(count: int, most: int) -> np.ndarray:
    return (2 * np.arange(min(most, count)) + 1) * count // (2 * min(most, count))
