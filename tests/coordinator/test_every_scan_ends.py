"""The leader's core and real conveyors, over margins, small memory, eviction, stalls, cuts, restarts and takeovers."""

import contextlib
import itertools
import random

import pytest
from msgspec.structs import replace

from slicefarm.coordinator.core.costs import task_bytes
from slicefarm.model.config import WorkerSettings
from slicefarm.model.errors import Problem
from slicefarm.model.messages.work import Failure
from slicefarm.model.old_formats import (
    headers_in,
)
from slicefarm.model.records import HEADERS_PREFIX, Record
from tests.coordinator.stage import HOLDERS, Stage, record_frames, settings, under
from tests.coordinator.test_heights import PHASE
from tests.coordinator.test_simulation import SimulatedWorker, slice_digest

TICK_S = 0.5


class Shift:
    def __init__(self, seed):
        self.rng, self.serial, self.now_s = random.Random(seed), itertools.count(), 0
        self.stage = Stage(workers=0, **self.rng.choice([{}, {}, {"task_rows": self.rng.randint(1, 9)}]))
        sizes_mb = [40, *self.rng.choices([2, 12, 40, 400], k=self.rng.randint(0, 3))]
        self.memory = {f"w{n}": size_mb * 1e6 for n, size_mb in enumerate(sizes_mb)}
        self.workers = {name: self.started() for name in self.memory}
        self.scans, self.sent, self.broken = {}, {}, set()
        self.faults = {}
        """Until when each lasts, by its kind and the name of a worker or scan."""

    def started(self):
        staging_mb = self.rng.choice([0.01, 600])
        return SimulatedWorker(f"boot{next(self.serial)}", WorkerSettings(chunk_angles=4, staging_mb=staging_mb))

    def suffers(self, kind, name):
        return self.faults.get((kind, name), 0) > self.now_s

    def happen(self):
        rng, stage, action = self.rng, self.stage, self.rng.random()
        if action < 0.4:
            fields = rng.choice([{}, PHASE | {"paganin": rng.choice([20, 500])}, {"tilt_deg": rng.uniform(1, 10)}])
            fields |= {"flats": rng.choice([1, 12]), "fps": rng.choice([0.5, 4, 100]), "deadline_s": 3600}
            with contextlib.suppress(Problem):
                scan = stage.accept(f"g/{next(self.serial)}", settings(rng.randint(1, 60), 256, 12, **fields))
                self.scans[scan.id], self.sent[scan.id] = scan.settings, 0
                self.broken |= {scan.id} if rng.random() < 0.1 else set()
        elif action < 0.6:
            self.faults[rng.choice(["paused", "cut"]), rng.choice(list(self.workers))] = self.now_s + rng.uniform(1, 40)
        elif action < 0.8 and self.scans:
            self.faults[rng.choice(["stalled", "unreadable"]), rng.choice(list(self.scans))] = self.now_s + 25
        elif action < 0.9:
            self.workers[rng.choice(list(self.workers))] = self.started()
        else:
            stage.settle()
            stage.fail_over()

    def tick(self):
        self.now_s += TICK_S
        self.stage.stores_report()
        for scan_id in self.scans:
            self.send_frames(scan_id)
        for name in (name for name in self.workers if not self.suffers("paused", name)):
            self.work(name)
        self.stage.tick(TICK_S)
        self.stage.settle()
        farm = self.stage.farm
        for worker in farm.fleet.workers.values():
            held = (task_bytes(farm.catalog.open[task.scan_id], len(task.rows)) for task in worker.leases)
            assert sum(held) <= worker.report.memory_bytes
        assert not farm.counters["mismatched_results"]

    def send_frames(self, scan_id):
        scan, before = self.stage.farm.catalog.in_memory(scan_id), int(self.sent[scan_id])
        self.sent[scan_id] += self.scans[scan_id].fps * TICK_S * (not self.suffers("stalled", scan_id))
        slots = list(self.scans[scan_id].frame_slots())[before : int(self.sent[scan_id])]
        for slot in slots:
            record = Record(slot.encode().hex(), HOLDERS)
            record_frames(self.stage.ledger, scan_id, {slot: record})
            self.stage.farm.frames.seen(scan, {slot: record})

    def work(self, name):
        farm, worker = self.stage.farm, self.workers[name]
        doomed = [task for task in worker.conveyor.jobs if task.scan_id in self.broken]
        for task in doomed:
            worker.conveyor.task_failed(task)
        failures = [Failure(task, "Broken", str(next(self.serial))) for task in doomed]
        report = replace(worker.report(), name=name, memory_bytes=self.memory[name], failures=failures)
        orders = farm.orders_for(farm.worker_reported(report))
        worker.conveyor.given_up.clear()
        assert not worker.conveyor.orders_received(orders)
        if any(task.scan_id in self.broken for task in worker.conveyor.jobs):
            return
        for _ in range(3):
            if chunk := worker.conveyor.next_fetch(self.now_s):
                fails = self.suffers("cut", name) or self.suffers("unreadable", chunk.job.scan.id)
                frames = {} if fails else {p: chunk.job.scan.frames[p].digest for p in chunk.positions}
                worker.conveyor.chunk_fetched(chunk, frames, self.now_s + TICK_S / 2)
            worker.compute()
        while not self.suffers("cut", name) and (batch := worker.conveyor.next_return(most_unsent=1)):
            worker.conveyor.returned(batch)
            for row in batch.rows:
                scan, digest = farm.catalog.in_memory(batch.job.scan.id), slice_digest(worker.sums[batch.job], row)
                self.stage.result(worker.boot, scan, row, digest, inputs=batch.job.scan.inputs)

    def phases(self):
        return {header.id: header.phase for header in headers_in(under(self.stage.ledger, HEADERS_PREFIX)).values()}


@pytest.mark.parametrize("seed", range(80))
def test_every_accepted_scan_completes_or_fails_for_its_own_errors(seed):
    shift = Shift(seed)
    for _ in range(20):
        for _ in range(shift.rng.choice([1, 4, 20])):
            shift.tick()
        shift.happen()
    shift.stage.settle()
    expected = {scan_id: "failed" if scan_id in shift.broken else "complete" for scan_id in shift.scans}
    for _ in range(3000):
        if shift.phases() == expected:
            break
        shift.tick()
    assert shift.phases() == expected
