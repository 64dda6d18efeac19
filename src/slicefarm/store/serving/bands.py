"""Serving bands of rows to workers, from memory while the frames are recent, and manifests to other nodes."""

import contextlib
import re
from collections.abc import Callable
from typing import TypeVar

from aiohttp import web

from slicefarm.blobs.format import Bytes
from slicefarm.blobs.protocol import BLOB_PATTERN, BandRequest, BlobRequest, join_bands, split_bands
from slicefarm.model.errors import invalid
from slicefarm.net.front import Pieces
from slicefarm.net.server import message_response, read_message
from slicefarm.net.tasks import all_of
from slicefarm.net.threads import Threads
from slicefarm.store.archiving.source import ArchiveSource
from slicefarm.store.keeping.blob_source import BlobSource, NoCopyError
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.keeping.recent import RecentFrames
from slicefarm.store.measuring.tally import Tally
from slicefarm.store.receiving.urgency import Urgency

T = TypeVar("T")

BAND_THREADS = 8
_NAME = re.compile(BLOB_PATTERN)


class BandService:
    def __init__(
        self,
        recent: RecentFrames,
        disk: Disk,
        pool: Threads,
        urgency: Urgency,
        tally: Tally,
        archive: ArchiveSource | None = None,
    ) -> None:
        self._recent, self._disk, self._pool, self._urgency, self._archive = recent, disk, pool, urgency, archive
        self._tally = tally

    def routes(self) -> list[web.RouteDef]:
        return [
            web.post("/bands", self._serve),
            web.post("/band-probes", self._probe),
            web.post("/manifests", self._give_manifest),
        ]

    async def _serve(self, request: web.Request) -> Pieces:
        asked = await read_message(request, BandRequest)
        answer = Pieces(await (self._at_offsets(asked) if asked.offsets else self._gathered(asked)))
        self._tally.bands += len(asked.blobs)
        self._tally.band_bytes += answer.content_length or 0
        return answer

    async def _gathered(self, asked: BandRequest) -> list[Bytes]:
        pieces, lacking = self._recent.gather(asked)
        return [await self._completed(asked, b"".join(pieces), lacking)] if lacking else pieces

    async def _at_offsets(self, asked: BandRequest) -> list[Bytes]:
        parts = asked.level_parts()
        answers = zip(await all_of(map(self._gathered, parts)), parts, strict=True)
        return [join_bands([band for it, part in answers for band in split_bands(b"".join(it), len(part.blobs))])]

    async def _completed(self, asked: BandRequest, answer: bytes, lacking: int) -> bytes:
        recent = split_bands(answer, len(asked.blobs)) if lacking < len(asked.blobs) else []
        older = [name for name, band in zip(asked.blobs, recent, strict=True) if not band] if recent else asked.blobs
        if not all(map(_NAME.fullmatch, older)):
            raise invalid("A request for bands must name blobs.")

        def read(source: BlobSource) -> bytes:
            found = iter(source.read_bands(asked.scan_id, older, asked.shape, asked.rows))
            return join_bands([band or next(found) for band in recent] or list(found))

        return await self._read(asked.scan_id, older[0], read)

    async def _probe(self, request: web.Request) -> web.Response:
        asked = await read_message(request, BandRequest)
        if not all(map(_NAME.fullmatch, asked.blobs)):
            raise invalid("A request for bands must name blobs.")
        return message_response(await self._archive.bands_per_s(asked) if self._archive else 0.0)

    async def _give_manifest(self, request: web.Request) -> web.Response:
        asked = await read_message(request, BlobRequest)

        def read(source: BlobSource) -> Bytes:
            with contextlib.suppress(NoCopyError):
                return source.read_whole(asked.scan_id, asked.blob)
            return b""

        return message_response(await self._read(asked.scan_id, asked.blob, read))

    async def _read(self, scan_id: str, name: str, read: Callable[[BlobSource], T]) -> T:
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
