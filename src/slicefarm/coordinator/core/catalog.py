"""The scans that are in memory, and every change to a scan that must last.

A change takes effect in memory at once and queues a `Write`. Nothing that depends on it may be told to a client until
the shell has put the queue in the ledger; if that fails, the whole catalog is thrown away.

Only active scans, their sources and a few that were used last are kept. A write keeps its scan in memory until it has
landed. So the ledger has the latest word on every scan that is not here.
"""

import math
from collections import ChainMap, OrderedDict, deque
from collections.abc import Iterable, Mapping, Sequence
from weakref import WeakKeyDictionary, WeakValueDictionary

import msgspec
from msgspec.structs import replace

from slicefarm.coordinator.core.accounts import Accounts
from slicefarm.coordinator.core.catalog_view import CatalogView, Entry
from slicefarm.coordinator.core.expiry import UNKNOWN_EPOCH, ServiceTime
from slicefarm.coordinator.core.indexes import Indexes
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.retention import Agreement
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.scan_values import (
    compacted_values,
    decoded,
    description,
)
from slicefarm.coordinator.core.series.segment import Segment
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.series.volume import Volume
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.unlisted import Unlisted
from slicefarm.coordinator.core.writes import FORMAT_MARK, Run, Write
from slicefarm.model.accounts import Used
from slicefarm.model.api import Absent
from slicefarm.model.changes import PLACES_KEY, Changes, Nodes
from slicefarm.model.errors import unavailable
from slicefarm.model.moments import LedgerMoment
from slicefarm.model.old_formats import (
    forgotten_in_one_key,
    has_stale_summary,
)
from slicefarm.model.recipe import SOFTWARE, CenterSearch
from slicefarm.model.record_set import RecordSet, encode_manifest
from slicefarm.model.records import (
    ARCHIVE_KEY,
    DRAINING_KEY,
    EPHEMERAL_KEY,
    ERRANDS_PREFIX,
    FORMAT,
    INCIDENTS_KEY,
    LOST_PREFIX,
    OPEN,
    REBUILT_KEY,
    RECENT_DRAINS_KEY,
    ROSTER_KEY,
    SEALED_KEY,
    SILENCES_KEY,
    UNKNOWN_PREFIX,
    Header,
    Phase,
    Record,
    ScanKeys,
    blob_name,
    contents_of,
)
from slicefarm.model.report import RowCheck
from slicefarm.model.segments import Door, Kind, is_inner, whole_key
from slicefarm.model.summaries import pack_gaps, shortened

_MOST_FREE_NAMES = 1000
_RUN_BYTES = 250_000
_IDLE_SCANS_IN_MEMORY = 48
_IDLE_RECORDS_IN_MEMORY = 250_000
"""As many Kestrel scans, and about 120 MB."""
_MOST_COMPACTED_BYTES = 6 << 20
"""The rest of a transaction's 8 MiB is for the header, which is written twice."""


