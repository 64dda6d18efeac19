"""The coordinator's and the workers' cores together, under any order of events, lost messages and crashes.

A frame's "pixels" are its digest and a running sum is the list of those added, so a slice is right only if exactly the
saved frames went in, in order.
"""

import msgspec
from hypothesis import HealthCheck
from hypothesis import settings as hypothesis_settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, invariant, rule

from slicefarm.coordinator.core.writes import take_batch
from slicefarm.model.config import WorkerSettings
from slicefarm.model.errors import Problem
from slicefarm.model.messages.stores import SavedFrames, StoreReport
from slicefarm.model.messages.work import Result
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import HEADERS_PREFIX, Header, Record, ScanKeys, digest_of
from slicefarm.model.speed import Speed
from slicefarm.worker.conveyor import Conveyor
from tests.coordinator.stage import (
    ENGINE,
    HOLDERS,
    apply,
    config,
    record_frames,
    settings,
    take_over,
    under,
    worker_report,
)

any_index = st.integers(0, 1000)


def slice_digest(frames, row):
    return digest_of(f"{frames} {row}".encode())


class SimulatedWorker:
    def __init__(self, boot, worker_settings):
        self.boot, self.conveyor, self.sums, self.results = boot, Conveyor(worker_settings), {}, []

    def report(self):
        conveyor = self.conveyor
        tasks = [job.progress for job in conveyor.jobs.values()]
        cursors = {scan_id: scan.cursor for scan_id, scan in conveyor.scans.items()}
        return worker_report(self.boot, memory_gb=0.6, tasks=tasks, term=conveyor.term, cursors=cursors)

    def fetch(self, now_s, lose_every=None):
        if chunk := self.conveyor.next_fetch(now_s) or self.conveyor.next_fetch(now_s, from_archive=True):
            came = [p for p in chunk.positions if not lose_every or p % lose_every]
            self.conveyor.chunk_fetched(chunk, {p: chunk.job.scan.frames[p].digest for p in came}, now_s)
        return chunk

    def compute(self):
        if chunk := self.conveyor.next_compute(Speed(1e12)):
            self.sums.setdefault(chunk.job, []).extend(chunk.frames)
            self.conveyor.chunk_computed(chunk)
        return chunk

    def give_back(self):
        if choice := self.conveyor.next_return(most_unsent=1):
            job, (row,) = choice.job, choice.rows
            self.conveyor.returned(choice)
            record = Record(slice_digest(self.sums[job], row), HOLDERS)
            self.results.append(Result(self.boot, job.task.scan_id, row, job.scan.inputs, ENGINE, record))
        return choice


