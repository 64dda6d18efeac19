"""Asking whichever endpoint answers."""

import functools
import itertools
import math
import ssl
import time
from collections.abc import Mapping, Sequence
from typing import NamedTuple
from urllib.parse import urljoin

from slicefarm.blobs.protocol import ALSO_AT_HEADER
from slicefarm.client.retries import Retrier, pause_s
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.pool import Answer, Pool, server_and_path

_FIRST_SILENCE_S = 1.0
_LONGEST_SILENCE_S = 8.0
_MOST_REDIRECTS = 10
_AVOID_STORE_S = 30.0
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

    def __init__(self, pool: Pool, urls: Sequence[str], retrier: Retrier) -> None:
        """With the empty URL, paths are whole links."""
        self._pool, self._retrier = pool, retrier
        self._urls = [url.rstrip("/") for url in urls]
        self._turns = itertools.cycle(self._urls)
        self._current = next(self._turns)
        self._silence_s = _FIRST_SILENCE_S
        self._outage: _Outage | None = None
        self._retry_at = 0.0
        self._unreached_at: dict[str, float] = {}

    async def ask(
        self,
        method: str,
        path: str,
        held_s: float = 0.0,
        data: bytes = b"",
        headers: Mapping[str, str] = {},
        follow: bool = True,
    ) -> Answer:
        """`held_s` is how long the request allows the endpoint to hold back its answer."""
        silences, unverified, attempts = 0, set[str](), itertools.count()

        async def attempt() -> Answer:
            nonlocal silences
            if next(attempts) >= len(self._urls):
                self._spend_a_retry()
            url = self._current
            silence_s = min(self._silence_s * 2 ** (silences // len(self._urls)), _LONGEST_SILENCE_S)
            due, answer = time.monotonic() + held_s, None
            exchange = functools.partial(self._pool.exchange, method, body=data, silence_s=silence_s)
            try:
                fields = headers if url else {**headers, **_NO_TOKEN}
                answer = await exchange(*server_and_path(asked := url + path), headers=fields, held_s=held_s)
                for _ in range(_MOST_REDIRECTS * follow):
                    if answer.status == 307:
                        store, link = server_and_path(urljoin(asked, answer.headers["Location"]))
                        store = min([store, *answer.headers.get(ALSO_AT_HEADER, "").split()], key=self._distrust)
                        try:
                            asked, answer = store + link, await exchange(store, link, headers={**headers, **_NO_TOKEN})
                            if answer.status == 503:
                                answer.checked(asked)
                        except Problem:
                            self._unreached_at[store] = time.monotonic()
                            raise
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

    def _distrust(self, store: str) -> float:
        """The leader cannot see that only this reader's way to a store is cut, nor all that keeps one from serving."""
        unreached_at = self._unreached_at.get(store, -math.inf)
        return unreached_at if time.monotonic() - unreached_at < _AVOID_STORE_S else -math.inf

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
