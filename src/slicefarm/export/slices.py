"""Exporting slices: each slab waits until it is published, and is then read and written by a thread."""

import asyncio
import contextlib
import functools
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from slicefarm.blobs.strips import Image
from slicefarm.client import AsyncClient
from slicefarm.client.tasks import all_of
from slicefarm.export import grey
from slicefarm.export.draft import Draft, Slab, drafting, sync_tree, unchanged, writing_to
from slicefarm.export.feed import Feed, sized_recipe
from slicefarm.export.formats import format_of
from slicefarm.export.formats.volume import Band, Volume
from slicefarm.export.metadata import GreyRange, Metadata, OnProgress, Request, metadata_of, unwatched
from slicefarm.export.pieces import Receipt, is_intact, write_piece
from slicefarm.export.region import Unit, region_of
from slicefarm.model.errors import invalid
from slicefarm.model.paths import exists
from slicefarm.model.recipe import Recipe

T = TypeVar("T")

_THREADS = 8


async def export_slices_async(
    client: AsyncClient,
    scan: str,
    out: Path | str,
    bits: int = 32,
    grey_range: GreyRange | None = None,
    on_progress: OnProgress = unwatched,
    *,
    crop: Sequence[slice] = (),
    bin: int = 1,
    unit: Unit = "1/pixel",
) -> Metadata:
    """Writes every slice to `out`: an `.h5` or `.npy` file, a `.zarr` folder, or any other folder for a TIFF stack.

    It follows a scan that is still running. `out` appears once it is whole, and after any interruption the same call
    carries on. 8 or 16 bits get a range that holds every value, unless `grey_range` names one. `crop` is as in
    `numpy.s_[10:50, :, 100:400]`, and `bin` then averages cubes of that side.
    """
    if bits not in (8, 16, 32):
        raise invalid(f"An export has 8, 16 or 32 bits, not {bits!r}.")
    if grey_range is not None and bits == 32:
        raise invalid("A grey range is for 8-bit or 16-bit output. Ask for those bits too, or leave it out.")
    kind, asked_range = format_of(Path(out)), None if grey_range is None else grey.checked(grey_range)
    recipe = await sized_recipe(client, scan)
    request = Request(
        scan=scan,
        scan_id=recipe.id,
        content="slices",
        missing_frames=recipe.settings.lost_frames,
        bits=bits,
        grey_range=asked_range,
        region=region_of(recipe, crop, bin, unit),
    )
    feed = Feed(client, scan, recipe, kind(request, recipe, None).slab_rows, request.region)
    with drafting(Path(out), request, kind) as draft, ThreadPoolExecutor(_THREADS) as threads, contextlib.closing(feed):
        if isinstance(draft, Metadata):
            return await asyncio.to_thread(unchanged, Path(out), draft, kind)
        return await _Export(client, request, recipe, kind, draft, feed, threads, on_progress).run()


def convert(slices: Image, recipe: Recipe, name: str, out: Path) -> None:
    """Writes the slices that were made from the file `name` to the new `out`, as an export would, and syncs it."""
    lost = recipe.settings.lost_frames
    request = Request(scan=name, scan_id=recipe.id, content="slices", missing_frames=lost, bits=32)
    volume = format_of(out)(request, recipe, None)

    def write(rows: range) -> Slab:
        pieces = volume.pieces(rows, volume.bands(pixels := slices[rows.start : rows.stop]))
        return Slab(rows.start, *_extremes(pixels), 0, [write_piece(out, piece) for piece in pieces])

    with writing_to(out), ThreadPoolExecutor(_THREADS) as threads:
        volume.prepare(out)
        slabs = list(threads.map(write, volume.slabs()))
        volume.describe(out, metadata_of(request, recipe, _receipts(slabs), None, _value_range(slabs)))
        sync_tree(out)


