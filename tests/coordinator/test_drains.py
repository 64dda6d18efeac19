"""Sealing a draining store, after which nothing new relies on it."""

import asyncio
from functools import partial
from itertools import chain, repeat
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from slicefarm.blobs.client import Stores
from slicefarm.coordinator.core.farm import Farm
from slicefarm.coordinator.history import History
from slicefarm.coordinator.loading import Loader
from slicefarm.coordinator.upkeep.caretaker import Caretaker
from slicefarm.model.errors import unavailable
from slicefarm.model.records import DRAINING_KEY
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import ENGINE, Stage, settings
from tests.coordinator.test_upkeep import Term, Upkeep, ended


def seal(stage, store):
    stage.farm.upkeep.draining_requested(store, True)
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
    stage.farm.upkeep.draining_requested("s0", False)
    stage.result("w0", scan, 6, holders=("s0", "s1"))
    assert scan.published(5) and scan.published(6)


async def test_an_audit_does_not_move_records_to_a_store_that_was_sealed_since_its_plan():
    stage = await ended()
    stage.farm.upkeep.draining_requested("s0", True)
    stage.disks.blobs["s2"] |= stage.disks.blobs["s0"]
    verify = stage.disks.verify

    async def verify_slowly(*asked):
        stage.farm.upkeep.draining_requested("s0", False)
        seal(stage, "s2")
        return await verify(*asked)

    stage.disks.verify = verify_slowly
    stage.farm.audits.add(stage.scan.id)
    await stage.turn()
    assert set(stage.scan.records["flats/0"].holders) == {"s0", "s1"} and "s0" in stage.holders("flats")


async def test_audits_end_after_a_rescue_that_kept_the_seals_and_lost_the_drains():
    stage = Upkeep()
    stage.save(stage.scan, ["flats/0"])
    stage.write()
    seal(stage, "s0")
    stage.settle()
    del stage.ledger[DRAINING_KEY]
    stage.fail_over()
    stage.stores_report()
    stage.term.__init__(stage.farm, stage.disks)
    stage.caretaker, stage.farm.audits.survey_due = Caretaker(stage.term), False
    await stage.audit()
    assert stage.holders("flats") == ["s1", "s2"]


