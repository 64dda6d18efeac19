"""The second stage: adding staged frames to running sums on all cores, and knowing how fast that goes."""

import asyncio
import contextlib
import copy
import hashlib
import itertools
import math
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from slicefarm.blobs.bands import unpack_from
from slicefarm.blobs.heap import warm_heap
from slicefarm.engine import RunningSum, Threads
from slicefarm.engine.steps.hosts import Hosts
from slicefarm.engine.sums_memory import KeptSector
from slicefarm.model.bands import Bands
from slicefarm.model.messages.work import Task
from slicefarm.model.messages.workers import Usage
from slicefarm.model.recipe import Flaws, detector_of
from slicefarm.model.scan import ScanSettings
from slicefarm.model.speed import Speed
from slicefarm.worker.conveyor import ComputeChunk
from slicefarm.worker.fetching import Pixels
from slicefarm.worker.forks import ROOM_BYTES, Fork, ForkedSums, take_memory_back
from slicefarm.worker.job import LEAST_CHUNK_ANGLES, Job
from slicefarm.worker.pieces import Finished, LocalSums, Order
from slicefarm.worker.spilling import FiledMemory, Scratch, SectorFile
from slicefarm.worker.witness import Witness

MOST_WITH_STEPS = 64
"""Jobs with a beamline's steps have up to so many lanes apart, since a step may hang."""
_SPEED_MEMORY_S = 1.5
_MOST_WEIGHT = 0.5
"""One step cannot replace the speed: the process may have been paused during it."""
_LEAST_MEASURED_S = 0.02
"""Shorter steps measure overheads and not the cores. Sweeps, whose rows share no work, do not count either."""
_LARGE_STEP_SAMPLES = 250_000
"""Such a step counts however quick it was. If only the unlucky ones did, the speed would sink from scan to scan."""
_CACHED_BYTES = 1 << 22
_FUEL = bytes(1 << 18)


@dataclass(eq=False)
class _Turns:
    """Work that runs in order, on whichever thread is free."""

    pool: Executor
    _last: Future[float] | None = None

    def submit(self, work: Callable[[], float]) -> Future[float]:
        def run() -> None:
            try:
                done.set_result(work())
            except BaseException as error:
                done.set_exception(error)

        def begin(_: object = None) -> None:
            with contextlib.suppress(RuntimeError):  # The worker is stopping.
                self.pool.submit(run)

        before, self._last = self._last, (done := Future[float]())
        done.set_running_or_notify_cancel()
        before.add_done_callback(begin) if before else begin()
        return done


@dataclass(eq=False)
class _Piece:
    """Rows of a job that are summed together."""

    rows: range
    turns: _Turns
    is_bundle: bool = False
    fork: Fork | None = None
    sums: LocalSums | ForkedSums | None = None
    bands: Bands | None = None
    behind: Future[float] | None = None
    """Closing flats that it takes while an awaited row of another piece goes ahead."""
    error: Exception | None = None
    """Of those."""


