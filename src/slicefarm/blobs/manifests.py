"""An ended scan's ledger values as one blob: its settings, its recipe and the digest and holders of every record."""

import random
import zlib
from collections.abc import Mapping

import msgspec

from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.client import Stores
from slicefarm.blobs.format import DamagedError, in_memory, pack_blocks, read_index, unpack
from slicefarm.blobs.protocol import BlobRequest
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.records import MANIFEST_SLOT, Record, blob_name, digest_of
from slicefarm.net.hedging import Hedger

MANIFEST_MISSING = "manifest_missing"
_USUAL_BYTES = 100_000


def pack_manifest(values: Mapping[str, bytes], slot: str = MANIFEST_SLOT) -> tuple[str, BlobBatch]:
    """Its digest, and the blob."""
    payload = zlib.compress(msgspec.msgpack.encode(values), 1)
    name = blob_name(slot, digest := digest_of(payload))
    return digest, BlobBatch.of({name: pack_blocks(name, payload, len(payload), 1)})


class ManifestReader:
    def __init__(self, stores: Stores) -> None:
        self._stores = stores
        self._from_disks, self._from_archive = Hedger(), Hedger()

    async def read(
        self, scan_id: str, manifest: Record, running: list[str] | None = None, slot: str = MANIFEST_SLOT
    ) -> dict[str, bytes]:
        """Raises a 503, whose code is `MANIFEST_MISSING` if every store that is `running` says that it has no copy."""
        stores, lacking = self._stores.members.in_zone("tier") if running is None else running, set[str]()
        name = blob_name(slot, manifest.digest)
        hedger = self._from_disks if manifest.holders else self._from_archive

        async def read_from(store: str) -> dict[str, bytes]:
            if blob := await self._stores.read_manifest(store, BlobRequest(scan_id, name), _USUAL_BYTES):
                return _unpacked(name, blob)
            lacking.add(store)
            raise unavailable(f"{store} has no sound copy.")

        # Repair may have made a copy that the header does not know of yet, so the others are asked last.
        order = sorted(stores, key=lambda s: (s not in manifest.holders, hedger.suspects(s), random.random()))
        try:
            return next(iter((await hedger.ask(order, read_from, _USUAL_BYTES)).values()))
        except Problem as problem:
            missing = bool(stores) and lacking == set(stores)
            place = f"on {' and '.join(manifest.holders)}" if manifest.holders else "in the archive"
            cause = "it is missing or damaged" if missing else problem.detail.rstrip(".")
            if missing and (silent := [store for store in manifest.holders if store not in stores]):
                cause = f"there is no answer from {' or '.join(silent)}"
            remedy = "Bring back one of those stores" if manifest.holders else "Check archive_dir"
            detail = f"The scan's manifest {place} cannot be read ({cause}). {remedy}."
            raise Problem(503, MANIFEST_MISSING if missing else problem.code, detail) from None


def _unpacked(name: str, blob: bytes) -> dict[str, bytes]:
    try:
        payload = b"".join(unpack(name, in_memory(blob), read_index(name, in_memory(blob))))
    except DamagedError as error:
        raise unavailable(f"Damaged on the way: {error}.") from error
    return msgspec.msgpack.decode(zlib.decompress(payload), type=dict[str, bytes])
