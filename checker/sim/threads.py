"""What stands in for `threading` and `queue`. Their conditions, semaphores and pools are built on these few."""

import math
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from queue import Empty
from typing import Any, Generic, TypeVar

from checker.sim import kernel as core
from checker.sim.kernel import Process, Signal, kernel

T = TypeVar("T")

_PREEMPTED = 0.05
"""So often a thread is overtaken just before it takes a lock."""


class Lock:
    """Each process holds it by itself, since a module's lock is not shared between real nodes either."""

    def __init__(self) -> None:
        self._held: dict[Process, Signal | None] = {}

    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        process, held, thread = kernel.process, self._held, kernel.thread
        if blocking and not thread.is_main and thread is not kernel.outside and process.pace() < _PREEMPTED:
            thread.sleep()
        deadline = kernel.now + timeout if timeout >= 0 else math.inf
        while process in held:
            freed = held[process] = held[process] or Signal()
            if not (blocking and _wait(freed, deadline)):
                return False
        held[process] = None
        return True

    __enter__ = acquire

    def release(self) -> None:
        if kernel.process not in self._held:
            raise RuntimeError("release unlocked lock")
        if freed := self._held.pop(kernel.process):
            freed.fire()

    def __exit__(self, *_: object) -> None:
        self.release()

    def locked(self) -> bool:
        return kernel.process in self._held

    def _at_fork_reinit(self) -> None:
        self._held.clear()


class SimpleQueue(Generic[T]):
    def __init__(self) -> None:
        self._items, self._filled = deque[T](), Signal()

    def put(self, item: T, block: bool = True, timeout: float | None = None) -> None:
        self._items.append(item)
        self._filled.fire()

    put_nowait = put

    def get(self, block: bool = True, timeout: float | None = None) -> T:
        deadline = math.inf if timeout is None else kernel.now + timeout
        while not self._items:
            if not (block and _wait(self._filled, deadline)):
                raise Empty
        return self._items.popleft()

    def get_nowait(self) -> T:
        return self.get(block=False)

    def empty(self) -> bool:
        return not self._items

    def qsize(self) -> int:
        return len(self._items)


class Thread:
    def __init__(
        self,
        group: None = None,
        target: Callable[..., object] | None = None,
        name: str | None = None,
        args: Iterable[Any] = (),
        kwargs: Mapping[str, Any] | None = None,
        *,
        daemon: bool | None = None,
    ) -> None:
        self.name, self.daemon, self._job = name or "thread", daemon, (target, args, kwargs or {})
        self._is_alive, self._ended = False, Signal()

    def start(self) -> None:
        self._is_alive, thread = True, core.Thread(kernel.process)
        thread.handle = self
        thread.start(self._live)

    def run(self) -> None:
        target, args, kwargs = self._job
        del self._job
        if target:
            target(*args, **kwargs)

    def join(self, timeout: float | None = None) -> None:
        if self._is_alive:
            self._ended.wait(timeout)

    def is_alive(self) -> bool:
        return self._is_alive

    def _live(self) -> None:
        try:
            self.run()
        except BaseException as error:
            kernel.fail(f"A thread of {kernel.process.name} has crashed", error)
        self._is_alive = False
        self._ended.fire()


def current_thread() -> Thread:
    handle: Thread = kernel.thread.handle or Thread()
    kernel.thread.handle = handle
    return handle


def _wait(signal: Signal, deadline: float) -> bool:
    return signal.wait(None if deadline == math.inf else max(0, deadline - kernel.now))
