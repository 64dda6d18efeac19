"""The event loop of every command and node."""

import asyncio
import ctypes
import gc
import logging
import resource
import time
from collections.abc import Coroutine
from typing import Any, TypeVar

import uvloop

T = TypeVar("T")

_LEAST_REST_S, _REST_FACTOR = 5.0, 1000
_FAULTS_PER_S, _MOST_OWED_FAULTS = 2500, 50_000
_malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", None)  # Only glibc has it.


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


def keep_trimming(paid_faults: float = 0) -> None:
    """Returns freed memory to the system every second, unless touching it again has cost over 10 MB a second.

    Each TLS connection has a buffer of 256 kB that it hardly touches. One that gets pages which were used before keeps
    them resident for its whole life, so a node that seldom trims grows for hours (journal/history.md).
    """
    faults = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
    paid_faults = min(faults, max(paid_faults, faults - _MOST_OWED_FAULTS) + _FAULTS_PER_S)
    if paid_faults == faults and _malloc_trim:
        _malloc_trim(0)
    asyncio.get_running_loop().call_later(1, keep_trimming, paid_faults)


def _is_worth_logging(record: logging.LogRecord) -> bool:
    """uvloop reports a fatal error when TLS has a last word for a peer that has already hung up."""
    error = record.exc_info[1] if record.exc_info else None
    peer_left = isinstance(error, RuntimeError) and str(error).endswith("the handler is closed")
    return not (peer_left and record.getMessage().startswith("Fatal error on SSL protocol"))
