"""Previews, made only for rows that a reader asks for, on at most a quarter of the cores.

A running sum is simply inverted. What it lacks, as before its scan's flats or centre, is *sketched*: some of those
projections go into a sum of their own, with stand-ins for whatever has not come. No slice depends on any of this.
"""

import asyncio
import functools
import logging
import math
import time
from bisect import bisect_left
from collections.abc import Awaitable, Callable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from slicefarm import engine
from slicefarm.blobs.bands import unpack_bands
from slicefarm.blobs.pictures import reduced
from slicefarm.blobs.slices import Packed, pack_slice
from slicefarm.engine.check.sinogram import binned
from slicefarm.engine.rounding import rounded
from slicefarm.model.errors import unavailable
from slicefarm.model.messages import Preview, Task
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings, slot
from slicefarm.net.complaints import Complaints
from slicefarm.net.leader import LeaderClient
from slicefarm.net.loops import Bell
from slicefarm.worker.computing import Computer
from slicefarm.worker.conveyor import Conveyor, Job, KnownScan
from slicefarm.worker.fetching import Fetcher, Pixels
from slicefarm.worker.returning import Returner

log = logging.getLogger(__name__)

_SHARE, _BURST_S = 0.25, 3.0
"""Of the cores. What was not used in the last seconds may be used at once, as for an overview."""
_LEAST_ANGLES, _ANGLES_A_PIXEL, _MOST_FETCHED_ANGLES = 256, 2, 128
_USUAL_LAG_S, _LAGGING_SHARE = 2.0, 0.2
"""A sum that is behind by more than both is helped out with a sketch."""
_MOST_REFERENCES, _MOST_AT_ONCE = 5, 64
_SKETCH_BYTES, _LEAST_COLUMNS = 1 << 25, 128
_OPEN_BEAM_QUANTILE = 0.99

_Work = Callable[[], tuple[NDArray[np.float32], int]]
"""Gives the picture and its number of projections."""
_Made = tuple[Packed, int, float]
"""The packed picture, its number of projections, and how long it kept a core busy."""
_Frames = dict[FrameKind, NDArray[np.generic]]


