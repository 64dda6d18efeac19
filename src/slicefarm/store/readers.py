"""Serving slices and previews to readers who follow a signed link.

Readers have two threads of their own, and each holds one block at a time, so neither many nor slow ones hold up a scan.
"""

import asyncio
import contextlib
from collections import OrderedDict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import msgspec
from aiohttp import web

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.format import Bytes, ReadAt
from slicefarm.blobs.protocol import Link
from slicefarm.model.config import ClusterConfig, node_named
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import unavailable
from slicefarm.net.server import LINK_PATH
from slicefarm.store.disk import Disk, NoCopyError

T = TypeVar("T")

READER_THREADS = 2
_MAX_READERS = 256
_READER_SILENCE_S = 30
_PREVIEW_BYTES = 256_000_000


class Previews:
    """The latest previews, in memory only."""

    def __init__(self) -> None:
        self._blobs: OrderedDict[tuple[str, str], Bytes] = OrderedDict()
        self._size_bytes = 0

    def get(self, scan_id: str, name: str) -> Bytes | None:
        return self._blobs.get((scan_id, name))

    def keep(self, scan_id: str, name: str, blob: Bytes) -> None:
        self._size_bytes += len(blob) - len(self._blobs.pop((scan_id, name), b""))
        self._blobs[scan_id, name] = blob
        while self._size_bytes > _PREVIEW_BYTES and len(self._blobs) > 1:
            self._size_bytes -= len(self._blobs.popitem(last=False)[1])

    def forget(self, scan_id: str) -> None:
        for key in [key for key in self._blobs if key[0] == scan_id]:
            self._size_bytes -= len(self._blobs.pop(key))


class ReaderService:
    def __init__(self, config: ClusterConfig, disk: Disk, previews: Previews, pool: ThreadPoolExecutor) -> None:
        self._config, self._disk, self._previews, self._pool = config, disk, previews, pool
        self._credentials = Credentials(config.secret)
        self._readers = asyncio.Semaphore(_MAX_READERS)

    def routes(self) -> list[web.RouteDef]:
        return [web.get(LINK_PATH, self._get)]

    async def _get(self, request: web.Request) -> web.StreamResponse:
        link = Link.from_text(request.match_info["link"])
        if self._readers.locked():
            return self._send_elsewhere(link)
        async with self._readers:
            response = web.StreamResponse(headers={"Content-Type": "application/octet-stream", **link.headers})
            try:
                with self._open(link) as read_at, contextlib.suppress(ConnectionError):
                    await self._stream(request, response, link.blob, read_at)
            except NoCopyError:
                if not response.prepared:
                    return self._send_elsewhere(link)
                response.force_close()  # The reader gets too few bytes, never wrong ones.
            return response

    def _open(self, link: Link) -> contextlib.AbstractContextManager[ReadAt]:
        if preview := self._previews.get(link.scan_id, link.blob):
            return contextlib.nullcontext(blob_format.in_memory(preview))
        return self._disk.reading(link.scan_id, link.blob)

    async def _stream(self, request: web.Request, response: web.StreamResponse, name: str, read_at: ReadAt) -> None:
        index = await self._in_thread(lambda: blob_format.verify(name, read_at))
        response.content_length = index.payload_bytes
        await response.prepare(request)
        blocks = blob_format.unpack(name, read_at, index)
        while request.method == "GET" and (block := await self._in_thread(lambda: next(blocks, None))):
            try:
                await asyncio.wait_for(response.write(block), _READER_SILENCE_S)
            except TimeoutError:
                return response.force_close()
        return None

    async def _in_thread(self, work: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._pool, work)

    def _send_elsewhere(self, link: Link) -> web.Response:
        onward = msgspec.structs.replace(link, holders=link.holders[1:])
        if not onward.holders:
            raise unavailable("No store could serve this just now.")
        url = self._config.url(node_named(self._config.stores, onward.holders[0]), "tier")
        return web.Response(status=307, headers={"Location": url + onward.path(self._credentials)})
