"""asyncio's own event loop, on simulated sockets and time."""

import asyncio
import functools
import itertools
import math
import selectors
from asyncio.selector_events import BaseSelectorEventLoop
from collections.abc import Coroutine, Generator, Mapping
from selectors import EVENT_READ, EVENT_WRITE, SelectorKey
from typing import Any, TypeVar

from checker.sim.kernel import Thread, kernel
from checker.sim.network import Watched
from checker.sim.sockets import target_of

T = TypeVar("T")

_serials = itertools.count()


class _Selector(selectors.BaseSelector):
    def __init__(self) -> None:
        self._keys: dict[int, SelectorKey] = {}
        self._targets: dict[int, Watched] = {}
        self._stirred: dict[int, None] = {}
        """All that may be ready."""
        self._sleeper: Thread | None = None

    def register(self, fileobj: Any, events: int, data: Any = None) -> SelectorKey:
        number = _number_of(fileobj)
        self._targets[number] = target = target_of(number)
        target.watchers[number] = functools.partial(self._stir, number)
        self._keys[number], self._stirred[number] = SelectorKey(fileobj, number, events, data), None
        return self._keys[number]

    def unregister(self, fileobj: Any) -> SelectorKey:
        self._targets.pop(number := _number_of(fileobj)).watchers.pop(number, None)
        self._stirred.pop(number, None)
        return self._keys.pop(number)

    def get_key(self, fileobj: Any) -> SelectorKey:
        return self._keys[_number_of(fileobj)]

    def get_map(self) -> Mapping[Any, SelectorKey]:
        return self._keys

    def select(self, timeout: float | None = None) -> list[tuple[SelectorKey, int]]:
        if timeout == 0 or self._ready():
            kernel.thread.sleep()
        else:
            self._sleeper = kernel.thread
            kernel.thread.wait(timeout and math.ceil(timeout * 1000) / 1000)  # As epoll counts it.
            self._sleeper = None
        return self._ready()

    def wake(self) -> None:
        if self._sleeper:
            self._sleeper.wake()

    def _stir(self, number: int) -> None:
        if self._events(number):
            self._stirred[number] = None
            self.wake()

    def _events(self, number: int) -> int:
        target, wanted = self._targets[number], self._keys[number].events
        readable = wanted & EVENT_READ and target.is_readable() and EVENT_READ
        return readable | (wanted & EVENT_WRITE and target.is_writable() and EVENT_WRITE)

    def _ready(self) -> list[tuple[SelectorKey, int]]:
        if not self._stirred:
            return []
        ready = [(self._keys[number], events) for number in self._stirred if (events := self._events(number))]
        self._stirred = {key.fd: None for key, _ in ready}
        return ready


class _Task(asyncio.Task[T]):
    """Sets of them have the same order in every run."""

    def __init__(self, *given: Any, **named: Any) -> None:
        self._serial = next(_serials)
        super().__init__(*given, **named)

    def __hash__(self) -> int:
        return self._serial


class _Future(asyncio.Future[T]):
    def __hash__(self) -> int:
        return 0


class Loop(BaseSelectorEventLoop):
    def __init__(self) -> None:
        self._own_selector = _Selector()
        super().__init__(self._own_selector)
        self.set_task_factory(_new_task)

    def create_future(self) -> asyncio.Future[Any]:
        return _Future(loop=self)

    def _make_self_pipe(self) -> None:
        pass

    _close_self_pipe = _make_self_pipe

    def _write_to_self(self) -> None:
        self._own_selector.wake()


def _new_task(
    loop: asyncio.AbstractEventLoop, work: Coroutine[Any, Any, T] | Generator[Any, None, T], **named: Any
) -> asyncio.Task[T]:
    return _Task(work, loop=loop, **named)


def _number_of(fileobj: Any) -> int:
    return fileobj if isinstance(fileobj, int) else int(fileobj.fileno())
