"""Running a node's background loops, and waking them."""

import asyncio
import contextlib
import random
import time
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

T = TypeVar("T")

_PHASE_S = random.random()


async def run_together(*loops: Coroutine[Any, Any, T]) -> T:
    """Runs until the first loop ends or fails, and stops the others. No loop can die unnoticed."""
    tasks = [asyncio.create_task(loop) for loop in loops]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return done.pop().result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def next_beat(every_s: float) -> None:
    """All of a process's loops that rest this way wake together. Waking costs an idle node more than their work."""
    await asyncio.sleep(every_s / 2 + (_PHASE_S - time.monotonic() - every_s / 2) % every_s)


async def wait_until_set(event: asyncio.Event, timeout_s: float | None) -> None:
    """Or until the time is up. `asyncio.wait_for` would lose a cancellation that comes just as the event is set."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()


class Bell:
    """Wakes everyone who is waiting when it rings, and nobody later."""

    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[None], None] = {}

    def ring(self) -> None:
        for waiter in self._waiters:
            _wake(waiter)

    async def wait(self, timeout_s: float | None = None) -> None:
        """Most waits time out, so that is a plain wake-up: a cancellation would cost several times as much."""
        loop = asyncio.get_running_loop()
        self._waiters[waiter := loop.create_future()] = None
        timer = None if timeout_s is None else loop.call_later(timeout_s, _wake, waiter)
        try:
            await waiter
        finally:
            del self._waiters[waiter]
            if timer:
                timer.cancel()

    async def until(self, produce: Callable[[], T | None]) -> T:
        """Returns the first thing that `produce` gives, trying now and after every ring."""
        while (produced := produce()) is None:
            await self.wait()
        return produced


def _wake(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)
