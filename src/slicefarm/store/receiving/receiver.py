"""Taking batches from other nodes, if there is memory for them, and saving them in turn."""

import contextlib
import functools
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web

from slicefarm.blobs.batches import MOST_BLOBS, BlobBatch
from slicefarm.blobs.format import MAX_BLOB_BYTES, DamagedError
from slicefarm.blobs.protocol import BLOB_PATTERN, PRIORITY_HEADER, SCAN_ID_PATTERN, Priority
from slicefarm.model.errors import unavailable
from slicefarm.model.roles import forbidden
from slicefarm.net.front import Pieces, Request, route
from slicefarm.net.server import ROLE, message_response, parse
from slicefarm.net.threads import Threads
from slicefarm.store.measuring.tally import Tally
from slicefarm.store.receiving.gate import Turn
from slicefarm.store.receiving.lanes import Lanes
from slicefarm.store.saving.copies import CopyWriter

_CHECKED_BYTES_PER_S = 8e9
BATCH_PATH = f"/{{scan_id:{SCAN_ID_PATTERN}}}/{{label:{BLOB_PATTERN}(?:,{BLOB_PATTERN}){{0,{MOST_BLOBS - 1}}}}}"


class Receiver:
    def __init__(self, lanes: Lanes, tally: Tally, writer: CopyWriter, checkers: Threads) -> None:
        self._lanes, self._tally, self._writer, self._checkers = lanes, tally, writer, checkers

    def routes(self) -> list[web.RouteDef]:
        return [
            route("PUT", "/copies" + BATCH_PATH, self._put_copy),
            route("PUT", "/pairs" + BATCH_PATH, self._put_two_copies),
        ]

    async def _put_copy(self, request: Request) -> Pieces:
        self._lanes.usual.gate.count_work(1)
        try:
            async with self.receiving(request) as (scan_id, batch):
                has_rivals = await self._writer.write_here(scan_id, batch)
        finally:
            self._lanes.usual.gate.count_work(-1)
        return Pieces(msgspec.msgpack.encode((has_rivals and "rivals" in request.query) or None))

    async def _put_two_copies(self, request: Request) -> web.Response:
        require_kind(request, "slices")
        async with self.receiving(request) as (scan_id, batch):
            return message_response(await self._writer.write_two(scan_id, batch))

    @contextlib.asynccontextmanager
    async def receiving(self, request: Request) -> AsyncIterator[tuple[str, BlobBatch]]:
        """A request that names its priority waits at the gate, and a second copy never does.

        The leader has granted the link to a worker's body already. So it is read first, or a store that only waits for
        the link would count as busy.
        """
        request.check_size(MAX_BLOB_BYTES)
        lane = self._lanes.of(size_bytes := request.content_length or MAX_BLOB_BYTES)
        with lane.nodes.holding(f"{request[ROLE]}s", size_bytes), self._tally.under_way(size_bytes):
            scan_id, batch = request.match_info["scan_id"], await self._read_batch(request)
            if not (text := request.headers.get(PRIORITY_HEADER)):
                yield scan_id, batch
                return
            turn = Turn(parse(text, Priority, "The priority"), scan_id, batch.size_bytes, has_arrived=True)
            self._tally.slice_bytes += batch.size_bytes
            try:
                await lane.gate.enter(turn)
                yield scan_id, batch
            finally:
                lane.gate.leave(turn)

    async def _read_batch(self, request: Request) -> BlobBatch:
        label, body = request.match_info["label"], await request.read_body(MAX_BLOB_BYTES)
        try:
            check = functools.partial(BlobBatch.checked, label, body)
            return await self._checkers.run_briefly(check, len(body) / _CHECKED_BYTES_PER_S)
        except DamagedError as error:
            raise unavailable(f"Damaged on the way: {error}.") from error


def require_kind(request: web.Request, kind: str) -> None:
    names = request.match_info["label"].split(",")
    if request[ROLE] == "worker" and not all(name.startswith(f"{kind}.") for name in names):
        raise forbidden("worker", f"put anything but {kind} here")
