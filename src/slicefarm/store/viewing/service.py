"""The store's own side: it lets viewers and other stores in, and passes their requests to its viewing process."""

import asyncio
import contextlib
import itertools
import math
import socket
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable

import msgspec
from aiohttp import web

from slicefarm.blobs.format import Bytes
from slicefarm.blobs.protocol import Priority
from slicefarm.blobs.strips import npy_header
from slicefarm.model.errors import Problem
from slicefarm.model.looking import TALLY, Held, Look, Tally, dtype_of
from slicefarm.model.membership import Membership
from slicefarm.model.pyramid import never_empty
from slicefarm.net.allowance import Allowance
from slicefarm.net.connections import TICK_S
from slicefarm.net.front import Pieces, Streamed
from slicefarm.net.pool import SILENCE_S, Pool
from slicefarm.net.server import charged_to, message_response, read_message, require_still_in_force
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.viewing.channel import Channel
from slicefarm.store.viewing.trays import Trays

_BAND_VOXELS, _BANDS_AT_ONCE = 1 << 20, 3
"""A region is made while it is sent, so it takes little memory, however large it is."""
_RESERVE_BYTES = 1 << 15
"""They last for two hours."""
_PROBE_EVERY_S, _PROBE_WAITS_S = 1.0, 60.0


class _Trickle:
    """No interim answer can follow a head. So a body shows life by its own bytes, of which some are held back."""

    def __init__(self, response: Streamed) -> None:
        self._response, self._reserve = response, b""

    async def write(self, body: Bytes, is_last: bool) -> None:
        if len(body) < _RESERVE_BYTES:
            body, self._reserve = self._reserve + body, b""
        end = len(body) if is_last else max(0, len(body) - _RESERVE_BYTES)
        await self._response.write([self._reserve, memoryview(body)[:end]])
        self._reserve = bytes(body[end:])

    async def during(self, band: asyncio.Task[Bytes]) -> Bytes:
        while self._reserve and not (await asyncio.wait([band], timeout=TICK_S))[0]:
            await self._response.write(self._reserve[:1])
            self._reserve = self._reserve[1:]
        return await band


