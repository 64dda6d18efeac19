"""Calling HTTP: one session type, and every failure as a `Problem`."""

import contextlib
from collections.abc import AsyncIterator, Callable
from typing import Any, TypeVar, cast

import aiohttp
import msgspec
from yarl import URL

from slicefarm.model.config import ClusterConfig
from slicefarm.model.credentials import Credentials, RoleKey
from slicefarm.model.errors import Problem
from slicefarm.net.pool import KEEP_IDLE_S, Pool, no_answer, problem_in
from slicefarm.net.tls import authorities, trusting

T = TypeVar("T")

NODE_MARK = "slicefarm-node"
"""It is in the first bytes that a node sends: among the protocols that it offers for TLS, or else as its user agent."""
_SEND_BUFFER_BYTES = 1 << 19


class NewestFirst(aiohttp.TCPConnector):
    """aiohttp lets idle connections take turns, so under steady traffic a pool would keep its peak size for ever."""

    def _release(self, key: Any, protocol: Any, *, should_close: bool = False) -> None:
        super()._release(key, protocol, should_close=should_close)
        if (idle := self._conns.get(key)) and idle[-1][0] is protocol:
            idle.rotate()


class _WithPool(NewestFirst):
    pool: Pool

    async def close(self, *, abort_ssl: bool = False) -> None:
        await self.pool.aclose()
        await super().close(abort_ssl=abort_ssl)


def pool_of(session: aiohttp.ClientSession) -> Pool:
    """For calling stores with the session's tokens and authorities. It closes with the session."""
    return cast(_WithPool, session.connector).pool


def node_session(config: ClusterConfig, behind_link: bool = False) -> aiohttp.ClientSession:
    """For one node to call others, each with the token for it. Whoever has the secret calls as a coordinator."""
    key = RoleKey(config.keys.role_key) if config.keys else Credentials(config.secret).of("coordinator")
    tokens = {
        (url.host, url.port): key.token_for(node.role, node.host)
        for node in config.nodes
        for url in map(URL, (node.url, config.relays.get(node.url, node.url)))
    }

    def token_for(url: str | URL) -> str:
        return tokens.get(((url := URL(url)).host, url.port), "")

    async def identify(request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType) -> aiohttp.ClientResponse:
        if token := token_for(request.url):
            request.headers.setdefault("Authorization", f"Bearer {token}")  # A standby passes on its client's own.
        return await send(request)

    options: dict[str, Any] = {"middlewares": [identify], "headers": {"User-Agent": NODE_MARK}}
    return _session(token_for, behind_link, authorities(config), NODE_MARK, **options)


def open_session(token: str, behind_link: bool = False, authority: str | None = None) -> aiohttp.ClientSession:
    return _session(lambda _: token, behind_link, authority, headers={"Authorization": f"Bearer {token}"})


def _session(
    token_for: Callable[[str], str], behind_link: bool, authority: str | None, *protocols: str, **options: Any
) -> aiohttp.ClientSession:
    """Behind the link, each connection may have little in flight: heartbeats wait in the link's queue behind it.

    `authority` is the PEM text of those that vouch for the servers. It defaults to the system's.
    """
    context = trusting(authority, *protocols) if authority else None
    connector = _WithPool(limit=0, keepalive_timeout=KEEP_IDLE_S, ssl=context or True)
    connector.pool = Pool(token_for, context, _SEND_BUFFER_BYTES if behind_link else None)
    return aiohttp.ClientSession(connector=connector, read_bufsize=1 << 20, **options)


@contextlib.asynccontextmanager
async def exchange(
    session: aiohttp.ClientSession, method: str, url: str | URL, timeout_s: float, **options: Any
) -> AsyncIterator[aiohttp.ClientResponse]:
    """One request. Raises the server's `Problem`, or a 503 if no whole answer came within `timeout_s`."""
    try:
        async with session.request(method, url, timeout=aiohttp.ClientTimeout(timeout_s), **options) as response:
            if response.status >= 400:
                raise await _problem(response)
            yield response
    except (aiohttp.ClientError, TimeoutError) as error:
        raise no_answer(url, error) from error


async def call(session: aiohttp.ClientSession, url: str, message: object, answer: type[T], timeout_s: float) -> T:
    """Posts a message to another node and decodes its answer."""
    async with exchange(session, "POST", url, timeout_s, data=msgspec.msgpack.encode(message)) as response:
        return msgspec.msgpack.decode(await response.read(), type=answer)


async def pieces(body: memoryview, piece_bytes: int) -> AsyncIterator[memoryview]:
    """A large body goes in pieces, without copies, so that a cancelled request stops using the network."""
    for start in range(0, len(body), piece_bytes):
        yield body[start : start + piece_bytes]


async def _problem(response: aiohttp.ClientResponse) -> Problem:
    if response.method == "HEAD" and response.content_type == "application/problem+json":  # The document is left out.
        return Problem(response.status, "refused", f"{response.url} answered {response.status} {response.reason}.")
    return problem_in(response.url, response.status, response.content_type, await response.read())
