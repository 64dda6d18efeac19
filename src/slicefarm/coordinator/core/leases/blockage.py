"""Noticing that the first scan in the queue gets nowhere, because frames that were saved cannot be read.

Its leases count as work to be done, so no worker would be hungry for a later scan's. It is sent to the back instead.
"""

from slicefarm.coordinator.core.fleet import Fleet, Lease
from slicefarm.coordinator.core.scan import Scan

WARNING = "Workers get nowhere with this scan, so later ones pass it. Is a store or the archive out of reach?"
_PATIENCE_S = 5.0
"""Beyond what a worker waits before it calls itself stuck."""


class Blockage:
    def __init__(self) -> None:
        self._progress: tuple[str, int, int] | None = None
        self._since_s = 0.0

    def blocked_scan(self, active: list[Scan], fleet: Fleet) -> Scan | None:
        """Ask at every tick."""
        first = next((scan for scan in active if not scan.waits), None)
        stuck = [worker for worker in fleet.workers.values() if worker.report.stuck]
        if not first or not any(_is_fetching(lease, first) for worker in stuck for lease in worker.leases.values()):
            self._progress = None
            return None
        leases = [lease for w in fleet.workers.values() for task, lease in w.leases.items() if task.scan_id == first.id]
        progress = first.id, len(first.publications), sum(lease.projections for lease in leases)
        if progress != self._progress:
            self._progress, self._since_s = progress, fleet.now_s
        return first if fleet.now_s - self._since_s > _PATIENCE_S else None


def _is_fetching(lease: Lease, scan: Scan) -> bool:
    """A worker also calls itself stuck while its first slices cross a slow link."""
    return lease.task.scan_id == scan.id and lease.projections < scan.settings.angles
