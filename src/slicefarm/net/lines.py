"""Small calls between nodes over WebSockets, which cost a busy server far less than an HTTP request each.

A line carries one call at a time, like a kept-alive HTTP connection, and one that was given up on is closed. So a late
answer can never be taken for the next call's.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Awaitable, Callable
from typing import TypeVar

import aiohttp
import msgspec
from aiohttp import web

from slicefarm.model.errors import Problem, invalid, unavailable

T = TypeVar("T")
_Line = aiohttp.ClientWebSocketResponse

LINE_PATH = "/line"
_IDLE_S = 600.0
"""Then the caller's machine is taken to have gone without a word."""
_MOST_IDLE_LINES = 4
_MAX_CALL_BYTES = 16_000_000


class _Call(msgspec.Struct, array_like=True):
    path: str
    message: msgspec.Raw


class _Answer(msgspec.Struct, array_like=True):
    message: msgspec.Raw
    refusal: tuple[int, str, str] | None = None


_encode = msgspec.msgpack.Encoder().encode


async def serve_line(
    request: web.Request, answer: Callable[[str, msgspec.Raw], Awaitable[object]]
) -> web.StreamResponse:
    """`answer` gets each call's path and its message, still encoded."""
    line = web.WebSocketResponse(compress=False, max_msg_size=_MAX_CALL_BYTES)
    try:
        await line.prepare(request)
    except ConnectionError:  # The caller gave up while it waited to be let in.
        return web.Response(status=503)
    now, renew_at = asyncio.get_running_loop().time, 0.0
    with contextlib.suppress(TimeoutError, ConnectionError):
        async with asyncio.timeout(_IDLE_S) as silence:
            while (frame := await line.receive()).type == aiohttp.WSMsgType.BINARY:
                if now() > renew_at:  # A new timer for every call would cost a crowd's server 5%.
                    renew_at = now() + _IDLE_S / 10
                    silence.reschedule(renew_at + _IDLE_S)
                reply: tuple[object, tuple[int, str, str] | None]
                try:
                    call = decode(frame.data, _Call)
                    reply = await answer(call.path, call.message), None
                except Problem as problem:
                    reply = None, (problem.status, problem.code, problem.detail)
                await line.send_bytes(_encode(reply))
    return line


def decode(message: bytes | msgspec.Raw, kind: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(message, type=kind)
    except msgspec.DecodeError as error:
        raise invalid(f"The message is not valid: {error}.") from error


class Lines:
    def __init__(self, session: aiohttp.ClientSession) -> None:
        self._session = session
        self._idle: dict[str, deque[_Line]] = {}
        """By server. They take turns, so that none is closed for silence while the server is in use."""

    async def call(self, url: str, path: str, message: object, answer: type[T], timeout_s: float) -> T:
        """Raises the server's `Problem`, or a 503 if no answer came within `timeout_s`."""
        try:
            async with asyncio.timeout(timeout_s):
                reply = await self._exchange(url, _encode((path, message)))
        except (aiohttp.ClientError, OSError) as error:
            if isinstance(error, aiohttp.WSServerHandshakeError) and error.status == 401:
                raise Problem(401, "unauthorized", f"{url} has another secret in its configuration.") from error
            raise unavailable(f"No answer from {url}: {str(error) or type(error).__name__}") from error
        if reply.refusal:
            raise Problem(*reply.refusal)
        return decode(reply.message, answer)

    async def aclose(self) -> None:
        while self._idle:
            for line in self._idle.popitem()[1]:
                await line.close()

    async def _exchange(self, url: str, call: bytes) -> _Answer:
        line = await self._take(url)
        try:
            await line.send_bytes(call)
            if (frame := await line.receive()).type != aiohttp.WSMsgType.BINARY:
                raise ConnectionResetError("the line was closed")
        except BaseException as error:
            # If the server closed one, it has probably restarted, and the others are no use either.
            for useless in [
                line,
                *(self._idle.pop(url, ()) if isinstance(error, OSError | aiohttp.ClientError) else ()),
            ]:
                await useless.close()
            raise
        if len(idle := self._idle.setdefault(url, deque())) < _MOST_IDLE_LINES:
            idle.append(line)
        else:
            await line.close()
        return decode(frame.data, _Answer)

    async def _take(self, url: str) -> _Line:
        if url not in self._idle:  # With a spare, or every worker would open one just when its scan ends.
            spare = await self._open(url)
            self._idle.setdefault(url, deque()).append(spare)
        elif self._idle[url]:
            return self._idle[url].popleft()
        return await self._open(url)

    async def _open(self, url: str) -> _Line:
        timeout = aiohttp.ClientWSTimeout(ws_close=0)  # A peer that is given up on is not waited for.
        return await self._session.ws_connect(url + LINE_PATH, max_msg_size=0, timeout=timeout)
