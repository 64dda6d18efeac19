"""Joining a *stack*, scans of one sample at several heights, into one volume.

Each scan is a *layer*, with an offset in the joined volume. Where layers overlap, each fades towards its own end.
A row that had no beam gives a slice of zeros. Such an *unlit* slice is neither compared nor blended.
"""

import asyncio
import functools
import itertools
import math
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from slicefarm.blobs.strips import Image
from slicefarm.client import AsyncClient
from slicefarm.export import overlaps
from slicefarm.export.metadata import Layer, first_row_of
from slicefarm.export.whole_overlap import SIDE, WholeOverlap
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
        """From the top. Of the ways to read the heights, exactly one must match in every overlap, with evidence."""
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
        found, failures = dict[tuple[Layer, ...], bool](), list[str]()
        readings = _readings(recipes, [*map(float, self.heights_mm)], [*map(float, self.offsets)])
        for scan in recipes:
            while (state := (await client.wait(scan, 1)).state) != "complete":
                if state == "stalled":
                    raise Problem(409, state, f"Scan {scan} has stalled, so there is no whole stack to export.")
        lit = {scan: await _lit_rows(client, scan, recipe.settings.slices) for scan, recipe in recipes.items()}
        for firsts in readings:
            planned = [
                Layer(scan, recipes[scan].id, recipes[scan].settings.slices, (first - min(firsts), 0.0, 0.0))
                for first, scan in sorted(zip(firsts, recipes, strict=True))
            ]
            try:
                steps = [await _step(client, *pair, lit, self.as_given) for pair in itertools.pairwise(planned)]
            except Problem as problem:
                if problem.code != "no_match":
                    raise
                failures.append(str(problem))
            else:
                found[_placed(planned, steps)] = len(readings) == 1 or any(step.is_evident for step in steps)
        if len(evident := [layers for layers, is_evident in found.items() if is_evident]) == 1:
            return evident[0]
        advice = "Give each scan's first slice with --offsets."
        if len(found) > 1:
            raise _no_match(f"The overlaps match whichever way the heights count. {advice}")
        if found:
            advice = f"If the heights count the other way, the overlaps show nothing that tells a height. {advice}"
        else:
            advice = "Check the heights and the centres. To join them all the same, give --offsets and --as-given."
        raise _no_match(" ".join([*dict.fromkeys(failures), advice * (not self.as_given)]).strip())


class _Step(NamedTuple):
    """From one layer's offset to the next one's."""

    by: tuple[float, float, float]
    is_evident: bool = False


class _Fit(NamedTuple):
    offset: float
    is_evident: bool
    side: int
    """At which the slices' noise is slight."""
    rows: list[int]
    """Those of the upper scan that were compared."""


def depth_of(layers: Sequence[Layer]) -> int:
    return max((math.floor(layer.offset[0]) + layer.slices for layer in layers), default=0)


def _readings(
    recipes: Mapping[str, Recipe], heights_mm: Sequence[float], offsets: Sequence[float]
) -> list[list[float]]:
    """Each has the place of every scan's first slice. A height is that of the whole detector, also for a re-run."""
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
    firsts = list(map(_first_slice_on_the_detector, recipes.values()))
    return [
        [sign * 1000 * mm / pixel_um / settings[0].bin + first for mm, first in zip(some, firsts, strict=True)]
        for some in stages
        for sign in (1, -1)
    ]


def _first_slice_on_the_detector(recipe: Recipe) -> float:
    """A helix's height is that at its first projection."""
    helix = recipe.settings.helix
    return first_row_of(recipe) / recipe.settings.bin + (helix.first_row if helix else 0)


def _placed(planned: Sequence[Layer], steps: Sequence[_Step]) -> tuple[Layer, ...]:
    """From the top, which a correction may have given to another scan."""
    offsets = [np.zeros(3)]
    for step in steps:
        offsets.append(np.round(offsets[-1] + step.by, 2))
    moved = np.round(offsets - min(offsets, key=lambda offset: offset[0]), 2).tolist()
    layers = (
        Layer(one.scan, one.scan_id, one.slices, (z, y, x)) for one, (z, y, x) in zip(planned, moved, strict=True)
    )
    return tuple(sorted(layers, key=lambda layer: layer.offset[0]))


