import asyncio

from aiohttp import web
from aiohttp.test_utils import TestServer

from slicefarm.net.calls import call, open_session
from slicefarm.net.server import message_response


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
