import asyncio
import contextlib
import functools
import time

import aiohttp
import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from slicefarm.model.errors import Problem, invalid
from slicefarm.net.calls import open_session
from slicefarm.net.rpc import RPC_PATH, RpcConnection, serve_rpc, take_call
from slicefarm.net.server import decode
from tests.net.listener import Listener


@pytest.fixture(autouse=True)
def _patient_kernel(monkeypatch):
    """Its timer goes by the real clock, and would end a full connection whenever this process is held up."""
    monkeypatch.setattr("slicefarm.net.rpc._UNACKNOWLEDGED_MS", 60_000)


class Echo:
    """Answers `/now` at once, and `/held` once `release` is set."""

    def __init__(self):
        self.heard, self.transports = [], []
        self.holding, self.release, self.admit = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self.cancelled = asyncio.Event()
        self.admit.set()

    async def answer(self, path, message):
        self.heard.append(word := decode(message, str))
        if path == "/refuse":
            raise invalid("No.")
        if path == "/bug":
            raise KeyError(word)
        if path == "/held":
            self.holding.set()
            try:
                await self.release.wait()
            except asyncio.CancelledError:
                self.cancelled.set()
                raise
        return word

    async def serve(self, request):
        self.transports.append(request.transport)
        await self.admit.wait()
        return await serve_rpc(request, self.answer)


@contextlib.asynccontextmanager
async def connection_to(handler):
    async with (
        Listener(web.get(RPC_PATH, handler)) as server,
        open_session("token") as session,
        contextlib.aclosing(RpcConnection(session, server.url)) as connection,
    ):
        yield connection


async def test_calls_overtake_each_other_on_one_connection_and_get_their_own_answers():
    echo, words = Echo(), [str(number) * number for number in range(200)]
    async with connection_to(echo.serve) as connection:
        held = asyncio.gather(*(connection.call("/held", word, str, 30) for word in words))
        await echo.holding.wait()
        assert await connection.call("/now", "large" * 1_000_000, str, 30) == "large" * 1_000_000
        with pytest.raises(Problem, match=r"No\.") as raised:
            await connection.call("/refuse", "", str, 30)
        echo.release.set()
        assert (await held, raised.value.status, len(echo.transports)) == (words, 422, 1)


async def test_a_call_that_is_given_up_on_is_cancelled_at_the_peer_and_costs_no_connection():
    echo = Echo()
    async with connection_to(echo.serve) as connection:
        await connection.call("/now", "first", str, 30)
        with pytest.raises(Problem) as raised:
            await connection.call("/held", "late", str, 0.05)
        await asyncio.wait_for(echo.cancelled.wait(), 30)
        assert await connection.call("/now", "next", str, 30) == "next"
        assert (raised.value.status, len(echo.transports)) == (503, 1)


async def test_an_answer_that_came_while_the_caller_was_held_up_is_not_too_late():
    async def answer_and_hold_up(*_):
        time.sleep(0.3)
        return "in time"

    async with connection_to(functools.partial(serve_rpc, answer=answer_and_hold_up)) as connection:
        await connection.call("/now", "", str, 30)
        assert await connection.call("/now", "", str, 0.2) == "in time"


async def test_a_call_that_is_never_answered_does_not_keep_an_idle_connection_open(monkeypatch):
    monkeypatch.setattr("slicefarm.net.rpc._IDLE_S", 0.5)
    async with connection_to(Echo().serve) as connection:
        with pytest.raises(Problem, match="closed"):
            await connection.call("/held", "for ever", str, 30)


async def test_connecting_outlasts_the_call_that_began_it_and_that_call_is_never_sent(monkeypatch):
    monkeypatch.setattr("slicefarm.net.rpc._OPEN_WITHIN_S", 30)
    echo = Echo()
    echo.admit.clear()
    async with connection_to(echo.serve) as connection:
        with pytest.raises(Problem):
            await connection.call("/now", "abandoned", str, 0.05)
        echo.admit.set()
        await connection.call("/now", "wanted", str, 30)
    assert (echo.heard, len(echo.transports)) == (["wanted"], 1)


