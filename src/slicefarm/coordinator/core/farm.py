"""The coordinator's state machine, for one term of leadership.

Its parts take events as method calls. An event changes the state and leaves instructions for the shell: writes for
the ledger, `changed` topics to wake waiters on, `audits` to make and `notes` to log. Time comes only from the shell.

A shell may read the `catalog`, but only an event changes it.
"""

import functools
from collections import Counter
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from slicefarm.coordinator.core.admitting.accepting import Accepting
from slicefarm.coordinator.core.admitting.admission import Admission
from slicefarm.coordinator.core.admitting.trials import Trials
from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.catalog_view import CatalogView, Entry
from slicefarm.coordinator.core.containment import containing
from slicefarm.coordinator.core.fleet import LEASE_S, Fleet, Worker
from slicefarm.coordinator.core.frames import Frames, ending_in
from slicefarm.coordinator.core.health.headway import Headway
from slicefarm.coordinator.core.health.logbook import Logbook
from slicefarm.coordinator.core.health.roll import RollCall
from slicefarm.coordinator.core.health.slowness import Slowness
from slicefarm.coordinator.core.kept import KeptScans
from slicefarm.coordinator.core.leases.leasing import Leasing
from slicefarm.coordinator.core.leases.orders import orders_for
from slicefarm.coordinator.core.leases.staffing import Staffing
from slicefarm.coordinator.core.lifecycle import Lifecycle
from slicefarm.coordinator.core.measuring.probes import Probes
from slicefarm.coordinator.core.notes import Notes, Topic
from slicefarm.coordinator.core.previewing import Previewing
from slicefarm.coordinator.core.publishing import Publishing
from slicefarm.coordinator.core.queued import Containing
from slicefarm.coordinator.core.retention import Retention
from slicefarm.coordinator.core.scan import ENDING_S, Scan
from slicefarm.coordinator.core.scan_values import link_rerun
from slicefarm.coordinator.core.series.segments import Segments
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.series.volumes import Volumes
from slicefarm.coordinator.core.statuses import Statuses
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.tails import Tails
from slicefarm.coordinator.core.upkeep.audits import Audits
from slicefarm.coordinator.core.upkeep.balancing import Balancing
from slicefarm.coordinator.core.upkeep.enrolling import Enrolling, take_over_members
from slicefarm.coordinator.core.upkeep.events import Upkeep
from slicefarm.coordinator.core.upkeep.findings import Findings
from slicefarm.coordinator.core.upkeep.forgotten import Forgotten
from slicefarm.coordinator.core.upkeep.losses import Losses
from slicefarm.coordinator.core.upkeep.placing import Placing
from slicefarm.coordinator.core.upkeep.planner import Planner
from slicefarm.coordinator.core.upkeep.restoring import Restoring
from slicefarm.coordinator.core.upkeep.silences import Silences
from slicefarm.coordinator.core.writes import Flush
from slicefarm.model.clocks import Clocks
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import unavailable
from slicefarm.model.messages.probes import LinkProbe, Probed
from slicefarm.model.messages.stores import StoreOrders, StoreReport
from slicefarm.model.messages.workers import WorkerOrders, WorkerReport
from slicefarm.model.records import Header
from slicefarm.model.segments import outer_id
from slicefarm.model.versions import ACCOUNTS, CODE_OF_STEPS, SUMMONSES

_LEAST_CLOCK_STEP_S = 1.0
_CLOCKS_READ = 8
"""The next leader must hear of one of them."""


