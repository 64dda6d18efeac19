"""Reading a scan's slices as they are published, each checked against its published digest."""

import asyncio
import io
import logging

import numpy as np
import xxhash
from numpy.typing import NDArray

from slicefarm.client import AsyncClient
from slicefarm.export.downloads import Downloads
from slicefarm.model.api import ScanStatus
from slicefarm.model.errors import Problem
from slicefarm.model.scan import ScanSettings

log = logging.getLogger(__name__)

POLL_S = 0.2
STREAMS = 16
_STREAMS_WHILE_RUNNING = 2
_HELD_BYTES = 1 << 29
_THREADED_BYTES = 1 << 20
_TRIES = 3
_NPY_HEADER_BYTES = 4096


class Feed:
    """Slices are published during a scan's tail, so until it is complete this reads gently.

    It never asks for a slice that is not final, since the cluster would put that slice first.
    """

    def __init__(self, client: AsyncClient, scan: str, settings: ScanSettings) -> None:
        self._client, self._scan = client, scan
        self._published = [asyncio.Event() for _ in range(settings.rows)]
        self._digests: dict[int, str] = {}
        self._streams = asyncio.Semaphore(_STREAMS_WHILE_RUNNING)
        self._downloads, self._large = Downloads(client, STREAMS), settings.slice_bytes >= _THREADED_BYTES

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
            if len(self._digests) == len(self._published):
                break
            await asyncio.sleep(POLL_S)
        for _ in range(STREAMS - _STREAMS_WHILE_RUNNING):
            self._streams.release()

    async def until_published(self, rows: range) -> None:
        for row in rows:
            await self._published[row].wait()

    async def read(self, row: int) -> NDArray[np.float32]:
        """For a row that is published."""
        async with self._streams:
            if self._large and (direct := await self._downloads.slice_file(self._scan, row, self._digests[row])):
                return _pixels(direct)
            for _ in range(_TRIES):
                file = await self._client.slice_file(self._scan, row)
                if xxhash.xxh3_128_hexdigest(file) == self._digests[row]:
                    return _pixels(file)
                log.warning("Slice %d of %s came with other bytes than were published.", row, self._scan)
        detail = f"Slice {row} of {self._scan} differed from its published digest {_TRIES} times, and was not written."
        raise Problem(502, "wrong_slice", f"{detail} Something between the stores and this machine alters data.")


def room_for(size_bytes: int) -> asyncio.Semaphore:
    """Bounds how many things of this size are in memory. With two, one can be read while the other is written."""
    return asyncio.Semaphore(min(max(_HELD_BYTES // size_bytes, 2), 2 * STREAMS))


def require_slices_to_come(scan: str, status: ScanStatus) -> None:
    if status.state not in ("stalled", "cancelled"):
        return
    missing = status.frames - status.saved_frames
    what = "was cancelled" if status.state == "cancelled" else "has stalled"
    flag = " --incomplete" if missing else ""
    detail = (
        f"Scan {scan} {what}, with {status.final_slices:,} of {status.rows:,} slices final and {missing:,} of "
        f"{status.frames:,} frames missing, so there is no whole volume to export. "
        f"`slicefarm rerun{flag}` reconstructs the frames that it has, and `slicefarm export --frames` saves them."
    )
    if status.warnings:  # Where the cluster itself cancelled the scan, this is why.
        detail += f" Its first warning is {status.warnings[0]!r}."
    raise Problem(409, status.state, detail)


def _pixels(file: bytes | memoryview) -> NDArray[np.float32]:
    """A view of a `.npy` file's array, where `np.load` would copy it."""
    header = io.BytesIO(file[:_NPY_HEADER_BYTES])
    np.lib.format.read_magic(header)
    shape, _, dtype = np.lib.format.read_array_header_1_0(header)
    return np.frombuffer(file, dtype, offset=header.tell()).reshape(shape)
