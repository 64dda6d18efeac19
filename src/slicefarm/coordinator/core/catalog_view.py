"""The catalog as a shell sees it, with no way to change it. mypy and the import rules hold the shells to that."""

from collections import OrderedDict
from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass
from weakref import WeakValueDictionary

from slicefarm.coordinator.core.accounts import Accounts
from slicefarm.coordinator.core.expiry import ServiceTime
from slicefarm.coordinator.core.indexes import Indexes
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.retention import Agreement
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.segment import Segment
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.writes import Write
from slicefarm.model.errors import deleted_scan, unknown_scan
from slicefarm.model.records import (
    Header,
)
from slicefarm.model.segments import is_inner, kind_and_number, outer_id


@dataclass(eq=False)
class Entry:
    """A scan's header as it was last written. It stays current for as long as anybody holds it."""

    name: str
    header: Header


class CatalogView:
    """`Catalog` fills in these fields, and explains them."""

    indexes: Indexes
    accounts: Accounts
    service: ServiceTime
    retention: Agreement
    draining: Set[str]
    sealed: Set[str]
    _recent_drains: set[str]
    archive_identity: str | None
    open: Mapping[str, Queued]
    segments: Mapping[str, Stored]
    previewed: Mapping[str, Scan]
    volumes: Mapping[str, Scan]
    errands: Mapping[str, str]
    restoring: Mapping[str, Scan]
    leasable: Mapping[str, Scan]
    running: Mapping[str, Stored]
    writes: Sequence[Write]
    free_names: Mapping[str, None]
    _entries: WeakValueDictionary[str, Entry]
    _loaded: WeakValueDictionary[str, Stored]
    _idle: OrderedDict[str, Stored]

    @property
    def surely_draining(self) -> Set[str]:
        """A drain that a restored ledger has from its backup may have been undone since, and its store have data."""
        is_current = self.indexes.is_rebuilt or not self.indexes.feed_start
        return self.draining if is_current else self.draining & self._recent_drains

    def entry(self, name: str) -> Entry | None:
        """None says only that it is not in memory."""
        return self._entries.get(name)

    def series_of(self, scan_id: str) -> Series | None:
        """That with this id or with this within it, if it is in memory."""
        return series if isinstance(series := self.in_memory(outer_id(scan_id)), Series) else None

    def computed(self, scan_id: str) -> Scan | None:
        """The scan or volume that a worker means by this id, if it is in memory."""
        if is_inner(scan_id):
            series = self.series_of(scan_id)
            return series.volumes.get(kind_and_number(scan_id)[1]) if series else None
        return scan if isinstance(scan := self.in_memory(scan_id), Scan) else None

    def segments_in_memory(self, series: Series) -> list[Segment]:
        return [each for each in self._loaded.values() if isinstance(each, Segment) and outer_id(each.id) == series.id]

    def header(self, name: str) -> Header:
        """For a scan that was looked up, if it exists."""
        if not (entry := self.entry(name)):
            raise unknown_scan(name)
        if entry.header.phase == "deleted":
            raise deleted_scan(name)
        return entry.header

    def in_memory(self, scan_id: str) -> Stored | None:
        if scan_id in self._idle:
            self._idle.move_to_end(scan_id)
        return self._loaded.get(scan_id)

    def active(self) -> list[Queued]:
        """In the order of the queue."""
        return sorted((s for s in self.open.values() if s.header.phase == "active"), key=lambda s: s.header.order)

    def users_of(self, scan: Stored) -> list[Queued]:
        """The active re-runs of its frames."""
        return [other for other in self.open.values() if scan in other.sources]

    def stored_bytes(self) -> dict[str, float]:
        """What each group that has any scan keeps on the stores."""
        return {group: totals.size_bytes for group, totals in self.indexes.totals.items() if totals.pages}

    def may_move_out(self, scan: Stored) -> bool:
        """Whether its values are in the ledger, and need not stay there."""
        return (
            scan.compacted and scan.header.phase != "deleted" and not scan.header.manifest and not self.users_of(scan)
        )