class Previewer:
    def __init__(
        self, conveyor: Conveyor[Pixels], fetcher: Fetcher, computer: Computer, returner: Returner, leader: LeaderClient
    ) -> None:
        self._conveyor, self._fetcher, self._computer = conveyor, fetcher, computer
        self._returner, self._leader = returner, leader
        self._complaints = Complaints(log)
        self._under_way: set[tuple[str, int]] = set()
        self._fetching = asyncio.Lock()
        """Projections that are not staged cost the stores a read each, so one sketch at a time may fetch them."""

    async def keep_previewing(self, news: Bell, cores: int) -> None:
        """Many previews may wait for stores and for the leader at once. Only their work takes turns on the cores."""
        room, lanes, paid_at_s = asyncio.Semaphore(_MOST_AT_ONCE), asyncio.Semaphore(cores), 0.0

        async def compute(work: Callable[[], _Made]) -> _Made:
            nonlocal paid_at_s
            async with lanes:
                await asyncio.sleep(max(0, paid_at_s - time.monotonic()))
                made = await asyncio.to_thread(work)
                paid_at_s = max(paid_at_s, time.monotonic() - _BURST_S) + made[-1] / cores / _SHARE
                return made

        async def preview(scan: KnownScan, row: int, size: int) -> None:
            with self._complaints.noting("Cannot make a preview", Exception):
                await self._preview(scan, row, size, compute)
            self._under_way.remove((scan.id, row))
            room.release()

        async with asyncio.TaskGroup() as previews:
            while await room.acquire():
                previews.create_task(preview(*await news.until(self._next)))

    def _next(self) -> tuple[KnownScan, int, int] | None:
        for scan in self._conveyor.scans.values():
            for row in scan.to_preview:
                if (scan.id, row) not in self._under_way:
                    self._under_way.add((scan.id, row))
                    return scan, row, scan.to_preview.pop(row)
        return None

    async def _preview(self, scan: KnownScan, row: int, size: int, compute: Callable[..., Awaitable[_Made]]) -> None:
        jobs = (job for job in self._conveyor.jobs.values() if job.scan is scan and row in job.task.rows)
        job, assumed = max(jobs, key=lambda job: job.position, default=None), list[str]()
        saved = {kind: _saved(scan, kind) for kind in FRAME_KINDS}
        count = len(saved["projections"])
        least = max(1, count - max(_USUAL_LAG_S * scan.settings.fps, _LAGGING_SHARE * count)) if scan.stand_ins else 1
        if job and job.projections >= least:
            make: _Work | None = functools.partial(self._computer.preview, job, row)
        else:
            make = await self._sketch(scan, job, row, size, saved, assumed)
        if not make:
            return

        def pack() -> _Made:
            began, (image, projections) = time.thread_time(), make()
            packed = pack_slice(slot("previews", row), *rounded(reduced(image, size), scan.settings.tolerance))
            return packed, projections, time.thread_time() - began

        packed, projections, _ = await compute(pack)
        store = await self._returner.store_preview(scan.id, packed)
        preview = Preview(scan.id, row, projections, packed.digest, store, size, assumed)
        await self._leader.call("/previews", preview, type(None))
        scan.to_preview.pop(row, None)  # Orders that came meanwhile still asked for it.

    async def _sketch(
        self,
        scan: KnownScan,
        job: Job[Pixels] | None,
        row: int,
        size: int,
        saved: dict[FrameKind, list[int]],
        assumed: list[str],
    ) -> _Work | None:
        """Gathers the frames, adds to `assumed` what it makes do with, and returns the work for a thread."""
        settings, stand_ins, task = scan.detector, scan.stand_ins, Task(scan.id, row, row + 1)
        band, come = scan.band(task), saved["projections"]
        if not stand_ins or len(come) < 2:
            return None
        most = min(_SKETCH_BYTES // (len(band) * settings.row_bytes), max(_LEAST_ANGLES, _ANGLES_A_PIXEL * size))
        staged, fetched = dict(job.staged if job else {}), dict[int, Pixels]()
        summed = job if job and job.projections else None
        for count in (max(2, most), _MOST_FETCHED_ANGLES):
            planned = _spread(come, count)
            wanted = planned[bisect_left(planned, summed.position) if summed else 0 :]
            if len(lacking := [position for position in wanted if position not in staged]) <= _MOST_FETCHED_ANGLES:
                break
        if lacking:
            async with self._fetching:
                fetched = await self._fetcher.fetch(scan, band, lacking)
        staged = {position: staged[position] for position in wanted if position in staged}
        if len(positions := [*staged, *fetched]) < min(2, len(wanted)):
            raise unavailable("Its projections did not come.")
        if len(made_from := sorted(planned[: len(planned) - len(wanted)] + positions)) < len(come):
            assumed.append(f"It is made from {len(made_from):,} of the {len(come):,} projections so far.")
        if settings.center is None:
            settings = replace(settings, center=stand_ins.center)
            assumed.append(f"The centre, {stand_ins.center:g}, is {stand_ins.center_source}.")
        references = {kind: await self._references(scan, kind, saved[kind], band, assumed) for kind in FRAME_KINDS[:2]}
        first, skipped_rows = settings.position("projections", 0), band.start - job.band.start if job else 0

        def make() -> tuple[NDArray[np.float32], int]:
            so_far, added = self._computer.preview(summed, row) if summed else (None, 0)  # It has grown meanwhile.
            earlier, later = made_from[: (cut := bisect_left(made_from, first + added))], made_from[cut:]
            if so_far is not None and not later:
                return so_far, added
            frames = {kind: unpack_bands(bands, range(len(band)), settings) for kind, bands in references.items()}
            parts = (staged, range(skipped_rows, skipped_rows + len(band))), (fetched, range(len(band)))
            pixels = np.concatenate([unpack_bands(list(bands.values()), rows, settings) for bands, rows in parts])
            frames["projections"] = pixels[np.argsort(positions)[-len(later) :]]
            angles_deg = tuple(settings.angles_deg[position - first] for position in later + earlier)
            image = reduced(_sketched(settings, angles_deg, frames, scan.whole_slices(task).start, size), size)
            if so_far is not None:
                image = image + reduced(so_far, size) * (bisect_left(come, first + added) / len(come))
            return image, len(made_from)

        return make

    async def _references(
        self, scan: KnownScan, kind: FrameKind, saved: list[int], band: range, assumed: list[str]
    ) -> list[Pixels]:
        """Some darks or flats: the scan's own if any have come, and else those of an earlier scan."""
        lent, count = scan.stand_ins and scan.stand_ins.references.get(kind), len(scan.settings.used(kind))
        if saved:
            assumed += [f"Only {len(saved)} of the {count} {kind} have come."] * (len(saved) < count)
        elif count and lent:
            scan = KnownScan(lent.scan_id, scan.settings)
            scan.slots, scan.frames = list(lent.records), dict(enumerate(lent.records.values()))
        bands = await self._fetcher.fetch(
            scan, band, _spread(saved or list(scan.frames if count and lent else ()), _MOST_REFERENCES)
        )
        if count and not bands:
            instead = "the brightest counts stand in for them" if kind == "flats" else "none is subtracted"
            assumed.append(f"There are no {kind} yet, so {instead}.")
        elif lent and count and not saved:
            assumed.append(f"The {kind} are those of {lent.scan}.")
        return [bands[position] for position in sorted(bands)]


def _sketched(
    settings: ScanSettings, angles_deg: tuple[float, ...], frames: _Frames, first: int, size: int
) -> NDArray[np.float32]:
    """What these projections add to the slice. They are those of the first angles."""
    flat_value = settings.flat_value
    if flat_value is None and not len(frames["flats"]):
        flat_value = max(
            1e-30, float(np.nanquantile(frames["projections"][::8].astype(np.float32), _OPEN_BEAM_QUANTILE))
        )
    few = replace(
        settings.chosen,
        angles_deg=angles_deg,
        flats=len(frames["flats"]),
        darks=len(frames["darks"]),
        flat_value=flat_value,
        slice_width=settings.unbinned_slice_columns,
        remove_rings=False,
        ring_strength=None,
        closing_flats=None,
        tolerance=0,
    )
    # A small picture needs only coarse columns. If it can be, it is still made twice as fine.
    factor = math.ceil(few.slice_columns / size)
    joined = math.gcd(factor if factor % 2 else factor // 2, few.slice_columns, few.columns // 2)
    if coarse := 1 < joined <= few.columns / _LEAST_COLUMNS and few.bin == 1 and not few.margin_rows:
        columns, center = few.columns // joined, max(0, (few.known_center + 0.5) / joined - 0.5)
        width = min(few.slice_columns // joined, 2 * columns)
        few = replace(few, columns=columns, center=min(center, columns - 1), slice_width=width, dtype="float32")
        frames = {kind: binned(some[:, 0].astype(np.float32), joined)[:, None] for kind, some in frames.items()}
    with engine.Threads(1) as threads:
        running = engine.RunningSum(few, 1, threads, first)
        for kind in FRAME_KINDS:
            running.add(kind, frames[kind])
        image = running.estimate(0).image
    for axis, step in ((0, 1), (1, -1)) if coarse else ():  # The axis is on a pixel, and so not amid its fine ones.
        image += (np.roll(image, step, axis) - image) * ((joined - 1) / 2 / joined)
    return image / np.float32(joined) if coarse else image


def _saved(scan: KnownScan, kind: FrameKind) -> list[int]:
    """The positions of the frames that are used and have come."""
    first = scan.settings.position(kind, 0)
    return [first + index for index in scan.settings.used(kind) if first + index in scan.frames]


def _spread(items: Sequence[int], most: int) -> list[int]:
    count = min(most, len(items))
    return [items[index * len(items) // count] for index in range(count)]
