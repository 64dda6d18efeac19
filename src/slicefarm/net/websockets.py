"""Calls between nodes as WebSocket messages, which cost a busy server far less than an HTTP request each."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import TypeVar

import aiohttp
import msgspec
from aiohttp import web

from slicefarm.model.errors import Problem
from slicefarm.net.calls import no_answer
from slicefarm.net.server import decode

T = TypeVar("T")
Answerer = Callable[[str, msgspec.Raw], Awaitable[object]]
"""Gets a call's path and its message, still encoded."""

_IDLE_S = 600.0
"""Then the caller's machine is taken to have gone without a word."""
_MAX_CALL_BYTES = 16_000_000


class _Call(msgspec.Struct, array_like=True):
    path: str
    message: msgspec.Raw


class _Reply(msgspec.Struct, array_like=True):
    message: msgspec.Raw
    refusal: tuple[int, str, str] | None = None


_encode = msgspec.msgpack.Encoder().encode


async def serve(
    request: web.Request, take: Callable[[web.WebSocketResponse, bytes], Awaitable[None]]
) -> web.StreamResponse:
    """Hands each message to `take`, until the caller leaves."""
    socket = web.WebSocketResponse(compress=False, max_msg_size=_MAX_CALL_BYTES)
    try:
        await socket.prepare(request)
    except ConnectionError:  # The caller gave up while it waited to be let in.
        return web.Response(status=503)
    now, renew_at = asyncio.get_running_loop().time, 0.0
    with contextlib.suppress(TimeoutError, ConnectionError):
        async with asyncio.timeout(_IDLE_S) as silence:
            while (frame := await socket.receive()).type == aiohttp.WSMsgType.BINARY:
                if now() > renew_at:  # A new timer for every call would cost a crowd's server 5%.
                    renew_at = now() + _IDLE_S / 10
                    silence.reschedule(renew_at + _IDLE_S)
                await take(socket, frame.data)
    return socket


async def reply_to(encoded_call: bytes, answer: Answerer) -> bytes:
    try:
        call = decode(encoded_call, _Call)
        return _encode((await answer(call.path, call.message), None))
    except Problem as problem:
        return _encode((None, (problem.status, problem.code, problem.detail)))


async def dial(session: aiohttp.ClientSession, url: str) -> aiohttp.ClientWebSocketResponse:
    timeout = aiohttp.ClientWSTimeout(ws_close=0)  # A peer that is given up on is not waited for.
    return await session.ws_connect(url, max_msg_size=0, timeout=timeout)


def encode_call(path: str, message: object) -> bytes:
    return _encode((path, message))


def read_reply(encoded_reply: bytes, answer: type[T]) -> T:
    """Raises the server's `Problem`."""
    reply = decode(encoded_reply, _Reply)
    if reply.refusal:
        raise Problem(*reply.refusal)
    return decode(reply.message, answer)


def no_reply(url: str, cause: Exception) -> Problem:
    if isinstance(cause, aiohttp.WSServerHandshakeError) and cause.status == 401:
        return Problem(401, "unauthorized", f"{url} goes by another secret. Write every node's file from the same one.")
    return no_answer(url, cause)
