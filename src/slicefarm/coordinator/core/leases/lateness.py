"""The judge of workers that are far too slow, whether at fetching, computing or returning, or have stopped.

A worker falls behind by every second for which it has work and a window for it. It catches up by what it gets done,
with a wide margin. It is late once it is further behind than its peers on that scan by more than a few transfers take.
So whatever slows them all, such as the link or a store, is blamed on nobody. A late worker gets no new rows, and others
back up those that it has. Only a few are late at a time, so that a wrong judgement repeats little.

A lease whose transfers keep failing is stuck, whatever its peers do: they may all be cut off from the stores with it.
"""

import statistics
from collections.abc import Callable
from typing import NamedTuple

from slicefarm.coordinator.core.costs import Costs
from slicefarm.coordinator.core.fleet import Fleet, Lease, Worker
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.model.messages.work import Progress
from slicefarm.model.messages.workers import WINDOW_S

_MARGIN = 3
"""A worker keeps up if it takes no more than this many times as long as was expected when it got the lease."""
_TASK_S = 0.15
"""However small it is, a task waits for orders, for a fetch and for a write to the ledger."""
_TIMEOUT_S = 1.5
_STEPS_UNDER_WAY = 4
_FORGIVING = 0.5
"""Seconds for each second without work."""
_WHILE_STORES_ARE_BUSY = 0.25
"""Of a second. Their gates make some workers wait longer than others, and so does a store that has just stopped."""
_WORKERS_A_LATE_ONE = 16
_STUCK_S = 4.0


class _Due(NamedTuple):
    """What a worker should be getting on with first."""

    scan: Scan
    returning: bool
    patience_s: float
    """For how long it may show no progress."""
    ahead: list[str]
    """The ids of the scans that go first on this worker. A fast sender's surplus waits even for later ones."""

    def is_excused_by(self, added: Scan) -> bool:
        """Only a scan that goes first takes the cores from it, and none takes the way back."""
        return added is self.scan or (not self.returning and added.id in self.ahead)


class Lateness:
    def __init__(self, fleet: Fleet, scan_of: Callable[[str], Scan]) -> None:
        self._fleet, self._scan_of = fleet, scan_of
        self._peers: dict[str, set[Worker]] = {}
        """By the scan's id: all who have worked on it."""
        self._owed: dict[Worker, _Due] = {}

    def progress_made(self, worker: Worker, lease: Lease, progress: Progress) -> None:
        """A dark or flat that has come counts like a projection that is added."""
        references = (scan := self._scan_of(lease.task.scan_id)).settings.position("projections", 0)
        before, now = (each.projections + min(references, each.fetched) for each in (lease.progress, progress))
        if now > before and (worker not in self._owed or self._owed[worker].is_excused_by(scan)):
            costs = self._costs(worker, lease, scan, returning=False)
            worker.behind_s = max(0, worker.behind_s - _MARGIN * costs.summing_s(len(lease.rows), now - before))

    def slices_returned(self, worker: Worker, scan: Scan, rows: set[int]) -> None:
        if worker.behind_s:
            own = (task.rows for task in worker.leases if task.scan_id == scan.id)
            tasks = sum(sum(row in each for row in rows) / len(each) for each in own)
            cost_s = len(rows) * self._costs(worker, None, scan, True).returning_s + tasks * _TASK_S
            worker.behind_s = max(0, worker.behind_s - _MARGIN * cost_s)

    def time_passed(self, elapsed_s: float) -> None:
        workers, leases = self._fleet.healthy_workers(), self._fleet.leases_by_scan()
        self._peers = {scan: {*self._peers.get(scan, ()), *(w for w, _ in held)} for scan, held in leases.items()}
        self._owed = due = {worker: found for worker in workers if (found := self._due(worker))}
        silences_s = (self._fleet.now_s - store.heard_s for store in self._fleet.tier_in_use())
        held_up = self._fleet.meters.stores_are_busy or max(silences_s, default=0) > 2 * HEARTBEAT_S
        falling = _WHILE_STORES_ARE_BUSY if held_up else 1
        for worker in workers:
            for lease in worker.leases.values():
                lease.stuck = lease.progress.failing_s > _STUCK_S and not held_up
            worker.behind_s = max(0, worker.behind_s + elapsed_s * (falling if worker in due else -_FORGIVING))
        peers = {scan: [w.behind_s for w in all_ if self._fleet.is_healthy(w)] for scan, all_ in self._peers.items()}
        usual = {scan: statistics.median_low(behind_s) for scan, behind_s in peers.items() if len(behind_s) > 1}
        # A team of one has no peers on its scan, so all who have work stand in for them.
        overall_s = statistics.median_low(worker.behind_s for worker in due) if len(due) > 2 else 0
        behind = list[Worker]()
        for worker in (worker for worker in workers if worker.behind_s or worker.late):
            scan_id, own_s = (due[worker].scan.id, due[worker].patience_s) if worker in due else ("", _TIMEOUT_S)
            usual_s = usual.get(scan_id, overall_s if scan_id else 0)
            # What all have lost is forgotten, and so is more than it takes to be late.
            worker.behind_s, worker.late = min(max(0, worker.behind_s - max(0, usual_s - own_s)), 4 * own_s), False
            behind += [worker] * (worker.behind_s > own_s + min(usual_s, own_s))
        for worker in sorted(behind, key=lambda worker: -worker.behind_s)[: 1 + len(workers) // _WORKERS_A_LATE_ONE]:
            worker.late = True

    def _due(self, worker: Worker) -> _Due | None:
        for place, lease in enumerate(worker.leases.values()):
            windows = self._fleet.windows_of(scan := self._scan_of(lease.task.scan_id), worker)
            if scan.blocked:
                continue
            if lease.is_summed(scan) and windows.returning > 1:
                step_s = self._costs(worker, lease, scan, returning=True).returning_s
            elif lease.is_behind(scan) and windows.fetching > 1:
                step_s = self._costs(worker, lease, scan, returning=False).summing_s(len(lease.rows), 1)
            else:
                continue
            ahead = [task.scan_id for task in worker.leases][:place]
            return _Due(scan, lease.is_summed(scan), _TIMEOUT_S + _STEPS_UNDER_WAY * step_s, ahead)
        return None

    def _costs(self, worker: Worker, lease: Lease | None, scan: Scan, returning: bool) -> Costs:
        """At the rate that it was granted, and the speed that it had when it got the lease."""
        windows = self._fleet.windows_of(scan, worker)
        granted = max(1, windows.returning if returning else windows.fetching) / WINDOW_S
        return Costs.of(scan.settings, lease.report if lease else worker.report, granted)
