import asyncio
import contextlib

import msgspec
from aiohttp import web
from aiohttp.test_utils import TestServer

from slicefarm.model.config import Node
from slicefarm.net.calls import open_session
from slicefarm.net.leader import LeaderLine
from slicefarm.net.lines import LINE_PATH, serve_line
from tests.coordinator.stage import config


async def test_a_report_whose_connections_fall_silent_gets_through_on_another():
    arrived = []

    async def answer_the_third(request):
        arrived.append(request.transport)
        if len(arrived) < 3:
            await asyncio.Future()
        return "heard"

    async def line(request):
        return await serve_line(request, lambda *_: answer_the_third(request))

    app = web.Application()
    app.add_routes([web.get(LINE_PATH, line)])
    async with TestServer(app) as server, open_session("token") as session:
        cluster = msgspec.structs.replace(config(), coordinators=[Node(name="c", port=server.port, data_dir="")])
        async with contextlib.aclosing(LeaderLine(session, cluster, "nodes")) as leader:
            assert await leader.call("/workers", None, str) == "heard"
            assert [transport.is_closing() for transport in arrived[2:]] == [False]
        assert len(set(arrived)) == 3
