"""Repairs on stores that are nearly full. Every blob here takes as much as admission reckons with."""

import itertools
import math
from collections import defaultdict

import pytest

from slicefarm.blobs.protocol import TARGET_FAILED, Listing
from slicefarm.coordinator.core.health.verdict import judge
from slicefarm.coordinator.core.upkeep.room import Purpose
from slicefarm.coordinator.salvage import Salvage
from slicefarm.coordinator.upkeep.caretaker import Caretaker
from slicefarm.model.errors import Problem
from slicefarm.model.messages.stores import StoreReport
from slicefarm.model.records import Record, blob_name
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import Stage, config, settings
from tests.coordinator.test_upkeep import SetsOfNames, Term

pytestmark = pytest.mark.usefixtures("disks_without_pages")

SMALL = settings(rows=4, columns=16, angles=12)
DISK_BYTES = 1000 * SMALL.frame_bytes


class SmallDisks(SetsOfNames):
    def __init__(self, cluster):
        super().__init__(cluster)
        self.held = {store: defaultdict(set) for store in self.members}

    def free_bytes(self, store):
        return DISK_BYTES - sum(size_of(blob) for blobs in self.held[store].values() for blob in blobs)

    async def list_blobs(self, store, scan_id):
        self.reach(store)
        return Listing(set(self.held[store][scan_id]), set(), "ticket")

    async def summarise(self, store, scan_ids):
        return {each: (await self.list_blobs(store, each)).summary for each in scan_ids}

    async def drop(self, store, request):
        self.held[store][request.scan_id].difference_update(request.blobs)

    async def copy(self, store, request):
        if self.free_bytes(request.to) < sum(map(size_of, request.blobs)):
            raise Problem(503, TARGET_FAILED, "It is full.")
        self.held[request.to][request.scan_id].update(request.blobs)
        return len(request.blobs)

    async def put_copy(self, store, scan_id, batch):
        self.held[store][scan_id].update(batch.blobs)


def size_of(blob):
    return {"manifest": 0, "slices": SMALL.packed_slice_bytes}.get(blob.partition(".")[0], SMALL.frame_bytes)


class Filling(Stage):
    def __init__(self, **fields):
        self.disks, self.scans = SmallDisks(config(**fields)), []
        self._pairs = itertools.cycle(itertools.combinations(self.disks.members, 2))
        super().__init__(**fields)
        term = Term(self.farm, self.disks)
        term.salvage = Salvage(self.farm.fleet, self.disks, MemoryLedger(self.ledger))
        self.caretaker = Caretaker(term)

    def stores_report(self):
        for store in self.disks.members.keys() - self.disks.silent:
            sizes = {"free_bytes": int(self.disks.free_bytes(store)), "total_bytes": DISK_BYTES}
            self.farm.store_reported(StoreReport(name=store, boot="1", rates=self.rates, **sizes))

    def fills(self):
        return [1 - self.disks.free_bytes(store) / DISK_BYTES for store in self.disks.members]

    def open(self, angles=12):
        self.scans.append(self.accept(f"g/{len(self.scans)}", settings(rows=4, columns=16, angles=angles)))
        return self.scans[-1]

    def write(self, scan, blob):
        """As a store does, it passes over those that are silent or full."""
        for pair in itertools.islice(self._pairs, 100):
            if all(s not in self.disks.silent and self.disks.free_bytes(s) >= size_of(blob) for s in pair):
                for store in pair:
                    self.disks.held[store][scan.id].add(blob)
                return pair
        raise AssertionError(f"There is no room for an accepted scan: {self.fills()}")

    def send(self, scan):
        for slot in list(scan.unsaved):
            self.farm.frames.seen(scan, {slot: Record("d1", self.write(scan, blob_name(slot, "d1")))})
        for row in range(4):
            self.result("w0", scan, row, holders=self.write(scan, blob_name(f"slices/{row}", "d1")))
        self.stores_report()

    async def audit_all(self, passes=4):
        """The stores report only between passes, so each pass plans on the same stale figures."""
        for _ in range(passes):
            for scan in self.scans:
                await self.caretaker.auditor.audit(scan.name)
            self.wait(0.2)

    def alarms(self):
        return [alarm.code for alarm in judge(self.farm, "leader").alarms]

    def single_copies(self):
        records = (record for scan in self.scans for record in scan.records.values())
        return sum(not self.disks.silent.isdisjoint(record.holders) for record in records)


async def filled(stores, fill):
    stage = Filling(stores=stores, repair_after_s=1)
    while sum(stage.fills()) / stores < fill:
        stage.send(stage.open())
    await stage.audit_all(passes=2)
    return stage


async def without_one_of(stores, fill):
    stage = await filled(stores, fill)
    stage.disks.silent.add("s0")
    stage.wait(4)
    return stage


