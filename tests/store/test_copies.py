import asyncio
import errno
import gc
import os
import threading
import weakref
from pathlib import Path
from unittest.mock import Mock

import pytest

from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.client import Stores
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.messages.stores import StoreOrders
from slicefarm.net.threads import Threads
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.receiving.intake import Intake
from slicefarm.store.saving import copies
from slicefarm.store.saving.copies import CopyWriter
from slicefarm.store.saving.drains import Drains
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import config


def no_drains():
    return Drains(MemoryLedger().transact)


class WillingPeers(Stores):
    async def put_copy(self, store, scan_id, batch):
        pass


async def test_a_store_whose_disk_turned_read_only_puts_both_copies_elsewhere(tmp_path, monkeypatch):
    def refuse(*_, **__):
        raise OSError(errno.EROFS, "Read-only file system")

    cluster, disk = config(), Disk(tmp_path, on_write=print, on_bad_copy=print)
    with monkeypatch.context() as patch, Threads(1) as pool:
        patch.setattr(os, "open", refuse)
        patch.setattr(Path, "unlink", refuse)  # As Linux does, even for a file that is not there.
        writer = CopyWriter(cluster.stores[0], disk, WillingPeers(None, cluster, "tier"), no_drains(), pool)
        assert sorted(await writer.write_two("5c", BlobBatch.of({"flats.0.abc": b"blob"}))) == ["s1", "s2"]


async def test_a_burst_of_early_parts_leaves_the_disk_to_frames(tmp_path):
    cluster, disk, may_end = config(), Disk(tmp_path, on_write=print, on_bad_copy=print), threading.Event()
    with Threads(3) as pool:
        writer = CopyWriter(cluster.stores[0], disk, WillingPeers(None, cluster, "tier"), no_drains(), pool)
        parts = [asyncio.create_task(writer.behind_frames(may_end.wait, 4 << 20)) for _ in range(8)]
        try:
            await asyncio.sleep(0)
            parts.pop(2).cancel()
            assert pool.has_room
        finally:
            may_end.set()
        assert await asyncio.gather(*parts) == [True] * 7


class HungDisk(Disk):
    def __init__(self, folder):
        super().__init__(folder, on_write=print, on_bad_copy=print)
        self.woken = threading.Event()

    def write(self, scan_id, blobs):
        self.woken.wait()
        super().write(scan_id, blobs)


async def test_a_hung_disk_keeps_only_the_batches_in_its_threads_and_takes_more_once_it_wakes(tmp_path):
    cluster, disk, alive = config(), HungDisk(tmp_path), []

    def batch(index):
        alive.append(weakref.ref(made := BlobBatch.of({f"flats.{index}.abc": b"blob"})))
        return made

    with Threads(2) as pool:
        writer = CopyWriter(cluster.stores[0], disk, WillingPeers(None, cluster, "tier"), no_drains(), pool)
        try:
            holders = await asyncio.gather(*(writer.write_two("5c", batch(index)) for index in range(40)))
            assert {tuple(sorted(pair)) for pair in holders} == {("s1", "s2")}
            await asyncio.sleep(0)  # Lets the loop drop the finished tasks.
            gc.collect()
            assert sum(each() is not None for each in alive) == 2
        finally:
            disk.woken.set()
        await asyncio.gather(*(writer.write_here("6d", batch(index)) for index in range(5)))
    assert (len(disk.names("5c")), len(disk.names("6d"))) == (2, 5)


async def test_a_write_that_nobody_cancels_gives_up_on_a_hung_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(copies, "_DISK_SILENCE_S", 0.01)
    cluster, disk = config(), HungDisk(tmp_path)
    with Threads(1) as pool:
        writer = CopyWriter(cluster.stores[0], disk, WillingPeers(None, cluster, "tier"), no_drains(), pool)
        try:
            with pytest.raises(Problem, match="does not answer"):
                await writer.write_here("5c", BlobBatch.of({"flats.0.a": b"x"}))
        finally:
            disk.woken.set()


async def test_a_peer_that_was_down_by_the_last_orders_is_trusted_again_once_it_has_taken_a_copy():
    cluster = config()
    writer = CopyWriter(cluster.stores[0], None, stores := WillingPeers(None, cluster, "tier"), no_drains(), Mock())
    intake = Mock(_stores=stores)
    Intake.obey(intake, StoreOrders(["s2"], asked_s=1))

    async def write(store):
        if store == "s1":
            raise unavailable("It has stopped.")

    assert set(await writer.on_two(write, 1)) == {"s0", "s2"}
    assert not stores.is_down("s2")
    Intake.obey(intake, StoreOrders(["s2"], asked_s=2))
    assert stores.is_down("s2")
