"""What a store does for other nodes: take copies, and help with repair."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from aiohttp import web

from slicefarm.blobs.client import Stores
from slicefarm.blobs.format import MAX_BLOB_BYTES, DamagedError
from slicefarm.blobs.parcels import MOST_BLOBS, Parcel
from slicefarm.blobs.protocol import (
    BLOB_PATTERN,
    SCAN_ID_PATTERN,
    ArchiveRequest,
    CopyRequest,
    DropRequest,
    ScanRequest,
    SummaryRequest,
)
from slicefarm.model.errors import unavailable
from slicefarm.model.roles import forbidden
from slicefarm.net.server import ROLE, message_response, read_message
from slicefarm.store.allowance import Allowance
from slicefarm.store.archive import for_a_while
from slicefarm.store.bodies import read_body
from slicefarm.store.copies import CopyWriter
from slicefarm.store.disk import Disk
from slicefarm.store.gate import Gate
from slicefarm.store.readers import Previews
from slicefarm.store.shelf import NoCopyError

_LABEL_PATTERN = f"{BLOB_PATTERN}(?:,{BLOB_PATTERN}){{0,{MOST_BLOBS - 1}}}"
_PARCEL_PATH = f"/{{scan_id:{SCAN_ID_PATTERN}}}/{{label:{_LABEL_PATTERN}}}"
_RATIO_OF_ROLES = 8.0
"""Roles are few, so each may take more of the allowance than a group may."""


class PeerService:
    def __init__(
        self,
        disk: Disk,
        writer: CopyWriter,
        gate: Gate,
        previews: Previews,
        stores: Stores,
    ) -> None:
        # Frames wait for their second copies, so with one allowance two busy stores could starve each other.
        self._disk, self._writer, self._allowance = disk, writer, Allowance()
        self._gate, self._previews, self._stores = gate, previews, stores

    def routes(self) -> list[web.RouteDef]:
        return [
            web.put("/copies" + _PARCEL_PATH, self._put_copy),
            web.put("/pairs" + _PARCEL_PATH, self._put_two_copies),
            web.put("/previews" + _PARCEL_PATH, self._put_preview),
            web.post("/greetings", _greet),
            web.post("/scans", self._list_scans),
            web.post("/summaries", self._summarise),
            web.post("/listings", self._list_blobs),
            web.post("/verifications", self._verify),
            web.post("/transfers", self._copy),
            web.post("/drops", self._drop),
            web.post("/erasures", self._erase),
        ]

    async def _put_copy(self, request: web.Request) -> web.Response:
        async with self._receiving(request) as (scan_id, parcel):
            self._gate.note(scan_id)
            await self._writer.write_here(scan_id, parcel)
        return message_response(None)

    async def _put_two_copies(self, request: web.Request) -> web.Response:
        _require_kind(request, "slices")
        async with self._receiving(request) as (scan_id, parcel):
            turn = await self._gate.enter(scan_id, len(parcel.body))  # A refusal would cost the link these bytes again.
            try:
                return message_response(await self._writer.write_two(scan_id, parcel))
            finally:
                self._gate.leave(turn)

    async def _put_preview(self, request: web.Request) -> web.Response:
        _require_kind(request, "previews")  # Readers would get it in place of a slice or a frame of the same name.
        async with self._receiving(request) as (scan_id, parcel):
            for name, blob in parcel.blobs.items():
                self._previews.keep(scan_id, name, blob)
        return message_response(None)

    @contextlib.asynccontextmanager
    async def _receiving(self, request: web.Request) -> AsyncIterator[tuple[str, Parcel]]:
        with self._allowance.holding(f"{request[ROLE]}s", request.content_length or MAX_BLOB_BYTES, _RATIO_OF_ROLES):
            try:
                parcel = Parcel.checked(request.match_info["label"], await read_body(request, MAX_BLOB_BYTES))
            except DamagedError as error:
                raise unavailable(f"Damaged on the way: {error}.") from error
            yield request.match_info["scan_id"], parcel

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
                    self._disk.read_whole(asked.scan_id, name)
                    sound.append(name)

        await asyncio.to_thread(read)
        return message_response(sound)

    async def _copy(self, request: web.Request) -> web.Response:
        asked = await read_message(request, CopyRequest)
        try:
            blob = await asyncio.to_thread(self._disk.read_whole, asked.scan_id, asked.blob)
        except NoCopyError as error:
            raise unavailable(f"This store has no sound copy of {asked.blob}.") from error
        await self._stores.put_copy(asked.to, asked.scan_id, Parcel.of({asked.blob: blob}))
        return message_response(None)

    async def _drop(self, request: web.Request) -> web.Response:
        asked = await read_message(request, DropRequest)
        await asyncio.to_thread(self._disk.drop, asked.scan_id, asked.blobs, asked.ticket)
        return message_response(None)

    async def _erase(self, request: web.Request) -> web.Response:
        asked = await read_message(request, ScanRequest)
        self._previews.forget(asked.scan_id)
        await asyncio.to_thread(self._disk.erase, asked.scan_id)
        return message_response(None)


def _require_kind(request: web.Request, kind: str) -> None:
    names = request.match_info["label"].split(",")
    if request[ROLE] == "worker" and not all(name.startswith(f"{kind}.") for name in names):
        raise forbidden("worker", f"put anything but {kind} here")


async def _greet(_: web.Request) -> web.Response:
    return message_response(None)
