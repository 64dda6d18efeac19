"""Threads for work that holds large bodies and may hang.

The standard pool costs several times as much for each job, and its queue would keep the bytes of cancelled work.
"""

import asyncio
import contextlib
import functools
import threading
import time
from collections.abc import Callable
from queue import SimpleQueue
from typing import Any, Self, TypeVar

T = TypeVar("T")
Done = Callable[[Any, BaseException | None], None]
"""Takes what the work returned, or else what it raised."""
_Inbox = SimpleQueue[tuple[asyncio.AbstractEventLoop, Callable[[], object], Done] | None]
_CALM_CORES, _LOOK_EVERY_S = 0.6, 0.1
_HANDOVER_S, _BRIEF_S = 0.0003, 0.004


class _Load:
    def __init__(self) -> None:
        self._looked_s, self._cpu_s, self._is_calm = 0.0, 0.0, True

    def is_calm(self) -> bool:
        """Whether one core could do all that this process does. Short work then costs less on the loop."""
        if not 0 <= (elapsed_s := time.monotonic() - self._looked_s) < _LOOK_EVERY_S:
            had_s, self._cpu_s = self._cpu_s, time.process_time()
            self._looked_s, self._is_calm = self._looked_s + elapsed_s, self._cpu_s - had_s < _CALM_CORES * elapsed_s
        return self._is_calm


is_calm = _Load().is_calm


class Threads:
    """They start as they are needed. The one that worked last goes next, since its cache is warm."""

    def __init__(self, count: int) -> None:
        self.on_busy: Callable[[bool], None] = lambda _: None
        """It is told whether any of them is at work."""
        self._count, self._at_work = count, 0
        self._threads: dict[_Inbox, threading.Thread] = {}
        self._idle: list[_Inbox] = []
        self._waiting: dict[asyncio.Future[Any], tuple[int, Callable[[], object]]] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Returns once no thread is at work. Work that has not begun is cancelled."""
        while self._waiting:
            self._waiting.popitem()[0].cancel()
        self._idle.clear()
        while self._threads:
            inbox, thread = self._threads.popitem()
            inbox.put(None)
            thread.join()

    @property
    def has_room(self) -> bool:
        return self._at_work < self._count

    def start(self, work: Callable[[], object], done: Done) -> None:
        """Only while it `has_room`. `done` is called on the event loop."""
        if not self._idle:
            thread = threading.Thread(target=self._serve, args=[inbox := _Inbox()], daemon=True)
            thread.start()
            self._threads[inbox] = thread
            self._idle.append(inbox)
        self._at_work += 1
        self.on_busy(True)
        self._idle.pop().put((asyncio.get_running_loop(), work, done))

    async def run(self, work: Callable[[], T], rank: int = 0, to_its_end: bool = False) -> T:
        """When all the threads are busy, the lowest rank goes next, and among equals the first to come.

        `to_its_end` is for work that borrows its caller's descriptor. If cancelled, it leaves once no thread has that.
        """
        outcome: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        if self.has_room:
            self.start(work, functools.partial(_settle, outcome))
        else:
            self._waiting[outcome] = rank, work
        try:
            return await (asyncio.shield(outcome) if to_its_end else outcome)
        finally:
            while not (self._waiting.pop(outcome, None) or outcome.done() or not to_its_end):
                with contextlib.suppress(asyncio.CancelledError, Exception):
                    await asyncio.shield(outcome)
            del outcome  # Its exception would form a cycle that holds the work's bytes.

    async def run_briefly(self, work: Callable[[], T], took_s: float, to_its_end: bool = False) -> T:
        """For work that only computes, for about so long."""
        if took_s < _HANDOVER_S or (took_s < _BRIEF_S and is_calm()):
            return work()
        return await self.run(work, to_its_end=to_its_end)

    def _serve(self, inbox: _Inbox) -> None:
        while job := inbox.get():
            self._do(inbox, *job)
            del job

    def _do(self, inbox: _Inbox, loop: asyncio.AbstractEventLoop, work: Callable[[], object], done: Done) -> None:
        with contextlib.suppress(RuntimeError):  # The loop has ended.
            try:
                result = work()
            except BaseException as error:
                loop.call_soon_threadsafe(self._finish, inbox, done, None, error)
                del done  # The error's traceback has this frame.
            else:
                loop.call_soon_threadsafe(self._finish, inbox, done, result, None)

    def _finish(self, inbox: _Inbox, done: Done, result: object, error: BaseException | None) -> None:
        self._at_work -= 1
        if inbox in self._threads:
            self._idle.append(inbox)
        if wanted := [outcome for outcome in self._waiting if not outcome.done()]:
            outcome = min(wanted, key=lambda each: self._waiting[each][0])
            self.start(self._waiting.pop(outcome)[1], functools.partial(_settle, outcome))
        self.on_busy(bool(self._at_work))
        done(result, error)


def _settle(outcome: asyncio.Future[Any], result: object, error: BaseException | None) -> None:
    if isinstance(error, StopIteration):  # No future takes it.
        error = RuntimeError("The work raised StopIteration")
    if not outcome.done():
        outcome.set_exception(error) if error else outcome.set_result(result)
