"""On six machines, ended scans have three copies."""

import asyncio
import itertools
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from slicefarm.coordinator.core.health.verdict import judge
from slicefarm.model.changes import Nodes
from slicefarm.model.records import Record
from tests.coordinator.stage import config
from tests.coordinator.test_series_admission import series
from tests.coordinator.world import in_no_time, world_of

pytestmark = pytest.mark.usefixtures("disks_without_pages")


def join(world, count, racks=0):
    stores = config(len(world.disks.members) + count, racks).stores[-count:]
    stores = [replace(store, data_dir=store.name) for store in stores]
    world.farm.enrolling.joining_requested(Nodes(stores=stores), world.farm.roll_call)


@pytest.mark.parametrize("racks", [0, 2, 3])
@in_no_time
async def test_ended_scans_outlast_any_two_disks(racks):
    world = await world_of(stores=6, racks=racks)
    await world.run_scans(2)
    for pair in itertools.combinations(list(world.disks.members), 2):
        await world.come_to_rest()
        assert world.copies() == {3} and min(world.racks()) >= 2
        assert not (world.farm.losses.lost or world.farm.losses.unreachable)
        for store in pair:
            world.start(store, empty=True)
        await world.take_over()


@pytest.mark.parametrize(("stores", "setting", "copies"), [(5, None, 2), (6, 2, 2), (3, 3, 3)])
@in_no_time
async def test_the_number_of_copies_follows_the_machines_unless_it_is_set(stores, setting, copies):
    world = await world_of(stores=stores, ended_copies=setting)
    await world.run_scans(1)
    await world.come_to_rest()
    assert world.copies() == {copies}


@in_no_time
async def test_a_reboot_copies_nothing_and_a_longer_silence_is_made_up_for_until_it_ends():
    world = await world_of(stores=6, racks=3, repair_after_s=30)
    await world.run_scans(4)
    await world.come_to_rest()
    made = world.disks.calls["copy"]
    world.stop("s0")
    await world.come_to_rest()
    assert world.disks.calls["copy"] == made
    await world.until(lambda: world.copies() == {3})
    world.start("s0")
    await world.come_to_rest()
    assert world.copies() == {3}


@in_no_time
async def test_a_copy_that_is_gone_is_replaced_while_another_holder_reboots():
    world = await world_of(stores=6)
    (name,) = await world.run_scans(1)
    await world.come_to_rest()
    rebooting, emptied, _ = sorted(world.holders(name, "flats.0.d1"))
    world.stop(rebooting)
    world.start(emptied, empty=True)
    await world.come_to_rest()
    assert min(world.copies()) == 2


@in_no_time
async def test_a_slice_that_upkeep_has_copied_is_not_decoded_again_but_any_other_new_copy_is():
    world = await world_of(stores=6)
    (name,) = await world.run_scans(1)
    await world.come_to_rest()
    read, verify = [], world.disks.verify
    world.disks.verify = lambda store, scan_id, blobs, _: read.extend(blobs) or verify(store, scan_id, blobs)
    await world.run_scans(1)
    await world.come_to_rest()
    assert world.copies() == {3} and not [blob for blob in read if blob.startswith("slices")]
    holders, held = world.holders(name, blob := "slices.0.d1"), world.disks.held
    held[min(holders)][world.ids[name]].remove(blob)
    held[min(held.keys() - holders)][world.ids[name]].add(blob)
    await world.until(lambda: blob in read)


@in_no_time
async def test_third_copies_give_way_to_the_next_scan_s_tail_but_not_for_long():
    world = await world_of(stores=3, ended_copies=3, stall_after_s=1000)
    await world.send(world.open(angles=100))
    world.disks.copy_s, second, made = 0.1, world.open(angles=200), []
    with patch("slicefarm.coordinator.core.upkeep.pacing._BATCH_BLOBS", 1):
        for has_its_frames in (False, True, False):
            world.save(second, list(second.unsaved) * has_its_frames)
            before = world.disks.calls["copy"]
            await asyncio.sleep(5 if has_its_frames else 4)
            made.append(world.disks.calls["copy"] - before)
    assert 0 < 3 * made[1] < min(made[0], made[2])


