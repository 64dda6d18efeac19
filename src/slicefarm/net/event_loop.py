"""The event loop of every command and node."""

import asyncio
import gc
import logging
import time
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

import uvloop

T = TypeVar("T")

_LEAST_REST_S, _REST_FACTOR = 5.0, 1000


def run_loop(main: Coroutine[Any, Any, T]) -> T:
    logging.getLogger("asyncio").addFilter(_is_worth_logging)
    return uvloop.run(main)


def keep_collecting_garbage(afterwards: Callable[[], None] | None) -> None:
    """Gives a thousandth of the running loop's time to full collections.

    Python goes by the number of new objects, whatever their size. Closed connections and failed requests are few and
    hold large buffers, so they would pile up for hours.
    """
    began = time.thread_time()
    gc.collect()
    if afterwards:
        afterwards()
    rest_s = max(_LEAST_REST_S, _REST_FACTOR * (time.thread_time() - began))
    asyncio.get_running_loop().call_later(rest_s, keep_collecting_garbage, afterwards)


def _is_worth_logging(record: logging.LogRecord) -> bool:
    """uvloop reports a fatal error when TLS has a last word for a peer that has already hung up."""
    error = record.exc_info[1] if record.exc_info else None
    peer_left = isinstance(error, RuntimeError) and str(error).endswith("the handler is closed")
    return not (peer_left and record.getMessage().startswith("Fatal error on SSL protocol"))
