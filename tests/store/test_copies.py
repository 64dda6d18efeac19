import asyncio
import errno
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from slicefarm.blobs.client import Stores
from slicefarm.blobs.parcels import MOST_BLOBS, Parcel
from slicefarm.model.errors import unavailable
from slicefarm.store.copies import CopyWriter
from slicefarm.store.disk import Disk
from tests.coordinator.stage import config


class WillingPeers(Stores):
    async def put_copy(self, store, scan_id, parcel):
        pass


async def test_a_store_whose_disk_turned_read_only_puts_both_copies_elsewhere(tmp_path, monkeypatch):
    def refuse(*_, **__):
        raise OSError(errno.EROFS, "Read-only file system")

    cluster, disk = config(), Disk(tmp_path, on_write=print, on_bad_copy=print)
    with monkeypatch.context() as patch, ThreadPoolExecutor(1) as pool:
        patch.setattr(os, "open", refuse)
        patch.setattr(Path, "unlink", refuse)  # As Linux does, even for a file that is not there.
        writer = CopyWriter(cluster.stores[0], disk, WillingPeers(None, cluster, "tier"), pool)
        assert sorted(await writer.write_two("5c", Parcel.of({"flats.0.abc": b"blob"}))) == ["s1", "s2"]


class RecordingPeers(Stores):
    def __init__(self, cluster):
        super().__init__(None, cluster, "tier")
        self.parcels = []

    async def put_copy(self, store, scan_id, parcel):
        if scan_id == "bad":
            raise unavailable("No room.")
        self.parcels.append((store, scan_id, list(parcel.blobs)))


async def test_tiny_blobs_share_parcels_by_scan_and_each_is_on_both_of_its_holders(tmp_path):
    cluster, disk = config(), Disk(tmp_path, on_write=print, on_bad_copy=print)
    peers = RecordingPeers(cluster)
    blobs = [(scan_id, f"flats.{index}.abc", b"blob") for index in range(50) for scan_id in ("5c", "6d", "bad")]

    async def save(scan_id, name, blob):
        here, there = sorted(await writer.shared_writes.submit((scan_id, name, blob)))
        return (
            here == "s0"
            and name in disk.names(scan_id)
            and any((store, scan) == (there, scan_id) and name in names for store, scan, names in peers.parcels)
        )

    with ThreadPoolExecutor(2) as pool:
        writer = CopyWriter(cluster.stores[0], disk, peers, pool)
        sharing = asyncio.create_task(writer.shared_writes.run())
        outcomes = await asyncio.gather(*(save(*blob) for blob in blobs), return_exceptions=True)
        sharing.cancel()
    assert outcomes[0::3] == outcomes[1::3] == [True] * 50
    assert {refusal.status for refusal in outcomes[2::3]} == {503}
    assert 1 < min(len(names) for _, _, names in peers.parcels) <= MOST_BLOBS
