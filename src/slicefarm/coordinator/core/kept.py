"""Telling workers which of the scans that they keep bands of are gone.

Each report names them all, so neither a worker's absence nor a takeover can make it miss a deletion.
"""

from collections.abc import Iterable
from weakref import WeakValueDictionary

from slicefarm.coordinator.core.catalog_view import CatalogView, Entry
from slicefarm.coordinator.core.fleet import Worker


class KeptScans:
    def __init__(self, catalog: CatalogView) -> None:
        self._catalog = catalog
        self.to_look_up: set[str] = set()
        """The ids of scans that are not in memory."""
        self._entries = WeakValueDictionary[str, Entry]()
        """By id. The workers that keep bands of a scan hold its entry, which so stays current."""
        self._found: dict[str, Entry | None] = {}
        """By the latest look-up."""

    def gone(self, worker: Worker) -> list[str]:
        if worker.kept_entries.keys() != worker.report.kept.keys():
            entries = ((scan_id, self._entry(scan_id)) for scan_id in worker.report.kept)
            worker.kept_entries = {scan_id: entry for scan_id, entry in entries if entry}
        return [scan_id for scan_id in worker.report.kept if self._is_gone(scan_id, worker.kept_entries.get(scan_id))]

    def looked_up(self, scan_ids: Iterable[str], entries: Iterable[Entry]) -> None:
        """The ledger has no scan with the other ids."""
        self._found = dict.fromkeys(scan_ids) | {entry.header.id: entry for entry in entries}
        self.to_look_up -= self._found.keys()

    def _entry(self, scan_id: str) -> Entry | None:
        if not (entry := self._entries.get(scan_id) or self._found.get(scan_id)):
            scan = self._catalog.in_memory(scan_id)
            entry = self._catalog.entry(scan.name) if scan else None
        if entry:
            self._entries[scan_id] = entry
        elif scan_id not in self._found:
            self.to_look_up.add(scan_id)
        return entry

    def _is_gone(self, scan_id: str, entry: Entry | None) -> bool:
        return entry.header.phase == "deleted" or entry.header.id != scan_id if entry else scan_id in self._found
