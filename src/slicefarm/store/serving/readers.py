"""Serving slices and previews to readers who follow a signed link.

Readers have two threads of their own, each holds one block at a time, and they give way to scans at the store's gate.
So neither many nor slow ones hold up a scan.
A reader who asks for packed blobs gets the stored bytes, checked, and does the unpacking itself.
Pictures are reduced one at a time, which leaves the other thread to those who read whole slices.
"""

import asyncio
import contextlib
import functools
import io
import itertools
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Iterator
from typing import NamedTuple, Protocol, TypeVar

import msgspec
import numpy as np
from aiohttp import web

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.batches import LABEL_HEADER, READ_BYTES
from slicefarm.blobs.format import Bytes, Index, ReadAt
from slicefarm.blobs.parts import BASE_HEADER, KIND, above, is_part, renamed
from slicefarm.blobs.pictures import reduced
from slicefarm.blobs.protocol import Link, Priority
from slicefarm.blobs.strips import NPY_HEADER_BYTES, STRIP_PIXELS, npy_image
from slicefarm.model.config import ClusterConfig
from slicefarm.model.credentials import Credentials, LinkKey
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.allowance import Allowance
from slicefarm.net.front import Streamed
from slicefarm.net.server import GROUP, LINK_PATH, require_still_in_force
from slicefarm.net.threads import Threads
from slicefarm.store.archiving.source import ArchiveSource
from slicefarm.store.joining.parts import PartService
from slicefarm.store.keeping.blob_source import BlobSource, NoCopyError
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.measuring.tally import Tally

T = TypeVar("T")

READER_THREADS = 2
_PREVIEW_BYTES = 256_000_000
_REDUCED_BYTES = 128_000_000
_UNUSED_S = 30.0
_PIECE_BYTES, _STRIP_BYTES = 1 << 20, 4 * STRIP_PIXELS


class Previews:
    """The pictures that were used last, in memory only."""

    def __init__(self, limit_bytes: int = _PREVIEW_BYTES, clock: Callable[[], float] = time.monotonic) -> None:
        self._limit_bytes, self._clock = limit_bytes, clock
        self._blobs: OrderedDict[tuple[str, str], Bytes] = OrderedDict()
        self._used_at: dict[str, float] = {}
        self._size_bytes = 0

    def get(self, scan_id: str, name: str) -> Bytes | None:
        if blob := self._blobs.get((scan_id, name)):
            self._blobs.move_to_end((scan_id, name))
            self._used_at[scan_id] = self._clock()
        return blob

    def keep(self, scan_id: str, name: str, blob: Bytes) -> None:
        self._size_bytes += len(blob) - len(self._blobs.pop((scan_id, name), b""))
        self._blobs[scan_id, name], self._used_at[scan_id] = blob, self._clock()
        while self._size_bytes > self._limit_bytes and len(self._blobs) > 1:
            self._size_bytes -= len(self._blobs.popitem(last=False)[1])

    def forget(self, scan_id: str) -> None:
        self._used_at.pop(scan_id, None)
        for key in [key for key in self._blobs if key[0] == scan_id]:
            self._size_bytes -= len(self._blobs.pop(key))

    def expire(self, is_active: Callable[[str], bool]) -> None:
        """Forgets the scans that have ended, once nobody looks at their pictures."""
        for scan_id, used_at in list(self._used_at.items()):
            if self._clock() - used_at > _UNUSED_S and not is_active(scan_id):
                self.forget(scan_id)


class _Run(Protocol):
    async def __call__(self, work: Callable[[], T], /, priority: Priority = Priority.NEW_READ) -> T: ...


class _Reading(NamedTuple):
    link: Link
    source: BlobSource
    read_at: ReadAt
    run: _Run
    """Gives a thread in which `read_at` may be called."""


