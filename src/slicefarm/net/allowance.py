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
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass

from slicefarm.model.errors import unavailable
from slicefarm.net.loops import Bell
from slicefarm.net.memory_limit import allowed_bytes

LIMIT_BYTES = 1 << 30
USUAL_RATIO = 2.0
"""An owner who is alone then gets half of the limit."""
_SHARED_PART = 0.75
_STARVED_PART = 1 / 16
"""An owner is starved if it is refused while it holds less."""
_PART_OF_A_CONTAINER = 1 / 8
_CRAWLING_S, _LOOK_EVERY_S, _STARVED_FOR_S, _WAIT_S = 2.0, 0.5, 2.0, 20.0


@dataclass(slots=True)
class Hold:
    owner: str
    size_bytes: int


class Allowance:
    """The requests that it admits hold less than `limit_bytes` together, not counting the last one."""

    def __init__(self, limit_bytes: int = LIMIT_BYTES, ratio: float = USUAL_RATIO) -> None:
        self._limit_bytes, self._ratio = min(limit_bytes, _PART_OF_A_CONTAINER * allowed_bytes()), ratio
        self._held, self._held_bytes, self._released = dict[str, int](), 0, Bell()
        self._starved_s, self._wanted_bytes = -math.inf, 0
        """When an owner was last starved, and what it would have held."""

    def admits(self, owner: str, size_bytes: int) -> bool:
        wanted_bytes = size_bytes + (had_bytes := self._held.get(owner, 0))
        if had_bytes:
            is_admitted = wanted_bytes <= self._ratio * (self._free_bytes() - size_bytes)
        else:
            is_admitted = self._held_bytes < self._limit_bytes
        is_starved = not is_admitted and had_bytes < _STARVED_PART * self._limit_bytes
        if is_starved and (wanted_bytes <= self._wanted_bytes or not self._starves_someone()):
            self._starved_s, self._wanted_bytes = time.monotonic(), wanted_bytes
        return is_admitted

    async def wait_for_room(self, owner: str, size_bytes: int) -> None:
        """For work that holds nothing yet. It gives up after a while, and then `holding` refuses."""
        until_s = time.monotonic() + _WAIT_S
        while not self.admits(owner, size_bytes) and time.monotonic() < until_s:
            await self._released.wait(_LOOK_EVERY_S)

    @contextlib.contextmanager
    def holding(self, owner: str, size_bytes: int) -> Iterator[Hold]:
        """Raises a 503 unless the request is admitted. Its bytes must be let go of by the end of the block."""
        if not self.admits(owner, size_bytes):
            raise unavailable(f"This node has too many requests of {owner} under way.")
        self._add(owner, size_bytes)
        hold = Hold(owner, size_bytes)
        try:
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

    def _starves_someone(self) -> bool:
        return time.monotonic() - self._starved_s <= _STARVED_FOR_S

    def _is_in_the_way(self, owner: str) -> bool:
        return (
            self._starves_someone()
            and self._free_bytes() < _STARVED_PART * self._limit_bytes
            and self._held.get(owner, 0) == max(self._held.values(), default=0) > 2 * self._wanted_bytes
        )

    def _free_bytes(self) -> float:
        return _SHARED_PART * self._limit_bytes - self._held_bytes

    def _add(self, owner: str, size_bytes: int) -> None:
        self._held_bytes += size_bytes
        if left_bytes := self._held.pop(owner, 0) + size_bytes:
            self._held[owner] = left_bytes

    def _release(self, hold: Hold) -> None:
        self._add(hold.owner, -hold.size_bytes)
        hold.size_bytes = 0
        self._released.ring()
