"""A worker's load in one round of scheduling. Its time counts only the scans so far, which later ones never delay."""

from collections.abc import Container, Mapping

from slicefarm.coordinator.core.costs import LOOKAHEAD_S, Costs, task_bytes
from slicefarm.coordinator.core.fleet import Lease, Worker
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.messages.work import Task


class Load:
    def __init__(self, worker: Worker, scans: Mapping[str, Scan]) -> None:
        self.worker, self._scans = worker, scans
        self._leases = [lease for task, lease in worker.leases.items() if task.scan_id in scans]
        self.held_bytes: float = sum(map(self.bytes_of, self._leases))
        self.ready_s = 0.0
        """Work whose frames are saved."""
        self._from_archive_s = 0.0
        """The archive may be slow, so only scans that read it too are kept waiting by this."""
        self._coming: list[tuple[float, float, bool]] = []
        """Work whose frames are to come: how much, when its last frame is due, and whether it can begin only then."""

    @property
    def free_bytes(self) -> float:
        return self.worker.report.memory_bytes - self.held_bytes

    @property
    def blocked(self) -> list[Lease]:
        return [lease for lease in self._leases if self._scans[lease.task.scan_id].blocked]

    def bytes_of(self, lease: Lease) -> int:
        return task_bytes(self._scans[lease.task.scan_id], len(lease.rows))

    def has_room_for(self, scan: Scan) -> bool:
        """For one row, beside the earlier scans' sums."""
        earlier = self.of_scans({other for other in self._scans.values() if other.header.order < scan.header.order})
        return self.worker.report.memory_bytes - sum(map(self.bytes_of, earlier)) >= task_bytes(scan, 1)

    def bytes_held_beyond(self, scan: Scan) -> float:
        """By the scans whose last frames come after this one's."""
        slower = {
            other for other in self._scans.values() if other.unsaved and other.arrival.left_s > scan.arrival.left_s
        }
        return sum(map(self.bytes_of, self.of_scans(slower)))

    def add(self, scan: Scan, ready_s: float, coming_s: float) -> None:
        if scan.reads_archive:
            self._from_archive_s += ready_s
        else:
            self.ready_s += ready_s
        if coming_s and scan.arrival.flowing:
            self._coming.append((coming_s, scan.arrival.left_s, scan.is_cold))

    def ahead_of(self, scan: Scan, within_s: float) -> float:
        """The work before this scan's that can be done in so long from now."""
        ahead_s = self.ready_s + scan.reads_archive * self._from_archive_s
        for work_s, due_s, is_cold in self._coming:
            if due_s >= within_s:
                ahead_s += 0 if is_cold else work_s * within_s / due_s
            else:
                ahead_s += min(work_s, within_s - due_s) if is_cold else work_s
        return ahead_s

    def can_wait(self, wait_s: float, link_bytes_per_s: float) -> list[Lease]:
        """The leases that could be begun again after so long, with a wide margin, before their scans' last frames."""

        def has_time(lease: Lease, scan: Scan) -> bool:
            costs = Costs.of(scan, self.worker.report, link_bytes_per_s)
            redo_s = costs.summing_s(len(lease.rows), scan.settings.angles)
            return scan.arrival.left_s > 1.5 * wait_s + 2 * (LOOKAHEAD_S + redo_s)

        return [lease for lease in self._leases if has_time(lease, self._scans[lease.task.scan_id])]

    def of_scans(self, scans: Container[Scan]) -> list[Lease]:
        return [lease for lease in self._leases if self._scans[lease.task.scan_id] in scans]

    def make_room(self, needed_bytes: int, lenders: list[Lease]) -> tuple[Task, ...]:
        """Takes the memory, and returns the tasks that must go. The last scan's go first, the least done first."""
        self.held_bytes += needed_bytes
        evicted = []
        for lease in sorted(lenders, key=lambda lease: (-self._scans[lease.task.scan_id].header.order, lease.done)):
            if self.free_bytes < 0:
                self._leases.remove(lease)
                self.held_bytes -= self.bytes_of(lease)
                evicted.append(lease.task)
        return tuple(evicted)
