"""Taking new scans and re-runs into the queue, at the places that admission finds for them."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from slicefarm.coordinator.core.admitting.admission import Admission
from slicefarm.coordinator.core.admitting.queueing import Place, forget_past_delays, make_way
from slicefarm.coordinator.core.admitting.reservations import reserved_in
from slicefarm.coordinator.core.admitting.trials import Trials
from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.health.logbook import Logbook
from slicefarm.coordinator.core.leases.leasing import Leasing
from slicefarm.coordinator.core.leases.staffing import Staffing
from slicefarm.coordinator.core.notes import Notes
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.reruns import plan_rerun
from slicefarm.coordinator.core.series.series import Series, new_scan
from slicefarm.coordinator.core.tails import Tails
from slicefarm.coordinator.core.upkeep.losses import Losses
from slicefarm.model.accounts import Used
from slicefarm.model.engines import AsIn09, as_accepted, for_engine, is_earlier
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.model.recipe import Rerun
from slicefarm.model.records import Header
from slicefarm.model.scan import ScanSettings, group_of
from slicefarm.model.segments import volumes_a_segment
from slicefarm.model.versions import CORRECTIONS

SHORT_QUEUE = 32
"""A longer one takes long to schedule, so new scans wait for the next round, and rounds are fewer."""
_PLACED_AT_ONCE = 8
_EVERY_S, _S_A_SCAN, _S_A_WORKER = 0.3, 0.02, 0.001
"""Scans get new places less often the more the forecasts cost."""


@dataclass
class Accepting:
    _catalog: Catalog
    _fleet: Fleet
    _leasing: Leasing
    _admission: Admission
    _losses: Losses
    _tails: Tails
    _staffing: Staffing
    _logbook: Logbook
    _notes: Notes
    _counters: Counter[str]
    _unix_s: Callable[[], float]
    _trials: Trials
    _resumed: set[Queued] = field(default_factory=set)
    """Those that `_give_places` has seen."""
    _requeue_at_s: float = 0
    _silent: list[Queued] = field(default_factory=list)
    """Those that had sent no frame at the last look."""

    def scan_requested(
        self,
        name: str,
        settings: ScanSettings,
        new_id: str,
        unix_s: float = 0,
        binds: bool = False,
        token: str | None = None,
    ) -> None:
        """For a name that is not taken."""
        settings = self._with_steps(name, settings)
        header = Header(new_id, "active", 0, self._staffing.engine_for(settings), accepted_at=unix_s, binds=binds)
        self._accept(new_scan(name, header, as_accepted(header.engine, settings)), token)

    def dry_run_requested(self, name: str, settings: ScanSettings) -> float | None:
        """Returns the tail that the scan could expect, or raises its refusal. Nobody waits or is moved for it."""
        settings = self._with_steps(name, settings)
        header = Header("", "active", 0, self._staffing.engine_for(settings), accepted_at=self._unix_s())
        scan = new_scan(name, header, as_accepted(header.engine, settings))
        return self._admission.expected_tail_s(scan, self._admit(scan, dry_run=True))

    def rerun_requested(
        self,
        name: str,
        source: Queued,
        asked: Rerun,
        new_id: str,
        unix_s: float = 0,
        lender: Queued | None = None,
        centered: Queued | None = None,
        earlier_volumes: int | None = None,
        token: str | None = None,
    ) -> None:
        """For a name that is not taken. The shell has looked for the unseen frames of the source and the lender."""
        if lender:
            self._losses.require_references(lender.name)
        lost = self._losses.lost_to_rerun(source.name, asked.incomplete, has_lender=bool(lender))
        settings, origin = plan_rerun(source, asked, lost, lender, centered)
        settings = self._with_steps(name, settings)
        if asked.volumes is None and earlier_volumes:
            origin = replace(origin, volumes_before_sweep=earlier_volumes)
        header = Header(
            new_id,
            "active",
            0,
            self._staffing.engine_for(settings),
            accepted_at=unix_s,
            rerun_of=source.name,
            flats_from=origin.lender,
        )
        may_go_back = isinstance(for_engine(header.engine, settings), AsIn09)
        if settings.is_series and settings.measured_angles and not may_go_back:
            header = replace(header, segment_volumes=volumes_a_segment(settings.slices, settings.first_volume.angles))
        scan = new_scan(name, header, settings, origin)
        scan.borrow_frames(source, lender)
        if isinstance(scan, Series) and (length := scan.borrowed_length) is not None:
            scan.end_at(length)
        self._accept(scan, token)

    def reruns_settled(self, scan_ids: set[str]) -> None:
        """They were among `catalog.unsettled_reruns` before the writes that have now landed were taken."""
        if scan_ids:
            self._catalog.unsettled_reruns -= scan_ids
            if len(self._catalog.open) <= SHORT_QUEUE:
                self.grant()

    def grant(self) -> None:
        with self._notes.surviving("granting leases"):
            self._leasing.grant()

    def time_passed(self) -> None:
        self._give_places()
        self._look_for_unused_places()
        fleet, active = self._fleet, self._catalog.active()
        forget_past_delays(active, self._catalog)
        if fleet.now_s < self._requeue_at_s or not any(scan.is_off_course or scan.has_resumed for scan in active):
            return
        self._requeue_at_s = fleet.now_s + _EVERY_S + _S_A_SCAN * len(active) + _S_A_WORKER * len(fleet.workers)
        self._admission.forget_outlooks()
        queue = self._staffing.moving_scans()
        for scan in [scan for scan in queue if scan.is_off_course or scan.has_resumed][:_PLACED_AT_ONCE]:
            has_a_choice = len(queue) > 1 and self._admission.workers_for(scan)
            place = self._admission.place_of(scan, queue) if has_a_choice else None
            scan.is_off_course = scan.has_resumed = False
            if place and len(place.ahead) != queue.index(scan):
                self._catalog.change_header(scan, order=make_way(place, self._unix_s(), self._catalog))
                queue = [*place.ahead, scan, *place.behind]
                text = f"Scan {scan.name!r} has not done as was forecast, and gets a new place in the queue."
                self._notes.add("scan_overtaken", text, scan=scan.name)

    def _with_steps(self, name: str, settings: ScanSettings) -> ScanSettings:
        if settings.corrections and is_earlier(self._staffing.engine):
            advice = "Upgrade every node, and run `slicefarm finalize`."
            raise invalid(f"{' and '.join(settings.corrections)} needs cluster version {CORRECTIONS}. {advice}")
        return self._trials.with_tried_steps(settings, group_of(name))

    def _give_places(self) -> None:
        """Stalled scans resume unasked. Those beyond the limits on running scans get the next places that come free."""
        active, seen = self._catalog.active(), self._resumed
        self._resumed = {scan for scan in active if scan.has_resumed and not scan.origin}
        new = self._resumed - seen
        if not (resumed := [scan for scan in active if scan.header.awaits_place or scan in new]):
            return
        running, groups = list(set(self._staffing.moving_scans()).difference(resumed)), self._catalog.stored_bytes()
        for scan in resumed:
            if has_a_place := self._admission.has_a_place(scan, running, groups.keys()):
                running.append(scan)
            if has_a_place == scan.header.awaits_place:
                self._catalog.change_header(scan, awaits_place=not has_a_place)
                for each in scan.open.values() if isinstance(scan, Series) else [scan]:
                    if each.unsaved and not has_a_place:
                        self._leasing.revoke(each)

    def _look_for_unused_places(self) -> None:
        """Or a group could keep all others out by declaring one large scan after another, and sending nothing."""
        for scan in self._silent:
            if scan.header.phase != "active" and not scan.saved_frames:
                self._admission.place_went_unused(scan.group)
        self._silent = [scan for scan in self._catalog.active() if not (scan.origin or scan.saved_frames)]

    def _admit(self, scan: Queued, dry_run: bool = False) -> Place:
        if not self._staffing.admitting:
            raise unavailable("This coordinator has just taken over.")
        self._give_places()
        self._look_for_unused_places()
        stored_bytes, stalled = self._catalog.stored_bytes(), self._catalog.indexes.count("stalled", scan.group)
        reserved = reserved_in(self._catalog)
        return self._admission.admit(scan, self._staffing.moving_scans(), reserved, stored_bytes, stalled, dry_run)

    def _accept(self, scan: Queued, token: str | None) -> None:
        scan.header = replace(scan.header, token=token, epoch=self._catalog.service.epoch)
        try:
            place = self._admit(scan)
        except Problem as refusal:
            if self._staffing.admitting:
                text = f"Scan {scan.name!r} is refused. {refusal}"
                self._notes.add("scan_refused", text, scan=scan.name, **refusal.extra)
                self._counters["refused_scans"] += 1
            raise
        scan.silent_since_s = self._fleet.now_s
        self._tails.about_to_accept(scan)
        self._catalog.accept(scan, make_way(place, self._unix_s(), self._catalog))
        self._logbook.scan_accepted(scan.name)
        self._catalog.accounts.add(scan.name, Used(reruns=1) if scan.origin else Used(scans=1))
        text = f"Accepting scan {scan.name!r}, with the id {scan.id}."
        self._notes.add("scan_accepted", text, scan=scan.name, token=token)
        # A re-run gets no rows until it is settled. In a crowd, one more round would hold up the leader for too long.
        if not scan.origin and self._fleet.hold_s <= 2 * HEARTBEAT_S and len(self._catalog.open) <= SHORT_QUEUE:
            self.grant()
