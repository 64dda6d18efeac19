"""How long this worker's own path to the stores takes. Pure: time comes in as an argument.

Transfers overlap, so each is charged an equal part of the time that it shared.
"""

import contextlib
import math
from collections.abc import Callable, Iterator

_REMEMBERED_S = 3.0
_TELLING_S = 2.0
"""Transfers under way count once they have taken so long. Before that, they would make any path look quick."""


class Path:
    """One direction."""

    def __init__(self) -> None:
        self._under_way, self._at_s, self._charged_s = 0, 0.0, 0.0

    @contextlib.contextmanager
    def timing(self, clock: Callable[[], float]) -> Iterator[Callable[[], float]]:
        """Round one transfer. It yields a function for that transfer's part of the path's time so far."""
        mark_s = self._change(1, clock())
        try:
            yield lambda: self._change(0, clock()) - mark_s
        finally:
            self._change(-1, clock())

    def _change(self, by: int, now_s: float) -> float:
        self._charged_s += (now_s - self._at_s) / self._under_way if self._under_way else 0
        self._under_way, self._at_s = self._under_way + by, now_s
        return self._charged_s


class Pace:
    """Of one scan's latest transfers in one direction."""

    def __init__(self) -> None:
        self._took_s = self._amount = 0.0
        self._under_way: dict[Callable[[], float], float] = {}

    @property
    def each_s(self) -> float:
        """Zero until it is known. On a very slow path nothing ends for long, but what is under way sets a bound."""
        so_far_s = sum(took_s() for took_s in self._under_way)
        least_s = so_far_s / sum(self._under_way.values()) if so_far_s > _TELLING_S else 0
        return max(least_s, self._took_s / self._amount if self._amount else 0)

    @contextlib.contextmanager
    def awaiting(self, amount: float, took_s: Callable[[], float]) -> Iterator[None]:
        """Round one transfer, inside its `Path.timing`."""
        self._under_way[took_s] = amount
        try:
            yield
        finally:
            del self._under_way[took_s]

    def add(self, amount: float, took_s: float) -> None:
        kept = math.exp(-took_s / _REMEMBERED_S)
        self._took_s, self._amount = kept * self._took_s + took_s, kept * self._amount + amount
