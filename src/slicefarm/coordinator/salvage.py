"""What can still be had of a scan whose manifest is missing.

An ended scan's digests never change, so any earlier manifest of it will do, such as one from a backup. With none at all
its recipe is lost, but each blob's name still tells its slot and its digest, and the header can prove those names.
"""

import asyncio
import contextlib
import random
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping
from itertools import starmap

import msgspec
from msgspec.structs import replace

from slicefarm.blobs.client import Stores
from slicefarm.blobs.manifests import MANIFEST_MISSING, ManifestReader
from slicefarm.blobs.protocol import ArchiveRequest, Listing
from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.scan_values import UNLOADABLE, build_scan
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.archiving import how_far
from slicefarm.ledger.client import Ledger
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.labels import Label
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import MANIFEST_SLOT, Header, Record, ScanKeys, blob_name, blob_slot, contents_of

WENT_FURTHER = "The ledger is from a backup, and knows only a scan's beginning. Run 'slicefarm rebuild'"
_FRESH_S = 1.0
_ARCHIVE_TIMEOUT_S, _ARCHIVE_REST_S = 4.0, 5.0


class Salvage:
    def __init__(self, fleet: Fleet, stores: Stores, ledger: Ledger) -> None:
        self._fleet, self._stores, self._ledger, self._broadcast = fleet, stores, ledger, Broadcast(fleet)
        self._ask_archive_at = 0.0
        self._latest: dict[str, tuple[float, dict[str, Listing]]] = {}

    async def listings(self, header: Header) -> dict[str, Listing]:
        """Readers come for every slice in turn, so the answer is kept for a moment."""
        self._latest = {each: kept for each, kept in self._latest.items() if time.monotonic() < kept[0]}
        if kept := self._latest.get(header.id):
            return kept[1]
        listings, _ = await self._broadcast.list_scan(self._stores, header.id)
        self._latest[header.id] = time.monotonic() + _FRESH_S, listings
        return listings

    async def archived(self, header: Header) -> set[str] | None:
        """Its files there, whatever its header says, which may be from a backup. None if the archive cannot be read."""
        if time.monotonic() < self._ask_archive_at:
            return None
        try:
            async with asyncio.timeout(_ARCHIVE_TIMEOUT_S):
                for store in self._tier():
                    try:
                        return await self._stores.find_in_archive(store, header.id)
                    except Problem as problem:
                        if problem.status == 404:  # The cluster has no archive.
                            return set()
        except TimeoutError:
            self._ask_archive_at = time.monotonic() + _ARCHIVE_REST_S
        return None

    async def other_manifest(self, header: Header) -> dict[str, bytes] | None:
        """One of another history, from before a restore, could make orphans of the scan's blobs."""
        for store, listing in (await self.listings(header)).items():
            if values := await self._any_manifest(header, listing.sound, [store], [store]):
                return values
        if values := await self._any_manifest(header, await self.archived(header) or set(), [], self._tier()):
            return values
        for spare in (await self._ledger.transact(read=[ScanKeys(header.id).spare])).values.values():
            if await _is_of(header, values := msgspec.msgpack.decode(spare, type=dict[str, bytes])):
                return values
        return None

    async def archived_manifest(self, header: Header, archived: set[str]) -> dict[str, bytes] | None:
        """It may list more than the header knows."""
        return await self._any_manifest(replace(header, contents={}), archived, [], self._tier())

    async def went_further(self, scan: Stored, listings: Mapping[str, Listing], archived: Iterable[str] = ()) -> bool:
        """Whether the ledger is from a backup, and a rebuild would bring back more of this scan."""
        for manifest in manifests_among(listings, archived):
            found = None if is_named(manifest, scan.header) else await self.labelled(scan.id, manifest)
            if found and how_far(found[1]) > how_far(scan):
                return True
        return False

    async def labelled(self, scan_id: str, manifest: Record) -> tuple[Label, Stored] | None:
        """The scan as that manifest alone describes it. None if it is damaged, or of an earlier release."""
        try:
            if (values := await self._unless_damaged(scan_id, manifest)) and (label := Label.found_in(values)):
                header = replace(label.header, archive=None if manifest.holders else "done")
                return label, await asyncio.to_thread(build_scan, label.name, header, values)
        except Problem as problem:
            if problem.code != UNLOADABLE:
                raise
        return None

    async def archive_may_have_manifest(self, header: Header) -> bool:
        with contextlib.suppress(Problem):
            if (archived := await self.archived(header)) is not None:
                found = [await self._unless_damaged(header.id, it) for it in manifests_among({}, archived)]
                return any([await _is_of(header, values) for values in found if values])
        return True

    async def _unless_damaged(self, scan_id: str, manifest: Record) -> dict[str, bytes] | None:
        """A store that cannot read the archive also says that it has no copy. Only a check tells that from damage."""
        readers = list(manifest.holders) or self._tier()
        try:
            return await ManifestReader(self._stores).read(scan_id, manifest, readers)
        except Problem as problem:
            if problem.code != MANIFEST_MISSING:
                raise
        if not manifest.holders:
            asked = ArchiveRequest(scan_id, [blob_name(MANIFEST_SLOT, manifest.digest)])
            if (check := await self._stores.check_archive(readers[0], asked)).forbidden or any(check.copies.values()):
                raise unavailable(min(check.forbidden.values(), default="The archive could not be read for a moment."))
        return None

    async def _any_manifest(
        self, header: Header, blobs: set[str], holders: list[str], readers: list[str]
    ) -> dict[str, bytes] | None:
        for blob in (blob for blob in blobs if blob_slot(blob) == MANIFEST_SLOT):
            with contextlib.suppress(Problem):
                values = await ManifestReader(self._stores).read(header.id, _record(blob, holders), readers)
                if await _is_of(header, values):
                    return values
        return None

    def _tier(self) -> list[str]:
        names = self._fleet.running_tier()
        return random.sample(names, len(names))

    async def records(self, header: Header, reader: str) -> dict[str, Record]:
        """Of each kind whose blobs are exactly those that the header vouches for. A store may also have contested ones.

        `reader` is a store that reaches the archive.
        """
        holders, damaged = defaultdict[str, list[str]](list), set[str]()
        if header.in_archive:
            with contextlib.suppress(Problem):
                holders |= {blob: [] for blob in await self._stores.find_in_archive(reader, header.id)}
        else:
            for store, listing in (await self.listings(header)).items():
                damaged |= listing.damaged
                for blob in listing.sound:
                    holders[blob].append(store)
        proven = dict(contents_of(holders.keys() | damaged).items() & header.contents.items())
        return {blob_slot(blob): _record(blob, on) for blob, on in holders.items() if blob.partition(".")[0] in proven}


def manifests_among(listings: Mapping[str, Listing], archived: Iterable[str]) -> list[Record]:
    """Those in the archive come first."""
    holders, prefix = defaultdict[str, list[str]](list), blob_name(MANIFEST_SLOT, "")
    for store, listing in listings.items():
        for blob in (blob for blob in listing.sound if blob.startswith(prefix)):
            holders[blob].append(store)
    return [_record(blob, []) for blob in archived if blob.startswith(prefix)] + [*starmap(_record, holders.items())]


def is_named(manifest: Record, header: Header) -> bool:
    return bool(header.manifest and header.manifest.digest == manifest.digest)


async def _is_of(header: Header, values: dict[str, bytes]) -> bool:
    return not header.contents or header.contents == await asyncio.to_thread(_contents_in, header.id, values)


def _contents_in(scan_id: str, values: dict[str, bytes]) -> dict[str, str]:
    return contents_of(blob_name(slot, record.digest) for slot, record in RecordSet(scan_id).records_in(values).items())


def _record(blob: str, holders: list[str]) -> Record:
    return Record(blob.rpartition(".")[2], tuple(holders))
