"""The event loop of every command and node."""

import logging
from collections.abc import Coroutine
from typing import Any, TypeVar

import uvloop

T = TypeVar("T")


def run_loop(main: Coroutine[Any, Any, T]) -> T:
    logging.getLogger("asyncio").addFilter(_is_worth_logging)
    return uvloop.run(main)


def _is_worth_logging(record: logging.LogRecord) -> bool:
    """uvloop reports a fatal error when TLS has a last word for a peer that has already hung up."""
    error = record.exc_info[1] if record.exc_info else None
    peer_left = isinstance(error, RuntimeError) and str(error).endswith("the handler is closed")
    return not (peer_left and record.getMessage().startswith("Fatal error on SSL protocol"))
