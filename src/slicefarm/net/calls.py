"""A node's session, whose pool makes its requests."""

from collections.abc import Callable, Mapping
from typing import Any, TypeVar, cast, get_args

import aiohttp
import msgspec
from yarl import URL

from slicefarm.model.config import ClusterConfig
from slicefarm.model.credentials import Credentials, RoleKey
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.nodes import Node, Placement
from slicefarm.model.roles import GREETING
from slicefarm.net.connections import Body, Connection
from slicefarm.net.handshake import VERSION_HEADER, Handshake, Offer, offer_in
from slicefarm.net.pool import Answer, Pool, server_and_path
from slicefarm.net.tls import authorities

T = TypeVar("T")

NODE_MARK = "slicefarm-node"
"""It is in the first bytes that a node sends: among the protocols that it offers for TLS, or else as its user agent."""
_SEND_BUFFER_BYTES = 1 << 19
"""Behind the link, a connection may have little in flight, since heartbeats wait in the link's queue behind it."""
_OTHER_SECRET = "{} goes by another secret. Write every node's file from the same one."


class _NodePool(Pool):
    """It shakes hands with every request."""

    def __init__(self, name_of: Callable[[str], str] | None, *arguments: Any, **options: Any) -> None:
        """Without `name_of`, the peers need not be nodes, and their answers are not checked."""
        super().__init__(*arguments, **options)
        self.handshake, self._name_of = Handshake(), name_of

    async def exchange(
        self, method: str, server: str, path: str, body: Body = b"", headers: Mapping[str, str] = {}, **waits: Any
    ) -> Answer:
        """A peer that refuses this node counts as down. Passed on, its 401 would blame a client's token."""
        headers = {VERSION_HEADER: self.handshake.header, **headers}
        if (answer := await super().exchange(method, server, path, body, headers, **waits)).status == 401:
            raise unavailable(_OTHER_SECRET.format(server))
        self.check(server, answer.status, answer.headers)
        return answer

    async def switch(self, server: str, path: str, headers: Mapping[str, str], timeout_s: float) -> Connection:
        own = {"User-Agent": NODE_MARK, VERSION_HEADER: self.handshake.header}
        return await super().switch(server, path, {**own, **headers}, timeout_s)

    def check(self, server: str, status: int, headers: Mapping[str, str]) -> None:
        """An answer without the header shows an earlier release, unless it is a proxy's, or a refusal at the door."""
        if (name_of := self._name_of) and (VERSION_HEADER in headers or status < 400 or status in (403, 404)):
            self.handshake.check(headers.get(VERSION_HEADER), lambda: name_of(server))
        if status == 401:
            raise Problem(401, "unauthorized", _OTHER_SECRET.format(server))


class _WithPool(aiohttp.TCPConnector):
    pool: _NodePool

    async def close(self, *, abort_ssl: bool = False) -> None:
        await self.pool.aclose()
        await super().close(abort_ssl=abort_ssl)


def pool_of(session: aiohttp.ClientSession) -> Pool:
    """It has the session's tokens and authorities. It closes with the session."""
    return cast(_WithPool, session.connector).pool


def handshake_of(session: aiohttp.ClientSession) -> Handshake:
    return cast(_WithPool, session.connector).pool.handshake


def node_session(config: ClusterConfig, behind_link: bool = False) -> aiohttp.ClientSession:
    """For one node to call others, each with the token for it. Whoever has the secret calls as a coordinator."""
    key = RoleKey(config.keys.role_key) if config.keys else Credentials(config.secret).of("coordinator")
    nodes: dict[tuple[str | None, int | None], Node] = {}

    def node_at(server: str) -> Node | None:
        if (address := ((url := URL(server)).host, url.port)) not in nodes:  # It may have joined since.
            known = (*config.stores, *config.nodes)  # A rebuild also asks the stores that have left.
            urls = ((URL(config.url(node, side)), node) for node in known for side in get_args(Placement))
            nodes.update({(url.host, url.port): node for url, node in urls})
        return nodes.get(address)

    def token_for(server: str) -> str:
        return key.token_for(node.role, node.host) if (node := node_at(server)) else ""

    def name_of(server: str) -> str:
        return node.name if (node := node_at(server)) else server

    return _session(token_for, authorities(config), _SEND_BUFFER_BYTES if behind_link else None, name_of)


def open_session(token: str, authority: str | None = None) -> aiohttp.ClientSession:
    return _session(lambda _: token, authority, None, None)


def _session(
    token_for: Callable[[str], str], authority: str | None, send_bytes: int | None, name_of: Callable[[str], str] | None
) -> aiohttp.ClientSession:
    connector = _WithPool()
    connector.pool = _NodePool(name_of, token_for, authority, send_bytes, protocol=NODE_MARK)
    return aiohttp.ClientSession(connector=connector)


async def greet(session: aiohttp.ClientSession, server: str, timeout_s: float) -> Offer:
    """Shakes hands with a node that listens, and asks nothing else of it."""
    answer = await pool_of(session).exchange(
        "POST", server, GREETING, b"", {"User-Agent": NODE_MARK}, timeout_s=timeout_s, silence_s=timeout_s
    )
    return offer_in(answer.checked(server).headers.get(VERSION_HEADER))


async def call(session: aiohttp.ClientSession, url: str, message: object, answer: type[T], timeout_s: float) -> T:
    """Posts a message to another node and decodes its answer. Raises its `Problem`, or a 503 after `timeout_s`."""
    body, headers = msgspec.msgpack.encode(message), {"User-Agent": NODE_MARK}
    answered = await pool_of(session).exchange(
        "POST", *server_and_path(url), body, headers, timeout_s=timeout_s, silence_s=timeout_s
    )
    return msgspec.msgpack.decode(answered.checked(url).body, type=answer)
