import asyncio
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from slicefarm.blobs.client import Stores
from slicefarm.blobs.protocol import Listing
from slicefarm.coordinator.core.upkeep.audits import Outcome
from slicefarm.coordinator.history import History
from slicefarm.coordinator.manifests import ManifestWriter
from slicefarm.coordinator.series import SeriesShell
from slicefarm.coordinator.upkeep.caretaker import Caretaker
from slicefarm.model.errors import unavailable
from slicefarm.model.records import ENDED_PREFIX, blob_name
from slicefarm.store.keeping.disk import Disk
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import Stage, settings


class SettledTerm:
    def __init__(self, farm, stores=None):
        self.farm, self.history = farm, History(farm.catalog, MemoryLedger())
        self.stores, self.manifests = stores, ManifestWriter(self, stores)
        self.series, self.salvage = SeriesShell(self), AsyncMock(went_further=AsyncMock(return_value=False))

    async def entry(self, name):
        return self.farm.catalog.entry(name)

    async def scan(self, name):
        return self.farm.catalog.in_memory(self.farm.catalog.header(name).id)

    def running_tier(self):
        return list(self.farm.fleet.stores)

    def act(self):
        pass

    async def settle(self):
        pass

    async def look_for_frames(self, scan):
        pass


class StoresThatCannotDrop(Stores):
    def __init__(self, config, blobs):
        super().__init__(None, config, "tier")
        self.blobs, self.copied = blobs, asyncio.Event()

    async def list_scans(self, store):
        return []

    async def summarise(self, store, scan_ids):
        return {}

    async def list_blobs(self, store, scan_id):
        return Listing(set(self.blobs[store]), set(), "ticket")

    async def drop(self, store, request):
        raise unavailable("Read-only file system")

    async def put_copy(self, store, scan_id, batch):
        self.blobs[store].update(batch.blobs)

    async def copy(self, store, request):
        self.blobs[request.to].update(request.blobs)
        self.copied.set()
        return len(request.blobs)


async def test_a_store_that_cannot_drop_an_orphan_does_not_hold_up_repair():
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings()), ["flats/0"])
    stage.farm.lifecycle.scan_cancelled(scan)
    saved = blob_name("flats/0", scan.records["flats/0"].digest)
    stores = StoresThatCannotDrop(stage.config, {"s0": {saved}, "s1": set(), "s2": {"projections.0.bad"}})
    auditing = asyncio.create_task(Caretaker(SettledTerm(stage.farm, stores)).run())
    await asyncio.wait_for(stores.copied.wait(), 5)
    auditing.cancel()
    assert saved in stores.blobs["s1"]


