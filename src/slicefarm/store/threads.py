"""Threads for work that holds large bodies and may hang."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")


class Threads(ThreadPoolExecutor):
    """Work waits with its caller, and so leaves with it. A pool's own queue would keep the bytes of cancelled work."""

    def __init__(self, count: int) -> None:
        super().__init__(count)
        self._idle = asyncio.Semaphore(count)

    async def run(self, work: Callable[[], T]) -> T:
        await self._idle.acquire()
        loop, running = asyncio.get_running_loop(), self.submit(work)
        running.add_done_callback(lambda _: loop.call_soon_threadsafe(self._idle.release))
        return await asyncio.wrap_future(running)
