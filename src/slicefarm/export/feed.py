"""Handing a scan's slices to the threads that write them, a slab at a time, as they are published.

Slabs are unpacked into a few buffers that are used again and again, since new memory costs more than writing it out.
"""

import asyncio
import functools
import math
import mmap
import operator
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import numpy as np

from slicefarm.blobs.strips import Image
from slicefarm.client import AsyncClient
from slicefarm.client.packed import STREAMS
from slicefarm.export.metadata import GreyRange, Layer
from slicefarm.export.region import Region
from slicefarm.export.stack import StackReader
from slicefarm.model.api import ScanStatus
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.looking import Tally
from slicefarm.model.recipe import Recipe
from slicefarm.model.scan import series_name, volume_name

T = TypeVar("T")

_HELD_BYTES = 1 << 30


class Feed:
    """Its rows are those of the region."""

    def __init__(
        self,
        client: AsyncClient,
        scan: str,
        recipe: Recipe,
        slab_rows: int,
        region: Region | None = None,
        stack: Sequence[Layer] = (),
        bits: int = 32,
    ) -> None:
        size_bytes = recipe.settings.slice_bytes
        self._reader = StackReader(client, stack, size_bytes) if stack else client.slice_reader(scan, size_bytes)
        self._scan, self._is_whole = scan, not region
        self._region, side = region or Region.whole(recipe), recipe.settings.slice_columns
        self._published = {row: asyncio.Event() for row in self._region.slices_of(range(self._region.shape[0]))}
        self._client, self.is_cut_at_stores = client, not stack and self._region.travels_sooner_cut(side, bits)
        at_once = min(region.bin, 1 + _HELD_BYTES // 4 // size_bytes) if region else slab_rows
        self._read_shape = 0 if self.is_cut_at_stores else at_once, side, side
        held_bytes = 4 * (math.prod(self._read_shape) + (slab_rows * math.prod(region.shape[1:]) if region else 0))
        self._room = asyncio.Semaphore(min(max(_HELD_BYTES // held_bytes, 1 + (held_bytes < _HELD_BYTES)), STREAMS))
        self._idle: list[Image] = []
        self._writers = ThreadPoolExecutor(STREAMS)

    def close(self) -> None:
        """Returns once no thread is at work, so that nothing is written afterwards."""
        self._reader.close()
        self._writers.shutdown(cancel_futures=True)

    async def follow(self) -> None:
        """Returns once every slice is published. Raises if they never will be."""
        check = functools.partial(require_slices_to_come, self._scan)
        async for rows in self._reader.follow(list(self._published), check):
            for row in rows:
                self._published[row].set()

    async def until_published(self, rows: range) -> None:
        for row in self._region.slices_of(rows):
            await self._published[row].wait()

    async def take(self, rows: range, work: Callable[[Image], T]) -> T:
        """Has a thread do `work` on a slab, once its slices are published and have matched their digests."""
        await self.until_published(rows)
        async with self._room:
            if self.is_cut_at_stores:
                slab = _whole_pages((len(rows), *self._region.shape[1:]))
                slab[:] = self._region.in_its_unit(await self._client.box(self._scan, self._region.box(rows)))
                return await asyncio.wrap_future(self._writers.submit(work, slab))
            buffer = self._idle.pop() if self._idle else _whole_pages(self._read_shape)
            if self._is_whole:
                await self._reader.read(dict(zip(rows, slab := buffer[: len(rows)], strict=True)))
            else:
                slab = _whole_pages((len(rows), *self._region.shape[1:]))
                for row, plane in zip(rows, slab, strict=True):
                    await self._read_plane(row, plane, buffer)
            outcome = await asyncio.wrap_future(self._writers.submit(work, slab))
            self._idle.append(buffer)
            return outcome

    async def _read_plane(self, row: int, plane: Image, buffer: Image) -> None:
        region = self._region
        slices, sums = region.slices_of(range(row, row + 1)), np.zeros(plane.shape) if region.bin > 1 else plane
        for first in range(0, len(slices), len(buffer)):
            await self._reader.read(images := dict(zip(slices[first:], buffer, strict=False)))
            await asyncio.wrap_future(self._writers.submit(region.add, buffer[: len(images)], sums))
        await asyncio.wrap_future(self._writers.submit(region.finish, sums, plane))

    async def take_levels(self, rows: range, bits: int, span: GreyRange, work: Callable[[Any, Tally], T]) -> T:
        """The same for a slab that `is_cut_at_stores`, which make its grey levels too."""
        await self.until_published(rows)
        async with self._room:
            region = self._region
            levels, tally = await self._client.box_and_tally(self._scan, region.box(rows), region.grey(bits, span))
            return await asyncio.wrap_future(self._writers.submit(work, levels, region.tally(tally, span)))


async def sized_recipe(client: AsyncClient, scan: str, volumes: slice | None = None) -> Recipe:
    """Waits until the slices' width is known. Raises if they never will all be there.

    With some `volumes` of a series, the last one stands for them. Each other is judged when its turn comes.
    """
    judged, status = scan, await fresh_status(client, scan)
    if volumes and volumes.stop is not None and status.volumes is not None:
        judged = volume_name(scan, (await volumes_of(client, scan, volumes))[1] - 1)
        status = await fresh_status(client, judged)
    require_slices_to_come(judged, status)
    await client.slice_columns(judged, status, functools.partial(require_slices_to_come, judged))
    return await client.recipe(scan)


async def volumes_of(client: AsyncClient, scan: str, wanted: slice) -> tuple[int, int]:
    """Of a series. Without an end, it waits until the series' length is known."""
    while (status := await client.status(scan)).state != "complete" and wanted.stop is None and not status.projections:
        require_slices_to_come(scan, status)
        await client.wait(scan, 1)
    first, stop = wanted.start or 0, (status.volumes or 0) if wanted.stop is None else wanted.stop
    if wanted.step not in (None, 1) or not 0 <= first < stop <= (status.volumes or 0):
        raise invalid(f"The volumes are {first}:{stop}, but must hold some of 0:{status.volumes}, and nothing else.")
    return operator.index(first), operator.index(stop)


async def fresh_status(client: AsyncClient, scan: str) -> ScanStatus:
    """That of a stalled scan may trail its last acknowledgements. Asking for a missing frame brings it up to date."""
    if (status := await client.status(scan)).state != "stalled" or not status.missing_frames:
        return status
    kind, indexes = next(iter(status.missing_frames.items()))
    await client.is_saved(series_name(scan), kind, indexes[0])
    return await client.status(scan)


def _whole_pages(shape: tuple[int, ...]) -> Image:
    """It starts at a page, as a direct write needs."""
    floats = np.empty(math.prod(shape) + mmap.PAGESIZE, np.float32)
    return floats[-floats.ctypes.data % mmap.PAGESIZE // floats.itemsize :][: math.prod(shape)].reshape(shape)


def require_slices_to_come(scan: str, status: ScanStatus) -> None:
    if not (what := {"stalled": "has stalled", "cancelled": "was cancelled", "failed": "has failed"}.get(status.state)):
        return
    if status.volumes is not None and status.volume is None:
        raise Problem(409, status.state, f"Series {scan} {what}. Name the volumes that are final with --volumes.")
    missing = status.frames - status.saved_frames
    flag, when = " --incomplete" if missing else "", " once that cause is removed" * (status.state == "failed")
    warning = f"Its first warning is {status.warnings[0]!r}. " if status.warnings else ""  # If it failed, this is why.
    detail = (
        f"Scan {scan} {what}, with {status.final_slices:,} of {status.rows:,} slices final and {missing:,} of "
        f"{status.frames:,} frames missing, so there is no whole volume to export. {warning}"
        f"`slicefarm rerun{flag}` reconstructs the frames that it has{when}, "
        "and `slicefarm export --frames` saves them."
    )
    raise Problem(409, status.state, detail)
