"""Calling nodes, on connections that are kept for the next request."""

import asyncio
import contextlib
import functools
import math
import os
import re
import socket
import time
from collections import defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit, urlunsplit

import httptools
import msgspec
from multidict import CIMultiDict

from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.connections import (
    IDLE_S,
    PROCESSING,
    RECEIVING_HEADER,
    Body,
    Bytes,
    Connection,
    Connections,
    size_of,
)
from slicefarm.net.hedging import ON_UPLOAD

KEEP_IDLE_S = 30.0
SILENCE_S = 5.0
_DIAL_S = 0.02
_MOST_CHUNKED_BYTES = 2 << 30
"""Only a proxy's answers come in chunks."""


@dataclass(frozen=True, slots=True)
class Answer:
    status: int
    headers: Mapping[str, str]
    body: Bytes
    began_at: float
    """When its head came."""

    def checked(self, url: str) -> "Answer":
        """Raises the server's `Problem`."""
        if self.status < 300:
            return self
        if not self.headers.get("Content-Type", "").startswith("application/problem+json"):
            raise unavailable(f"{_shown(url)} answered {self.status}.")
        document = msgspec.json.decode(self.body)
        extra = {key: value for key, value in document.items() if key not in ("title", "status", "code", "detail")}
        raise Problem(self.status, document["code"], document["detail"], extra)


class Pool:
    def __init__(
        self,
        token_for: Callable[[str], str],
        authority: str | None = None,
        send_buffer_bytes: int | None = None,
        dial: Callable[[str], socket.socket | None] = lambda _: None,
        protocol: str = "",
        most_idle: float = math.inf,
    ) -> None:
        """`token_for` takes a server's URL. `authority` defaults to the system's. `dial` may stand in for TCP.

        The `protocol` is offered in the TLS handshake. It keeps `most_idle` connections to each server.
        """
        self._trust, self._send_buffer_bytes, self._dial = (authority, protocol), send_buffer_bytes, dial
        self._about = functools.lru_cache(maxsize=4096)(lambda url: (urlsplit(url), f"Bearer {token_for(url)}"))
        self._connections = Connections(on_sweep=self._close_idle)
        self._idle, self._most_idle = defaultdict[str, list[Connection]](list), most_idle
        self.dialling: asyncio.Semaphore | None = None
        """If set, only so many connections are begun at a time. A burst of handshakes would hold up all other work."""

    async def request(
        self, method: str, server: str, path: str, body: Body = b"", headers: Mapping[str, str] = {}, **waits: Any
    ) -> Bytes:
        """The body of a store's answer, or else its `Problem`. A store that is at work on it is not silent."""
        answer = await self.exchange(method, server, path, body, {"Connection": PROCESSING, **headers}, **waits)
        return answer.checked(server + path).body

    async def exchange(
        self,
        method: str,
        server: str,
        path: str,
        body: Body = b"",
        headers: Mapping[str, str] = {},
        *,
        timeout_s: float | None = None,
        silence_s: float = SILENCE_S,
        held_s: float = 0,
        awaits_turn: bool = False,
        may_trickle: bool = False,
        times_body: bool = True,
    ) -> Answer:
        """Raises a 503 after `timeout_s`, or `silence_s` of silence. Before its head, an answer has `held_s` more.

        With `awaits_turn`, the body is sent and `timeout_s` begins only once the server asks for it. With
        `may_trickle`, it begins anew whenever more of the body has left. Without `times_body`, it ends with the
        answer's head.
        """
        last = "Expect: 100-continue\r\n" * awaits_turn + f"Content-Length: {size_of(body)}\r\n"
        head, connection, flow = self._head(method, server, path, headers, last), None, None
        try:
            connection = self._reused(server) or await self._in_turn(server, held_s + silence_s)
            connection.allow(held_s + silence_s)
            if awaits_turn:
                await connection.send(head)
                answer, head = await _read_head(connection, until=100), b""
            flow = _Flow(connection, timeout_s)
            if not awaits_turn or answer.status == 100:
                connection.on_upload = flow.moved if may_trickle else None
                with contextlib.suppress(ConnectionError):  # It may have answered before it hung up.
                    await connection.send(head, body)
                answer = await _read_head(connection)
            connection.on_upload = None
            began_at, found = time.monotonic(), answer.headers
            connection.allow(silence_s)
            flow.answered_at = began_at
            if flow.timer and not times_body:
                flow.timer.cancel()
            if method == "HEAD":
                content: Bytes = b""
            elif "Transfer-Encoding" in found:
                content, _ = await connection.read_chunks(_MOST_CHUNKED_BYTES)
                if len(content) > _MOST_CHUNKED_BYTES:
                    raise ConnectionError("The answer has no Content-Length, and does not end")
            elif method == "GET" and answer.status == 200 and "Content-Length" not in found:
                raise ConnectionError("The answer has no Content-Length. Does a proxy speak only HTTP/1.0?")
            else:
                content = await connection.read_exactly(int(found.get("Content-Length", 0)))
            if answer.keeps_alive and not connection.is_overdue and len(self._idle[server]) < self._most_idle:
                connection.allow(IDLE_S)
                self._idle[server].append(connection)
                connection = None
        except (OSError, httptools.HttpParserError, Problem) as error:
            problem = no_answer(server + path, error)
            problem.flowed_s = flow.lasted_s() if flow else 0
            raise problem from error
        finally:
            if flow and flow.timer:
                flow.timer.cancel()
            if connection:
                connection.on_upload = None
                connection.transport.reset()
        return Answer(answer.status, found, content, began_at)

    async def switch(self, server: str, path: str, headers: Mapping[str, str], timeout_s: float) -> Connection:
        """A new connection, which has switched to the protocol that the headers ask for. The caller closes it."""
        with contextlib.ExitStack() as on_failure:
            try:
                async with asyncio.timeout(timeout_s):
                    on_failure.callback((connection := await self._connect(server, timeout_s)).transport.abort)
                    await connection.send(self._head("GET", server, path, headers))
                    answer = await _read_head(connection, until=101)
            except (OSError, httptools.HttpParserError, Problem) as error:
                raise no_answer(server, error) from error
            self.check(server, answer.status, answer.headers)
            if answer.status != 101:
                raise no_answer(server, ConnectionError(f"It answered {answer.status}"))
            on_failure.pop_all()
        return connection

    def check(self, server: str, status: int, headers: Mapping[str, str]) -> None:
        """Raises if the answer shows that this server is of no use."""

    async def aclose(self) -> None:
        await self._connections.aclose()

    def _head(self, method: str, server: str, path: str, headers: Mapping[str, str], last: str = "") -> bytes:
        url, authorization = self._about(server)
        fields = {"Authorization": authorization, **headers}
        lines = "".join([f"{name}: {value}\r\n" for name, value in fields.items() if value])
        return f"{method} {url.path}{path} HTTP/1.1\r\nHost: {url.netloc}\r\n{lines}{last}\r\n".encode()

    def _reused(self, server: str) -> Connection | None:
        """The newest, so that a pool shrinks again after a peak."""
        while idle := self._idle[server]:
            if not (connection := idle.pop()).transport.is_closing():
                return connection
        return None

    async def _in_turn(self, server: str, timeout_s: float) -> Connection:
        """By its turn, another request has usually left a connection idle."""
        if self.dialling:
            async with self.dialling:
                if not (connection := self._reused(server)):
                    await asyncio.sleep(_DIAL_S)
            if connection := connection or self._reused(server):
                return connection
        return await self._connect(server, timeout_s)

    async def _connect(self, server: str, timeout_s: float) -> Connection:
        url, connection, context = urlsplit(server), Connection(self._connections), None
        if dialled := self._dial(server):
            await connection.connect(dialled, None)
            return connection
        if url.scheme == "https":
            from slicefarm.net.openssl import calling  # Programs that use no TLS start sooner without it.

            context = calling(*self._trust)
        async with asyncio.timeout(timeout_s):
            plain = await _connected(host := url.hostname or "", url.port or (443 if context else 80))
            if self._send_buffer_bytes:
                plain.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, self._send_buffer_bytes)
            await connection.connect(plain, context, host)
        return connection

    def _close_idle(self) -> None:
        for idle in self._idle.values():
            while idle and idle[0].silent_s > KEEP_IDLE_S:
                idle.pop(0).transport.abort()