class Computer:
    """A job's bundles are each added by one core, in `forks` if there are any. Other jobs take turns on all cores."""

    def __init__(
        self,
        cores: int,
        gups: float | None,
        usage: Usage,
        stack: contextlib.ExitStack,
        scratch: Scratch | None = None,
        forks: Sequence[Fork] = (),
        steps_bytes: float = math.inf,
    ) -> None:
        self.witness, self._scratch, self._forks = Witness(), scratch, forks
        self._cores, self._cap, self._usage = cores, gups * 1e9 if gups else math.inf, usage
        self._threads = stack.enter_context(Threads(cores))
        self._burners = stack.enter_context(ThreadPoolExecutor(cores))
        self._pool = stack.enter_context(ThreadPoolExecutor(cores))
        self._team_turns, self._seats = _Turns(self._pool), [_Turns(self._pool) for _ in range(cores)]
        self.hosts, self.for_steps = (
            Hosts(steps_bytes, cores),
            stack.enter_context(ThreadPoolExecutor(2 * MOST_WITH_STEPS)),
        )
        stack.callback(self.hosts.close)  # Those threads may be waiting for a step.
        self._pieces: WeakKeyDictionary[Job[Pixels], list[_Piece]] = WeakKeyDictionary()
        self.speed = Speed(math.inf, self._cap)
        self.is_disturbed = False
        """Trials of steps share the cores just now, so times say nothing of their speed."""

    @property
    def cpu_s(self) -> float:
        """Of the whole worker."""
        return time.process_time() + sum(fork.cpu_s for fork in self._forks)

    async def add(self, chunk: ComputeChunk[Pixels], on_free_seat: Callable[[], object] = bool) -> None:
        """Chunks are added in the order of these calls."""

        async def ended(piece: _Piece, step: Future[float]) -> float:
            elapsed_s = await asyncio.wrap_future(step)
            if piece.is_bundle and len(chunk.seats) > 1:  # Else the chunk's own end says so.
                chunk.seats.remove(self._seats.index(piece.turns))
                on_free_seat()
            return elapsed_s

        if chunk.is_first or chunk.job not in self._pieces:
            self._pieces[chunk.job] = self._new_pieces(chunk.job)
        job, elapsed_s = chunk.job, sum(await asyncio.gather(*itertools.starmap(ended, self._submit(chunk).items())))
        elapsed_s /= self._cores if self._pieces[job][0].is_bundle else 1
        work = len(job.exact_rows or job.task.rows), len(chunk.frames) * (chunk.kind == "projections")
        updates = job.as_summed.updates(*work)
        self._usage.updates += updates
        self._usage.computed(job.scan.group, elapsed_s)
        large = math.prod(work) * job.scan.settings.slice_columns >= _LARGE_STEP_SAMPLES
        is_usual = not (job.scan.sweep or job.settings.corrections or self.is_disturbed)
        if elapsed_s and (large or (updates and elapsed_s >= _LEAST_MEASURED_S)) and is_usual:
            expected_s = self.speed.adding_s(job.as_summed, *work)
            weight = min(_MOST_WEIGHT, elapsed_s / _SPEED_MEMORY_S)
            self.speed = self.speed.times(1 + weight * (expected_s / elapsed_s - 1))

    def sectors(self, job: Job[Pixels], row: int) -> list[KeptSector]:
        """Those that are finished so far."""
        if not (job.in_sectors and job.position):
            return []
        sums, index = self._place(job, row)
        return sums.sectors(index)

    def closing(self, job: Job[Pixels], row: int) -> contextlib.AbstractContextManager[object]:
        """For a thread that calls `final_slice`, until it has packed that. It waits for the row's closing flats."""
        if (piece := self._piece(job, row)).behind:
            piece.behind.result()
        if piece.error:
            raise copy.copy(piece.error)
        return piece.fork.closing if piece.fork else contextlib.nullcontext()

    def final_slice(self, job: Job[Pixels], row: int) -> Finished | None:
        """Once the job is summed. None if the row needs another pass.

        A row that a reader awaits goes ahead of its bundle. Several are quicker together.
        """
        sums, index = self._place(job, row)
        alone = job.scan.awaited.intersection(self._piece(job, row).rows) == {row}
        finished = sums.close(index, job.scan.settings.known_center, alone)
        if sums.has_strayed:
            job.has_strayed = True
        return finished

    def flaws(self, job: Job[Pixels], row: int) -> Flaws:
        sums, index = self._place(job, row)
        return sums.flaws(index)

    def shown(self, job: Job[Pixels], row: int) -> int:
        """How many projections its preview would have. Sums hold back or drop those whose angles they cannot place."""
        return self._place(job, row)[0].shown if job.projections and row in job.summed_rows else 0

    def preview(self, job: Job[Pixels], row: int) -> tuple[NDArray[np.float32], int]:
        """Any thread may call this. It waits for a chunk that is being added to this sum."""
        (sums, index), center, stand_ins = self._place(job, row), job.scan.settings.center, job.scan.stand_ins
        return sums.preview(index, stand_ins.center if center is None and stand_ins else center)

    async def reserve(self, size_bytes: int) -> None:
        """Makes this much memory ready for sums, and half as much for buffers. Adding goes on meanwhile."""
        if size_bytes:
            await asyncio.to_thread(self._threads.memory.reserve, size_bytes, self._cores)
            await asyncio.to_thread(warm_heap, size_bytes // 2)

    async def calibrate(self) -> None:
        """Measures the speed on a made-up chunk, when there is no real work to go by. One measurement is noisy."""
        self._threads.memory.lend()
        latest = await asyncio.wrap_future(self._team_turns.submit(self._probe_samples_per_s))
        if (before := self.speed.samples_per_s) < math.inf and self.is_disturbed:
            return
        self.speed = Speed(latest if before == math.inf else before + _MOST_WEIGHT * (latest - before), self._cap)

    def _piece(self, job: Job[Pixels], row: int) -> _Piece:
        return next(piece for piece in self._pieces[job] if row in piece.rows)

    def _place(self, job: Job[Pixels], row: int) -> tuple[LocalSums | ForkedSums, int]:
        piece = self._piece(job, row)
        assert piece.sums
        return piece.sums, row - piece.rows.start

    def _new_pieces(self, job: Job[Pixels]) -> list[_Piece]:
        if job.seats and self._forks:
            self._threads.memory.lend()
        own = [
            _Piece(rows, self._seats[seat], True, self._forks[seat] if self._forks else None)
            for rows, seat in job.seats.items()
        ]
        return own or [_Piece(job.task.rows, _Turns(self.for_steps) if job.settings.steps else self._team_turns)]

    def _submit(self, chunk: ComputeChunk[Pixels]) -> dict[_Piece, Future[float]]:
        """Awaited rows go first. Closing flats are much work for each piece, so those rows do not wait for others'."""

        def step(add: Callable[..., float], piece: _Piece) -> Future[float]:
            return piece.turns.submit(partial(add, chunk, piece, self._unpacked(chunk, piece)))

        awaited, pieces = chunk.job.scan.awaited, self._pieces[chunk.job]
        others = [piece for piece in pieces if awaited.isdisjoint(piece.rows)]
        steps = {piece: step(self._add, piece) for piece in pieces if piece not in others}
        if not (steps and chunk.is_last and chunk.kind == "flats"):
            return steps | {piece: step(self._add, piece) for piece in others}
        steps |= {piece: piece.turns.submit(float) for piece in others}  # Their earlier chunks must have ended.
        for piece in others:
            piece.behind = step(self._add_behind, piece)
        return steps

    def _unpacked(self, chunk: ComputeChunk[Pixels], piece: _Piece) -> Iterator[NDArray[np.generic]]:
        """One core unpacks what stays in its cache, as it goes. For a team it is done ahead."""
        job, settings, every = chunk.job, chunk.job.settings, range(len(chunk.frames))
        piece.bands = bands = piece.bands or job.scan.bands(_task_of(job, piece))
        height = bands.height_of(chunk.kind)

        def skipped_rows(place: int) -> int | None:
            own = bands.at(settings, position := chunk.first_position + place)
            return own.start - job.band_at(position).start if own else None

        def unpack(places: range) -> NDArray[np.generic]:
            skipped = list(map(skipped_rows, places if bands.starts else places[:1]))
            frames, room = chunk.frames[places.start : places.stop], piece.fork.room if piece.fork else None
            return unpack_from(frames, skipped if bands.starts else skipped * len(places), height, settings, room)

        if self._cores > 1 and not piece.is_bundle and height <= job.bands.height:
            return self._pool.map(unpack, [every])
        frame_bytes = height * settings.row_bytes
        step = max(1, min(LEAST_CHUNK_ANGLES, ROOM_BYTES // frame_bytes), _CACHED_BYTES // frame_bytes)
        return (unpack(every[start : start + step]) for start in range(0, len(chunk.frames), step))

    def _new_sum(self, job: Job[Pixels], piece: _Piece) -> LocalSums | ForkedSums:
        scan, memory = job.scan, self._threads.memory
        slices = piece.rows if scan.sweep else scan.whole_slices(_task_of(job, piece))
        exact = [row - job.task.start for row in job.exact_rows]
        order = Order(detector_of(job.settings, scan.origin), slices, scan.sweep, scan.centers_by_value, exact)
        folder = self._scratch.folder if scan.spills and self._scratch else None
        if piece.fork:
            return ForkedSums(order, piece.fork, folder, early=not (scan.is_brief or scan.origin))
        take_memory_back(self._forks)
        threads = Threads(1) if piece.is_bundle else copy.copy(self._threads)
        threads.memory = FiledMemory(SectorFile.new(folder), folder, memory) if folder else memory
        threads.hosts = self.hosts.of(job.task)
        sums = LocalSums(order, threads)
        if scan.settings.margin_rows:  # Its margins were planned into the memory that earlier sums have left.
            memory.lend()
        return sums

    def _add(self, chunk: ComputeChunk[Pixels], piece: _Piece, steps: Iterator[NDArray[np.generic]]) -> float:
        """Returns how long it took."""
        job = chunk.job
        with self.witness.busy_with(job.scan.work):
            piece.sums = piece.sums or self._new_sum(job, piece)
            began = time.monotonic()
            measured_deg = job.scan.angles_so_far[:] if job.settings.measured_angles else None
            for frames in steps:
                piece.sums.add(chunk.kind, frames, measured_deg)
        if self._cap < math.inf and chunk.kind == "projections":
            updates = job.as_summed.updates(len(job.exact_rows or piece.rows), len(chunk.frames))
            others = self._burners.map(_burn_until, [began + updates / self._cap] * (self._cores - 1))
            _burn_until(began + updates / self._cap)
            list(others)
        return time.monotonic() - began

    def _add_behind(self, chunk: ComputeChunk[Pixels], piece: _Piece, steps: Iterator[NDArray[np.generic]]) -> float:
        try:
            return self._add(chunk, piece, steps)
        except Exception as error:
            piece.error = copy.copy(error)  # Its traceback would keep the job alive.
            return 0

    def _probe_samples_per_s(self) -> float:
        rows, columns, angles = 16, 1024, 64
        settings = ScanSettings(
            rows=rows,
            columns=columns,
            angles_deg=tuple(np.linspace(0, 179, 3 * angles).tolist()),
            center=columns / 2,
            flats=0,
            flat_value=2,
        )
        running, frames = RunningSum(settings, rows, self._threads), np.ones((angles, rows, columns), np.uint16)

        def timings() -> Iterator[float]:
            for _ in range(3):
                began = time.monotonic()
                running.add("projections", frames)
                yield time.monotonic() - began

        return frames.size / max(min(timings()), time.get_clock_info("monotonic").resolution)


def _task_of(job: Job[Pixels], piece: _Piece) -> Task:
    return Task(job.task.scan_id, piece.rows.start, piece.rows.stop)


def _burn_until(deadline: float) -> None:
    while time.monotonic() < deadline:
        hashlib.sha256(_FUEL)  # Releases the GIL.
