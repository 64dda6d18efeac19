"""Threads for work that holds large bodies and may hang."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from slicefarm.store.tally import Stopwatch

T = TypeVar("T")


class Threads(ThreadPoolExecutor):
    """Work waits with its caller, and so leaves with it. A pool's own queue would keep the bytes of cancelled work."""

    def __init__(self, count: int) -> None:
        super().__init__(count)
        self._idle, self._working = asyncio.Semaphore(count), 0
        self.busy = Stopwatch()

    async def run(self, work: Callable[[], T]) -> T:
        await self._idle.acquire()
        self._count(1)
        loop, running = asyncio.get_running_loop(), self.submit(work)
        running.add_done_callback(lambda _: loop.call_soon_threadsafe(self._release))
        return await asyncio.wrap_future(running)

    def _release(self) -> None:
        self._idle.release()
        self._count(-1)

    def _count(self, change: int) -> None:
        self._working += change
        self.busy.set_running(self._working > 0)
