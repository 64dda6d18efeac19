"""Which of a scan's ingest URLs gets the next request."""

import contextlib
import math
import time
from collections.abc import Awaitable, Callable

from slicefarm.model.acquisitions import prefix_of
from slicefarm.model.api import Accepted
from slicefarm.model.errors import Problem

_RUN_BYTES, _RUN_REQUESTS = 32 << 20, 8
"""So much goes to a store that keeps up, before the next has its turn. A worker fetches that in one request."""
_FRESH_S, _FRESH_BESIDE_SILENCE_S = 30.0, 3.0


class IngestUrls(list[str]):
    """They are asked for again now and then, since stores fail, join and leave during a scan."""

    def __init__(self, accepted: Accepted, ask_again: Callable[[], Awaitable[Accepted]]) -> None:
        self._ask_again, self._run, self._left_bytes, self._asked_at = ask_again, "", 0, time.monotonic()
        self._take(accepted)

    def in_turn(self, sound: list[str], size_bytes: int, keeps_up: Callable[[str], bool]) -> list[str]:
        """`sound` are in the order of their turns. The others stand in only while no home is among them."""
        if self._left_bytes <= 0 or self._run not in sound or self._run not in self._homes or not keeps_up(self._run):
            self._run, self._left_bytes = next(filter(self._homes.__contains__, sound), sound[0]), _RUN_BYTES
        self._left_bytes -= max(size_bytes, _RUN_BYTES // _RUN_REQUESTS)
        return sorted(sound, key=lambda url: (url != self._run, url not in self._homes))

    def begin_renewal(self, some_are_silent: bool) -> bool:
        """Whether the caller should `renew` them now."""
        if is_due := time.monotonic() - self._asked_at > (_FRESH_BESIDE_SILENCE_S if some_are_silent else _FRESH_S):
            self._asked_at = math.inf
        return is_due

    async def renew(self) -> None:
        with contextlib.suppress(Problem):
            self._take(await self._ask_again())
        self._asked_at = time.monotonic()

    def _take(self, accepted: Accepted) -> None:
        """Without their acquisition, so that all scans share the stores' connections."""
        prefix = prefix_of(accepted.acquisition) if accepted.acquisition else ""
        self[:] = [url.removesuffix(prefix) for url in accepted.ingest]
        self._homes = set(self[: accepted.preferred or 0])
