"""Saving a frame: sync two copies, then write its record if there is none. The coordinator plays no part."""

from collections import OrderedDict

import msgspec
from aiohttp import web

from slicefarm.blobs.client import Stores
from slicefarm.blobs.format import Bytes, pack_frame
from slicefarm.blobs.manifests import ManifestReader
from slicefarm.blobs.parcels import Parcel
from slicefarm.ledger.client import Ledger
from slicefarm.model.errors import Problem, deleted_scan, invalid, unknown_scan
from slicefarm.model.records import HEADERS_PREFIX, OPEN, Header, Record, ScanKeys, blob_name, digest_of
from slicefarm.model.scan import BLOCK_ROWS, PIXEL_BYTES, ScanSettings
from slicefarm.net.server import SCAN_PATH, json_response, parse, read_body, requested_scan
from slicefarm.store.allowance import Allowance
from slicefarm.store.copies import CopyWriter
from slicefarm.store.heartbeat import Outbox
from slicefarm.store.threads import Threads

_REMEMBERED_SCANS = 256
_TINY_BYTES, _TINY_BLOCKS = 1 << 16, 16
"""Such a frame is packed sooner than it is handed to a thread."""


class Ingest:
    def __init__(self, ledger: Ledger, writer: CopyWriter, packers: Threads, outbox: Outbox, stores: Stores) -> None:
        self._manifests = ManifestReader(stores)
        self._ledger, self._writer, self._packers, self._outbox = ledger, writer, packers, outbox
        self._allowance = Allowance()
        self._scans: OrderedDict[str, tuple[Header, ScanSettings]] = OrderedDict()

    def routes(self) -> list[web.RouteDef]:
        return [web.put(SCAN_PATH + "/{kind}/{index}", self._put_frame)]

    async def _put_frame(self, request: web.Request) -> web.Response:
        name = requested_scan(request)
        try:
            return await self._save(request, name)
        except Problem as problem:
            if problem.status == 422:  # That went by remembered settings, and a deleted scan answers only 410.
                await self._look_up(name)
            raise

    async def _save(self, request: web.Request, name: str) -> web.Response:
        header, settings = self._scans.get(name) or await self._look_up(name)
        if header.rerun_of:
            raise invalid(f"{name!r} is a re-run, and takes no frames.")
        index = parse(request.match_info["index"], int, "The frame's index")
        frame_slot = settings.frame_slot(request.match_info["kind"], index)
        with self._allowance.holding(f"group {request.match_info['group']!r}", settings.frame_bytes):
            pixels = await read_body(request, settings.frame_bytes, exactly=True)
            digest, holders = digest_of(pixels), tuple[str, ...]()
            if not header.ended:
                holders = await self._write(header.id, blob_name(frame_slot, digest), pixels, settings)
            del pixels  # The ledger may be slow too.
        first, created = await self._commit(name, header.id, frame_slot, Record(digest, holders))
        if first is None:
            first = ScanKeys(header.id).records_in((await self._read(name, frame_slot))[1]).get(frame_slot)
        if first is None:
            raise Problem(409, "cancelled", f"Scan {name!r} was cancelled, and takes no more frames.")
        if first.digest != digest:
            raise Problem(409, "conflict", f"Other pixels are already saved as {frame_slot} of {name!r}.")
        return json_response({"digest": digest}, 201 if created else 200)

    async def _write(self, scan_id: str, blob: str, pixels: Bytes, settings: ScanSettings) -> tuple[str, ...]:
        if len(pixels) <= _TINY_BYTES and settings.blocks <= _TINY_BLOCKS:
            return await self._writer.shared_writes.submit((scan_id, blob, _pack(blob, pixels, settings)))
        packed = await self._packers.run(lambda: _pack(blob, pixels, settings))
        return await self._writer.write_two(scan_id, Parcel.of({blob: packed}))

    async def _commit(self, name: str, scan_id: str, frame_slot: str, record: Record) -> tuple[Record | None, bool]:
        """Returns the slot's lasting record, unless it has none or was folded, and whether this call wrote it."""
        keys = ScanKeys(scan_id)
        key = keys.records + frame_slot
        outcome = await self._ledger.transact(
            expect={keys.open: OPEN, key: None},
            put={key: msgspec.msgpack.encode(record)},
            read=[key, keys.open],
        )
        first = keys.records_in(outcome.values).get(frame_slot)
        if keys.open not in outcome.values:
            self._scans.pop(name, None)
        elif first:
            self._outbox.frame_saved(scan_id, frame_slot, first)
        return first, outcome.succeeded

    async def _look_up(self, name: str) -> tuple[Header, ScanSettings]:
        header, values = await self._read(name)
        scan = header, msgspec.msgpack.decode(values[ScanKeys(header.id).settings], type=ScanSettings)
        if not header.ended:
            self._scans[name] = scan
            if len(self._scans) > _REMEMBERED_SCANS:
                self._scans.popitem(last=False)
        return scan

    async def _read(self, name: str, frame_slot: str | None = None) -> tuple[Header, dict[str, bytes]]:
        """The scan's header, and values that include its settings and any record of that slot."""
        key = HEADERS_PREFIX + name
        if not (found := (await self._ledger.transact(read=[key])).values):
            raise unknown_scan(name)
        keys = ScanKeys(msgspec.msgpack.decode(found[key], type=Header).id)
        records = [keys.manifest, keys.records + frame_slot] if frame_slot else []
        found = (await self._ledger.transact(read=[key, keys.settings, *records])).values
        if (header := msgspec.msgpack.decode(found[key], type=Header)).phase == "deleted":
            raise deleted_scan(name)
        return header, await self._manifests.read(header.id, header.manifest) if header.manifest else found


def _pack(blob: str, pixels: Bytes, settings: ScanSettings) -> bytes:
    return pack_frame(blob, pixels, BLOCK_ROWS * settings.row_bytes, PIXEL_BYTES[settings.dtype])
