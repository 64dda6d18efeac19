"""Calling HTTP: one session type, and every failure as a `Problem`."""

import contextlib
import socket
from collections.abc import AsyncIterator
from typing import Any, TypeVar

import aiohttp
import msgspec
from yarl import URL

from slicefarm.model.config import ClusterConfig
from slicefarm.model.credentials import Credentials, RoleKey
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.tls import TLS_PIECE_BYTES, authorities, trusting

T = TypeVar("T")

KEEP_IDLE_S = 30.0
NODE_MARK = "slicefarm-node"
"""It is in the first bytes that a node sends: among the protocols that it offers for TLS, or else as its user agent."""
_PIECE_BYTES = 1 << 20
_SEND_BUFFER_BYTES = 1 << 19


class NewestFirst(aiohttp.TCPConnector):
    """aiohttp lets idle connections take turns, so under steady traffic a pool would keep its peak size for ever."""

    def _release(self, key: Any, protocol: Any, *, should_close: bool = False) -> None:
        super()._release(key, protocol, should_close=should_close)
        if (idle := self._conns.get(key)) and idle[-1][0] is protocol:
            idle.rotate()


def node_session(config: ClusterConfig, behind_link: bool = False) -> aiohttp.ClientSession:
    """For one node to call others, each with the token for it. Whoever has the secret calls as a coordinator."""
    key = RoleKey(config.keys.role_key) if config.keys else Credentials(config.secret).of("coordinator")
    tokens = {
        (url.host, url.port): key.token_for(node.role, node.host)
        for node in config.nodes
        for url in map(URL, (node.url, config.relays.get(node.url, node.url)))
    }

    async def identify(request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType) -> aiohttp.ClientResponse:
        if token := tokens.get((request.url.host, request.url.port)):
            request.headers.setdefault("Authorization", f"Bearer {token}")  # A standby passes on its client's own.
        return await send(request)

    return _session(
        behind_link, authorities(config), NODE_MARK, middlewares=[identify], headers={"User-Agent": NODE_MARK}
    )


def open_session(token: str, behind_link: bool = False, authority: str | None = None) -> aiohttp.ClientSession:
    return _session(behind_link, authority, headers={"Authorization": f"Bearer {token}"})


def _session(behind_link: bool, authority: str | None, *protocols: str, **options: Any) -> aiohttp.ClientSession:
    """Behind the link, each connection may have little in flight: heartbeats wait in the link's queue behind it.

    `authority` is the PEM text of those that vouch for the servers. It defaults to the system's.
    """
    verifying = trusting(authority, *protocols) if authority else True

    def open_socket(address: aiohttp.AddrInfoType) -> socket.socket:
        opened = socket.socket(*address[:3])
        if behind_link:
            opened.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BUFFER_BYTES)
        return opened

    return aiohttp.ClientSession(
        connector=NewestFirst(limit=0, keepalive_timeout=KEEP_IDLE_S, socket_factory=open_socket, ssl=verifying),
        read_bufsize=1 << 20,
        **options,
    )


@contextlib.asynccontextmanager
async def exchange(
    session: aiohttp.ClientSession, method: str, url: str | URL, timeout_s: float, **options: Any
) -> AsyncIterator[aiohttp.ClientResponse]:
    """One request. Raises the server's `Problem`, or a 503 if no whole answer came within `timeout_s`."""
    piece_bytes = TLS_PIECE_BYTES if str(url).startswith("https:") else _PIECE_BYTES
    if isinstance(body := options.get("data"), bytes | bytearray | memoryview) and len(body) > piece_bytes:
        options["data"] = pieces(memoryview(body), piece_bytes)
        options["headers"] = {**options.get("headers", {}), "Content-Length": str(len(body))}
    try:
        async with session.request(method, url, timeout=aiohttp.ClientTimeout(timeout_s), **options) as response:
            if response.status >= 400:
                raise await _problem(response)
            yield response
    except (aiohttp.ClientError, TimeoutError) as error:
        raise no_answer(url, error) from error


def no_answer(peer: str | URL, cause: Exception) -> Problem:
    return unavailable(f"No answer from {peer}: {str(cause) or type(cause).__name__}")


async def call(session: aiohttp.ClientSession, url: str, message: object, answer: type[T], timeout_s: float) -> T:
    """Posts a message to another node and decodes its answer."""
    async with exchange(session, "POST", url, timeout_s, data=msgspec.msgpack.encode(message)) as response:
        return msgspec.msgpack.decode(await response.read(), type=answer)


async def pieces(body: memoryview, piece_bytes: int) -> AsyncIterator[memoryview]:
    """A large body goes in pieces, without copies, so that a cancelled request stops using the network."""
    for start in range(0, len(body), piece_bytes):
        yield body[start : start + piece_bytes]


async def _problem(response: aiohttp.ClientResponse) -> Problem:
    if response.content_type != "application/problem+json":
        return unavailable(f"{response.url} answered {response.status} {response.reason}.")
    if response.method == "HEAD":  # The document is left out.
        return Problem(response.status, "refused", f"{response.url} answered {response.status} {response.reason}.")
    document = await response.json(content_type=None)
    extra = {key: value for key, value in document.items() if key not in ("title", "status", "code", "detail")}
    return Problem(response.status, document["code"], document["detail"], extra)
