"""Keeping slices' early parts on two stores, and making each row an ordinary slice with its last part.

Early parts are no part of the commit rule. The slice is synced on two machines like any other, but by then only its
index and its last part remain to be written. Whichever of the two stores lacks earlier parts gets them from the other.
"""

import asyncio
import contextlib
import functools
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace

from aiohttp import web

from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.client import Stores
from slicefarm.blobs.format import HUGE_BYTES, Bytes, DamagedError
from slicefarm.blobs.parts import JOINS, KIND, Kept, Split
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.net.front import Request, route
from slicefarm.net.loops import next_beat
from slicefarm.net.server import message_response
from slicefarm.net.tasks import all_of
from slicefarm.store.joining.stacks import Stacks
from slicefarm.store.keeping.blob_source import NoCopyError
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.receiving.receiver import BATCH_PATH, Receiver
from slicefarm.store.saving.copies import CopyWriter

_PEER_TIMEOUT_S, _STRUCK_PEER_TIMEOUT_S, _LOOK_AGAIN_S = 2.0, 0.4, 0.1
_UNUSED_S = 30.0
_CATCH_UP_BYTES, _CATCH_UP_LANES = 1 << 24, 8
"""What a peer lacks goes in a request for so much of the slices' pixels. One connection may be far from the limit."""
_FREE_DISK_FACTOR = 10
"""The leader keeps early parts out of the room that scans need, but one disk may be fuller than the others."""

_Answers = dict[Split, Kept]


@dataclass(frozen=True)
class _Batch:
    scan_id: str
    parts: list[Split]
    route: str

    @property
    def blobs(self) -> dict[str, Bytes]:
        return {part.name: part.blob for part in self.parts}

    @property
    def size_bytes(self) -> int:
        return sum(len(part.blob) for part in self.parts)


