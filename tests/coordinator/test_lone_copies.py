"""Data that is down to one copy gets another without delay, and counts as a pending repair until then."""

import asyncio

import pytest

from slicefarm.blobs.protocol import TARGET_FAILED
from slicefarm.model.errors import Problem
from slicefarm.model.records import Record, blob_name
from slicefarm.model.scan import ScanSettings
from slicefarm.model.segments import SEGMENT_RECORDS, Kind
from tests.coordinator.world import in_no_time, world_of


async def series_with_an_ended_segment(world):
    turning = {"angle_start_deg": 0, "angle_step_deg": 15, "max_projections": 2 * SEGMENT_RECORDS, "window": 12}
    series = world.accept("g/series", ScanSettings(rows=4, columns=16, center=8, flats=1, stride=9000, **turning))
    segment = world.farm.segments.begin(series, Kind.FRAMES, 0)
    records = {f"projections/{index}": Record("d1", ("s0", "s1")) for index in range(SEGMENT_RECORDS)}
    world.ids[segment.name], world.blobs[segment.name] = segment.id, {blob_name(slot, "d1") for slot in records}
    for store in ("s0", "s1"):
        world.disks.held[store][segment.id] |= world.blobs[segment.name]
    world.farm.frames.seen(segment, records)
    await world.come_to_rest()
    assert segment.header.manifest and not series.header.ended
    return series


async def roomy_world(**fields):
    world = await world_of(**fields)
    world.disks.free_bytes, world.disks.copy_s = lambda _: 1e12, 1e-5
    world.stores_report()
    return world


@pytest.mark.parametrize(("stall_after_s", "phase"), [(1000, "active"), (1, "stalled")])
@in_no_time
async def test_the_older_segments_of_a_series_that_goes_on_do_not_wait_for_a_silent_store(stall_after_s, phase):
    series = await series_with_an_ended_segment(world := await roomy_world(stall_after_s=stall_after_s))
    await world.until(lambda: series.header.phase == phase)
    world.stop("s0")
    await asyncio.sleep(10)
    assert world.copies() == {2}


@in_no_time
async def test_those_of_an_ended_series_wait():
    series = await series_with_an_ended_segment(world := await roomy_world())
    world.farm.lifecycle.scan_cancelled(series)
    world.stop("s0")
    await asyncio.sleep(10)
    assert world.copies() == {1} and world.farm.upkeep.repairs_pending


@in_no_time
async def test_a_reboot_copies_nothing_of_a_series_that_still_has_two_copies():
    await series_with_an_ended_segment(world := await roomy_world(stores=6, stall_after_s=1000))
    assert world.copies() == {3}
    world.stop("s0")
    await asyncio.sleep(10)
    assert world.copies() == {2}


@in_no_time
async def test_a_scan_with_no_manifest_stays_under_repair_while_its_copies_fail():
    world = await roomy_world()
    (name,) = await world.run_scans(1)
    await world.come_to_rest()
    for held in world.disks.held.values():
        held[world.ids[name]] &= world.blobs[name]
    world.start("s0", empty=True)

    async def fail(store, request):
        raise Problem(503, TARGET_FAILED, "It is still starting.")

    world.disks.copy = fail
    await world.take_over()
    await asyncio.sleep(5)
    for _ in range(50):
        await asyncio.sleep(0.1)
        assert world.farm.upkeep.repairs_pending and 1 in world.copies()
    del world.disks.copy
    await asyncio.sleep(2)
    assert world.copies() == {2} and not world.farm.upkeep.repairs_pending
