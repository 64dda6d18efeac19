"""Asking whichever endpoint answers."""

import functools
import itertools
import math
import ssl
import time
from collections import deque
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import NamedTuple
from urllib.parse import urljoin

from slicefarm.blobs.protocol import ALSO_AT_HEADER
from slicefarm.client.retries import Retrier, pause_s
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.hedging import Hedger
from slicefarm.net.paths import Paths
from slicefarm.net.pool import Answer, Pool, server_and_path

_FIRST_SILENCE_S = 1.0
_LONGEST_SILENCE_S = 8.0
_MOST_REDIRECTS = 10
_NO_TOKEN = {"Authorization": ""}
"""A link needs none, and its store could do far more with it."""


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

    def __init__(self, pool: Pool, urls: Sequence[str], retrier: Retrier, beside: "Endpoints | None" = None) -> None:
        """With the empty URL, paths are whole links. It moves on together with the one that it is `beside`."""
        self._pool, self._retrier = pool, retrier
        self._urls: deque[str] = beside._urls if beside else deque(url.rstrip("/") for url in urls)
        """The current one is first."""
        self._silence_s = _FIRST_SILENCE_S
        self._outage: _Outage | None = None
        self._retry_at = 0.0
        self._sized = Hedger(paths := Paths(), _FIRST_SILENCE_S, first_guess_bytes_per_s=None)
        self._unsized = Hedger(paths, math.inf, first_guess_bytes_per_s=None)

    async def ask(
        self,
        method: str,
        path: str,
        held_s: float = 0.0,
        data: bytes = b"",
        headers: Mapping[str, str] = {},
        follow: bool = True,
        size_bytes: int = 0,
    ) -> Answer:
        """`held_s` is how long the request allows the endpoint to hold back its answer.

        With the answer's rough size, another store that has it is asked too once the first is late.
        """
        silences, unverified, attempts = 0, set[str](), itertools.count()

        async def attempt() -> Answer:
            nonlocal silences
            if next(attempts) >= len(self._urls):
                self._spend_a_retry()
            url = self._urls[0]
            silence_s = min(self._silence_s * 2 ** (silences // len(self._urls)), _LONGEST_SILENCE_S)
            due, answer = time.monotonic() + held_s, None
            exchange = functools.partial(self._pool.exchange, method, body=data, silence_s=silence_s)
            try:
                fields = headers if url else {**headers, **_NO_TOKEN}
                answer = await exchange(*server_and_path(asked := url + path), headers=fields, held_s=held_s)
                for _ in range(_MOST_REDIRECTS * follow):
                    if answer.status == 307:
                        store, link = server_and_path(urljoin(asked, answer.headers["Location"]))
                        stores = [store, *answer.headers.get(ALSO_AT_HEADER, "").split()]
                        get = functools.partial(exchange, path=link, headers={**headers, **_NO_TOKEN})
                        store, answer = await self._ask_holders(stores, get, size_bytes)
                        asked = store + link
                if follow or answer.status != 307:
                    answer.checked(asked)
                self._outage, self._silence_s = None, max(_FIRST_SILENCE_S, 3 * (answer.began_at - due))
                return answer
            except Problem as problem:
                silences += isinstance(problem.__cause__, TimeoutError)
                if not answer and isinstance(problem.__cause__, ssl.SSLCertVerificationError):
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

    async def _ask_holders(
        self, stores: list[str], get: Callable[[str], Awaitable[Answer]], size_bytes: int
    ) -> tuple[str, Answer]:
        """The leader cannot see that only this reader's way to a store is bad, nor all that keeps one from serving."""

        async def attempt(store: str) -> Answer:
            answer = await get(store)
            return answer.checked(store) if answer.status == 503 else answer

        hedger = self._sized if size_bytes else self._unsized
        in_turn = sorted(dict.fromkeys(stores), key=hedger.suspects)
        return (await hedger.ask(in_turn, attempt, size_bytes, patience_s=0)).popitem()

    def _spend_a_retry(self) -> None:
        """Unless another request has only just retried. Then this one fails as the last did, without being sent."""
        if self._outage:
            if (now := time.monotonic()) < self._retry_at:
                raise unavailable(self._outage.detail) from self._outage.cause
            self._retry_at = now + pause_s(now - self._outage.began_at) / 2

    def _leave(self, url: str, problem: Problem) -> None:
        began_at = self._outage.began_at if self._outage else time.monotonic()
        self._outage = _Outage(began_at, problem.detail, problem.__cause__)
        if url == self._urls[0]:  # Otherwise another request has moved on already.
            self._urls.rotate(-1)
