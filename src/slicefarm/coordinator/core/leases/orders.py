"""Putting into words what one worker should be doing."""

from collections.abc import Mapping

from slicefarm.coordinator.core.fleet import Fleet, Worker
from slicefarm.coordinator.core.leases.costs import Costs, link_share
from slicefarm.coordinator.core.leases.urgency import in_order
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.messages import CHUNK_BYTES, ScanNews, Task, WorkerOrders

_CHUNK_ON_LINK_S = 0.3
"""A chunk that has set out cannot give way to a more urgent one, so a thin link gets small chunks."""


def orders_for(worker: Worker, open_scans: Mapping[str, Scan], fleet: Fleet, term: str) -> WorkerOrders:
    """Also sorts the worker's leases into the order in which it will work on them."""

    share = link_share(fleet.link_bytes_per_s(), len(fleet.workers))
    places = {scan.id: place for place, scan in enumerate(in_order(_work_s(worker, open_scans, share)))}

    def urgency(task: Task) -> tuple[int, bool, int]:
        """Of a scan's tasks, the one that is furthest along goes first, so that its slices can set out."""
        awaited = not open_scans[task.scan_id].awaited.keys().isdisjoint(task.rows)
        return places[task.scan_id], not awaited, -worker.leases[task].projections

    worker.leases = {task: worker.leases[task] for task in sorted(worker.leases, key=urgency)}
    worker.has_news = False
    scans = {task.scan_id: open_scans[task.scan_id] for task in worker.leases}
    scans |= {scan.id: scan for scan in open_scans.values() if scan.searchers and _searches(worker, scan)}
    cursors = worker.report.cursors if worker.report.term == term else {}
    news = [_news(worker, scan, cursors.get(scan.id), share) for scan in scans.values()]
    return WorkerOrders(term, list(worker.leases), news, fleet.stores_to_avoid, fleet.hold_of(worker), fleet.link_probe)


def _work_s(worker: Worker, open_scans: Mapping[str, Scan], bytes_per_s: float) -> dict[Scan, float]:
    """What it has left to do for each of its scans, the earliest first."""
    scans = sorted({open_scans[task.scan_id] for task in worker.leases}, key=lambda scan: scan.header.order)
    work_s = dict.fromkeys(scans, 0.0)
    for task, lease in worker.leases.items() if len(scans) > 1 else ():
        scan = open_scans[task.scan_id]
        costs = Costs(scan.settings, worker.report.speed, bytes_per_s)
        work_s[scan] += costs.summing_s(len(lease.rows), scan.settings.angles - lease.projections)
    return work_s


def _searches(worker: Worker, scan: Scan) -> bool:
    return worker.report.boot in scan.searchers and scan.settings.center is None


def _news(worker: Worker, scan: Scan, cursor: int | None, bytes_per_s: float) -> ScanNews:
    rows = {row for task, lease in worker.leases.items() if task.scan_id == scan.id for row in lease.rows}
    frames, next_cursor = scan.frames_after(cursor or 0)
    return ScanNews(
        scan_id=scan.id,
        settings=scan.declared if cursor is None else None,
        frames=frames,
        cursor=next_cursor,
        published=list(rows - scan.unpublished),
        awaited=[row for row in scan.awaited if row in rows],
        to_preview=scan.previews.wanted(rows),
        origin=scan.origin if cursor is None else None,
        center=scan.settings.center,
        to_search=_searches(worker, scan),
        from_archive=scan.reads_archive,
        chunk_bytes=min(CHUNK_BYTES, int(bytes_per_s * _CHUNK_ON_LINK_S)),
        held=(scan.held_on_link[0], scan.held_on_link[1] or worker.report.boot in scan.catching_up),
    )
