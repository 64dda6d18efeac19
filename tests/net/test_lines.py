import asyncio
import contextlib

import pytest
from aiohttp import WSMsgType, web
from aiohttp.test_utils import TestServer

from slicefarm.model.errors import Problem, invalid
from slicefarm.net.calls import open_session
from slicefarm.net.lines import LINE_PATH, Lines, serve_line
from slicefarm.net.server import decode


@contextlib.asynccontextmanager
async def echo_server(port=None):
    async def answer(path, message):
        if path == "/refuse":
            raise invalid("No.")
        await asyncio.sleep(seconds := decode(message, float))
        return seconds

    async def line(request):
        transports.add(request.transport)
        return await serve_line(request, answer)

    app, transports = web.Application(), set()
    app.add_routes([web.get(LINE_PATH, line)])
    async with TestServer(app, port=port) as server:
        yield server.port, transports
        for transport in transports:
            transport.abort()


@contextlib.asynccontextmanager
async def open_lines():
    async with open_session("token") as session, contextlib.aclosing(Lines(session)) as lines:
        yield lines


async def test_a_late_answer_is_never_taken_for_the_next_call():
    async with echo_server() as (port, _), open_lines() as lines:
        url = f"http://127.0.0.1:{port}"
        with pytest.raises(Problem) as raised:
            await lines.call(url, "/echo", 0.6, float, timeout_s=0.3)
        assert raised.value.status == 503
        assert [await lines.call(url, "/echo", s, float, 5) for s in (0.1, 0.2, 0.3)] == [0.1, 0.2, 0.3]


async def test_lines_are_reused_also_after_a_refusal():
    async with echo_server() as (port, transports), open_lines() as lines:
        url = f"http://127.0.0.1:{port}"
        for _ in range(5):
            with pytest.raises(Problem, match=r"No\.") as raised:
                await lines.call(url, "/refuse", None, float, 5)
        assert (raised.value.status, len(transports)) == (422, 2)


async def test_a_restarted_server_costs_one_failed_call():
    async with open_lines() as lines:
        async with echo_server() as (port, _):
            url = f"http://127.0.0.1:{port}"
            await asyncio.gather(*(lines.call(url, "/echo", 0.05, float, 5) for _ in range(4)))
        async with echo_server(port):
            with pytest.raises(Problem):
                await lines.call(url, "/echo", 0.0, float, 5)
            assert await lines.call(url, "/echo", 0.0, float, 5) == 0


async def test_the_server_closes_a_silent_line(monkeypatch):
    monkeypatch.setattr("slicefarm.net.websockets._IDLE_S", 0.05)
    async with echo_server() as (port, _), open_session("token") as session:
        line = await session.ws_connect(f"http://127.0.0.1:{port}{LINE_PATH}")
        assert (await line.receive()).type == WSMsgType.CLOSE
