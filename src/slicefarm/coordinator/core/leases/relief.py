"""Backing up the leases that would make their scan late, however little their worker is slower than the rest.

A lease is overdue if its worker is slower than others, has fallen behind the frames, would at its present speed use
over half the deadline, and others could do those rows from the start in clearly less time. So a cluster that is merely
full repeats nothing.
"""

import heapq
import math
from collections.abc import Sequence

from slicefarm.coordinator.core.costs import able_to_take
from slicefarm.coordinator.core.fleet import Fleet, Lease, Worker
from slicefarm.coordinator.core.leases.loads import Load
from slicefarm.coordinator.core.scan import Scan

_EVERY_S = 1.0
_LOOKS = 2
"""One reading of a worker's speed may be a pause."""
_SAFE = 0.5
"""Of the deadline."""
_SLOWER = 1.25
"""Than the slowest of the fastest quarter."""
_SOONER, _SOONER_S = 0.8, 1.5


class Relief:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet, self._at_s = fleet, 0.0
        self._looks: dict[tuple[Worker, str], int] = {}
        """For how many looks in a row each worker has needed relief, by the scan's id."""

    def look(self, queue: Sequence[Scan]) -> None:
        if self._fleet.now_s - self._at_s < _EVERY_S:
            return
        before, self._looks, self._at_s = self._looks, {}, self._fleet.now_s
        held, by_id = self._fleet.leases_by_scan(), {scan.id: scan for scan in queue}
        loads = {worker: Load(worker, by_id) for worker in self._fleet.healthy_workers()}
        for scan in (scan for scan in queue if held[scan.id] and not scan.blocked):
            own = dict[Worker, list[Lease]]()
            for worker, lease in held[scan.id]:
                if worker in loads and not lease.is_summed(scan):
                    own.setdefault(worker, []).append(lease)
            for worker, lease in self._overdue(scan, own, loads):
                key = worker, scan.id
                self._looks[key] = before.get(key, 0) + 1
                lease.overdue |= self._looks[key] >= _LOOKS
            for worker, leases in own.items():
                ready_s = _work_s(scan, worker, leases, scan.ready_angles)
                loads[worker].add(scan, ready_s, _work_s(scan, worker, leases, scan.settings.angles) - ready_s)

    def _overdue(
        self, scan: Scan, own: dict[Worker, list[Lease]], loads: dict[Worker, Load]
    ) -> list[tuple[Worker, Lease]]:
        left_s, angles = scan.arrival.left_s, scan.settings.angles
        waited_s = 0 if scan.unsaved else self._fleet.now_s - scan.last_frame_s
        due_s = left_s + max(0, _SAFE * scan.settings.deadline_s - waited_s)

        def end_s(worker: Worker) -> float:
            needed = [lease for lease in own.get(worker, ()) if not lease.overdue]
            return loads[worker].ahead_of(scan, due_s) + _work_s(scan, worker, needed, angles)

        behind = [w for w, leases in own.items() if any(e.is_behind(scan) and not e.overdue for e in leases)]
        if not (slow := {worker: end_s(worker) for worker in behind if end_s(worker) > due_s}):
            return []
        able = able_to_take(scan, self._fleet.workers_in_use())
        times_s = sorted(worker.report.speed.whole_scan_s(scan.settings) for worker in able)
        usual_s = _SLOWER * times_s[len(times_s) // 4] if able else math.inf
        slow = {w: slow_s for w, slow_s in slow.items() if w.report.speed.whole_scan_s(scan.settings) > usual_s}
        ends_s = {w: end_s(w) for w in able if not w.late and not any(lease.overdue for lease in own.get(w, ()))}
        overdue = []
        for worker in sorted(slow, key=slow.__getitem__, reverse=True):
            others = {other: other_s for other, other_s in ends_s.items() if other is not worker}
            for lease in sorted((lease for lease in own[worker] if not lease.overdue), key=lambda lease: lease.done):
                tail_s = slow[worker] - left_s
                limit_s = left_s + min(_SOONER * tail_s, tail_s - _SOONER_S)
                if slow[worker] <= due_s or tail_s < _SOONER_S or not (more := _redone(scan, lease, others, limit_s)):
                    break
                others |= more
                ends_s = others
                slow[worker] -= _work_s(scan, worker, [lease], angles)
                overdue.append((worker, lease))
        return overdue


def _work_s(scan: Scan, worker: Worker, leases: list[Lease], angles: int) -> float:
    """Until so many projections are added."""
    speed = worker.report.speed
    return sum(speed.adding_s(scan.settings, len(each.rows), max(0, angles - each.projections)) for each in leases)


def _redone(scan: Scan, lease: Lease, ends_s: dict[Worker, float], limit_s: float) -> dict[Worker, float]:
    """The new ends of the workers that would share its rows. Empty if they could not do them by the limit."""
    workers, rows, settings = list(ends_s), len(lease.rows), scan.settings
    row_s = [worker.report.speed.adding_s(settings, rows, settings.angles) / rows for worker in workers]
    heap, more = sorted((ends_s[w] + row_s[n], n) for n, w in enumerate(workers)), dict[Worker, float]()
    for _ in range(rows):
        if not heap or heap[0][0] > limit_s:
            return {}
        end_s, number = heap[0]
        more[workers[number]] = end_s
        heapq.heapreplace(heap, (end_s + row_s[number], number))
    return more