async def test_a_drain_waits_for_the_audit_of_a_scan_that_has_left(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.upkeep.drainer._LOOK_AT_DRAINS_S", 0)
    stage = Stage()
    stage.finish(scan := stage.accept("g/a", settings()))
    stage.farm.upkeep.draining_requested("s0", True)
    stores, held, store = StoresThatCannotDrop(stage.config, {}), [scan.id], stage.farm.fleet.stores["s0"]

    async def list_scans(_):
        return held

    async def scans_to_move():
        await asyncio.sleep(0.05)
        return store.scans_to_move

    stores.list_scans = list_scans
    draining = asyncio.create_task(Caretaker(SettledTerm(stage.farm, stores)).drainer.run())
    assert await scans_to_move() == ["g/a"]
    held.clear()
    assert await scans_to_move() == ["g/a"]
    stage.farm.audits.finished(stage.farm.audits.begin_next(0), Outcome(), 0)
    assert await scans_to_move() == []
    draining.cancel()


class StoresWithOneDisk(StoresThatCannotDrop):
    def __init__(self, config, disk):
        super().__init__(config, {})
        self.disk = disk

    async def list_scans(self, store):
        return self.disk.scans()

    async def summarise(self, store, scan_ids):
        return {scan_id: self.disk.summary(scan_id) for scan_id in scan_ids}

    async def erase(self, store, request):
        self.disk.erase(request.scan_id)
        return True


async def test_bytes_that_nothing_describes_hold_up_no_drain_and_are_erased_with_their_scan(monkeypatch, tmp_path):
    monkeypatch.setattr("slicefarm.coordinator.upkeep.drainer._LOOK_AT_DRAINS_S", 0)
    monkeypatch.setattr("slicefarm.coordinator.upkeep.drainer.SCANS_A_PAGE", 1)
    stage, disk = Stage(), Disk(tmp_path, on_write=lambda _: None, on_bad_copy=lambda _: None)
    *torn, whole = [stage.accept(name, settings()) for name in ("g/a", "g/b", "g/c")]
    packs = [tmp_path / "blobs" / scan.id / "pack" for scan in torn]
    for pack in packs:
        pack.parent.mkdir()
        pack.write_bytes(left := bytes(4096) + b"the second page of an append")
    disk.write(whole.id, {"flats.0.abc": b"a copy"})
    stage.farm.upkeep.draining_requested("s0", True)
    caretaker = Caretaker(SettledTerm(stage.farm, StoresWithOneDisk(stage.config, disk)))
    drainer, audits = caretaker.drainer, stage.farm.audits

    async def scans_to_move():
        while scan_id := audits.begin_next(0):
            audits.finished(scan_id, Outcome(), 0)
        await asyncio.sleep(0.05)
        return stage.farm.fleet.stores["s0"].scans_to_move

    draining = asyncio.create_task(drainer.run())
    assert "g/c" in await scans_to_move()
    disk.drop(whole.id, ["flats.0.abc"], disk.listing(whole.id).ticket)
    await scans_to_move()
    assert await scans_to_move() == []
    draining.cancel()
    assert [pack.read_bytes() for pack in packs] == [left, left]

    headers = {scan.name: scan.header for scan in torn} | {"g/a": replace(torn[0].header, phase="deleted")}
    caretaker._term.history.named = AsyncMock(side_effect=lambda ids: {n: h for n, h in headers.items() if h.id in ids})
    await caretaker.surveyor.look_at_folders()
    while scan_id := audits.begin_next(0):
        await caretaker.take(scan_id, caretaker.on_stores)
    assert [pack.exists() for pack in packs] == [False, True]


@pytest.mark.parametrize(
    ("shape", "have_ended", "at_once"),
    [({"rows": 2, "columns": 16}, True, 40), ({"rows": 2, "columns": 16}, False, 40), ({}, True, 4)],
)
async def test_tiny_scans_that_end_or_are_taken_over_are_audited_together_and_large_ones_in_turn(
    shape, have_ended, at_once
):
    stage, begun = Stage(), set()
    for number in range(40):
        scan = stage.accept(f"g/{number}", settings(**shape))
        if have_ended:
            stage.finish(scan)

    class SlowStores(StoresThatCannotDrop):
        async def list_blobs(self, store, scan_id):
            begun.add(scan_id)
            await asyncio.Event().wait()

    stores = SlowStores(stage.config, {store.name: set() for store in stage.config.stores})
    auditing = asyncio.create_task(Caretaker(SettledTerm(stage.farm, stores)).run())
    async with asyncio.timeout(20):
        while len(begun) < at_once:
            await asyncio.sleep(0.01)
    await asyncio.sleep(0.3)
    auditing.cancel()
    assert len(begun) == at_once


async def test_a_survey_does_not_wait_for_the_ledger_once_for_each_group():
    stage, all_asked = Stage(), asyncio.Barrier(8)
    for number in range(all_asked.parties):
        stage.finish(stage.accept(f"g{number}/a", settings(rows=2, columns=16)))

    class SlowLedger(MemoryLedger):
        async def read_prefix(self, prefix):
            await all_asked.wait()
            return {}

    async with asyncio.timeout(20):
        assert [each async for each in History(stage.farm.catalog, SlowLedger()).indexed(ENDED_PREFIX)] == []