@dataclass(frozen=True)
class _Export:
    client: AsyncClient
    request: Request
    recipe: Recipe
    kind: type[Volume]
    draft: Draft
    feed: Feed
    threads: ThreadPoolExecutor
    on_progress: OnProgress

    async def run(self) -> Metadata:
        self.on_progress(0, self._volume().shape[0])
        outcomes: list[Any] = await all_of([self.feed.follow(), self._write_in_one_grey_range()])
        slabs: list[Slab] = outcomes[1]
        warnings = []
        if clipped := sum(slab.clipped for slab in slabs):
            warnings.append(f"{clipped:,} voxels lie outside the grey range, and were clipped to its ends.")
        final_recipe = await self.client.recipe(self.request.scan)  # The centre and the flaws come late.
        metadata = metadata_of(
            self.request, final_recipe, _receipts(slabs), self.draft.grey_range, _value_range(slabs), warnings
        )
        await self._in_thread(self._volume().describe, self.draft.root, metadata)
        await self._in_thread(self.draft.finish)
        return metadata

    async def _write_in_one_grey_range(self) -> list[Slab]:
        """A range guessed from some rows usually spares a pass. If it clips anything, the true one takes its place."""
        if self.request.bits != 32 and not self.draft.grey_range:
            self.draft.restart(await self._guess_grey_range(), [])
        slabs = await self._write_volume()
        if not self.request.grey_range and any(slab.clipped for slab in slabs):
            self.draft.restart(_value_range(slabs), [])
            slabs = await self._write_volume()
        return slabs

    async def _guess_grey_range(self) -> GreyRange:
        sampled = (range(row, row + 1) for row in grey.sampled_rows(self._volume().shape[0]))
        lows, highs = zip(*await all_of(self.feed.take(rows, _extremes) for rows in sampled), strict=True)
        return grey.with_headroom(min(lows), max(highs), self.request.bits or 16)

    async def _write_volume(self) -> list[Slab]:
        volume, claimed = self._volume(), {slab.first_row: slab for slab in self.draft.claimed}
        done = 0
        if not exists(self.draft.root):
            self.draft.require_room(volume.shape[0] * volume.slice_bytes)
        await self._in_thread(volume.prepare, self.draft.root)

        async def save(rows: range) -> Slab:
            nonlocal done
            await self.feed.until_published(rows)
            slab = claimed.get(rows.start)
            if not slab or not await self._in_thread(self._is_intact, slab):
                slab = await self.feed.take(rows, functools.partial(self._write_slab, volume, rows))
            done += len(rows)
            self.on_progress(done, volume.shape[0])
            return slab

        return await all_of(map(save, volume.slabs()))

    def _is_intact(self, slab: Slab) -> bool:
        return all(is_intact(self.draft.root, receipt) for receipt in slab.receipts)

    def _write_slab(self, volume: Volume, rows: range, pixels: Image) -> Slab:
        seen: list[tuple[float, float, int]] = []

        def as_stored(band: Band) -> Band:
            (low, high), span = _extremes(band), volume.grey
            clipped = grey.count_clipped(band, span) if span and (low < span[0] or high > span[1]) else 0
            seen.append((low, high, clipped))
            return grey.to_levels(band, span, volume.dtype) if span else band

        pieces = volume.pieces(rows, map(as_stored, volume.bands(pixels)))
        write = functools.partial(write_piece, self.draft.root)
        receipts = list(self.threads.map(write, pieces) if volume.has_independent_pieces else map(write, pieces))
        lows, highs, clipped = zip(*seen, strict=True)
        self.draft.note(slab := Slab(rows.start, min(lows), max(highs), sum(clipped), receipts))
        return slab

    def _volume(self) -> Volume:
        return self.kind(self.request, self.recipe, self.draft.grey_range)

    async def _in_thread(self, work: Callable[..., T], *arguments: object) -> T:
        return await asyncio.get_running_loop().run_in_executor(self.threads, work, *arguments)


def _extremes(band: Band) -> tuple[float, float]:
    return float(band.min()), float(band.max())


def _value_range(slabs: list[Slab]) -> tuple[float, float]:
    return min(slab.low for slab in slabs), max(slab.high for slab in slabs)


def _receipts(slabs: list[Slab]) -> list[Receipt]:
    return [receipt for slab in slabs for receipt in slab.receipts]
