"""Putting into words what one worker should be doing."""

import math
from collections.abc import Mapping

from msgspec.structs import replace

from slicefarm.coordinator.core.fleet import Fleet, Worker
from slicefarm.coordinator.core.previews import spare_bytes_per_s
from slicefarm.coordinator.core.scan import Containing, Scan
from slicefarm.model.messages.work import Task
from slicefarm.model.messages.workers import ScanNews, StandIns, WorkerOrders


def orders_for(
    worker: Worker, open_scans: Mapping[str, Scan], fleet: Fleet, term: str, containing: Containing
) -> WorkerOrders:
    """Also sorts the worker's leases into the order in which it will work on them."""

    def urgency(task: Task) -> tuple[bool, float, bool, int]:
        """Of a scan's tasks, the one that is furthest along goes first, so that its slices can set out."""
        scan = open_scans[task.scan_id]
        unawaited = scan.awaited.keys().isdisjoint(task.rows)
        order = scan.order_of([worker.leases[task].progress], open_scans)
        return scan.blocked, order, unawaited, -worker.leases[task].projections

    worker.leases = {task: worker.leases[task] for task in sorted(worker.leases, key=urgency)}
    worker.has_news = False
    scans = {task.scan_id: open_scans[task.scan_id] for task in worker.leases}
    scans |= {
        scan.id: scan
        for scan in open_scans.values()
        if _searches(worker, scan) or scan.previews.wanted((), worker.report.boot)
    }
    news = list[ScanNews]()
    for scan in scans.values():
        with containing(scan):  # A worker drops the tasks of a scan that has no news.
            news.append(_news(worker, scan, fleet))
    tasks, crowding = list(worker.leases), fleet.crowding if scans else {}
    return WorkerOrders(term, tasks, news, fleet.stores_to_avoid, fleet.hold_of(worker), fleet.link_probe, crowding)


def _searches(worker: Worker, scan: Scan) -> bool:
    return worker.report.boot in scan.searchers and scan.settings.center is None and not scan.failures.verdict


def _stand_ins(scan: Scan) -> StandIns | None:
    """A centre that the scan's own frames show is better than an earlier scan's."""
    stand_ins = scan.previews.stand_ins
    if (
        stand_ins
        and scan.settings.center is None
        and 0 <= (center := scan.report().center or -1) < scan.settings.columns - 1
    ):
        return replace(stand_ins, center=round(center, 2), center_source="what the frames so far show")
    return stand_ins


def _sketching_bytes_per_s(fleet: Fleet) -> float:
    """An overview's sketches are spread over all workers."""
    spare = spare_bytes_per_s(fleet.meters.fetching.rate, fleet.meters.link_flows(lately=True)[0])
    return spare / max(1, len(fleet.link_users()))


def _news(worker: Worker, scan: Scan, fleet: Fleet) -> ScanNews:
    feed_id, place = worker.report.cursors.get(scan.id, ("", 0))
    cursor = place if feed_id == scan.feed_id else None
    rows = {row for task, lease in worker.leases.items() if task.scan_id == scan.id for row in lease.rows}
    frames, next_cursor = scan.frames_after(cursor or 0)
    to_preview = scan.previews.wanted(rows, worker.report.boot)
    new_tasks = worker.leases.keys() - {progress.task for progress in worker.report.tasks}
    return ScanNews(
        scan_id=scan.id,
        settings=scan.declared if cursor is None else None,
        frames=frames,
        cursor=(scan.feed_id, next_cursor),
        published=list(rows - scan.unpublished),
        awaited=[row for row in scan.awaited if row in rows],
        to_preview=to_preview,
        origin=scan.origin if cursor is None else None,
        placing=scan.placing if cursor is None else None,
        center=scan.settings.center,
        centers_by_value=scan.search.by_value if scan.search else (),
        to_search=_searches(worker, scan),
        spills=scan.spills,
        from_archive=scan.reads_archive,
        windows=fleet.windows_of(scan, worker),
        parts=scan.parts.to_resume(row for task in new_tasks if task.scan_id == scan.id for row in task.rows),
        stand_ins=_stand_ins(scan) if to_preview else None,
        sketching_bytes_per_s=_sketching_bytes_per_s(fleet) if to_preview and worker.report.behind_link else math.inf,
    )
