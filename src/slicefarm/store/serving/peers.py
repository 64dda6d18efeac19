"""What a store does for other nodes: keep previews, and help with repair."""

import asyncio
import contextlib

from aiohttp import web

from slicefarm.blobs.batches import MOST_BLOBS, BlobBatch
from slicefarm.blobs.client import Stores
from slicefarm.blobs.protocol import (
    SLOWEST_DISK_BYTES_PER_S,
    TARGET_FAILED,
    ArchiveRequest,
    BlobRequest,
    CopyRequest,
    DropRequest,
    Erasure,
    RescueRequest,
    ScanRequest,
    SummaryRequest,
)
from slicefarm.ledger.client import Ledger
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.moments import has_attended, unattended
from slicefarm.net.front import Request, route
from slicefarm.net.server import message_response, read_message
from slicefarm.store.archiving.service import for_a_while
from slicefarm.store.keeping.blob_source import NoCopyError
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.keeping.tombstones import Tombstones
from slicefarm.store.receiving.receiver import BATCH_PATH, Receiver, require_kind
from slicefarm.store.serving.readers import Previews

_READ_TIMEOUT_S = 15.0
"""The leader waits ever longer for copies that are slow, and cannot tell those from a disk that hangs."""


class PeerService:
    def __init__(
        self, disk: Disk, receiver: Receiver, previews: Previews, stores: Stores, ledger: Ledger, tombstones: Tombstones
    ) -> None:
        self._disk, self._receiver, self._previews, self._stores = disk, receiver, previews, stores
        self._ledger, self._tombstones = ledger, tombstones

    def routes(self) -> list[web.RouteDef]:
        return [
            route("PUT", "/previews" + BATCH_PATH, self._put_preview),
            web.post("/scans", self._list_scans),
            web.post("/summaries", self._summarise),
            web.post("/listings", self._list_blobs),
            web.post("/verifications", self._verify),
            web.post("/transfers", self._copy),
            web.post("/remains", self._give_remains),
            web.post("/rescues", self._rescue),
            web.post("/drops", self._drop),
            web.post("/erasures", self._erase),
        ]

    async def _put_preview(self, request: Request) -> web.Response:
        require_kind(request, "previews")  # Readers would get it in place of a slice or a frame of the same name.
        async with self._receiver.receiving(request) as (scan_id, batch):
            for name, blob in batch.blobs.items():
                self._previews.keep(scan_id, name, blob)
        return message_response(None)

    async def _list_scans(self, _: web.Request) -> web.Response:
        return message_response(await asyncio.to_thread(self._disk.scans))

    async def _summarise(self, request: web.Request) -> web.Response:
        scan_ids = for_a_while((await read_message(request, SummaryRequest)).scan_ids)
        return message_response(await asyncio.to_thread(lambda: {each: self._disk.summary(each) for each in scan_ids}))

    async def _list_blobs(self, request: web.Request) -> web.Response:
        asked = await read_message(request, ScanRequest)
        return message_response(await asyncio.to_thread(self._disk.listing, asked.scan_id))

    async def _verify(self, request: web.Request) -> web.Response:
        asked, sound = await read_message(request, ArchiveRequest), list[str]()

        def read() -> None:
            for name in for_a_while(asked.blobs):
                with contextlib.suppress(NoCopyError):  # The disk has reported it.
                    self._disk.read_whole(asked.scan_id, name, prove=True)
                    sound.append(name)

        await asyncio.to_thread(read)
        return message_response(sound)

    async def _copy(self, request: web.Request) -> web.Response:
        asked, copied = await read_message(request, CopyRequest), 0
        for first in range(0, len(asked.blobs), MOST_BLOBS):
            try:
                async with asyncio.timeout(_READ_TIMEOUT_S + asked.size_bytes / SLOWEST_DISK_BYTES_PER_S):
                    batch = await asyncio.to_thread(self._read, asked.scan_id, asked.blobs[first : first + MOST_BLOBS])
            except TimeoutError as error:
                raise unavailable("The disk does not answer.") from error
            try:
                if batch:
                    await self._stores.put_copy(asked.to, asked.scan_id, batch, patient=True)
                    copied += len(batch.blobs)
            except Problem as problem:
                raise Problem(503, TARGET_FAILED, problem.detail) from problem
        return message_response(copied)

    def _read(self, scan_id: str, names: list[str]) -> BlobBatch | None:
        blobs = self._disk.read_small_frames(scan_id, names)
        for name in (name for name in names if name not in blobs):
            with contextlib.suppress(NoCopyError):  # The disk has reported it.
                blobs[name] = self._disk.read_whole(scan_id, name, prove=name.startswith("slices."))
        return BlobBatch.of(blobs) if blobs else None

    async def _give_remains(self, request: web.Request) -> web.Response:
        asked = await read_message(request, BlobRequest)
        return message_response(await asyncio.to_thread(self._disk.remains, asked.scan_id, asked.blob))

    async def _rescue(self, request: web.Request) -> web.Response:
        asked = await read_message(request, RescueRequest)
        remains = await self._stores.read_remains(asked.source, asked.blob)
        try:
            await asyncio.to_thread(self._disk.keep_remains, asked.blob.scan_id, asked.blob.blob, remains)
        except Problem as problem:
            raise Problem(503, TARGET_FAILED, problem.detail) from problem
        return message_response(None)

    async def _drop(self, request: web.Request) -> web.Response:
        asked = await read_message(request, DropRequest)
        await self._ledger.require_served()
        await asyncio.to_thread(self._disk.drop, asked.scan_id, asked.blobs, asked.ticket)
        return message_response(None)

    async def _erase(self, request: web.Request) -> web.Response:
        asked = await read_message(request, Erasure)
        await self._ledger.require_served()
        self._previews.forget(asked.scan_id)
        attended = has_attended(self._ledger.attended, asked.deleted_at)
        if attended or self._tombstones.has_only_late_frames(asked):
            await asyncio.to_thread(self._disk.erase, asked.scan_id)
        elif await asyncio.to_thread(self._disk.may_have, asked.scan_id):
            raise unattended("this store")
        return message_response(attended or (asked.may_inherit and await self._tombstones.vouch_for(asked)))
