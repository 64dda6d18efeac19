"""How an accepted scan gets its centre, stalls and ends."""

import math
from dataclasses import dataclass, field

from msgspec.structs import replace

from slicefarm.coordinator.core.admitting.outlook import is_wider_than_guessed
from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.catalog_view import Entry
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.health.logbook import Logbook
from slicefarm.coordinator.core.leases.leasing import Leasing
from slicefarm.coordinator.core.leases.staffing import Staffing
from slicefarm.coordinator.core.notes import Notes, Topic
from slicefarm.coordinator.core.pending import Pending
from slicefarm.coordinator.core.previews import Previews
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.segments import Segments
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.series.volume import Volume
from slicefarm.coordinator.core.series.volumes import Volumes
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.tails import Tails
from slicefarm.coordinator.core.upkeep.audits import Audits
from slicefarm.coordinator.core.upkeep.losses import Losses
from slicefarm.coordinator.core.upkeep.restoring import Restoring
from slicefarm.engine.probe import keeps_bytes
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem
from slicefarm.model.messages.work import Searched
from slicefarm.model.moments import LedgerMoment
from slicefarm.model.old_formats import predates_sectors
from slicefarm.model.recipe import SOFTWARE, CenterSearch
from slicefarm.model.selection import numbers_of
from slicefarm.model.steps import without_steps

_BUSY_STORES_FACTOR = 4
"""They may be holding a scan's frames back. If it stalled, its work would drop out of the forecast."""


