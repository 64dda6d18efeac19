"""A node's session. aiohttp opens its WebSockets, and its pool makes every other request."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import aiohttp
import msgspec
from yarl import URL

from slicefarm.model.config import ClusterConfig
from slicefarm.model.credentials import Credentials, RoleKey
from slicefarm.model.errors import unavailable
from slicefarm.net.pool import Answer, Pool, server_and_path
from slicefarm.net.tls import authorities, trusting

T = TypeVar("T")

NODE_MARK = "slicefarm-node"
"""It is in the first bytes that a node sends: among the protocols that it offers for TLS, or else as its user agent."""
_SEND_BUFFER_BYTES = 1 << 19
"""Behind the link, a connection may have little in flight, since heartbeats wait in the link's queue behind it."""


class NewestFirst(aiohttp.BaseConnector):
    """aiohttp lets idle connections take turns, so under steady traffic its pool keeps its peak size for ever."""

    def _release(self, key: Any, protocol: Any, *, should_close: bool = False) -> None:
        super()._release(key, protocol, should_close=should_close)
        if (idle := self._conns.get(key)) and idle[-1][0] is protocol:
            idle.rotate()


class _WithPool(aiohttp.TCPConnector):
    pool: Pool

    async def close(self, *, abort_ssl: bool = False) -> None:
        await self.pool.aclose()
        await super().close(abort_ssl=abort_ssl)


class _NodePool(Pool):
    async def exchange(self, method: str, server: str, *arguments: Any, **waits: Any) -> Answer:
        """A peer that refuses this node counts as down. Passed on, its 401 would blame a client's token."""
        if (answer := await super().exchange(method, server, *arguments, **waits)).status == 401:
            raise unavailable(f"{server} goes by another secret. Write every node's file from the same one.")
        return answer


def pool_of(session: aiohttp.ClientSession) -> Pool:
    """It has the session's tokens and authorities. It closes with the session."""
    return cast(_WithPool, session.connector).pool


def node_session(config: ClusterConfig, behind_link: bool = False) -> aiohttp.ClientSession:
    """For one node to call others, each with the token for it. Whoever has the secret calls as a coordinator."""
    key = RoleKey(config.keys.role_key) if config.keys else Credentials(config.secret).of("coordinator")
    tokens = {
        (url.host, url.port): key.token_for(node.role, node.host)
        for node in config.nodes
        for url in map(URL, (node.url, config.relays.get(node.url, node.url)))
    }

    def token_for(server: str) -> str:
        return tokens.get(((url := URL(server)).host, url.port), "")

    return _session(token_for, authorities(config), _SEND_BUFFER_BYTES if behind_link else None, _NodePool)


def open_session(token: str, authority: str | None = None) -> aiohttp.ClientSession:
    return _session(lambda _: token, authority, None, Pool)


def _session(
    token_for: Callable[[str], str], authority: str | None, send_bytes: int | None, pool: type[Pool]
) -> aiohttp.ClientSession:
    async def identify(request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType) -> aiohttp.ClientResponse:
        if token := token_for(str(request.url)):
            request.headers["Authorization"] = f"Bearer {token}"
        return await send(request)

    context = trusting(authority, NODE_MARK) if authority else None
    connector = _WithPool(limit=0, ssl=context or True)
    connector.pool, headers = pool(token_for, context, send_bytes), {"User-Agent": NODE_MARK}
    return aiohttp.ClientSession(connector=connector, read_bufsize=1 << 20, middlewares=[identify], headers=headers)


async def call(session: aiohttp.ClientSession, url: str, message: object, answer: type[T], timeout_s: float) -> T:
    """Posts a message to another node and decodes its answer. Raises its `Problem`, or a 503 after `timeout_s`."""
    body, headers = msgspec.msgpack.encode(message), {"User-Agent": NODE_MARK}
    answered = await pool_of(session).exchange(
        "POST", *server_and_path(url), body, headers, timeout_s=timeout_s, silence_s=timeout_s
    )
    return msgspec.msgpack.decode(answered.checked(url).body, type=answer)
