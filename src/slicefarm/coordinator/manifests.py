"""Moving ended scans' values out of the ledger, by the usual rule: first the copies are safe, then the header says so.

It happens in the scan's turn to be audited, so that no audit of this leader's takes the new blob for an orphan.

A backup may be taken as soon as a status says that the scan has ended. So a *first* manifest is written before that,
and before its first audit, which usually just names it. If the stores do not take it at once, the ledger keeps a copy.
A series gets its own only once all its segments have theirs.
"""

import asyncio
import contextlib
import contextvars
import logging
import secrets
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Protocol
from weakref import WeakSet

from msgspec.structs import replace

from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.client import Stores
from slicefarm.blobs.manifests import pack_manifest
from slicefarm.blobs.protocol import ArchiveRequest
from slicefarm.coordinator.core.farm import Farm
from slicefarm.coordinator.core.scan_values import compacted_values, description
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.series import GONE, SeriesShell
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.labels import Label
from slicefarm.model.placement import Offer, failure_domains, place
from slicefarm.model.record_set import encode_manifest
from slicefarm.model.records import ENDED_PREFIX, FORMAT, MANIFEST_SLOT, Header, Record, ScanKeys, blob_slot
from slicefarm.model.segments import outer_id
from slicefarm.net.complaints import Complaints
from slicefarm.net.hedging import Hedger

log = logging.getLogger(__name__)

_FIRST_WITHIN_S = 1.0
"""A status waits for it."""
_LONE_COPY_WITHIN_S = 5.0
_FEW_RECORDS = 3000
"""More are packed in a thread, one scan at a time, since many may end together."""
_FIRSTS_AT_ONCE = 8
_KEPT_IN_LEDGER = "The ledger keeps a copy of a scan's manifest, which could not be written in time"


class _Term(Protocol):
    farm: Farm
    series: SeriesShell

    async def scan(self, name: str) -> Stored: ...

    async def settle(self) -> None: ...

    async def look_for_frames(self, scan: Stored) -> None: ...

    def running_tier(self) -> list[str]: ...


@dataclass(frozen=True)
class Written:
    record: Record
    records: dict[str, Record]
    description: dict[str, bytes]
    tail_s: float | None
    """These three are what it holds."""

    def is_current(self, scan: Stored) -> bool:
        held = self.records, self.description, self.tail_s
        return scan.header.on_stores and held == (scan.records, description(scan), scan.header.tail_s)


