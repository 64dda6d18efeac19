"""Getting a frame to some store, whichever of them are dead, paused or slow."""

import asyncio
from collections import Counter
from collections.abc import Sequence

import aiohttp

from slicefarm.client.patience import Patience
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.calls import exchange
from slicefarm.net.hedging import Hedger

_ATTEMPT_TIMEOUT_S = 30.0
_SLOWEST_BYTES_PER_S = 1e6


class Ingest:
    def __init__(self, session: aiohttp.ClientSession, patience: Patience) -> None:
        self._session, self._patience = session, patience
        self._hedger = Hedger()
        self._under_way: Counter[str] = Counter()
        self._last_turn: Counter[str] = Counter()
        self._turns = 0

    async def put(self, urls: Sequence[str], path: str, body: memoryview) -> None:
        grace_s = 3 * self._hedger.patience_s(len(body))

        async def attempt() -> None:
            nonlocal grace_s
            try:
                await self._offer(self._best_first(urls), path, body, grace_s)
            except TimeoutError as error:
                grace_s *= 2
                raise unavailable("Some stores cannot take the frame yet, and the others are silent.") from error

        await self._patience.persist(attempt)

    def _best_first(self, urls: Sequence[str]) -> list[str]:
        """The least busy store that has not let us down lately. Stores that are equally busy take turns."""
        order = sorted(urls, key=lambda url: (self._hedger.suspects(url), self._under_way[url], self._last_turn[url]))
        self._turns += 1
        self._last_turn[order[0]] = self._turns
        return order

    async def _offer(self, urls: list[str], path: str, body: memoryview, grace_s: float) -> None:
        """Goes through the stores once.

        A store that answered 503 may be ready a moment later, and a paused one never will be. So the round ends
        `grace_s` after the latest 503, rather than when the last silent store times out.
        """
        timeout_s = _ATTEMPT_TIMEOUT_S + len(body) / _SLOWEST_BYTES_PER_S

        async def put_to(url: str) -> None:
            try:
                async with exchange(self._session, "PUT", url.rstrip("/") + path, timeout_s, data=body) as response:
                    await response.read()
            except Problem:
                if not end_of_round.expired():
                    end_of_round.reschedule(asyncio.get_running_loop().time() + grace_s)
                raise

        self._under_way[urls[0]] += 1
        try:
            async with asyncio.timeout(None) as end_of_round:
                await self._hedger.ask(urls, put_to, len(body))
        finally:
            self._under_way[urls[0]] -= 1
