"""Moving ended scans' values out of the ledger, by the usual rule: first the copies are safe, then the header says so.

It happens in the scan's turn to be audited, so that no audit of this leader's takes the new blob for an orphan.
"""

import random
import secrets

from slicefarm.blobs.client import Stores
from slicefarm.blobs.manifests import pack_manifest
from slicefarm.blobs.protocol import ArchiveRequest
from slicefarm.coordinator.core.catalog import compacted_values
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.term import Term
from slicefarm.model.config import one_a_machine
from slicefarm.model.errors import unavailable
from slicefarm.model.records import Record
from slicefarm.net.hedging import Hedger


class ManifestWriter:
    def __init__(self, term: Term, stores: Stores) -> None:
        self._term, self._farm, self._stores = term, term.farm, stores
        self._hedger = Hedger()

    async def move_out(self, scan: Scan) -> None:
        """Does nothing if the scan's values are out already, or must stay. After a 503 they are still in the ledger."""
        catalog, header = self._farm.catalog, scan.header
        if not catalog.may_move_out(scan):
            return
        manifest = await (self._write_to_stores(scan) if header.on_stores else self._write_to_archive(scan))
        if not catalog.may_move_out(scan):
            return
        if scan.header is not header or not catalog.draining.isdisjoint(manifest.holders):
            raise unavailable("The scan or its stores have changed meanwhile.")
        catalog.moved_out(scan, manifest)
        await self._term.settle()

    async def write_spare(self, scan: Scan) -> None:
        """For backups, while its values stay in the ledger. No header names it."""
        if scan.compacted and not scan.header.manifest and scan.header.phase != "deleted":
            await (self._write_to_stores(scan) if scan.header.on_stores else self._write_to_archive(scan))

    async def _write_to_stores(self, scan: Scan) -> Record:
        # An earlier leader may still be dropping the blob that it wrote for these values. So no name is used twice.
        digest, batch = pack_manifest(compacted_values(scan) | {"salt": secrets.token_bytes(8)})

        async def write(store: str) -> None:
            await self._stores.put_copy(store, scan.id, batch)

        staying = [store for store in self._term.running_tier() if store not in self._farm.catalog.draining]
        candidates = one_a_machine(self._hedger.best_first(staying), self._stores.nodes)
        return Record(digest, tuple(await self._hedger.ask(candidates, write, len(batch.body), need=2)))

    async def _write_to_archive(self, scan: Scan) -> Record:
        """It goes by way of one store's disk, which is erased afterwards."""
        if len(stores := one_a_machine(self._term.running_tier(), self._stores.nodes)) < 2:
            raise unavailable("No second machine can check the archive just now.")
        writer, checker = random.sample(stores, 2)
        digest, batch = pack_manifest(compacted_values(scan))
        request = ArchiveRequest(scan.id, list(batch.blobs))
        await self._stores.put_copy(writer, scan.id, batch)
        await self._stores.write_to_archive(writer, request)
        if set((await self._stores.check_archive(checker, request)).copies.values()) != {2}:
            raise unavailable(f"{checker} cannot find or copy the manifest that {writer} was to write.")
        return Record(digest, ())
