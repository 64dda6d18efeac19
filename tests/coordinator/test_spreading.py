"""Copies get into two racks, and the stores' fills even out."""

import asyncio
from unittest.mock import patch

import pytest

from slicefarm.model.records import Record
from tests.coordinator.stage import config
from tests.coordinator.world import in_no_time, world_of

pytestmark = pytest.mark.usefixtures("disks_without_pages")


@pytest.mark.parametrize(("setting", "copies"), [(2, 2), (None, 3)])
@in_no_time
async def test_what_a_lost_rack_had_is_made_again_in_two_others(setting, copies):
    world = await world_of(stores=6, racks=3, repair_after_s=5, ended_copies=setting)
    await world.run_scans(5)
    world.stop("s0", "s3")
    await world.until(lambda: world.copies() == {copies})
    for store in ("s0", "s3"):
        world.disks.held[store].clear()
    assert world.racks() == {2}


@in_no_time
async def test_copies_that_were_saved_in_one_of_two_racks_are_left_alone_until_the_other_is_back():
    world = await world_of(stores=4, racks=2)
    world.stop("s0", "s2")
    await asyncio.sleep(4)
    await world.run_scans(3)
    await world.come_to_rest()
    listings = world.disks.calls["list_blobs"]
    await asyncio.sleep(10)
    assert world.racks() == {1} and world.disks.calls["list_blobs"] == listings
    world.start("s0")
    await asyncio.sleep(0.3)
    await world.until(lambda: not world.farm.upkeep.repairs_pending)
    assert world.racks() == world.copies() == {2}


@pytest.mark.parametrize("slot", ["projections/0", "slices/0"])
@in_no_time
async def test_a_new_record_in_one_rack_is_a_repair_although_no_store_was_missed(slot):
    world = await world_of(stores=4, racks=2)
    scan = world.open()
    world.farm.frames.seen(scan, {it: Record("d1", world.write(scan, it)) for it in scan.unsaved if it != slot})
    await world.come_to_rest()
    world.stop("s1", "s3")
    holders = world.write(scan, slot)
    world.disks.stopped.clear()
    if slot in scan.unsaved:
        world.farm.frames.seen(scan, {slot: Record("d1", holders)})
    else:
        world.result("w0", scan, 0, holders=holders)
    assert world.racks() == {1, 2} and world.farm.upkeep.repairs_pending
    await world.until(lambda: not world.farm.upkeep.repairs_pending)
    assert world.racks() == world.copies() == {2} and scan.header.phase == "active"


@in_no_time
async def test_third_copies_outlast_the_drain_of_one_of_two_racks_and_spread_when_it_is_undone():
    world, rack = await world_of(stores=7, racks=2), ["s1", "s3", "s5"]
    await world.run_scans(1)
    await world.come_to_rest()
    for store in rack:
        await world.drain(store)
    await world.until(lambda: all(map(world.is_drained, rack)))
    await world.run_scans(1)
    await world.come_to_rest()
    assert (world.copies(), world.racks()) == ({3}, {1})
    await world.drain("s1", False)
    await asyncio.sleep(0.3)
    await world.until(lambda: not world.farm.upkeep.repairs_pending)
    assert world.racks() == {2}


@in_no_time
async def test_third_copies_are_made_in_one_rack_while_the_other_is_full():
    world = await world_of(stores=6, racks=2)
    free_bytes, scan = world.disks.free_bytes, world.open()
    world.disks.free_bytes = lambda store: free_bytes(store) * (store in ("s0", "s2", "s4"))
    await world.send(scan)
    await world.come_to_rest()
    assert world.copies() == {3} and world.farm.findings.in_one_rack


@in_no_time
async def test_old_scans_spread_when_a_cluster_is_given_racks():
    world = await world_of(stores=4)
    await world.run_scans(3)
    await world.come_to_rest()
    world.config = config(stores=4, racks=2)
    world.disks.members = world.config.membership
    assert world.racks() == {1, 2}
    await world.take_over()
    await world.come_to_rest()
    assert world.racks() == world.copies() == {2}


async def with_one_store_empty(fill, **fields):
    world = await world_of(**fields)
    await world.drain("s0")
    while max(world.fills()) < fill:
        await world.send(world.open(angles=60))
    await world.come_to_rest()
    await world.drain("s0", False)
    return world


@pytest.mark.parametrize(("stores", "racks", "copies"), [(3, 0, 2), (4, 2, 2), (6, 3, 2), (6, 3, 3)])
@in_no_time
async def test_fills_even_out_with_no_copy_to_spare_and_no_moment_of_risk(stores, racks, copies):
    world = await with_one_store_empty(0.6, stores=stores, racks=racks, ended_copies=copies)

    def is_even():
        assert min(world.racks()) >= 2 and not world.farm.upkeep.repairs_pending
        return max(world.fills()) - min(world.fills()) < 0.1

    await world.until(is_even)
    await world.come_to_rest()
    assert is_even() and world.copies() == {copies}
    assert world.disks.calls["copy"] < 1.3 * sum(map(len, world.disks.held["s0"].values()))


@in_no_time
async def test_racks_that_can_never_get_even_are_left_in_peace():
    world = await world_of(stores=3, racks=2)
    await world.send(world.open(angles=400))
    await asyncio.sleep(10)
    calls = world.disks.calls.copy()
    await asyncio.sleep(20)
    assert max(world.fills()) - min(world.fills()) > 0.1
    assert world.disks.calls["list_blobs"] == calls["list_blobs"] and not calls["copy"]


@in_no_time
async def test_a_running_scans_frame_that_lost_its_slot_leaves_stores_that_hold_nothing_else():
    world = await world_of(stores=4, stall_after_s=600)
    scan = world.open()
    await world.come_to_rest()
    world.farm.frames.seen(scan, {"flats/0": Record("d1", holders := world.write(scan, "flats/0"))})
    (held := world.disks.held[min(world.disks.members.keys() - holders)][scan.id]).add("flats.0.d2")
    await world.until(lambda: "flats.0.d2" not in held, within_s=20)
    assert scan.header.phase == "active" and world.copies() == {2}


@pytest.mark.parametrize("has_ended", [False, True])
@in_no_time
async def test_a_scan_is_not_audited_again_while_the_other_rack_stays_full(has_ended):
    world = await world_of(stores=4, racks=2, stall_after_s=1000)
    free_bytes, scan = world.disks.free_bytes, world.open(angles=100)
    world.disks.free_bytes = lambda store: free_bytes(store) * (store in ("s0", "s2"))

    def send_one():
        for slot in list(scan.unsaved)[:1]:
            world.farm.frames.seen(scan, {slot: Record("d1", world.write(scan, slot))})

    await world.send(scan) if has_ended else send_one()
    await world.come_to_rest()
    with patch.object(world.farm.audits, "finished", wraps=world.farm.audits.finished) as audited:
        for _ in range(60):
            send_one()
            await asyncio.sleep(1)
    assert not audited.called and world.farm.findings.in_one_rack
    world.disks.held["s0"][scan.id].remove(min(world.blobs[scan.name]))
    await world.until(lambda: world.copies() == {2}, within_s=20)
    world.disks.free_bytes = free_bytes
    await world.until(lambda: world.racks() == {2}, within_s=20)