async def test_a_broken_connection_fails_its_calls_and_the_next_call_opens_another():
    echo = Echo()
    async with connection_to(echo.serve) as connection:
        held = asyncio.create_task(connection.call("/held", "lost", str, 3600))
        await echo.holding.wait()
        echo.transports[0].abort()
        with pytest.raises(Problem, match="No answer"):
            await held
        await connection.call("/now", "again", str, 30)
    assert echo.heard == ["lost", "again"]


async def test_a_wrong_secret_is_not_taken_for_an_outage():
    async def refuse(_):
        return web.Response(status=401)

    async with connection_to(refuse) as connection:
        with pytest.raises(Problem, match="another secret"):
            await connection.call("/now", "", str, 30)


async def test_an_error_in_one_call_costs_no_other_its_answer():
    async with connection_to((echo := Echo()).serve) as connection:
        held = asyncio.create_task(connection.call("/held", "first", str, 60))
        await echo.holding.wait()
        with pytest.raises(Problem, match="KeyError") as refusal:
            await connection.call("/bug", "second", str, 60)
        echo.release.set()
        assert (refusal.value.status, await held) == (503, "first")


async def test_a_backlog_of_any_size_gets_through_in_order():
    async def count(_, message):
        return [len(each) for each in decode(message, list[bytes])]

    waiting, heard = [bytes(size) for size in [2_000_000, *range(100_000, 100_200)]], []
    async with connection_to(functools.partial(serve_rpc, answer=count)) as connection:
        while waiting:
            heard += await connection.call("/count", take_call(waiting), list[int], 60)
    assert heard == [2_000_000, *range(100_000, 100_200)]


async def test_a_call_after_its_session_has_closed_gets_503_and_leaves_no_error_behind():
    async with open_session("token") as session:
        connection = RpcConnection(session, "http://127.0.0.1:1")
    with pytest.raises(Problem) as raised:
        await connection.call("/now", "late", str, 30)
    await connection.aclose()
    assert raised.value.status == 503
    assert connection._carrier.exception() is None


SIZES = 0, 100, 110, 130, 65_500, 65_520, 65_540, 3_000_001
"""Around those at which a WebSocket gives a length in another way."""


async def test_a_caller_of_an_earlier_release_is_understood():
    async with (
        Listener(web.get(RPC_PATH, Echo().serve)) as server,
        aiohttp.ClientSession() as session,
        session.ws_connect(server.url + RPC_PATH, autoping=False) as websocket,
    ):
        for size in SIZES:
            await websocket.send_bytes(b"a number" + msgspec.msgpack.encode(("/now", "x" * size)))
            assert await websocket.receive_bytes() == b"a number" + msgspec.msgpack.encode(("x" * size, None))
        await websocket.ping(b"there?")
        assert (await websocket.receive())[:2] == (aiohttp.WSMsgType.PONG, b"there?")


async def test_a_server_of_an_earlier_release_is_understood():
    async def echo(request):
        await (websocket := web.WebSocketResponse(compress=False)).prepare(request)
        async for frame in websocket:
            _, message = msgspec.msgpack.decode(frame.data[8:])
            await websocket.send_bytes(frame.data[:8] + msgspec.msgpack.encode((message, None)))
        return websocket

    (app := web.Application()).add_routes([web.get(RPC_PATH, echo)])
    async with (
        TestServer(app) as server,
        open_session("token") as session,
        contextlib.aclosing(RpcConnection(session, f"http://127.0.0.1:{server.port}")) as connection,
    ):
        for size in SIZES:
            assert await connection.call("/now", "x" * size, str, 30) == "x" * size


async def test_a_call_beyond_the_limit_ends_its_connection_unread(monkeypatch):
    monkeypatch.setattr("slicefarm.net.rpc._MAX_CALL_BYTES", 1000)
    async with connection_to((echo := Echo()).serve) as connection:
        with pytest.raises(Problem, match="closed"):
            await connection.call("/now", "x" * 1000, str, 30)
    assert not echo.heard
