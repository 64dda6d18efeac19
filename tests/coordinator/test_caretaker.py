"""Stories of all of upkeep at once, judged by what the stores and the archive hold in the end."""

import asyncio
import math
import random
from unittest.mock import patch

import pytest

from slicefarm.blobs.protocol import ARCHIVE_DESCRIPTION
from slicefarm.model.errors import Problem, unavailable
from tests.coordinator.world import in_no_time, world_of

pytestmark = pytest.mark.usefixtures("disks_without_pages")


async def with_archived(count, **fields):
    world = await world_of(archive_dir="/archive", **fields)
    await world.archive(*(names := await world.run_scans(count)))
    await world.until(lambda: all(map(world.has_moved, names)))
    await world.come_to_rest()
    return world, names


@in_no_time
async def test_files_of_a_deleted_scan_that_turn_up_later_are_erased_with_no_event():
    world = await world_of(archive_dir="/archive")
    (name,) = await world.run_scans(1)
    await world.delete(name)
    await world.come_to_rest()
    for place in (world.disks.held["s0"], world.disks.archive):
        place[world.ids[name]].add("flats.0.d1")
    await world.until(lambda: not world.is_on_stores(name) and not world.is_in_archive(name), within_s=20)


@in_no_time
async def test_a_deleted_scan_is_found_in_an_archive_that_was_unmounted_at_the_takeover():
    world, (name,) = await with_archived(1)
    world.disks.is_mounted = False
    await world.delete(name)
    await world.take_over()
    await asyncio.sleep(5)
    world.disks.is_mounted = True
    await world.until(lambda: not world.is_in_archive(name), within_s=20)


@in_no_time
async def test_an_archive_that_hangs_holds_up_the_repair_and_drain_of_only_the_two_scans_that_it_has():
    world, archived = await with_archived(8)
    waiting, others = await world.run_scans(20), await world.run_scans(5)
    await world.come_to_rest()
    world.disks.archive_s = math.inf
    await world.delete(*archived)
    await world.archive(*waiting)
    world.start("s0", empty=True)
    await world.until(lambda: sum(world.copies(name) != {2} for name in world.blobs) <= 2, within_s=5)
    await world.until(lambda: world.copies(*others) == {2}, within_s=1)
    await world.drain("s1")
    await world.until(lambda: world.is_drained("s1"), within_s=45)
    assert world.copies(but=["s1"]) == {2}


@in_no_time
async def test_a_scan_that_the_archive_keeps_busy_is_repaired_between_its_turns():
    world = await world_of(archive_dir="/archive")
    (name,) = await world.run_scans(1)
    world.disks.archive_s = math.inf
    await world.archive(name)
    await asyncio.sleep(5)
    world.start("s0", empty=True)
    await world.until(lambda: world.copies(name) == {2}, within_s=35)


@in_no_time
async def test_deletions_and_the_freeing_of_stores_pass_a_backlog_of_archiving():
    world, (old,) = await with_archived(1)
    world.disks.archive_s = 1
    await world.archive(*(backlog := await world.run_scans(30)))
    await asyncio.sleep(30)
    written = [name for name in backlog if world.is_in_archive(name)]
    assert len(written) - 2 <= sum(map(world.has_moved, written)) > 0
    await world.delete(old)
    await world.until(lambda: not world.is_in_archive(old), within_s=10)
    assert not all(map(world.has_moved, backlog))


@in_no_time
async def test_a_deletion_that_waits_for_one_store_takes_only_one_turn_in_the_archive():
    world, (name,) = await with_archived(1)

    async def refuse(*_):
        raise Problem(503, "unavailable", "Read-only file system.")

    world.disks.erase = refuse
    await world.delete(name)
    await asyncio.sleep(20)
    assert world.disks.calls["erase_from_archive"] == 1 and world.farm.audits.pending


@in_no_time
async def test_an_old_scan_is_archived_although_a_store_keeps_restarting():
    world = await world_of(archive_dir="/archive", archive_after_s=1)
    (name,) = await world.run_scans(1)
    await world.until(lambda: world.start("s0") or world.has_moved(name), within_s=20)


@in_no_time
async def test_an_old_scan_is_archived_although_the_clock_was_far_behind_at_the_takeover():
    with patch("time.time", return_value=-86400.0):
        world = await world_of(archive_dir="/archive", archive_after_s=1)
    (name,) = await world.run_scans(1)
    await world.until(lambda: world.has_moved(name), within_s=20)


