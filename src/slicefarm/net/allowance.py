"""Shares a node's memory among those whose requests hold it, however slow their connections or the disk may be.

The rule is the dynamic threshold of a network switch's buffer: an owner may hold at most `ratio` times what is still
free. So each owner leaves room for the next. A quarter of the memory is kept for owners who hold nothing, so that even
many slow ones cannot shut another out.

Shares even out as requests end. Those that crawl may never end, so they give way to an owner who is starved.
"""

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass

import msgspec

from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.memory_limit import allowed_bytes
from slicefarm.net.shared import Board

LIMIT_BYTES = 1 << 30
USUAL_RATIO = 2.0
"""An owner who is alone then gets half of the limit."""
_SHARED_PART = 0.75
_STARVED_PART = 1 / 16
"""An owner is starved if it is refused while it holds less."""
_PART_OF_A_CONTAINER = 1 / 8
_CRAWLING_S, _LOOK_EVERY_S, _STARVED_FOR_S = 2.0, 0.5, 2.0


class Books(msgspec.Struct, array_like=True):
    """Those of one process."""

    held: dict[str, int] = {}
    starved_s: float = -math.inf
    wanted_bytes: int = 0
    """What the owner who was starved then would have held."""


@dataclass(slots=True)
class Hold:
    owner: str
    size_bytes: int


class Allowance:
    """The requests that it admits hold less than `limit_bytes` together, not counting the last one."""

    def __init__(
        self, limit_bytes: int = LIMIT_BYTES, ratio: float = USUAL_RATIO, board: Board[Books] | None = None
    ) -> None:
        """The processes at a `board` share it."""
        self._limit_bytes, self._ratio = min(limit_bytes, _PART_OF_A_CONTAINER * allowed_bytes()), ratio
        self._own, self._board = Books(), board

    def admits(self, owner: str, size_bytes: int) -> bool:
        with contextlib.suppress(Problem), self.holding(owner, size_bytes):
            return True
        return False

    @contextlib.contextmanager
    def holding(self, owner: str, size_bytes: int) -> Iterator[Hold]:
        """Raises a 503 unless the request is admitted. Its bytes must be let go of by the end of the block."""
        self._add(owner, size_bytes)  # First, so that of two processes that ask at once, one sees the other.
        hold = Hold(owner, size_bytes)
        try:
            if not self._may_keep(hold):
                raise unavailable(f"This node has too many requests of {owner} under way.")
            yield hold
        finally:
            self._release(hold)

    @contextlib.asynccontextmanager
    async def giving_way(self, hold: Hold) -> AsyncIterator[None]:
        """For a wait on the owner's connection. It is cut short with a 503 if it crawls, and starves another owner."""

        timer: asyncio.TimerHandle

        def look() -> None:
            nonlocal timer
            if self._is_in_the_way(hold.owner):
                self._release(hold)  # At once, so that no more requests are dropped than need be.
                limit.reschedule(0)
            else:
                timer = loop.call_later(_LOOK_EVERY_S, look)

        timer = (loop := asyncio.get_running_loop()).call_later(_CRAWLING_S, look)
        try:
            async with asyncio.timeout(None) as limit:
                yield
        except TimeoutError:
            if not limit.expired():
                raise
            raise unavailable(f"This slow request of {hold.owner} was dropped to make room for others.") from None
        finally:
            timer.cancel()

    def _may_keep(self, hold: Hold) -> bool:
        held, own = _held(self._all_books()), self._own
        if before_bytes := held[hold.owner] - hold.size_bytes:
            is_admitted = held[hold.owner] <= self._ratio * self._free_bytes(held)
        else:
            is_admitted = held.total() - hold.size_bytes < self._limit_bytes
        if not is_admitted and before_bytes < _STARVED_PART * self._limit_bytes:
            now_s = time.monotonic()
            if held[hold.owner] <= own.wanted_bytes or now_s - own.starved_s > _STARVED_FOR_S:
                own.starved_s, own.wanted_bytes = now_s, held[hold.owner]
        return is_admitted

    def _is_in_the_way(self, owner: str) -> bool:
        held = _held(books := self._all_books())
        wanted = [each.wanted_bytes for each in books if time.monotonic() - each.starved_s <= _STARVED_FOR_S]
        return (
            bool(wanted)
            and self._free_bytes(held) < _STARVED_PART * self._limit_bytes
            and held[owner] == max(held.values(), default=0) > 2 * min(wanted)
        )

    def _free_bytes(self, held: Counter[str]) -> float:
        return _SHARED_PART * self._limit_bytes - held.total()

    def _all_books(self) -> list[Books]:
        return [self._own, *self._board.others()] if self._board else [self._own]

    def _add(self, owner: str, size_bytes: int) -> None:
        if left_bytes := self._own.held.pop(owner, 0) + size_bytes:
            self._own.held[owner] = left_bytes
        if self._board:
            self._board.post(self._own)

    def _release(self, hold: Hold) -> None:
        self._add(hold.owner, -hold.size_bytes)
        hold.size_bytes = 0


def _held(books: list[Books]) -> Counter[str]:
    held = Counter[str]()
    for each in books:
        held.update(each.held)
    return held
