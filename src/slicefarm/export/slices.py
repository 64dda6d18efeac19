"""Exporting slices: each slab waits until it is published, and is then read and written by a thread."""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, TypeVar, get_args

import msgspec

from slicefarm.blobs.pictures import tally_of
from slicefarm.blobs.strips import Image
from slicefarm.client import AsyncClient
from slicefarm.export import grey
from slicefarm.export.draft import Draft, Slab, drafting, sync_tree, unchanged, writing_to
from slicefarm.export.feed import Feed, sized_recipe, volumes_of
from slicefarm.export.formats import format_of
from slicefarm.export.formats.ome_zarr import OmeZarr
from slicefarm.export.formats.volume import Band, Volume
from slicefarm.export.metadata import GreyRange, Metadata, Ngff, OnProgress, Request, metadata_of, unwatched
from slicefarm.export.pieces import Receipt, is_intact, write_piece
from slicefarm.export.ranges import Values
from slicefarm.export.region import Unit, region_of
from slicefarm.export.stack import Stack, depth_of
from slicefarm.model.errors import invalid
from slicefarm.model.looking import Tally
from slicefarm.model.paths import exists
from slicefarm.model.recipe import Recipe, by_volume
from slicefarm.model.scan import volume_name
from slicefarm.net.tasks import all_of, together

T = TypeVar("T")

_THREADS = 8
_SMALL_VOLUMES_BYTES = 1 << 29
"""As many volumes of a series are written at once as fit in this."""


async def export_slices_async(
    client: AsyncClient,
    scan: str | Stack,
    out: Path | str,
    bits: int = 32,
    grey_range: GreyRange | None = None,
    on_progress: OnProgress = unwatched,
    *,
    crop: Sequence[slice] = (),
    bin: int = 1,
    unit: Unit = "1/pixel",
    volumes: slice | None = None,
    ngff: Ngff | None = None,
    grey_percentiles: tuple[float, float] | None = None,
) -> Metadata:
    """Writes every slice to `out`: an `.h5` or `.npy` file, a `.zarr` folder, or any other folder for a TIFF stack.

    It follows a scan that is still running. `out` appears once it is whole, and after any interruption the same call
    carries on. 8 or 16 bits get a range that holds every value, unless `grey_range` or `grey_percentiles` names one.
    `crop` is as in `numpy.s_[10:50, :, 100:400]`, and `bin` then averages cubes of that side. Of a series it writes all
    `volumes`, or a range of them.
    """
    if grey_percentiles is not None and (bits == 32 or grey_range is not None):
        raise invalid("grey_percentiles need 8 or 16 bits, and take the place of grey_range.")
    percentiles = None if grey_percentiles is None else (float(grey_percentiles[0]), float(grey_percentiles[1]))
    asked = await plan_export(client, scan, out, bits, grey_range, crop, bin, unit, volumes, ngff)
    return await write_export(client, *asked, Path(out), on_progress, percentiles)


async def plan_export(
    client: AsyncClient,
    scan: str | Stack,
    out: Path | str,
    bits: int,
    grey_range: GreyRange | None,
    crop: Sequence[slice],
    bin: int,
    unit: Unit,
    volumes: slice | None,
    ngff: Ngff | None,
) -> tuple[Request, Recipe]:
    if bits not in (8, 16, 32):
        raise invalid(f"An export has 8, 16 or 32 bits, not {bits!r}.")
    if grey_range is not None and bits == 32:
        raise invalid("A grey range is for 8-bit or 16-bit output. Ask for those bits too, or leave it out.")
    kind, asked_range = format_of(Path(out)), None if grey_range is None else grey.checked(grey_range)
    if ngff not in (None, *get_args(Ngff)) or (ngff and kind is not OmeZarr):
        raise invalid("The version of OME-Zarr is 0.4 or 0.5, and is for an OUT that ends in .zarr.")
    names = [await client.pinned(name) for name in ([scan] if isinstance(scan, str) else scan.scans)]
    recipes = {name: await sized_recipe(client, name, volumes) for name in names}
    layers = () if isinstance(scan, str) else await replace(scan, scans=names).layers(client, recipes)
    recipe = recipes[name := layers[0].scan if layers else names[0]]
    if volumes and not recipe.settings.is_series:
        raise invalid(f"{name} is not a series, so it has no volumes to choose from.")
    request = Request(
        scan=name,
        scan_id=recipe.id,
        content="slices",
        missing_frames=sum(each.settings.lost_frames for each in recipes.values()),
        bits=int(bits),
        grey_range=asked_range,
        region=region_of(recipe, crop, bin, unit, depth_of(layers)),
        volumes=await volumes_of(client, name, volumes or slice(None)) if recipe.settings.is_series else None,
        stack=layers,
        ngff=ngff or "0.4",
    )
    return request, recipe


async def write_export(
    client: AsyncClient,
    request: Request,
    recipe: Recipe,
    out: Path,
    on_progress: OnProgress,
    percentiles: tuple[float, float] | None = None,
) -> Metadata:
    kind = format_of(out)
    if percentiles:
        await (values := Values(percentiles)).add(client, request, recipe)
        request = msgspec.structs.replace(request, grey_range=values.grey_range())
    with drafting(out, request, kind) as draft, ThreadPoolExecutor(_THREADS) as threads:
        if isinstance(draft, Metadata):
            return await asyncio.to_thread(unchanged, out, draft, kind)
        return await _Export(client, request, recipe, kind, draft, threads, on_progress).run(percentiles)


