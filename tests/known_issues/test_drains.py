"""Drained stores while no coordinator leads."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, MagicMock, Mock

import msgspec

from slicefarm.model.config import StoreNode
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.records import DRAINING_KEY
from slicefarm.store.copies import CopyWriter
from slicefarm.store.heartbeat import Outbox, keep_reporting
from slicefarm.store.tally import Tally
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
async def test_a_drained_store_that_starts_without_a_leader_heeds_its_drain_at_once():
    asked, obeyed = asyncio.Event(), []

    async def unanswered(*_):
        asked.set()
        await asyncio.Event().wait()

    ledger = Mock(transact=AsyncMock(return_value=Mock(values={DRAINING_KEY: msgspec.msgpack.encode(["s"])})))
    disk = MagicMock(pulse=Mock(is_dead=False))
    node, leader = StoreNode(name="s", port=1, data_dir=""), Mock(call=unanswered)
    reporting = asyncio.create_task(
        keep_reporting(node, 1, leader, ledger, Outbox(), disk, MagicMock(), Tally(), obeyed.append)
    )
    await asyncio.wait_for(asked.wait(), 20)
    for _ in range(10):
        await asyncio.sleep(0)
    reporting.cancel()
    with the_bug():
        assert obeyed and "s" in obeyed[-1].stores_down


@open_bug
async def test_a_frame_is_not_saved_on_two_drained_stores_while_the_others_restart():
    nodes = {name: StoreNode(name=name, machine=name, port=1, data_dir="") for name in "abcd"}
    drained, holders = {"c", "d"}, ()
    stores = Mock(nodes=nodes, in_zone=lambda _: list(nodes), is_down=drained.__contains__, crowding=lambda _: 1)

    async def write(store):
        if store not in drained:
            raise unavailable("It is restarting.")

    with contextlib.suppress(Problem):
        holders = await CopyWriter(nodes["c"], Mock(), stores, Mock(), Mock()).on_two(write, 1)
    with the_bug():
        assert set(holders) != drained
