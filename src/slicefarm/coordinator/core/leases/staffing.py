"""Which scans the workers can get on with, and what the others lack."""

import math
from dataclasses import dataclass

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.costs import task_bytes
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.scan import Scan

GRACE_S = 0.8
"""After a takeover, nodes get this long to report what they hold before anything is leased or admitted."""


@dataclass
class Staffing:
    _catalog: Catalog
    _fleet: Fleet
    _engine: str

    @property
    def admitting(self) -> bool:
        return self._fleet.now_s >= GRACE_S

    @property
    def is_idle(self) -> bool:
        """A probe would disturb no scan."""
        return not any(scan.arrival.flowing or not scan.unsaved for scan in self.moving_scans())

    def moving_scans(self) -> list[Scan]:
        """Those that get nowhere hold up nobody, so forecasts leave them out."""
        sound = [scan for scan in self._catalog.active() if not (scan.blocked or scan.failures.verdict)]
        too_large = self.too_large(sound)
        return [scan for scan in sound if not (self.lacks_workers(scan) or scan in too_large)]

    def lacks_workers(self, scan: Scan) -> bool:
        """It is from before an upgrade, and every worker is from after it."""
        if scan.header.engine == self._engine or not self.admitting:
            return False
        return self._engines() == {self._engine}

    def lack_of_workers(self, scan: Scan) -> str | None:
        """A draining worker still finishes the rows that it holds."""
        workers, draining = self._fleet.healthy_workers(), self._fleet.draining
        if not (able := [worker for worker in workers if worker.report.engine == scan.header.engine]):
            other = f"No worker runs this scan's engine, {scan.header.engine}. Start one, or re-run the scan."
            return other if workers else "Waiting for workers: none is running."
        if all(w.report.name in draining and all(task.scan_id != scan.id for task in w.leases) for w in able):
            return "Waiting for workers: all are drained."
        if self.too_large([scan]):
            return f"Waiting for workers: none has the {task_bytes(scan, 1) / 1e6:.0f} MB that one row needs."
        return None

    def too_large(self, scans: list[Scan]) -> list[Scan]:
        """The workers that had the memory for one of their rows have gone, and only smaller ones are left."""
        most_bytes = max((worker.report.memory_bytes for worker in self._fleet.workers_in_use()), default=math.inf)
        unfit = [scan for scan in scans if self.admitting and task_bytes(scan, 1) > most_bytes]
        return [scan for scan in unfit if not self._fleet.leases_by_scan()[scan.id]]

    def _engines(self) -> set[str]:
        return {worker.report.engine for worker in self._fleet.healthy_workers()}