@in_no_time
async def test_third_copies_all_but_stop_while_frames_queue_and_go_on_straight_afterwards():
    world = await world_of(stores=3, ended_copies=3, stall_after_s=1000)
    await world.send(world.open(angles=100))
    world.open(angles=200)
    with patch("slicefarm.coordinator.core.upkeep.pacing._BATCH_BLOBS", 1):
        for store in world.farm.fleet.stores.values():
            store.queued_at_s = world.farm.fleet.now_s + 22
        await asyncio.sleep(22)
        assert 2 <= world.disks.calls["copy"] <= 3
        await world.until(lambda: world.copies() == {3}, within_s=6)


@in_no_time
async def test_third_copies_go_on_after_ten_minutes_although_frames_still_queue():
    world = await world_of(stores=3, ended_copies=3, stall_after_s=2000)
    await world.send(world.open(angles=200))
    world.open(angles=20)
    with patch("slicefarm.coordinator.core.upkeep.pacing._BATCH_BLOBS", 1):
        for store in world.farm.fleet.stores.values():
            store.queued_at_s = world.farm.fleet.now_s + 2000
        await asyncio.sleep(590)
        assert 2 in world.copies()
        await world.until(lambda: world.copies() == {3})


@in_no_time
async def test_the_flats_of_a_running_series_get_their_third_copies():
    world = await world_of(stores=6, stall_after_s=1000)
    await world.come_to_rest()
    scan = world.accept("g/a", series(1, rows=2, columns=16, fps=20, window=10))
    world.ids[scan.name], world.blobs[scan.name] = scan.id, set()
    world.farm.frames.seen(scan, {"flats/0": Record("d1", world.write(scan, "flats/0"))})
    await world.until(lambda: not world.farm.audits.pending)
    assert world.copies() == {3} and len(scan.records["flats/0"].holders) == 3


@in_no_time
async def test_a_drain_goes_on_while_frames_queue():
    world = await world_of(stores=4, stall_after_s=1000)
    await world.send(world.open(angles=100))
    world.open(angles=200)
    for store in world.farm.fleet.stores.values():
        store.queued_at_s = world.farm.fleet.now_s + 1000
    with patch("slicefarm.coordinator.core.upkeep.pacing._BATCH_BLOBS", 1):
        await world.drain("s0")
        await world.until(lambda: world.is_drained("s0"))


@in_no_time
async def test_scans_that_are_repaired_together_do_not_queue_at_the_emptiest_store(monkeypatch):
    monkeypatch.setattr("tests.coordinator.world.DISK_BYTES", 2 * 10**12)
    world = await world_of(stores=12, ended_copies=2)
    world.disks.free_bytes = lambda store: 10**12 + 10**9 * (store == "s2")
    world.stop(*(others := world.disks.members.keys() - {"s0", "s1"}))
    await world.run_scans(4)
    world.disks.stopped.clear()
    await world.come_to_rest()
    world.disks.copy_s = 0.1
    await world.drain("s0")
    await world.until(lambda: world.is_drained("s0"))
    assert len({store for name in world.ids for store in world.holders(name, "slices.0.d1")} & others) > 1


@pytest.mark.parametrize("is_down", [False, True])
@in_no_time
async def test_a_store_leaves_a_cluster_that_has_no_room_for_third_copies(is_down):
    world = await world_of(stores=7)
    await world.run_scans(3)
    await world.come_to_rest()
    free_bytes = world.disks.free_bytes
    world.disks.free_bytes = lambda _: 1
    world.stop(*["s0"] * is_down)
    await world.come_to_rest()
    await world.drain("s0")
    await world.until(lambda: world.is_drained("s0"))
    world.farm.enrolling.leaving_requested("s0", world.farm.roll_call)
    await world.come_to_rest()
    assert world.copies(but=["s0"]) == {2, 3}
    assert "no_room_for_third_copies" in [alarm.code for alarm in judge(world.farm, "c").alarms]
    world.disks.free_bytes = free_bytes
    await world.until(lambda: world.copies(but=["s0"]) == {3})


@pytest.mark.parametrize(("stores", "added", "racks"), [(3, 1, 0), (5, 1, 0), (6, 3, 3), (8, 4, 2)])
@in_no_time
async def test_data_evens_out_to_within_ten_points_after_stores_join(stores, added, racks):
    world = await world_of(stores=stores, racks=racks)
    while min(world.fills()) < 0.3:
        await world.send(world.open(angles=60))
    await world.come_to_rest()
    join(world, added, racks)
    await world.until(lambda: max(world.fills()) - min(world.fills()) < 0.1, within_s=300)
    await world.come_to_rest()
    assert max(world.fills()) - min(world.fills()) < 0.1
    assert world.copies() == {3 if stores + added >= 6 else 2} and min(world.racks()) >= 2
