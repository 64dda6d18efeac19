"""The coordinator's state machine, for one term of leadership.

Each method is an event. It changes the state and leaves instructions for the shell: `catalog.writes` to put in the
ledger, `changed` topics to wake waiters on, `audits` to make and `notes` to log. Time comes only from `time_passed`.
"""

import contextlib
import logging
import math
import traceback
from collections import Counter
from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from slicefarm.coordinator.core.admitting.admission import Admission
from slicefarm.coordinator.core.admitting.queueing import Place, take_order, take_place
from slicefarm.coordinator.core.admitting.reservations import reserved_in
from slicefarm.coordinator.core.catalog import Catalog, Entry, link_rerun
from slicefarm.coordinator.core.costs import task_bytes
from slicefarm.coordinator.core.fleet import Fleet, Worker
from slicefarm.coordinator.core.health.logbook import Logbook
from slicefarm.coordinator.core.health.verdict import RollCall, judge
from slicefarm.coordinator.core.last_frame import LastFrame
from slicefarm.coordinator.core.leases import blockage
from slicefarm.coordinator.core.leases.leasing import Leasing
from slicefarm.coordinator.core.leases.orders import orders_for
from slicefarm.coordinator.core.measuring.probes import Probes
from slicefarm.coordinator.core.measuring.usage import limit_among, resource_statuses
from slicefarm.coordinator.core.notes import Notes, Topic
from slicefarm.coordinator.core.previews import Allowance, Previews
from slicefarm.coordinator.core.reruns import plan_rerun
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.tails import Tails
from slicefarm.coordinator.core.upkeep.audits import Audits
from slicefarm.coordinator.core.upkeep.draining import check_drain
from slicefarm.coordinator.core.upkeep.forgotten import Forgotten
from slicefarm.coordinator.core.upkeep.losses import Losses
from slicefarm.coordinator.core.upkeep.restoring import Restoring
from slicefarm.coordinator.core.upkeep.silences import Silences
from slicefarm.engine.probe import keeps_bytes
from slicefarm.model.api import ClusterStatus, ScanStatus
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.messages.probes import LinkProbe, Probed
from slicefarm.model.messages.stores import StoreOrders, StoreReport
from slicefarm.model.messages.work import Preview, Result
from slicefarm.model.messages.workers import StandIns, WorkerOrders, WorkerReport
from slicefarm.model.recipe import CenterSearch, Rerun
from slicefarm.model.records import Header, Record
from slicefarm.model.scan import ScanSettings

GRACE_S = 0.8
"""After a takeover, nodes get this long to report what they hold before anything is leased or admitted."""
_READER_RETURNS_S, _ENDING_S = 1.0, 1.5
_GATHER_REPAIRS_S = 0.5
"""A store that is cut off from the leader alone goes on taking frames."""
_SHORT_QUEUE = 32
"""A longer one takes long to schedule, so new re-runs wait for the next tick."""
_BUSY_STORES_FACTOR = 4
"""They may be holding a scan's frames back. If it stalled, its work would drop out of the forecast."""


