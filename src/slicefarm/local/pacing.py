"""The link's two decisions, with no I/O: when more may be sent, and whose turn it is."""

import heapq
import itertools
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


class Sender:
    finish = 0
    """Where its last turn ended, on the queue's virtual clock."""


AnySender = TypeVar("AnySender", bound=Sender)


class FairQueue(Generic[AnySender]):
    """Serves turns in the order in which they would end if all senders shared the link byte by byte.

    So busy senders get equal bytes, and a short message passes the bulk turns that are waiting, however many.
    """

    def __init__(self) -> None:
        self._clock = 0
        self._arrivals = itertools.count()
        self._turns: list[tuple[int, int, int, AnySender]] = []

    def __len__(self) -> int:
        return len(self._turns)

    def add(self, sender: AnySender, size: int) -> None:
        sender.finish = max(sender.finish, self._clock) + size
        heapq.heappush(self._turns, (sender.finish, next(self._arrivals), size, sender))

    def pop(self) -> tuple[AnySender, int]:
        finish, _, size, sender = heapq.heappop(self._turns)
        self._clock = max(self._clock, finish - size)
        return sender, size
