"""Hearing of saved frames, from the stores' reports and from looks at the ledger."""

import math
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.leases.leasing import Leasing
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.upkeep.audits import Audits
from slicefarm.model.messages.stores import SavedFrames
from slicefarm.model.records import Record

_GATHER_REPAIRS_S = 0.5
"""A store that is cut off from the leader alone goes on taking frames."""

_KEPT_REPORTS = 1000


@dataclass
class Frames:
    _catalog: Catalog
    _fleet: Fleet
    _leasing: Leasing
    _audits: Audits
    _term: str
    _unix_s: Callable[[], float]
    to_load: set[str] = field(default_factory=set)
    """The ids of scans that are not in memory and have got frames."""
    _before_loading: deque[SavedFrames] = field(default_factory=lambda: deque(maxlen=_KEPT_REPORTS))

    def seen(self, scan: Scan, records: Mapping[str, Record]) -> None:
        """These records are in the ledger."""
        new = {slot: record for slot, record in records.items() if slot in scan.unsaved}
        for slot, record in new.items():
            scan.remember(slot, record)
        if not new:
            return
        scan.silent_since_s = self._fleet.now_s
        holders = set[str]().union(*{record.holders for record in new.values()})
        if any(store not in self._fleet.stores or self._fleet.stores[store].lost for store in holders):
            self._audits.add(scan.id, repair=True, not_before_s=self._fleet.now_s + _GATHER_REPAIRS_S)
        if not self._fleet.draining.isdisjoint(holders):  # Their copies may have moved before they were committed.
            self._audits.add(scan.id)
        self._fleet.meters.records.count(frames=len(new))
        scan.last_frame.heard_of(new, self._unix_s())
        if scan.header.phase == "stalled":
            self._catalog.change_phase(scan, "active")
        if not scan.unsaved:
            self._leasing.wake_holders(scan)
            self._leasing.grant_search(scan)

    def looked_for(self, scan: Scan, found: Mapping[str, Record], took_s: float) -> None:
        """The ledger had no others when that look began."""
        self.seen(scan, found)
        if scan.unsaved:
            scan.last_frame.not_before(self._unix_s() - took_s)

    def scan_loaded(self, scan: Scan, known_frames: int | None) -> None:
        """Times the frames that a stalled scan got while it was not in memory. Until then it had `known_frames`."""
        own = [saved for saved in self._before_loading if saved.scan_id == scan.id]
        timed = {slot: saved.at for saved in own if saved.at and saved.at.term == self._term for slot in saved.records}
        if timed:
            scan.last_frame.not_before(max(at.earliest_s for at in timed.values()))
        read = [at for slot, at in timed.items() if slot not in scan.unsaved]
        is_all_timed = read and known_frames == scan.settings.frames - len(scan.unsaved) - len(read)
        latest_s = max(at.latest_s for at in read) if is_all_timed else math.inf
        scan.last_frame.all_known_by(min(latest_s, self._unix_s()))
        for saved in own:
            self._before_loading.remove(saved)
            self.reported(saved)

    def reported(self, saved: SavedFrames) -> None:
        if not (scan := self._catalog.in_memory(saved.scan_id)):
            self.to_load.add(saved.scan_id)
            self._before_loading.append(saved)
            return
        self.seen(scan, saved.records)
        if saved.at and saved.at.term == self._term:
            scan.last_frame.timed(saved.records, saved.at.earliest_s, saved.at.latest_s)
        elif saved.at:
            scan.last_frame.timed(saved.records, -math.inf, math.inf)
