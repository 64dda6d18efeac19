"""Joining a *stack*, scans of one sample at several heights, into one volume.

Each scan is a *layer*, with an offset in the joined volume. Where layers overlap, each fades towards its own end.
"""

import asyncio
import itertools
import math
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from slicefarm.blobs.strips import Image
from slicefarm.client import AsyncClient
from slicefarm.export import overlaps
from slicefarm.export.metadata import Layer
from slicefarm.model.api import ScanStatus
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.recipe import Recipe

_STAGE_KEYS = ("stage_y_mm", "stage_z_mm")
"""Facilities differ in which of these is vertical, and in which way it counts."""
_REACH = 12
"""An offset is searched for within so many slices of the given one."""
_LEAST_OVERLAP = 2


@dataclass(frozen=True)
class Stack:
    """Without heights or offsets, the stage's heights come from the scans' metadata."""

    scans: Sequence[str]
    heights_mm: Sequence[float] = ()
    offsets: Sequence[float] = ()
    """Each scan's first slice in the joined volume."""
    as_given: bool = False
    """The offsets are neither refined nor checked."""

    async def layers(self, client: AsyncClient, recipes: Mapping[str, Recipe]) -> tuple[Layer, ...]:
        """From the top. Of the ways to read the heights, exactly one must make every overlap match."""
        if len(self.scans) != len(recipes) or len(recipes) < 2:
            raise invalid("A stack has two scans or more, and each only once.")
        shapes = {
            (one.settings.slice_columns, one.settings.bin, one.settings.pixel_size_um) for one in recipes.values()
        }
        if len(shapes) > 1 or any(
            one.settings.is_series or (one.origin and one.origin.asked.sweep) for one in recipes.values()
        ):
            raise invalid("A stack joins ordinary scans, whose slices all have one width, binning and pixel size.")
        if self.as_given and not self.offsets:
            raise invalid("Only the overlaps show which way the heights count. With --as-given, give --offsets.")
        found, failures = list[tuple[Layer, ...]](), list[str]()
        readings = _readings(recipes, self.heights_mm, self.offsets)
        for scan in recipes:
            while (state := (await client.wait(scan, 1)).state) != "complete":
                if state == "stalled":
                    raise Problem(409, state, f"Scan {scan} has stalled, so there is no whole stack to export.")
        for firsts in readings:
            planned = [
                Layer(scan, recipes[scan].id, recipes[scan].settings.slices, (first - min(firsts), 0.0, 0.0))
                for first, scan in sorted(zip(firsts, recipes, strict=True))
            ]
            layers = planned[:1]
            try:
                for upper, lower in itertools.pairwise(planned):
                    step = await _step(client, upper, lower, self.as_given)
                    z, y, x = np.round(np.add(layers[-1].offset, step), 2).tolist()
                    layers.append(Layer(lower.scan, lower.scan_id, lower.slices, (z, y, x)))
            except Problem as problem:
                if problem.code != "no_match":
                    raise
                failures.append(str(problem))
            else:
                found.append(tuple(layers))
        if len(set(found)) > 1:
            raise _no_match(
                "The overlaps match whichever way the heights count. Give each scan's first slice with --offsets."
            )
        if not found:
            advice = "Check the heights and the centres. To join them all the same, give --offsets and --as-given."
            raise _no_match(" ".join([*dict.fromkeys(failures), advice * (not self.as_given)]).strip())
        return found[0]


def depth_of(layers: Sequence[Layer]) -> int:
    return max((math.floor(layer.offset[0]) + layer.slices for layer in layers), default=0)


