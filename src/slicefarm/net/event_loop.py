"""The event loop of every command and node."""

import asyncio
import ctypes
import gc
import logging
import time
from collections.abc import Coroutine
from typing import Any, TypeVar

import psutil
import uvloop

T = TypeVar("T")

_LEAST_REST_S, _REST_FACTOR = 5.0, 1000
_TRIMMED_BYTES_PER_S = 10e6
_M_MMAP_THRESHOLD, _M_ARENA_MAX = -3, -8
malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", lambda _: 0)  # Only glibc has it.


def run_loop(main: Coroutine[Any, Any, T]) -> T:
    logging.getLogger("asyncio").addFilter(_is_worth_logging)
    return uvloop.run(main)


def keep_collecting_garbage() -> None:
    """Gives a thousandth of the running loop's time to full collections.

    Python goes by the number of new objects, whatever their size. Closed connections and failed requests are few and
    hold large buffers, so they would pile up for hours.
    """
    began = time.thread_time()
    gc.collect()
    rest_s = max(_LEAST_REST_S, _REST_FACTOR * (time.thread_time() - began))
    asyncio.get_running_loop().call_later(rest_s, keep_collecting_garbage)


def map_large_buffers() -> None:
    """Keeps the buffers of TLS connections out of the heap. Call it before any connection or thread is made.

    Once one has been freed, glibc would cut them from the heap. Small objects that live on then split the gaps that
    they leave, so each new one goes further up, and the heap grows for as long as connections come and go.
    """
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, 128 << 10)
        mallopt(_M_ARENA_MAX, 1)


def keep_trimming() -> None:
    """Returns freed memory to the system every second, but only 10 MB a second, since it may have to be cleared again.

    Each TLS connection has a buffer of 256 kB that it hardly touches. One that gets pages which were used before keeps
    them resident for its whole life, so a node that seldom trims grows for hours (journal/history.md).
    """
    had_bytes = (process := psutil.Process()).memory_info().rss
    malloc_trim(0)
    rest_s = max(1, (had_bytes - process.memory_info().rss) / _TRIMMED_BYTES_PER_S)
    asyncio.get_running_loop().call_later(rest_s, keep_trimming)


def _is_worth_logging(record: logging.LogRecord) -> bool:
    """uvloop reports a fatal error when TLS has a last word for a peer that has already hung up."""
    error = record.exc_info[1] if record.exc_info else None
    peer_left = isinstance(error, RuntimeError) and str(error).endswith("the handler is closed")
    return not (peer_left and record.getMessage().startswith("Fatal error on SSL protocol"))
