"""Taking a frame from a detector. The coordinator plays no part."""

import asyncio
import time
from collections import OrderedDict
from typing import NamedTuple

import msgspec
from aiohttp import web

from slicefarm.blobs.bands import pack_frame, row_shape
from slicefarm.blobs.client import Stores
from slicefarm.blobs.format import Bytes
from slicefarm.blobs.manifests import ManifestReader
from slicefarm.ledger.client import Ledger
from slicefarm.model.errors import Problem, deleted_scan, invalid, unknown_scan
from slicefarm.model.records import HEADERS_PREFIX, Header, ScanKeys, blob_name, digest_of
from slicefarm.model.scan import ScanSettings
from slicefarm.net.server import SCAN_PATH, json_response, parse, requested_scan
from slicefarm.store.allowance import USUAL_RATIO, Allowance
from slicefarm.store.bodies import read_pixels
from slicefarm.store.gate import Gate
from slicefarm.store.saving import Frame, Saved, Saver
from slicefarm.store.tally import Tally
from slicefarm.store.threads import Threads
from slicefarm.store.urgency import Pace, Urgency

_REMEMBERED_SCANS = 256
_TINY_BYTES = 1 << 18
"""Such a frame is packed sooner than it is handed to a thread."""
_LATER_SCANS_RATIO = 0.5
"""Their waiting frames must leave memory for the first scan's."""
_PATIENCE_S = 1.0
"""A frame that has waited this long is refused, before its sender would give up and send it to a second store."""


class _Scan(NamedTuple):
    header: Header
    settings: ScanSettings
    pace: Pace


class Ingest:
    def __init__(
        self, ledger: Ledger, saver: Saver, gate: Gate, urgency: Urgency, tally: Tally, packers: Threads, stores: Stores
    ) -> None:
        self._manifests = ManifestReader(stores)
        self._ledger, self._saver, self._gate, self._urgency, self._packers = ledger, saver, gate, urgency, packers
        self._allowance, self._tally = Allowance(), tally
        self._scans: OrderedDict[str, _Scan] = OrderedDict()
        self._meetings: dict[str, asyncio.Task[_Scan | Problem]] = {}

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
        header, settings, pace = self._scans.get(name) or await self._meet(name)
        if header.rerun_of:
            raise invalid(f"{name!r} is a re-run, and takes no frames.")
        index = parse(request.match_info["index"], int, "The frame's index")
        frame_slot = settings.frame_slot(request.match_info["kind"], index)
        due_s = pace.due_s(index, time.monotonic())
        ratio = USUAL_RATIO if self._gate.is_first(header.id, due_s) else _LATER_SCANS_RATIO
        with self._allowance.holding(f"group {request.match_info['group']!r}", settings.frame_bytes, ratio):
            pixels = await read_pixels(request, settings, self._packers)
            # Also a frame that has its record is written again, since its copies may be lost. Audits drop a surplus.
            digest, saving = await self._send_off(header.id, frame_slot, pixels, settings, due_s)
            del pixels  # The disks and the ledger may be slow.
        saved = await asyncio.shield(saving)
        if isinstance(saved, Problem):
            raise Problem(saved.status, saved.code, saved.detail)
        first, created, scan_is_open = saved
        if not scan_is_open:
            self._scans.pop(name, None)
        if first is None:
            first = ScanKeys(header.id).records_in((await self._read(name, frame_slot))[1]).get(frame_slot)
        if first is None:
            raise Problem(409, "cancelled", f"Scan {name!r} was cancelled, and takes no more frames.")
        if first.digest != digest:
            raise Problem(409, "conflict", f"Other pixels are already saved as {frame_slot} of {name!r}.")
        return json_response({"digest": digest}, 201 if created else 200)

    async def _send_off(
        self, scan_id: str, frame_slot: str, pixels: Bytes, settings: ScanSettings, due_s: float
    ) -> tuple[str, asyncio.Future[Saved | Problem]]:
        """Waits for the frame's turn. Returns its digest, and what will come of it."""

        def packed() -> Frame:
            digest = digest_of(pixels)
            return Frame(frame_slot, digest, _pack(blob_name(frame_slot, digest), pixels, settings))

        turn = await self._gate.enter(scan_id, len(pixels), due_s, _PATIENCE_S)
        try:
            frame = packed() if len(pixels) <= _TINY_BYTES else await self._packers.run(packed)
        except BaseException:
            self._gate.leave(turn)
            raise
        self._tally.frames += 1
        self._tally.frame_bytes += len(pixels)
        saving = self._saver.save(scan_id, frame)
        saving.add_done_callback(lambda _: self._gate.leave(turn))
        return frame.digest, saving

    async def _meet(self, name: str) -> _Scan:
        """A scan's first frames come in hundreds, and share one look at its settings.

        That look may have begun before the scan was opened, so each frame that it fails has one of its own.
        """

        async def meet() -> _Scan | Problem:
            try:
                return await self._look_up(name)
            except Problem as problem:
                return problem
            finally:
                del self._meetings[name]

        if is_own := name not in self._meetings:
            self._meetings[name] = asyncio.create_task(meet())
        if isinstance(met := await asyncio.shield(self._meetings[name]), _Scan):
            return met
        if is_own or met.status == 503:
            raise Problem(met.status, met.code, met.detail)
        return await self._look_up(name)

    async def _look_up(self, name: str) -> _Scan:
        header, values = await self._read(name)
        settings = msgspec.msgpack.decode(values[ScanKeys(header.id).settings], type=ScanSettings)
        scan = self._scans.get(name) or _Scan(header, settings, Pace(settings))
        self._urgency.meet(header.id, header.order)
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
        try:
            return header, await self._manifests.read(header.id, header.manifest) if header.manifest else found
        except Problem:
            if (await self._ledger.transact(read=[key])).values[key] == found[key]:
                raise
        return await self._read(name, frame_slot)  # It was deleted or archived meanwhile, or has a new manifest.


def _pack(blob: str, pixels: Bytes, settings: ScanSettings) -> Bytes:
    return pack_frame(blob, pixels, row_shape(settings))
