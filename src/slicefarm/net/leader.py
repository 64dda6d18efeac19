"""How stores and workers reach whichever coordinator leads."""

import asyncio
import logging
from typing import TypeVar

import aiohttp

from slicefarm.model.config import ClusterConfig, Placement
from slicefarm.model.errors import Problem
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.net.lines import Lines

T = TypeVar("T")
log = logging.getLogger(__name__)

_HEAD_START_BEYOND_HOLD_S = 0.35
_RETRY_AFTER_HOLDS = 0.4
_TIMEOUT_S = 3.0
_COMPLAIN_EVERY = 100


class LeaderLine:
    def __init__(self, session: aiohttp.ClientSession, config: ClusterConfig, seen_from: Placement) -> None:
        self._lines = Lines(session)
        self._urls = [config.url(node, seen_from) for node in config.coordinators]
        self._leader = self._urls[0]
        self.hold_s = HEARTBEAT_S
        """How long the leader may hold an answer. Retries slow down with it, or a crowd's would swamp a coordinator."""

    async def call(self, path: str, message: object, answer: type[T]) -> T:
        """Keeps asking until a coordinator answers. The last leader gets a head start; then all are asked at once.

        That includes the last leader, twice more on other connections. A full link drops packets, and TCP doubles
        its wait after each, so one connection can be silent for longer than a lease.
        """
        attempts: list[asyncio.Task[T]] = []
        try:
            for urls in ([self._leader], self._urls, [self._leader]):
                attempts += [asyncio.create_task(self._keep_asking(url, path, message, answer)) for url in urls]
                head_start_s = self.hold_s + _HEAD_START_BEYOND_HOLD_S
                if (await asyncio.wait(attempts, timeout=head_start_s, return_when=asyncio.FIRST_COMPLETED))[0]:
                    break
            done, _ = await asyncio.wait(attempts, return_when=asyncio.FIRST_COMPLETED)
            return done.pop().result()
        finally:
            for attempt in attempts:
                attempt.cancel()

    async def aclose(self) -> None:
        await self._lines.aclose()

    async def _keep_asking(self, url: str, path: str, message: object, answer: type[T]) -> T:
        failures = 0
        while True:
            try:
                reply = await self._lines.call(url, path, message, answer, _TIMEOUT_S)
            except Problem as problem:
                if problem.status != 503:
                    raise
                failures += 1
                if failures % _COMPLAIN_EVERY == 0:
                    log.warning("Still looking for the leading coordinator. %s", problem)
                await asyncio.sleep(self.hold_s * _RETRY_AFTER_HOLDS)
            else:
                self._leader = url
                return reply
