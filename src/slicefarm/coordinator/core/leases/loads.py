"""A worker's load during one round of scheduling. It counts the scans so far, since later ones never delay them."""

from dataclasses import dataclass, field

from slicefarm.coordinator.core.fleet import Lease, Worker
from slicefarm.coordinator.core.scan import Scan

LOOKAHEAD_S = 1.5
"""A worker gets its next task this long before it would run out of work."""


@dataclass(eq=False, slots=True)
class Load:
    worker: Worker
    free_bytes: float
    ready_s: float = 0
    """Work whose frames are saved."""
    from_archive_s: float = 0
    """The archive may be slow, so only scans that read it too are kept waiting by this."""
    coming: list[tuple[float, float, bool]] = field(default_factory=list)
    """Work whose frames are to come: how much, when its last frame is due, and whether it can begin only then."""
    evictable: list[tuple[Lease, Scan]] = field(default_factory=list)
    """Leases whose memory a scan may borrow if it is ready long before theirs."""

    def add(self, scan: Scan, ready_s: float, coming_s: float) -> None:
        if scan.reads_archive:
            self.from_archive_s += ready_s
        else:
            self.ready_s += ready_s
        if coming_s and scan.arrival.flowing:
            self.coming.append((coming_s, scan.arrival.left_s, scan.is_cold))

    def ahead_of(self, scan: Scan) -> float:
        """The work that can be done until just after this scan's last frame."""
        within_s = scan.arrival.left_s + LOOKAHEAD_S
        ahead_s = self.ready_s + scan.reads_archive * self.from_archive_s
        for work_s, due_s, is_cold in self.coming:
            if due_s >= within_s:
                ahead_s += 0 if is_cold else work_s * within_s / due_s
            else:
                ahead_s += min(work_s, within_s - due_s) if is_cold else work_s
        return ahead_s
