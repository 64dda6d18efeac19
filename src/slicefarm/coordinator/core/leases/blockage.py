"""Noticing that the first scan in the queue gets nowhere, because frames that were saved cannot be read.

Its leases count as work to be done, so no worker would have time for a later scan's. It is sent to the back instead.
"""

from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.scan import Scan

WARNING = "Workers get nowhere with this scan, so later ones pass it. Is a store or the archive out of reach?"
_TIMEOUT_S = 8.0
"""Backups get their chance first."""


class Blockage:
    def __init__(self) -> None:
        self._progress: tuple[str, int, int] | None = None
        self._since_s = 0.0

    def blocked_scan(self, active: list[Scan], fleet: Fleet) -> Scan | None:
        """Ask at every tick."""
        first = next((scan for scan in active if not scan.waits and fleet.windows_of(scan).fetching), None)
        leases = [lease for _, lease in fleet.leases_by_scan()[first.id]] if first else []
        if not first or all(lease.is_summed(first) for lease in leases):
            self._progress = None
            return None
        progress = first.id, len(first.publications), sum(lease.projections for lease in leases)
        if progress != self._progress:
            self._progress, self._since_s = progress, fleet.now_s
        return first if fleet.now_s - self._since_s > _TIMEOUT_S else None
