"""Serving slices and previews to readers who follow a signed link.

Readers have threads and memory of their own, and they give way to scans at the store's gate.
So neither many nor slow ones hold up a scan.
A reader who asks for packed blobs gets the stored bytes, checked, and does the unpacking itself.
Only a slice with streaks that this reader cannot draw is packed anew.
Pictures are reduced one at a time, and huge ones are unpacked one at a time, which leaves threads for all others.
"""

import asyncio
import contextlib
import functools
import io
import re
import time
from collections import OrderedDict, defaultdict
from collections.abc import Awaitable, Callable
from typing import Protocol, TypeVar
from urllib.parse import urlencode

import msgspec
import numpy as np
from aiohttp import web

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.batches import LABEL_HEADER, MOST_BLOBS, READ_BYTES
from slicefarm.blobs.format import HUGE_BYTES, Bytes, Index, ReadAt
from slicefarm.blobs.forms import FORMS
from slicefarm.blobs.parts import BASE_HEADER, KIND, REST, is_part
from slicefarm.blobs.pictures import reduced
from slicefarm.blobs.protocol import DRAWS_HEADER, Link, Priority
from slicefarm.blobs.slices import unpack_slice
from slicefarm.blobs.strips import NPY_HEADER_BYTES, STRIP_PIXELS
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.allowance import Allowance
from slicefarm.net.connections import size_of
from slicefarm.net.front import Streamed
from slicefarm.net.server import GROUP, LINK_PATH, require_still_in_force
from slicefarm.net.threads import Threads
from slicefarm.store.archiving.source import ArchiveSource
from slicefarm.store.joining.parts import PartService
from slicefarm.store.keeping.blob_source import BlobSource, NoCopyError
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.measuring.tally import Tally
from slicefarm.store.receiving.lanes import huge_limit_bytes
from slicefarm.store.serving.contents import PIECE_BYTES, Content, Copy, early_parts, next_pieces

T = TypeVar("T")

