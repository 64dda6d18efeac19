"""Getting a frame to some store, whichever of them are dead, paused or slow."""

from collections import Counter
from collections.abc import Sequence

import aiohttp

from slicefarm.client.patience import Patience
from slicefarm.client.pulse import Pulses
from slicefarm.net.calls import exchange
from slicefarm.net.hedging import Hedger

_ATTEMPT_TIMEOUT_S = 30.0
_SLOWEST_BYTES_PER_S = 1e6


class Ingest:
    def __init__(self, session: aiohttp.ClientSession, patience: Patience) -> None:
        self._session, self._patience = session, patience
        self._pulses = Pulses(session)
        self._hedger = Hedger(is_down=self._pulses.is_silent)
        self._under_way: Counter[str] = Counter()
        self._last_turn: Counter[str] = Counter()
        self._turns = 0

    async def put(self, urls: Sequence[str], path: str, body: memoryview) -> None:
        await self._patience.persist(lambda: self._offer(self._best_first(urls), path, body))

    async def close(self) -> None:
        await self._pulses.close()

    def _best_first(self, urls: Sequence[str]) -> list[str]:
        """The least busy store that has not let us down lately. Stores that are equally busy take turns.

        Each sender has its own order of turns. With one order, all senders would hit the same store at the same time.
        """
        order = self._hedger.shuffled(urls)
        order.sort(key=lambda url: (self._hedger.suspects(url), self._under_way[url], self._last_turn[url]))
        self._turns += 1
        self._last_turn[order[0]] = self._turns
        return order

    async def _offer(self, urls: list[str], path: str, body: memoryview) -> None:
        timeout_s = _ATTEMPT_TIMEOUT_S + len(body) / _SLOWEST_BYTES_PER_S

        async def put_to(url: str) -> None:
            with self._pulses.watching(url):
                async with exchange(self._session, "PUT", url + path, timeout_s, data=body) as response:
                    await response.read()

        self._under_way[urls[0]] += 1
        try:
            await self._hedger.ask(urls, put_to, len(body))
        finally:
            self._under_way[urls[0]] -= 1
