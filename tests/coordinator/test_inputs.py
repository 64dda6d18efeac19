"""Results and centres name the frames that they were made from."""

import pytest
from msgspec.structs import replace

from slicefarm.coordinator.api.internal import hear_search
from slicefarm.model.config import WorkerSettings
from slicefarm.model.messages.work import Searched
from slicefarm.model.recipe import CenterSearch
from slicefarm.model.records import Record, digest_of
from slicefarm.worker.conveyor import Conveyor
from tests.coordinator.stage import HOLDERS, Stage, record_frames, settings
from tests.coordinator.terms import next_term

FLAT, LAST = "flats/0", "projections/99"


def measured(scan):
    angles = {f"projections/{number}": angle for number, angle in enumerate(scan.declared.angles_deg)}
    return {slot: Record(slot.encode().hex(), HOLDERS, angle_deg=angles.get(slot)) for slot in scan.unsaved}


def told(records, engine=None, **fields):
    """A stage whose scan has these records, the scan, and the orders of its worker."""
    stage = Stage(workers=1)
    scan = stage.accept("g/a", settings(measured_angles=True, **fields))
    stage.wait(0.5)
    scan.header = replace(scan.header, engine=engine or scan.header.engine)
    stage.farm.frames.seen(scan, records(measured(scan)))
    return stage, scan, stage.report("w0", [])


def known(*orders):
    conveyor = Conveyor(WorkerSettings())
    for each in orders:
        conveyor.orders_received(each)
    return conveyor.scans[orders[0].tasks[0].scan_id]


def as_they_are(records):
    return records


def other_angle(records):
    return records | {LAST: replace(records[LAST], angle_deg=179.0)}


def other_pixels(records):
    return records | {FLAT: replace(records[FLAT], digest="other")}


def one_less(records):
    return {slot: record for slot, record in records.items() if slot != LAST}


@pytest.mark.parametrize(("frames", "is_published"), [(as_they_are, True), (other_angle, False), (other_pixels, False)])
def test_a_slice_of_other_pixels_or_angles_is_not_published(frames, is_published):
    stage, scan, _ = told(as_they_are)
    stage.result("w0", scan, 5, inputs=known(told(frames)[2]).inputs)
    assert bool(scan.publications) == is_published


def test_scans_of_an_earlier_engine_name_their_frames_as_its_release_did():
    _, scan, orders = told(as_they_are, engine="fourier-9:0123")
    as_released = digest_of("".join(scan.records[slot].digest for slot in scan.declared.frame_slots()).encode())
    assert scan.inputs == known(orders).inputs == as_released


@pytest.mark.parametrize("frames", [as_they_are, other_angle, other_pixels, one_less])
async def test_a_centre_is_taken_only_if_its_frames_are_saved(frames):
    stage, scan, _ = told(frames, center=None)
    stage.settle()
    record_frames(stage.ledger, scan.id, scan.records)
    searched = Searched(scan.id, CenterSearch(center=1000, spread=0), known(told(as_they_are)[2]).named_frames())
    async with next_term(stage) as term:
        await hear_search(term, searched)
        assert term.farm.catalog.open[scan.id].settings.center == (1000 if frames is as_they_are else None)


@pytest.mark.parametrize("frames", [as_they_are, other_angle, other_pixels])
def test_a_worker_begins_again_if_a_rebuilt_ledger_has_other_frames(frames):
    conveyor = Conveyor(WorkerSettings())
    conveyor.orders_received(told(as_they_are)[2])
    jobs = list(conveyor.jobs.values())
    _, scan, orders = told(frames)
    conveyor.orders_received(orders)
    assert jobs
    assert all(conveyor.holds(job) == (frames is as_they_are) for job in jobs)
    assert conveyor.scans[scan.id].inputs == scan.inputs


def test_a_worker_begins_again_if_a_rebuilt_ledger_has_another_centre():
    orders = told(as_they_are, center=None)[2]
    each = [replace(orders, scans=[replace(orders.scans[0], center=center)]) for center in (1000, None, 1001)]
    assert [known(*each[:count]).settings.center for count in (1, 2, 3)] == [1000, 1000, 1001]
