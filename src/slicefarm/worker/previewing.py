"""Previews, made only for rows that a reader asks for, on at most a quarter of the cores.

Each takes its memory from a budget before it gathers anything, and what it fetches is paced to its part of the link.

A running sum is simply inverted. What it lacks, as before its scan's flats or centre, is *sketched*: some of those
projections go into a sum of their own, with stand-ins for whatever has not come. No slice depends on any of this.
"""

import asyncio
import functools
import itertools
import logging
import math
import time
from bisect import bisect_left
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from slicefarm import engine
from slicefarm.blobs.bands import unpack_bands, unpack_from
from slicefarm.blobs.pictures import reduced
from slicefarm.blobs.slices import Packed, pack_slice
from slicefarm.engine.check.sinogram import binned
from slicefarm.engine.footprint import Footprint
from slicefarm.engine.rounding import rounded
from slicefarm.engine.steps.stages import within
from slicefarm.engine.sweeps import Sums
from slicefarm.model.bands import Bands
from slicefarm.model.errors import unavailable
from slicefarm.model.measured import less_many_turns
from slicefarm.model.messages.work import Preview, Task
from slicefarm.model.messages.workers import StandIns
from slicefarm.model.scan import FRAME_KINDS, USUAL_DEADLINE_S, FrameKind, ScanSettings, slot
from slicefarm.model.sectors import can_go_on, with_found_center
from slicefarm.model.segments import outer_id
from slicefarm.model.steps import at_stage
from slicefarm.net.complaints import Complaints
from slicefarm.net.leader import LeaderClient
from slicefarm.net.loops import Bell
from slicefarm.worker.computing import Computer
from slicefarm.worker.conveyor import Conveyor
from slicefarm.worker.fetching import Fetcher, Pixels
from slicefarm.worker.forks import thread_time
from slicefarm.worker.job import Job
from slicefarm.worker.known_scan import KnownScan
from slicefarm.worker.memory import Room
from slicefarm.worker.returning import Returner

log = logging.getLogger(__name__)

_SHARE, _BURST_S = 0.25, 3.0
"""Of the cores. What was not used in the last seconds may be used at once, as for an overview."""
_LENT_SHARE, _LENT_S = 1 / 64, 0.5
"""Of cores that an earlier scan needs in its tail, and how much of that at once. No forecast has previews."""
_LEAST_ANGLES, _ANGLES_A_PIXEL, _MOST_FETCHED_ANGLES = 256, 2, 128
_USUAL_LAG_S, _LAGGING_SHARE = 2.0, 0.2
"""A sum that is behind by more than both is helped out with a sketch."""
_MOST_REFERENCES, _MOST_AT_ONCE = 5, 64
_SKETCH_BYTES, _LEAST_COLUMNS = 1 << 25, 128
_OPEN_BEAM_QUANTILE = 0.99
_COPIES_OF_A_FRAME, _COPIES_OF_AN_IMAGE, _COPIES_OF_A_PICTURE = 4, 3, 2
"""A frame is held packed, unpacked, joined and sorted. An image needs a workspace, and its picture is rounded."""
_LINK_BURST_S = 0.5

_Work = Callable[[], tuple[NDArray[np.float32], int]]
"""Gives the picture and its number of projections."""
_Shifts = tuple[tuple[float, float], ...]
_Frames = dict[FrameKind, NDArray[np.generic]]