@dataclass
class Lifecycle:
    _segments: Segments
    _volumes: Volumes
    _config: ClusterConfig
    _catalog: Catalog
    _fleet: Fleet
    _leasing: Leasing
    _audits: Audits
    _losses: Losses
    _restoring: Restoring
    _tails: Tails
    _staffing: Staffing
    _logbook: Logbook
    _notes: Notes
    _changed: set[Topic]
    unsettled_searches: set[Queued] = field(default_factory=set)

    def hold(self, rerun: Series) -> None:
        rerun.is_held = True
        for volume in list(rerun.open.values()):
            self._volumes.close(rerun, volume)
        self._segments.rest(rerun, 0)

    def look_after(self, scan: Queued) -> None:
        if scan.is_held:
            return
        now_s, silence_s = self._fleet.now_s, max(self._config.stall_after_s, 3 / scan.declared.fps)
        silence_s *= _BUSY_STORES_FACTOR if self._fleet.meters.stores_are_busy else 1
        if isinstance(scan, Series) and self._look_after_series(scan, silence_s):
            pass
        elif scan.origin and self._staffing.may_have_ended(scan):
            pass  # Its frames may have been deleted since it did.
        elif scan.unsaved and now_s - scan.silent_since_s > silence_s:
            self._catalog.change_phase(scan, "stalled")
            self.release(scan)
        elif scan.failures.verdict and not scan.unsaved:  # Until then it takes frames, for a re-run.
            self._fail(scan, scan.failures.verdict)
        elif isinstance(scan, Scan) and scan.blocked and (loss := self._losses.loss_to(scan)):
            self._fail(scan, loss)
        scan.time_passed(now_s)
        self._adopt_new_engine(scan)

    def _look_after_series(self, series: Series, silence_s: float) -> bool:
        """Returns whether it has ended, or has volumes to finish. It cannot stall then."""
        source, course = series.source, series.course
        if course.end is None and not (series.origin or course.projections.done < course.projections.limit):
            self._segments.end_at(series, course.projections.limit)
        elif course.end is None and (length := series.borrowed_length) is not None:
            self._segments.end_at(series, length)
        unreadable = []
        for volume in list(series.open.values()):
            loss = self._losses.loss_to_volume(volume) if self._losses.lost else None
            if loss and source:
                self._volumes.frame_lost(series, volume, loss)
            elif loss or volume.blocked:  # A series' own frame may be sent again.
                unreadable.append(volume)
        self._volumes.make_way(series, unreadable)
        owner, had_stopped = source or series, series.has_stopped
        is_silent = owner.header.phase != "active" or self._fleet.now_s - owner.silent_since_s > silence_s
        series.has_stopped = series.awaits_frames and is_silent
        if had_stopped and series.awaits_frames and not is_silent:  # Later scans were admitted without its frames.
            series.has_resumed = True
        was_cold, series.was_cold = series.was_cold, series.is_cold
        if was_cold and not (series.is_cold or owner.last_flats_are_due):  # No forecast had its backlog at this time.
            series.is_off_course = True
        if source:
            saved = series.declared.windowing.within(source.saved_projections).count
            had, series.volumes_saved = series.volumes_saved, min(saved, course.volumes.limit)
            if had < series.volumes_saved:
                self._tails.awaits_its_source(series)
        self._volumes.look_after(series)
        self._segments.rest(series, silence_s)
        if source and not course.volumes.limit:
            series.failures.verdict = f"{source.name!r} has ended with too few projections for one such window."
            return False
        if self._volumes.has_work(series) or self._complete_if_whole(series):
            return True
        if source and (source.is_wound_up or series.does_without) and series.id not in self._catalog.unsettled_reruns:
            lack = f"{series.volumes_left:,} of its volumes need frames that {source.name!r} never got."
            lack += " An incomplete re-run does without them."
            if series.centered.center is None:
                lack = f"The centre is searched for in volume 0, which needs frames that {source.name!r} never got."
                lack += " Give a center, or a later first_projection."
            series.failures.verdict = series.failures.verdict or series.failures_told or lack
        elif source:
            self._tails.awaits_its_source(series)
        elif not series.unsaved:
            series.failures.verdict = series.failures.verdict or series.failures_told
        return False

    def _complete_if_whole(self, series: Series) -> bool:
        is_whole = not (series.unsaved or series.volumes_left) and bool(series.origin or series.course.end is not None)
        if series.origin and self._staffing.may_have_ended(series):  # A rebuild leaves a complete one as it is.
            return is_whole
        if is_whole and not series.header.ended and not any(each.partial for each in series.tallies):
            self._tails.about_to_complete(series)
            self._catalog.change_phase(series, "complete")
            self.release(series)
        return series.header.ended

    def slices_published(self, scan: Queued) -> None:
        if isinstance(scan, Volume) and isinstance(series := scan.series, Series) and scan.home:
            self._segments.changed(series, scan.home)
            if scan.header.ended:
                series.failed_in_a_row = series.failed_at_rest = 0
                self._tails.volume_ended(series)
                self._volumes.close(series, scan)
                self._changed.update([scan.id, series.latest_topic])
                self._volumes.top_up(series)
                self._complete_if_whole(series)
        elif scan.header.ended:
            self.release(scan)

    def searched(self, searched: Searched) -> None:
        """A centre of other frames is passed over, so its worker is asked again."""
        scan, named, outcome = self._catalog.computed(searched.scan_id), searched.frames, searched.outcome
        if not scan or scan.search or (named and not scan.has_frames(named, scan.pending.frames)):
            return
        if not named or scan.has_frames(named):
            self.search_ended(scan.queued, outcome)
        elif not scan.pending.search:
            scan.pending.search = searched
        if scan.pending_center is not None:
            self._leasing.wake_holders(scan)

    def take_pending_search(self, scan: Scan) -> None:
        """If its frames are saved by now."""
        named = searched.frames if (searched := scan.pending.search) else None
        if searched and named and scan.pending.frames.keys().isdisjoint(numbers_of(named.positions)):
            scan.pending.search = None
            self.searched(searched)

    def search_ended(self, scan: Queued, outcome: CenterSearch | str) -> None:
        """The first centre is kept. It is pending for workers until `search_settled`, so that no slice has another."""
        if scan.header.ended or scan.search or scan.declared.center is not None:
            return
        if isinstance(outcome, str):
            self._refuse(scan, outcome)
        elif objection := scan.objection_to(outcome):
            self._refuse(scan, objection)
        else:
            self._catalog.record_search(scan, outcome)
            self.unsettled_searches.add(scan)
            self._notes.add("center_found", f"The centre of {scan.name!r} is {outcome.center:g}.", scan=scan.name)

    def search_settled(self, scan: Queued) -> None:
        """Whatever `search_ended` recorded is in the ledger."""
        scan.use_found_center()
        scan.is_off_course |= is_wider_than_guessed(scan)
        if isinstance(scan, Series):
            self._volumes.series_changed(scan)
            self._audits.add(scan.id)  # That tells the stores of its centre.
        self._leasing.wake_holders(scan)

    def scan_cancelled(self, scan: Stored, token: str | None = None) -> None:
        if not scan.header.ended:
            scan.header = replace(scan.header, token=token)
            self._catalog.change_phase(scan, "cancelled")
            self.release(scan)

    def scan_deleted(self, scan: Stored | Entry, at: LedgerMoment | None = None, token: str | None = None) -> None:
        """An entry stands for a scan that is not in memory."""
        if isinstance(scan, Entry):
            self._catalog.delete(scan, at, token)
            self._losses.forget(scan.name)
            self._audits.scan_left(scan.header.id, scan.header.size_bytes)
            self._notes.add("scan_deleted", f"Scan {scan.name!r} is deleted.", scan=scan.name, token=token)
            return
        if users := [other.name for other in self._catalog.users_of(scan)]:
            detail = f"The frames of {scan.name!r} are in use by {', '.join(users)}. Cancel those first, or wait."
            raise Problem(409, "in_use", detail)
        self._catalog.delete(scan, at, token)
        self._restoring.scan_deleted(scan)
        self.release(scan)

    def _refuse(self, scan: Queued, reason: str) -> None:
        """One that lacks its closing flats takes those first, for a re-run."""
        if 0 < len(scan.unsaved) <= scan.late_flats:
            scan.failures.verdict = reason
        else:
            self._fail(scan, reason)

    def _fail(self, scan: Queued, reason: str) -> None:
        if scan.unsaved:  # Until then it takes frames, for a re-run.
            scan.failures.verdict = reason
            self._leasing.revoke(scan)
            return
        scan.header = replace(scan.header, reason=reason)
        self._catalog.change_phase(scan, "failed")
        self._logbook.add("scan_failed", scan.name)
        self.release(scan)

    def release(self, scan: Stored) -> None:
        """It is no longer active."""
        if isinstance(scan, Queued):
            self._leave_queue(scan)
        self._audits.scan_left(scan.id, scan.size_bytes)

    def _leave_queue(self, scan: Queued) -> None:
        self._leasing.revoke(scan)
        if isinstance(scan, Scan):
            scan.previews, scan.pending = Previews(), Pending()
            self._changed.update((scan.id, row) for row in scan.unpublished)
        if isinstance(scan, Series):
            self._volumes.series_changed(scan)
            self._changed.add(scan.latest_topic)
            if scan.source:
                scan.course.borrowed_frames = scan.saved_frames
                self._catalog.record_course(scan)
            self._segments.rest(scan, 0 if scan.header.phase == "stalled" else math.inf)
        self._fleet.meters.scan_ended(scan.volume_settings, scan.frame_packing, scan.slice_packing)
        for source in scan.sources:
            self._audits.add(source.id)  # Its values may leave the ledger again.
        scan.source, scan.lender = None, None
        self._changed.add(scan.id)
        if (phase := scan.header.phase) == "complete" and scan.header.tail_from is not None:
            self._tails.ending.add(scan)
        else:
            self._notes.add(f"scan_{phase}", f"Scan {scan.name!r} is {phase}.", scan=scan.name, token=scan.header.token)

    def _adopt_new_engine(self, scan: Queued) -> None:
        """A scan keeps an engine that this release runs. One from before sectors takes the new one while it can."""
        own = scan.header.engine
        is_lacking = self._staffing.lacks_engine(without_steps(own))  # For its steps it waits.
        if scan.header.ended or not (is_lacking or predates_sectors(own)):
            return
        engine = self._staffing.engine_for(scan.declared)
        if not scan.final_slices:
            self._catalog.change_header(scan, engine=engine, software=SOFTWARE)
        elif is_lacking or not keeps_bytes(own, scan.volume_settings, scan.sweep):
            other = f"Its first slices were made by the engine {own}, and {engine} makes others."
            self._fail(scan, f"{other} Its frames are kept, so re-run it.")
