import errno
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from slicefarm.blobs.client import Stores
from slicefarm.blobs.parcels import Parcel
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