class Catalog(CatalogView):
    leasable: ChainMap[str, Scan]

    def __init__(self, values: Mapping[str, bytes]) -> None:
        """Takes the ledger's totals, losses and draining nodes. The active scans must be loaded next."""
        self.indexes = Indexes(values)
        self.accounts, self.service = Accounts(values), ServiceTime(values, self.indexes.feed_start)
        self.retention = Agreement(values)
        self.draining: set[str] = decoded(values.get(DRAINING_KEY), set[str]) or set()
        self.sealed: set[str] = decoded(values.get(SEALED_KEY), set[str]) or set()
        """The draining stores that no new record of a frame or a slice may name."""
        self.draining |= self.sealed  # A rescued ledger may have kept only that record.
        since, names = decoded(values.get(RECENT_DRAINS_KEY), tuple[int, set[str]]) or (0, set())
        self._recent_drains = names if since == self.indexes.feed_start else set()
        self.changes = Changes.found_in(values)
        self.places = decoded(values.get(PLACES_KEY), Nodes) or Nodes()
        self.archive_identity = decoded(values.get(ARCHIVE_KEY), str)
        self.silences_s = decoded(values.get(SILENCES_KEY), dict[str, float]) or {}
        self.forgotten = {
            key.split("/")[1]: msgspec.msgpack.decode(value, type=set[str])
            for key, value in values.items()
            if key.startswith(UNKNOWN_PREFIX)
        }
        self.forgotten_in_one_key = forgotten_in_one_key(values)
        self.logbook = {key: values.get(key) for key in (ROSTER_KEY, EPHEMERAL_KEY, INCIDENTS_KEY)}
        """As it was loaded."""
        self.open: dict[str, Queued] = {}
        """Active scans, by id."""
        self._open_scans: dict[str, Scan] = {}
        """Those that are no series."""
        self.restoring: dict[str, Scan] = {}
        """Stand-ins for ended scans whose lost slices are being recomputed, by id."""
        self.segments: dict[str, Stored] = {}
        self.volumes: dict[str, Volume] = {}
        """The active segments and the open volumes of all series, by id."""
        self.previewed: dict[str, Scan] = {}
        """Stalled scans and volumes that a reader has lately asked a preview of, by id."""
        self.leasable = ChainMap(self.volumes, self.restoring, self._open_scans, self.previewed)  # type: ignore[arg-type]
        self.running = ChainMap(self.open, self.segments)  # type: ignore[arg-type]
        """All that stores are adding blobs to."""
        self.errands: dict[str, str] = {
            key.split("/")[1]: value.decode() for key, value in values.items() if key.startswith(ERRANDS_PREFIX)
        }
        """By id, the names of the series whose segments are still to be deleted or archived."""
        self.lost = {
            key.removeprefix(LOST_PREFIX).removesuffix("/"): msgspec.msgpack.decode(value, type=Absent)
            for key, value in values.items()
            if key.startswith(LOST_PREFIX)
        }
        self.writes: deque[Write] = deque()
        self.unlisted = Unlisted(values, self.writes)
        self.unsettled_reruns: set[str] = set()
        """They get no work until they are in the ledger. Slices under an id that a crash lost would stay for ever."""
        self.free_names: dict[str, None] = {}
        """Some that the ledger was found to lack, the oldest first. Only this leader can take one."""
        self._entries: WeakValueDictionary[str, Entry] = WeakValueDictionary()
        self._entry_of: WeakKeyDictionary[Stored, Entry] = WeakKeyDictionary()
        self._loaded: WeakValueDictionary[str, Stored] = WeakValueDictionary()
        self._idle: OrderedDict[str, Stored] = OrderedDict()
        """Stalled and ended scans that were used last."""
        self._last_order = max((totals.last_order for totals in self.indexes.totals.values()), default=0)

    def enter(self, name: str, stored: Header) -> Entry:
        """Takes in a header that was read from the ledger while the scan was not in memory."""
        return self._entries.setdefault(name, Entry(name, stored))

    def note_free(self, names: Iterable[str]) -> None:
        for oldest in list(self.free_names)[:-_MOST_FREE_NAMES]:
            del self.free_names[oldest]
        self.free_names.update(dict.fromkeys(names))

    def take_in(self, entry: Entry, built: Stored) -> Stored:
        """Brings a scan into memory. It was built from values that were read while it was not."""
        header = self.header(entry.name)
        if not (scan := self.in_memory(header.id)):
            scan, built.header = built, header
            self._entry_of[scan] = entry
            self._file(scan)
            stalled, told = header.phase == "stalled" and not is_inner(header.id), header.summary
            if stalled and (not scan.unsaved or (told and scan.saved_frames > told.saved_frames)):
                self.change_phase(scan, "active")
            elif (
                (stalled and not header.reserved_bytes)
                or has_stale_summary(header)
                or (scan.compacted and not header.contents)
                or _owes_gaps(scan)
            ):
                self.change_header(scan)
        return scan

    def record_gaps(self, scan: Stored) -> None:
        if _owes_gaps(scan):
            self.change_header(scan)

    def accept(self, scan: Stored, order: int | None = None) -> None:
        """For a name that is not taken."""
        self.free_names.pop(scan.name, None)
        number = self._next_number()
        scan.header = replace(scan.header, order=number if order is None else order, number=number, software=SOFTWARE)
        if scan.sources:
            self.unsettled_reruns.add(scan.id)
        for source in scan.sources:
            if source.header.manifest:  # A takeover finds all that it needs in the ledger.
                self.recall(source)
        frames = {} if scan.origin or is_inner(scan.id) else {ScanKeys(scan.id).open: OPEN}
        self._save_header(scan, put=description(scan) | frames | FORMAT_MARK)

    def record_search(self, scan: Stored, search: CenterSearch) -> None:
        scan.search = search
        self.writes.append(Write({ScanKeys(scan.id).search: msgspec.msgpack.encode(search)}, keeps=[scan]))

    def record_course(self, series: Series) -> None:
        if series.header.phase != "deleted" and not (series.compacted or series.header.manifest):
            course = msgspec.msgpack.encode(series.course)
            self.writes.append(Write({ScanKeys(series.id).course: course}, keeps=[series]))

    def set_door(self, series: Series, door: Door) -> None:
        self.writes.append(Write({ScanKeys(series.id).open: door.encode()}))

    def close_segment(self, segment: Segment) -> None:
        """It is whole."""
        if segment.kind is Kind.FRAMES:
            self.writes.append(Write({whole_key(segment.id): b"whole"}))
        if not segment.header.ended:  # As one from a rebuild has.
            self.change_phase(segment, "complete")

    def bury(self, name: str, deleted: Header) -> None:
        """For a name that is not taken."""
        self.free_names.pop(name, None)
        self.writes.append(Write(*self.indexes.change(name, None, deleted), [self.enter(name, deleted)]))

    def end_errand(self, series: Header) -> None:
        """The blocks of a deleted one go too, even those of segments that no leader has heard of."""
        name = self.errands.pop(series.id)
        if series.phase == "deleted":
            put, gone = dict[str, bytes](), [ScanKeys(series.id).everything.removesuffix("/")]
        else:
            put, gone = self.indexes.change(name, series, series, "archived")
        self.writes.append(Write(put, [f"{ERRANDS_PREFIX}{series.id}/", *gone]))

    def _errand(self, name: str, series: Header) -> dict[str, bytes]:
        self.errands[series.id] = name
        return {f"{ERRANDS_PREFIX}{series.id}/": name.encode()}

    def record_check(self, scan: Queued, check: RowCheck) -> None:
        if not scan.header.ended and scan.checks.take(check, scan.volume_settings):
            checks = msgspec.msgpack.encode(scan.checks.stored)
            self.writes.append(Write({ScanKeys(scan.id).checks: checks}, keeps=[scan]))

    def keep(self, entry: Entry, kept: bool) -> None:
        """As for a deletion, the scan need not be in memory, nor its manifest in reach."""
        is_behind = self.indexes.may_lack_records(before := self.header(entry.name)) and not before.ended
        if is_behind and not kept:
            raise unavailable("The ledger has been restored, so this scan is kept until `slicefarm rebuild` has run.")
        epoch = before.epoch if is_behind else self.service.epoch  # It also says that the scan awaits the rebuild.
        if scan := self.in_memory(before.id):
            self.change_header(scan, kept=kept, epoch=epoch)
        else:
            entry.header = replace(before, kept=kept, epoch=epoch)
            self.writes.append(Write(*self.indexes.change(entry.name, before, entry.header), [entry]))

    def change_header(self, scan: Stored, **fields: object) -> None:
        scan.header = replace(scan.header, **fields)
        self._save_header(scan, put={})

    def publish(self, scan: Scan, records: Mapping[int, Record]) -> None:
        """By row. None of them is published yet."""
        taken = scan.take_slices(records)
        home: Scan | Segment = scan
        if isinstance(scan, Volume):
            assert scan.home
            first, home = scan.placing.first_slice, scan.home
            taken = home.take_slices({first + row: record for row, record in taken.items()})
        home.unlisted_inputs[scan.number if isinstance(scan, Volume) else 0] = scan.inputs or ""
        last, run = None if home.unpublished else taken.popitem(), self.writes[-1].run if self.writes else None
        run = run if run and run.scan_id == home.id else None
        for row, record in taken.items():
            if not run or run.size_bytes > _RUN_BYTES:
                self.writes.append(Write({}, keeps=[home], run=(run := Run(home.id))))
            run.add(row, record)
        if last:
            (run := Run(home.id)).add(*last)
            self.change_phase(home, "complete", run)

    def save_records(self, scan: Stored, slots: Iterable[str]) -> None:
        """For a scan that is not compacted yet."""
        if self._loaded.get(scan.id) is scan:
            self._write_records(scan, slots)

    def _write_records(self, scan: Stored, slots: Iterable[str]) -> None:
        stored = RecordSet(scan.id)
        for place in slots:
            self.writes.append(Write(stored.values_of({place: scan.records[place]}), keeps=[scan]))

    def change_phase(self, scan: Stored, phase: Phase, run: Run | None = None) -> None:
        """A scan that turns active again queues behind all others, until its place has been judged."""
        if phase == "deleted":
            return self.delete(scan)
        last = max((other.header.order for other in self.open.values()), default=0) if phase == "active" else None
        order = scan.header.order if last is None else last + 1
        scan.header, scan.has_resumed = replace(scan.header, phase=phase, order=order), phase == "active"
        if scan.header.ended:
            self._count_end(scan)
        extent = {ScanKeys(scan.id).course: msgspec.msgpack.encode(scan.course)} if is_inner(scan.id) else {}
        return self._save_header(scan, extent, [ScanKeys(scan.id).open] if scan.header.ended else [], run)

    def _count_end(self, scan: Stored) -> None:
        if not is_inner(scan.id):
            scan.header = replace(scan.header, ended_s=self.service.now_s)
            self.accounts.add(scan.name, Used(written_bytes=round(scan.size_bytes)))

    def delete(self, entry: Entry | Stored, at: LedgerMoment | None = None, token: str | None = None) -> None:
        """The scan need not be in memory, nor its manifest in reach."""
        entry = entry if isinstance(entry, Entry) else self._entry_of[entry]
        before, scan_id = entry.header, entry.header.id
        entry.header = replace(before, phase="deleted", manifest=None, summary=None, deleted_at=at, token=token)
        put, gone = self.indexes.change(entry.name, before, entry.header)
        put |= self._errand(entry.name, before) if before.is_series else {}
        self.previewed.pop(scan_id, None)
        self.writes.append(Write(put, [*gone, ScanKeys(scan_id).everything, ScanKeys(scan_id).spare], [entry]))
        self._unfile(scan_id)
        if scan := self._loaded.pop(scan_id, None):
            scan.header = entry.header
            if not before.ended:
                self._count_end(scan)
        elif not (before.ended or is_inner(scan_id)):
            self.accounts.add(entry.name, Used(written_bytes=round(before.size_bytes - before.reserved_bytes)))

    def compact(self, scan: Stored) -> None:
        """For a scan that has ended, and whose records are all known. Its values are in the ledger afterwards."""
        if not scan.compacted and scan.header.phase != "deleted":
            values, replaced = compacted_values(scan), [RecordSet(scan.id).prefix]
            if sum(map(len, values.values())) > _MOST_COMPACTED_BYTES:  # Its records then go ahead, one by one.
                self._write_records(scan, scan.records)
                values[ScanKeys(scan.id).manifest], replaced = encode_manifest({}), []
            scan.header, scan.compacted = replace(scan.header, manifest=None), True
            self._save_header(scan, values, replaced)

    def keep_spare(self, scan: Stored, values: Mapping[str, bytes]) -> None:
        """Until the scan is deleted, for a backup that lacks its manifest. Larger values fit no transaction."""
        if scan.header.phase != "deleted" and sum(map(len, values.values())) <= _MOST_COMPACTED_BYTES:
            self.writes.append(Write({ScanKeys(scan.id).spare: msgspec.msgpack.encode(values)}))

    def recall(self, scan: Stored) -> None:
        """Brings a compacted scan's values back into the ledger. An audit then writes a new manifest."""
        scan.compacted = False
        self.compact(scan)

    def moved_out(self, scan: Stored, manifest: Record) -> None:
        """That blob is safe, and holds the scan's present `compacted_values`."""
        scan.header, scan.compacted = replace(scan.header, manifest=manifest, is_labelled=True), True
        self._save_header(scan, {}, [ScanKeys(scan.id).everything])

    def take_back(self, scan: Stored, manifest: Record) -> None:
        """An ended scan, as that blob has it. The ledger lacks it, or has only its beginning, from a backup."""
        number = known.header.number if (known := self.entry(scan.name)) else self._next_number()
        scan.header = replace(scan.header, order=number, number=number, epoch=UNKNOWN_EPOCH, ended_s=self.service.now_s)
        if superseded := self._loaded.get(scan.id):
            superseded.header = replace(superseded.header, phase="deleted")  # So nothing more of it is saved.
        self.free_names.pop(scan.name, None)
        self.writes.append(Write(FORMAT_MARK))
        self.moved_out(scan, manifest)

    def mark_archived(self, scan: Stored) -> None:
        for place, record in list(scan.records.items()):
            scan.remember(place, replace(record, holders=()))
        scan.header = replace(scan.header, archive="done")
        self.recall(scan)

    def record_loss(self, name: str, lost: Absent | None) -> None:
        key = f"{LOST_PREFIX}{name}/"  # Without the slash, deleting it would delete longer names too.
        if lost:
            self.lost[name] = lost
            self.writes.append(Write({key: msgspec.msgpack.encode(lost)}))
        else:
            del self.lost[name]
            self.writes.append(Write({}, [key]))

    def change_draining(self, node: str, draining: bool) -> None:
        (self.draining.add if draining else self.draining.discard)(node)
        if draining and node not in self.surely_draining:
            self._recent_drains.add(node)
            recent = self.indexes.feed_start, sorted(self._recent_drains)
            self.writes.append(Write({RECENT_DRAINS_KEY: msgspec.msgpack.encode(recent)}))
        self.sealed &= self.draining
        self._write_drains()

    def seal(self, store: str) -> None:
        self.sealed.add(store)
        self._write_drains()

    def _write_drains(self) -> None:
        names = {DRAINING_KEY: self.draining, SEALED_KEY: self.sealed}
        self.writes.append(Write({key: msgspec.msgpack.encode(sorted(each)) for key, each in names.items()}))

    def archive_claimed(self, identity: str) -> None:
        self.archive_identity = identity
        self.writes.append(Write({ARCHIVE_KEY: msgspec.msgpack.encode(identity)} | FORMAT_MARK))

    def mark_rebuilt(self) -> None:
        self.indexes.is_rebuilt = True
        self.writes.append(Write({REBUILT_KEY: msgspec.msgpack.encode(self.indexes.feed_start)} | FORMAT_MARK))

    def _save_header(
        self, scan: Stored, put: Mapping[str, bytes], delete_prefixes: Sequence[str] = (), run: Run | None = None
    ) -> None:
        if scan.header.phase == "deleted":
            return
        is_at_rest = scan.compacted or scan.header.phase == "stalled"
        summary = shortened(scan.status(listing_frames=False)) if is_at_rest else None
        if scan.compacted and not scan.header.contents:
            blobs = (blob_name(place, record.digest) for place, record in scan.records.items())
            scan.header = replace(scan.header, contents=contents_of(blobs))
        if _owes_gaps(scan):
            scan.header = replace(scan.header, gaps=pack_gaps(scan.missing_frames()))
        reserved_bytes = math.ceil(scan.unwritten_bytes) if scan.header.phase == "stalled" else 0
        scan.header = replace(
            scan.header, size_bytes=scan.size_bytes, reserved_bytes=reserved_bytes, format=FORMAT, summary=summary
        )
        before = known.header if (known := self.entry(scan.name)) else None
        entry = self._entry_of[scan] = self.enter(scan.name, scan.header)
        entry.header = scan.header
        indexed, gone = self.indexes.change(scan.name, before, scan.header)
        if scan.header.is_series and scan.header.archive and not (before and before.archive):
            indexed |= self._errand(scan.name, scan.header)
        self.writes.append(Write({**indexed, **put}, [*gone, *delete_prefixes], [scan], run))
        self._file(scan)

    def _unfile(self, scan_id: str) -> None:
        for scans in (self.open, self._open_scans, self.segments, self._idle):
            scans.pop(scan_id, None)

    def _file(self, scan: Stored) -> None:
        self._unfile(scan.id)
        self._loaded[scan.id] = scan
        if scan.header.phase != "active":
            self._idle[scan.id] = scan
        elif isinstance(scan, Scan):
            self.open[scan.id] = self._open_scans[scan.id] = scan
        elif isinstance(scan, Series):
            self.open[scan.id] = scan
        else:
            self.segments[scan.id] = scan
        records = sum(each.most_records for each in self._idle.values())
        while records > _IDLE_RECORDS_IN_MEMORY or len(self._idle) > _IDLE_SCANS_IN_MEMORY:
            records -= self._idle.popitem(last=False)[1].most_records

    def _next_number(self) -> int:
        self._last_order += 1
        return self._last_order


def _owes_gaps(scan: Stored) -> bool:
    """Its header lacks them, as those of 0.9.0 do."""
    has_some = scan.header.phase in ("cancelled", "failed") and not (scan.origin or is_inner(scan.id))
    return has_some and scan.compacted and scan.header.gaps is None and scan.knows_gaps
