"""The one judge of slow workers, whether they are slow at fetching, computing or returning, or have stopped.

A worker falls behind by every second for which it has work, and catches up by what it gets done, with a wide margin.
It is late once it is further behind than its peers by more than a few transfers take. So whatever slows them all, such
as the link or a store, is blamed on nobody. A late worker gets no new rows, and others back up those that it has.
"""

import statistics
from collections.abc import Callable

from slicefarm.coordinator.core.fleet import Fleet, Lease, Worker
from slicefarm.coordinator.core.leases.costs import Costs, link_share
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.messages import CHUNK_BYTES, LONGEST_CHUNK_WAIT_S

_MARGIN = 2.5
"""A worker keeps up if it takes no more than this many times as long as was expected when it got the lease."""
_PATIENCE_S = 1.5
_STEPS_UNDER_WAY = 4
"""Chunks or slices. They may all be finished at once."""
_FORGIVING = 0.5
"""Seconds for each second without work."""


class Lateness:
    def __init__(self, fleet: Fleet, scan_of: Callable[[str], Scan]) -> None:
        self._fleet, self._scan_of = fleet, scan_of
        self._bytes_per_s = link_share(fleet.link_bytes_per_s(), 1)

    def projections_added(self, worker: Worker, lease: Lease, count: int) -> None:
        self._catch_up(worker, self._costs(lease).summing_s(len(lease.rows), count))

    def slice_returned(self, worker: Worker, scan: Scan) -> None:
        self._catch_up(worker, Costs(scan.settings, worker.report.speed, self._bytes_per_s).returning_s)

    def time_passed(self, elapsed_s: float) -> None:
        workers = self._fleet.healthy_workers()
        due = {worker: leases for worker in workers if (leases := list(filter(self._is_due, worker.leases.values())))}
        self._bytes_per_s = link_share(self._fleet.link_bytes_per_s(), len(due))
        for worker in workers:
            worker.behind_s = max(0, worker.behind_s + elapsed_s * (1 if worker in due else -_FORGIVING))
        usual_s = statistics.median_low(worker.behind_s for worker in due) if len(due) > 1 else 0
        for worker in workers:
            patience_s = self.patience_s(due[worker][0]) if worker in due else _PATIENCE_S
            # What all have lost is forgotten, and so is more than it takes to be late.
            worker.behind_s = min(max(0, worker.behind_s - max(0, usual_s - patience_s)), 4 * patience_s)
            worker.late = worker.behind_s > patience_s + min(usual_s, patience_s)

    def patience_s(self, lease: Lease) -> float:
        """How long a healthy worker may show no progress with it."""
        costs, rows = self._costs(lease), len(lease.rows)
        angles = min(costs.settings.angles, CHUNK_BYTES / costs.settings.band_rows(rows) / costs.settings.row_bytes)
        step_s = max(costs.returning_s, costs.fetching_s(rows, angles), costs.summing_s(rows, 1))
        return _PATIENCE_S + _STEPS_UNDER_WAY * step_s

    def _is_due(self, lease: Lease) -> bool:
        """The newest frames of a live scan do not count, since workers wait for a whole chunk of them."""
        scan = self._scan_of(lease.task.scan_id)
        gathering = scan.settings.fps * (LONGEST_CHUNK_WAIT_S + self._fleet.hold_s)
        if lease.projections == scan.settings.angles:
            return not (scan.held_on_link[1] or self._fleet.meters.stores_are_busy)  # Earlier scans go first there.
        return not scan.held_on_link[0] and (not scan.waits or lease.projections < scan.ready_angles - gathering)

    def _costs(self, lease: Lease) -> Costs:
        return Costs(self._scan_of(lease.task.scan_id).settings, lease.speed, self._bytes_per_s)

    @staticmethod
    def _catch_up(worker: Worker, expected_s: float) -> None:
        worker.behind_s = max(0, worker.behind_s - _MARGIN * expected_s)
