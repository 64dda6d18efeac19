import asyncio
import contextlib

import msgspec
import pytest
from aiohttp import web

from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.nodes import Node
from slicefarm.net.calls import node_session, open_session, pool_of
from slicefarm.net.leader import LeaderClient
from slicefarm.net.rpc import RPC_PATH, Audience, serve_rpc
from tests.coordinator.stage import config
from tests.net.listener import Listener


class Coordinator:
    def __init__(self, answer):
        self.connections = self.calls = 0
        self.audience = Audience()
        self._answer, self.server = answer, Listener(web.get(RPC_PATH, self._serve))

    async def _serve(self, request):
        self.connections += 1
        return await serve_rpc(request, self._count, self.audience)

    async def _count(self, *_):
        self.calls += 1
        return await self._answer()


@contextlib.asynccontextmanager
async def line_to(first, second):
    async with first.server, second.server, open_session("token") as session:
        nodes = [Node(name=f"c{n}", port=each.server.port, data_dir="") for n, each in enumerate((first, second))]
        cluster = msgspec.structs.replace(config(), coordinators=nodes)
        async with contextlib.aclosing(LeaderClient(session, cluster, "nodes")) as leader:
            yield leader


async def test_a_slow_leader_gets_each_call_once_and_no_new_connection():
    async def after_the_standby_was_asked_often():
        while standby.calls < 8:
            await asyncio.sleep(0.01)
        return "heard"

    async def standing_by():
        raise unavailable("This coordinator does not lead.")

    slow, standby = Coordinator(after_the_standby_was_asked_often), Coordinator(standing_by)
    async with line_to(slow, standby) as leader:
        assert await leader.call("/workers", None, str) == "heard"
    assert (slow.calls, slow.connections, standby.connections) == (1, 1, 1)


async def test_a_paused_leaders_successor_is_found_and_then_asked_first():
    paused, successor = Coordinator(asyncio.Future), Coordinator(lambda: asyncio.sleep(0, "heard"))
    async with line_to(paused, successor) as leader:
        assert [await leader.call("/workers", None, str) for _ in range(3)] == ["heard"] * 3
    assert (paused.calls, successor.calls) == (1, 3)


async def test_a_new_leaders_summons_ends_the_wait_for_the_last_one():
    paused, successor = Coordinator(asyncio.Future), Coordinator(lambda: asyncio.sleep(0, "heard"))
    async with line_to(paused, successor) as leader:
        await leader._connections[1].call("/greeting", None, str, 30)
        leader.hold_s = 3600
        asking = asyncio.create_task(leader.call("/workers", None, str))
        while not paused.calls:
            await asyncio.sleep(0.01)
        successor.audience.summon()
        assert await asyncio.wait_for(asking, 60) == "heard"


async def test_a_connection_that_swallows_calls_is_replaced(monkeypatch):
    async def only_on_a_later_connection():
        return "heard" if stuck.connections > 1 else await asyncio.Future()

    monkeypatch.setattr("slicefarm.net.leader._SILENCE_S", 0.2)
    stuck = Coordinator(only_on_a_later_connection)
    async with line_to(stuck, Coordinator(asyncio.Future)) as leader, asyncio.timeout(30):
        assert await leader.call("/workers", None, str) == "heard"


class Stranger(Coordinator):
    """It goes by another secret, once it is told to."""

    refuses = True

    async def _serve(self, request):
        return web.Response(status=401) if self.refuses else await super()._serve(request)


async def test_a_coordinator_with_another_secret_counts_as_down():
    async with line_to(Stranger(None), Coordinator(lambda: asyncio.sleep(0, "heard"))) as leader:
        assert await leader.call("/workers", None, str) == "heard"


async def test_a_node_gives_up_only_if_every_coordinator_has_always_refused_it():
    first = Stranger(lambda: asyncio.sleep(0, "heard"))
    async with line_to(first, Stranger(None)) as leader:
        with pytest.raises(Problem, match="another secret"):
            await leader.call("/workers", None, str)
        first.refuses = False
        assert await leader.call("/workers", None, str) == "heard"
        await leader.aclose()
        first.refuses = True
        asyncio.get_running_loop().call_later(2, setattr, first, "refuses", False)
        assert await leader.call("/workers", None, str) == "heard"


async def test_a_peer_that_refuses_a_node_is_unavailable_to_it():
    async with (peer := Stranger(None)).server, node_session(config()) as session:
        with pytest.raises(Problem, match="another secret") as raised:
            await pool_of(session).request("GET", f"http://127.0.0.1:{peer.server.port}", RPC_PATH)
    assert raised.value.status == 503