class ReaderService:
    def __init__(
        self,
        config: ClusterConfig,
        disk: Disk,
        previews: Previews,
        pool: Threads,
        require_kept: Callable[[str], Awaitable[None]],
        archive: ArchiveSource | None = None,
        parts: PartService | None = None,
        tally: Tally | None = None,
        step: Callable[[Priority], contextlib.AbstractAsyncContextManager[object]] = contextlib.nullcontext,
    ) -> None:
        self._tally = tally or Tally()
        self._step = step
        self._archive, self._parts, self._require_kept = archive, parts, require_kept
        self._config, self._disk, self._previews, self._pool = config, disk, previews, pool
        self._links = LinkKey(config.keys.link_key) if config.keys else Credentials(config.secret).links
        self._allowance = Allowance()
        self._reductions, self._reducing = Previews(_REDUCED_BYTES), asyncio.Lock()

    def routes(self) -> list[web.RouteDef]:
        return [web.get(LINK_PATH, self._get)]

    def expire(self, is_active: Callable[[str], bool]) -> None:
        self._previews.expire(is_active)
        self._reductions.expire(is_active)

    async def _get(self, request: web.Request) -> web.StreamResponse:
        link = Link.from_text(request.match_info["link"])
        self._tally.reads += 1
        try:
            await self._require_kept(link.scan_id)
        except Problem as problem:
            if problem.code != "unavailable":
                raise
            return self._send_elsewhere(link, f" {problem}")
        owner = request.get(GROUP) or link.scan_id  # The operator reads for every group.
        size_bytes = _STRIP_BYTES if link.packed_with is None else 2 * _PIECE_BYTES + READ_BYTES
        size_bytes = max(size_bytes, 4 * (link.size or 0) ** 2)  # A reduced picture is held whole.
        if not self._allowance.admits(owner, size_bytes):
            return self._send_elsewhere(link)
        with self._allowance.holding(owner, size_bytes) as hold:
            response = Streamed(headers={"Content-Type": "application/octet-stream", **link.headers})
            source, opening, run = await self._source(link)
            try:
                with opening as read_at, contextlib.suppress(ConnectionError):
                    async with self._allowance.giving_way(hold):
                        await self._stream(request, response, _Reading(link, source, read_at, run))
            except NoCopyError as error:
                if not response.prepared:
                    return self._send_elsewhere(link, self._archive_fault(link, error))
                response.force_close()  # The reader gets too few bytes, never wrong ones.
            except Problem:
                if not response.prepared:
                    raise
                _drop(request, response)
            return response

    async def _source(self, link: Link) -> tuple[BlobSource, contextlib.AbstractContextManager[ReadAt], _Run]:
        if self._parts and is_part(link.blob):
            return self._disk, self._parts.reading(link.scan_id, link.blob), self._in_thread
        if blob := self._previews.get(link.scan_id, link.blob):
            return self._disk, contextlib.nullcontext(blob_format.in_memory(blob)), self._in_thread
        looks_in_archive = link.archived or len(link.holders) == 1
        archive = self._archive if looks_in_archive and self._archive and not await self._is_here(link) else None
        source = archive or self._disk

        async def run(work: Callable[[], T], priority: Priority = Priority.NEW_READ) -> T:
            """Only what fails in the thread counts against the copy, and not what fails on the reader's connection."""
            return await self._in_thread(source.judging(link.scan_id, link.blob)(work), priority, archive)

        return source, source.opened(link.scan_id, link.blob), run

    async def _is_here(self, link: Link) -> bool:
        """A scan's folder may be left without any copy in it."""
        may_be = self._disk.has(link.scan_id, link.blob)
        return may_be and bool(await self._in_thread(lambda: self._disk.held(link.scan_id, [link.blob])))

    async def _stream(self, request: web.Request, response: web.StreamResponse, reading: _Reading) -> None:
        if reading.link.packed_with is None:
            left_bytes, block, others = await self._content(reading)
        else:
            batch = functools.partial(_batch, reading, request.headers.get(BASE_HEADER))
            response.headers[LABEL_HEADER], left_bytes, block, others = await reading.run(batch)
        response.content_length = left_bytes
        await require_still_in_force(request)
        await response.prepare(request)
        while request.method == "GET" and block:
            try:
                await response.write(block)
            except TimeoutError:
                return _drop(request, response)
            left_bytes -= len(block)
            block = await reading.run(lambda: _next_piece(others), Priority.READING) if left_bytes else b""
            if left_bytes and not block:
                response.force_close()
        return None

    async def _content(self, reading: _Reading) -> tuple[int, Bytes, Iterator[Bytes]]:
        """The size in bytes, the first piece and the others. Damage shows here, while the reader can go elsewhere."""
        link, _, read_at, run = reading

        def begin() -> tuple[int, Bytes, Iterator[Bytes]]:
            index = blob_format.verify(link.blob, read_at)
            blocks = blob_format.unpack(link.blob, read_at, index)
            return index.payload_bytes, next(blocks), blocks

        if link.size:
            index = await run(lambda: blob_format.read_index(link.blob, read_at))
            if index.payload_bytes > NPY_HEADER_BYTES + 4 * link.size**2:
                file = await self._reduction(reading, link.size, index)
                blocks = _in_pieces(blob_format.in_memory(file), len(file))
                return len(file), next(blocks), blocks
        return await run(begin)

    async def _reduction(self, reading: _Reading, size: int, index: Index) -> Bytes:
        link, _, read_at, run = reading

        def reduce() -> bytes:
            whole, small = b"".join(blob_format.unpack(link.blob, read_at, index)), io.BytesIO()
            np.save(small, reduced(npy_image(whole), size))
            return small.getvalue()

        key = link.scan_id, f"{link.blob} {size}"
        if file := self._reductions.get(*key):
            return file
        async with self._reducing:
            file = self._reductions.get(*key) or await run(reduce)  # Another reader may have made it.
            self._reductions.keep(*key, file)
            return file

    async def _in_thread(
        self, work: Callable[[], T], priority: Priority = Priority.NEW_READ, archive: ArchiveSource | None = None
    ) -> T:
        """The archive may hang, so its work waits for a turn but does not keep it."""
        async with self._step(priority):
            if not archive:
                return await self._pool.run(work, to_its_end=True)
        return await archive.run(work)

    def _archive_fault(self, link: Link, error: NoCopyError) -> str:
        """The scan may have been archived since the link was made."""
        if not self._archive or self._disk.has(link.scan_id, link.blob):
            return ""
        cause = error.__cause__
        reason: str | None = "it is missing or damaged"
        if isinstance(cause, OSError) and not isinstance(cause, FileNotFoundError):
            reason = "it does not answer" if isinstance(cause, TimeoutError) else cause.strerror
        return f" If the scan is archived, its file in the archive cannot be read ({reason}). Check archive_dir."

    def _send_elsewhere(self, link: Link, cause: str = "") -> web.Response:
        onward = msgspec.structs.replace(link, holders=[it for it in link.holders[1:] if it in self._config.membership])
        if not onward.holders:
            raise unavailable(f"No store could serve this just now.{cause}")
        url = self._config.url(self._config.membership[onward.holders[0]], "tier")
        return web.Response(status=307, headers={"Location": url + onward.path(self._links)})


