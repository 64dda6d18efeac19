"""How much of a core this process gets, and what it uses that for."""

import hashlib
import io
import time
import types
from collections.abc import Awaitable, Callable, Generator
from typing import Any, TypeVar

T = TypeVar("T")


class Stopwatch:
    """Adds up this thread's CPU time."""

    def __init__(self) -> None:
        self.total_s = 0.0

    def timing(self, work: Awaitable[T]) -> Awaitable[T]:
        """This is `await work`. What other tasks do meanwhile does not count."""
        return in_timed_steps(work, self._add)

    def _add(self, took_s: float) -> None:
        self.total_s += took_s


@types.coroutine
def in_timed_steps(
    work: Awaitable[T], charge: Callable[[float], None], wait: Callable[[], Awaitable[None]] | None = None
) -> Generator[Any, None, T]:
    """This is `await work`, with a charge for each step's CPU time, and perhaps a wait before the next."""
    steps, error = work.__await__(), None
    while True:
        began_s = time.thread_time()
        try:
            awaited = steps.throw(error) if error else steps.send(None)
        except StopIteration as end:
            result: T = end.value
            return result
        finally:
            error = None
            charge(time.thread_time() - began_s)
        try:
            yield awaited
            if wait:
                yield from wait().__await__()
        except BaseException as thrown:
            error = thrown


def thread_runnable_s() -> float:
    """For how long this thread has run, or waited for a core. Zero if that cannot be read, as with no descriptors."""
    try:
        with io.FileIO("/proc/thread-self/schedstat") as file:
            running_ns, waiting_ns, _ = file.read(256).split()
    except OSError:
        return 0
    return (int(running_ns) + int(waiting_ns)) / 1e9


def share_of_a_core(seconds: float) -> float:
    """For a thread of its own. Hashing lets go of the interpreter's lock, so the node goes on serving."""
    piece, began_s, used_s = bytes(1 << 20), time.monotonic(), time.process_time()
    while time.monotonic() - began_s < seconds:
        hashlib.sha256(piece)
    return min(1.0, (time.process_time() - used_s) / (time.monotonic() - began_s))
