"""Closing flats that come after a lens has been corrected.

What they change of each projection would take a second sum. So that change goes through the stages for a sample of
the projections, and the sum gets the steady line and the changing one that fit it. A lens is linear and stands still,
so that is exact. Other corrections wait for all flats.
"""

from collections.abc import Callable

import numpy as np

from slicefarm.engine.rings import exp

SAMPLED = 64
_MOST = 8
"""In line integrals."""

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

    def _move(self, number: int, lines: np.ndarray) -> np.ndarray:
        return np.asarray(self._stages(number, lines + self._change(number))[0] - self._stages(number, lines)[0])


def _fitted(shares: np.ndarray, moves: list[np.ndarray]) -> np.ndarray:
    """By least squares. The terms are added one by one, because numpy chooses its own order for a sum."""
    middle = np.cumsum(shares)[-1] / np.float32(len(shares))
    slope = sum(apart * move for apart, move in zip(shares - middle, moves, strict=True))
    slope /= np.cumsum(np.square(shares - middle))[-1] or 1
    return np.stack([sum(moves) / np.float32(len(moves)) - middle * slope, slope])


def _spread(count: int, most: int) -> np.ndarray:
    return (2 * np.arange(min(most, count)) + 1) * count // (2 * min(most, count))