async def _lit_rows(client: AsyncClient, scan: str, slices: int) -> range:
    """From the first to the last."""
    first, stop = 0, slices
    while first < stop and not (await client.slice(scan, first)).any():
        first += 1
    while first < stop and not (await client.slice(scan, stop - 1)).any():
        stop -= 1
    return range(first, stop)


async def _step(client: AsyncClient, upper: Layer, lower: Layer, lit: Mapping[str, range], as_given: bool) -> _Step:
    given, pair = lower.offset[0] - upper.offset[0], f"{lower.scan} below {upper.scan}"
    if min(upper.slices - round(given), lower.slices) < (0 if as_given else _LEAST_OVERLAP):
        raise _no_match(f"With {pair}, they lie {given:.1f} slices apart, and do not overlap.")
    if as_given:
        return _Step((given, 0.0, 0.0))
    down, is_evident, side, compared = await _fit(client, upper, lower, lit)

    async def overlap_at(offsets: range) -> tuple[WholeOverlap, dict[int, Image]]:
        above = await _reduced(client, upper, range(offsets.start, offsets.stop + lower.slices), lit, SIDE)
        below = await _reduced(client, lower, range(-offsets.stop, upper.slices - offsets.start), lit, SIDE)
        return await asyncio.to_thread(WholeOverlap, above, below, down), below

    whole, below = await overlap_at(among := range(round(given) - _REACH - 2, round(given) + _REACH + 3))
    if await asyncio.to_thread(whole.repeats_between, given, down):
        down = given
    if better := await asyncio.to_thread(whole.better_than, down, among):
        if not better.is_sure and abs(better.offset - given) > 1:
            where = f"at an offset of about {better.offset:.0f} than of {down:.1f}"
            raise _no_match(f"With {pair}, their slices match better {where}, but at no one height.")
        down, is_evident = better.offset if better.is_sure else given, True
    if await asyncio.to_thread(whole.differs_at, down):
        raise _no_match(f"With {pair} at an offset of {down:.1f}, they show different things in their overlap.")
    if await asyncio.to_thread(
        whole.has_unshared_details, down
    ):  # That may be harmless, unless they share them elsewhere.
        everywhere, _ = await overlap_at(among := range(-lower.slices, upper.slices))
        if (far := await asyncio.to_thread(everywhere.better_than, down, among)) and abs(far.offset - down) > 1:
            raise _no_match(
                f"With {pair}, their slices match better at an offset of about {far.offset:.0f} than of {down:.1f}."
            )
        is_evident = False
    rows, asides = dict.fromkeys([await asyncio.to_thread(whole.clearest_row, down), *compared]), []
    for row in [row for row in rows if row is not None and row - round(down) in below][: 2 if None in rows else 1]:
        images = await client.slice(upper.scan, row), await client.slice(lower.scan, row - round(down))
        asides.append(await asyncio.to_thread(overlaps.sideways, *images, side))
    # Rings may fit better aside by chance, but not the same way in two slices.
    aside = asides[0] if asides and math.dist(asides[0], asides[-1]) < math.hypot(*asides[0]) / 2 else (0.0, 0.0)
    return _Step((down, *aside), is_evident)


async def _reduced(
    client: AsyncClient, layer: Layer, rows: Sequence[int], lit: Mapping[str, range], side: int = overlaps.SIDE
) -> dict[int, Image]:
    """Those of these slices that are lit."""
    there = (row for row in rows if row in lit[layer.scan])
    images = {k: await asyncio.to_thread(overlaps.reduced, await client.slice(layer.scan, k), side) for k in there}
    return {row: image for row, image in images.items() if image.any()}


