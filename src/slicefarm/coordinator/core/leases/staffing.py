"""Which scans the workers can get on with, and what the others lack."""

import math
from dataclasses import dataclass, field

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.costs import task_bytes
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.health.logbook import Logbook
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.scan import ScanSettings
from slicefarm.model.segments import outer_id
from slicefarm.model.steps import engine_with

GRACE_S = 0.8
"""After a takeover, nodes get this long to report what they hold before anything is admitted."""


@dataclass
class Staffing:
    _catalog: Catalog
    _fleet: Fleet
    _logbook: Logbook
    engine: str
    """The one that new scans get. It follows the cluster version, so every sound worker runs it."""
    _cleared: set[str] = field(default_factory=set)

    def engine_for(self, settings: ScanSettings) -> str:
        return engine_with(self.engine, settings.own_steps)

    def may_have_ended(self, scan: Queued) -> bool:
        """It is from before a restore of the ledger, and gets no leases until it is cleared."""
        return self._catalog.indexes.may_lack_records(scan.header) and outer_id(scan.id) not in self._cleared

    def is_held_back(self, scan: Scan) -> bool:
        """It gets no leases for now. With its last frame its deadline runs, so it then needs no place."""
        return self.may_have_ended(scan) or (scan.queued.header.awaits_place and bool(scan.unsaved))

    def scan_cleared(self, scan: Queued) -> None:
        self._cleared.add(scan.id)

    @property
    def admitting(self) -> bool:
        return self._fleet.now_s >= GRACE_S

    @property
    def may_lease(self) -> bool:
        """Leases need not wait out the grace if every node has said what it holds."""
        return self.admitting or (
            all(store.report for store in self._fleet.stores.values())
            and self._logbook.workers.keys() <= {worker.report.name for worker in self._fleet.workers.values()}
        )

    @property
    def is_idle(self) -> bool:
        """A probe would disturb no scan."""
        return not any(scan.arrival.flowing or not scan.unsaved for scan in self.moving_scans())

    def moving_scans(self) -> list[Queued]:
        """Those that get nowhere hold up nobody, so forecasts leave them out."""
        sound = [scan for scan in self._catalog.active() if not (scan.blocked or scan.failures.verdict)]
        too_large = self.too_large(sound)
        return [
            scan for scan in sound if not (self.lacks_workers(scan) or self.may_have_ended(scan) or scan in too_large)
        ]

    def lacks_workers(self, scan: Queued) -> bool:
        """The workers are sound, and none runs its engine."""
        return self.lacks_engine(scan.header.engine)

    def lacks_engine(self, engine: str) -> bool:
        if engine == self.engine or not self.admitting:
            return False
        reports = [worker.report for worker in self._fleet.healthy_workers()]
        return bool(reports) and all(it.runs(self.engine) and not it.runs(engine) for it in reports)

    def lacks_steps(self, scan: Queued) -> bool:
        """Every worker has tried its steps, and none has them as they were."""
        reports, engine = [worker.report for worker in self._fleet.workers_in_use()], scan.header.engine
        return bool(reports) and all(engine in it.tried and not it.runs(engine) for it in reports)

    @property
    def now_s(self) -> float:
        return self._fleet.now_s

    def lack_of_workers(self, scan: Queued) -> str | None:
        """A draining worker still finishes the rows that it holds."""
        if self.may_have_ended(scan):
            return "It may have ended before the ledger was restored. Waiting for `slicefarm rebuild`."
        if scan.header.awaits_place and not scan.volumes_due:
            return "Its place was taken while it was stalled. Computing waits for its frames, or another scan's end."
        workers, draining = self._fleet.healthy_workers(), self._fleet.draining
        if not (able := [worker for worker in workers if worker.report.runs(scan.header.engine)]):
            other = f"No worker runs this scan's engine, {scan.header.engine}. Start one, or re-run the scan."
            if steps := ", ".join(f"{step.name} {step.found.version}" for step in scan.declared.own_steps):
                other = f"No worker has shown this scan's bytes for the steps {steps}. Start one, or re-run the scan."
            return other if workers else "Waiting for workers: none is running."
        if all(w.report.name in draining and all(task.scan_id != scan.id for task in w.leases) for w in able):
            return "Waiting for workers: all are drained."
        if self.too_large([scan]):
            return f"Waiting for workers: none has the {task_bytes(scan, 1) / 1e6:.0f} MB that one row needs."
        return None

    def too_large(self, scans: list[Queued]) -> list[Queued]:
        """The workers that had the memory for one of their rows have gone, and only smaller ones are left."""
        most_bytes = max((worker.report.memory_bytes for worker in self._fleet.workers_in_use()), default=math.inf)
        unfit = [scan for scan in scans if self.admitting and task_bytes(scan, 1) > most_bytes]
        return [scan for scan in unfit if not self._fleet.leases_by_scan()[scan.id]]
