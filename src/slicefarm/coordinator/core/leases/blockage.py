"""Noticing that the first scan in the queue gets nowhere, because frames that were saved cannot be read.

Its leases count as work to be done, so no worker would have time for a later scan's. It is sent to the back instead.
"""

from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.leases.lateness import Lateness
from slicefarm.coordinator.core.scan import Scan

WARNING = "Workers get nowhere with this scan, so later ones pass it. Is a store or the archive out of reach?"
_PATIENCES = 5
"""Backups get their chance first."""


class Blockage:
    def __init__(self, lateness: Lateness) -> None:
        self._lateness = lateness
        self._progress: tuple[str, int, int] | None = None
        self._since_s = 0.0

    def blocked_scan(self, active: list[Scan], fleet: Fleet) -> Scan | None:
        """Ask at every tick."""
        first = next((scan for scan in active if not scan.waits and not scan.held_on_link[0]), None)
        all_leases = (lease for worker in fleet.workers.values() for lease in worker.leases.values())
        leases = [lease for lease in all_leases if lease.task.scan_id == first.id] if first else []
        if not first or not (fetching := [lease for lease in leases if lease.projections < first.settings.angles]):
            self._progress = None
            return None
        progress = first.id, len(first.publications), sum(lease.projections for lease in leases)
        if progress != self._progress:
            self._progress, self._since_s = progress, fleet.now_s
        return first if fleet.now_s - self._since_s > _PATIENCES * self._lateness.patience_s(fetching[0]) else None
