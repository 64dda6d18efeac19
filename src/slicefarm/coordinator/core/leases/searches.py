"""Which workers look for a scan's centre. Every worker would find the same one, so asking a second is harmless."""

import heapq
import math

from slicefarm.coordinator.core.fleet import Fleet, Worker
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.model.sectors import searched_first

_TIMEOUT_S = 3.0
"""Doubles with each searcher, since what holds up one may hold up all."""
_NOTICE_S, _FOLLOWING_S = 3.0, 0.5
"""All workers wait for the centre of a scan in sectors. So its searchers begin early, and get its last frames' news
at once."""
_SEARCHED_ROWS, _SEARCHED_FRAMES, _WORTH_WAITING = 40, 80, 10
"""About so much is fetched for a search. It lets up to so many times that go first."""
_SILENT_HOLDS = 3
_ENOUGH_FOR_TWO = 8
"""Among so many workers, two search such a scan, in case one is slow or lost."""


def can_be_searched(scan: Scan) -> bool:
    """That needs no late flats."""
    if not scan.unheard:
        return True
    if not 0 < len(scan.unsaved) <= (scan.settings.closing_flats or 0):
        return False
    has_references = scan.unsaved.first_position >= scan.settings.position("projections", 0) - scan.late_flats
    return has_references and scan.saved_projections == scan.settings.angles


def _would_delay_frames(scan: Scan, fleet: Fleet) -> bool:
    """On a slow link. The centre is needed only once they are summed, and by then the link is idle.

    But a centre far from the guess makes those sums useless, so it waits only for a few times what it would cost.
    """
    reports = (worker.report for worker in fleet.healthy_workers() if worker.report.behind_link and not worker.late)
    queued_bytes = sum(report.waiting_bytes.get(scan.id, (0, 0))[0] for report in reports)
    search_bytes = _SEARCHED_FRAMES * min(_SEARCHED_ROWS, scan.settings.rows) * scan.settings.row_bytes
    rate, flow = fleet.meters.fetching.rate, fleet.meters.link_flows()[0]
    is_coming = bool(scan.unsaved) or fleet.now_s - scan.silent_since_s < HEARTBEAT_S / 2  # No report has them yet.
    is_busy = queued_bytes > HEARTBEAT_S * rate or (is_coming and flow > rate / 2)
    return is_busy and search_bytes > max(HEARTBEAT_S * rate, queued_bytes / _WORTH_WAITING)


def ask_searchers(scan: Scan, fleet: Fleet) -> list[Worker]:
    """Returns those that have news. A searcher's time begins only once the scan can be searched."""
    if scan.settings.center is not None:
        return []
    notice_s = _NOTICE_S * (1 + bool(scan.searchers))  # The estimate wavers, and a new searcher fetches all again.
    is_near = scan.in_sectors and scan.saved_projections and scan.arrival.flowing and scan.arrival.left_s < notice_s
    is_early = searched_first(scan.settings) <= scan.saved_projections < scan.settings.angles
    if not ((is_due := can_be_searched(scan)) or is_near or is_early):
        scan.searchers.clear()
        return []
    if scan.in_sectors and not (scan.searchers or is_early) and _would_delay_frames(scan, fleet):
        return []
    able = {w.report.boot: w for w in fleet.workers_in_use() if w.report.runs(scan.header.engine)}
    asked = {boot: at_s for boot, at_s in scan.searchers.items() if boot in able}
    is_heard = any(fleet.now_s - able[boot].heard_s < _SILENT_HOLDS * fleet.hold_of(able[boot]) for boot in asked)
    if is_heard and fleet.now_s - max(asked.values()) < _TIMEOUT_S * 2 ** (len(asked) - 1):
        is_ending = is_due or scan.arrival.left_s < _FOLLOWING_S
        told = [able[boot] for boot, at_s in asked.items() if at_s == math.inf and is_ending]
    else:

        def busy(worker: Worker) -> tuple[bool, int, bool, float]:
            own = [task for task in worker.leases if task.scan_id == scan.id]
            is_awaited = any(not scan.awaited.keys().isdisjoint(task.rows) for task in own)
            took_s = scan.whole_s(worker.report.speed)
            return worker.late, len(worker.leases) - len(own), is_awaited, took_s

        unasked = (worker for boot, worker in able.items() if boot not in scan.searchers)
        trusted = scan.failures.least_failed(unasked, lambda worker: worker.report.name, fleet.now_s)
        told = heapq.nsmallest(1 + (not is_due and len(able) >= _ENOUGH_FOR_TWO), trusted, key=busy)
    scan.searchers |= {worker.report.boot: fleet.now_s if is_due else math.inf for worker in told}
    return told
