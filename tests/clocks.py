"""A plugin that gives virtual time to every asynchronous test that stays in one process.

The clock shows how long the test would have taken on a quick, idle machine. It moves while the event loop waits and
every other thread sleeps too. It all but stands still while the process is denied a core, or a thread computes or waits
for a disk. Only a step that computes for long in the loop itself takes its time, so it can make a lease end.
So timeouts, hedges and leases fire because of what a test does, and not because of its neighbours.

It never runs faster than real time, so sockets and sleeping threads need no stand-ins.
pyproject.toml loads this before slicefarm, which binds `time.monotonic` in default arguments.
"""

import contextlib
import gc
import inspect
import math
import os
import selectors
import threading
import time

import pytest

from tests import processes

_TICK_S = 0.005
_TURN_S, _READING_S = 20e-6, 1e-6
"""What a turn of the loop and a look at the clock cost, so that polling comes to its deadline."""
_WHILE_BUSY = 0.02
"""The clock's rate while a thread is busy. One that spins must not stop it for ever."""
_LONG_STEP_S = 0.5
"""In the processor's time, which busy neighbours add little to. Every lease is longer."""

_monotonic, _gettime, _sleep = time.monotonic, time.clock_gettime, time.sleep
_select = selectors.DefaultSelector.select


class _Clock:
    def __init__(self):
        self.thread, self.now_s = threading.get_ident(), _monotonic()
        self._processes, self._lock = processes.started, threading.RLock()
        self._computed_s = time.thread_time()

    @property
    def is_virtual(self):
        """Another process would go by the real clock, and so must the test from then on."""
        return processes.started == self._processes

    def advance(self, seconds):
        self.reach(self.now_s + seconds)

    def take_turn(self, least_s):
        """Only in the loop's thread."""
        step_s = time.thread_time() - self._computed_s
        self.advance(max(least_s, step_s * (step_s > _LONG_STEP_S)))
        self._computed_s += step_s

    def leave_out(self, seconds):
        self._computed_s += seconds

    def reach(self, moment_s):
        with self._lock:
            self.now_s = max(self.now_s, min(moment_s, _monotonic()))


_clock = None


def _virtual_clock():
    return clock if (clock := _clock) and clock.is_virtual else None


def _own_clock():
    """The virtual clock, in the thread that drives it."""
    return clock if (clock := _virtual_clock()) and clock.thread == threading.get_ident() else None


def _others_are_busy():
    for thread in set(os.listdir("/proc/self/task")) - {str(threading.get_native_id())}:  # noqa: PTH208
        with contextlib.suppress(OSError), open(f"/proc/self/task/{thread}/stat", "rb") as stat:  # noqa: PTH123
            if stat.read().rpartition(b") ")[2][:1] in (b"R", b"D"):
                return True
    return False


def _rate():
    with contextlib.suppress(OSError):  # Some tests use up the descriptors.
        return _WHILE_BUSY if _others_are_busy() else 1
    return 1


def monotonic():
    if own := _own_clock():
        own.advance(_READING_S)
    return clock.now_s if (clock := _virtual_clock()) else _monotonic()


def clock_gettime(which):
    return monotonic() if which == time.CLOCK_BOOTTIME and _virtual_clock() else _gettime(which)


def sleep(seconds):
    began_s = monotonic()
    _sleep(seconds)
    if clock := _virtual_clock():
        clock.reach(began_s + seconds)


def select(selector, timeout=None):
    left_s = math.inf if timeout is None else max(0, timeout)
    while clock := _own_clock():
        rate = _rate() if left_s else 1
        events = _select(selector, tick_s := min(left_s, _TICK_S))
        waited_s = 0 if events else tick_s * rate
        clock.take_turn(max(waited_s, _TURN_S))
        if events or (left_s := left_s - waited_s - _TURN_S) <= 0:
            return events
    return _select(selector, None if timeout is None else left_s)


def _leave_out_collections(phase, _):
    """Their length depends on what earlier tests have left in this process."""
    if own := _own_clock():
        own.leave_out(time.thread_time() * (1 if phase == "stop" else -1))


gc.callbacks.append(_leave_out_collections)
time.monotonic, time.clock_gettime, time.sleep = monotonic, clock_gettime, sleep
selectors.DefaultSelector.select = select


def pytest_collection_finish():
    """A full collection would go through all that the suite has imported, and stop a test in real time for a second."""
    gc.collect()
    gc.freeze()


@pytest.fixture(autouse=True)
def _virtual_time(request):
    global _clock
    if inspect.iscoroutinefunction(inspect.unwrap(request.function)) and not processes.serve(request.node):
        _clock = _Clock()
    yield
    _clock = None