READER_THREADS = 4
_PREVIEW_BYTES = 256_000_000
_REDUCED_BYTES = 128_000_000
_UNUSED_S = 30.0
_FETCHED_BYTES = 8 << 20
_STRIP_BYTES = 4 * STRIP_PIXELS
_PART = re.compile(rf"{KIND}\.[0-9]{{1,12}}\.[0-9a-f]+")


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
    async def __call__(self, work: Callable[[], T], /, priority: Priority = ...) -> T: ...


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
        self._allowance, self._pictures = Allowance(), (Allowance(), Allowance(huge_limit_bytes()))
        self._reductions = Previews(_REDUCED_BYTES)
        self._reducing = defaultdict[tuple[BlobSource, bool], asyncio.Lock](asyncio.Lock)
        self._unpacking = asyncio.Lock()

    def routes(self) -> list[web.RouteDef]:
        return [web.get(LINK_PATH, self._get)]

    def expire(self, is_active: Callable[[str], bool]) -> None:
        self._previews.expire(is_active)
        self._reductions.expire(is_active)

    async def _get(self, request: web.Request) -> web.StreamResponse:
        link = Link.from_text(request.match_info["link"])
        if (here := request.query.get("at", "")) in link.holders:
            link = msgspec.structs.replace(link, holders=link.holders[link.holders.index(here) :])
        self._tally.reads += 1
        try:
            await self._require_kept(link.scan_id)
            await require_still_in_force(request)
        except Problem as problem:
            if problem.code != "unavailable":
                raise
            return self._send_elsewhere(request, link, f" {problem}")
        owner = request.get(GROUP) or link.scan_id  # The operator reads for every group.
        size_bytes = _STRIP_BYTES if link.packed_with is None else 2 * PIECE_BYTES + READ_BYTES
        size_bytes = max(size_bytes, 4 * (link.size or 0) ** 2)  # A reduced picture is held whole.
        if not self._allowance.admits(owner, size_bytes):
            return self._send_elsewhere(request, link)
        with self._allowance.holding(owner, size_bytes) as hold:
            response = Streamed(headers={"Content-Type": "application/octet-stream", **link.headers})
            source, opening, run = await self._source(link)
            try:
                with opening as read_at, contextlib.suppress(ConnectionError):
                    async with self._allowance.giving_way(hold):
                        await self._answer(request, response, Copy(link, source, read_at), run, owner)
            except NoCopyError as error:
                if not response.prepared:
                    return self._send_elsewhere(request, link, self._archive_fault(link, error))
                response.force_close()  # The reader gets too few bytes, never wrong ones.
            except Problem:
                if not response.prepared:
                    raise
                _drop(request, response)
            return response

    async def _source(self, link: Link) -> tuple[BlobSource, contextlib.AbstractContextManager[ReadAt], _Run]:
        """With what gives a thread in which the copy may be read."""
        if (blob := self._previews.get(link.scan_id, link.blob)) or is_part(link.blob):
            return self._disk, contextlib.nullcontext(blob_format.in_memory(blob or b"")), self._in_thread
        looks_in_archive = link.archived or len(link.holders) == 1
        archive = self._archive if looks_in_archive and self._archive and not await self._is_here(link) else None
        source = archive or self._disk

        async def run(work: Callable[[], T], priority: Priority = Priority.NEW_READ) -> T:
            """Only what fails in the thread counts against the copy, and not what fails on the reader's connection."""
            return await self._in_thread(source.judging(link.scan_id, link.blob)(work), priority, archive=archive)

        return source, source.opened(link.scan_id, link.blob), run

    async def _is_here(self, link: Link) -> bool:
        """A scan's folder may be left without any copy in it."""
        may_be = self._disk.has(link.scan_id, link.blob)
        return may_be and bool(await self._in_thread(lambda: self._disk.held(link.scan_id, [link.blob])))

    async def _answer(self, request: web.Request, response: Streamed, copy: Copy, run: _Run, owner: str) -> None:
        link, stream = copy.link, functools.partial(_stream, request, response, run)

        def begin() -> Content | Index:
            """It gives only the index if the whole picture must be in memory."""
            form = FORMS.get((index := copy.read_index()).magic)
            is_light = not form or form.streams or index.payload_bytes <= _STRIP_BYTES
            return copy.unpacked(index) if is_light and not _is_reduced(link, index) else index

        async def stream_whole(index: Index, make: Callable[[Copy], Content]) -> None:
            allowance = self._pictures[index.payload_bytes > HUGE_BYTES]
            size_bytes = index.payload_bytes + index.offsets[-1] * (copy.source is self._archive)
            await allowance.wait_for_room(owner, size_bytes)
            with allowance.holding(owner, size_bytes) as hold:
                content = await self._with_whole(copy, index, run, make)
                async with allowance.giving_way(hold):
                    await stream(content)

        if self._parts and is_part(link.blob):
            names = [link.blob, *_PART.findall(request.headers.get(LABEL_HEADER, ""))[:MOST_BLOBS]]
            read = functools.partial(self._parts.read, link.scan_id)
            return await stream(await run(lambda: early_parts(names, read), Priority.EARLY_READ))
        if link.packed_with is not None:
            draws, base = DRAWS_HEADER in request.headers, request.headers.get(BASE_HEADER)
            if not draws and (streaked := await run(copy.index_if_streaked)):
                return await stream_whole(streaked, lambda whole: whole.repacked(streaked))
            rests = REST.findall(request.headers.get(LABEL_HEADER, ""))[:MOST_BLOBS]
            return await stream(await run(functools.partial(copy.packed, base, rests, draws)))
        if isinstance(found := await run(begin), Content):
            return await stream(found)
        if _is_reduced(link, found):
            file = await self._reduction(copy, run, found, found.payload_bytes > HUGE_BYTES)
            return await stream(Content(len(file), [file]))
        return await stream_whole(found, lambda whole: whole.unpacked(found))

    async def _reduction(self, copy: Copy, run: _Run, index: Index, is_huge: bool) -> Bytes:
        link = copy.link

        def reduce(stored: Copy) -> bytes:
            whole, small = unpack_slice(link.blob, stored.read_at(index.offsets[-1], 0)), io.BytesIO()
            np.save(small, reduced(whole, link.size or 0))
            return small.getvalue()

        key = link.scan_id, f"{link.blob} {link.size}"
        if file := self._reductions.get(*key):
            return file
        async with self._reducing[copy.source, is_huge]:  # Another reader may make it meanwhile.
            file = self._reductions.get(*key) or await self._with_whole(copy, index, run, reduce)
            self._reductions.keep(*key, file)
            return file

    async def _with_whole(self, copy: Copy, index: Index, run: _Run, work: Callable[[Copy], T]) -> T:
        """An archived blob is fetched first. So unpacking neither waits for the archive, nor passes for its silence."""
        link, source, read_at = copy
        if source is self._archive:
            blob = bytearray()

            def fetch(start: int) -> None:
                blob.extend(read_at(min(_FETCHED_BYTES, index.offsets[-1] - start), start))

            for start in range(0, index.offsets[-1], _FETCHED_BYTES):
                await run(functools.partial(fetch, start), Priority.READING)
            copy = copy._replace(read_at=blob_format.in_memory(blob))
        judged = source.judging(link.scan_id, link.blob)(functools.partial(work, copy))
        return await self._in_thread(judged, is_huge=index.payload_bytes > HUGE_BYTES)

    async def _in_thread(
        self,
        work: Callable[[], T],
        priority: Priority = Priority.NEW_READ,
        is_huge: bool = False,
        archive: ArchiveSource | None = None,
    ) -> T:
        """The archive may hang, and a huge picture takes seconds. Such work waits for a turn but does not keep it."""
        async with self._unpacking if is_huge else contextlib.nullcontext():
            async with self._step(priority):
                if not (archive or is_huge):
                    return await self._pool.run(work, to_its_end=True)
            return await (archive.run(work) if archive else self._pool.run(work, to_its_end=True))

    def _archive_fault(self, link: Link, error: NoCopyError) -> str:
        """The scan may have been archived since the link was made."""
        if not self._archive or self._disk.has(link.scan_id, link.blob):
            return ""
        cause = error.__cause__
        reason: str | None = "it is missing or damaged"
        if isinstance(cause, OSError) and not isinstance(cause, FileNotFoundError):
            reason = "it does not answer" if isinstance(cause, TimeoutError) else cause.strerror
        return f" If the scan is archived, its file in the archive cannot be read ({reason}). Check archive_dir."

    def _send_elsewhere(self, request: web.Request, link: Link, cause: str = "") -> web.Response:
        """With the same signature, so that both end together."""
        if not (others := [it for it in link.holders[1:] if it in self._config.membership and it != link.holders[0]]):
            raise unavailable(f"No store could serve this just now.{cause}")
        url = self._config.url(self._config.membership[others[0]], "tier")
        return web.Response(status=307, headers={"Location": f"{url}{request.path}?{urlencode({'at': others[0]})}"})


def _is_reduced(link: Link, index: Index) -> bool:
    return link.size is not None and index.magic in FORMS and index.payload_bytes > NPY_HEADER_BYTES + 4 * link.size**2


async def _stream(request: web.Request, response: Streamed, run: _Run, content: Content) -> None:
    response.content_length = left_bytes = content.size_bytes
    if content.label:
        response.headers[LABEL_HEADER] = content.label
    await require_still_in_force(request)
    try:
        await response.prepare(request, pieces := content.first if request.method == "GET" else [])
        while pieces and (left_bytes := left_bytes - size_of(pieces)):
            pieces.clear()
            if not (pieces := await run(lambda: next_pieces(content.others), Priority.READING)):
                response.force_close()
            await response.write(pieces)
    except TimeoutError:
        _drop(request, response)


def _drop(request: web.Request, response: web.StreamResponse) -> None:
    """Closing would keep the bytes that the reader has not taken."""
    response.force_close()
    if request.transport:
        request.transport.abort()