class Farm:
    def __init__(self, config: ClusterConfig, catalog: Catalog, engine: str, term: str) -> None:
        self.config, self._catalog, self._term = config, catalog, term
        self.catalog: CatalogView = catalog
        self.unix_s = 0.0
        """The wall clock at the takeover, and all time since, pauses included."""
        self._clock_step_s = 0.0
        """By which the wall clock has been set since the takeover."""
        self.clocks = Clocks(term, _CLOCKS_READ)
        self.changed: set[Topic] = set()
        self.notes = notes = Notes()
        self.containing: Containing = functools.partial(containing, notes)
        self.counters = Counter(duplicate_results=0, mismatched_results=0, expired_leases=0, backup_leases=0)
        self.roll_call, self._errors_logged = RollCall(), 0
        self._unknown_stores: set[str] = set()

        def clock() -> float:
            return self.unix_s

        def wall_clock() -> float:
            return self.unix_s + self._clock_step_s

        self.fleet = fleet = Fleet(config, catalog.draining)
        take_over_members(catalog, fleet)
        self.logbook = logbook = Logbook(catalog, clock)
        self.audits = audits = Audits()
        self.unlisted = catalog.unlisted
        self.losses = losses = Losses(catalog, notes)
        self._silences = Silences(catalog, fleet, config.repair_after_s)
        self.findings, self.forgotten = Findings(), Forgotten(catalog, fleet.stores)
        self.enrolling = Enrolling(config, catalog, fleet, audits, notes, self._unknown_stores)
        self.slowness = Slowness(fleet, config.link_mb_s)
        self.kept = KeptScans(catalog)
        self.placing = Placing(catalog, fleet)
        self.balancing = Balancing(fleet, audits)
        self.planner = Planner(
            catalog, fleet, audits, self.balancing, self.findings, self.forgotten, losses, notes, wall_clock
        )
        self.probes = Probes(fleet, config)
        self.tails = Tails(catalog, fleet, self.clocks, logbook, notes, self.counters, clock)
        self.admission = Admission(config, fleet, self.probes, self.tails, notes)
        self.staffing = Staffing(catalog, fleet, logbook, engine)
        self._leasing = leasing = Leasing(
            catalog, fleet, self.staffing, config, self.changed, notes, self.counters, self.containing
        )
        self.headway = Headway(fleet, self.staffing)
        self.restoring = Restoring(catalog, leasing, losses, self.counters, self.staffing)
        self.segments = Segments(catalog, fleet, audits)
        self.volumes = Volumes(catalog, fleet, leasing, self.segments, self.changed, lambda: self.staffing.may_lease)
        self.lifecycle = Lifecycle(
            self.segments,
            self.volumes,
            config,
            catalog,
            fleet,
            leasing,
            audits,
            losses,
            self.restoring,
            self.tails,
            self.staffing,
            logbook,
            notes,
            self.changed,
        )
        self._trials = Trials(catalog, fleet, leasing, self._term)
        self.accepting = Accepting(
            catalog,
            fleet,
            leasing,
            self.admission,
            losses,
            self.tails,
            self.staffing,
            logbook,
            notes,
            self.counters,
            clock,
            self._trials,
        )
        self.frames = Frames(
            self.segments, self.volumes, catalog, fleet, leasing, self.lifecycle, audits, self.clocks, clock
        )
        self.publishing = Publishing(
            catalog,
            fleet,
            leasing,
            audits,
            self.restoring,
            self.lifecycle,
            self.tails,
            logbook,
            notes,
            self.counters,
            self.changed,
            self._unknown_stores,
        )
        self.previewing = Previewing(catalog, fleet, leasing, self.changed)
        self.upkeep = Upkeep(
            config,
            catalog,
            fleet,
            audits,
            self.findings,
            losses,
            self.restoring,
            self.lifecycle,
            logbook,
            notes,
            self._unknown_stores,
        )
        self.statuses = Statuses(catalog, self.admission, losses, self.staffing, self.upkeep, wall_clock, fleet)
        self.roll_called(self.roll_call)

    def clock_advanced(self, by_s: float) -> None:
        """Unlike `time_passed`, this counts the time for which the leader was paused."""
        self.unix_s += by_s

    def wall_clock_read(self, unix_s: float) -> None:
        """Less than a step is left out, so that the times which users are told stand still."""
        if abs((step_s := unix_s - self.unix_s) - self._clock_step_s) > _LEAST_CLOCK_STEP_S:
            self._clock_step_s = step_s

    def version_reached(self, version: int) -> None:
        self._catalog.service.is_running = version >= ACCOUNTS
        self.fleet.leaders_summon = version >= SUMMONSES
        self._trials.keeps_code = version >= CODE_OF_STEPS

    def time_passed(self, elapsed_s: float, is_round: bool = True) -> None:
        """Rows are dealt only in a round of scheduling, or if some have just lost their worker."""
        expired = self.counters["expired_leases"]
        self._catalog.service.advance(elapsed_s)
        held_up = any(scan.reads_archive or scan.blocked for scan in self.catalog.open.values())
        self.audits.survey_due |= self.fleet.time_passed(elapsed_s, held_up)
        self._silences.time_passed()
        self.planner.time_passed()
        self.slowness.time_passed(elapsed_s, self.roll_call)
        self.probes.time_passed()
        self._trials.time_passed()
        self.tails.time_passed()
        self.previewing.time_passed(elapsed_s)
        for scan in self.catalog.active():
            with self.containing(scan):
                self.lifecycle.look_after(scan)
        self._leasing.time_passed(elapsed_s)
        if self.staffing.admitting:
            with self.notes.surviving("reordering scans"):
                self.accepting.time_passed()
            with self.notes.surviving("watching the scans' progress"):
                self.headway.time_passed()
        if self.staffing.may_lease:
            self.placing.time_passed()
            if is_round or self.counters["expired_leases"] > expired:
                self.accepting.grant()
        if self.notes.errors > self._errors_logged:
            self._errors_logged = self.notes.errors
            self.logbook.add("scheduling_errors", self.roll_call.caller or "the leader")
        if int(now_s := self.fleet.now_s) > max(LEASE_S, now_s - elapsed_s):  # Once a second.
            self.logbook.forget_ephemeral(
                {w.report.name for w in self.fleet.workers.values() if self.fleet.is_running(w)}
            )
        self.logbook.time_passed()

    def took_over(self, unix_s: float) -> None:
        """The first event of a term."""
        self.unix_s = unix_s
        for scan in self._catalog.open.values():
            if accepted_at := scan.header.accepted_at:
                scan.arrival.began_s = self.fleet.now_s - max(0, unix_s - accepted_at)
            scan.is_off_course = isinstance(scan, Series) and scan.awaits_frames  # A late flat may have come meanwhile.
        self.tails.took_over()
        self._trials.time_passed()  # Workers end the steps that their orders do not name.
        self.enrolling.entries_seen(self.fleet.members.nodes)
        for scan in {each for active in self.catalog.active() for each in (active, *active.sources)}:
            self.segments.scan_loaded(scan)

    def roll_called(self, roll_call: RollCall) -> None:
        self.roll_call, members, agreement = roll_call, self.fleet.members, self._catalog.retention
        coordinators = (node.name for node in members.coordinators)
        self._catalog.writes += agreement.hear(Retention.of(self.config), roll_call.retention, coordinators)
        copies, members.ended_copies = members.copies(ended=True), agreement.in_force.ended_copies
        self.audits.survey_due |= copies != members.copies(ended=True)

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

    def names_looked_up(self, names: Iterable[str], found: Mapping[str, Header]) -> list[Entry]:
        """The ledger has no headers of the others."""
        self._catalog.note_free(name for name in names if name not in found)
        return [self._catalog.enter(name, header) for name, header in found.items()]

    def scan_loaded(self, entry: Entry, built: Stored, is_salvaged: bool = False) -> Stored:
        """Its silence counts from now. A salvaged one is from another manifest than the one that its header names."""
        scan = self._catalog.take_in(entry, built)
        if is_salvaged:
            (self._catalog.mark_archived if entry.header.in_archive else self._catalog.recall)(scan)
            self.audits.add(scan.id, repair=True)
        scan.silent_since_s = self.fleet.now_s
        self.tails.scan_loaded(scan)
        self.segments.scan_loaded(scan)
        self.frames.scan_loaded(scan)
        if not scan.sources:  # An active re-run is loaded only now if the takeover could not.
            link_rerun(scan, {})
        return scan

    def take_writes(self) -> Flush:
        searches, self.lifecycle.unsettled_searches = self.lifecycle.unsettled_searches, set()
        if (service := self._catalog.service).is_running:
            usage = self._catalog.accounts.save(self._term, self.unix_s, service.now_s, self.fleet.workers)
            self._catalog.writes += service.save() + usage
        else:
            self._catalog.accounts.discard()
        reruns, ending = self._catalog.unsettled_reruns.copy(), self.tails.ending.copy()
        flush = Flush(tuple(self._catalog.writes), reruns, ending, self.unix_s, searches)
        self._catalog.writes.clear()
        return flush

    def writes_landed(self, flush: Flush, at: Mapping[str, float] = {}) -> None:
        if self._term in at:
            self.clocks.heard({self._term: at[self._term]}, self.unix_s)
        self.fleet.meters.records.write_landed(self.unix_s - flush.taken_s)
        self.tails.endings_settled(flush.ending)
        self.accepting.reruns_settled(flush.reruns)
        for scan in flush.searches:
            with self.containing(scan):
                self.lifecycle.search_settled(scan)

    def store_reported(self, report: StoreReport) -> None:
        if report.name not in self.fleet.stores:
            self._unknown_stores.add(report.name)
            self.fleet.outsiders[report.name] = self.fleet.now_s
            raise unavailable(f"The cluster has no store named {report.name!r} yet. Add it with `slicefarm join`.")
        if report.nodes:
            self.enrolling.entries_seen(report.nodes.all)
        if report.node and self.fleet.members.has_moved(report.node):  # Its orders tell it so.
            self.fleet.old_selves[report.node] = self.fleet.now_s
        else:
            self.audits.survey_due |= self.fleet.store_reported(report)
        for scan_id in report.to_repair:
            if scan_id not in self.losses.without_manifest.values():  # Or each audit's own read would ask for the next.
                self.audits.add(scan_id, repair=True)
        for scan_id in report.to_tidy:
            if scan_id not in self.catalog.running:
                self.audits.add(scan_id)  # An active scan gets its audit when it ends or stalls.
        for scan_id, are_slices, blobs, size_bytes in report.packed:
            if scan := self.catalog.open.get(outer_id(scan_id)):
                settings = scan.volume_settings
                most_bytes = settings.packed_slice_bytes if are_slices else settings.frame_bytes
                (scan.slice_packing if are_slices else scan.frame_packing).add(blobs, size_bytes / blobs / most_bytes)
        if self._term in report.sent_at:  # Otherwise it may have waited long for a leader.
            self.clocks.heard(report.sent_at, self.unix_s)
        for saved in report.saved:
            self.frames.reported(saved)
        for pending in report.pending:
            self.frames.pending(pending)

    def worker_reported(self, report: WorkerReport) -> Worker:
        self.logbook.worker_reported(report.name, report.is_ephemeral)
        self._catalog.accounts.worker_reported(report.boot, report.usage.by_group, self._catalog.service.now_s)
        self.volumes.open_inherited(report)
        for part in report.parts:
            scan = self.catalog.open.get(part.scan_id) or self.catalog.volumes.get(part.scan_id)
            if isinstance(scan, Scan) and part.holders and all(store in self.fleet.stores for store in part.holders):
                scan.parts.add(part)
                scan.pacing.sending.add(report.boot)
        if report.fails_own_test and report.boot in self.fleet.workers and not self.logbook.is_set_aside(report.boot):
            self.publishing.set_aside(report.boot, "failing its own test. Re-run the scans of its last minutes")
        return self._leasing.renew(report, set_aside=self.logbook.is_set_aside(report.boot))

    def store_orders(self, members: str = "") -> StoreOrders:
        fleet, scans = self.fleet, self.catalog.active()
        unhurried = frozenset(scan.id for scan in scans if scan.saved_projections and scan.arrival.left_s > ENDING_S)
        ending = frozenset(scan.id for scan in scans if ending_in(scan))
        unhurried = unhurried.union(
            *(scan.segments for scan in scans if isinstance(scan, Series) and scan.is_unhurried)
        )
        order, drains = (
            [*dict.fromkeys([*(scan.id for scan in scans), *map(outer_id, self.catalog.previewed)])],
            (frozenset(fleet.draining), frozenset(self.catalog.sealed)),
        )
        return StoreOrders(
            self._stores_to_avoid(),
            order,
            fleet.meters.rates,
            fleet.crowding,
            unhurried - ending,
            *drains,
            members=fleet.members.news_for(members),
            places=fleet.places,
            ending=ending,
            sent_at=self.clocks.own_at(self.unix_s),
        )

    def orders_for(self, worker: Worker) -> WorkerOrders:
        orders = orders_for(worker, self._catalog.leasable, self.fleet, self._term, self.containing)
        homes = {(scan_id := outer_id(news.scan_id)): self.fleet.homes.get(scan_id, []) for news in orders.scans}
        members = self.fleet.members.news_for(worker.report.members)
        gone, trials = self.kept.gone(worker), self._trials.orders_for(worker.report)
        avoided, worker.hold_s = self._stores_to_avoid(), orders.hold_s
        return replace(orders, stores_down=avoided, homes=homes, members=members, gone=gone, trials=trials)

    def _stores_to_avoid(self) -> list[str]:
        """A slice on a store that this leader's file lacks could not be published."""
        return self.fleet.stores_to_avoid + sorted(self._unknown_stores)
