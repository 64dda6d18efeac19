"""No frame is acknowledged before its receipt is saved, however slow the disks are."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from slicefarm.blobs.client import Stores
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.records import Record
from slicefarm.model.sidecars import receipt_of
from slicefarm.model.versions import SECOND_RECEIPTS
from slicefarm.store.saving.commits import Commit, Saved
from slicefarm.store.saving.copies import CopyWriter
from slicefarm.store.saving.receipts import Receipts
from tests.coordinator.stage import HOLDERS, config
from tests.store.test_copies import no_drains

FRAME, RECEIPT = Commit("5c", {"flats/0": Record("aa", HOLDERS)}), receipt_of("5c", "flats/0", "aa", None)


class Peers(Stores):
    handshake = None

    def __init__(self, cluster):
        super().__init__(None, cluster, "tier")
        self.kept, self.takes_s, self.refuse, self.handshake = [], 0, False, SimpleNamespace(version=SECOND_RECEIPTS)
        self.mark_takes_s = 0

    async def keep_receipts(self, store, receipts):
        await asyncio.sleep(self.takes_s)
        if self.refuse:
            raise unavailable("The disk has failed.")
        self.kept.append(receipts)


@pytest.fixture
async def store(tmp_path, monkeypatch):
    async def commit(commit):
        return Saved(commit.records, set())

    async def keep_mark():
        await asyncio.sleep(peers.mark_takes_s)

    monkeypatch.chdir(tmp_path)
    peers = Peers(cluster := config())
    (tmp_path / (node := cluster.stores[0]).data_dir).mkdir(parents=True)
    receipts = Receipts(node, CopyWriter(node, None, peers, no_drains(), SimpleNamespace()), peers, commit, keep_mark)
    running = asyncio.create_task(receipts.run())
    yield receipts, peers
    running.cancel()


async def test_a_frame_waits_for_slow_receipts(store):
    receipts, peers = store
    peers.takes_s, began_s = 3, time.monotonic()
    for count in (1, 2):
        await receipts.commit(FRAME)
        assert peers.kept == [RECEIPT] * count and receipts.among({RECEIPT})
    assert time.monotonic() - began_s >= 6


@pytest.mark.parametrize(("receipts_s", "mark_s"), [(3, 2), (2, 3)])
async def test_a_frame_waits_for_its_receipts_and_the_mark_side_by_side(store, receipts_s, mark_s):
    receipts, peers = store
    peers.takes_s, peers.mark_takes_s, began_s = receipts_s, mark_s, time.monotonic()
    await receipts.commit(FRAME)
    assert 3 <= time.monotonic() - began_s < 3.5


async def test_receipts_do_not_wait_for_earlier_ones(store):
    receipts, peers = store
    peers.takes_s, began_s = 0.1, time.monotonic()
    earlier = asyncio.create_task(receipts.commit(FRAME))
    await asyncio.sleep(0.01)
    await asyncio.gather(earlier, receipts.commit(FRAME))
    assert time.monotonic() - began_s < 0.15


async def test_a_frame_whose_receipt_is_on_one_machine_is_refused_until_it_is_sent_again(store):
    receipts, peers = store
    peers.refuse = True
    with pytest.raises(Problem) as refusal:
        await receipts.commit(FRAME)
    peers.refuse = False
    assert refusal.value.status == 503 and (await receipts.commit(FRAME)).records == FRAME.records
    assert peers.kept == [RECEIPT]


async def test_no_peer_is_asked_before_the_upgrade_is_final(store):
    receipts, peers = store
    peers.handshake.version = SECOND_RECEIPTS - 1
    await receipts.commit(FRAME)
    assert receipts.among({RECEIPT}) and not peers.kept