async def _connected(host: str, port: int) -> socket.socket:
    """The loop knows how to try a host's addresses, but wraps the socket in a transport."""
    transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, host, port)
    with contextlib.closing(transport):
        return socket.socket(fileno=os.dup(transport.get_extra_info("socket").fileno()))


class _Flow:
    """A request's body and then its answer's, on their way."""

    def __init__(self, connection: Connection, timeout_s: float | None) -> None:
        self._connection, self._timeout_s, self._note_upload = connection, timeout_s or 0, ON_UPLOAD.get()
        self._began_at = self._moved_at = time.monotonic()
        self.answered_at: float | None = None
        self.timer = None if timeout_s is None else asyncio.get_running_loop().call_later(timeout_s, self._expire)

    def moved(self) -> None:
        """More of the request's body has left."""
        self._moved_at = time.monotonic()
        self._note_upload()

    def lasted_s(self) -> float:
        if self.answered_at is None:
            return self._moved_at - self._began_at
        return time.monotonic() - self._connection.silent_s - self.answered_at

    def _expire(self) -> None:
        if (left_s := self._moved_at + self._timeout_s - time.monotonic()) > 0:
            self.timer = asyncio.get_running_loop().call_later(left_s, self._expire)
        else:
            self._connection.is_overdue = True
            self._connection.wake()


class _Head:
    def __init__(self, text: bytes) -> None:
        self.headers = CIMultiDict[str]()
        with contextlib.suppress(httptools.HttpParserUpgrade):
            (parser := httptools.HttpResponseParser(self)).feed_data(text)
        self.status = parser.get_status_code()
        is_delimited = "Content-Length" in self.headers or "Transfer-Encoding" in self.headers or self.status == 204
        self.keeps_alive = is_delimited and self.headers.get("Connection", "").lower() != "close"

    def on_header(self, name: bytes, value: bytes) -> None:
        self.headers[name.decode()] = value.decode(errors="replace")


_parsed = functools.lru_cache(maxsize=64)(_Head)


async def _read_head(connection: Connection, until: int = 200) -> _Head:
    """Passes over interim answers, but for `until`."""
    while (head := _parsed(bytes(await connection.read_head()))).status < 200 and head.status != until:
        if connection.on_upload and RECEIVING_HEADER in head.headers:
            connection.on_upload()
    return head


def server_and_path(url: str) -> tuple[str, str]:
    parts = urlsplit(url)
    return f"{parts.scheme}://{parts.netloc}", urlunsplit(("", "", parts.path or "/", parts.query, ""))


def no_answer(peer: object, cause: Exception) -> Problem:
    return unavailable(f"No answer from {_shown(str(peer))}: {str(cause) or type(cause).__name__}")


def _shown(url: str) -> str:
    """A signed link is as good as its picture, so no message quotes one."""
    return "".join(re.split("(/links/|/looks/)", url, maxsplit=1)[:2])
