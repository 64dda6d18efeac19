"""Re-runs, searches, archiving and deletion in the cores, under any order of events, lost messages and crashes.

A slice's digest names its frames, its detector row and its centre. Every search finds another centre, so a worker that
heard of one which a crash then lost would be caught.
"""

import contextlib

import msgspec
from hypothesis import HealthCheck
from hypothesis import settings as hypothesis_settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, invariant, rule

from slicefarm.coordinator.core.indexes import Indexes
from slicefarm.coordinator.core.writes import take_batch
from slicefarm.model.config import WorkerSettings
from slicefarm.model.errors import Problem
from slicefarm.model.events import events_in
from slicefarm.model.messages.stores import StoreReport
from slicefarm.model.messages.work import Result
from slicefarm.model.recipe import CenterSearch, Origin, Rerun, Sweep
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import HEADERS_PREFIX, NAMES_PREFIX, Header, Record, ScanKeys
from slicefarm.model.scan import ScanSettings
from tests.coordinator.stage import (
    ENGINE,
    HOLDERS,
    apply,
    config,
    move_out,
    record_frames,
    settings,
    take_over,
    under,
    values_of,
)
from tests.coordinator.test_simulation import SimulatedWorker, any_index, slice_digest

ROWS = 12
RERUNS = [
    Rerun(incomplete=True),
    Rerun(center=9),
    Rerun(row_range=(3, ROWS), incomplete=True),
    Rerun(sweep=Sweep(row=5, centers=tuple(range(10))), incomplete=True),
]
SLOTS = ["darks/0", "flats/0", "projections/2", "projections/0", "projections/1"]
"""In the order saved, which leaves gaps on the way."""
any_worker = st.integers(0, 1)


class Worker(SimulatedWorker):
    def __init__(self, boot):
        super().__init__(boot, WorkerSettings(chunk_angles=2))

    def give_back(self):
        if choice := self.conveyor.next_return(most_unsent=1):
            self.conveyor.returned(choice)
            job = choice.job
            scan, rows, frames = (
                job.scan,
                job.scan.whole_slices(job.task),
                list(zip(job.scan.slots, self.sums[job], strict=True)),
            )
            for row in choice.rows:
                center = scan.sweep.centers[row] if scan.sweep else scan.settings.center
                digest = slice_digest(frames, (rows[0 if scan.sweep else row - job.task.start], float(center)))
                self.results.append(Result(self.boot, scan.id, row, scan.inputs, ENGINE, Record(digest, HOLDERS)))
        return choice


