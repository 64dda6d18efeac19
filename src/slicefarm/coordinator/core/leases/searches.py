"""Which worker looks for a scan's centre. Every worker would find the same one, so asking a second is harmless."""

from slicefarm.coordinator.core.fleet import Fleet, Worker
from slicefarm.coordinator.core.scan import Scan

_TIMEOUT_S = 3.0
"""Doubles with each searcher, since what holds up one may hold up all."""


def can_be_searched(scan: Scan) -> bool:
    """That needs no late flats."""
    if not 0 < len(scan.unsaved) <= (scan.settings.closing_flats or 0):
        return not scan.unsaved
    has_references = scan.unsaved.first_position >= scan.settings.position("projections", 0) - scan.late_flats
    return has_references and scan.saved_projections == scan.settings.angles


def next_searcher(scan: Scan, fleet: Fleet) -> Worker | None:
    if scan.settings.center is not None or not can_be_searched(scan):
        return None
    able = {w.report.boot: w for w in fleet.workers_in_use() if w.report.engine == scan.header.engine}
    asked_at_s = [at_s for boot, at_s in scan.searchers.items() if boot in able]
    if asked_at_s and fleet.now_s - max(asked_at_s) < _TIMEOUT_S * 2 ** (len(asked_at_s) - 1):
        return None

    def busy(worker: Worker) -> tuple[bool, int, float]:
        other_leases = sum(task.scan_id != scan.id for task in worker.leases)
        return worker.late, other_leases, worker.report.speed.whole_scan_s(scan.settings)

    unasked = (worker for boot, worker in able.items() if boot not in scan.searchers)
    return min(scan.failures.least_failed(unasked, lambda w: w.report.name, fleet.now_s), key=busy, default=None)
