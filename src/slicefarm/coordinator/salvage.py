"""What can still be had of a scan whose manifest is missing.

An ended scan's digests never change, so any earlier manifest of it will do, such as one from a backup. With none at all
its recipe is lost, but each blob's name still tells its slot and its digest, and the header can prove those names.
"""

import contextlib
import time
from collections import defaultdict

from slicefarm.blobs.client import Stores
from slicefarm.blobs.manifests import ManifestReader
from slicefarm.blobs.protocol import Listing
from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.model.errors import Problem
from slicefarm.model.records import MANIFEST_SLOT, Header, Record, blob_slot, contents_of

_FRESH_S = 1.0


class Salvage:
    def __init__(self, fleet: Fleet, stores: Stores) -> None:
        self._stores, self._broadcast = stores, Broadcast(fleet)
        self._latest: dict[str, tuple[float, dict[str, Listing]]] = {}

    async def listings(self, header: Header) -> dict[str, Listing]:
        """Readers come for every slice in turn, so the answer is kept for a moment."""
        self._latest = {each: kept for each, kept in self._latest.items() if time.monotonic() < kept[0]}
        if kept := self._latest.get(header.id):
            return kept[1]
        listings, _ = await self._broadcast.ask("list a scan", lambda store: self._stores.list_blobs(store, header.id))
        self._latest[header.id] = time.monotonic() + _FRESH_S, listings
        return listings

    async def other_manifest(self, header: Header) -> dict[str, bytes] | None:
        for store, listing in (await self.listings(header)).items():
            for blob in (blob for blob in listing.sound if blob_slot(blob) == MANIFEST_SLOT):
                with contextlib.suppress(Problem):
                    return await ManifestReader(self._stores).read(header.id, _record(blob, [store]), [store])
        return None

    async def records(self, header: Header, reader: str) -> dict[str, Record]:
        """Of each kind whose blobs are exactly those that the header vouches for. A store may also have contested ones.

        `reader` is a store that reaches the archive.
        """
        holders, damaged = defaultdict[str, list[str]](list), set[str]()
        if header.in_archive:
            with contextlib.suppress(Problem):
                holders |= {blob: [] for blob in await self._stores.list_archived_blobs(reader, header.id)}
        else:
            for store, listing in (await self.listings(header)).items():
                damaged |= listing.damaged
                for blob in listing.sound:
                    holders[blob].append(store)
        proven = dict(contents_of(holders.keys() | damaged).items() & header.contents.items())
        return {blob_slot(blob): _record(blob, on) for blob, on in holders.items() if blob.partition(".")[0] in proven}


def _record(blob: str, holders: list[str]) -> Record:
    return Record(blob.rpartition(".")[2], tuple(holders))
