"""Granting, renewing and ending leases. They live only in memory, and only steer work."""

import itertools
import logging
import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator

from slicefarm.coordinator.core.admitting.reservations import keep_room_for_sectors, reserved_in
from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.costs import able_to_take
from slicefarm.coordinator.core.fleet import LATENCY_S, Fleet, Lease, Worker
from slicefarm.coordinator.core.leases.judge import Judge
from slicefarm.coordinator.core.leases.readers import Readers
from slicefarm.coordinator.core.leases.scheduling import first_come, schedule
from slicefarm.coordinator.core.leases.searches import ask_searchers
from slicefarm.coordinator.core.leases.spilling import judge_spilling
from slicefarm.coordinator.core.leases.staffing import Staffing
from slicefarm.coordinator.core.leases.standing import deal, queued_volumes
from slicefarm.coordinator.core.leases.windows import Slack, grant_windows
from slicefarm.coordinator.core.measuring.archive import reading_bytes
from slicefarm.coordinator.core.notes import Notes, Topic
from slicefarm.coordinator.core.queued import Containing, Queued
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.volume import Volume
from slicefarm.model.config import ClusterConfig
from slicefarm.model.messages.work import Failure, Progress, Task
from slicefarm.model.messages.workers import WorkerReport


class Leasing:
    def __init__(
        self,
        catalog: Catalog,
        fleet: Fleet,
        staffing: Staffing,
        config: ClusterConfig,
        changed: set[Topic],
        notes: Notes,
        counters: Counter[str],
        containing: Containing,
    ) -> None:
        self._catalog, self._fleet, self._task_rows = catalog, fleet, config.task_rows
        self._staffing = staffing
        self._changed, self._notes, self._counters, self._containing = changed, notes, counters, containing
        self._slack, self._judge, self.readers = Slack(), Judge(fleet), Readers()

    def time_passed(self, elapsed_s: float) -> None:
        self._expire()
        for scan_id in self._fleet.leases_by_scan():
            self._catalog.leasable[scan_id].failures.was_worked_on(elapsed_s)
        with self._notes.surviving("timing the archive"):
            self._time_the_archive(elapsed_s)

    def _time_the_archive(self, elapsed_s: float) -> None:
        """It is the limit while most of its readers have no frames to add, and neither link nor stores are busy."""
        fleet, read, waiting = self._fleet, dict[tuple[str, Task], float](), list[bool]()
        for scan_id, held in fleet.leases_by_scan().items():
            scan = self._catalog.leasable[scan_id]
            for worker, lease in held if scan.reads_archive and not scan.blocked else ():
                if scan.origin and worker.report.kept.get(scan.origin.scan_id):
                    continue  # It may have its frames from its cache.
                band_bytes = scan.settings.band_rows(len(lease.rows)) * scan.settings.row_bytes
                read[worker.report.boot, lease.task] = reading_bytes(lease.fetched, band_bytes)
        for worker in (worker for worker in fleet.workers.values() if read):
            own = [lease for task, lease in worker.leases.items() if (worker.report.boot, task) in read]
            scans = [self._catalog.leasable[lease.task.scan_id] for lease in own]
            waiting += [all(map(Lease.awaits_frames, own, scans))] * bool(own)
        link_has_room = fleet.meters.link_flows()[0] < fleet.meters.fetching.rate / 2
        is_limit = 2 * sum(waiting) > len(waiting) and link_has_room and not fleet.meters.stores_are_busy
        fleet.meters.archive.observe(elapsed_s, read, is_limit)

    def _judge_leases(self, queue: list[Scan]) -> None:
        moving = [scan for scan in queue if not scan.blocked]
        for worker, lease in list(self._judge.look(queue)):
            self._end(worker, lease.task)
            self.wake([worker])
        for scan in (scan for scan in moving if scan.blocked):
            text = f"The frames of {scan.name!r} cannot be read, so it lets later scans pass."
            self._notes.add("scan_overtaken", text, scan=scan.name)

    def _expire(self) -> None:
        """Ends the leases of silent workers, and those with nothing left to do."""
        for worker in self._fleet.workers.values():
            if worker.leases and not self._fleet.is_healthy(worker):
                self._counters["expired_leases"] += len(worker.leases)
                name = worker.report.name
                self._notes.add(
                    "leases_expired", f"Worker {name!r} has gone silent, and loses its leases.", worker=name
                )
                self._note_death(worker, list(worker.leases.values()))
                worker.leases.clear()
                worker.lapsed_s = self._fleet.now_s
            for task in [task for task in worker.leases if not self._catalog.leasable[task.scan_id].needs(task)]:
                del worker.leases[task]

    def renew(self, report: WorkerReport, set_aside: bool) -> Worker:
        """Renews the worker's leases, and adopts any running task that is worth keeping."""
        worker = self._hear(report)
        worker.set_aside |= set_aside
        for failure in report.failures:
            self._take_back(worker, failure)
        worker.revoked.intersection_update(progress.task for progress in report.tasks)
        for progress in report.tasks:
            if lease := worker.leases.get(task := progress.task):
                if progress.projections < lease.projections:
                    self._catalog.leasable[task.scan_id].queued.is_off_course = True
                lease.progress = progress
            elif (
                task not in worker.revoked
                and (scan := self._catalog.leasable.get(task.scan_id))
                and self._may_work_on(worker, scan)
                and scan.needs(task)
            ):
                self._adopt(worker, scan, Lease(progress, report))
        return worker

    def _hear(self, report: WorkerReport) -> Worker:
        """A new start under a name shows that the last one has died, and a report that a silent one has not."""
        fleet, known = self._fleet, self._fleet.workers.get(report.boot)
        if not (known and fleet.is_running(known)):
            for scan in self._catalog.leasable.values():
                scan.failures.worker_returned(report.boot)
        namesakes = () if known else (w for w in fleet.workers.values() if w.report.name == report.name)
        dead = [known] if known and report.has_crashed else namesakes
        held = {earlier: list(earlier.leases.values()) for earlier in dead}
        worker = fleet.worker_reported(report)
        for earlier in (earlier for earlier in held if earlier.gone):
            self._note_death(earlier, held[earlier])
        return worker

    def _note_death(self, worker: Worker, leases: list[Lease]) -> None:
        """It counts against the scans that it could have finished."""
        boot, name, scan_ids = worker.report.boot, worker.report.name, {lease.task.scan_id for lease in leases}
        for scan in (self._catalog.leasable[scan_id] for scan_id in scan_ids):
            own, failures = [lease for lease in leases if lease.task.scan_id == scan.id], scan.failures
            if scan.waits or scan.blocked or failures.verdict or any(lease.progress.failing_s for lease in own):
                continue
            rows = scan.unpublished & {row for lease in own for row in lease.rows}
            alone = len(scan_ids) == 1
            failures.worker_lost(boot, name, rows, alone, self._able_names(scan), self._fleet.now_s)

    def _able_names(self, scan: Scan) -> set[str]:
        """Those that are silent just now may return."""
        present = (other for other in self._fleet.workers.values() if not other.gone and not other.set_aside)
        return {other.report.name for other in able_to_take(scan, present)} - self._fleet.draining

    def grant(self) -> None:
        active = [scan for scan in self._catalog.active() if scan.id not in self._catalog.unsettled_reruns]
        active = [scan for scan in (*active, *self._volumes_to_watch()) if not self._staffing.may_have_ended(scan)]
        for scan in (scan for scan in active if not scan.failures.verdict):
            with self._containing(scan):
                pacer = scan.paced_by
                sender = pacer.arrival if pacer.unsaved else None
                scan.arrival.observe(self._fleet.now_s, len(scan.unsaved), pacer.saved_projections, sender)
                has_lost = pacer.arrival.has_just_lost and not (scan.has_stopped or self._fleet.meters.stores_are_busy)
                scan.is_off_course |= has_lost or scan.arrival.has_just_gained
                if not isinstance(scan, Scan):
                    continue
                judge_spilling(scan, self._fleet)
                if scan.is_cold and not scan.leased_as_cold:  # Smaller tasks let its returning start early.
                    scan.leased_as_cold = True
                    self.revoke(scan, sparing=lambda lease: lease.projections)
        self._fleet.meters.readers.a_scan_slips = any(scan.arrival.is_slipping for scan in self._catalog.active())
        scans = [scan for scan in active if isinstance(scan, Scan) and not scan.failures.verdict]
        scans = [scan for scan in scans if not self._staffing.is_held_back(scan)]
        stand_ins = [scan for scan in self._catalog.restoring.values() if not scan.failures.verdict]
        queue = sorted(scans + stand_ins, key=lambda it: (it.blocked, not it.is_suspect, it.place, it.first_projection))
        grants = first_come(queue, self._fleet, self._containing)
        with self._notes.surviving("judging leases"):
            queued = queued_volumes(queue, self._fleet)
            self._judge_leases([scan for scan in queue if scan not in queued])
        before, self._fleet.windows = self._fleet.windows, {}
        self._fleet.has_windows = True
        with self._notes.surviving("scheduling"):
            keep_room_for_sectors(queue, reserved := reserved_in(self._catalog), self._fleet)
            reserved_bytes = reserved.running_bytes + reserved.stalled_bytes
            self._fleet.windows = grant_windows(queue, self._fleet, self._slack, reserved_bytes)
            grants = iter(schedule(queue, self._fleet, self._task_rows))
            for scan in self.readers.take_turns(queue, self._fleet):
                self.wake_holders(scan)
        for scan in queue:
            if (old := before.get(scan.id)) and self._fleet.windows_of(scan).opens_after(old):
                self.wake_holders(scan)
        for grant in list(grants):
            for task in grant.evicted:
                self._end(grant.worker, task)
            grant.worker.leases[grant.task] = Lease(
                Progress(grant.task), grant.worker.report, {t.scan_id for t in grant.evicted}
            )
            self._catalog.leasable[grant.task.scan_id].ever_leased.update(grant.task.rows)
            if grant.is_backup:
                self._counters["backup_leases"] += 1
                name = grant.worker.report.name
                self._notes.add("backed_up", f"{grant.task} is late, so {name!r} backs it up.", worker=name)
            self.wake([grant.worker])
        for scan in scans:
            with self._containing(scan):
                self.grant_search(scan)

    def grant_standing(self, volume: Volume) -> None:
        """It has no leases yet."""
        volume.dealt_s = self._fleet.now_s
        volume.arrival.observe(self._fleet.now_s, len(volume.unsaved), volume.saved_projections)
        if self._staffing.is_held_back(volume):
            return
        for worker, task in deal(volume, self._fleet, self._catalog.leasable):
            worker.leases[task], volume.leased_as_cold = Lease(Progress(task), worker.report), volume.is_cold
            volume.ever_leased.update(task.rows)
            self.wake([worker])

    def _volumes_to_watch(self) -> Iterator[Volume]:
        """Most of those that are one task are final before judging them could tell anything."""
        held = self._fleet.leases_by_scan()
        for volume in (volume for volume in self._catalog.volumes.values() if volume.has_center):
            if volume.dealt_s == -math.inf and not (held[volume.id] or volume.failures.verdict):
                with self._containing(volume):
                    self.grant_standing(volume)
            is_one_task = [len(lease.rows) for _, lease in held[volume.id]] == [volume.settings.slices]
            if not is_one_task or volume.unsaved or self._fleet.now_s - volume.dealt_s > LATENCY_S:
                yield volume

    def grant_search(self, scan: Scan) -> None:
        if scan.header.phase == "active":
            self.wake(ask_searchers(scan, self._fleet))

    def revoke(self, scan: Queued, sparing: Callable[[Lease], object] = lambda _: False) -> None:
        for worker, lease in self._leases(scan):
            if not sparing(lease):
                self._end(worker, lease.task)

    def _end(self, worker: Worker, task: Task) -> None:
        del worker.leases[task]
        worker.revoked.add(task)

    def wake_holders(self, scan: Queued, row: int | None = None) -> None:
        """Of this row, or of any."""
        self.wake(worker for worker, lease in self._leases(scan) if row is None or row in lease.task.rows)

    def _take_back(self, worker: Worker, failure: Failure) -> None:
        worker.leases.pop(failure.task, None)
        worker.has_news = True
        if failure.is_own_fault or not (scan := self._catalog.leasable.get(failure.task.scan_id)):
            return
        scan.searchers.pop(worker.report.boot, None)
        if scan.pending.frames:  # The cause may be a frame that will lose.
            return
        name = worker.report.name
        if scan.failures.add(name, failure, scan.unpublished, self._able_names(scan), self._fleet.now_s):
            scan.queued.is_off_course = True
            self._counters["failed_tasks"] += 1
            text = f"{failure.task} of {scan.name!r} failed on {name!r}: {failure.error}"
            self._notes.add("task_failed", text, logging.WARNING, scan=scan.name, worker=name)
        if scan.failures.verdict:
            self.revoke(scan)

    def _adopt(self, worker: Worker, scan: Scan, lease: Lease) -> None:
        """The task is from before a takeover or a pause. If it was leased again, the one further along keeps it."""
        rows = set(lease.rows)
        others = [] if rows.isdisjoint(scan.ever_leased) else self._leases(scan)  # A new leader adopts thousands.
        rivals = [(w, rival) for w, rival in others if not rows.isdisjoint(rival.rows)]
        ahead = [rival.rows for _, rival in rivals if rival.done > lease.done and not rival.late]
        if rows <= set(itertools.chain(*ahead)):
            return
        for other, rival in rivals:
            if not rival.projections and rival.done < lease.done and rows >= set(rival.rows):
                self._end(other, rival.task)
        worker.leases[lease.task] = lease
        scan.ever_leased |= rows
        scan.leased_as_cold |= scan.is_cold  # An earlier leader has seen to that.
        self._counters["adopted_leases"] += 1

    def _may_work_on(self, worker: Worker, scan: Scan) -> bool:
        is_able = self._fleet.is_healthy(worker) and worker.report.runs(scan.header.engine)
        return scan.header.phase == "active" and not scan.failures.verdict and is_able

    def _leases(self, scan: Queued) -> list[tuple[Worker, Lease]]:
        scan_id, workers = scan.id, self._fleet.workers.values()
        return [(each, each.leases[task]) for each in workers for task in each.leases if task.scan_id == scan_id]

    def wake(self, workers: Iterable[Worker]) -> None:
        for worker in workers:
            worker.has_news = True
            self._changed.add(worker.report.boot)
