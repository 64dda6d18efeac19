"""Sealing a draining store, after which nothing new relies on it."""

import asyncio
from unittest.mock import AsyncMock

from msgspec.structs import replace

from slicefarm.coordinator.reconciler import Reconciler
from tests.coordinator.stage import Stage, settings
from tests.coordinator.test_upkeep import Upkeep, ended


def seal(stage, store):
    stage.farm.draining_requested(store, True)
    stage.farm.catalog.seal(store)


def test_a_slice_on_a_sealed_store_is_not_published_under_any_leader_until_the_drain_is_undone():
    stage = Stage()
    stage.save(stage.accept("g/a", settings()))
    seal(stage, "s0")
    stage.settle()
    stage.fail_over()
    (scan,) = stage.farm.catalog.active()
    stage.save(scan)
    stage.result("w0", scan, 5, holders=("s0", "s1"))
    assert not scan.published(5)
    stage.result("w0", scan, 5, holders=("s1", "s2"))
    stage.farm.draining_requested("s0", False)
    stage.result("w0", scan, 6, holders=("s0", "s1"))
    assert scan.published(5) and scan.published(6)


async def test_an_audit_does_not_move_records_to_a_store_that_was_sealed_since_its_plan():
    stage = await ended()
    stage.farm.draining_requested("s0", True)
    stage.disks.blobs["s2"] |= stage.disks.blobs["s0"]
    verify = stage.disks.verify

    async def verify_slowly(*asked):
        stage.farm.draining_requested("s0", False)
        seal(stage, "s2")
        return await verify(*asked)

    stage.disks.verify = verify_slowly
    stage.farm.audits.add(stage.scan.id)
    await stage.turn()
    assert set(stage.scan.records["flats/0"].holders) == {"s0", "s1"} and "s0" in stage.holders("flats")


async def test_a_store_is_counted_only_once_the_seal_of_its_latest_drain_is_in_the_ledger(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.reconciler._LOOK_AT_DRAINS_S", 0)
    stage, settled, looks = Upkeep(), [], []
    stage.farm.draining_requested("s2", True)

    async def settle():
        settled.append(set(stage.farm.catalog.sealed))
        if len(settled) == 2:
            for draining in (False, True):
                stage.farm.draining_requested("s2", draining)

    async def list_scans(_):
        looks.append(len(settled))
        return []

    stage.term.settle, stage.disks.list_scans = settle, list_scans
    draining = asyncio.create_task(Reconciler(stage.term, stage.disks)._keep_draining())
    async with asyncio.timeout(20):
        while stage.farm.fleet.stores["s2"].scans_to_move is None:
            await asyncio.sleep(0)
    draining.cancel()
    assert settled == [set(), {"s2"}, set(), set(), {"s2"}, {"s2"}] and looks == [0, 3, 6]


async def test_a_drain_waits_for_a_folder_that_the_ledger_has_forgotten_to_be_moved_by_hand(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.reconciler._LOOK_AT_DRAINS_S", 0)
    stage = Upkeep()
    stage.disks.scan_id, stage.disks.blobs["s0"] = "f0f0", {"flats.0.abc"}
    stage.farm.draining_requested("s0", True)
    draining = asyncio.create_task(Reconciler(stage.term, stage.disks)._keep_draining())
    async with asyncio.timeout(20):
        for expected in ["blobs/f0f0 (unknown to the ledger)"], []:
            while stage.farm.fleet.stores["s0"].scans_to_move != expected:
                await asyncio.sleep(0)
            stage.disks.blobs["s0"].clear()
    draining.cancel()


async def test_a_forgotten_folder_still_counts_while_its_store_restarts(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.reconciler._LOOK_AT_DRAINS_S", 0)
    monkeypatch.setattr("slicefarm.coordinator.reconciler.Reliance.scans", relying := AsyncMock(return_value={}))
    stage = Upkeep()
    stage.disks.scan_id, stage.disks.blobs["s0"], store = "f0f0", {"flats.0.abc"}, stage.farm.fleet.stores["s0"]
    stage.farm.draining_requested("s0", True)
    draining = asyncio.create_task(Reconciler(stage.term, stage.disks)._keep_draining())
    async with asyncio.timeout(20):
        while not store.scans_to_move:
            await asyncio.sleep(0)
        stage.give_up_on("s0")
        while relying.await_count < 3:
            await asyncio.sleep(0)
    draining.cancel()
    assert store.scans_to_move == ["blobs/f0f0 (unknown to the ledger)"]


async def test_a_store_outside_the_tier_is_sealed_before_it_is_empty(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.reconciler._LOOK_AT_DRAINS_S", 0)
    stage = await ended()
    store = stage.farm.fleet.stores["s0"]
    store.node = replace(store.node, zone="nodes")
    stage.farm.draining_requested("s0", True)
    assert await Reconciler(stage.term, stage.disks)._count("s0")
    assert stage.farm.catalog.sealed == {"s0"}