class ManifestWriter:
    def __init__(self, term: _Term, stores: Stores) -> None:
        self._term, self._farm, self._stores = term, term.farm, stores
        self._packing = asyncio.Lock()
        self._hedger, self._complaints = Hedger(machine_of=lambda store: self._domain_of(store)), Complaints(log)
        self._domain_of: Callable[[str], str] = term.farm.fleet.members.machine_of
        self._firsts: dict[str, asyncio.Task[Written | Problem | None]] = {}
        """By the scan's id, until its first audit."""
        self._only_in_ledger: dict[str, str] = {}
        """Their names, by id."""
        self._on_stores = WeakSet[Stored]()
        """This leader has written a manifest of them."""

    def is_only_in_ledger(self, scan: Stored) -> bool:
        """The stores did not take its first manifest, nor any since."""
        return scan.id in self._only_in_ledger and scan.header.on_stores

    async def write_sidecar(self, scan: Stored, batch: BlobBatch) -> None:
        """On two machines, or else on one, which an audit copies it from. Raises a 503 if no store takes it."""
        await self._term.settle()  # No store may tell of what the ledger will not have.
        try:
            holders = await self._put(scan, batch, 2, _FIRST_WITHIN_S)
        except (Problem, TimeoutError):
            try:
                holders = await self._put(scan, batch, 1, _LONE_COPY_WITHIN_S)
            except TimeoutError:
                raise unavailable("No store takes a write just now.") from None
        self._farm.fleet.note_writes(scan.id, holders)
        if len(holders) < 2 or scan.header.phase != "active":
            self._farm.audits.add(scan.id)

    def owes_first(self, scan: Stored) -> bool:
        """Whether it is too early to say that the scan has ended."""
        first = self._firsts.get(scan.id)
        return (
            scan.header.ended and scan.header.phase != "deleted" and not scan.compacted and not (first and first.done())
        )

    def begin_first(self, scan: Stored) -> None:
        if self.owes_first(scan) and scan.id not in self._firsts:
            self._firsts[scan.id] = asyncio.create_task(self._write_first(scan), context=contextvars.Context())

    async def require_first(self, scan: Stored) -> None:
        """Afterwards all records of an ended scan are known, and a backup can restore them. Or it raises a 503."""
        self.begin_first(scan)
        if (first := self._firsts.get(scan.id)) and isinstance(failure := await asyncio.shield(first), Problem):
            raise Problem(failure.status, failure.code, failure.detail, failure.extra)

    async def require_on_stores(self, scan: Stored) -> None:
        """Before an answer that no rebuilt ledger may undo. Raises a 503 unless a store has the scan's manifest."""
        await self.require_first(scan)
        for scan_id, name in list(self._only_in_ledger.items()):
            if scan_id != scan.id and outer_id(scan_id) == scan.id:
                await self.require_on_stores(await self._term.scan(name))
        if scan.header.on_stores and not (scan.header.manifest or scan in self._on_stores):
            await self.write_sidecar(scan, (await self._pack(scan, scan.records.copy(), description(scan)))[1])
            self._on_stores.add(scan)

    async def require_firsts(self, headers: Mapping[str, Header]) -> None:
        """The same for those of these, by name, that have ended. One that cannot be loaded holds up no other."""

        async def require(name: str) -> None:
            try:
                await self.require_first(await self._term.scan(name))
            except Problem as problem:
                if problem.code not in GONE:
                    raise

        owing = [name for name, it in headers.items() if it.ended and it.phase != "deleted" and not it.summary]
        for start in range(0, len(owing), _FIRSTS_AT_ONCE):
            await asyncio.gather(*map(require, owing[start : start + _FIRSTS_AT_ONCE]))

    def take_first(self, scan_id: str, found: Record | None = None) -> Written | None:
        """Forgets it. Returns it if an audit has `found` it just as it was written."""
        first = self._firsts.pop(scan_id, None)
        if not (found and first and first.done() and isinstance(written := first.result(), Written)):
            return None
        return (
            written if (found.digest, {*found.holders}) == (written.record.digest, {*written.record.holders}) else None
        )

    def name_if_current(self, scan: Stored, first: Written) -> None:
        """The scan's values then leave the ledger without being compacted in it first, which is a large write."""
        catalog, header = self._farm.catalog, scan.header
        must_stay = scan.compacted or header.archive or catalog.users_of(scan)
        if not must_stay and first.is_current(scan):
            self._name(scan, header, first.record)

    async def _write_first(self, scan: Stored) -> Written | Problem | None:
        """A failure is returned, since nobody may be left to hear of it."""
        try:
            await self._term.settle()  # After that no store can add a frame.
            await self._term.look_for_frames(scan)
            if scan.header.is_series:
                await self.require_firsts(await self._term.series.segments_under(ENDED_PREFIX, scan))
        except Exception as error:
            self._firsts.pop(scan.id, None)
            return error if isinstance(error, Problem) else unavailable(f"Its frames cannot be counted: {error!r:.300}")
        if scan.header.manifest or not scan.header.on_stores or scan.header.format < FORMAT:
            return None  # It ended long ago.
        with self._complaints.noting(_KEPT_IN_LEDGER, Exception):
            return await self._write_to_stores(scan, _FIRST_WITHIN_S)
        self._only_in_ledger[scan.id] = scan.name
        with self._complaints.noting("Cannot keep a copy of a scan's manifest", Exception):
            self._farm.upkeep.manifest_spared(scan, compacted_values(scan))
        return None

    async def write_for_archive(self, scan: Stored) -> None:
        """The one that it will have once it counts as archived. A backup of the archive may be taken from then on."""
        values = compacted_values(scan, {slot: replace(record, holders=()) for slot, record in scan.records.items()})
        with self._complaints.noting(_KEPT_IN_LEDGER):  # Archiving must work on full stores.
            await self._write_to_archive(scan, values)
            return
        self._farm.upkeep.manifest_spared(scan, values)

    async def move_out(self, scan: Stored, first: Written | None = None) -> None:
        """Does nothing if the scan's values are out already, or must stay. After a 503 they are still in the ledger."""
        catalog, header = self._farm.catalog, scan.header
        if not catalog.may_move_out(scan):
            return
        manifest = first.record if first and first.is_current(scan) else await self._write(scan)
        if not catalog.may_move_out(scan):
            return
        if not self._name(scan, header, manifest):
            raise unavailable("The scan or its stores have changed meanwhile.")
        await self._term.settle()

    async def write_spare(self, scan: Stored) -> None:
        """For backups, while its values stay in the ledger. No header names it."""
        if scan.compacted and not scan.header.manifest and scan.header.phase != "deleted":
            with self._complaints.noting("A scan has its manifest only in the ledger for now"):
                await self._write(scan)

    async def relabel(self, scan: Stored) -> bool:
        """Replaces a manifest that lacks its label, as in earlier releases, or its tail. Returns whether it did."""
        if (header := scan.header).is_labelled or not header.manifest:
            return False
        with self._complaints.noting("A scan keeps the manifest of an earlier release for now"):
            manifest = await self._write(scan)
            return scan.compacted and self._name(scan, header, manifest)
        return False

    def _name(self, scan: Stored, written_for: Header, manifest: Record) -> bool:
        """The one way in which a header comes to name a manifest. Returns whether it does."""
        if is_good := scan.header is written_for and self._farm.catalog.draining.isdisjoint(manifest.holders):
            self._farm.upkeep.manifest_written(scan, manifest)
        return is_good

    def _label(self, scan: Stored) -> dict[str, bytes]:
        return Label(scan.name, scan.header, self._stores.archive_identity).as_values()

    async def _write(self, scan: Stored) -> Record:
        if scan.header.on_stores:
            return (await self._write_to_stores(scan)).record
        return await self._write_to_archive(scan, compacted_values(scan))

    async def _pack(
        self, scan: Stored, records: dict[str, Record], described: dict[str, bytes]
    ) -> tuple[str, BlobBatch]:
        # An earlier leader may still be dropping the blob that it wrote for these values. So no name is used twice.
        label, salt = self._label(scan), secrets.token_bytes(8)

        def pack() -> tuple[str, BlobBatch]:
            return pack_manifest(
                described | label | {ScanKeys(scan.id).manifest: encode_manifest(records), "salt": salt}
            )

        if len(records) <= _FEW_RECORDS:
            return pack()
        async with self._packing:
            return await asyncio.to_thread(pack)

    async def _write_to_stores(self, scan: Stored, within_s: float | None = None) -> Written:
        records, described, tail_s = scan.records.copy(), description(scan), scan.header.tail_s
        digest, batch = await self._pack(scan, records, described)
        holders = await self._put(scan, batch, 2, within_s)
        if self._farm.fleet.members.copies(ended=True) == 3 and not within_s:
            with contextlib.suppress(Problem):  # An audit sees to it.
                holders += await self._put(scan, batch, 1, beside=holders)
        self._farm.fleet.note_writes(scan.id, holders)
        self._only_in_ledger.pop(scan.id, None)
        self._on_stores.add(scan)
        return Written(Record(digest, tuple(holders)), records, described, tail_s)

    async def _put(
        self, scan: Stored, batch: BlobBatch, copies: int, within_s: float | None = None, beside: Sequence[str] = ()
    ) -> list[str]:
        async def write(store: str) -> None:
            await self._stores.put_copy(store, scan.id, batch)

        staying = [store for store in self._term.running_tier() if store not in self._farm.catalog.draining]
        able = [store for store in staying if not self._hedger.suspects(store)]
        candidates, self._domain_of = self._hedger.best_first(staying), failure_domains(self._farm.fleet.members, able)
        members, others = self._farm.fleet.members, self._farm.fleet.unlikely_to_hold(scan.id)
        candidates.sort(key=lambda it: (self._hedger.suspects(it), it not in scan.manifest_holders, it in others))
        candidates = [store for store in candidates if members.machines([store, *beside]) > len(beside)]
        async with asyncio.timeout(within_s):
            return [*await self._hedger.ask(candidates, write, batch.size_bytes, need=copies)]

    async def _write_to_archive(self, scan: Stored, values: Mapping[str, bytes]) -> Record:
        """It goes by way of any store whose disk takes it, and is erased there afterwards."""
        stores, members = self._hedger.best_first(self._term.running_tier()), self._farm.fleet.members
        if members.machines(stores) < 2:
            raise unavailable("No second machine can check the archive just now.")
        # An earlier write may have been cut short between its two copies, and this one may get another name.
        listed = await self._stores.list_archived_blobs(stores[0], scan.id)
        if earlier := sorted(blob for blob in listed if blob_slot(blob) == MANIFEST_SLOT):
            await self._stores.check_archive(stores[0], ArchiveRequest(scan.id, earlier))
        digest, batch = pack_manifest({**values, **self._label(scan)})
        request = ArchiveRequest(scan.id, list(batch.blobs))
        (writer,) = await self._hedger.ask(stores, lambda s: self._stores.put_copy(s, scan.id, batch), batch.size_bytes)
        (checker,) = place(members, 1, map(Offer, self._hedger.best_first(stores)), beside=[writer])
        await self._stores.write_to_archive(writer, request)
        if set((await self._stores.check_archive(checker, request)).copies.values()) != {2}:
            raise unavailable(f"{checker} cannot find or copy the manifest that {writer} was to write.")
        return Record(digest, ())
