"""Closing flats that come after the corrections have run.

What they change of each projection would take a second sum. So that change goes through the stages for a sample of
the projections, and the sum gets the steady line and the changing one that fit it best. For a lens that is exact.
A row in which the fit misses more than the noise takes the exact pass, where each projection gets its own change.
"""

from collections.abc import Callable

import numpy as np

from slicefarm.engine.medians import scatter
from slicefarm.engine.rings import exp

SAMPLED, _TRIED = 64, 24
_BIN = 16
"""A beam's change is smooth along a row, and so shows in so many columns together."""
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
        moves = [self._move(number, self._lines.pop(number)) for number in self._numbers.tolist()]
        return exp(-_fitted(self._shares[self._numbers], moves).clip(-_MOST, _MOST))

    @np.errstate(all="ignore")
    def unfit_rows(self, noise: np.ndarray) -> np.ndarray:
        """`noise` is half the difference of two flats, (row, column)."""
        numbers, air = _spread(len(self._shares), _TRIED), np.zeros_like(self._change(0))[None]
        lines = (air + line for line in np.resize(_USUAL_LINES, len(numbers)))
        moves = list(map(_binned, map(self._move, numbers.tolist(), lines)))
        steady, changing = _fitted(shares := self._shares[numbers], moves)
        missed = sum(np.square(move - steady - share * changing) for move, share in zip(moves, shares, strict=True))
        mean_square = np.cumsum(missed, axis=1)[:, -1] / (len(moves) * steady.shape[1])
        return np.asarray(~(mean_square <= 2 * np.square(scatter(noise)[:, 0]) / _BIN))

    def changed(self, first: int, lines: np.ndarray) -> np.ndarray:
        """These projections, each with its own change, behind the stages."""
        return self._stages(first, lines + np.stack([self._change(first + place) for place in range(len(lines))]))

    def _move(self, number: int, lines: np.ndarray) -> np.ndarray:
        return np.asarray(self.changed(number, lines)[0] - self._stages(number, lines)[0])


def _fitted(shares: np.ndarray, moves: list[np.ndarray]) -> np.ndarray:
    """By least squares. The terms are added one by one, because numpy chooses its own order for a sum."""
    middle = np.cumsum(shares)[-1] / np.float32(len(shares))
    slope = sum(apart * move for apart, move in zip(shares - middle, moves, strict=True))
    slope /= np.cumsum(np.square(shares - middle))[-1] or 1
    return np.stack([sum(moves) / np.float32(len(moves)) - middle * slope, slope])


def _binned(lines: np.ndarray) -> np.ndarray:
    return np.asarray(sum(lines[:, column::_BIN][:, : lines.shape[1] // _BIN] for column in range(_BIN)) / _BIN)


def _spread(count: int, most: int) -> np.ndarray:
    return (2 * np.arange(min(most, count)) + 1) * count // (2 * min(most, count))
