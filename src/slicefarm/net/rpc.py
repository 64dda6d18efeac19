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
from typing import Any, TypeVar

import aiohttp
import msgspec
from aiohttp import web

from slicefarm.model.errors import Problem, invalid
from slicefarm.net.calls import pool_of
from slicefarm.net.connections import Bytes, Connection
from slicefarm.net.front import Request, Streamed
from slicefarm.net.pool import no_answer
from slicefarm.net.server import decode, require_still_in_force
from slicefarm.net.websocket import WebSocket, agreeing_to_switch, asking_to_switch

T = TypeVar("T")
log = logging.getLogger(__name__)
Answerer = Callable[[str, msgspec.Raw], Awaitable[object]]
"""Gets a call's path and its message, still encoded."""

RPC_PATH = "/rpc"
"""Its last part is also the name under which `model.roles` grants these calls."""
_NUMBER_BYTES = 8
_SUMMONS = b"\xff" * _NUMBER_BYTES
"""No call has this number."""
_MAX_CALL_BYTES, _USUAL_CALL_BYTES = 16_000_000, 500_000
_OPEN_WITHIN_S, _READING_S = 2.0, 0.01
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


class Audience(set[WebSocket]):
    """The callers that a server can summon."""

    def summon(self) -> None:
        for websocket in self:
            websocket.send(_SUMMONS)


async def serve_rpc(request: web.Request, answer: Answerer, audience: Audience | None = None) -> web.StreamResponse:
    """Answers calls until the caller leaves."""
    assert isinstance(request, Request)
    replying: dict[bytes, asyncio.Task[None]] = {}

    async def reply(number: bytes, encoded: Bytes) -> None:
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
        websocket.send(number + answered)

    if not (agreeing := agreeing_to_switch(request.headers)):
        raise invalid("Nodes call each other over a WebSocket. Does a proxy pass none on?")
    await (response := Streamed(status=101, headers=agreeing)).prepare(request)
    response.force_close()
    with contextlib.ExitStack() as stack:
        websocket = stack.enter_context(_ending_when_cut_off(request.connection, False, _IDLE_S, _MAX_CALL_BYTES))
        if audience is not None:
            audience.add(websocket)
            stack.callback(audience.remove, websocket)
        async with asyncio.TaskGroup() as tasks:
            with contextlib.suppress(ConnectionError):
                while True:
                    number, call = _numbered(await websocket.receive())
                    if call:
                        replying[number] = tasks.create_task(reply(number, call))
                    elif unwanted := replying.pop(number, None):
                        unwanted.cancel()
            for unwanted in replying.values():
                unwanted.cancel()
    return response


class RpcConnection:
    """To one peer. It connects when it is needed, and again after a failure or after no answer for `silence_s`."""

    def __init__(self, session: aiohttp.ClientSession, url: str, silence_s: float | None = None) -> None:
        self._session, self._url, self._silence_s = session, url, silence_s
        self._numbers = itertools.count()
        self.on_summons: Callable[[], None] = lambda: None
        self._unsent: dict[bytes, bytes] = {}
        """The calls that wait for the connection."""
        self._waiting: dict[bytes, asyncio.Future[Bytes | Problem | None]] = {}
        self._websocket: WebSocket | None = None
        self._carrier: asyncio.Task[None] | None = None

    async def call(self, path: str, message: object, answer: type[T], timeout_s: float) -> T:
        """Raises the server's `Problem`, or a 503 if no answer came within `timeout_s`."""
        if not self._carrier or self._carrier.done():
            self._carrier = asyncio.create_task(self._carry())
        number = next(self._numbers).to_bytes(_NUMBER_BYTES)
        self._unsent[number] = _encode((path, message))
        outcome = self._waiting[number] = (loop := asyncio.get_running_loop()).create_future()
        self._send_unsent()
        timer, encoded = loop.call_later(timeout_s, self._time_out, number, loop.time() + timeout_s), None
        try:
            encoded = await outcome
        finally:
            timer.cancel()
            del self._waiting[number]
            if not self._unsent.pop(number, None) and encoded is None and self._websocket:
                self._websocket.send(number)
        if encoded is None:
            raise no_answer(self._url, error := TimeoutError()) from error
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
        cause = no_answer(self._url, ConnectionResetError("the connection was closed"))
        try:
            if self._session.closed:  # A call may outlive its node's shutdown by a moment.
                return
            connection = await pool_of(self._session).switch(self._url, RPC_PATH, asking_to_switch(), _OPEN_WITHIN_S)
            with _ending_when_cut_off(connection, True, self._silence_s) as self._websocket:
                self._send_unsent()
                while True:
                    self._settle(*_numbered(await self._websocket.receive()))
        except Problem as problem:
            cause = problem
        except OSError:
            pass
        finally:
            self._websocket = None
            self._unsent.clear()
            for number in self._waiting:
                self._settle(number, type(cause)(cause.status, cause.code, cause.detail))

    def _time_out(self, number: bytes, due_s: float) -> None:
        """If this process was held up, the answer may have come in time, and be unread."""
        if (loop := asyncio.get_running_loop()).time() > due_s + _READING_S:
            loop.call_later(_READING_S, self._settle, number, None)
        else:
            self._settle(number, None)

    def _send_unsent(self) -> None:
        if self._websocket:
            for number, call in self._unsent.items():
                self._websocket.send(number + call)
            self._unsent.clear()

    def _settle(self, number: bytes, reply: Bytes | Problem | None) -> None:
        if number == _SUMMONS:
            self.on_summons()
        elif (outcome := self._waiting.get(number)) and not outcome.done():
            outcome.set_result(reply)


def _numbered(message: Bytes) -> tuple[bytes, Bytes]:
    return bytes(message[:_NUMBER_BYTES]), message[_NUMBER_BYTES:]


def _ending_when_cut_off(connection: Connection, *manner: Any) -> contextlib.AbstractContextManager[WebSocket]:
    if not connection.transport.is_closing():  # The peer may have left already.
        connection.transport.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNACKNOWLEDGED_MS)
    return contextlib.closing(WebSocket(connection, *manner))