def _drop(request: web.Request, response: web.StreamResponse) -> None:
    """Closing would keep the bytes that the reader has not taken."""
    response.force_close()
    if request.transport:
        request.transport.abort()


def _batch(reading: _Reading, base: str | None) -> tuple[str, int, Bytes, Iterator[Bytes]]:
    """The label, the size in bytes, the first piece and the others. Only the link's own blob has to be there."""
    link, source, read_at, _ = reading
    index, beside = blob_format.read_index(link.blob, read_at), {}
    head, start = (base and above(link.blob, read_at, index, base)) or (b"", 0)
    name, size_bytes = renamed(link.blob, KIND) if head else link.blob, len(head) + index.offsets[-1] - start
    if is_held := bool(head) or size_bytes <= READ_BYTES:
        blob = read_at(size_bytes - len(head), start)
        read_at = blob_format.in_memory(head + blob if head else blob)
    blob_format.verify(name, read_at)
    for other in link.packed_with or ():
        with contextlib.suppress(NoCopyError):  # The reader asks for it again.
            if source.has(link.scan_id, other):
                beside[other] = source.read_whole(link.scan_id, other)
    own = [read_at(size_bytes, 0)] if is_held else _in_pieces(read_at, size_bytes)
    blocks = itertools.chain(own, beside.values())
    return ",".join([name, *beside]), size_bytes + sum(map(len, beside.values())), _next_piece(blocks), blocks


def _in_pieces(read_at: ReadAt, size_bytes: int) -> Iterator[Bytes]:
    return (read_at(min(_PIECE_BYTES, size_bytes - start), start) for start in range(0, size_bytes, _PIECE_BYTES))


def _next_piece(blocks: Iterator[Bytes]) -> Bytes:
    """Small blocks, as frames have, go several at a time. Empty at the end."""
    taken, size = [], 0
    while size < _PIECE_BYTES and (block := next(blocks, None)):
        taken.append(block)
        size += len(block)
    return taken[0] if len(taken) == 1 else b"".join(taken)
