"""Asking whichever endpoint answers."""

import asyncio
import itertools
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import aiohttp
from yarl import URL

from slicefarm.client.retries import Retrier, pause_s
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


class _Outage(NamedTuple):
    began_at: float
    detail: str
    cause: BaseException | None


class Endpoints:
    """Stays with the endpoint that last worked, and moves on when it answers 503 or falls silent.

    Only silence counts, so a large slice may take as long as its bytes keep coming. A request that has met silence
    everywhere allows twice as much on its next round, so that a cluster that is merely slow still gets to answer.
    Later requests allow three times as long as the last answer took, since giving up costs the server a new connection.

    While nothing is answered, all of a client's requests together may retry only twice as often as a single one.
    """

    def __init__(self, session: aiohttp.ClientSession, urls: Sequence[str], retrier: Retrier) -> None:
        self._session, self._retrier = session, retrier
        self._urls = [url.rstrip("/") for url in urls]
        self._turns = itertools.cycle(self._urls)
        self._current = next(self._turns)
        self._silence_s = _FIRST_SILENCE_S
        self._outage: _Outage | None = None
        self._retry_at = 0.0

    async def ask(self, method: str, path: str, held_s: float = 0.0, **options: Any) -> Answer:
        """`held_s` is how long the request allows the endpoint to hold back its answer."""
        silences, unverified, attempts = 0, set[str](), itertools.count()

        async def attempt() -> Answer:
            nonlocal silences
            if next(attempts) >= len(self._urls):
                self._spend_a_retry()
            url = self._current
            silence_s = min(self._silence_s * 2 ** (silences // len(self._urls)), _LONGEST_SILENCE_S)
            try:
                return await self._listen(method, url + path, held_s, silence_s, options)
            except TimeoutError as error:
                silences += 1
                self._leave(url, silence := unavailable(f"No answer from {url} for {held_s + silence_s:g} s."))
                raise silence from error
            except Problem as problem:
                if _fails_verification(url, problem):
                    unverified.add(url)
                if unverified == set(self._urls):  # Waiting would not help.
                    advice = "The authority in cluster.json is missing or another cluster's, or a host is misnamed."
                    raise Problem(502, "unverified", f"No endpoint could be verified. {advice} {problem}") from problem
                if problem.status == 503:
                    self._leave(url, problem)
                else:
                    self._outage = None
                raise

        return await self._retrier.persist(attempt)

    def _spend_a_retry(self) -> None:
        """Unless another request has only just retried. Then this one fails as the last did, without being sent."""
        if self._outage:
            if (now := time.monotonic()) < self._retry_at:
                raise unavailable(self._outage.detail) from self._outage.cause
            self._retry_at = now + pause_s(now - self._outage.began_at) / 2

    def _leave(self, url: str, problem: Problem) -> None:
        began_at = self._outage.began_at if self._outage else time.monotonic()
        self._outage = _Outage(began_at, problem.detail, problem.__cause__)
        if url == self._current:  # Otherwise another request has moved on already.
            self._current = next(self._turns)

    async def _listen(self, method: str, url: str, held_s: float, silence_s: float, options: dict[str, Any]) -> Answer:
        loop, pieces, due = asyncio.get_running_loop(), [], time.monotonic() + held_s
        async with (
            asyncio.timeout(held_s + silence_s) as silence,
            exchange(self._session, method, url, _LONGEST_ANSWER_S, **options) as response,
        ):
            self._outage, self._silence_s = None, max(_FIRST_SILENCE_S, 3 * (time.monotonic() - due))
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