class ViewService:
    def __init__(
        self,
        channel: Channel,
        members: Membership,
        disk: Disk,
        step: Callable[[Priority], contextlib.AbstractAsyncContextManager[object]],
        require_kept: Callable[[str], Awaitable[None]],
    ) -> None:
        self._require_kept = require_kept
        self._channel, self._members, self._disk, self._step = channel, members, disk, step
        self._pool, self._allowance = Pool(lambda _: "", dial=self._dial), Allowance()
        self._trays, self._queues = Trays(self._hand_over), defaultdict[Priority, asyncio.Lock](asyncio.Lock)
        self._is_used, self._probed_at = asyncio.Event(), math.inf

    def routes(self) -> list[web.RouteDef]:
        return [
            web.get("/looks/{link}/{signature}", self._look),
            web.post("/pieces", self._piece),
            web.post("/places", self._places),
        ]

    def is_silent(self) -> bool:
        return time.monotonic() - self._probed_at > SILENCE_S

    async def keep_probing(self) -> None:
        """Only after a viewer, since a probe would start the viewing process, or keep it from ending."""
        while await self._is_used.wait():
            self._probed_at = min(self._probed_at, time.monotonic())
            with contextlib.suppress(Problem):
                await self._pool.request("POST", "//probe", "/ping", silence_s=_PROBE_WAITS_S)
                self._probed_at = math.inf
                self._is_used.clear()
            await asyncio.sleep(_PROBE_EVERY_S)

    async def _look(self, request: web.Request) -> web.StreamResponse:
        look = Look.from_text(request.match_info["link"], time.time())
        await require_still_in_force(request)
        with never_empty(bool(look.chunk)):
            await self._require_kept(look.scan_id)
        size_bytes = 4 * min(look.box.voxels, (_BANDS_AT_ONCE + 1) * _BAND_VOXELS)
        response = Streamed(headers={"Content-Type": "application/octet-stream"})
        with self._allowance.holding(charged_to(request), size_bytes) as hold:
            try:
                async with self._allowance.giving_way(hold):
                    await (self._send_chunk if look.chunk else self._stream)(request, response, look)
            except (Problem, OSError):
                if not response.prepared:
                    raise
                response.force_close()  # The viewer gets too few bytes, never wrong ones.
                if request.transport:
                    request.transport.abort()
        return response

    async def _send_chunk(self, request: web.Request, response: Streamed, look: Look) -> None:
        await self._take_turn(Priority.NEW_READ)
        with never_empty():
            body = await self._trays.chunk(look, self._members.digest)
        await require_still_in_force(request)
        response.content_length = len(body)
        await response.prepare(request, [body] * (request.method != "HEAD"))

    async def _stream(self, request: web.Request, response: Streamed, look: Look) -> None:
        messages = (msgspec.msgpack.encode((look, band)) for band in look.box.bands(_BAND_VOXELS))
        asking = (asyncio.create_task(self._ask("/bands", message, Priority.NEW_READ)) for message in messages)
        under_way, dtype = deque(itertools.islice(asking, _BANDS_AT_ONCE)), dtype_of(look.grey)
        tally, tally_bytes = Tally(), TALLY.size * bool(look.grey and look.grey.tallied)
        trickle = _Trickle(response)
        try:
            while under_way:
                body = await trickle.during(under_way[0])
                under_way.popleft()
                under_way.extend(itertools.islice(asking, 1))
                await require_still_in_force(request)
                if not response.prepared:
                    head = npy_header(look.box.shape).replace(b"<f4", dtype.encode())
                    response.content_length = len(head) + look.box.voxels * int(dtype[-1]) + tally_bytes
                    await response.prepare(request)
                    if request.method == "HEAD":
                        return
                    await response.write(head)
                if tally_bytes:
                    tally, body = tally.plus(body), memoryview(body)[:-tally_bytes]
                await trickle.write(body, is_last=not under_way)
            if tally_bytes:
                await response.write(TALLY.pack(*tally))
        finally:
            for task in under_way:
                task.cancel()
            await asyncio.gather(*under_way, return_exceptions=True)

    async def _piece(self, request: web.Request) -> web.StreamResponse:
        return Pieces(await self._ask("/pieces", await request.read(), Priority.READING))

    async def _places(self, request: web.Request) -> web.Response:
        def find() -> list[tuple[str, int, int]]:
            found = (self._disk.used_pack(each.folder).places([each.blob]) for each in slices)
            return [(path, offset, size) for path, ((_, offset, size),) in found]

        slices = await read_message(request, list[Held])
        return message_response(await asyncio.to_thread(find))

    async def _take_turn(self, priority: Priority) -> None:
        """One at a time keeps each turn of the loop short, so a crowd gets what scans leave and is no strain itself."""
        async with self._queues[priority]:
            async with self._step(priority):  # While scans lack CPU, viewers wait here.
                await asyncio.sleep(0)
            self._is_used.set()
            await self._channel.wait_for_room()

    async def _ask(self, path: str, message: Bytes, priority: Priority) -> Bytes:
        await self._take_turn(priority)
        server = f"//viewing-{self._members.digest}"  # A change takes a new connection, which tells of it.
        return await self._pool.request("POST", server, path, message)

    def _dial(self, _: str) -> socket.socket:
        near, far = socket.socketpair()
        with far, contextlib.ExitStack() as on_failure:
            on_failure.enter_context(near)
            far.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)
            self._hand_over([far.fileno()])
            on_failure.pop_all()
        return near

    def _hand_over(self, descriptors: list[int]) -> None:
        self._channel.send(msgspec.msgpack.encode(self._members.changes), descriptors)
