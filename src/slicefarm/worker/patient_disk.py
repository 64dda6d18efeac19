"""Calls to a scratch disk that may hang. Nothing can interrupt those, so each has a thread that can be left behind."""

import _thread
import contextlib
import errno
import os
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

T = TypeVar("T")

_LOOKS, _LOOK_S = 10, 1.0
"""Its patience is counted in looks, so that a pause of the whole process is not held against the disk."""

_overdue: set[Future[Any]] = set()


def in_time(call: Callable[[], T]) -> T:
    """Raises `TimeoutError`, an `OSError`, if it hangs, and at once while an earlier one does.

    The call may go on later, so it must hold on to its file and its buffers.
    """

    def run() -> None:
        try:
            done.set_result(call())
        except BaseException as error:
            done.set_exception(error)

    if not _overdue:
        done = Future[T]()
        (thread := threading.Thread(target=run, daemon=True)).start()
        for _ in range(_LOOKS):
            thread.join(_LOOK_S)
            if done.done():
                return done.result()
        _overdue.add(done)
        done.add_done_callback(_overdue.discard)
    raise TimeoutError(errno.ETIMEDOUT, "The disk does not answer")


def close_with(owner: object, descriptor: int) -> None:
    """Closing a nameless file frees its blocks, and so may hang too. Any thread may be the one to drop its owner."""

    def close() -> None:
        with contextlib.suppress(OSError):
            os.close(descriptor)

    weakref.finalize(owner, _thread.start_new_thread, close, ()).atexit = False  # `threading` would take a lock.