class Farm:
    def __init__(self, config: ClusterConfig, catalog: Catalog, engine: str, term: str) -> None:
        self.config, self.catalog, self.fleet = config, catalog, Fleet(config, catalog.draining)
        self.changed: set[Topic] = set()
        self.audits, self._silences = Audits(), Silences(catalog, self.fleet, config.repair_after_s)
        self.forgotten = Forgotten(catalog, self.fleet.stores)
        self.probes = Probes(self.fleet, config)
        self.archive_troubles: dict[str, str] = {}
        """Why archiving gets no further, by the scan's id."""
        self.notes = Notes()
        self.admission = Admission(config, self.fleet, self.probes, self.notes)
        self.counters = Counter(duplicate_results=0, mismatched_results=0, expired_leases=0, backup_leases=0)
        self.unix_s = 0.0
        """The wall clock at the takeover, and all time since, pauses included."""
        self.logbook, self.roll_call = Logbook(catalog, lambda: self.unix_s), RollCall()
        self.tails = Tails(catalog, self.logbook, self.notes, self.counters, lambda: self.unix_s)
        self._errors_logged, self._previews = 0, Allowance()
        self._leasing = Leasing(catalog, self.fleet, config, self.changed, self.notes, self.counters, self.containing)
        self.losses = Losses(catalog, self.notes)
        self.restoring = Restoring(catalog, self._leasing, self.losses, self.counters, engine)
        self._unknown_stores: set[str] = set()
        self.engine, self._term = engine, term

    @property
    def admitting(self) -> bool:
        return self.fleet.now_s >= GRACE_S

    @property
    def is_idle(self) -> bool:
        """A probe would disturb no scan."""
        return not any(scan.arrival.flowing or not scan.unsaved for scan in self._moving_scans())

    @property
    def repairs_pending(self) -> int:
        return max(self.audits.repairs_pending, self.losses.recomputing) + self.audits.awaits_a_store

    def clock_advanced(self, by_s: float) -> None:
        """Unlike `time_passed`, this counts the time for which the leader was paused."""
        self.unix_s += by_s

    def time_passed(self, elapsed_s: float) -> None:
        held_up = any(scan.reads_archive or scan.blocked for scan in self.catalog.open.values())
        self.audits.reconciliation_due |= self.fleet.time_passed(elapsed_s, held_up)
        self._silences.time_passed()
        self.probes.time_passed()
        self._previews.time_passed(elapsed_s, self.fleet.meters.returning.rate, self.fleet.meters.link_flows()[1])
        for scan in self.catalog.active():
            with self.containing(scan):
                self._look_after(scan)
        self._leasing.time_passed(elapsed_s)
        if self.admitting:
            with self.notes.surviving("reordering scans"):
                self._reorder()
            self._grant()
        if self.notes.errors > self._errors_logged:
            self._errors_logged = self.notes.errors
            self.logbook.add("scheduling_errors", self.roll_call.caller or "the leader")
        self.logbook.time_passed()

    @contextlib.contextmanager
    def containing(self, scan: Scan) -> Iterator[None]:
        """An error fails this scan, once it has all its frames. It would end this leader, and then each of the next.

        The catalog works out what may fail before it changes anything, so no change is left without its write.
        """
        try:
            yield
        except Exception as error:
            if not scan.failures.verdict:
                reason = f"The coordinator met an error in this scan ({error!r:.300}). Please report it."
                scan.failures.verdict = None if scan.header.ended else reason
                text, trace = f"ALARM in {scan.name!r}. {reason}", traceback.format_exc()
                self.notes.add("scan_error", text, logging.ERROR, scan=scan.name, traceback=trace)

    def scan_requested(self, name: str, settings: ScanSettings, new_id: str, unix_s: float = 0) -> None:
        """For a name that is not taken."""
        self._accept(Scan(name, Header(new_id, "active", 0, self.engine, accepted_at=unix_s), settings, {}))

    def dry_run_requested(self, name: str, settings: ScanSettings) -> float | None:
        """Returns the tail that the scan could expect, or raises its refusal. Nobody waits or is moved for it."""
        scan = Scan(name, Header("", "active", 0, self.engine, accepted_at=self.unix_s), settings, {})
        return self.admission.expected_tail_s(scan, self._admit(scan, dry_run=True))

    def rerun_requested(
        self,
        name: str,
        source: Scan,
        asked: Rerun,
        new_id: str,
        unix_s: float = 0,
        lender: Scan | None = None,
        centered: Scan | None = None,
    ) -> None:
        """For a name that is not taken. The shell has looked for the unseen frames of the source and the lender."""
        if lender:
            self.losses.require_references(lender.name)
        lost = self.losses.to_do_without(source.name, asked.incomplete)
        settings, origin = plan_rerun(source, asked, lost, lender, centered)
        header = Header(
            new_id, "active", 0, self.engine, accepted_at=unix_s, rerun_of=source.name, flats_from=origin.lender
        )
        scan = Scan(name, header, settings, {}, origin)
        scan.borrow_frames(source, lender)
        scan.last_frame.all_known_by(self.unix_s)
        self._accept(scan)

    def reruns_settled(self, scan_ids: set[str]) -> None:
        """They were among `catalog.unsettled_reruns` before the writes that have now landed were taken."""
        if scan_ids:
            self.catalog.unsettled_reruns -= scan_ids
            if len(self.catalog.open) <= _SHORT_QUEUE:
                self._grant()

    def took_over(self, unix_s: float) -> None:
        """The first event of a term."""
        self.unix_s = unix_s
        for scan in self.catalog.active():
            scan.last_frame.all_known_by(unix_s)

    def scan_cancelled(self, scan: Scan) -> None:
        if not scan.header.ended:
            self.catalog.change_phase(scan, "cancelled")
            self._release(scan)

    def scan_deleted(self, scan: Scan | Entry) -> None:
        """An entry stands for a scan that is not in memory."""
        if isinstance(scan, Entry):
            self.catalog.delete(scan)
            self.losses.forget(scan.name)
            self.audits.scan_left(scan.header.id, scan.header.size_bytes)
            self.notes.add("scan_deleted", f"Scan {scan.name!r} is deleted.", scan=scan.name)
            return
        if users := [other.name for other in self.catalog.users_of(scan)]:
            detail = f"The frames of {scan.name!r} are in use by {', '.join(users)}. Cancel those first, or wait."
            raise Problem(409, "in_use", detail)
        self.catalog.change_phase(scan, "deleted")
        self.restoring.scan_deleted(scan)
        self._release(scan)

    def archiving_requested(self, scan: Scan) -> None:
        if not self.config.archive_dir:
            raise Problem(409, "no_archive", "This cluster has no archive. Set archive_dir in its configuration.")
        if not scan.header.ended:
            raise Problem(409, "not_ended", f"Scan {scan.name!r} is {scan.state}. Let it complete, or cancel it.")
        if not scan.header.archive:
            self.catalog.change_header(scan, archive="asked")
            self.audits.add(scan.id)

    def archiving_tried(self, scan_id: str, trouble: str | None = None) -> None:
        if trouble:
            self.archive_troubles[scan_id] = trouble
        else:
            self.archive_troubles.pop(scan_id, None)

    def scan_archived(self, scan: Scan) -> None:
        """Every blob was checked in the archive."""
        if scan.header.phase != "deleted":
            self.catalog.mark_archived(scan)
            self.audits.archived_id = scan.id
            self.notes.add("scan_archived", f"Scan {scan.name!r} is archived.", scan=scan.name)

    def scan_found_in_archive(self, scan: Scan, ended: Scan) -> None:
        """The ledger is from a backup. `ended` is the scan as archived. If `scan` is running, that is complete."""
        self.restoring.stop(scan.id)
        scan.catch_up_with(ended)
        if not scan.header.ended:
            scan.last_frame = LastFrame()  # It ended long ago, and nobody has its tail.
            scan.last_frame.all_known_by(self.unix_s)
            self.catalog.change_phase(scan, "complete")
            self._release(scan)
        self.scan_archived(scan)

    def draining_requested(self, node: str, draining: bool) -> None:
        """A worker finishes what it holds. A store's copies move to others. Neither gets anything new."""
        if draining and node in self._unknown_stores:
            raise unavailable(f"The leader's configuration has no store named {node!r} yet.")
        if draining and node not in self.fleet.draining:
            check_drain(node, self.fleet, self.logbook.workers)
        if (store := self.fleet.stores.get(node)) and draining != (node in self.fleet.draining):
            store.scans_to_move, store.drain_changes = None, store.drain_changes + 1
        self.catalog.change_draining(node, draining)
        self.notes.add("draining", f"{node!r} is {'being drained' if draining else 'in use again'}.")

    def retirement_requested(self, workers: list[str]) -> None:
        """They are no longer missed, until they next report. A name that is not known needs nothing."""
        fleet = self.fleet
        if running := {w.report.name for w in fleet.workers.values() if fleet.is_running(w)}.intersection(workers):
            raise Problem(409, "conflict", f"{min(running)!r} is running. Drain it and stop it first.")
        self.logbook.retire(workers)

    def roll_called(self, roll_call: RollCall) -> None:
        self.roll_call = roll_call

    def link_probe_changed(self, order: LinkProbe | None) -> None:
        """One has begun, or with None has ended. Its answers gather in `probes.answers`."""
        self.fleet.link_probe = order
        if order:
            self.probes.answers = {}
            self._leasing.wake([self.fleet.workers[boot] for boot in order.stores])

    def link_probe_answered(self, probe_id: str, boot: str, probed: Probed) -> None:
        if self.fleet.link_probe and self.fleet.link_probe.id == probe_id:
            self.probes.answers[boot] = probed
            self.changed.add(probe_id)

    def scan_loaded(self, scan: Scan) -> None:
        """Its silence counts from now."""
        scan.silent_since_s = self.fleet.now_s
        scan.last_frame.all_known_by(self.unix_s)
        if not scan.source:  # An active re-run is loaded only now if the takeover could not.
            link_rerun(scan, {})

    def copies_moved(self, scan: Scan, records: Mapping[str, Record], manifest_too: bool, awaits_a_store: bool) -> None:
        """An audit has found these new holders."""
        if manifest_too:
            scan.compacted = False  # It returns to the ledger, and is written anew once all else is repaired.
        for slot, record in records.items():
            scan.remember(slot, record)
        self.audits.awaits_a_store |= awaits_a_store

    def frames_seen(self, scan: Scan, records: Mapping[str, Record]) -> None:
        """These records are in the ledger."""
        new = {slot: record for slot, record in records.items() if slot in scan.unsaved}
        for slot, record in new.items():
            scan.remember(slot, record)
            scan.silent_since_s = self.fleet.now_s
            if any(store not in self.fleet.stores or self.fleet.stores[store].lost for store in record.holders):
                self.audits.add(scan.id, repair=True, not_before_s=self.fleet.now_s + _GATHER_REPAIRS_S)
            elif not self.fleet.draining.isdisjoint(
                record.holders
            ):  # Its copies may have moved before it was committed.
                self.audits.add(scan.id)
        scan.last_frame.heard_of(new, self.unix_s)
        if new and scan.header.phase == "stalled":
            self.catalog.change_phase(scan, "active")
        if new and not scan.unsaved:
            self._leasing.wake_holders(scan)
            self._leasing.grant_search(scan)

    def frames_looked_for(self, scan: Scan, found: Mapping[str, Record], took_s: float) -> None:
        """The ledger had no others when that look began."""
        self.frames_seen(scan, found)
        if scan.unsaved:
            scan.last_frame.not_before(self.unix_s - took_s)

    def search_ended(self, scan: Scan, outcome: CenterSearch | str) -> None:
        """The first centre is kept. Workers hear of it only after `search_settled`, so that no slice has another."""
        if scan.header.ended or scan.search or scan.declared.center is not None:
            return
        if isinstance(outcome, str):
            self._fail(scan, outcome)
        elif objection := scan.objection_to(outcome):
            self._fail(scan, objection)
        else:
            self.catalog.record_search(scan, outcome)
            self.notes.add("center_found", f"The centre of {scan.name!r} is {outcome.center:g}.", scan=scan.name)

    def search_settled(self, scan: Scan) -> None:
        """Whatever `search_ended` recorded is in the ledger."""
        scan.use_found_center()
        self._leasing.wake_holders(scan)

    def store_reported(self, report: StoreReport) -> None:
        if report.name not in self.fleet.stores:
            self._unknown_stores.add(report.name)
            raise unavailable(f"The leader's configuration has no store named {report.name!r} yet.")
        self.audits.reconciliation_due |= self.fleet.store_reported(report)
        for scan_id in report.to_repair:
            self.audits.add(scan_id, repair=True)
        for scan_id in report.to_tidy:
            if scan_id not in self.catalog.open:
                self.audits.add(scan_id)  # An active scan gets its audit when it ends or stalls.
        for scan_id, are_slices, blobs, size_bytes in report.packed:
            if scan := self.catalog.open.get(scan_id):
                most_bytes = scan.settings.packed_slice_bytes if are_slices else scan.settings.frame_bytes
                (scan.slice_packing if are_slices else scan.frame_packing).add(blobs, size_bytes / blobs / most_bytes)
        for saved in report.saved:
            if not (scan := self.catalog.in_memory(saved.scan_id)):
                self.catalog.to_load.add(saved.scan_id)
                continue
            self.frames_seen(scan, saved.records)
            if saved.at and saved.at.term == self._term:
                scan.last_frame.timed(saved.records, saved.at.earliest_s, saved.at.latest_s)
            elif saved.at:
                scan.last_frame.timed(saved.records, -math.inf, math.inf)

    def worker_reported(self, report: WorkerReport) -> Worker:
        self.logbook.worker_reported(report.name)
        for layer in report.layers:
            scan = self.catalog.open.get(layer.scan_id)
            if scan and layer.holders and all(store in self.fleet.stores for store in layer.holders):
                scan.previews.layers.append(layer)
        if report.fails_own_test and report.boot in self.fleet.workers and not self.logbook.is_set_aside(report.boot):
            self._set_aside(report.boot, "failing its own test. Re-run the scans of its last minutes")
        return self._leasing.renew(report, set_aside=self.logbook.is_set_aside(report.boot))

    def store_orders(self) -> StoreOrders:
        fleet, scans = self.fleet, self.catalog.active()
        unhurried = frozenset(scan.id for scan in scans if scan.saved_projections and scan.arrival.left_s > _ENDING_S)
        order, drains = [scan.id for scan in scans], (frozenset(fleet.draining), frozenset(self.catalog.sealed))
        return StoreOrders(
            self._stores_to_avoid(),
            order,
            fleet.meters.rates,
            fleet.crowding,
            unhurried,
            *drains,
            term=self._term,
            clock_s=self.unix_s,
        )

    def orders_for(self, worker: Worker) -> WorkerOrders:
        orders = orders_for(worker, self.catalog.leasable, self.fleet, self._term, self.containing)
        return replace(orders, stores_down=self._stores_to_avoid())

    def must_put_off(self, scan: Scan, result: Result) -> bool:
        """Whether it is on two stores that this leader does not know as two machines. That is no worker's fault."""
        holders = result.record.holders
        if scan.header.ended or scan.published(result.row) or len(set(holders)) < 2 or self._is_safe(result.record):
            return False
        if not scan.put_off:
            self.notes.add("results_put_off", f"In {scan.name!r}: {_put_off(holders)}", logging.ERROR, scan=scan.name)
        scan.put_off[result.row] = holders
        self._unknown_stores.update(store for store in holders if store not in self.fleet.stores)
        return True

    def result_stored(self, scan: Scan, result: Result) -> None:
        """The first result for a row is published, whoever holds the lease. The shell has looked for unseen frames."""
        if self.logbook.is_set_aside(result.boot):
            return
        if worker := self.fleet.workers.get(result.boot):
            self._leasing.lateness.slice_returned(worker, scan)
        if self.restoring.took(scan, result):
            return
        is_asked_for = (result.inputs, result.engine) == (
            scan.inputs,
            scan.header.engine,
        ) and result.row in scan.unpublished
        if first := scan.published(result.row):
            self.counters["duplicate_results"] += 1
            if first.digest != result.record.digest:
                self._slices_differed(scan, result)
        elif scan.header.ended:
            return
        elif not (is_asked_for and self._is_safe(result.record)):
            self.counters["mismatched_results"] += 1
            self._set_aside(result.boot, f"the wrong {result}")
        elif not self.catalog.sealed.isdisjoint(result.record.holders):
            return  # That store may be gone already. The worker finds the row still wanted, and returns it again.
        else:
            if result.check:  # First, so that a complete scan never lacks its report.
                self.catalog.record_check(scan, result.check)
            self.catalog.publish(scan, result.row, result.record)
            scan.publishers[result.row] = result.boot
            scan.failures.deaths.slice_published()
            self.changed.add((scan.id, result.row))
            if not all(self._keeps_copies(store) for store in result.record.holders):
                self.audits.add(scan.id, repair=True)  # The audit that followed its loss did not know of this slice.
            if scan.header.ended:
                self._release(scan)

    def reader_waits(self, scan: Scan, row: int, wait_s: float) -> None:
        """The row stays awaited a little longer, since a long wait is usually many short ones."""
        if row not in scan.awaited:
            self._leasing.wake_holders(scan, row)
        scan.awaited[row] = max(scan.awaited.get(row, 0), self.fleet.now_s + wait_s + _READER_RETURNS_S)

    def status(self, scan: Scan, listing_frames: bool = True) -> ScanStatus:
        status = self.losses.shown_in(scan.status(listing_frames))
        if scan.id in self.archive_troubles:
            return self._with_archive_trouble(status, scan.id)
        if scan.header.phase != "active":
            return status
        if self.admitting and (lack := self._lack_of_workers(scan)):
            return replace(status, waiting_for_workers=True, warnings=[lack, *status.warnings])
        if holders := next((on for row, on in scan.put_off.items() if row in scan.unpublished), None):
            return replace(status, warnings=[_put_off(holders), *status.warnings])
        if scan.blocked:
            return replace(status, warnings=[blockage.WARNING, *status.warnings])
        return replace(status, time_left_s=self.admission.time_left_s(scan, self._moving_scans()))

    def stored_status(self, header: Header) -> ScanStatus | None:
        """Without its missing frames. None if the scan itself must be asked."""
        if not header.summary or self.catalog.in_memory(header.id):
            return None
        return self._with_archive_trouble(self.losses.shown_in(header.summary), header.id)

    def _with_archive_trouble(self, status: ScanStatus, scan_id: str) -> ScanStatus:
        trouble = self.archive_troubles.get(scan_id)
        return replace(status, warnings=[f"Archiving is held up. {trouble}", *status.warnings]) if trouble else status

    def cluster_status(self, leader: str) -> ClusterStatus:
        names = {scan_id: scan.name for scan_id, scan in self.catalog.leasable.items()}
        nodes = self.fleet.worker_statuses(self.logbook.workers, names), self.fleet.store_statuses()
        pending = self.repairs_pending, max(self.repairs_pending, self.audits.pending)
        resources = resource_statuses(self.fleet, self.catalog.leasable)
        status = ClusterStatus(
            *(leader, self.admitting, *nodes, *pending, {**self.counters, "scheduling_errors": self.notes.errors}),
            link_mb_s=self.fleet.link_bytes_per_s() / 1e6,
            resources=resources,
            limit=limit_among(resources),
            measuring=self.probes.running or (bool(self.probes.wanted) and self.is_idle),
            health=judge(self, leader),
        )
        return self.losses.counted_in(status)

    def preview(self, scan: Scan, row: int, size: int, since_s: float) -> Preview | None:
        preview = scan.previews.latest(row, size, since_s)
        return preview if preview and self.fleet.is_up(preview.store) else None

    def previews_requested(self, scan: Scan, rows: list[int], size: int) -> list[int]:
        """Returns the rows for which one may come soon. Those that nobody holds are spread over all workers."""
        leases, coming = self.fleet.leases_by_scan()[scan.id] if rows else [], []
        helpers = (
            list(self.fleet.workers_in_use()) if rows and scan.can_be_sketched and scan.id in self.catalog.open else []
        )
        for row in rows:
            makers = [worker for worker, lease in leases if row in lease.rows and (lease.projections or helpers)]
            helper = helpers[hash((row,)) % len(helpers)] if helpers and not makers else None
            makers += [helper] if helper else []
            if makers and not scan.previews.is_wanted(row, size) and not self._previews.take(size):
                continue
            if scan.previews.want(row, size, self.fleet.now_s, helper.report.boot if helper else None):
                self._leasing.wake(makers)
            coming += [row] if makers else []
        return coming

    def stand_ins_found(self, scan: Scan, stand_ins: StandIns | None) -> None:
        scan.previews.stand_ins = stand_ins

    def preview_stored(self, preview: Preview) -> None:
        if scan := self.catalog.open.get(preview.scan_id):
            scan.previews.stored(preview, self.fleet.now_s)
            self.changed.add((scan.id, preview.row))

    def _admit(self, scan: Scan, dry_run: bool = False) -> Place:
        if not self.admitting:
            raise unavailable("This coordinator has just taken over.")
        stored_bytes, unix_s = self.catalog.stored_bytes(), scan.header.accepted_at or 0
        stalled = self.catalog.indexes.count("stalled", scan.group)
        reserved = reserved_in(self.catalog)
        return self.admission.admit(scan, self._moving_scans(), reserved, stored_bytes, unix_s, stalled, dry_run)

    def _accept(self, scan: Scan) -> None:
        try:
            place = self._admit(scan)
        except Problem as refusal:
            if self.admitting:
                text = f"Scan {scan.name!r} is refused. {refusal}"
                self.notes.add("scan_refused", text, scan=scan.name, **refusal.extra)
                self.counters["refused_scans"] += 1
            raise
        scan.silent_since_s = self.fleet.now_s
        scan.last_frame.not_before(self.unix_s)
        for other in take_place(scan, place, self.catalog):
            self._let_pass(other, scan)
        self.logbook.scan_accepted(scan.name)
        self.notes.add("scan_accepted", f"Accepting scan {scan.name!r}, with the id {scan.id}.", scan=scan.name)
        if not scan.origin:  # A re-run gets no rows until it is settled.
            self._grant()

    def _grant(self) -> None:
        with self.notes.surviving("granting leases"):
            self._leasing.grant()

    def _reorder(self) -> None:
        if not any(scan.needs_a_place for scan in self.catalog.active()):
            return
        queue = self._moving_scans()
        if moved := take_order(queue, self.admission.reordered(queue), self.catalog):
            text = f"Scan {moved[0].name!r} moves up, since a detector has stalled or outruns its rate."
            self.notes.add("scan_overtaken", text, scan=moved[0].name)

    def _look_after(self, scan: Scan) -> None:
        now_s, silence_s = self.fleet.now_s, max(self.config.stall_after_s, 3 / scan.settings.fps)
        silence_s *= _BUSY_STORES_FACTOR if self.fleet.meters.stores_are_busy else 1
        if scan.unsaved and now_s - scan.silent_since_s > silence_s:
            self.catalog.change_phase(scan, "stalled")
            self._release(scan)
        elif scan.failures.verdict and not scan.unsaved:  # Until then it takes frames, for a re-run.
            self._fail(scan, scan.failures.verdict)
        elif scan.blocked and (loss := self.losses.loss_to(scan)):
            self._fail(scan, loss)
        scan.awaited = {row: until_s for row, until_s in scan.awaited.items() if now_s < until_s}
        scan.previews.time_passed(now_s)
        self._adopt_new_engine(scan)

    def _fail(self, scan: Scan, reason: str) -> None:
        scan.header = replace(scan.header, reason=reason)
        self.catalog.change_phase(scan, "failed")
        self.logbook.add("scan_failed", scan.name)
        self._release(scan)

    def _let_pass(self, scan: Scan, quicker: Scan) -> None:
        """It has been moved back, and gives up the memory of the tasks that it has not begun."""
        self._leasing.revoke(scan, sparing=lambda lease: lease.fetched)
        self.notes.add("scan_overtaken", f"Scan {scan.name!r} lets {quicker.name!r} pass.", scan=scan.name)

    def _moving_scans(self) -> list[Scan]:
        """Those that get nowhere hold up nobody, so forecasts leave them out."""
        sound = [scan for scan in self.catalog.active() if not (scan.blocked or scan.failures.verdict)]
        too_large = self.too_large(sound)
        return [scan for scan in sound if not (self._lacks_workers(scan) or scan in too_large)]

    def _lacks_workers(self, scan: Scan) -> bool:
        """It is from before an upgrade, and every worker is from after it."""
        if scan.header.engine == self.engine or not self.admitting:
            return False
        return self._engines() == {self.engine}

    def _lack_of_workers(self, scan: Scan) -> str | None:
        """A draining worker still finishes the rows that it holds."""
        workers, draining = self.fleet.healthy_workers(), self.fleet.draining
        if not (able := [worker for worker in workers if worker.report.engine == scan.header.engine]):
            other = f"No worker runs this scan's engine, {scan.header.engine}. Start one, or re-run the scan."
            return other if workers else "Waiting for workers: none is running."
        if all(w.report.name in draining and all(task.scan_id != scan.id for task in w.leases) for w in able):
            return "Waiting for workers: all are drained."
        if self.too_large([scan]):
            return f"Waiting for workers: none has the {task_bytes(scan, 1) / 1e6:.0f} MB that one row needs."
        return None

    def too_large(self, scans: list[Scan]) -> list[Scan]:
        """The workers that had the memory for one of their rows have gone, and only smaller ones are left."""
        most_bytes = max((worker.report.memory_bytes for worker in self.fleet.workers_in_use()), default=math.inf)
        unfit = [scan for scan in scans if self.admitting and task_bytes(scan, 1) > most_bytes]
        return [scan for scan in unfit if not self.fleet.leases_by_scan()[scan.id]]

    def _engines(self) -> set[str]:
        return {worker.report.engine for worker in self.fleet.healthy_workers()}

    def _adopt_new_engine(self, scan: Scan) -> None:
        """One scan never mixes versions. So once it has a slice, it goes on only if both make the same bytes of it."""
        if scan.header.ended or not self._lacks_workers(scan):
            return
        sweep = scan.origin.asked.sweep if scan.origin else None
        if not scan.publications or keeps_bytes(scan.header.engine, scan.settings, sweep):
            self.catalog.change_header(scan, engine=self.engine)
        else:
            other = f"Its first slices were made by the engine {scan.header.engine}, and {self.engine} makes others."
            self._fail(scan, f"{other} Its frames are kept, so re-run it.")

    def _is_safe(self, record: Record) -> bool:
        stores = self.fleet.stores
        return len({stores[name].node.failure_domain for name in record.holders if name in stores}) >= 2

    def _stores_to_avoid(self) -> list[str]:
        """A slice on a store that this leader's file lacks could not be published."""
        return self.fleet.stores_to_avoid + sorted(self._unknown_stores)

    def _keeps_copies(self, store: str) -> bool:
        return self.fleet.is_up(store) and store not in self.fleet.draining

    def _slices_differed(self, scan: Scan, second: Result) -> None:
        """Either may be wrong, so neither worker is trusted. But the first stays if no other could do the work."""
        self.counters["mismatched_results"] += 1
        first = self.fleet.workers.get(scan.publishers.get(second.row, ""))
        maker = repr(first.report.name) if first else "an earlier worker"
        cause = f"two versions of slice {second.row} of {scan.name!r}. The published one is from {maker}"
        self._set_aside(second.boot, cause)
        if first and self.fleet.is_healthy(first) and any(other is not first for other in self.fleet.workers_in_use()):
            self._set_aside(first.report.boot, cause)

    def _set_aside(self, boot: str, cause: str) -> None:
        worker = self.fleet.workers.get(boot)
        name = worker.report.name if worker else boot  # A new leader may not have had its report yet.
        self.notes.add("wrong_result", f"ALARM: worker {name!r} is set aside for {cause}.", logging.ERROR, worker=name)
        self.logbook.set_aside(name, boot)
        if worker:
            worker.set_aside = True
            worker.leases.clear()

    def _release(self, scan: Scan) -> None:
        """The scan is no longer active."""
        self._leasing.revoke(scan)
        self.fleet.meters.scan_ended(scan.frame_packing, scan.slice_packing)
        for source in scan.sources:
            self.audits.add(source.id)  # Its values may leave the ledger again.
        scan.previews, scan.source, scan.lender = Previews(), None, None
        self.changed.update([scan.id, *((scan.id, row) for row in scan.unpublished)])
        self.audits.scan_left(scan.id, scan.size_bytes)
        if (phase := scan.header.phase) == "complete":
            self.tails.ending.add(scan)
        else:
            self.notes.add(f"scan_{phase}", f"Scan {scan.name!r} is {phase}.", scan=scan.name)


def _put_off(holders: tuple[str, ...]) -> str:
    return (
        f"Slices on {' and '.join(holders)} wait, since the leading coordinator does not know those as two machines. "
        "Restart it with the same file as the other nodes."
    )
