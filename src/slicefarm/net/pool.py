"""Calling stores, on connections that are kept for the next request."""

import asyncio
import contextlib
import functools
import socket
import ssl
from collections import defaultdict
from collections.abc import Callable, Mapping
from urllib.parse import urlsplit

import httptools
import msgspec

from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.connections import PROCESSING, Bytes, Connection, Connections

KEEP_IDLE_S = 30.0
SILENCE_S = 5.0
_MOST_CHUNKED_BYTES = 1 << 20
"""Only a proxy's answers come in chunks."""


class Pool:
    def __init__(
        self,
        token_for: Callable[[str], str],
        context: ssl.SSLContext | None = None,
        send_buffer_bytes: int | None = None,
        dial: Callable[[], socket.socket] | None = None,
    ) -> None:
        """`token_for` takes a server's URL. `context` defaults to the system's. `dial` takes the place of TCP."""
        self._token_for, self._context, self._send_buffer_bytes, self._dial = (
            token_for,
            context,
            send_buffer_bytes,
            dial,
        )
        self._connections = Connections(self._close_idle)
        self._idle = defaultdict[str, list[Connection]](list)
        self._common_head = functools.lru_cache(maxsize=4096)(self._make_common_head)

    async def request(
        self,
        method: str,
        server: str,
        path: str,
        body: Bytes = b"",
        headers: Mapping[str, str] = {},
        *,
        timeout_s: float,
        silence_s: float = SILENCE_S,
        awaits_turn: bool = False,
    ) -> Bytes:
        """The answer's body. Raises the server's `Problem`, or a 503 after `timeout_s`, or `silence_s` of silence.

        With `awaits_turn`, the body is sent and `timeout_s` begins only once the server asks for it.
        """
        prefix, common = self._common_head(server)
        lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        lines += "Expect: 100-continue\r\n" * awaits_turn
        head = f"{method} {prefix}{path} HTTP/1.1\r\n{common}{lines}Content-Length: {len(body)}\r\n\r\n".encode()
        connection = None
        try:
            connection = self._reused(server) or await self._connect(server, silence_s)
            connection.allow(silence_s)
            if awaits_turn:
                await connection.send(head)
                answer, head = await _read_answer(connection, until=100), b""
            async with asyncio.timeout(timeout_s):
                if not awaits_turn or answer.status == 100:
                    with contextlib.suppress(ConnectionError):  # It may have answered before it hung up.
                        await connection.send(head, body)
                    answer = await _read_answer(connection)
                if method == "HEAD":
                    content: Bytes = b""
                elif b"transfer-encoding" in answer:
                    content = await connection.read_chunks(_MOST_CHUNKED_BYTES)
                else:
                    content = await connection.read_exactly(int(answer.get(b"content-length", 0)))
            if answer.keeps_alive and b"content-length" in answer:
                connection.allow(KEEP_IDLE_S)
                self._idle[server].append(connection)
                connection = None
        except (OSError, httptools.HttpParserError, Problem) as error:
            raise no_answer(server + path, error) from error
        finally:
            if connection:
                connection.transport.abort()
        if answer.status >= 300 and method != "HEAD":
            raise problem_in(server + path, answer.status, answer.get(b"content-type", b"").decode("latin-1"), content)
        return content

    async def aclose(self) -> None:
        await self._connections.aclose()

    def _make_common_head(self, server: str) -> tuple[str, str]:
        url, token = urlsplit(server), self._token_for(server)
        return url.path, f"Host: {url.netloc}\r\nAuthorization: Bearer {token}\r\nConnection: {PROCESSING}\r\n"

    def _reused(self, server: str) -> Connection | None:
        """The newest, so that a pool shrinks again after a peak."""
        while idle := self._idle[server]:
            if not (connection := idle.pop()).transport.is_closing():
                return connection
        return None

    async def _connect(self, server: str, timeout_s: float) -> Connection:
        loop, url, connection = asyncio.get_running_loop(), urlsplit(server), Connection(self._connections)
        if self._dial:
            await connection.connect(loop.create_unix_connection(lambda: connection, sock=self._dial()))
            return connection
        context = (self._context or True) if url.scheme == "https" else None
        async with asyncio.timeout(timeout_s):
            port = url.port or (443 if context else 80)
            await connection.connect(loop.create_connection(lambda: connection, url.hostname or "", port, ssl=context))
        if self._send_buffer_bytes and not connection.transport.is_closing():
            opened = connection.transport.get_extra_info("socket")
            opened.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, self._send_buffer_bytes)
        return connection

    def _close_idle(self) -> None:
        for idle in self._idle.values():
            while idle and idle[0].silent_s > KEEP_IDLE_S:
                idle.pop(0).transport.abort()


class _Answer(dict[bytes, bytes]):
    """Its headers, in lower case."""

    def __init__(self, head: bytes) -> None:
        (parser := httptools.HttpResponseParser(self)).feed_data(head)
        self.status, self.keeps_alive = parser.get_status_code(), self.get(b"connection", b"").lower() != b"close"

    def on_header(self, name: bytes, value: bytes) -> None:
        self[name.lower()] = value


_parsed = functools.lru_cache(maxsize=64)(_Answer)


async def _read_answer(connection: Connection, until: int = 200) -> _Answer:
    """Passes over interim answers, but for `until`."""
    while (answer := _parsed(bytes(await connection.read_head()))).status < 200 and answer.status != until:
        pass
    return answer


def no_answer(peer: object, cause: Exception) -> Problem:
    return unavailable(f"No answer from {peer}: {str(cause) or type(cause).__name__}")


def problem_in(url: object, status: int, content_type: str, content: Bytes) -> Problem:
    if not content_type.startswith("application/problem+json"):
        return unavailable(f"{url} answered {status}.")
    document = msgspec.json.decode(content)
    extra = {key: value for key, value in document.items() if key not in ("title", "status", "code", "detail")}
    return Problem(status, document["code"], document["detail"], extra)
