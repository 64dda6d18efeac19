"""The link's two decisions, with no I/O: when more may be sent, and whose turn it is."""

import heapq
import itertools
from collections import Counter
from dataclasses import dataclass
from typing import Generic, TypeVar

CATCH_UP_S = 0.01
"""How much unused time may be made up for. Sleeps run late, and without this the link would fall short of its rate."""


@dataclass
class Pacer:
    bytes_per_s: float
    free_at_s: float = 0.0

    def charge(self, size: int, now_s: float) -> float:
        """Returns how long to wait before sending more."""
        self.free_at_s = max(self.free_at_s, now_s - CATCH_UP_S) + size / self.bytes_per_s
        return max(0.0, self.free_at_s - now_s)


Turn = TypeVar("Turn")


class FairQueue(Generic[Turn]):
    """One queue for each machine. Their heads go in the order in which they would end if they shared the link evenly.

    So busy machines get equal bytes. A short message passes other machines' bulk, and waits behind its own machine's.
    """

    def __init__(self) -> None:
        self._clock, self._finishes, self._arrivals = 0, Counter[str](), itertools.count()
        self._turns: list[tuple[int, int, int, Turn]] = []

    def __len__(self) -> int:
        return len(self._turns)

    def add(self, machine: str, turn: Turn, size: int) -> None:
        self._finishes[machine] = finish = max(self._finishes[machine], self._clock) + size
        heapq.heappush(self._turns, (finish, next(self._arrivals), size, turn))

    def pop(self) -> tuple[Turn, int]:
        finish, _, size, turn = heapq.heappop(self._turns)
        self._clock = max(self._clock, finish - size)
        return turn, size