class PartService:
    """Workers name a `peer` for the second copy, which may be empty. A store that sends that copy names none."""

    def __init__(self, name: str, disk: Disk, writer: CopyWriter, receiver: Receiver, stores: Stores) -> None:
        """It finds the drafts of the last process, so nothing else may have used the disk yet."""
        self._name, self._disk, self._writer, self._receiver, self._stores = name, disk, writer, receiver, stores
        self._scans: dict[str, Stacks] = {}
        self._catching_up = [_by_peer(_CATCH_UP_LANES), _by_peer(1)]
        """For usual slices, and for huge ones."""
        self._notes, self._held_bytes = disk.folder / "drafts", 0
        with contextlib.suppress(OSError):
            self._notes.mkdir(exist_ok=True)
            for notes in self._notes.iterdir():
                self._stacks(notes.name).recover()

    def routes(self) -> list[web.RouteDef]:
        return [route("PUT", f"/{way}{BATCH_PATH}", functools.partial(self._put, way)) for way in (KIND, JOINS)]

    def read(self, scan_id: str, name: str) -> Bytes:
        """An early part, checked, or else `NoCopyError`. It blocks."""
        if not (stacks := self._scans.get(scan_id)):
            raise NoCopyError(name)
        _, row, digest = name.split(".")
        try:
            return stacks.early_part(int(row), digest)
        except (Problem, DamagedError) as error:
            raise NoCopyError(name) from error

    async def keep_expiring(self, is_active: Callable[[str], bool]) -> None:
        """Gives back the room of the parts that no slice has used, once their scan is over."""
        while True:
            await next_beat(1)
            self._held_bytes = sum(stacks.held_bytes for stacks in self._scans.values())
            for scan_id, stacks in list(self._scans.items()):
                if time.monotonic() - stacks.touched_s > _UNUSED_S and not is_active(scan_id):
                    del self._scans[scan_id]
                    with contextlib.suppress(Problem):
                        await self._writer.on_disk(stacks.close, 0)

    async def _put(self, way: str, request: Request) -> web.Response:
        """Answers for each part."""
        async with self._receiver.receiving(request) as (scan_id, blobs):
            batch, peer = _Batch(scan_id, _split(blobs), way), self._peer(request)
            if "peer" in request.query:
                may_pass = bool(peer) and "passed" not in request.query
                answers = await self._unless_cut_off(functools.partial(self._write_two, batch, peer, may_pass))
            else:
                answers = await self._write_here(batch)
        return message_response([answers.get(part, Kept()) for part in batch.parts])

    async def _unless_cut_off(self, write: Callable[[], Awaitable[_Answers]]) -> _Answers:
        """Drafts that no other store can get are as good as lost. Saying so makes their rows begin again at once."""
        partners = self._writer.partners
        try:
            async with partners.required():
                partners.watch_upload()
                return await write()
        except Problem:
            if not partners.unreached:
                raise
            return {}

    async def _write_two(self, batch: _Batch, peer: str, may_pass: bool) -> _Answers:
        """What this store cannot do is passed to the peer, which may have the earlier parts."""
        stacks, write = self._stacks(batch.scan_id), self._join if batch.route == JOINS else self._keep
        own = replace(batch, parts=[part for part in batch.parts if stacks.can_take(part, batch.route == JOINS)])
        try:
            answers = await write(own, peer) if own.parts else {}
        except Problem:
            if not may_pass:
                raise
            answers = {}
        rest = replace(batch, parts=[part for part in batch.parts if not answers.get(part, Kept()).holders])
        if rest.parts and may_pass:
            query = f"?peer={self._name}&passed=1"
            passed = await self._stores.send_parts(batch.route, peer, batch.scan_id, rest.blobs, query)
            answers.update(zip(rest.parts, passed, strict=True))
        return answers

    async def _keep(self, batch: _Batch, peer: str) -> _Answers:
        """One store is enough for an early part."""
        there = _Answers()

        async def copy() -> None:
            with contextlib.suppress(Problem, TimeoutError):
                async with asyncio.timeout(_PEER_TIMEOUT_S):
                    await self._write_there(peer, batch, there) if peer and not self._stores.is_down(peer) else None

        self._require_room(batch)
        copying, began_s = asyncio.create_task(copy()), time.monotonic()
        try:
            here = await self._write_here(batch)
            while not (copying.done() or self._stores.is_down(peer)):
                await asyncio.wait([copying], timeout=_LOOK_AGAIN_S)
                if self._stores.paths.strikes(peer) and time.monotonic() > began_s + _STRUCK_PEER_TIMEOUT_S:
                    break
        finally:
            copying.cancel()
        return {part: Kept(here[part].holders + there.get(part, Kept()).holders) for part in batch.parts}

    async def _join(self, batch: _Batch, peer: str) -> _Answers:
        async def write(store: str) -> None:
            here = store == self._name
            answers = await (self._write_here(batch) if here else self._write_there(store, batch, {}))
            if any(kept.holders != (store,) for kept in answers.values()):
                raise unavailable(f"{store} has lost some early parts.")

        holders = await self._writer.on_two(write, batch.size_bytes, peer)
        return dict.fromkeys(batch.parts, Kept(holders))

    async def _write_here(self, batch: _Batch) -> _Answers:
        stacks, are_last = self._stacks(batch.scan_id), batch.route == JOINS
        if not are_last:
            self._require_room(batch)
            self._held_bytes += batch.size_bytes
        write = self._writer.on_disk if are_last else self._writer.behind_frames
        synced = await write(lambda: stacks.add(batch.parts, are_last), batch.size_bytes)
        if are_last and synced:
            self._writer.packed.append((batch.scan_id, True, len(synced), sum(synced.values())))
        return {part: Kept((self._name,)) if part in synced else Kept(top=stacks.top(part.row)) for part in batch.parts}

    async def _write_there(self, store: str, batch: _Batch, answers: _Answers) -> _Answers:
        """Fills in the answers as they come. A store that lacks earlier parts is then sent those too."""
        stacks, send = self._stacks(batch.scan_id), functools.partial(self._stores.send_parts, batch.route, store)

        def longer(parts: list[Split]) -> dict[str, Bytes]:
            return {part.name: stacks.since(answers[part].top, part) for part in parts}

        async def catch_up(parts: list[Split]) -> None:
            async with self._catching_up[slice_bytes > HUGE_BYTES][store]:
                blobs = await self._writer.on_disk(functools.partial(longer, parts), 0)
                answers.update(zip(parts, await send(batch.scan_id, blobs), strict=True))

        answers.update(zip(batch.parts, await send(batch.scan_id, batch.blobs), strict=True))
        behind = [part for part in batch.parts if part.base and not answers[part].holders]
        step = max(1, _CATCH_UP_BYTES // max(1, slice_bytes := batch.parts[0].index.payload_bytes))
        await all_of(catch_up(behind[first : first + step]) for first in range(0, len(behind), step))
        return answers

    def _require_room(self, batch: _Batch) -> None:
        if self._held_bytes + _FREE_DISK_FACTOR * batch.size_bytes > self._disk.last_free_bytes:
            raise unavailable("This store has no room for early parts.")

    def _stacks(self, scan_id: str) -> Stacks:
        if scan_id not in self._scans:
            self._scans[scan_id] = Stacks(self._disk, scan_id, self._notes / scan_id)
        self._scans[scan_id].touched_s = time.monotonic()
        return self._scans[scan_id]

    def _peer(self, request: web.Request) -> str:
        """A worker may name one that has left."""
        if (peer := request.query.get("peer", "")) == self._name:
            raise invalid(f"{peer!r} is no peer of this store.")
        return peer if peer in self._stores.members else ""


def _by_peer(lanes: int) -> defaultdict[str, asyncio.Semaphore]:
    return defaultdict(lambda: asyncio.Semaphore(lanes))


def _split(batch: BlobBatch) -> list[Split]:
    try:
        parts = [Split.of(name, blob) for name, blob in batch.blobs.items()]
    except DamagedError as error:
        raise invalid(f"{error}.") from error
    if len({part.row for part in parts}) < len(parts):
        raise invalid("A request may have only one part of each row.")
    return parts