def _readings(
    recipes: Mapping[str, Recipe], heights_mm: Sequence[float], offsets: Sequence[float]
) -> list[list[float]]:
    """Each has the place of every scan's first slice."""
    given = [*heights_mm, *offsets]
    if given and (len(given) != len(recipes) or (heights_mm and offsets) or not all(abs(one) < 1e9 for one in given)):
        raise invalid(f"Give either --heights-mm or --offsets, with one number for each of the {len(recipes)} scans.")
    if offsets:
        return [list(offsets)]
    settings = [recipe.settings for recipe in recipes.values()]
    recorded = ([(one.metadata or {}).get(key) for one in settings] for key in _STAGE_KEYS)
    numbers = ([float(one) for one in some if isinstance(one, int | float)] for some in recorded)
    stages = [heights_mm] if heights_mm else [some for some in numbers if len(set(some)) == len(settings)]
    if not stages or not (pixel_um := settings[0].pixel_size_um):
        raise invalid(
            "The scans' metadata has no stage_y_mm or stage_z_mm that differs. Give --heights-mm, or --offsets."
            if not stages
            else "Heights need the pixel size, which these scans lack. Give each scan's first slice with --offsets."
        )
    return [[sign * 1000 * mm / pixel_um / settings[0].bin for mm in some] for some in stages for sign in (1, -1)]


async def _step(client: AsyncClient, upper: Layer, lower: Layer, as_given: bool) -> tuple[float, float, float]:
    """From the upper layer's offset to the lower one's."""
    given, pair = lower.offset[0] - upper.offset[0], f"{lower.scan} below {upper.scan}"
    if (overlap := min(upper.slices - round(given), lower.slices)) < (0 if as_given else _LEAST_OVERLAP):
        raise _no_match(f"With {pair}, they lie {given:.1f} slices apart, and do not overlap.")
    if as_given:
        return given, 0.0, 0.0

    async def reduced(layer: Layer, rows: Sequence[int]) -> dict[int, Image]:
        there = (row for row in rows if 0 <= row < layer.slices)
        return {row: await asyncio.to_thread(overlaps.reduced, await client.slice(layer.scan, row)) for row in there}

    middle = overlap // 2
    above = await reduced(upper, range(round(given) + middle - 2, round(given) + middle + 2))
    below = await reduced(lower, range(middle - _REACH - 2, middle + _REACH + 2))
    if (down := await asyncio.to_thread(overlaps.best_offset, above, below, given)) is None:
        raise _no_match(f"With {pair}, their slices match nowhere within {_REACH} of an offset of {given:.1f}.")
    row = next(row for row in above if row - round(down) in below)
    images = await client.slice(upper.scan, row), await client.slice(lower.scan, row - round(down))
    return down, *await asyncio.to_thread(overlaps.sideways, *images)


def _no_match(detail: str) -> Problem:
    return Problem(422, "no_match", detail)


class StackReader:
    """Reads the joined volume's slices, as a `SliceReader` does a scan's. Its scans are complete."""

    def __init__(self, client: AsyncClient, layers: Sequence[Layer], slice_bytes: int) -> None:
        self._readers = {layer: client.slice_reader(layer.scan, slice_bytes) for layer in layers}
        self._room = asyncio.Semaphore(max(1, (1 << 27) // slice_bytes))

    def close(self) -> None:
        for reader in self._readers.values():
            reader.close()

    async def follow(self, rows: Sequence[int], check: Callable[[ScanStatus], None]) -> AsyncIterator[list[int]]:
        for layer, reader in self._readers.items():
            async for _ in reader.follow(range(layer.slices), check):
                pass
        yield list(rows)

    async def read(self, images: Mapping[int, Image]) -> None:
        for row, image in images.items():
            async with self._room:
                shares, part = self._shares(row), np.empty_like(image)
                image.fill(0)
                for (layer, own), share in shares.items():
                    await self._readers[layer].read({own: part})
                    weight = share / sum(shares.values())
                    await asyncio.to_thread(overlaps.add_moved, image, part, weight, layer.offset[1:])

    def _shares(self, row: int) -> dict[tuple[Layer, int], float]:
        """Of the layers' own slices in this one. A layer counts by how far its nearer end is."""
        places = {layer: row - layer.offset[0] for layer in self._readers}
        return {
            (layer, own): share * min(z + 1, layer.slices - z)
            for layer, z in places.items()
            for own, share in overlaps.between(z)
            if 0 <= own < layer.slices
        }
