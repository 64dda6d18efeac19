"""Calls between nodes: any number at once over one WebSocket, each with a number that its answer repeats.

That costs a busy server far less than an HTTP request each. With a connection for each call, a slow peer would also get
a TLS handshake for every retry, just when it can least afford them. Here giving up on a call sends only its number
again, which cancels it at the peer.
"""

import asyncio
import contextlib
import itertools
import logging
import socket
from collections.abc import Awaitable, Callable
from typing import TypeVar

import aiohttp
import msgspec
from aiohttp import web

from slicefarm.model.errors import Problem
from slicefarm.net.handshake import IncompatibleError
from slicefarm.net.loops import run_together
from slicefarm.net.pool import no_answer
from slicefarm.net.server import decode, require_still_in_force

T = TypeVar("T")
log = logging.getLogger(__name__)
Answerer = Callable[[str, msgspec.Raw], Awaitable[object]]
"""Gets a call's path and its message, still encoded."""

RPC_PATH = "/rpc"
"""Its last part is also the name under which `model.roles` grants these calls."""
_NUMBER_BYTES = 8
_MAX_CALL_BYTES, _USUAL_CALL_BYTES = 16_000_000, 500_000
_OPEN_WITHIN_S = 2.0
_UNACKNOWLEDGED_MS = 1500
"""TCP doubles its wait after each loss, so a connection that outlived a partition would stay silent long after it."""
_IDLE_S = 600.0
"""Then the caller's machine is taken to have gone without a word."""

_encode = msgspec.msgpack.Encoder().encode


class _Call(msgspec.Struct, array_like=True):
    path: str
    message: msgspec.Raw


class _Reply(msgspec.Struct, array_like=True):
    message: msgspec.Raw
    refusal: tuple[int, str, str] | None = None


def take_call(waiting: list[T]) -> list[T]:
    """Takes the oldest of these, but no more than one call should carry and its server decode in one step."""
    sizes = itertools.accumulate(len(_encode(item)) for item in waiting)
    count = max(1, sum(1 for _ in itertools.takewhile(lambda size: size <= _USUAL_CALL_BYTES, sizes)))
    taken, waiting[:count] = waiting[:count], []
    return taken


async def serve_rpc(request: web.Request, answer: Answerer) -> web.StreamResponse:
    """Answers calls until the caller leaves."""
    websocket = web.WebSocketResponse(compress=False, max_msg_size=_MAX_CALL_BYTES)
    replying: dict[bytes, asyncio.Task[None]] = {}

    async def reply(number: bytes, encoded: bytes) -> None:
        try:
            await require_still_in_force(request)
            call = decode(encoded, _Call)
            answered = _encode((await answer(call.path, call.message), None))
        except Problem as problem:
            answered = _encode((None, (problem.status, problem.code, problem.detail)))
        except Exception as error:  # It would close the connection, and so fail the caller's other calls too.
            log.exception("A node's call failed.")
            answered = _encode((None, (503, "unavailable", f"The call failed there: {error!r:.300}")))
        replying.pop(number, None)
        with contextlib.suppress(ConnectionError):
            await websocket.send_bytes(number + answered)

    _end_when_cut_off(request.get_extra_info("socket"))
    try:
        await websocket.prepare(request)
    except ConnectionError:  # The caller gave up while it waited to be let in.
        return web.Response(status=503)
    now, renew_at = asyncio.get_running_loop().time, 0.0
    async with asyncio.TaskGroup() as tasks:
        with contextlib.suppress(TimeoutError, ConnectionError):
            async with asyncio.timeout(_IDLE_S) as silence:
                while (frame := await websocket.receive()).type == aiohttp.WSMsgType.BINARY:
                    if now() > renew_at:  # A new timer for every call would cost a crowd's server 5%.
                        renew_at = now() + _IDLE_S / 10
                        silence.reschedule(renew_at + _IDLE_S)
                    number, call = frame.data[:_NUMBER_BYTES], frame.data[_NUMBER_BYTES:]
                    if call:
                        replying[number] = tasks.create_task(reply(number, call))
                    elif unwanted := replying.pop(number, None):
                        unwanted.cancel()
        for unwanted in replying.values():
            unwanted.cancel()
    return websocket


class RpcConnection:
    """To one peer. It connects when it is needed, and again after a failure or after no answer for `silence_s`."""

    def __init__(self, session: aiohttp.ClientSession, url: str, silence_s: float | None = None) -> None:
        self._session, self._url, self._silence_s = session, url, silence_s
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
        self._unsent.put_nowait(number + _encode((path, message)))
        outcome = self._waiting[number] = asyncio.get_running_loop().create_future()
        try:
            async with asyncio.timeout(timeout_s):
                encoded = await outcome
        except TimeoutError as error:
            raise no_answer(self._url, error) from error
        finally:
            del self._waiting[number]
            if outcome.cancelled():
                self._unsent.put_nowait(number)
        if isinstance(encoded, Problem):
            raise encoded
        if (reply := decode(encoded, _Reply)).refusal:
            raise Problem(*reply.refusal)
        return decode(reply.message, answer)

    async def aclose(self) -> None:
        if self._carrier:
            self._carrier.cancel()
            await asyncio.wait([self._carrier])

    async def _carry(self) -> None:
        """When it ends, every waiting call fails, so none is ever sent twice."""
        cause: Exception = ConnectionResetError("the connection was closed")
        try:
            if self._session.closed:  # A call may outlive its node's shutdown by a moment.
                raise cause
            async with asyncio.timeout(_OPEN_WITHIN_S):
                # A peer that is given up on is not waited for.
                timeout = aiohttp.ClientWSTimeout(ws_receive=self._silence_s, ws_close=0)
                websocket = await self._session.ws_connect(self._url + RPC_PATH, max_msg_size=0, timeout=timeout)
            async with websocket:
                _end_when_cut_off(websocket.get_extra_info("socket"))
                await run_together(self._keep_sending(websocket), self._keep_receiving(websocket))
        except (aiohttp.ClientError, OSError, IncompatibleError) as error:
            cause = error
        finally:
            for number in self._waiting:
                self._settle(number, self._problem(cause))

    async def _keep_sending(self, websocket: aiohttp.ClientWebSocketResponse) -> None:
        while True:
            message = await self._unsent.get()
            if len(message) == _NUMBER_BYTES or message[:_NUMBER_BYTES] in self._waiting:
                await websocket.send_bytes(message)

    async def _keep_receiving(self, websocket: aiohttp.ClientWebSocketResponse) -> None:
        while (frame := await websocket.receive()).type == aiohttp.WSMsgType.BINARY:
            self._settle(frame.data[:_NUMBER_BYTES], frame.data[_NUMBER_BYTES:])

    def _settle(self, number: bytes, reply: bytes | Problem) -> None:
        if (outcome := self._waiting.get(number)) and not outcome.done():
            outcome.set_result(reply)

    def _problem(self, cause: Exception) -> Problem:
        if isinstance(cause, IncompatibleError):
            return IncompatibleError(*cause.args)
        if isinstance(cause, aiohttp.WSServerHandshakeError) and cause.status == 401:
            detail = f"{self._url} goes by another secret. Write every node's file from the same one."
            return Problem(401, "unauthorized", detail)
        return no_answer(self._url, cause)


def _end_when_cut_off(connection: socket.socket | None) -> None:
    if connection:  # None if the peer has already left.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNACKNOWLEDGED_MS)
