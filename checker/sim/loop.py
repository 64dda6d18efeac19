"""asyncio's event loop, on simulated sockets and time."""

import asyncio
import functools
import heapq
import itertools
import selectors
from asyncio.selector_events import BaseSelectorEventLoop
from collections import deque
from collections.abc import Callable, Mapping
from contextvars import Context
from selectors import EVENT_READ, EVENT_WRITE, SelectorKey
from typing import Any, TypeVar

from checker.sim.kernel import Thread, kernel
from checker.sim.network import Watched
from checker.sim.sockets import target_of

T = TypeVar("T")

_TURNS_AT_ONCE = 5
"""A busy loop takes time, and lets others run, only once in so many turns. A switch costs more than a turn."""
_NEVER_S = 1e9
_serials = itertools.count()
_remains: list[asyncio.Task[Any]] = []
"""Dead processes' tasks. Python would run their clean-up code if nobody held them."""


class _Selector(selectors.BaseSelector):
    def __init__(self) -> None:
        self._keys: dict[int, SelectorKey] = {}
        self._targets: dict[int, Watched] = {}
        self._stirred: dict[int, None] = {}
        """All that may be ready."""
        self._sleeper: Thread | None = None
        self._busy_turns = 0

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
        ready = self._ready() if self._stirred else []
        if ready or timeout == 0:
            self._busy_turns += 1
            if self._busy_turns % _TURNS_AT_ONCE:
                return ready
            kernel.thread.sleep()
        else:
            self._sleeper = kernel.thread
            kernel.thread.wait(timeout)
            self._sleeper = None
        return self._ready() if self._stirred else []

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
    __hash__ = staticmethod(int)


class Loop(BaseSelectorEventLoop):
    """Like the nodes' real loop, it counts whole milliseconds. So a timer can be early by `time.monotonic`."""

    _ready: deque[asyncio.Handle]
    _process_events: Callable[[list[tuple[SelectorKey, int]]], None]
    _stopping: bool

    def __init__(self) -> None:
        self._own_selector, self._machine = _Selector(), kernel.process.machine
        self._timers: list[tuple[int, int, asyncio.TimerHandle]] = []
        super().__init__(self._own_selector)
        kernel.process.at_exit.append(lambda: _remains.extend(asyncio.all_tasks(self)))

    get_debug = staticmethod(bool)  # Every handle and future asks.

    def time(self) -> float:
        return int(self._now_ms()) / 1000

    def create_future(self) -> asyncio.Future[Any]:
        return _Future(loop=self)

    def create_task(self, coro: Any, **named: Any) -> asyncio.Task[Any]:
        return _Task(coro, loop=self, **named)

    def call_soon(self, callback: Any, *args: Any, context: Context | None = None) -> asyncio.Handle:  # type: ignore[override]
        self._ready.append(handle := asyncio.Handle(callback, args, self, context))
        return handle

    def call_at(self, when: float, callback: Any, *args: Any, context: Context | None = None) -> asyncio.TimerHandle:  # type: ignore[override]
        timer = asyncio.TimerHandle(when, callback, args, self, context)
        heapq.heappush(self._timers, (round(min(when, _NEVER_S) * 1000), next(_serials), timer))
        return timer

    def _run_once(self) -> None:
        ready, timers, timeout = self._ready, self._timers, None
        if ready or self._stopping:
            timeout = 0.0
        else:
            while timers and timers[0][2].cancelled():
                heapq.heappop(timers)
            if timers:
                timeout = max(0.0, timers[0][0] - self._now_ms()) / 1000
        if events := self._own_selector.select(timeout):
            self._process_events(events)
        while timers and timers[0][0] <= self._now_ms():
            ready.append(heapq.heappop(timers)[2])
        for _ in range(len(ready)):
            if not (handle := ready.popleft())._cancelled:
                handle._run()

    def _now_ms(self) -> float:
        return 1000 * (kernel.now + self._machine.monotonic_offset_s)

    def _make_self_pipe(self) -> None:
        pass

    _close_self_pipe = _make_self_pipe

    def _write_to_self(self) -> None:
        self._own_selector.wake()


def _number_of(fileobj: Any) -> int:
    return fileobj if isinstance(fileobj, int) else int(fileobj.fileno())
