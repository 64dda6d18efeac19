"""Asking whichever endpoint answers."""

import asyncio
import itertools
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import aiohttp
from yarl import URL

from slicefarm.client.patience import Patience
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.calls import exchange

_FIRST_SILENCE_S = 1.0
_LONGEST_SILENCE_S = 8.0
_LONGEST_ANSWER_S = 3600.0


@dataclass(frozen=True)
class Answer:
    status: int
    headers: Mapping[str, str]
    pieces: list[bytes]
    """As they came, so that a large body can be joined in another thread."""

    @property
    def body(self) -> bytes:
        return b"".join(self.pieces)


class Endpoints:
    """Stays with the endpoint that last worked, and moves on when it answers 503 or falls silent.

    Only silence counts, so a large slice may take as long as its bytes keep coming. A request that has met silence
    everywhere allows twice as much on its next round, so that a cluster that is merely slow still gets to answer.
    """

    def __init__(self, session: aiohttp.ClientSession, urls: Sequence[str], patience: Patience) -> None:
        self._session, self._patience = session, patience
        self._urls = [url.rstrip("/") for url in urls]
        self._turns = itertools.cycle(self._urls)
        self._current = next(self._turns)

    async def ask(self, method: str, path: str, held_s: float = 0.0, **options: Any) -> Answer:
        """`held_s` is how long the request allows the endpoint to hold back its answer."""
        silences, unverified = 0, set[str]()

        async def attempt() -> Answer:
            nonlocal silences
            url = self._current
            silence_s = min(_FIRST_SILENCE_S * 2 ** (silences // len(self._urls)), _LONGEST_SILENCE_S)
            try:
                return await self._listen(method, url + path, held_s, silence_s, options)
            except TimeoutError as error:
                silences += 1
                self._leave(url)
                raise unavailable(f"No answer from {url} for {held_s + silence_s:g} s.") from error
            except Problem as problem:
                if _fails_verification(url, problem):
                    unverified.add(url)
                if unverified == set(self._urls):  # Waiting would not help.
                    advice = "The authority in cluster.json is missing or another cluster's, or a host is misnamed."
                    raise Problem(502, "unverified", f"No endpoint could be verified. {advice} {problem}") from problem
                if problem.status == 503:
                    self._leave(url)
                raise

        return await self._patience.persist(attempt)

    def _leave(self, url: str) -> None:
        if url == self._current:  # Otherwise another request has moved on already.
            self._current = next(self._turns)

    async def _listen(self, method: str, url: str, held_s: float, silence_s: float, options: dict[str, Any]) -> Answer:
        loop, pieces = asyncio.get_running_loop(), []
        async with (
            asyncio.timeout(held_s + silence_s) as silence,
            exchange(self._session, method, url, _LONGEST_ANSWER_S, **options) as response,
        ):
            silence.reschedule(loop.time() + silence_s)
            async for piece in response.content.iter_any():
                pieces.append(piece)
                silence.reschedule(loop.time() + silence_s)
            return Answer(response.status, response.headers, pieces)


def _fails_verification(url: str, problem: Problem) -> bool:
    """The endpoint itself, rather than a store that it redirected to."""
    error, endpoint = problem.__cause__, URL(url)
    if not isinstance(error, aiohttp.ClientConnectorCertificateError):
        return False
    return (error.host, error.port) == (endpoint.raw_host, endpoint.port)
