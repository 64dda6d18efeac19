"""The coordinator's state machine, for one term of leadership.

Each method is an event. It changes the state and leaves instructions for the shell: `catalog.writes` to put in the
ledger, `changed` topics to wake waiters on, `audits` to make and `notes` to log. Time comes only from `time_passed`.
"""

import itertools
from collections import Counter
from collections.abc import Iterable, Mapping

from slicefarm.coordinator.core.admission import admit
from slicefarm.coordinator.core.audits import Audits
from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.dealing import deal, note_publication
from slicefarm.coordinator.core.fleet import Fleet, Lease, Worker
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.messages import Preview, Result, ScanNews, StoreReport, Task, WorkerOrders, WorkerReport
from slicefarm.model.records import Record
from slicefarm.model.scan import ScanSettings

Topic = str | tuple[str, int]
"""A worker's boot, a scan's id, or a scan's id and a row."""

GRACE_S = 0.8
"""After a takeover, nodes get this long to report what they hold before anything is dealt or admitted."""
_READER_RETURNS_S = 1.0
_PREVIEW_FRESH_S = 1.0
_PREVIEW_KEPT_S = 5.0


class Farm:
    def __init__(self, config: ClusterConfig, catalog: Catalog, engine: str, term: str) -> None:
        self.config, self.catalog, self.fleet = config, catalog, Fleet(config)
        self.changed: set[Topic] = set()
        self.audits = Audits()
        self.notes: list[str] = []
        self.counters = Counter(duplicate_results=0, mismatched_results=0, expired_leases=0, backup_leases=0)
        self._engine, self._term = engine, term

    @property
    def admitting(self) -> bool:
        return self.fleet.now_s >= GRACE_S

    def time_passed(self, elapsed_s: float) -> None:
        self.audits.sweep_due |= self.fleet.time_passed(elapsed_s)
        now_s = self.fleet.now_s
        for scan in self.catalog.active():
            silence_s = max(self.config.stall_after_s, 3 / scan.settings.fps)
            if scan.unsaved and now_s - scan.last_frame_s > silence_s:
                self.catalog.change_phase(scan, "stalled")
                self._release(scan)
            scan.awaited = {row: until_s for row, until_s in scan.awaited.items() if now_s < until_s}
            scan.to_preview = {row: at_s for row, at_s in scan.to_preview.items() if now_s - at_s < _PREVIEW_KEPT_S}
        for worker in self.fleet.workers.values():
            if worker.leases and not self.fleet.is_healthy(worker):
                self.counters["expired_leases"] += len(worker.leases)
                self.notes.append(f"Worker {worker.report.name!r} has gone silent, and loses its leases.")
                worker.leases.clear()
            for task in [task for task in worker.leases if not self.catalog.open[task.scan_id].needs(task)]:
                del worker.leases[task]
        self._deal()

    def scan_requested(self, name: str, settings: ScanSettings, new_id: str) -> None:
        """For a name that is not taken."""
        if not self.admitting:
            raise unavailable("This coordinator has just taken over.")
        try:
            admit(settings, self.catalog.active(), self.fleet, self._engine, self.config.placement)
        except Problem as refusal:
            self.notes.append(f"Scan {name!r} is refused. {refusal}")
            self.counters["refused_scans"] += 1
            raise
        self.catalog.accept(name, new_id, settings, self._engine).last_frame_s = self.fleet.now_s
        self.notes.append(f"Accepting scan {name!r}, with the id {new_id}.")
        self._deal()

    def scan_cancelled(self, scan: Scan) -> None:
        if not scan.header.ended:
            self.catalog.change_phase(scan, "cancelled")
            self._release(scan)

    def scan_deleted(self, scan: Scan) -> None:
        self.catalog.change_phase(scan, "deleted")
        self._release(scan)

    def frames_seen(self, scan: Scan, records: Mapping[str, Record]) -> None:
        """These records are in the ledger."""
        new = {slot: record for slot, record in records.items() if slot in scan.unsaved}
        for slot, record in new.items():
            scan.remember(slot, record)
            scan.last_frame_s = self.fleet.now_s
        if new and scan.header.phase == "stalled":
            self.catalog.change_phase(scan, "active")
        if new and not scan.unsaved:
            self._wake(worker for worker, _ in self._leases(scan))

    def store_reported(self, report: StoreReport) -> None:
        if report.name not in self.fleet.stores:
            raise invalid(f"The coordinator's configuration has no store named {report.name!r}.")
        self.audits.sweep_due |= self.fleet.store_reported(report)
        for scan_id in report.to_repair:
            self.audits.add(scan_id, repair=True)
        for scan_id in report.to_tidy:
            if not ((scan := self.catalog.open.get(scan_id)) and scan.header.phase == "active"):
                self.audits.add(scan_id)  # An active scan gets its audit when it ends or stalls.
        for scan_id, slot, record in report.saved:
            if scan := self.catalog.in_memory(scan_id):
                self.frames_seen(scan, {slot: record})

    def worker_reported(self, report: WorkerReport) -> Worker:
        """Renews the worker's leases, and adopts any running task that is worth keeping."""
        worker = self.fleet.worker_reported(report)
        for task, projections in report.tasks:
            if task in worker.leases:
                worker.leases[task].projections = projections
            elif (scan := self.catalog.open.get(task.scan_id)) and self._may_work_on(worker, scan) and scan.needs(task):
                self._adopt(worker, scan, Lease(task, projections))
        return worker

    def orders_for(self, worker: Worker) -> WorkerOrders:
        scans = {task.scan_id: self.catalog.open[task.scan_id] for task in worker.leases}

        def urgency(task: Task) -> tuple[int, bool]:
            scan = scans[task.scan_id]
            return scan.header.order, scan.awaited.keys().isdisjoint(task.rows)

        worker.leases = {task: worker.leases[task] for task in sorted(worker.leases, key=urgency)}
        worker.has_news = False
        news = [self._news(worker, scan) for scan in scans.values()]
        return WorkerOrders(self._term, list(worker.leases), news, self.fleet.stores_down, self.fleet.hold_of(worker))

    def result_stored(self, scan: Scan, result: Result) -> None:
        """The first result for a row is published, whoever holds the lease. The shell has looked for unseen frames."""
        if first := scan.published(result.row):
            self.counters["duplicate_results"] += 1
            if first.digest != result.record.digest:
                self._set_aside(result)
        elif scan.header.ended:
            return
        elif result.inputs != scan.inputs or result.engine != scan.header.engine or not self._is_safe(result.record):
            self._set_aside(result)
        else:
            self.catalog.publish(scan, result.row, result.record)
            self.changed.add((scan.id, result.row))
            if scan.header.ended:
                self._release(scan)
            elif worker := self.fleet.workers.get(result.boot):
                note_publication(worker, scan, self.fleet.now_s)

    def reader_waits(self, scan: Scan, row: int, wait_s: float) -> None:
        """The row stays awaited a little longer, since a long wait is usually many short ones."""
        if row not in scan.awaited:
            self._wake_holders(scan, row)
        scan.awaited[row] = max(scan.awaited.get(row, 0), self.fleet.now_s + wait_s + _READER_RETURNS_S)

    def preview(self, scan: Scan, row: int, fresh: bool) -> Preview | None:
        preview, at_s = scan.previews.get(row, (None, 0.0))
        young = self.fleet.now_s - at_s < (_PREVIEW_FRESH_S if fresh else _PREVIEW_KEPT_S)
        return preview if preview and young and self.fleet.is_up(preview.store) else None

    def preview_requested(self, scan: Scan, row: int) -> bool:
        """Returns whether one may come. However many readers ask, a row is previewed about once a second."""
        if row not in scan.to_preview:
            scan.to_preview[row] = self.fleet.now_s
            self._wake_holders(scan, row)
        return scan.ready_angles > 0 and scan.header.phase == "active"

    def preview_stored(self, preview: Preview) -> None:
        if scan := self.catalog.open.get(preview.scan_id):
            scan.previews[preview.row] = preview, self.fleet.now_s
            scan.to_preview.pop(preview.row, None)
            self.changed.add((scan.id, preview.row))

    def _deal(self) -> None:
        for grant in deal(self.catalog.active(), self.fleet, self.config.task_rows) if self.admitting else ():
            grant.worker.leases[grant.task] = Lease(grant.task)
            if grant.is_backup:
                self.counters["backup_leases"] += 1
                self.notes.append(f"{grant.task} is late, so {grant.worker.report.name!r} backs it up.")
            self._wake([grant.worker])

    def _adopt(self, worker: Worker, scan: Scan, lease: Lease) -> None:
        """The task is from before a takeover or a pause. If it was dealt again, the one further along keeps it."""
        blocks = set(lease.task.blocks)
        rivals = [(w, rival) for w, rival in self._leases(scan) if not blocks.isdisjoint(rival.task.blocks)]
        ahead = [rival.task.blocks for _, rival in rivals if rival.projections > lease.projections]
        if blocks <= set(itertools.chain(*ahead)):
            return
        for other, rival in rivals:
            if rival.projections == 0 < lease.projections and blocks >= set(rival.task.blocks):
                del other.leases[rival.task]
        worker.leases[lease.task] = lease
        self.counters["adopted_leases"] += 1

    def _news(self, worker: Worker, scan: Scan) -> ScanNews:
        cursor = worker.report.cursors.get(scan.id) if worker.report.term == self._term else None
        rows = [row for task in worker.leases if task.scan_id == scan.id for row in task.rows]
        return ScanNews(
            scan_id=scan.id,
            settings=scan.settings if cursor is None else None,
            frames=scan.feed[cursor or 0 :],
            cursor=len(scan.feed),
            published=[row for row in rows if row not in scan.unpublished],
            awaited=[row for row in rows if row in scan.awaited],
            to_preview=sorted(scan.to_preview.keys() & rows, key=lambda row: scan.to_preview[row]),
        )

    def _may_work_on(self, worker: Worker, scan: Scan) -> bool:
        return scan.header.phase == "active" and not worker.set_aside and worker.report.engine == scan.header.engine

    def _is_safe(self, record: Record) -> bool:
        stores = self.fleet.stores
        return len({stores[name].node.failure_domain for name in record.holders if name in stores}) >= 2

    def _set_aside(self, result: Result) -> None:
        self.counters["mismatched_results"] += 1
        if worker := self.fleet.workers.get(result.boot):
            self.notes.append(f"ALARM: worker {worker.report.name!r} is set aside for the wrong {result}.")
            worker.set_aside = True
            worker.leases.clear()

    def _leases(self, scan: Scan) -> list[tuple[Worker, Lease]]:
        workers = self.fleet.workers.values()
        return [(w, lease) for w in workers for lease in w.leases.values() if lease.task.scan_id == scan.id]

    def _wake_holders(self, scan: Scan, row: int) -> None:
        self._wake(worker for worker, lease in self._leases(scan) if row in lease.task.rows)

    def _wake(self, workers: Iterable[Worker]) -> None:
        for worker in workers:
            worker.has_news = True
            self.changed.add(worker.report.boot)

    def _release(self, scan: Scan) -> None:
        """The scan is no longer active."""
        for worker, lease in self._leases(scan):
            del worker.leases[lease.task]
        scan.previews.clear()
        self.changed.update([scan.id, *((scan.id, row) for row in scan.unpublished)])
        self.audits.add(scan.id)
        self.notes.append(f"Scan {scan.name!r} is {scan.header.phase}.")