def convert(slices: Image, recipe: Recipe, name: str, out: Path) -> None:
    """Writes the slices that were made from the file `name` to the new `out`, as an export would, and syncs it."""
    lost, volumes = recipe.settings.lost_frames, (0, len(slices)) if recipe.settings.is_series else None
    slices = slices.reshape(-1, *slices.shape[-2:])
    request = Request(scan=name, scan_id=recipe.id, content="slices", missing_frames=lost, bits=32, volumes=volumes)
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
    threads: ThreadPoolExecutor
    on_progress: OnProgress

    async def run(self, percentiles: tuple[float, float] | None) -> Metadata:
        self.on_progress(0, self._volume().slices)
        slabs, others = await self._write_in_one_grey_range(), [layer.scan for layer in self.request.stack[1:]]
        warnings = [f"{scan}: {text}" for scan in others for text in (await self.client.recipe(scan)).warnings]
        if clipped := sum(slab.clipped for slab in slabs):
            warnings.append(f"{clipped:,} voxels lie outside the grey range, and were clipped to its ends.")
        final_recipe = await self.client.recipe(self.request.scan)  # The centre and the flaws come late.
        warnings += await self._warnings_of_volumes(final_recipe.warnings)
        metadata = metadata_of(
            self.request, final_recipe, _receipts(slabs), self.draft.grey_range, _value_range(slabs), warnings
        )
        metadata = msgspec.structs.replace(metadata, percentiles=percentiles)
        await self._in_thread(self._volume().describe, self.draft.root, metadata)
        await self._in_thread(self.draft.finish)
        return metadata

    async def _warnings_of_volumes(self, shared: list[str]) -> list[str]:
        """From their statuses, since a recipe is refused while the records of its frames are out of reach."""
        numbers, warnings = iter(range(*self.request.volumes or (0, 0))), dict[int, list[str]]()

        async def ask() -> None:
            for number in numbers:
                own = await self.client.status(volume_name(self.request.scan, number))
                warnings[number] = [text for text in own.warnings if text not in shared]

        await all_of(ask() for _ in range(_THREADS))
        return by_volume(warnings)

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
        volume = self._volume()
        sampled = [range(row, row + 1) for row in grey.sampled_rows(volume.shape[0])]
        ends = [
            await self._fed(time, sampled, lambda feed, rows: feed.take(rows, _extremes))
            for time in {0, len(volume.volumes) - 1}
        ]
        lows, highs = zip(*itertools.chain(*ends), strict=True)
        return grey.with_headroom(min(lows), max(highs), self.request.bits or 16)

    async def _write_volume(self) -> list[Slab]:
        volume, claimed = self._volume(), {slab.first_row: slab for slab in self.draft.claimed}
        done, times = 0, iter(range(len(volume.volumes)))
        if not exists(self.draft.root):
            self.draft.require_room(volume.slices * volume.slice_bytes)
        await self._in_thread(volume.prepare, self.draft.root)

        async def save(feed: Feed, rows: range) -> Slab:
            nonlocal done
            own = range(first := rows.start % volume.shape[0], first + len(rows))
            await feed.until_published(own)
            slab = claimed.get(rows.start)
            if not slab or not await self._in_thread(self._is_intact, slab):
                write = functools.partial(self._write_slab, volume, rows)
                if volume.grey and feed.is_cut_at_stores:
                    slab = await feed.take_levels(own, 8 * volume.dtype.itemsize, volume.grey, write)
                else:
                    slab = await feed.take(own, write)
            done += len(rows)
            self.on_progress(done, volume.slices)
            return slab

        async def one_by_one() -> list[Slab]:
            return [slab for time in times for slab in await self._fed(time, volume.slabs_at(time), save)]

        at_once = _SMALL_VOLUMES_BYTES // (volume.shape[0] * volume.region.bin * volume.settings.slice_bytes)
        return list(itertools.chain(*await all_of(one_by_one() for _ in range(min(max(at_once, 1), _THREADS)))))

    async def _fed(
        self, time: int, slabs: list[range], work: Callable[[Feed, range], Coroutine[Any, Any, T]]
    ) -> list[T]:
        """Works on slabs of one volume, while its feed follows it."""
        request, volume = self.request, self._volume()
        scan = volume_name(request.scan, volume.volumes[time]) if request.volumes else request.scan
        feed = Feed(self.client, scan, self.recipe, volume.slab_rows, request.region, request.stack, request.bits or 32)
        with contextlib.closing(feed):
            async with together() as group:
                following = group.create_task(feed.follow())
                outcomes = await group.create_task(all_of(work(feed, rows) for rows in slabs))
                following.cancel()
        return outcomes

    def _is_intact(self, slab: Slab) -> bool:
        return all(is_intact(self.draft.root, receipt) for receipt in slab.receipts)

    def _write_slab(self, volume: Volume, rows: range, pixels: Band, of_levels: Tally | None = None) -> Slab:
        """With a tally, the pixels are grey levels already."""
        seen = [of_levels] if of_levels else []

        def as_stored(band: Band) -> Band:
            if of_levels:
                return band
            seen.append(tally_of(band, volume.grey))
            return grey.to_levels(band, volume.grey, volume.dtype) if volume.grey else band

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
