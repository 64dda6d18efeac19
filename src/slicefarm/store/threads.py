"""Threads for work that holds large bodies and may hang."""

import asyncio
import contextlib
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

from slicefarm.store.measuring.tally import Stopwatch

T = TypeVar("T")


async def to_its_end(pool: ThreadPoolExecutor, work: Callable[[], T]) -> T:
    """For work that borrows its caller's descriptor. A caller who is cancelled leaves only once no thread has it."""
    ran = asyncio.wrap_future(submitted := pool.submit(work))
    try:
        return await asyncio.shield(ran)
    except asyncio.CancelledError:
        submitted.cancel()
        while not ran.done():
            with contextlib.suppress(asyncio.CancelledError, Exception):
                await asyncio.shield(ran)
        raise


class Threads(ThreadPoolExecutor):
    """Work waits with its caller, and so leaves with it. A pool's own queue would keep the bytes of cancelled work."""

    def __init__(self, count: int) -> None:
        super().__init__(count)
        self._count = self._idle = count
        self.busy = Stopwatch()
        self._waiting: dict[asyncio.Future[None], int] = {}

    async def run(self, work: Callable[[], T], rank: int = 0) -> T:
        """When all the threads are busy, the lowest rank goes next, and among equals the first to come."""
        loop = asyncio.get_running_loop()
        if self._idle:
            self._idle -= 1
            self.busy.set_running(True)
        else:
            await self._wait(loop.create_future(), rank)
        outcome: asyncio.Future[T] = loop.create_future()
        self.submit(work).add_done_callback(lambda ran: loop.call_soon_threadsafe(self._finish, ran, outcome))
        return await outcome

    def _finish(self, ran: Future[T], outcome: asyncio.Future[T]) -> None:
        self._pass_on()
        if not outcome.done():
            outcome.set_exception(error) if (error := ran.exception()) else outcome.set_result(ran.result())

    async def _wait(self, turn: asyncio.Future[None], rank: int) -> None:
        self._waiting[turn] = rank
        try:
            await asyncio.shield(turn)
        except asyncio.CancelledError:
            if self._waiting.pop(turn, None) is None:  # Its turn had just come.
                self._pass_on()
            raise

    def _pass_on(self) -> None:
        if self._waiting:
            del self._waiting[turn := min(self._waiting, key=self._waiting.__getitem__)]
            turn.set_result(None)
        else:
            self._idle += 1
            self.busy.set_running(self._idle < self._count)
