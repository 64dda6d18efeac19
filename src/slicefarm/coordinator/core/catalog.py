"""The scans, and every change to them that must last.

A change takes effect in memory at once and queues a `Write`. Nothing that depends on it may be told to a client until
the shell has put the queue in the ledger; if that fails, the whole catalog is thrown away.
"""

from collections import OrderedDict, defaultdict, deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import TypeVar
from weakref import WeakValueDictionary

import msgspec
from msgspec.structs import replace

from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.errors import deleted_scan, unknown_scan
from slicefarm.model.recipe import CenterSearch, Origin
from slicefarm.model.records import (
    DRAINING_KEY,
    FORMAT,
    HEADERS_PREFIX,
    OPEN,
    Header,
    Phase,
    Record,
    ScanKeys,
    encode_manifest,
    headers_in,
)
from slicefarm.model.scan import ScanSettings, group_of, slot

T = TypeVar("T")

_ENDED_RECORDS_IN_MEMORY = 300_000
"""About 60 Kestrel scans, and 150 MB."""
_LEAST_RECORDS = 300
"""What even an empty scan counts as."""


@dataclass(frozen=True)
class Write:
    """Lands whole or not at all."""

    put: dict[str, bytes]
    delete_prefixes: list[str] = field(default_factory=list)


class Catalog:
    def __init__(self, stored_headers: Mapping[str, bytes], others: Mapping[str, bytes] = {}) -> None:
        """The scans that have not ended must be loaded next."""
        self.headers = headers_in(stored_headers)
        self.names = {header.id: name for name, header in self.headers.items()}
        self.draining = _decoded(others.get(DRAINING_KEY), set[str]) or set()
        self.open: dict[str, Scan] = {}
        """Active and stalled scans, by id."""
        self.writes: deque[Write] = deque()
        self.unsettled_reruns: set[str] = set()
        """They get no work until they are in the ledger. Slices under an id that a crash lost would stay for ever."""
        self.ever_in_memory: set[str] = set()
        """The ids of the only scans for which a write can be waiting."""
        self._loaded: WeakValueDictionary[str, Scan] = WeakValueDictionary()
        self._ended: OrderedDict[str, Scan] = OrderedDict()
        """Keeps those that were used last in memory. So does a re-run its source."""
        self._last_order = max((header.order for header in self.headers.values()), default=0)

    def header(self, name: str) -> Header:
        if name not in self.headers:
            raise unknown_scan(name)
        if self.headers[name].phase == "deleted":
            raise deleted_scan(name)
        return self.headers[name]

    def in_memory(self, scan_id: str) -> Scan | None:
        if scan_id in self._ended:
            self._ended.move_to_end(scan_id)
        return self._loaded.get(scan_id)

    def active(self) -> list[Scan]:
        """Earliest accepted first."""
        return sorted((s for s in self.open.values() if s.header.phase == "active"), key=lambda s: s.header.order)

    def stored_bytes(self) -> dict[str, float]:
        """What each group that has any scan keeps on the stores."""
        by_group: defaultdict[str, float] = defaultdict(float)
        for name, header in self.headers.items():
            if header.phase != "deleted":
                by_group[group_of(name)] += header.size_bytes
        return by_group

    def needed_at_first(self) -> set[str]:
        """The scans that have not ended, and the sources of those that are re-runs."""
        return {needed for name, h in self.headers.items() if not h.ended for needed in (name, h.rerun_of or name)}

    def load_open(self, values_by_name: Mapping[str, Mapping[str, bytes]]) -> None:
        for name, values in values_by_name.items():
            if not (header := self.headers[name]).ended:
                scan = self.load(name, values)
                if header.rerun_of:
                    scan.borrow_frames(self.load(header.rerun_of, values_by_name[header.rerun_of]))

    def load(self, name: str, values: Mapping[str, bytes]) -> Scan:
        """Brings a scan into memory from its ledger values, read after all of its writes had landed."""
        header = self.header(name)
        if not (scan := self.in_memory(header.id)):
            keys = ScanKeys(header.id)
            settings = msgspec.msgpack.decode(values[keys.settings], type=ScanSettings)
            scan = Scan(name, header, settings, keys.records_in(values), _decoded(values.get(keys.origin), Origin))
            scan.folded, scan.search = keys.summary in values, _decoded(values.get(keys.search), CenterSearch)
            scan.use_found_center()
            self._file(scan)
            if header.phase == "stalled" and not scan.unsaved:  # Its last frames came while nobody led.
                self.change_phase(scan, "active")
        return scan

    def accept(self, scan: Scan) -> None:
        keys, scan.header = ScanKeys(scan.id), replace(scan.header, order=self._next_order())
        self.names[scan.id] = scan.name
        if scan.origin:
            self.unsettled_reruns.add(scan.id)
        frames = {keys.origin: msgspec.msgpack.encode(scan.origin)} if scan.origin else {keys.open: OPEN}
        self._save_header(scan, put={keys.settings: msgspec.msgpack.encode(scan.settings), **frames})

    def record_search(self, scan: Scan, search: CenterSearch) -> None:
        scan.search = search
        self.writes.append(Write({ScanKeys(scan.id).search: msgspec.msgpack.encode(search)}))

    def change_header(self, scan: Scan, **fields: object) -> None:
        scan.header = replace(scan.header, **fields)
        self._save_header(scan, put={})

    def publish(self, scan: Scan, row: int, record: Record) -> None:
        place, record = slot("slices", row), replace(record, seq=len(scan.publications) + 1)
        scan.remember(place, record)
        put = {ScanKeys(scan.id).records + place: msgspec.msgpack.encode(record)}
        if scan.unpublished:
            self.writes.append(Write(put))
        else:
            self.change_phase(scan, "complete", put)

    def change_phase(self, scan: Scan, phase: Phase, put: Mapping[str, bytes] = {}) -> None:
        """A scan that turns active again queues behind all others."""
        order = self._next_order() if phase == "active" else scan.header.order
        scan.header, keys = replace(scan.header, phase=phase, order=order), ScanKeys(scan.id)
        gone = [keys.everything] if phase == "deleted" else [keys.open] if scan.header.ended else []
        self._save_header(scan, put, gone)

    def fold(self, scan: Scan) -> None:
        """For a scan that has ended, and whose records are all known."""
        if not scan.folded and self.headers[scan.name].phase != "deleted":
            keys, scan.folded = ScanKeys(scan.id), True
            summary = msgspec.msgpack.encode(scan.status(listing_frames=False))
            self._save_header(
                scan, {keys.manifest: encode_manifest(scan.records), keys.summary: summary}, [keys.records]
            )

    def mark_archived(self, scan: Scan) -> None:
        for place, record in list(scan.records.items()):
            scan.remember(place, replace(record, holders=()))
        scan.header, scan.folded = replace(scan.header, archive="done"), False
        self.fold(scan)

    def change_draining(self, node: str, draining: bool) -> None:
        (self.draining.add if draining else self.draining.discard)(node)
        self.writes.append(Write({DRAINING_KEY: msgspec.msgpack.encode(self.draining)}))

    def _save_header(self, scan: Scan, put: Mapping[str, bytes], delete_prefixes: list[str] | None = None) -> None:
        self.headers[scan.name] = scan.header = replace(scan.header, size_bytes=scan.size_bytes, format=FORMAT)
        header = {HEADERS_PREFIX + scan.name: msgspec.msgpack.encode(scan.header)}
        self.writes.append(Write({**header, **put}, delete_prefixes or []))
        self._file(scan)

    def _file(self, scan: Scan) -> None:
        self.open.pop(scan.id, None)
        self._ended.pop(scan.id, None)
        self._loaded[scan.id] = scan
        self.ever_in_memory.add(scan.id)
        if scan.header.phase == "deleted":
            del self._loaded[scan.id]
        elif not scan.header.ended:
            self.open[scan.id] = scan
        else:
            self._ended[scan.id] = scan
            records = sum(map(_records, self._ended.values()))
            while records > _ENDED_RECORDS_IN_MEMORY:
                records -= _records(self._ended.popitem(last=False)[1])

    def _next_order(self) -> int:
        self._last_order += 1
        return self._last_order


def _records(scan: Scan) -> int:
    return max(_LEAST_RECORDS, scan.settings.frames + scan.settings.rows)


def _decoded(value: bytes | None, kind: type[T]) -> T | None:
    return None if value is None else msgspec.msgpack.decode(value, type=kind)


def take_batch(writes: deque[Write], max_puts: int = 500, max_bytes: int = 1_000_000) -> Write:
    """Merges the oldest writes into one with the same effect."""
    batch, size_bytes = Write({}), 0
    while writes and len(batch.put) + len(batch.delete_prefixes) < max_puts and size_bytes < max_bytes:
        write = writes.popleft()
        if write.delete_prefixes:
            for key in [key for key in batch.put if key.startswith(tuple(write.delete_prefixes))]:
                del batch.put[key]
        batch.put.update(write.put)
        batch.delete_prefixes.extend(write.delete_prefixes)
        size_bytes += sum(map(len, write.put.values()))
    return batch
