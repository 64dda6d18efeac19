"""The scans, and every change to them that must last.

A change takes effect in memory at once and queues a `Write`. Nothing that depends on it may be told to a client until
the shell has put the queue in the ledger; if that fails, the whole catalog is thrown away.
"""

from collections import OrderedDict, deque
from collections.abc import Mapping
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.errors import deleted_scan, unknown_scan
from slicefarm.model.records import HEADERS_PREFIX, OPEN, Header, Phase, Record, ScanKeys, encode_manifest
from slicefarm.model.scan import ScanSettings, slot

_ENDED_IN_MEMORY = 32


@dataclass(frozen=True)
class Write:
    """Lands whole or not at all."""

    put: dict[str, bytes]
    delete_prefixes: list[str] = field(default_factory=list)


class Catalog:
    def __init__(self, stored_headers: Mapping[str, bytes]) -> None:
        """The scans that have not ended must be loaded next."""
        self.headers = {
            key.removeprefix(HEADERS_PREFIX): msgspec.msgpack.decode(value, type=Header)
            for key, value in stored_headers.items()
        }
        self.names = {header.id: name for name, header in self.headers.items()}
        self.open: dict[str, Scan] = {}
        """Active and stalled scans, by id."""
        self.writes: deque[Write] = deque()
        self._ended: OrderedDict[str, Scan] = OrderedDict()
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
        return self.open.get(scan_id) or self._ended.get(scan_id)

    def active(self) -> list[Scan]:
        """Earliest accepted first."""
        return sorted((s for s in self.open.values() if s.header.phase == "active"), key=lambda s: s.header.order)

    def load(self, name: str, values: Mapping[str, bytes]) -> Scan:
        """Brings a scan into memory from its ledger values, read after all of its writes had landed."""
        header = self.header(name)
        if not (scan := self.in_memory(header.id)):
            keys = ScanKeys(header.id)
            settings = msgspec.msgpack.decode(values[keys.settings], type=ScanSettings)
            scan = Scan(name, header, settings, keys.records_in(values))
            scan.folded = keys.manifest in values
            self._file(scan)
            if header.phase == "stalled" and not scan.unsaved:  # Its last frames came while nobody led.
                self.change_phase(scan, "active")
        return scan

    def accept(self, name: str, scan_id: str, settings: ScanSettings, engine: str) -> Scan:
        keys, scan = ScanKeys(scan_id), Scan(name, Header(scan_id, "active", self._next_order(), engine), settings, {})
        self.names[scan_id] = name
        self._save_header(scan, put={keys.settings: msgspec.msgpack.encode(settings), keys.open: OPEN})
        return scan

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
            self.writes.append(Write({keys.manifest: encode_manifest(scan.records)}, [keys.records]))

    def _save_header(self, scan: Scan, put: Mapping[str, bytes], delete_prefixes: list[str] | None = None) -> None:
        self.headers[scan.name] = scan.header
        header = {HEADERS_PREFIX + scan.name: msgspec.msgpack.encode(scan.header)}
        self.writes.append(Write({**header, **put}, delete_prefixes or []))
        self._file(scan)

    def _file(self, scan: Scan) -> None:
        self.open.pop(scan.id, None)
        self._ended.pop(scan.id, None)
        if not scan.header.ended:
            self.open[scan.id] = scan
        elif scan.header.phase != "deleted":
            self._ended[scan.id] = scan
            if len(self._ended) > _ENDED_IN_MEMORY:
                self._ended.popitem(last=False)

    def _next_order(self) -> int:
        self._last_order += 1
        return self._last_order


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
