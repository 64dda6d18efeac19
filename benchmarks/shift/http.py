"""Plain HTTP, as a script that follows docs/http.md has it: on a 503 or no answer, the next address is tried."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any, NamedTuple

import aiohttp
import msgspec

from slicefarm.client.access import load_access

_SILENCE_S = 2.0
"""A request is given up after this long. That doubles with each round of the addresses."""


class Answer(NamedTuple):
    status: int
    body: bytes

    def json(self) -> Any:
        return msgspec.json.decode(self.body)


class Http:
    def __init__(self, session: aiohttp.ClientSession, endpoints: list[str]) -> None:
        self._session, self._endpoints = session, endpoints
        self._silent_at: dict[str, float] = {}

    async def ask(
        self,
        method: str,
        path: str,
        urls: list[str] | None = None,
        body: Any = None,
        held_s: float = 0,
        failed: Callable[[], object] = lambda: None,
    ) -> Answer:
        """It is tried until it is answered. `failed` is called for each other try."""
        recently = time.monotonic() - _SILENCE_S
        urls = sorted(urls or self._endpoints, key=lambda url: self._silent_at.get(url, 0) > recently)
        for tries, url in enumerate(itertools.cycle(urls)):
            try:
                async with (
                    asyncio.timeout(held_s + _SILENCE_S * 2 ** min(4, tries // len(urls))),
                    self._session.request(method, f"{url}/v1/{path}", data=body) as reply,
                ):
                    if reply.status != 503:
                        return Answer(reply.status, await reply.read())
            except (TimeoutError, aiohttp.ClientError):
                self._silent_at[url] = time.monotonic()
            failed()
            await asyncio.sleep(0.05)
        raise AssertionError


@contextlib.asynccontextmanager
async def connected(cluster: Path) -> AsyncIterator[Http]:
    access = load_access(cluster)
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0),
        headers={"Authorization": f"Bearer {access.token}"},
        timeout=aiohttp.ClientTimeout(),
    ) as session:
        yield Http(session, list(access.endpoints))


async def sleep_until(unix_s: float) -> None:
    if (left_s := unix_s - time.time()) > 0:
        await asyncio.sleep(left_s)
