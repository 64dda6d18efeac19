"""Reading a scan's slices as they are published, each checked against its published digest.

A large slice is never whole in memory: one thread takes a slab from its sockets a band at a time, into one buffer. So
the size of a slice does not limit how many are under way. Bands are megabytes, since after every call into C a thread
has to queue for the interpreter's lock.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from typing import TypeVar

import numpy as np
import xxhash
from numpy.typing import NDArray

from slicefarm.client import AsyncClient
from slicefarm.export.bands import Bands, bands_of, raw
from slicefarm.export.downloads import STREAMS, BrokenDownloadError, Download, Downloads
from slicefarm.export.tasks import all_of
from slicefarm.model.api import ScanStatus
from slicefarm.model.errors import Problem
from slicefarm.model.scan import ScanSettings

T = TypeVar("T")

log = logging.getLogger(__name__)

POLL_S = 0.2
_STREAMS_WHILE_RUNNING = 2
_MOST_CONNECTIONS = 64
_HELD_BYTES = 1 << 29
_THREADED_BYTES = 1 << 20
_TURN_BYTES = 1 << 20
_TRIES = 3
_MOST_NPY_HEADER_BYTES = 4096


class Feed:
    """Slices are published during a scan's tail, so until it is complete this reads gently.

    It never asks for a slice that is not final, since the cluster would put that slice first.
    """

    def __init__(self, client: AsyncClient, scan: str, settings: ScanSettings, slab_rows: int, band_lines: int) -> None:
        self._client, self._scan, self._settings, self._band_lines = client, scan, settings, band_lines
        self._published = [asyncio.Event() for _ in range(settings.rows)]
        self._digests: dict[int, str] = {}
        self._downloads, self._large = Downloads(client.authority), settings.slice_bytes >= _THREADED_BYTES
        self._streams, self._slabs = (asyncio.Semaphore(_STREAMS_WHILE_RUNNING) for _ in range(2))
        self._room = asyncio.Semaphore(most_held(slab_rows * settings.slice_bytes))
        band_bytes = slab_rows * band_lines * settings.slice_bytes // settings.columns
        self._most_slabs = most_held(2 * band_bytes)  # As much again for working copies.
        if self._large:
            self._most_slabs = min(self._most_slabs, _MOST_CONNECTIONS // slab_rows)

    def close(self) -> None:
        self._downloads.close()

    async def follow(self) -> None:
        """Returns once every slice is published. Raises if they never will be."""
        after = 0
        while True:
            require_slices_to_come(self._scan, await self._client.status(self._scan))
            for publication in await self._client.publications(self._scan, after):
                after, self._digests[publication.row] = publication.seq, publication.digest
                self._published[publication.row].set()
            if self._complete:
                break
            await asyncio.sleep(POLL_S)
        for _ in range(STREAMS - _STREAMS_WHILE_RUNNING):
            self._streams.release()
        for _ in range(self._most_slabs - _STREAMS_WHILE_RUNNING):
            self._slabs.release()

    async def until_published(self, rows: range) -> None:
        for row in rows:
            await self._published[row].wait()

    async def take(self, rows: range, work: Callable[[Bands], T]) -> T:
        """Has a thread do `work` on a published slab. It must take every band.

        The last band comes only once the digests are known to match. If they do not, or a store fails, taking a band
        raises, and `work` is called again from the start.
        """
        async with self._slabs:
            if self._large and (self._complete or len(rows) == 1):  # A stream for each slice would not be gentle.
                links = await all_of(self._client.slice_link(self._scan, row) for row in rows)
                with contextlib.suppress(BrokenDownloadError):  # The client tries every copy, and raises the cause.
                    return await self._downloads.in_thread(self._stream, rows, links, work)
            async with self._room:
                images = await all_of(map(self._read_whole, rows))
                return await self._downloads.in_thread(work, bands_of(images, self._band_lines))

    @property
    def _complete(self) -> bool:
        return len(self._digests) == len(self._published)

    def _stream(self, rows: range, links: list[str], work: Callable[[Bands], T]) -> T:
        with self._downloads.start(links) as downloads, np.errstate(all="ignore"):  # A band may be garbage.
            return work(self._bands(downloads, [self._digests[row] for row in rows]))

    def _bands(self, downloads: list[Download], digests: list[str]) -> Bands:
        side, received = self._settings.columns, [xxhash.xxh3_128(self._header(each)) for each in downloads]
        buffers = np.empty((len(downloads), self._band_lines, side), "<f4")
        for first in range(0, side, self._band_lines):
            band = buffers[:, : side - first]
            turn = _TURN_BYTES if len(band) > 1 else band.nbytes  # A store drops a reader that pauses for long.
            for start in range(0, band[0].nbytes, turn):
                for download, lines, digest in zip(downloads, band, received, strict=True):
                    download.fill(piece := raw(lines)[start : start + turn])
                    digest.update(piece)
            if first + self._band_lines >= side and [digest.hexdigest() for digest in received] != digests:
                raise BrokenDownloadError
            yield band

    def _header(self, download: Download) -> bytearray:
        if not 0 < (size := download.size - self._settings.slice_bytes) <= _MOST_NPY_HEADER_BYTES:
            raise BrokenDownloadError
        download.fill(memoryview(header := bytearray(size)))
        return header

    async def _read_whole(self, row: int) -> NDArray[np.float32]:
        async with self._streams:
            for _ in range(_TRIES):
                file = await self._client.slice_file(self._scan, row)
                if xxhash.xxh3_128_hexdigest(file) == self._digests[row]:
                    pixels = np.frombuffer(file, "<f4", offset=len(file) - self._settings.slice_bytes)
                    return pixels.reshape(self._settings.columns, -1)
                log.warning("Slice %d of %s came with other bytes than were published.", row, self._scan)
        detail = f"Slice {row} of {self._scan} differed from its published digest {_TRIES} times, and was not kept."
        raise Problem(502, "wrong_slice", f"{detail} Something between the stores and this machine alters data.")


def most_held(size_bytes: int) -> int:
    """How many things of this size may be in memory. With two, one can be read while the other is written."""
    return min(max(_HELD_BYTES // size_bytes, 2), STREAMS)


def require_slices_to_come(scan: str, status: ScanStatus) -> None:
    if not (what := {"stalled": "has stalled", "cancelled": "was cancelled", "failed": "has failed"}.get(status.state)):
        return
    missing = status.frames - status.saved_frames
    flag = " --incomplete" if missing else ""
    detail = (
        f"Scan {scan} {what}, with {status.final_slices:,} of {status.rows:,} slices final and {missing:,} of "
        f"{status.frames:,} frames missing, so there is no whole volume to export. "
        f"`slicefarm rerun{flag}` reconstructs the frames that it has, and `slicefarm export --frames` saves them."
    )
    if status.warnings:  # If the scan failed, this is why.
        detail += f" Its first warning is {status.warnings[0]!r}."
    raise Problem(409, status.state, detail)
