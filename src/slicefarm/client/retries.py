"""Trying again while the cluster is unavailable. Every request of the interface is safe to repeat."""

import asyncio
import logging
import random
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from slicefarm.model.errors import Problem, unavailable

T = TypeVar("T")

log = logging.getLogger(__name__)

_QUIET_S = 5.0  # A takeover is over sooner, and needs no comment.


def is_verdict(problem: Problem) -> bool:
    """Whether it is about what was asked. Any other tells of the way, an old token or the cluster, and may pass."""
    return problem.status in (403, 404, 409, 410, 413, 422)


def pause_s(failing_s: float) -> float:
    """Before a retry. It doubles up to 0.1 s, which meets a takeover, and later grows to a second.

    It is drawn at random, so that clients who failed together do not come back together.
    """
    return random.uniform(0.5, 1.5) * max(min(failing_s + 0.01, 0.1), min(failing_s / 20, 1))


class Retrier:
    def __init__(self, seconds: float) -> None:
        self._seconds = seconds
        self._next_warning = 0.0

    async def persist(self, attempt: Callable[[], Awaitable[T]]) -> T:
        """Repeats `attempt` until it gives something other than a 503, or the time is up.

        A long transfer was not failing while its bytes flowed.
        """
        began = time.monotonic()
        while True:
            try:
                return await attempt()
            except Problem as problem:
                if problem.status != 503:
                    raise
                now, began = time.monotonic(), began + max(0, problem.flowed_s - _QUIET_S)
                if now - began >= self._seconds:
                    hint = " Is the cluster up?" if isinstance(problem.__cause__, OSError) else ""
                    raise unavailable(f"Gave up after {self._seconds:g} s.{hint} {problem}") from problem
                if now - began >= _QUIET_S and now >= self._next_warning:
                    self._next_warning = now + 2 * _QUIET_S
                    log.warning("Still trying, for %g s in all. %s", self._seconds, problem)
            await asyncio.sleep(pause_s(time.monotonic() - began))
