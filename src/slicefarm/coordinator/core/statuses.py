"""A scan's status, with what only the leader knows of it."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from slicefarm.coordinator.core.admitting.admission import Admission
from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.leases.pacing import BLOCKED
from slicefarm.coordinator.core.leases.staffing import Staffing
from slicefarm.coordinator.core.publishing import why_put_off
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.series.volume import Volume
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.events import Upkeep
from slicefarm.coordinator.core.upkeep.losses import Losses
from slicefarm.model.api import WAITS_FOR_FRAMES, ScanStatus
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.model.records import Header
from slicefarm.model.segments import outer_id


class _Prospect(NamedTuple):
    at_s: float
    lack_of_workers: str | None
    time_left_s: float | None


@dataclass
class Statuses:
    _catalog: Catalog
    _admission: Admission
    _losses: Losses
    _staffing: Staffing
    _upkeep: Upkeep
    _unix_s: Callable[[], float]
    _fleet: Fleet
    _prospects: WeakKeyDictionary[Queued, _Prospect] = field(default_factory=WeakKeyDictionary)

    def of(self, scan: Stored, listing_frames: bool = True) -> ScanStatus:
        header = scan.series.header if isinstance(scan, Volume) else scan.header
        status = self._with_expiry(self._losses.shown_in(scan.status(listing_frames)), header)
        if isinstance(scan, Volume):
            status = self._losses.shown_in_volume(status, scan)
        if scan.header.phase != "active" or not isinstance(scan, Queued):
            return self._with_archive_trouble(status, scan.id)
        _, lack, time_left_s = self._prospect(scan)
        if lack:
            return replace(status, waiting_for_workers=True, warnings=[lack, *status.warnings])
        if isinstance(scan, Scan) and (rows := scan.put_off.keys() & scan.unpublished):
            return replace(status, warnings=[why_put_off(scan.put_off[min(rows)]), *status.warnings])
        if scan.blocked or (isinstance(scan, Series) and scan.has_unreadable_frames):
            return replace(status, warnings=[BLOCKED, *status.warnings])
        is_waiting = isinstance(scan, Series) and scan.awaits_frames and scan.volumes_left and not scan.volumes_due
        if is_waiting and scan.source and scan.source.state == "stalled":
            wait = f"{WAITS_FOR_FRAMES} {scan.source.name!r}, which has stalled. Resume, finish or cancel that."
            return replace(status, warnings=[wait, *status.warnings])
        return replace(status, time_left_s=time_left_s)

    def _prospect(self, scan: Queued) -> _Prospect:
        """It takes several passes over the workers, so in a crowd it is kept until they have all reported again."""
        fleet, kept = self._fleet, self._prospects.get(scan)
        if kept and fleet.hold_s > HEARTBEAT_S and fleet.now_s < kept.at_s + fleet.hold_s:
            return kept
        lack = self._staffing.lack_of_workers(scan) if self._staffing.admitting else None
        time_left_s = None if lack else self._admission.time_left_s(scan, self._staffing.moving_scans())
        kept = self._prospects[scan] = _Prospect(fleet.now_s, lack, time_left_s)
        return kept

    def stored(self, header: Header) -> ScanStatus | None:
        """Without its missing frames. None if the scan itself must be asked."""
        if not header.summary or self._catalog.in_memory(header.id):
            return None
        return self._with_archive_trouble(self._with_expiry(self._losses.shown_in(header.summary), header), header.id)

    def _with_expiry(self, status: ScanStatus, header: Header) -> ScanStatus:
        if not (after_s := self._catalog.retention.in_force.delete_after_s):
            return replace(status, kept=True) if header.kept else status
        left_s = (service := self._catalog.service).left_s(header, after_s)
        expires_at = None if math.isinf(left_s) else math.floor(self._unix_s() + left_s)
        return replace(status, kept=service.is_kept(header), expires_at=expires_at)

    def _with_archive_trouble(self, status: ScanStatus, scan_id: str) -> ScanStatus:
        """A series is archived once its segments are."""
        status = replace(status, archive="asked") if scan_id in self._catalog.errands else status
        trouble = next(
            (text for each, text in self._upkeep.archive_troubles.items() if outer_id(each) == scan_id), None
        )
        return replace(status, warnings=[f"Archiving is held up. {trouble}", *status.warnings]) if trouble else status