class Cluster(RuleBasedStateMachine):
    @initialize(chunk=st.integers(1, 5), depth=st.sampled_from([None, 0, 1]), staging_mb=st.sampled_from([1e-6, 600]))
    def start(self, chunk, depth, staging_mb):
        self.worker_settings = WorkerSettings(chunk_angles=chunk, prefetch_chunks=depth, staging_mb=staging_mb)
        self.config, self.ledger, self.serial, self.now_s = config(), {}, 0, 0
        self.farm = take_over(self.config, self.ledger, self.fresh())
        self.workers = [SimulatedWorker(self.fresh(), self.worker_settings) for _ in range(3)]
        self.accepted, self.told = {}, {}
        self.everyone_works(rounds=4)

    def fresh(self):
        self.serial += 1
        return f"{self.serial:016x}"

    def records(self, scan_id):
        return RecordSet(scan_id).records_in(under(self.ledger, ScanKeys(scan_id).everything))

    def settle(self):
        while self.farm.catalog.writes:
            self.write_a_little(500)

    @rule(rows=st.integers(1, 40), angles=st.integers(2, 6), name=st.sampled_from("abc"), settled=st.booleans())
    def accept(self, rows, angles, name, settled):
        if not self.farm.catalog.entry(name) and HEADERS_PREFIX + name not in self.ledger:
            try:
                self.farm.accepting.scan_requested(
                    name, scan_settings := settings(rows, angles=angles, darks=1), self.fresh()
                )
            except Problem:
                return
            self.accepted[self.farm.catalog.header(name).id] = scan_settings
            if settled:
                self.settle()

    @rule(which=any_index, count=st.integers(1, 9), heard=st.booleans())
    def save_frames(self, which, count, heard):
        for _ in range(count):
            if unsaved := self.unsaved():
                scan_id, slot = unsaved[which % len(unsaved)]
                record = Record(self.fresh(), HOLDERS)
                record_frames(self.ledger, scan_id, {slot: record})
                if heard:
                    self.store_reports("s0", [(scan_id, slot, record)])

    def unsaved(self):
        open_scans = [(i, self.records(i)) for i in self.accepted if ScanKeys(i).open in self.ledger]
        return [(i, slot) for i, saved in open_scans for slot in self.accepted[i].frame_slots() if slot not in saved]

    def store_reports(self, name, saved=()):
        self.farm.store_reported(
            StoreReport(
                name=name,
                boot="1",
                free_bytes=10**13,
                saved=[SavedFrames(scan_id, {slot: record}, self.farm.clocks.at(0)) for scan_id, slot, record in saved],
            )
        )

    @rule()
    def look_for_frames(self):
        for scan in filter(None, map(self.farm.catalog.in_memory, self.accepted)):
            if not scan.header.ended:
                self.farm.frames.seen(scan, self.records(scan.id))

    @rule(seconds=st.sampled_from([0.1, 1, 3, 16]))
    def pass_time(self, seconds):
        self.now_s += seconds
        self.farm.time_passed(seconds)

    @rule(which=st.integers(0, 2), answered=st.booleans())
    def heartbeat(self, which, answered):
        orders = self.farm.orders_for(self.farm.worker_reported(self.workers[which].report()))
        if answered:
            self.workers[which].conveyor.orders_received(orders)

    @rule(which=st.integers(0, 2), steps=st.integers(1, 12), lose_every=st.sampled_from([None, 2, 3]))
    def work(self, which, steps, lose_every):
        worker = self.workers[which]
        for _ in range(steps):
            if not any([worker.fetch(self.now_s, lose_every), worker.compute(), worker.give_back()]):
                break

    @rule(which=st.integers(0, 2), answered=st.booleans())
    def report_results(self, which, answered):
        for result in self.workers[which].results:
            if scan := self.farm.catalog.in_memory(result.scan_id):
                self.farm.frames.seen(scan, self.records(scan.id))
                self.farm.publishing.result_stored(scan, result)
        if answered:
            self.settle()
            self.workers[which].results = []

    @rule(rounds=st.integers(1, 3))
    def everyone_works(self, rounds):
        for _ in range(rounds):
            for store in self.config.stores:
                self.store_reports(store.name)
            for which in range(3):
                self.heartbeat(which, answered=True)
                self.work(which, steps=20, lose_every=None)
                self.report_results(which, answered=True)
            self.pass_time(0.5)

    @rule(puts=st.integers(1, 5))
    def write_a_little(self, puts):
        apply(self.ledger, take_batch(self.farm.catalog.writes, max_puts=puts))

    @rule()
    def coordinator_crashes(self):
        self.farm = take_over(self.config, self.ledger, self.fresh())

    @rule(which=st.integers(0, 2))
    def worker_crashes(self, which):
        self.workers[which] = SimulatedWorker(self.fresh(), self.worker_settings)

    @rule(name=st.sampled_from("bc"), action=st.sampled_from(["cancel", "delete", "compact"]))
    def end_a_scan(self, name, action):
        entry = self.farm.catalog.entry(name)
        if scan := entry and self.farm.catalog.in_memory(entry.header.id):
            if action != "compact":
                (self.farm.lifecycle.scan_cancelled if action == "cancel" else self.farm.lifecycle.scan_deleted)(scan)
            elif scan.header.ended:
                self.settle()
                self.farm.frames.seen(scan, self.records(scan.id))
                self.farm.catalog.compact(scan)

    @invariant()
    def publications_are_right_and_last(self):
        for header in self.headers():
            if header.phase != "deleted":
                records = self.records(header.id)
                slices = sorted((r.seq, slot, r.digest) for slot, r in records.items() if slot.startswith("slices/"))
                assert [seq for seq, _, _ in slices] == list(range(1, len(slices) + 1))
                assert slices[: len(self.told.get(header.id, []))] == self.told.get(header.id, [])
                assert (header.phase == "complete") == (len(slices) == self.accepted[header.id].rows)
                self.told[header.id] = slices
                for _, slot, digest in slices:
                    frames = [records[frame].digest for frame in self.accepted[header.id].frame_slots()]
                    assert digest == slice_digest(frames, int(slot.removeprefix("slices/")))
        assert self.farm.counters["mismatched_results"] == self.farm.notes.errors == 0

    def headers(self):
        return [msgspec.msgpack.decode(value, type=Header) for value in under(self.ledger, HEADERS_PREFIX).values()]

    def teardown(self):
        """Once the faults stop, every scan ends."""
        if hasattr(self, "farm"):
            self.settle()
            self.save_frames(0, count=30, heard=False)
            self.look_for_frames()
            self.everyone_works(rounds=40)
            self.publications_are_right_and_last()
            assert all(header.ended for header in self.headers())


TestCluster = Cluster.TestCase
TestCluster.settings = hypothesis_settings(
    max_examples=250, stateful_step_count=60, deadline=None, derandomize=True, suppress_health_check=list(HealthCheck)
)
