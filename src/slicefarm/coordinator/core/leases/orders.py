"""Putting into words what one worker should be doing."""

import math
from collections import ChainMap, defaultdict
from collections.abc import Mapping

from msgspec.structs import replace

from slicefarm.coordinator.core.fleet import Fleet, Worker
from slicefarm.coordinator.core.previews import spare_bytes_per_s
from slicefarm.coordinator.core.queued import Containing
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.engines import version_in
from slicefarm.model.messages.work import Task
from slicefarm.model.messages.workers import ScanNews, StandIns, WorkerOrders
from slicefarm.model.scan import group_of


def orders_for(
    worker: Worker,
    open_scans: ChainMap[str, Scan],
    fleet: Fleet,
    term: str,
    containing: Containing,
) -> WorkerOrders:
    """Also sorts the worker's leases into the order in which it will work on them."""

    def urgency(task: Task) -> tuple[object, ...]:
        """Of a scan's tasks, the one that is furthest along goes first, so that its slices can set out."""
        scan, progress = scans[task.scan_id], worker.leases[task].progress
        unawaited = not scan.awaited or scan.awaited.keys().isdisjoint(task.rows)
        return scan.blocked, scan.place, unawaited, scan.first_projection, -progress.projections

    scans = {task.scan_id: open_scans[task.scan_id] for task in worker.leases}
    worker.leases = {task: worker.leases[task] for task in sorted(worker.leases, key=urgency)}
    worker.has_news = False
    tasks_of, begun = defaultdict[Scan, list[Task]](list), {progress.task for progress in worker.report.tasks}
    for task in worker.leases:
        tasks_of[scans[task.scan_id]].append(task)
    for scan in (
        scan
        for some in reversed(open_scans.maps)
        for scan in some.values()
        if scan.searchers or scan.previews.any_wanted
    ):
        if open_scans[scan.id] is scan and (_searches(worker, scan) or scan.previews.wanted((), worker.report.boot)):
            tasks_of.setdefault(scan, [])
    news = list[ScanNews]()
    for scan in _in_order(tasks_of):
        with containing(scan):  # A worker drops the tasks of a scan that has no news.
            news.append(_news(worker, scan, tasks_of[scan], begun, fleet))
    tasks, crowding = list(worker.leases), fleet.crowding_for_workers if tasks_of else {}
    return WorkerOrders(term, tasks, news, fleet.stores_to_avoid, fleet.hold_of(worker), fleet.link_probe, crowding)


def _in_order(tasks_of: Mapping[Scan, list[Task]]) -> list[Scan]:
    """One that is only previewed here gets its place too, since its previews give way to those before it."""
    scans = [scan for scan, own in tasks_of.items() if own or not scan.previews.any_wanted]
    for scan in (scan for scan, own in tasks_of.items() if not own and scan.previews.any_wanted):
        later = (place for place, other in enumerate(scans) if other.header.order > scan.header.order)
        scans.insert(next(later, len(scans)), scan)
    return scans


def _searches(worker: Worker, scan: Scan) -> bool:
    is_asked = worker.report.boot in scan.searchers and not (scan.pending.search or scan.failures.verdict)
    return is_asked and scan.settings.center is scan.pending_center is None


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


def _news(worker: Worker, scan: Scan, tasks: list[Task], begun: set[Task], fleet: Fleet) -> ScanNews:
    feed_id, place = worker.report.cursors.get(scan.id, ("", 0))
    cursor = place if feed_id == scan.feed_id else None
    has_news_of_rows = len(scan.unpublished) < scan.settings.slices or scan.awaited or scan.previews.any_wanted
    rows = set[int]().union(*[task.rows for task in tasks if has_news_of_rows])
    frames, next_cursor = scan.frames_after(cursor or 0)
    to_preview = scan.previews.wanted(rows, worker.report.boot)
    return ScanNews(
        scan_id=scan.id,
        settings=scan.declared if cursor is None else None,
        frames=frames,
        cursor=(scan.feed_id, next_cursor),
        published=list(rows - scan.unpublished),
        awaited=[row for row in scan.awaited if row in rows and scan.may_pass(row)],
        to_preview=to_preview,
        origin=scan.origin if cursor is None else None,
        placing=scan.placing if cursor is None else None,
        center=scan.settings.center,
        centers_by_value=scan.search.by_value if scan.search else (),
        to_search=_searches(worker, scan),
        spills=scan.spills,
        from_archive=scan.reads_archive,
        windows=fleet.windows_of(scan, worker),
        keeps_windows=not fleet.has_windows,
        parts=scan.parts.to_resume((row for task in tasks if task not in begun for row in task.rows), fleet.stores),
        engine=version_in(scan.header.engine),
        pending=list(scan.pending.frames.items()) if tasks or _searches(worker, scan) else [],
        pending_center=scan.pending_center,
        group=group_of(scan.name),
        stand_ins=_stand_ins(scan) if to_preview else None,
        sketching_bytes_per_s=_sketching_bytes_per_s(fleet) if to_preview and worker.report.behind_link else math.inf,
    )
