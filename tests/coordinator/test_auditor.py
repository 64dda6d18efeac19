import asyncio

import pytest

from slicefarm.blobs.client import Stores
from slicefarm.blobs.protocol import Listing
from slicefarm.coordinator.auditor import Auditor
from slicefarm.coordinator.core.upkeep.audits import Outcome
from slicefarm.coordinator.history import History
from slicefarm.coordinator.reconciler import Reconciler
from slicefarm.model.errors import unavailable
from slicefarm.model.records import blob_name
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import Stage, settings


class SettledTerm:
    def __init__(self, farm):
        self.farm, self.history = farm, History(farm.catalog, MemoryLedger())

    async def entry(self, name):
        return self.farm.catalog.entry(name)

    async def scan(self, name):
        return self.farm.catalog.in_memory(self.farm.catalog.header(name).id)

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

    async def copy(self, store, request, size_bytes):
        self.blobs[request.to].add(request.blob)
        self.copied.set()


async def test_a_store_that_cannot_drop_an_orphan_does_not_hold_up_repair():
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings()), ["flats/0"])
    stage.farm.scan_cancelled(scan)
    saved = blob_name("flats/0", scan.records["flats/0"].digest)
    stores = StoresThatCannotDrop(stage.config, {"s0": {saved}, "s1": set(), "s2": {"projections.0.bad"}})
    auditing = asyncio.create_task(Auditor(SettledTerm(stage.farm), stores).keep_auditing())
    await asyncio.wait_for(stores.copied.wait(), 5)
    auditing.cancel()
    assert saved in stores.blobs["s1"]


@pytest.mark.parametrize("archive", [None, "asked"])
async def test_a_drain_waits_for_the_audit_of_a_scan_that_has_left_but_not_for_the_archive(monkeypatch, archive):
    monkeypatch.setattr("slicefarm.coordinator.reconciler._LOOK_AT_DRAINS_S", 0)
    stage = Stage()
    stage.finish(scan := stage.accept("g/a", settings()))
    stage.farm.catalog.change_header(scan, archive=archive)
    stage.farm.draining_requested("s0", True)
    stores, held, store = StoresThatCannotDrop(stage.config, {}), [scan.id], stage.farm.fleet.stores["s0"]

    async def list_scans(_):
        return held

    async def scans_to_move():
        await asyncio.sleep(0.05)
        return store.scans_to_move

    stores.list_scans = list_scans
    draining = asyncio.create_task(Reconciler(SettledTerm(stage.farm), stores)._keep_draining())
    assert await scans_to_move() == ["g/a"]
    held.clear()
    assert await scans_to_move() == ([] if archive else ["g/a"])
    stage.farm.audits.finished(stage.farm.audits.begin_next(0), Outcome(), 0)
    assert await scans_to_move() == []
    draining.cancel()
