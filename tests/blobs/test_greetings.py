import asyncio
from unittest.mock import Mock

import msgspec
from aiohttp import web

from slicefarm.blobs.client import Stores
from slicefarm.model.config import StoreNode
from slicefarm.model.errors import unavailable
from slicefarm.net.calls import node_session
from slicefarm.net.keys import keys_of
from slicefarm.net.server import message_response, serving
from tests.coordinator.stage import config


async def test_the_first_real_request_finds_a_connection_although_another_store_is_away(unused_tcp_port_factory):
    nodes = [StoreNode(name=name, machine=name, port=unused_tcp_port_factory(), data_dir="") for name in ("away", "up")]
    cluster, arrived = msgspec.structs.replace(config(tls=True), stores=nodes), asyncio.Queue()

    async def note(request):
        arrived.put_nowait(request.transport)
        return message_response([] if request.path == "/scans" else None)

    routes = [web.post("/greetings", note), web.post("/scans", note)]
    async with (
        serving(cluster.stores[1], keys_of(cluster, cluster.stores[1]), routes, 100),
        node_session(cluster) as session,
    ):
        stores = Stores(session, cluster, "tier")
        greeting = asyncio.create_task(stores.keep_connected(stores.nodes))
        greeted_on = await arrived.get()
        await asyncio.sleep(0.5)
        await stores.list_scans("up")
        assert await arrived.get() is greeted_on
        assert not greeting.done()
        greeting.cancel()


async def test_a_store_is_out_of_reach_only_while_greetings_keep_failing_and_the_leader_hears_it(monkeypatch):
    clock, answers, asked = Mock(return_value=0.0), asyncio.Queue(), asyncio.Queue()

    async def request(*_, **__):
        asked.put_nowait(None)
        if not await answers.get():
            raise unavailable("No answer.")
        return msgspec.msgpack.encode(None)

    async def is_reached_after(took_s, is_answered=False):
        clock.return_value += took_s
        answers.put_nowait(is_answered)
        await asyncio.wait_for(asked.get(), 20)
        return "s0" in stores.reachable

    monkeypatch.setattr("slicefarm.blobs.client.time", Mock(monotonic=clock))
    monkeypatch.setattr("slicefarm.blobs.client.pool_of", lambda _: Mock(request=request))
    monkeypatch.setattr("slicefarm.blobs.client._GREET_AGAIN_S", 0)
    stores = Stores(None, config(), "tier")
    greeting = asyncio.create_task(stores.keep_connected(["s0"], every_s=-1e-9))
    await asked.get()
    assert await is_reached_after(600)  # It was paused.
    assert not await is_reached_after(1)
    assert await is_reached_after(1, is_answered=True)
    assert [await is_reached_after(1) for _ in range(3)] == [True, True, False]
    stores.is_down = Mock(side_effect=[True, False, False])
    assert await is_reached_after(1)
    greeting.cancel()
