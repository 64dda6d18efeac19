"""Hearing of saved frames, from the stores' reports and from looks at the ledger."""

import math
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.leases.leasing import Leasing
from slicefarm.coordinator.core.lifecycle import Lifecycle
from slicefarm.coordinator.core.scan import ENDING_S, Scan
from slicefarm.coordinator.core.series.segment import Segment
from slicefarm.coordinator.core.series.segments import Segments
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.series.volume import Volume
from slicefarm.coordinator.core.series.volumes import Volumes
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.audits import Audits
from slicefarm.model.acquisitions import later
from slicefarm.model.clocks import Clocks, Moment
from slicefarm.model.messages.stores import PendingFrames, SavedFrames
from slicefarm.model.records import Record
from slicefarm.model.segments import kind_and_number, outer_id

_GATHER_REPAIRS_S = 0.5
"""A store that is cut off from the leader alone goes on taking frames."""

_LAST_CHUNK_S = 0.12
"""Workers hear of the frames so long before the end, and so have few to fetch after it."""
_KEPT_REPORTS = 1000


@dataclass
class Frames:
    _segments: Segments
    _volumes: Volumes
    _catalog: Catalog
    _fleet: Fleet
    _leasing: Leasing
    _lifecycle: Lifecycle
    _audits: Audits
    _clocks: Clocks
    _unix_s: Callable[[], float]
    to_load: set[str] = field(default_factory=set)
    """The ids of scans with frames that must be read from the ledger."""
    _before_loading: deque[SavedFrames] = field(default_factory=lambda: deque(maxlen=_KEPT_REPORTS))

    def seen(self, scan: Stored, records: Mapping[str, Record]) -> None:
        """These records are in the ledger."""
        unheard, losers = (scan.unheard, scan.pending.losers) if isinstance(scan, Scan) else (0, 0)
        if not (new := scan.take_new(records)):
            return
        scan.silent_since_s = self._fleet.now_s
        holders = set[str]().union(*{record.holders for record in new.values()})
        has_lost_one = any(store not in self._fleet.stores or self._fleet.stores[store].lost for store in holders)
        if has_lost_one or not self._fleet.are_spread(self._audits.unexplained(scan.id, new.values())):
            self._audits.add(scan.id, repair=True, not_before_s=self._fleet.now_s + _GATHER_REPAIRS_S)
        if not self._fleet.draining.isdisjoint(holders):  # Their copies may have moved before they were committed.
            self._audits.add(scan.id)
        if isinstance(scan, Series) and self._fleet.members.copies(ended=True) > 2:
            self._audits.add(scan.id, not_before_s=self._fleet.now_s + _GATHER_REPAIRS_S)
        self._fleet.meters.records.count(frames=len(new))
        scan.last_frame.heard_at = self._clocks.own_at(self._unix_s())
        if scan.header.phase == "stalled":
            self._catalog.change_phase(scan, "active")
        if series := self._catalog.series_of(scan.id):
            series.silent_since_s, series.last_frame.heard_at = scan.silent_since_s, scan.last_frame.heard_at
            if isinstance(scan, Segment):
                self._segments.changed(series, scan)
            self._volumes.frames_came(series, scan.unsaved.first_projection, len(new) if scan.unsaved else math.inf)
        elif isinstance(scan, Scan):
            self._tell_workers(scan, unheard, at_once=scan.pending.losers > losers or not scan.unsaved)
            self._lifecycle.take_pending_search(scan)

    def pending(self, told: PendingFrames) -> None:
        owner = self._catalog.open.get(told.scan_id)
        if not owner or len({owner.acquisition, told.acquisition} - {None}) > 1:
            return
        for scan in ending_in(owner):
            unheard = scan.unheard
            for slot, record in told.records.items():
                place = scan.own_slot(slot) if isinstance(scan, Volume) else slot
                if place and place in scan.unsaved and (position := scan.unsaved.position(place)) is not None:
                    scan.pending.add(position, record)
            self._tell_workers(scan, unheard)

    def _tell_workers(self, scan: Scan, unheard_before: int, at_once: bool = False) -> None:
        """Most frames wait for their next reports."""
        if at_once or any(scan.unheard <= few < unheard_before for few in (0, scan.settings.fps * _LAST_CHUNK_S)):
            self._leasing.wake_holders(scan)
        self._leasing.grant_search(scan)

    def bound(self, scan: Stored, acquisition: str | None) -> None:
        """The ledger has that for it."""
        if later(scan.acquisition, acquisition) != scan.acquisition:
            scan.acquisition = acquisition
            if isinstance(scan, Series):  # Its declaration must have that before its segments lose their sidecars.
                self._audits.add(scan.id)

    def looked_for(self, scan: Stored, found: Mapping[str, Record], took_s: float, at: Iterable[Moment] = ()) -> None:
        """The ledger had no others when that look began. `at` is when the blocks that it read were last added to."""
        scan.last_frame.not_before(*at)
        self.seen(scan, found)
        if scan.unsaved:
            scan.last_frame.not_before(self._clocks.own_at(self._unix_s() - took_s))

    def scan_loaded(self, scan: Stored) -> None:
        """It may have got more frames while it was read."""
        if scan.header.phase == "active" and not self._fleet.are_spread(scan.records.values()):
            self._audits.add(scan.id, repair=True)  # The frames that woke it were never `seen`.
        for saved in [saved for saved in self._before_loading if scan.id in (saved.scan_id, outer_id(saved.scan_id))]:
            self._before_loading.remove(saved)
            self.reported(saved)

    def resuming(self) -> set[str]:
        """The ids of scans that have got new frames, and wait to be loaded."""
        return {outer_id(saved.scan_id) for saved in self._before_loading if saved.at}

    def reported(self, saved: SavedFrames) -> None:
        if owner := self._catalog.in_memory(outer_id(saved.scan_id)):
            self.bound(owner, saved.acquisition)
        if not (scan := self._in_memory(saved.scan_id)):
            self._before_loading.append(saved)
        elif saved.at:
            scan.last_frame.not_before(saved.at)
            self.seen(scan, saved.records)
        elif any(slot in scan.unsaved for slot in saved.records):  # Only the ledger says when they were saved.
            self.to_load.add(scan.id)

    def _in_memory(self, scan_id: str) -> Stored | None:
        """If it is not, it is asked for. A segment needs its series too."""
        if not (scan := self._catalog.in_memory(outer_id(scan_id))):
            self.to_load.add(outer_id(scan_id))
        if not isinstance(scan, Series) or scan.id == scan_id:
            return scan
        if scan.has_segment(scan_id):
            return self._segments.in_memory(scan, *kind_and_number(scan_id))
        return self._segments.begin_if_new(scan, scan_id)


def ending_in(scan: Stored) -> list[Scan]:
    """The scan or its volumes, if their workers should hear of pending frames.

    In a quick series that would be every frame, which the leader has no time to hear of twice.
    """
    if isinstance(scan, Series) and not scan.origin:
        is_slow = scan.declared.windowing.stride > 2 * ENDING_S * scan.declared.fps
        return [volume for volume in scan.open.values() if volume.has_center and volume.is_ending] if is_slow else []
    return [scan] if isinstance(scan, Scan) and scan.is_ending else []
