"""Getting a frame to some store, whichever of them are dead, paused or slow."""

import math
import time
from collections.abc import Mapping, Sequence

import aiohttp

from slicefarm.client.patience import Patience
from slicefarm.client.pulse import Pulses
from slicefarm.net.calls import exchange
from slicefarm.net.hedging import Hedger

_ATTEMPT_TIMEOUT_S = 30.0
_SLOWEST_BYTES_PER_S = 1e6
_CONNECTIONS_LAST_S = 60.0


class Ingest:
    def __init__(self, session: aiohttp.ClientSession, patience: Patience) -> None:
        self._session, self._patience = session, patience
        self._pulses = Pulses(session)
        self._hedger = Hedger(is_down=self._pulses.is_silent)
        self._last_put_at = -math.inf

    async def put(self, urls: Sequence[str], path: str, body: memoryview, headers: Mapping[str, str]) -> None:
        idle_s, self._last_put_at = time.monotonic() - self._last_put_at, time.monotonic()
        for url in urls if idle_s > _CONNECTIONS_LAST_S else ():
            if url.startswith("https:"):  # So that only this frame waits for a handshake.
                self._pulses.check(url)
        await self._patience.persist(lambda: self._offer(urls, path, body, headers))

    async def close(self) -> None:
        await self._pulses.close()

    async def _offer(self, urls: Sequence[str], path: str, body: memoryview, headers: Mapping[str, str]) -> None:
        timeout_s = _ATTEMPT_TIMEOUT_S + len(body) / _SLOWEST_BYTES_PER_S

        async def put_to(url: str) -> None:
            with self._pulses.watching(url):
                async with exchange(
                    self._session, "PUT", url + path, timeout_s, data=body, headers=headers
                ) as response:
                    await response.read()

        await self._hedger.ask(self._hedger.best_first(urls), put_to, len(body))