async def test_a_store_is_counted_only_once_the_seal_of_its_latest_drain_is_in_the_ledger(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.upkeep.drainer._LOOK_AT_DRAINS_S", 0)
    stage, settled, looks = Upkeep(), [], []
    stage.farm.upkeep.draining_requested("s2", True)

    async def settle():
        settled.append(set(stage.farm.catalog.sealed))
        if len(settled) == 2:
            for draining in (False, True):
                stage.farm.upkeep.draining_requested("s2", draining)

    async def list_scans(_):
        looks.append(len(settled))
        return []

    stage.term.settle, stage.disks.list_scans = settle, list_scans
    draining = asyncio.create_task(stage.caretaker.drainer.run())
    async with asyncio.timeout(20):
        while stage.farm.fleet.stores["s2"].scans_to_move is None:
            await asyncio.sleep(0)
    draining.cancel()
    assert settled == [set(), {"s2"}, set(), set(), {"s2"}, {"s2"}] and looks == [0, 3, 6]


async def test_a_drain_waits_until_two_other_stores_have_a_folder_that_the_ledger_has_forgotten(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.upkeep.drainer._LOOK_AT_DRAINS_S", 0)
    stage = Upkeep()
    stage.disks.scan_id, stage.disks.blobs["s0"] = "f0f0", {"flats.0.abc"}
    stage.farm.upkeep.draining_requested("s0", True)
    draining = asyncio.create_task(stage.caretaker.drainer.run())
    async with asyncio.timeout(20):
        for expected in ["blobs/f0f0 (unknown to the ledger)"], []:
            while stage.farm.fleet.stores["s0"].scans_to_move != expected:
                await asyncio.sleep(0)
    draining.cancel()
    assert stage.holders("flats") == ["s0", "s1", "s2"]


async def test_a_forgotten_folder_still_counts_while_its_store_restarts(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.upkeep.drainer._LOOK_AT_DRAINS_S", 0)
    monkeypatch.setattr(
        "slicefarm.coordinator.upkeep.drainer.Drainer._relying_on", relying := AsyncMock(return_value={})
    )
    stage = Upkeep()
    stage.disks.scan_id, stage.disks.blobs["s0"], store = "f0f0", {"flats.0.abc"}, stage.farm.fleet.stores["s0"]
    stage.disks.copy = AsyncMock(return_value=0)
    stage.farm.upkeep.draining_requested("s0", True)
    draining = asyncio.create_task(stage.caretaker.drainer.run())
    async with asyncio.timeout(20):
        while not store.scans_to_move:
            await asyncio.sleep(0)
        stage.give_up_on("s0")
        while relying.await_count < 3:
            await asyncio.sleep(0)
    draining.cancel()
    assert store.scans_to_move == ["blobs/f0f0 (unknown to the ledger)"]


async def test_a_store_outside_the_tier_is_sealed_before_it_is_empty(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.upkeep.drainer._LOOK_AT_DRAINS_S", 0)
    stage = await ended()
    store = stage.farm.fleet.stores["s0"]
    store.node = replace(store.node, zone="nodes")
    stage.farm.upkeep.draining_requested("s0", True)
    assert await stage.caretaker.drainer._count("s0")
    assert stage.farm.catalog.sealed == {"s0"}


async def left_on_a_dead_store(stage, monkeypatch):
    """What the drain of s0 waits for under the next leader."""
    monkeypatch.setattr("slicefarm.coordinator.upkeep.drainer._LOOK_AT_DRAINS_S", 0)
    stage.settle()
    stage.farm = Farm(stage.config, await Loader(MemoryLedger(stage.ledger)).begin(), ENGINE, "second")
    stage.wait(1)
    stage.give_up_on("s0")
    stage.farm.upkeep.draining_requested("s0", True)
    draining = asyncio.create_task(Caretaker(Term(stage.farm, stage.disks)).run())
    async with asyncio.timeout(60):
        while (left := stage.farm.fleet.stores["s0"].scans_to_move) is None or "g/a" in left:
            await asyncio.sleep(0.01)
    draining.cancel()
    return left


def with_a_forgotten_folder(*stores):
    stage = Upkeep()
    stage.disks.scan_id = "f0f0"
    stage.disks.put_copy = AsyncMock(side_effect=unavailable("These disks have no folder for another's declaration."))
    stage.disks.blobs |= {store: {"flats.0.abc"} for store in stores}
    return stage


@pytest.mark.parametrize("seen_by", ["its drain", "a search for leftovers"])
async def test_a_forgotten_folder_still_counts_after_a_takeover_while_its_store_is_down(monkeypatch, seen_by):
    caretaker = (stage := with_a_forgotten_folder("s0")).caretaker
    await (caretaker.drainer._held_by("s0") if seen_by == "its drain" else caretaker.surveyor.look_at_folders())
    assert await left_on_a_dead_store(stage, monkeypatch) == ["blobs/f0f0 (unknown to the ledger)"]


async def test_a_store_that_has_been_down_since_the_restore_may_hold_what_the_others_do(monkeypatch):
    stage = with_a_forgotten_folder("s0", "s1")
    stage.disks.copy = AsyncMock(return_value=0)
    assert await left_on_a_dead_store(stage, monkeypatch) == ["blobs/f0f0 (unknown to the ledger)"]
    stage.disks.blobs["s1"].clear()
    assert await left_on_a_dead_store(stage, monkeypatch) == ["blobs/f0f0 (unknown to the ledger)"]


async def test_forgotten_folders_do_not_hold_up_a_dead_store_that_was_last_seen_without_them(monkeypatch):
    stage = with_a_forgotten_folder("s0", "s1", "s2")
    for _ in range(2):
        await stage.caretaker.surveyor.look_at_folders()
        stage.disks.blobs["s0"].clear()
    assert await left_on_a_dead_store(stage, monkeypatch) == []


@pytest.mark.parametrize(("manifest", "left"), [("sound", ["g/a"]), ("lost", []), ("unreachable", [])])
async def test_a_drain_waits_for_a_moved_scans_audit_only_if_it_has_a_manifest(monkeypatch, manifest, left):
    monkeypatch.setattr("slicefarm.coordinator.upkeep.drainer._LOOK_AT_DRAINS_S", 0)
    stage = await ended()
    stage.farm.upkeep.draining_requested("s0", True)
    if manifest != "sound":
        stage.farm.losses.manifest_missing("g/a", manifest == "lost", ())
    drainer = stage.caretaker.drainer
    drainer._count = counting = AsyncMock(side_effect=chain([{"g/a": stage.scan.header}], repeat({})))
    draining = asyncio.create_task(drainer.run())
    while counting.await_count < 3 and not draining.done():
        await asyncio.sleep(0)
    draining.cancel()
    assert stage.farm.audits.is_pending(stage.scan.id) and stage.farm.fleet.stores["s0"].scans_to_move == left


async def after_a_takeover_with_many_forgotten_folders():
    """All stores were listed before it, and s0 had none of them."""
    stage, ids = Stage(), {f"{n:032x}" for n in range(60)}
    stage.farm.forgotten.listed({"s0": set(), "s1": ids, "s2": ids | {"f" * 32}})
    await take_over_again(stage)
    return stage, ids


async def take_over_again(stage):
    stage.settle()
    stage.farm = Farm(stage.config, await Loader(MemoryLedger(stage.ledger)).begin(), ENGINE, "second")


async def test_takeovers_put_only_new_ones_of_many_forgotten_folders_down_to_a_silent_store():
    stage, ids = await after_a_takeover_with_many_forgotten_folders()
    stage.farm.forgotten.listed({"s1": ids})
    stage.farm.forgotten.listed({"s1": set()})
    await take_over_again(stage)
    stage.farm.forgotten.listed({"s2": ids | {"f" * 32}})
    assert stage.farm.forgotten.on("s0") == []
    await take_over_again(stage)
    stage.farm.forgotten.listed({"s2": ids | {"e" * 32}})
    assert "e" * 32 in stage.farm.forgotten.on("s0")


async def test_moving_a_forgotten_folder_away_during_a_takeover_puts_no_other_down_to_a_silent_store():
    stage, ids = await after_a_takeover_with_many_forgotten_folders()
    stage.farm.forgotten.listed({"s1": ids - {min(ids)}})
    assert stage.farm.forgotten.on("s0") == []


async def test_only_news_of_forgotten_folders_is_written_and_the_ledger_is_rid_of_those_that_are_gone():
    stage, ids = await after_a_takeover_with_many_forgotten_folders()
    stage.farm.forgotten.listed({"s1": ids})
    assert not stage.farm.catalog.writes and stage.farm.forgotten.on("s1") == sorted(ids)
    stage.farm.forgotten.listed({"s1": set(), "s2": set()})
    stage.settle()
    assert not any(min(ids) in key for key in stage.ledger)


async def test_forgotten_folders_that_release_0_8_noted_still_count():
    stage = Stage()
    stage.ledger["forgotten"] = msgspec.msgpack.encode({"s0": (["f0"], "digest"), "s1": (["f0", "f1"], "digest")})
    for _ in range(2):
        await take_over_again(stage)
        assert [stage.farm.forgotten.on(store) for store in ("s0", "s1", "s2")] == [["f0"], ["f0", "f1"], []]
    assert "forgotten" not in stage.ledger


@pytest.mark.parametrize("another_is_down", [False, True])
async def test_a_dead_store_is_let_go_once_a_forgotten_folder_is_whole_without_it(monkeypatch, another_is_down):
    monkeypatch.setattr("slicefarm.coordinator.upkeep.drainer._LOOK_AT_DRAINS_S", 0.01)
    stage = Upkeep(stores=4)
    stage.disks.scan_id, stage.disks.blobs["s1"] = "f0f0", {"flats.0.abc"}
    for store in ["s0", "s3"][: 1 + another_is_down]:
        stage.give_up_on(store)
    stage.farm.upkeep.draining_requested("s0", True)
    draining = asyncio.create_task(stage.caretaker.run())
    await asyncio.sleep(10)
    assert draining.cancel() and len(stage.holders("flats")) == 2
    assert stage.farm.fleet.stores["s0"].scans_to_move == ["blobs/f0f0 (unknown to the ledger)"] * another_is_down


@pytest.mark.parametrize("fate", ["kept", "archived", "deleted"])
async def test_a_folder_that_was_once_forgotten_holds_up_no_drain_after_its_scan_has_left_the_stores(fate):
    stage = await ended()
    stage.farm.forgotten.listed({"s1": {stage.scan.id}})
    if fate != "kept":
        (stage.farm.upkeep.scan_archived if fate == "archived" else stage.farm.lifecycle.scan_deleted)(stage.scan)
    stage.settle()
    stage.term.history = History(stage.farm.catalog, MemoryLedger(stage.ledger))
    assert bool(await stage.caretaker.drainer._unknown_on("s0")) == (fate == "kept")


async def test_large_slices_leave_a_draining_store_although_the_disks_are_slow():
    stage = Upkeep()
    stage.scan = stage.accept("g/wide", settings(rows=1, columns=4096, angles=4, tolerance=0))
    stage.disks.scan_id = stage.scan.id
    stage.finish(stage.scan)
    stage.write()

    async def read_at_5_mb_a_second(store, path, asked, answer, timeout_s=5):
        if timeout_s < stage.scan.settings.packed_slice_bytes / 5e6:
            raise unavailable("No answer.")
        return asked.blobs

    stage.disks._call, stage.disks.verify = read_at_5_mb_a_second, partial(Stores.verify, stage.disks)
    stage.farm.upkeep.draining_requested("s0", True)
    await stage.audit()
    assert stage.holders("slices") == ["s1", "s2"]
