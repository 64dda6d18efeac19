"""Telling a store that is paused or cut off from one that is waiting for its disk or the ledger.

Both are slow to acknowledge a frame, but only the second answers an empty request at once. Latency alone cannot tell
them apart: after a stall of the whole cluster, every store has been slow, and a paused one would be waited for as long.
"""

import asyncio
import contextlib
import time
from collections.abc import Iterator

import aiohttp

_CHECK_AFTER_S = 0.1
_SILENT_AFTER_S = 0.5
_ASK_AGAIN_S = 2.0


class Pulses:
    def __init__(self, session: aiohttp.ClientSession) -> None:
        self._session = session
        self._checks: dict[str, asyncio.Task[None]] = {}
        self._unanswered_since: dict[str, float] = {}

    def is_silent(self, url: str) -> bool:
        """Stays true until the store answers, so that no frame is spent on finding out whether it is back."""
        return url in self._unanswered_since and time.monotonic() - self._unanswered_since[url] > _SILENT_AFTER_S

    @contextlib.contextmanager
    def watching(self, url: str) -> Iterator[None]:
        """Goes round a request to a store, and checks its pulse if the request takes a while."""
        timer = asyncio.get_running_loop().call_later(_CHECK_AFTER_S, self.check, url)
        try:
            yield
            self._unanswered_since.pop(url, None)
        finally:
            timer.cancel()

    async def close(self) -> None:
        for check in self._checks.values():
            check.cancel()
        await asyncio.gather(*self._checks.values(), return_exceptions=True)

    def check(self, url: str) -> None:
        """In the background. It also leaves a connection open."""
        self._unanswered_since.setdefault(url, time.monotonic())
        if url not in self._checks or self._checks[url].done():
            self._checks[url] = asyncio.create_task(self._check(url))

    async def _check(self, url: str) -> None:
        while url in self._unanswered_since:
            with contextlib.suppress(TimeoutError):
                # Any answer will do. So will a refused connection, which costs a frame no time.
                with contextlib.suppress(aiohttp.ClientError):
                    async with asyncio.timeout(_ASK_AGAIN_S), self._session.head(f"{url}/v1/"):
                        pass
                self._unanswered_since.pop(url, None)
