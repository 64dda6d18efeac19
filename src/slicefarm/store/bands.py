"""Serving bands of rows to workers, from memory while the frames are recent, and manifests to other nodes."""

import asyncio
import contextlib
import time
from collections import OrderedDict
from collections.abc import Callable, Mapping
from typing import TypeVar

from aiohttp import web

from slicefarm.blobs.bands import Band, cut_band
from slicefarm.blobs.format import Bytes
from slicefarm.blobs.protocol import BandRequest, BlobRequest, join_bands
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.net.server import message_response, read_message
from slicefarm.store.archive_shelf import ArchiveShelf
from slicefarm.store.disk import Disk
from slicefarm.store.shelf import NoCopyError, Shelf
from slicefarm.store.threads import Threads
from slicefarm.store.urgency import Urgency

T = TypeVar("T")

BAND_THREADS = 8
_RECENT_BYTES = 256 << 20
_RECENT_S = 5.0
"""Workers that keep up ask within about a second."""
_BOOKKEEPING_BYTES = 500


class RecentFrames:
    """The blobs that this store took last. Each was packed here, or checked when it came."""

    def __init__(self, most_bytes: int = _RECENT_BYTES) -> None:
        self._room_bytes = most_bytes
        self._blobs: OrderedDict[tuple[str, str], tuple[memoryview, float]] = OrderedDict()

    def keep(self, scan_id: str, blobs: Mapping[str, Bytes]) -> None:
        until = time.monotonic() + _RECENT_S
        for name, blob in blobs.items():
            if name.startswith(FRAME_KINDS) and (scan_id, name) not in self._blobs:
                self._blobs[scan_id, name] = memoryview(blob), until
                self._room_bytes -= len(blob) + _BOOKKEEPING_BYTES
        self._expire()

    async def keep_expiring(self) -> None:
        while True:
            await asyncio.sleep(1)
            self._expire()

    def _expire(self) -> None:
        now = time.monotonic()
        while self._blobs and (self._room_bytes < 0 or next(iter(self._blobs.values()))[1] < now):
            self._room_bytes += len(self._blobs.popitem(last=False)[1][0]) + _BOOKKEEPING_BYTES

    def bands(self, asked: BandRequest) -> list[Band | None]:
        rows, kept = asked.rows, (self._blobs.get((asked.scan_id, name)) for name in asked.blobs)
        return [cut_band(entry[0], rows) if entry else None for entry in kept]


class BandService:
    def __init__(
        self, recent: RecentFrames, disk: Disk, pool: Threads, urgency: Urgency, archive: ArchiveShelf | None = None
    ) -> None:
        self._recent, self._disk, self._pool, self._urgency, self._archive = recent, disk, pool, urgency, archive

    def routes(self) -> list[web.RouteDef]:
        return [web.post("/bands", self._serve), web.post("/manifests", self._give_manifest)]

    async def _serve(self, request: web.Request) -> web.Response:
        asked = await read_message(request, BandRequest)
        bands = self._recent.bands(asked)
        if older := [name for name, band in zip(asked.blobs, bands, strict=True) if band is None]:

            def read(shelf: Shelf) -> list[Band | None]:
                return shelf.read_bands(asked.scan_id, older, asked.shape, asked.rows)

            found = iter(await self._read(asked.scan_id, older[0], read))
            bands = [next(found) if band is None else band for band in bands]
        return web.Response(body=join_bands(bands))

    async def _give_manifest(self, request: web.Request) -> web.Response:
        asked = await read_message(request, BlobRequest)

        def read(shelf: Shelf) -> Bytes:
            with contextlib.suppress(NoCopyError):
                return shelf.read_whole(asked.scan_id, asked.blob)
            return b""

        return message_response(await self._read(asked.scan_id, asked.blob, read))

    async def _read(self, scan_id: str, name: str, read: Callable[[Shelf], T]) -> T:
        """From this disk, unless only the archive has that blob. Scans are archived whole, so one tells for all."""
        rank = self._urgency.rank(scan_id)
        if archive := self._archive:
            here = await self._pool.run(lambda: [read(self._disk)] if self._disk.held(scan_id, [name]) else [], rank)
            if here:
                return here[0]
            with contextlib.suppress(NoCopyError):
                if await archive.run(lambda: archive.has(scan_id, name)):
                    return await archive.run(lambda: read(archive))
        return await self._pool.run(lambda: read(self._disk), rank)
