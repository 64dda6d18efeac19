"""Any number of calls at once over one WebSocket, each with a number that its answer repeats.

With a connection for each call, a slow peer would get a TLS handshake for every waiting call and every retry, just
when it can least afford them. Here giving up on a call sends only its number again, which cancels it at the peer.
"""

import asyncio
import contextlib
import itertools
import socket
from typing import TypeVar

import aiohttp
from aiohttp import web

from slicefarm.model.errors import Problem
from slicefarm.net import websockets
from slicefarm.net.loops import run_together

T = TypeVar("T")

TRUNK_PATH = "/trunk"
_NUMBER_BYTES = 8
_OPEN_WITHIN_S = 2.0
_UNACKNOWLEDGED_MS = 1500
"""TCP doubles its wait after each loss, so a connection that outlived a partition would stay silent long after it."""


async def serve_trunk(request: web.Request, answer: websockets.Answerer) -> web.StreamResponse:
    replying: dict[bytes, asyncio.Task[None]] = {}

    async def reply(trunk: web.WebSocketResponse, number: bytes, call: bytes) -> None:
        answered = await websockets.reply_to(call, answer)
        del replying[number]
        with contextlib.suppress(ConnectionError):
            await trunk.send_bytes(number + answered)

    async def take(trunk: web.WebSocketResponse, message: bytes) -> None:
        number, call = message[:_NUMBER_BYTES], message[_NUMBER_BYTES:]
        if call:
            replying[number] = tasks.create_task(reply(trunk, number, call))
        elif unwanted := replying.pop(number, None):
            unwanted.cancel()

    _end_when_cut_off(request.get_extra_info("socket"))
    async with asyncio.TaskGroup() as tasks:
        response = await websockets.serve(request, take)
        for unwanted in replying.values():
            unwanted.cancel()
    return response


class Trunk:
    """To one peer. It connects when it is needed, and again after a failure."""

    def __init__(self, session: aiohttp.ClientSession, url: str) -> None:
        self._session, self._url = session, url
        self._numbers = itertools.count()
        self._unsent: asyncio.Queue[bytes] = asyncio.Queue()
        self._waiting: dict[bytes, asyncio.Future[bytes | Problem]] = {}
        self._carrier: asyncio.Task[None] | None = None

    async def call(self, path: str, message: object, answer: type[T], timeout_s: float) -> T:
        """Raises the server's `Problem`, or a 503 if no answer came within `timeout_s`."""
        if not self._carrier or self._carrier.done():
            self._unsent = asyncio.Queue()
            self._carrier = asyncio.create_task(self._carry())
        number = next(self._numbers).to_bytes(_NUMBER_BYTES)
        self._unsent.put_nowait(number + websockets.encode_call(path, message))
        outcome = self._waiting[number] = asyncio.get_running_loop().create_future()
        try:
            async with asyncio.timeout(timeout_s):
                reply = await outcome
        except TimeoutError as error:
            raise websockets.no_reply(self._url, error) from error
        finally:
            del self._waiting[number]
            if outcome.cancelled():
                self._unsent.put_nowait(number)
        if isinstance(reply, Problem):
            raise reply
        return websockets.read_reply(reply, answer)

    async def aclose(self) -> None:
        if self._carrier:
            self._carrier.cancel()
            await asyncio.wait([self._carrier])

    async def _carry(self) -> None:
        """When it ends, every waiting call fails, so none is ever sent twice."""
        cause: Exception = ConnectionResetError("the connection was closed")
        try:
            async with asyncio.timeout(_OPEN_WITHIN_S):
                trunk = await websockets.dial(self._session, self._url + TRUNK_PATH)
            async with trunk:
                _end_when_cut_off(trunk.get_extra_info("socket"))
                await run_together(self._keep_sending(trunk), self._keep_receiving(trunk))
        except (aiohttp.ClientError, OSError) as error:
            cause = error
        finally:
            for number in self._waiting:
                self._settle(number, websockets.no_reply(self._url, cause))

    async def _keep_sending(self, trunk: aiohttp.ClientWebSocketResponse) -> None:
        while True:
            message = await self._unsent.get()
            if len(message) == _NUMBER_BYTES or message[:_NUMBER_BYTES] in self._waiting:
                await trunk.send_bytes(message)

    async def _keep_receiving(self, trunk: aiohttp.ClientWebSocketResponse) -> None:
        while (frame := await trunk.receive()).type == aiohttp.WSMsgType.BINARY:
            self._settle(frame.data[:_NUMBER_BYTES], frame.data[_NUMBER_BYTES:])

    def _settle(self, number: bytes, reply: bytes | Problem) -> None:
        if (outcome := self._waiting.get(number)) and not outcome.done():
            outcome.set_result(reply)


def _end_when_cut_off(connection: socket.socket | None) -> None:
    if connection:  # None if the peer has already left.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNACKNOWLEDGED_MS)