async def _fit(client: AsyncClient, upper: Layer, lower: Layer, lit: Mapping[str, range]) -> _Fit:
    """By a few slices, in fine detail."""
    given, high, low = lower.offset[0] - upper.offset[0], lit[upper.scan], lit[lower.scan]
    shared = range(max(high.start, low.start + round(given)), min(high.stop, low.stop + round(given)))
    try:
        return await _fit_at(min((shared.start + shared.stop) // 2, high.stop - 1), client, upper, lower, lit)
    except Problem as problem:  # The true overlap may begin below the middle of the given one.
        if (
            problem.code != "no_match"
            or not (fit := await _fit_at(high.stop - 2, client, upper, lower, lit)).is_evident
        ):
            raise
        return fit


async def _fit_at(place: int, client: AsyncClient, upper: Layer, lower: Layer, lit: Mapping[str, range]) -> _Fit:
    """By the upper layer's lit slices that are nearest to this row."""
    given, pair = lower.offset[0] - upper.offset[0], f"{lower.scan} below {upper.scan}"
    high, low = lit[upper.scan], lit[lower.scan]

    def overlap(down: int) -> range:
        return range(max(high.start, low.start + down), min(high.stop, low.stop + down))

    reduced = functools.partial(_reduced, client, lit=lit)

    async def has_evidence(down: int) -> bool:
        """In the slices that were compared, or else further apart."""
        shared = overlap(down)
        near = [row for row in above if row in shared]
        for rows in near, near[1:], shared[len(shared) // 4 : -len(shared) // 4], shared:
            ends = [*rows[:1], *rows[-1:]]
            ones, others = await reduced(upper, ends), await reduced(lower, [row - down for row in ends])
            images = [*ones.values()], [*others.values()]
            if len(ones) == len(others) == 2 and await asyncio.to_thread(overlaps.change_alike, *images, match.side):
                return True
        return False

    shared = overlap(round(given))
    unlit = _no_match(f"With {pair}, they lie {given:.1f} slices apart, and their rows with beam do not overlap.")
    for middle in sorted({place, *shared[::4]}, key=lambda row: abs(row - place)):  # A detector may have gaps.
        above = await reduced(upper, range(middle - 2, middle + 2))
        below = await reduced(lower, range(middle - round(given) - _REACH - 2, middle - round(given) + _REACH + 2))
        if is_checked := sum(row - round(given) in below for row in above) >= _LEAST_OVERLAP:
            break
    if min(len(above), len(below)) < _LEAST_OVERLAP:
        raise unlit
    match = await asyncio.to_thread(overlaps.best_offset, above, below, given)
    evident = match.offset if match.offset is not None and await has_evidence(round(match.offset)) else None
    if evident is None and not is_checked:
        raise unlit
    if evident is None and match.refutes_given:
        where = f"within {_REACH} of an offset of {given:.1f}"
        raise _no_match(f"With {pair}, their slices match nowhere {where}, or at no one height.")
    return _Fit(given if evident is None else evident, evident is not None, match.side, [*above])


def _no_match(detail: str) -> Problem:
    return Problem(422, "no_match", detail)


class StackReader:
    """Reads the joined volume's slices, as a `SliceReader` does a scan's. Its scans are complete."""

    def __init__(self, client: AsyncClient, layers: Sequence[Layer], slice_bytes: int) -> None:
        self._readers = {layer: client.slice_reader(layer.scan, slice_bytes) for layer in layers}
        self._client, self._lit = client, dict[Layer, range]()
        self._room = asyncio.Semaphore(max(1, (1 << 27) // slice_bytes))

    def close(self) -> None:
        for reader in self._readers.values():
            reader.close()

    async def follow(self, rows: Sequence[int], check: Callable[[ScanStatus], None]) -> AsyncIterator[list[int]]:
        for layer, reader in self._readers.items():
            async for _ in reader.follow(range(layer.slices), check):
                pass
            self._lit[layer] = await _lit_rows(self._client, layer.scan, layer.slices)
        yield list(rows)

    async def read(self, images: Mapping[int, Image]) -> None:
        for row, image in images.items():
            async with self._room:
                shares, part = self._shares(row), np.empty_like(image)
                image.fill(0)
                unlit = list[float]()
                for (layer, own), share in shares.items():
                    await self._readers[layer].read({own: part})
                    weight = share / sum(shares.values())
                    await asyncio.to_thread(overlaps.add_moved, image, part, weight, layer.offset[1:])
                    if len(shares) > 1 and not await asyncio.to_thread(part.any):
                        unlit.append(weight)
                if 0 < len(unlit) < len(shares):
                    image /= 1 - sum(unlit)

    def _shares(self, row: int) -> dict[tuple[Layer, int], float]:
        """Of the layers' own slices in this one. A layer counts by how far its nearer lit end is."""
        places = {layer: row - layer.offset[0] for layer in self._readers}
        return {
            (layer, own): share * min(z + 1 - self._lit[layer].start, self._lit[layer].stop - z)
            for layer, z in places.items()
            for own, share in overlaps.between(z)
            if own in self._lit[layer]
        }