@in_no_time
async def test_an_archive_that_has_gone_is_noticed_between_passes_with_no_reader(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.upkeep.scrubber._LEAST_REST_S", 3600)
    world, (name,) = await with_archived(1)
    world.disks.is_mounted = False
    await world.until(lambda: world.farm.losses.unreachable, within_s=5)
    assert world.farm.losses.unreachable[name].note == "It is not mounted."
    world.disks.is_mounted = True
    await world.until(lambda: not world.farm.losses.unreachable, within_s=5)


@in_no_time
async def test_a_survey_that_has_waited_for_minutes_does_not_rest_from_that():
    world = await world_of()
    await world.run_scans(1)
    await world.come_to_rest()
    summarise, is_over = world.disks.summarise, asyncio.Event()

    async def wait_and_summarise(*asked):
        await is_over.wait()
        return await summarise(*asked)

    world.disks.summarise = wait_and_summarise
    await asyncio.sleep(120)
    is_over.set()
    await asyncio.sleep(1)
    world.disks.held["s0"].clear()
    await world.until(lambda: world.copies() == {2}, within_s=20)


@in_no_time
async def test_a_manifest_that_is_only_out_of_reach_is_not_said_to_be_gone():
    world = await world_of(stores=5)
    (name,) = await world.run_scans(1)
    await world.come_to_rest()
    holders = (await world.term.entry(name)).header.manifest.holders
    world.disks.held[min(world.disks.members.keys() - holders)][world.ids[name]] |= world.blobs[name]
    world.stop(*holders)
    await world.take_over()
    await world.until(lambda: name in world.farm.losses.unreachable)
    assert world.farm.losses.unreachable[name].note.startswith("Until its manifest is back")
    with pytest.raises(Problem, match="there is no answer from"):
        await world.term.scan(name)


@pytest.mark.parametrize("seed", range(8))
@in_no_time
async def test_nothing_is_lost_or_left_over_whatever_happens_to_one_store_at_a_time(seed, caplog):
    """The next disk is wiped as soon as the leader calls all repairs done, and a drained one as soon as it may be."""
    dice = random.Random(seed)
    world = await world_of(stores=dice.choice([3, 4, 5]), racks=seed % 4, archive_dir="/archive", repair_after_s=5)

    async def meanwhile():
        for _ in range(dice.randrange(4)):
            action, name = dice.random(), dice.choice([*world.blobs, *await world.run_scans(1)])
            if action < 0.2:
                await world.take_over()
            elif action < 0.6:
                await (world.archive if action < 0.4 else world.delete)(name)
            await asyncio.sleep(dice.choice([0, 0.1, 1, 4]))

    for store in dice.choices(list(world.disks.members), k=8):
        is_stopped, is_drained = dice.random() < 0.7, dice.random() < 0.4
        world.stop(*[store] * is_stopped)
        await meanwhile()
        if is_drained:
            await world.drain(store)
            await meanwhile()
            await world.until(lambda store=store: world.is_drained(store))
            stored = [name for name in world.blobs if not world.blobs[name] <= world.disks.archive[world.ids[name]]]
            assert not stored or min(world.copies(*stored, but=[store])) >= 2
            await world.drain(store, False)
        world.start(store, empty=dice.random() < 0.5)
        await meanwhile()
        await asyncio.sleep(0.3)
        await world.until(lambda: not world.farm.upkeep.repairs_pending)
    await asyncio.sleep(20)
    await world.come_to_rest()
    for name in world.ids:
        if name in world.blobs:
            assert world.has_moved(name) or (world.copies(name) == {2} and not world.is_in_archive(name))
        else:
            assert not world.is_on_stores(name) and not world.is_in_archive(name)
    assert not world.farm.losses.lost and not world.farm.losses.unreachable and "Traceback" not in caplog.text


@in_no_time
async def test_an_archived_scan_that_is_restored_on_the_stores_gets_its_description_before_they_let_go_of_it():
    world, (name,) = await with_archived(1)
    scan_id = world.ids[name]
    with patch.object(world.term.history, "shuffled", side_effect=unavailable("No pass is due.")):
        await asyncio.sleep(1)
        world.disks.archive[scan_id] = {blob for blob in world.disks.archive[scan_id] if blob.startswith("manifest")}
        world.disks.held["s0"][scan_id] |= world.blobs[name]
        await world.until(lambda: not world.is_on_stores(name))
        assert world.disks.archive[scan_id] > {*world.blobs[name], ARCHIVE_DESCRIPTION}
