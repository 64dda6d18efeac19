"""Trying again while the cluster is unavailable. Every request of the interface is safe to repeat."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from slicefarm.model.errors import Problem, unavailable

T = TypeVar("T")

log = logging.getLogger(__name__)

_FIRST_PAUSE_S = 0.01
_LONGEST_PAUSE_S = 0.1
_QUIET_S = 5.0  # A takeover is over sooner, and needs no comment.


class Patience:
    def __init__(self, seconds: float) -> None:
        self._seconds = seconds
        self._next_warning = 0.0

    async def persist(self, attempt: Callable[[], Awaitable[T]]) -> T:
        """Repeats `attempt` until it gives something other than a 503, or patience runs out."""
        began, pause_s = time.monotonic(), _FIRST_PAUSE_S
        while True:
            try:
                return await attempt()
            except Problem as problem:
                if problem.status != 503:
                    raise
                now = time.monotonic()
                if now - began >= self._seconds:
                    hint = " Is the cluster up?" if isinstance(problem.__cause__, OSError) else ""
                    raise unavailable(f"Gave up after {self._seconds:g} s.{hint} {problem}") from problem
                if now - began >= _QUIET_S and now >= self._next_warning:
                    self._next_warning = now + 2 * _QUIET_S
                    log.warning("Still trying, for %g s in all. %s", self._seconds, problem)
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)
