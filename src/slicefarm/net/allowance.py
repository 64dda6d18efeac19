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
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass

import msgspec

from slicefarm.model.errors import unavailable
from slicefarm.net.memory_limit import allowed_bytes
from slicefarm.net.shared import Shared

LIMIT_BYTES = 1 << 30
USUAL_RATIO = 2.0
"""An owner who is alone then gets half of the limit."""
_SHARED_PART = 0.75
_STARVED_PART = 1 / 16
"""An owner is starved if it is refused while it holds less."""
_PART_OF_A_CONTAINER = 1 / 8
_CRAWLING_S, _LOOK_EVERY_S, _STARVED_FOR_S = 2.0, 0.5, 2.0


class _Books(msgspec.Struct, array_like=True):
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

    def __init__(self, limit_bytes: int = LIMIT_BYTES, ratio: float = USUAL_RATIO, across_forks: bool = False) -> None:
        self._limit_bytes, self._ratio = min(limit_bytes, _PART_OF_A_CONTAINER * allowed_bytes()), ratio
        own = contextlib.nullcontext(_Books())
        self._books: Callable[[], contextlib.AbstractContextManager[_Books]] = (
            Shared(_Books, _Books()).changing if across_forks else lambda: own
        )

    def admits(self, owner: str, size_bytes: int) -> bool:
        with self._books() as books:
            return self._admits(books, owner, size_bytes)

    @contextlib.contextmanager
    def holding(self, owner: str, size_bytes: int) -> Iterator[Hold]:
        """Raises a 503 unless the request is admitted. Its bytes must be let go of by the end of the block."""
        with self._books() as books:
            if is_admitted := self._admits(books, owner, size_bytes):
                books.held[owner] = books.held.get(owner, 0) + size_bytes
        if not is_admitted:
            raise unavailable(f"This node has too many requests of {owner} under way.")
        try:
            yield (hold := Hold(owner, size_bytes))
        finally:
            with self._books() as books:
                _release(books, hold)

    @contextlib.asynccontextmanager
    async def giving_way(self, hold: Hold) -> AsyncIterator[None]:
        """For a wait on the owner's connection. It is cut short with a 503 if it crawls, and starves another owner."""

        timer: asyncio.TimerHandle

        def look() -> None:
            nonlocal timer
            with self._books() as books:
                if self._is_in_the_way(books, hold.owner):
                    _release(books, hold)  # At once, so that no more requests are dropped than need be.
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

    def _admits(self, books: _Books, owner: str, size_bytes: int) -> bool:
        if held_bytes := books.held.get(owner, 0):
            is_admitted = held_bytes + size_bytes <= self._ratio * (self._free_bytes(books) - size_bytes)
        else:
            is_admitted = sum(books.held.values()) < self._limit_bytes
        if not is_admitted and held_bytes < _STARVED_PART * self._limit_bytes:
            now_s, wanted_bytes = time.monotonic(), held_bytes + size_bytes
            if wanted_bytes <= books.wanted_bytes or now_s - books.starved_s > _STARVED_FOR_S:
                books.starved_s, books.wanted_bytes = now_s, wanted_bytes
        return is_admitted

    def _is_in_the_way(self, books: _Books, owner: str) -> bool:
        return (
            time.monotonic() - books.starved_s <= _STARVED_FOR_S
            and self._free_bytes(books) < _STARVED_PART * self._limit_bytes
            and books.held.get(owner) == max(books.held.values()) > 2 * books.wanted_bytes
        )

    def _free_bytes(self, books: _Books) -> float:
        return _SHARED_PART * self._limit_bytes - sum(books.held.values())


def _release(books: _Books, hold: Hold) -> None:
    if left_bytes := books.held.pop(hold.owner, 0) - hold.size_bytes:
        books.held[hold.owner] = left_bytes
    hold.size_bytes = 0
