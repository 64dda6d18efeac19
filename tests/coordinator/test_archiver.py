"""A new leader carries on with a scan that is partly in the archive."""

import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from slicefarm.blobs.client import Stores
from slicefarm.blobs.protocol import ARCHIVE_DESCRIPTION, ArchiveCheck
from slicefarm.coordinator.manifests import ManifestWriter
from slicefarm.coordinator.upkeep.archiver import Archiver
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.membership import Membership
from slicefarm.model.records import ScanKeys, blob_name
from tests.coordinator.stage import Stage, settings


class SlowArchive:
    """Has time to check two blobs a request."""

    archive_identity = "identity-0"

    def __init__(self, sound, damaged):
        self.sound, self.damaged, self.asked_to_write = set(sound), set(damaged), set()

    async def find_in_archive(self, *asked):
        return await self.list_archived_blobs(*asked)

    async def list_archived_blobs(self, *_):
        return self.sound | self.damaged

    async def write_to_archive(self, _, request):
        self.asked_to_write.update(request.blobs)
        self.sound.update(request.blobs)

    async def check_archive(self, _, request):
        self.sound.update([ARCHIVE_DESCRIPTION] if request.description else [])
        return ArchiveCheck({blob: 2 * (blob in self.sound) for blob in request.blobs[:2]})


async def test_only_what_is_missing_or_damaged_is_written_again():
    stage = Stage(archive_dir="/archive")
    stage.finish(scan := stage.accept("g/a", settings(rows=8, columns=64, angles=40)))
    stage.farm.upkeep.archiving_requested(scan)
    blobs = [blob_name(slot, record.digest) for slot, record in scan.records.items()]
    damaged, missing = {blobs[3], blobs[20]}, set(blobs[40:])
    archive = SlowArchive(set(blobs) - damaged - missing, damaged)
    archiver = Archiver(
        SimpleNamespace(
            salvage=None,
            farm=stage.farm,
            stores=archive,
            manifests=AsyncMock(),
            running_tier=stage.farm.fleet.running_tier,
        )
    )
    for _ in range(200):
        if scan.header.archive != "done":
            await archiver.take_a_round(scan)
    assert scan.header.archive == "done"
    assert archive.asked_to_write == damaged | missing


async def test_a_store_that_takes_no_writes_leaves_no_manifest_in_the_ledger():
    stage = Stage(archive_dir="/archive")
    stage.finish(scan := stage.accept("g/a", settings(rows=8, columns=64, angles=40)))
    archive = SlowArchive((), ())

    async def put_copy(store, *_):
        if store == "s0":
            raise unavailable("Read-only file system")

    archive.put_copy, term = put_copy, SimpleNamespace(farm=stage.farm, running_tier=stage.farm.fleet.running_tier)
    for _ in range(40):
        await ManifestWriter(term, archive).write_for_archive(scan)
    assert archive.sound and not any(ScanKeys(scan.id).spare in write.put for write in stage.farm.catalog.writes)


@pytest.mark.parametrize("order", list(itertools.permutations(["s0", "s1", "s2"])))
async def test_a_manifest_goes_to_two_machines_although_one_store_of_a_machine_is_full(order):
    stage = Stage()
    stage.finish(scan := stage.accept("g/a", settings(rows=8, columns=64, angles=40)))
    stores = SlowArchive((), ())
    s0, s1, s2 = stage.config.stores
    stage.farm.fleet.members = Membership([s0, s1, msgspec.structs.replace(s2, machine=s1.machine)])

    async def put_copy(store, *_):
        if store == "s1":
            raise unavailable("Its disk is full.")

    stores.put_copy = put_copy
    writer = ManifestWriter(SimpleNamespace(farm=stage.farm, running_tier=lambda: list(order)), stores)
    writer._hedger.best_first = list
    assert set((await writer._write(scan)).holders) == {"s0", "s2"}


async def test_a_huge_slice_gets_minutes_to_reach_the_archive():
    async def post(_, path, __, timeout_s):
        limits_s[path.rpartition("/")[2]] = timeout_s
        return msgspec.msgpack.encode([] if path.endswith("listings") else None)

    stage, limits_s = Stage(archive_dir="/archive"), {}
    stage.finish(scan := stage.accept("g/a", settings(rows=1, columns=16384, angles=4, deadline_s=86400)))
    stores = Stores(Mock(), stage.farm.config, "tier")
    stores._post, stores.archive_identity = post, "identity-0"
    archiver = Archiver(SimpleNamespace(farm=stage.farm, stores=stores, running_tier=stage.farm.fleet.running_tier))
    with pytest.raises(Problem):
        await archiver._copy_some(scan, {slot for slot in scan.records if not slot.startswith("slices")})
    assert min(limits_s["writes"], limits_s["checks"]) > 120