@pytest.mark.parametrize("drained", [False, True])
async def test_repairs_and_drains_leave_a_running_scan_its_room(drained):
    stage = await without_one_of(3, 0.7)
    scan = stage.open(angles=150)
    stage.farm.upkeep.draining_requested("s0", drained)
    before = stage.single_copies()
    await stage.audit_all()
    assert stage.single_copies() < before
    stage.send(scan)
    assert scan.state == "complete"


@pytest.mark.parametrize(("stores", "fill"), [(3, 0.7), (4, 0.8), (6, 0.86)])
async def test_new_scans_are_accepted_during_a_long_outage_and_the_stores_are_level_after_it(stores, fill):
    stage = await without_one_of(stores, fill)
    await stage.audit_all()
    assert stage.fills()[1:] == pytest.approx([0.9] * (stores - 1), abs=0.005)
    stage.send(stage.open())
    stage.disks.silent.clear()
    for scan in stage.scans:
        stage.wait(0.1)
        await stage.caretaker.auditor.audit(scan.name)
    assert max(stage.fills()) - min(stage.fills()) < 0.06
    assert sum(stage.fills()) / stores < fill + 0.06


async def test_copies_of_a_store_that_is_gone_for_good_are_made_past_the_high_water_mark():
    stage = await without_one_of(3, 0.62)
    await stage.audit_all()
    assert stage.single_copies() and "no_room_for_repairs" in stage.alarms()
    stage.farm.upkeep.draining_requested("s0", True)
    await stage.audit_all()
    assert not stage.single_copies() and "no_room_for_repairs" not in stage.alarms()


async def with_third_copies(fill):
    stage = await filled(6, fill)
    audits = stage.farm.audits
    audits.survey_due = False
    for _ in range(2):
        while scan_id := audits.begin_next(math.inf):
            await stage.caretaker.take(scan_id, stage.caretaker.on_stores)
        assert stage.farm.findings.may_pass_mark or "no_room_for_third_copies" in stage.alarms()
        stage.farm.upkeep.look_for_room()
        await stage.audit_all()
    return stage


@pytest.mark.parametrize(
    ("fill", "all_fit", "some_pass"), [(0.63, True, True), (0.7, False, True), (0.8, False, False)]
)
async def test_third_copies_pass_the_high_water_mark_as_far_as_they_leave_room_for_repairs(fill, all_fit, some_pass):
    stage = await with_third_copies(fill)
    assert (min(len(record.holders) for scan in stage.scans for record in scan.records.values()) == 3) == all_fit
    assert ("no_room_for_third_copies" in stage.alarms()) != all_fit
    assert (max(stage.fills()) > 0.901) == some_pass  # The mark, and one frame.


@pytest.mark.parametrize(("fill", "lost"), [(0.68, "s3"), (0.7, "s0")])
async def test_the_third_copies_that_fit_leave_room_for_the_second_copies_of_a_lost_store(fill, lost):
    stage = await with_third_copies(fill)
    stage.disks.silent.add(lost)
    stage.wait(4)
    stage.farm.upkeep.draining_requested(lost, True)
    await stage.audit_all()
    assert all(len({*record.holders} - {lost}) >= 2 for scan in stage.scans for record in scan.records.values())


async def test_an_abandoned_scan_keeps_no_data_on_one_machine():
    stage = await without_one_of(3, 0.25)
    abandoned = stage.open(angles=700)
    stage.wait(70)
    await stage.audit_all()
    assert abandoned.state == "stalled" and not stage.single_copies()


async def test_a_drain_that_does_not_fit_leaves_room_for_stalled_scans_and_new_ones():
    stage = await filled(3, 0.7)
    paused = stage.open(angles=120)
    stage.wait(70)
    stage.farm.upkeep.draining_requested("s0", True)
    await stage.audit_all()
    assert paused.state == "stalled" and stage.fills()[0] < 0.65
    stage.open(angles=80)


async def test_a_stalled_scan_gets_back_the_room_that_repairs_took_once_the_silent_store_returns():
    stage = await without_one_of(3, 0.7)
    paused, before = stage.open(angles=150), stage.single_copies()
    stage.wait(70)
    await stage.audit_all()
    assert paused.state == "stalled" and stage.single_copies() < before
    assert stage.disks.free_bytes("s1") < paused.unwritten_bytes
    stage.disks.silent.clear()
    await stage.audit_all()
    stage.send(paused)
    assert paused.state == "complete"


def test_a_disk_that_other_programs_have_filled_past_the_mark_still_takes_repairs():
    stage = Stage(free_gb=50)
    stage.stores = {"total_bytes": int(1e12)}
    stage.finish(stage.accept("g/a", SMALL))
    stage.stores_report()
    assert stage.farm.upkeep.spaces()["s0"].room_bytes[Purpose.STAND_IN] == pytest.approx(45e9, rel=0.01)
