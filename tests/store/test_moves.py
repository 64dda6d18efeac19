"""What stores do when one of them has joined elsewhere."""

import time
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from slicefarm.blobs.batches import BlobBatch
from slicefarm.model.changes import MEMBERS_KEY, Changes, Nodes
from slicefarm.model.errors import Problem
from slicefarm.model.records import SEALED_KEY, Record
from slicefarm.store.measuring.heartbeat import Outbox
from slicefarm.store.saving.commits import Commit, Committer, Saved
from slicefarm.store.saving.copies import CopyWriter
from slicefarm.store.saving.drains import Drains, Marks
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import config
from tests.store.test_copies import WillingPeers
from tests.store.test_drains import ledger_with


def joined(store, **changed):
    return {MEMBERS_KEY: msgspec.msgpack.encode(Changes().replacing([store], Nodes.of([replace(store, **changed)])))}


@pytest.fixture
def cluster():
    return config()


@pytest.mark.parametrize(
    ("changed", "is_saved"), [({"port": 99}, False), ({"machine": "m1"}, False), ({"rack": "r9"}, True)], ids=str
)
async def test_a_writer_that_has_heard_nothing_records_no_copy_on_a_disk_that_was_left(cluster, changed, is_saved):
    committer = Committer(ledger := ledger_with(SEALED_KEY), Outbox(), cluster.membership)

    async def saves(index, *stores):
        record = Record("aa", tuple(store.name for store in stores))
        (outcome,) = await committer._commit_all([Commit("5c", {f"flats/{index}": record}, 0, stores)])
        return isinstance(outcome, Saved) and bool(outcome.created)

    first, second, third = cluster.stores
    assert await saves(0, first, second) and not await saves(1, first, first)
    ledger.values |= joined(first, **changed)
    assert await saves(2, first, second) == is_saved
    assert await saves(3, second, third)


async def test_an_old_process_learns_of_its_move_with_no_leader_and_keeps_no_more_copies(cluster):
    drains = Drains(MemoryLedger(joined(old := cluster.stores[0], port=99)).transact, cluster.membership.change)
    writer, batch = (
        CopyWriter(old, None, WillingPeers(None, cluster, "tier"), drains, Mock()),
        BlobBatch.of({"flats.0.a": b"x"}),
    )
    assert set(await writer.write_two("5c", batch)) == {"s1", "s2"}
    with pytest.raises(Problem, match="has moved"):
        await writer.write_here("5c", batch)


async def test_a_read_of_the_ledger_does_not_undo_later_orders(cluster):
    async def transact(read):
        drains.hear(Marks(), time.monotonic() + 1)
        return await MemoryLedger(joined(cluster.stores[0], port=99)).transact(read=read)

    await (drains := Drains(transact, learns := Mock())).current()
    assert not learns.called