class Cluster(RuleBasedStateMachine):
    @initialize(center=st.sampled_from([None, 7]), frames=st.sampled_from([3, 5]))
    def start(self, center, frames):
        self.config, self.ledger, self.serial = config(archive_dir="/archive"), {}, 0
        self.workers = [Worker(self.fresh()) for _ in range(2)]
        self.saved, self.told = {}, {}
        """By id: every frame's digest, and the publications, centre and header that were last in the ledger."""
        self.coordinator_crashes(recovered=True)
        self.accept(center)
        self.settle()
        self.save_frames(0, frames, heard=True)

    def fresh(self):
        self.serial += 1
        return f"{self.serial:016x}"

    def stored(self, key, kind):
        values = self.values(key.split("/")[1]) if key.startswith("data/") else self.ledger
        return msgspec.msgpack.decode(values[key], type=kind) if key in values else None

    def values(self, scan_id):
        name = self.ledger.get(NAMES_PREFIX + scan_id)
        return values_of(self.ledger, self.stored(HEADERS_PREFIX + name.decode(), Header)) if name else {}

    def headers(self):
        return {
            key.removeprefix(HEADERS_PREFIX): self.stored(key, Header) for key in under(self.ledger, HEADERS_PREFIX)
        }

    def records(self, scan_id):
        return RecordSet(scan_id).records_in(self.values(scan_id))

    def scans(self):
        return list(filter(None, (self.farm.catalog.in_memory(f"{n:016x}") for n in range(self.serial + 1))))

    def pick(self, which):
        scans = self.scans()
        return scans[which % len(scans)] if scans else None

    def look_for_frames(self, scan):
        self.farm.frames.seen(scan, self.records(scan.id))

    @rule()
    def settle(self):
        while self.farm.catalog.writes:
            self.write_a_little(500)
        self.farm.accepting.reruns_settled(self.farm.catalog.unsettled_reruns.copy())

    @rule(puts=st.integers(1, 5))
    def write_a_little(self, puts):
        apply(self.ledger, take_batch(self.farm.catalog.writes, max_puts=puts))

    @rule(center=st.sampled_from([None, 7]))
    def accept(self, center):
        with contextlib.suppress(Problem):
            declared = settings(ROWS, 64, angles=3, darks=1, center=center)
            self.farm.accepting.scan_requested(f"g/{self.fresh()}", declared, self.fresh())

    @rule(which=any_index, asked=st.sampled_from(RERUNS), settled=st.booleans())
    def rerun(self, which, asked, settled):
        if source := self.pick(which):
            self.look_for_frames(source)
            with contextlib.suppress(Problem):
                self.farm.accepting.rerun_requested(f"g/{self.fresh()}", source, asked, self.fresh())
            if settled:
                self.settle()

    @rule(which=any_index, count=st.integers(1, 5), heard=st.booleans())
    def save_frames(self, which, count, heard):
        if (scan := self.pick(which)) and ScanKeys(scan.id).open in self.ledger:
            saved = self.saved.setdefault(scan.id, {})
            for slot in [slot for slot in SLOTS if slot not in saved][:count]:
                saved[slot] = self.fresh()
                record_frames(self.ledger, scan.id, {slot: Record(saved[slot], HOLDERS)})
            if heard:
                self.look_for_frames(scan)

    @rule(seconds=st.sampled_from([1, 3, 16]))
    def pass_time(self, seconds):
        self.farm.time_passed(seconds)
        self.everyone_reports()

    def everyone_reports(self):
        for store in self.config.stores:
            self.farm.store_reported(StoreReport(name=store.name, boot="1", free_bytes=10**13))
        for worker in self.workers:
            worker.conveyor.orders_received(self.farm.orders_for(self.farm.worker_reported(worker.report())))

    @rule(
        which=any_worker,
        fate=st.sampled_from(["heard", "written", "answered"]),
        refused=st.integers(0, 5).map(lambda n: n == 5),
    )
    def search(self, which, fate, refused):
        self.everyone_reports()
        searching = [known for worker in self.workers if (known := worker.conveyor.next_search())]
        known = searching and searching[which % len(searching)]
        if scan := known and self.farm.catalog.open.get(known.id):
            assert len(known.frames) == known.settings.frames
            found = CenterSearch(center=10 + int(self.fresh(), 16) / 100, spread=0)
            self.farm.lifecycle.search_ended(scan, "It is a half acquisition." if refused else found)
            if fate != "heard":
                self.settle()
            if fate == "answered":
                self.farm.lifecycle.search_settled(scan)
        self.everyone_reports()

    @rule(which=any_worker, steps=st.sampled_from([3, 9, 30]))
    def work(self, which, steps):
        worker = self.workers[which]
        for _ in range(steps):
            if not any([worker.fetch(self.farm.fleet.now_s), worker.compute(), worker.give_back()]):
                break

    @rule(which=any_worker, answered=st.booleans())
    def report_results(self, which, answered):
        for result in self.workers[which].results:
            if scan := self.farm.catalog.in_memory(result.scan_id):
                self.look_for_frames(scan)
                self.farm.publishing.result_stored(scan, result)
        if answered:
            self.settle()
            self.workers[which].results = []

    @rule(steps=st.sampled_from([3, 9, 30]))
    def everyone_works(self, steps):
        self.pass_time(0.5)
        for which in range(len(self.workers)):
            self.search(which, fate="answered", refused=False)
            self.work(which, steps)
            self.report_results(which, answered=True)

    @rule(recovered=st.booleans())
    def coordinator_crashes(self, recovered):
        self.farm = take_over(self.config, self.ledger, self.fresh())
        if recovered:
            self.everyone_reports()
            self.pass_time(1)

    @rule(which=any_worker)
    def worker_crashes(self, which):
        self.workers[which] = Worker(self.fresh())

    @rule(which=any_index, event=st.sampled_from(["scan_cancelled", "scan_deleted", "archiving_requested"]))
    def ask(self, which, event):
        if scan := self.pick(which):
            with contextlib.suppress(Problem):
                getattr(self.farm.upkeep if event == "archiving_requested" else self.farm.lifecycle, event)(scan)

    @rule(which=any_index, asked=st.booleans())
    def audit(self, which, asked):
        """As the auditor does it: a scan is compacted in one turn, and archived in a later one."""
        if (scan := self.pick(which)) and scan.header.ended and scan.header.on_stores:
            if asked:
                self.farm.upkeep.archiving_requested(scan)
            if scan.compacted and scan.header.archive:
                self.farm.upkeep.scan_archived(scan)
            else:
                self.settle()
                self.look_for_frames(scan)
                self.farm.catalog.compact(scan)

    @rule(which=any_index)
    def move_values_to_a_blob(self, which):
        if scan := self.pick(which):
            move_out(self.farm.catalog, self.ledger, scan)

    @invariant()
    def the_indexes_follow_from_the_headers(self):
        indexes, rebuilt = Indexes({}), {}
        for name, header in self.headers().items():
            rebuilt |= indexes.index(name, None, header)[0]
        others = ("data/", "blobs/", "events/", "format", "roster", "incidents", "silences")
        stored = {key for key in self.ledger if not key.startswith(others)}
        assert stored == rebuilt.keys()
        for key in stored:
            if key.startswith(("active/", "stalled/", "ended/")):
                assert self.stored(key, Header) == msgspec.msgpack.decode(rebuilt[key], type=Header)
        feed = [each.event for each in events_in({k: v for k, v in self.ledger.items() if k.startswith("events/")})]
        assert [each.seq for each in feed] == list(range(1, len(feed) + 1))
        told = {each.scan: each.event for each in feed if each.event != "archived"}
        phases = {name: "active" if event in ("accepted", "resumed") else event for name, event in told.items()}
        assert phases == {name: header.phase for name, header in self.headers().items()}
        for each in feed:
            indexes.totals[each.scan.partition("/")[0]].last_event = each.seq
        assert Indexes(self.ledger).totals == indexes.totals

    @invariant()
    def the_ledger_is_right_and_never_goes_back(self):
        headers = self.headers()
        for header in headers.values():
            keys, records = ScanKeys(header.id), self.records(header.id)
            search = self.stored(keys.search, CenterSearch)
            slices = sorted((r.seq, slot, r.digest) for slot, r in records.items() if slot.startswith("slices/"))
            slices_before, search_before, before = self.told.get(header.id, ([], None, None))
            self.told[header.id] = slices, search, header
            if header.phase == "deleted":
                assert not under(self.ledger, keys.everything)
                continue
            if before and before.ended:
                assert (header.phase, slices) == (before.phase, slices_before)
                assert before.archive in (None, header.archive) or header.archive == "done"
            assert search_before in (None, search)
            assert slices[: len(slices_before)] == slices_before
            assert [seq for seq, _, _ in slices] == list(range(1, len(slices) + 1))
            assert all(records[slot].digest == digest for slot, digest in self.saved.get(header.id, {}).items())
            assert all(bool(record.holders) != (header.archive == "done") for record in records.values())
            assert header.ended or not header.rerun_of or headers[header.rerun_of].phase != "deleted"
            declared = self.stored(keys.settings, ScanSettings)
            assert (header.phase == "complete") == (len(slices) == declared.rows)
            for _, slot, digest in slices[len(slices_before) :]:
                center = search.center if search else declared.center
                assert digest == self.right_digest(header.id, int(slot.removeprefix("slices/")), center)
        assert self.farm.counters["mismatched_results"] == 0

    @invariant()
    def workers_know_only_centres_that_last(self):
        for known in (known for worker in self.workers for known in worker.conveyor.scans.values()):
            keys = ScanKeys(known.id)
            if lasting := self.stored(keys.search, CenterSearch) or self.stored(keys.settings, ScanSettings):
                assert known.settings.center in (None, lasting.center)

    def right_digest(self, scan_id, row, center):
        """From what was saved and what was asked for, without the methods that workers use."""
        origin = self.stored(ScanKeys(scan_id).origin, Origin)
        asked, missing = (origin.asked, origin.missing_frames) if origin else (Rerun(), {})
        left_out = {f"{kind}/{index}" for kind, indexes in missing.items() for index in indexes}
        saved = self.saved[origin.scan_id if origin else scan_id]
        frames = [(slot, digest) for slot, digest in sorted(saved.items()) if slot not in left_out]
        assert len(frames) + len(left_out) == len(SLOTS)
        if asked.sweep:
            return slice_digest(frames, (asked.sweep.row, float(asked.sweep.centers[row])))
        return slice_digest(frames, (row + (asked.row_range or [0])[0], float(asked.center or center)))

    def teardown(self):
        """Once the faults stop, every scan ends."""
        if hasattr(self, "farm"):
            self.settle()
            for which in range(len(self.scans())):
                self.save_frames(which, count=5, heard=True)
            for _ in range(60):
                if self.farm.catalog.open:
                    self.everyone_works(steps=30)
            self.the_ledger_is_right_and_never_goes_back()
            assert all(header.ended for header in self.headers().values())


TestCluster = Cluster.TestCase
TestCluster.settings = hypothesis_settings(
    max_examples=300, stateful_step_count=50, deadline=None, derandomize=True, suppress_health_check=list(HealthCheck)
)
