import asyncio

import msgspec
from aiohttp import web

from slicefarm.blobs.client import Stores
from slicefarm.model.nodes import StoreNode
from slicefarm.net.calls import node_session
from slicefarm.net.keys import keys_of
from slicefarm.net.server import message_response
from slicefarm.net.serving import serving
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
        greeting = asyncio.create_task(stores.greeter.keep_greeting(stores.members, stores.members.keys))
        greeted_on = await arrived.get()
        await asyncio.sleep(0.5)
        await stores.list_scans("up")
        assert await arrived.get() is greeted_on
        assert not greeting.done()
        greeting.cancel()
