"""How long this worker's own path to the stores takes. Pure: time comes in as an argument.

Transfers overlap, and count only when they end. So each is charged an equal part of the time that it shared.
"""

import contextlib
import math
from collections.abc import Callable, Iterator

_REMEMBERED_S = 3.0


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

    @property
    def each_s(self) -> float:
        """Zero until it is known."""
        return self._took_s / self._amount if self._amount else 0

    def add(self, amount: float, took_s: float) -> None:
        kept = math.exp(-took_s / _REMEMBERED_S)
        self._took_s, self._amount = kept * self._took_s + took_s, kept * self._amount + amount
