import asyncio
import socket
from contextlib import aclosing

import pytest
import uvloop
from aiohttp import web
from aiohttp.test_utils import TestServer

from slicefarm.model.errors import Problem
from slicefarm.net.calls import call, open_session, pool_of
from slicefarm.net.pool import Pool
from slicefarm.net.server import message_response
from tests.net.listener import Listener


async def test_after_a_burst_steady_traffic_leaves_the_surplus_connections_idle():
    used = []

    async def answer(request):
        used.append(request.transport)
        await asyncio.sleep(0.01)
        return message_response(None)

    app = web.Application()
    app.add_routes([web.post("/", answer)])
    async with TestServer(app) as server, open_session("token") as session:
        url = str(server.make_url("/"))
        await asyncio.gather(*(call(session, url, None, type(None), 5) for _ in range(10)))
        for _ in range(10):
            await call(session, url, None, type(None), 5)
    assert (len(set(used[:10])), len(set(used[10:]))) == (10, 1)


def test_a_pool_closes_whenever_a_request_was_cancelled():
    async def cancel_after(turns, url):
        pool = Pool(lambda _: "token")
        request = asyncio.create_task(pool.request("GET", url, "/", timeout_s=30))
        for _ in range(turns):
            await asyncio.sleep(0)
        request.cancel()
        await asyncio.wait([request])
        async with asyncio.timeout(5):
            await pool.aclose()

    with socket.create_server(("127.0.0.1", 0)) as server:
        for turns in range(20):
            uvloop.run(cancel_after(turns, f"http://127.0.0.1:{server.getsockname()[1]}"))


@pytest.mark.parametrize("rest", [b"\r\npixels", b"Transfer-Encoding: chunked\r\n\r\n6\r\npixels\r\n"])
async def test_an_answer_whose_end_is_not_seen_is_not_taken_for_a_short_one(rest, monkeypatch):
    async def answer(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\n" + rest)
        writer.close()

    monkeypatch.setattr("slicefarm.net.pool._MOST_CHUNKED_BYTES", 5)
    async with await asyncio.start_server(answer, "127.0.0.1") as server, aclosing(Pool(lambda _: "")) as pool:
        with pytest.raises(Problem, match="no Content-Length"):
            await pool.request("GET", f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", "/")


async def test_a_burst_that_dials_in_turn_shares_a_few_connections():
    used = []

    async def answer(request):
        used.append(request.transport)
        return message_response(None)

    async with Listener(web.post("/", answer)) as server, open_session("token") as session:
        pool_of(session).dialling = asyncio.Semaphore(2)
        await asyncio.gather(*(call(session, server.url, None, type(None), 60) for _ in range(100)))
    assert len(used) == 100 and len(set(used)) < 50