@dataclass
class _Order:
    scan: KnownScan
    row: int
    size: int
    job: Job[Pixels] | None
    saved: dict[FrameKind, list[int]]
    added: int
    """So many projections are in the job's sum of this row."""
    assumed: list[str] = field(default_factory=list)
    """What it makes do with."""
    columns: int | None = None
    """The slice's side, if the centre is among that."""

    @property
    def task(self) -> Task:
        return Task(self.scan.id, self.row, self.row + 1)

    @functools.cached_property
    def bands(self) -> Bands:
        return self.scan.bands(self.task)

    @functools.cached_property
    def come(self) -> list[int]:
        """The positions of the saved projections that show its row."""
        return [position for position in self.saved["projections"] if self.bands.at(self.scan.settings, position)]

    @property
    def references(self) -> tuple[int, int]:
        """The most darks and flats that a sketch takes."""
        return min(_MOST_REFERENCES, self.scan.settings.darks), min(_MOST_REFERENCES, self.scan.settings.flats)

    @property
    def summed(self) -> Job[Pixels] | None:
        """The job, if its sums can show this row about the centre that a preview should have."""
        job, settings, stand_ins = self.job, self.scan.settings, self.scan.stand_ins
        if not (job and self.added and job.projections and self.row in job.summed_rows):
            return None
        if settings.helix and len(self.come) < 2:  # The row has not come into view.
            return None
        if settings.center is None:
            return job if stand_ins and can_go_on(settings, with_found_center(settings, stand_ins.center)) else None
        return job if job.can_finish else None

    @property
    def lags(self) -> bool:
        count, fps = len(self.saved["projections"]), self.scan.settings.fps
        least = max(1, count - max(_USUAL_LAG_S * fps, _LAGGING_SHARE * count)) if self.scan.stand_ins else 1
        return not self.summed or self.added < least

    def picture_bytes(self, settings: ScanSettings) -> int:
        side = min(self.size, settings.slice_columns)
        return _COPIES_OF_AN_IMAGE * settings.slice_bytes + _COPIES_OF_A_PICTURE * 4 * side**2

    def sketch_within(self, memory_bytes: float) -> tuple[int, int] | None:
        """The most projections for a sketch, and the memory that it then takes. None if there can be no sketch."""
        if not (stand_ins := self.scan.stand_ins):
            return None
        settings, frame_bytes = self.scan.detector, self.bands.height * self.scan.settings.row_bytes
        darks, flats = self.references
        center = stand_ins.center if settings.center is None else settings.center
        few, _ = _for_a_sketch(
            replace(settings, center=center), (0.0, 90.0), darks, flats, None if flats else 1, self.size
        )
        fixed_bytes = sum(Footprint.of(few)[:2]) + self.picture_bytes(settings if self.summed else few)
        fitting = (memory_bytes - fixed_bytes) / (_COPIES_OF_A_FRAME * frame_bytes) - darks - flats
        wanted = max(2, min(_SKETCH_BYTES // frame_bytes, max(_LEAST_ANGLES, _ANGLES_A_PIXEL * self.size)))
        if (most := int(min(fitting, wanted, len(self.come)))) < 2:
            return None
        return most, fixed_bytes + _COPIES_OF_A_FRAME * frame_bytes * (most + darks + flats)


class Previewer:
    """Many previews may wait for stores and for the leader at once, as far as their memory allows."""

    def __init__(
        self,
        conveyor: Conveyor[Pixels],
        fetcher: Fetcher,
        computer: Computer,
        returner: Returner,
        leader: LeaderClient,
        cores: int,
        memory_bytes: float,
        sums_failed: Callable[[Job[Pixels], OSError], object],
    ) -> None:
        self._conveyor, self._fetcher, self._computer = conveyor, fetcher, computer
        self._returner, self._leader, self._cores = returner, leader, cores
        self._complaints, self._sums_failed = Complaints(log), sums_failed
        self._under_way: dict[tuple[str, int], tuple[asyncio.Task[None], Job[Pixels] | None]] = {}
        self._room, self._lanes = Room(memory_bytes), asyncio.Semaphore(cores)
        self._cores_paid_at_s = self._link_paid_at_s = 0.0
        self._tails_paid_at_s = -math.inf
        self._fetching = asyncio.Lock()
        """Projections that are not staged cost the stores a read each, so one sketch at a time may fetch them."""

    async def keep_previewing(self, news: Bell) -> None:
        async with asyncio.TaskGroup() as previews:
            while True:
                self._look_after(previews, news)
                await news.wait()

    def _look_after(self, previews: asyncio.TaskGroup, news: Bell) -> None:
        """A preview ends with its job, or it would keep sums whose memory the next task was given."""
        self._under_way = {key: each for key, each in self._under_way.items() if not each[0].done()}
        for task, job in self._under_way.values():
            if job and not self._conveyor.holds(job):
                task.cancel()
        scans = (scan for scan in self._conveyor.scans.values() if scan.to_preview and not self._gives_way(scan))
        wanted = ((scan, row) for scan in scans for row in scan.to_preview)
        new = ((scan, row) for scan, row in wanted if (scan.id, row) not in self._under_way)
        for scan, row in list(itertools.islice(new, _MOST_AT_ONCE - len(self._under_way))):
            jobs = (job for job in self._conveyor.jobs.values() if job.scan is scan and row in job.task.rows)
            job = max(jobs, key=lambda job: job.position, default=None)
            task = previews.create_task(self._answer(scan, row, scan.to_preview[row], job))
            task.add_done_callback(lambda _: news.ring())
            self._under_way[scan.id, row] = task, job

    def _tails_before(self, scan: KnownScan) -> list[Job[Pixels]]:
        """The jobs of earlier scans that have all their frames. One with a long deadline can wait."""
        scans = itertools.takewhile(lambda it: outer_id(it.id) != outer_id(scan.id), self._conveyor.scans.values())
        urgent = {it for it in scans if not it.left_s and it.settings.deadline_s <= USUAL_DEADLINE_S}
        return [job for job in self._conveyor.jobs.values() if job.scan in urgent]

    def _gives_way(self, scan: KnownScan) -> bool:
        return time.monotonic() < self._tails_paid_at_s and bool(self._tails_before(scan))

    def _delays_a_tail(self, scan: KnownScan) -> bool:
        """Just now. One that waits for the link leaves cores to spare."""
        jobs = self._tails_before(scan)
        packing = sum(each.job in jobs and not each.slices for each in self._conveyor.returns)
        return packing >= self._cores or any(job.computing for job in jobs)

    async def _answer(self, scan: KnownScan, row: int, size: int, job: Job[Pixels] | None) -> None:
        with self._complaints.noting("Cannot make a preview", Exception):
            saved = {kind: _saved(scan, kind) for kind in FRAME_KINDS}
            await self._preview(_Order(scan, row, size, job, saved, self._computer.shown(job, row) if job else 0))
        scan.to_preview.pop(row, None)  # Orders that came meanwhile still asked for it.

    async def _preview(self, order: _Order) -> None:
        scan, row, size, job = order.scan, order.row, order.size, order.job
        sketch = order.sketch_within(self._room.size_bytes) if order.lags else None
        if lacked := scan.settings.own_steps if sketch else at_stage(scan.settings.own_steps, "slice"):
            order.assumed.append(f"It goes without the steps {', '.join(step.name for step in lacked)}.")
        if sketch:
            # It also keeps the staged frames that the job would let go of meanwhile.
            kept_bytes = len(job.staged) * job.band_bytes if job and job.computable else 0
            async with self._room.taking(sketch[1] + kept_bytes):
                made = await self._compute(order, await self._sketch(order, sketch[0]))
        elif order.summed and (needed_bytes := order.picture_bytes(scan.settings)) <= self._room.size_bytes:
            if scan.settings.center is None and scan.stand_ins:
                order.assumed.append(_about_center(scan.stand_ins))
            async with self._room.taking(needed_bytes):
                made = await self._compute(order, functools.partial(self._computer.preview, order.summed, row))
        elif order.summed or (scan.stand_ins and order.come[1:]):
            raise unavailable(f"It needs more than the {self._room.size_bytes / 1e6:.0f} MB that previews may have.")
        else:
            return
        if made:
            packed, projections = made
            store = await self._returner.store_preview(scan.id, packed)
            columns = order.columns or scan.settings.slice_columns
            order.assumed += ["Its last frames or its centre are not saved yet."] * (not scan.is_sure)
            preview = Preview(scan.id, row, projections, packed.digest, store, size, columns, order.assumed)
            await self._leader.call("/previews", preview, type(None))

    async def _compute(self, order: _Order, make: _Work | None) -> tuple[Packed, int] | None:
        def pack(make: _Work) -> tuple[Packed, int, float]:
            with self._computer.witness.busy_with(None):
                began, (image, projections) = thread_time(), make()
                picture = rounded(reduced(image, order.size), order.scan.settings.rms_tolerance)
                packed = pack_slice(slot("previews", order.row), *picture)
                return packed, projections, thread_time() - began

        if not make:
            return None
        async with self._lanes:
            await asyncio.sleep(max(0, self._cores_paid_at_s - time.monotonic()))
            if self._gives_way(order.scan):
                return None
            delays_a_tail = self._delays_a_tail(order.scan)
            try:
                packed, projections, busy_s = await asyncio.to_thread(pack, make)
            except OSError as error:
                if order.job:
                    self._sums_failed(order.job, error)
                raise
            paid_at_s = max(self._cores_paid_at_s, time.monotonic() - _BURST_S)
            self._cores_paid_at_s = paid_at_s + busy_s / self._cores / _SHARE
            if delays_a_tail:
                paid_at_s = max(self._tails_paid_at_s, time.monotonic() - _LENT_S / _LENT_SHARE)
                self._tails_paid_at_s = paid_at_s + busy_s / self._cores / _LENT_SHARE
        return packed, projections

    async def _takes_its_turn(self, order: _Order, frames: int) -> bool:
        """Waits until earlier sketches have paid for the link. Returns whether a reader still wants this one."""
        await asyncio.sleep(max(0, self._link_paid_at_s - time.monotonic()))
        if not (scan := self._conveyor.scans.get(order.scan.id)) or order.row not in scan.to_preview:
            return False
        fetching_s = frames * order.bands.height * scan.settings.row_bytes / scan.sketching_bytes_per_s
        self._link_paid_at_s = max(self._link_paid_at_s, time.monotonic() - _LINK_BURST_S) + fetching_s
        return True

    async def _sketch(self, order: _Order, most: int) -> _Work | None:
        """Gathers the frames, and returns the work for a thread."""
        scan, row, size, job, saved, assumed = order.scan, order.row, order.size, order.job, order.saved, order.assumed
        settings, bands, come = scan.detector, order.bands, order.come
        summed = None if settings.helix else order.summed  # Its weights are not those of the projections so far.
        staged, fetched = job.staged if job else {}, dict[int, Pixels]()
        for count in (most, min(most, _MOST_FETCHED_ANGLES)):
            planned = _spread(come, count)
            wanted = planned[bisect_left(planned, settings.position("projections", order.added if summed else 0)) :]
            if len(lacking := [position for position in wanted if position not in staged]) <= _MOST_FETCHED_ANGLES:
                break
        staged = {position: staged[position] for position in wanted if position in staged}
        async with self._fetching:
            if not (
                await self._takes_its_turn(order, len(lacking) + sum(order.references))
                and (stand_ins := scan.stand_ins)
            ):
                return None
            if lacking:
                fetched = await self._fetcher.fetch_bands(scan, bands, lacking)
        if len(positions := [*staged, *fetched]) < min(2, len(wanted)):
            raise unavailable("Its projections did not come.")
        if len(made_from := sorted(planned[: len(planned) - len(wanted)] + positions)) < len(come):
            assumed.append(f"It is made from {len(made_from):,} of the {len(come):,} projections so far.")
        if settings.center is None:
            settings = replace(settings, center=stand_ins.center)
            order.columns = settings.slice_columns
            assumed.append(_about_center(stand_ins))
        references = {
            kind: await self._references(scan, kind, saved[kind], bands.rows, assumed) for kind in FRAME_KINDS[:2]
        }
        first = settings.position("projections", 0)
        skipped = [bands.at(settings, at).start - job.band_at(at).start for at in staged] if job else []

        def make() -> tuple[NDArray[np.float32], int]:
            so_far, added = self._computer.preview(summed, row) if summed else (None, 0)  # It has grown meanwhile.
            earlier, later = made_from[: (cut := bisect_left(made_from, first + added))], made_from[cut:]
            if so_far is not None and not later:
                return so_far, added
            frames = {kind: unpack_bands(some, range(len(bands.rows)), settings) for kind, some in references.items()}
            packed = [*staged.values(), *fetched.values()]
            pixels = unpack_from(packed, skipped + [0] * len(fetched), bands.height, settings, None)
            frames["projections"] = pixels[np.argsort(positions)[-len(later) :]]
            if settings.helix:
                numbers, own = [position - first for position in later], scan.whole_slices(order.task)
                return _sketched_in_a_helix(settings, numbers, frames, own, bands), len(made_from)
            angles_deg = _angles_deg(scan, later + earlier)
            shifts = settings.shifts_of(position - first for position in later + earlier)
            image = reduced(
                _sketched(settings, angles_deg, shifts, frames, scan.whole_slices(order.task).start, size), size
            )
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
    settings: ScanSettings, angles_deg: tuple[float, ...], shifts: _Shifts, frames: _Frames, first: int, size: int
) -> NDArray[np.float32]:
    """What these projections add to the slice. They are those of the first angles."""
    flat_value = _flat_value(settings, frames)
    few, joined = _for_a_sketch(settings, angles_deg, len(frames["darks"]), len(frames["flats"]), flat_value, size)
    few = replace(few, shifts_px=shifts)
    if coarse := joined > 1:
        frames = {kind: binned(some[:, 0].astype(np.float32), joined)[:, None] for kind, some in frames.items()}
    with engine.Threads(1) as threads:
        running = Sums(few, range(first, first + 1), threads, exact=[0])
        rows = within(running.band, settings.with_margins(range(first, first + 1)))
        for kind in FRAME_KINDS:
            running.add(kind, frames[kind][:, rows])
        image = running.estimate(0).image
    for axis, step in ((0, 1), (1, -1)) if coarse else ():  # The axis is on a pixel, and so not amid its fine ones.
        image += (np.roll(image, step, axis) - image) * ((joined - 1) / 2 / joined)
    return image / np.float32(joined) if coarse else image


def _sketched_in_a_helix(
    settings: ScanSettings, numbers: list[int], frames: _Frames, slices: range, bands: Bands
) -> NDArray[np.float32]:
    """It keeps all the angles, which place the slice, and picks the projections with these numbers."""
    counts = len(frames["darks"]), len(frames["flats"])
    few, _ = _for_a_sketch(settings, settings.angles_deg, *counts, _flat_value(settings, frames), settings.columns)
    few = replace(few, shifts_px=settings.shifts_px, pick_projections=tuple(numbers))
    with engine.Threads(1) as threads:
        running = Sums(few, slices, threads, exact=[0])
        for kind in FRAME_KINDS[:2]:
            running.add(kind, frames[kind][:, within(running.band, bands.rows)])
        unused = np.broadcast_to(np.zeros((), few.dtype), (few.angles, running.bands.height, few.columns))
        for before, number, frame in zip([-1, *numbers], numbers, frames["projections"], strict=False):
            running.add("projections", unused[: number - before - 1])
            rows = within(*(some.of_frame("projections", number) for some in (running.bands, bands)))
            running.add("projections", frame[None, rows])
        return running.estimate(0).image


def _flat_value(settings: ScanSettings, frames: _Frames) -> float | None:
    if settings.flat_value is None and not len(frames["flats"]):
        return max(1e-30, float(np.nanquantile(frames["projections"][::8].astype(np.float32), _OPEN_BEAM_QUANTILE)))
    return settings.flat_value


def _for_a_sketch(
    settings: ScanSettings, angles_deg: tuple[float, ...], darks: int, flats: int, flat_value: float | None, size: int
) -> tuple[ScanSettings, int]:
    """The settings of its sum, and how many of the detector's columns make one of that sum's."""
    few = replace(
        settings.chosen,
        angles_deg=angles_deg,
        flats=flats,
        darks=darks,
        flat_value=flat_value,
        pick_projections=(),
        turn=None,
        slice_width=settings.unbinned_slice_columns,
        remove_rings=False,
        ring_strength=None,
        ring_method=None,
        steps=None,
        shifts_px=settings.shifts_of([0] * len(angles_deg)),
        closing_flats=None,
        center_guess=None,
        tolerance=0,
    )
    # A small picture needs only coarse columns. If it can be, it is still made twice as fine.
    factor = math.ceil(few.slice_columns / size)
    joined = math.gcd(factor if factor % 2 else factor // 2, few.slice_columns, few.columns // 2)
    if not 1 < joined <= few.columns / _LEAST_COLUMNS or few.bin > 1 or few.margin_rows:
        return few, 1
    columns, center = few.columns // joined, max(0, (few.known_center + 0.5) / joined - 0.5)
    width = min(few.slice_columns // joined, 2 * columns)
    return replace(few, columns=columns, center=min(center, columns - 1), slice_width=width, dtype="float32"), joined


def _angles_deg(scan: KnownScan, positions: list[int]) -> tuple[float, ...]:
    """Of projections that have come. The settings have the measured ones only once all have."""
    if scan.settings.measured_angles:
        measured = {position: scan.frames[position].angle_deg or 0.0 for position in positions}
        return tuple(map(less_many_turns, measured.values(), itertools.repeat(measured[min(positions)])))
    first = scan.settings.position("projections", 0)
    return tuple(scan.settings.angles_deg[position - first] for position in positions)


def _about_center(stand_ins: StandIns) -> str:
    return f"The centre, {stand_ins.center:g}, is {stand_ins.center_source}."


def _saved(scan: KnownScan, kind: FrameKind) -> list[int]:
    """The positions of the frames that are used and have come."""
    first = scan.settings.position(kind, 0)
    return [first + index for index in scan.settings.used(kind) if first + index in scan.frames]


def _spread(items: Sequence[int], most: int) -> list[int]:
    count = min(most, len(items))
    return [items[index * len(items) // count] for index in range(count)]
