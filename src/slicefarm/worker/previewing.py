"""Previews, made only for rows that a reader asks for, on at most a quarter of the cores.

A running sum is simply inverted. A row that has none, as before its scan's flats or centre, is *sketched*: some of the
projections so far go into a sum of their own, with stand-ins for whatever is lacking. No slice depends on any of this.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from slicefarm import engine
from slicefarm.blobs.bands import unpack_bands
from slicefarm.blobs.pictures import reduced
from slicefarm.blobs.slices import Packed, pack_slice
from slicefarm.engine.rounding import rounded
from slicefarm.engine.running_sum import margins_of
from slicefarm.model.errors import unavailable
from slicefarm.model.messages import Preview, Task
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings, slot
from slicefarm.net.complaints import Complaints
from slicefarm.net.leader import LeaderLine
from slicefarm.net.loops import Bell
from slicefarm.worker.computing import Computer
from slicefarm.worker.conveyor import Conveyor, Job, KnownScan
from slicefarm.worker.fetching import Fetcher, Pixels
from slicefarm.worker.returning import Returner

log = logging.getLogger(__name__)

_SHARE, _BURST_S = 0.25, 3.0
"""Of the cores. What was not used in the last seconds may be used at once, as for an overview."""
_LEAST_ANGLES, _ANGLES_A_PIXEL, _MOST_FETCHED_ANGLES = 256, 2, 128
_MOST_REFERENCES = 5
_SKETCH_BYTES = 1 << 25
_OPEN_BEAM_QUANTILE = 0.99

_Frames = dict[FrameKind, NDArray[np.generic]]


class Previewer:
    def __init__(
        self, conveyor: Conveyor[Pixels], fetcher: Fetcher, computer: Computer, returner: Returner, leader: LeaderLine
    ) -> None:
        self._conveyor, self._fetcher, self._computer = conveyor, fetcher, computer
        self._returner, self._leader = returner, leader
        self._complaints = Complaints(log)
        self._under_way: set[tuple[str, int]] = set()
        self._fetching = asyncio.Lock()
        """Projections that are not staged cost the stores a read each, so one sketch at a time may fetch them."""

    async def keep_previewing(self, news: Bell, cores: int) -> None:
        lanes, paid_at_s = asyncio.Semaphore(cores), 0.0

        async def preview(scan: KnownScan, row: int, size: int) -> None:
            nonlocal paid_at_s
            work_s = 0.0
            with self._complaints.noting("Cannot make a preview", Exception):
                work_s = await self._preview(scan, row, size)
            self._under_way.remove((scan.id, row))
            paid_at_s = max(paid_at_s, time.monotonic() - _BURST_S) + work_s / cores / _SHARE
            await asyncio.sleep(max(0, paid_at_s - time.monotonic()))
            lanes.release()

        async with asyncio.TaskGroup() as previews:
            while await lanes.acquire():
                previews.create_task(preview(*await news.until(self._next)))

    def _next(self) -> tuple[KnownScan, int, int] | None:
        for scan in self._conveyor.scans.values():
            for row in scan.to_preview:
                if (scan.id, row) not in self._under_way:
                    self._under_way.add((scan.id, row))
                    return scan, row, scan.to_preview.pop(row)
        return None

    async def _preview(self, scan: KnownScan, row: int, size: int) -> float:
        """Returns how long it kept a core busy."""
        jobs = (job for job in self._conveyor.jobs.values() if job.scan is scan and row in job.task.rows)
        job, assumed = max(jobs, key=lambda job: job.position, default=None), list[str]()
        if job and job.projections:
            make: Callable[[], tuple[NDArray[np.float32], int]] = lambda: self._computer.preview(job, row)  # noqa: E731
        elif not (sketch := await self._sketch(scan, job, row, size, assumed)):
            return 0
        else:
            make = sketch

        def pack() -> tuple[Packed, int, float]:
            began, (image, projections) = time.thread_time(), make()
            packed = pack_slice(slot("previews", row), *rounded(reduced(image, size), scan.settings.tolerance))
            return packed, projections, time.thread_time() - began

        packed, projections, work_s = await asyncio.to_thread(pack)
        store = await self._returner.store_preview(scan.id, packed)
        preview = Preview(scan.id, row, projections, packed.digest, store, size, assumed)
        await self._leader.call("/previews", preview, type(None))
        scan.to_preview.pop(row, None)  # Orders that came meanwhile still asked for it.
        return work_s

    async def _sketch(
        self, scan: KnownScan, job: Job[Pixels] | None, row: int, size: int, assumed: list[str]
    ) -> Callable[[], tuple[NDArray[np.float32], int]] | None:
        """Gathers the frames, adds to `assumed` what it makes do with, and returns the work for a thread."""
        settings, stand_ins, task = scan.settings, scan.stand_ins, Task(scan.id, row, row + 1)
        band, saved = scan.band(task), {kind: _saved(scan, kind) for kind in FRAME_KINDS}
        if not stand_ins or len(saved["projections"]) < 2:
            return None
        most = max(
            2, min(_SKETCH_BYTES // (len(band) * settings.row_bytes), max(_LEAST_ANGLES, _ANGLES_A_PIXEL * size))
        )
        staged = [position for position in saved["projections"] if job and position in job.staged]
        if job and 2 * len(staged) > len(saved["projections"]):
            projections, first_row = (
                {position: job.staged[position] for position in _spread(staged, most)},
                job.band.start,
            )
        else:
            async with self._fetching:
                wanted = _spread(saved["projections"], min(most, _MOST_FETCHED_ANGLES))
                projections, first_row = await self._fetcher.fetch(scan, band, wanted), band.start
        if len(projections) < 2:
            raise unavailable("Its projections did not come.")
        if len(projections) < len(saved["projections"]):
            assumed.append(
                f"It is made from {len(projections):,} of the {len(saved['projections']):,} projections so far."
            )
        if settings.center is None:
            settings = replace(settings, center=stand_ins.center)
            assumed.append(f"The centre, {stand_ins.center:g}, is {stand_ins.center_source}.")
        references = {kind: await self._references(scan, kind, saved[kind], band, assumed) for kind in FRAME_KINDS[:2]}
        positions, first = sorted(projections), settings.position("projections", 0)
        angles_deg = tuple(settings.angles_deg[position - first] for position in positions)

        def make() -> tuple[NDArray[np.float32], int]:
            frames = {kind: unpack_bands(bands, range(len(band)), settings) for kind, bands in references.items()}
            own = range(band.start - first_row, band.stop - first_row)
            frames["projections"] = unpack_bands([projections[position] for position in positions], own, settings)
            return _sketched(settings, angles_deg, frames, margins_of(scan.detector_rows(task), band)), len(positions)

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
    settings: ScanSettings, angles_deg: tuple[float, ...], frames: _Frames, margins: tuple[int, int]
) -> NDArray[np.float32]:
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
        slice_width=settings.slice_columns,
        remove_rings=False,
        ring_strength=None,
    )
    with engine.Threads(1) as threads:
        running = engine.RunningSum(few, 1, threads, margins)
        for kind in FRAME_KINDS:
            running.add(kind, frames[kind])
        return running.preview(0)[0]


def _saved(scan: KnownScan, kind: FrameKind) -> list[int]:
    """The positions of the frames that are used and have come."""
    first = scan.settings.position(kind, 0)
    return [first + index for index in scan.settings.used(kind) if first + index in scan.frames]


def _spread(items: Sequence[int], most: int) -> list[int]:
    count = min(most, len(items))
    return [items[index * len(items) // count] for index in range(count)]
