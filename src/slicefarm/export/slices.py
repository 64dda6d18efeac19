"""Exporting slices: each slab waits until it is published, is read over many streams, and is written by a thread."""

import asyncio
import contextlib
import functools
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from slicefarm.client import AsyncClient
from slicefarm.export import grey
from slicefarm.export.draft import Draft, Slab, drafting
from slicefarm.export.feed import Feed, require_slices_to_come, room_for
from slicefarm.export.formats import format_of
from slicefarm.export.formats.volume import Images, Volume
from slicefarm.export.pieces import is_intact, write_piece
from slicefarm.export.record import (
    GreyRange,
    OnProgress,
    Record,
    Request,
    record_of,
    unwatched,
)
from slicefarm.export.tasks import all_of
from slicefarm.model.errors import invalid
from slicefarm.model.recipe import Recipe

T = TypeVar("T")

_THREADS = 16


async def export_slices_async(
    client: AsyncClient,
    scan: str,
    out: Path | str,
    bits: int = 32,
    grey_range: GreyRange | None = None,
    on_progress: OnProgress = unwatched,
) -> Record:
    """Writes every slice to `out`: an `.h5` file, a `.zarr` folder, or any other folder for a TIFF stack.

    It follows a scan that is still running. `out` appears once it is whole, and after any interruption the same call
    carries on. 16 bits get a range that holds every value, unless `grey_range` names one.
    """
    if bits not in (16, 32):
        raise invalid(f"An export has 16 or 32 bits, not {bits!r}.")
    if grey_range is not None and bits != 16:
        raise invalid("A grey range is for 16-bit output. Ask for 16 bits too, or leave it out.")
    kind, asked_range = format_of(Path(out)), None if grey_range is None else grey.checked(grey_range)
    require_slices_to_come(scan, await client.status(scan))
    recipe = await client.recipe(scan)
    request = Request(
        scan=scan,
        scan_id=recipe.id,
        content="slices",
        missing_frames=recipe.settings.lost_frames,
        bits=bits,
        grey_range=asked_range,
    )
    with (
        drafting(Path(out), request, kind) as draft,
        contextlib.closing(Feed(client, scan, recipe.settings)) as feed,
        ThreadPoolExecutor(_THREADS) as piece_threads,
        ThreadPoolExecutor(_THREADS) as slab_threads,
    ):
        if isinstance(draft, Record):
            return draft
        return await _Export(client, request, recipe, kind, draft, feed, slab_threads, piece_threads, on_progress).run()


@dataclass(frozen=True)
class _Export:
    client: AsyncClient
    request: Request
    recipe: Recipe
    kind: type[Volume]
    draft: Draft
    feed: Feed
    slab_threads: ThreadPoolExecutor
    piece_threads: ThreadPoolExecutor
    on_progress: OnProgress

    async def run(self) -> Record:
        self.on_progress(0, self.recipe.settings.rows)
        outcomes: list[Any] = await all_of([self.feed.follow(), self._write_in_one_grey_range()])
        slabs: list[Slab] = outcomes[1]
        warnings = []
        if clipped := sum(slab.clipped for slab in slabs):
            warnings.append(f"{clipped:,} voxels lie outside the grey range, and were clipped to its ends.")
        final_recipe = await self.client.recipe(self.request.scan)  # The centre and the flaws come late.
        record = record_of(self.request, final_recipe, self.draft.grey_range, _value_range(slabs), warnings)
        await self._in_thread(self._volume().describe, self.draft.root, record)
        await self._in_thread(self.draft.finish)
        return record

    async def _write_in_one_grey_range(self) -> list[Slab]:
        """A range guessed from some rows usually spares a pass. If it clips anything, the true one takes its place."""
        if self.request.bits == 16 and not self.draft.grey_range:
            self.draft.restart(await self._guess_grey_range(), [])
        slabs = await self._write_volume()
        if not self.request.grey_range and any(slab.clipped for slab in slabs):
            self.draft.restart(_value_range(slabs), [])
            slabs = await self._write_volume()
        return slabs

    async def _guess_grey_range(self) -> GreyRange:
        room = room_for(self.recipe.settings.slice_bytes)

        async def extremes(row: int) -> list[float]:
            await self.feed.until_published(range(row, row + 1))
            async with room:
                image = await self.feed.read(row)
                return await self._in_thread(lambda: [float(image.min()), float(image.max())])

        lows, highs = zip(*await all_of(map(extremes, grey.sampled_rows(self.recipe.settings.rows))), strict=True)
        return grey.with_headroom(min(lows), max(highs))

    async def _write_volume(self) -> list[Slab]:
        volume, claimed = self._volume(), {slab.first_row: slab for slab in self.draft.claimed}
        room, done = room_for(volume.slab_rows * self.recipe.settings.slice_bytes), 0
        if not self.draft.root.exists():
            self.draft.require_room(volume.shape[0] * volume.slice_bytes)
        await self._in_thread(volume.prepare, self.draft.root)

        async def save(rows: range) -> Slab:
            nonlocal done
            await self.feed.until_published(rows)
            async with room:
                slab = claimed.get(rows.start)
                if not slab or not await self._in_thread(self._is_intact, slab):
                    images = await all_of(map(self.feed.read, rows))
                    slab = await self._in_thread(self._write_slab, volume, rows, images)
            done += len(rows)
            self.on_progress(done, self.recipe.settings.rows)
            return slab

        return await all_of(map(save, volume.slabs()))

    def _is_intact(self, slab: Slab) -> bool:
        return all(is_intact(self.draft.root, receipt) for receipt in slab.receipts)

    def _write_slab(self, volume: Volume, rows: range, images: Images) -> Slab:
        low, high = min(float(image.min()) for image in images), max(float(image.max()) for image in images)
        clipped = 0
        if volume.grey:
            if low < volume.grey[0] or high > volume.grey[1]:
                clipped = sum(grey.count_clipped(image, volume.grey) for image in images)
            images = [grey.to_levels(image, volume.grey) for image in images]
        each = self.piece_threads.map if volume.packs else map
        receipts = list(each(functools.partial(write_piece, self.draft.root), volume.pieces(rows, images)))
        self.draft.note(slab := Slab(rows.start, low, high, clipped, receipts))
        return slab

    def _volume(self) -> Volume:
        return self.kind(self.request, self.recipe, self.draft.grey_range)

    async def _in_thread(self, work: Callable[..., T], *arguments: object) -> T:
        return await asyncio.get_running_loop().run_in_executor(self.slab_threads, work, *arguments)


def _value_range(slabs: list[Slab]) -> tuple[float, float]:
    return min(slab.low for slab in slabs), max(slab.high for slab in slabs)
