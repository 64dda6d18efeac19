"""The second stage: adding staged frames to running sums on all cores, and knowing how fast that goes."""

import asyncio
import contextlib
import hashlib
import math
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from slicefarm.blobs.bands import unpack_bands
from slicefarm.blobs.heap import warm_heap
from slicefarm.engine import RunningSum, Threads
from slicefarm.engine.rounding import Rounded
from slicefarm.engine.sectors.sector_sum import Closed
from slicefarm.engine.sweeps import Sums
from slicefarm.model.messages.workers import Usage
from slicefarm.model.recipe import Flaws, detector_of
from slicefarm.model.scan import ScanSettings
from slicefarm.model.speed import Speed
from slicefarm.worker.conveyor import ComputeChunk
from slicefarm.worker.fetching import Pixels
from slicefarm.worker.job import Job
from slicefarm.worker.witness import Witness

T = TypeVar("T")

_SPEED_MEMORY_S = 1.5
_MOST_WEIGHT = 0.5
"""One step cannot replace the speed: the process may have been paused during it."""
_LEAST_MEASURED_S = 0.02
"""Shorter steps measure overheads and not the cores. Sweeps, whose rows share no work, do not count either."""
_LARGE_STEP_SAMPLES = 250_000
"""Such a step counts however quick it was. If only the unlucky ones did, the speed would sink from scan to scan."""
_FUEL = bytes(1 << 18)


class Computer:
    """All adding runs on one thread, which leads the engine's own."""

    def __init__(self, cores: int, gups: float | None, usage: Usage, stack: contextlib.ExitStack) -> None:
        self.witness = Witness()
        self._cores, self._cap, self._usage = cores, gups * 1e9 if gups else math.inf, usage
        self._threads = stack.enter_context(Threads(cores))
        self._burners = stack.enter_context(ThreadPoolExecutor(cores))
        self._thread = stack.enter_context(ThreadPoolExecutor(1))
        self._unpacker = stack.enter_context(ThreadPoolExecutor(1))
        """It unpacks the next chunk meanwhile, or the engine's other cores would wait for that."""
        self._sums: WeakKeyDictionary[Job[Pixels], Sums] = WeakKeyDictionary()
        self.speed = Speed(math.inf, self._cap)

    async def add(self, chunk: ComputeChunk[Pixels]) -> None:
        """Chunks are added in the order of these calls."""
        job = chunk.job
        if chunk.is_first:
            self._sums.pop(job, None)
        work = len(job.exact_rows or job.task.rows), len(chunk.frames) * (chunk.kind == "projections")
        updates = job.scan.settings.updates(*work)
        frames = self._unpacker.submit(unpack_bands, chunk.frames, range(len(job.band)), job.scan.settings)
        elapsed_s = await self._run(lambda: self._add(chunk, frames, updates))
        self._usage.updates += updates
        self._usage.compute_s += elapsed_s
        large = math.prod(work) * job.scan.settings.slice_columns >= _LARGE_STEP_SAMPLES
        if (large or (updates and elapsed_s >= _LEAST_MEASURED_S)) and not job.scan.sweep:
            expected_s = self.speed.adding_s(job.scan.settings, *work)
            weight = min(_MOST_WEIGHT, elapsed_s / _SPEED_MEMORY_S)
            self.speed = self.speed.times(1 + weight * (expected_s / elapsed_s - 1))

    def sectors(self, job: Job[Pixels], row: int) -> list[bytes]:
        """Those that are finished so far."""
        return self._sums[job].sectors(row - job.task.start) if job.in_sectors and job.position else []

    def final_slice(self, job: Job[Pixels], row: int) -> Closed | None:
        """Any thread may call this, once the job is summed. None if the row needs another pass."""
        self._sums[job].take_center(job.scan.settings.known_center)
        return self._sums[job].close(row - job.task.start)

    def estimate(self, job: Job[Pixels], row: int) -> Rounded:
        """Any thread may call this, once the job has projections. It waits for a chunk that is being added."""
        return self._sums[job].estimate(row - job.task.start)

    def flaws(self, job: Job[Pixels], row: int) -> Flaws:
        return self._sums[job].flaws(row - job.task.start)

    def preview(self, job: Job[Pixels], row: int) -> tuple[NDArray[np.float32], int]:
        """Any thread may call this. It waits for a chunk that is being added to this sum, but for no other."""
        center, stand_ins = job.scan.settings.center, job.scan.stand_ins
        return self._sums[job].preview(
            row - job.task.start, stand_ins.center if center is None and stand_ins else center
        )

    async def reserve(self, size_bytes: int) -> None:
        """Makes this much memory ready for sums, and half as much for buffers. Adding goes on meanwhile."""
        if size_bytes:
            await asyncio.to_thread(self._threads.memory.reserve, size_bytes, self._cores)
            await asyncio.to_thread(warm_heap, size_bytes // 2)

    async def calibrate(self) -> None:
        """Measures the speed on a made-up chunk, when there is no real work to go by. One measurement is noisy."""
        self._threads.memory.lend()
        latest, before = await self._run(self._probe_samples_per_s), self.speed.samples_per_s
        self.speed = Speed(latest if before == math.inf else before + _MOST_WEIGHT * (latest - before), self._cap)

    def _new_sum(self, job: Job[Pixels]) -> Sums:
        slices = job.task.rows if job.scan.sweep else job.scan.whole_slices(job.task)
        exact = [row - job.task.start for row in job.exact_rows]
        settings = detector_of(job.settings, job.scan.origin)
        sums = Sums(settings, slices, self._threads, job.scan.sweep, job.scan.centers_by_value, exact)
        if job.scan.settings.margin_rows:  # Its margins were planned into the memory that earlier sums have left.
            self._threads.memory.lend()
        return sums

    def _add(self, chunk: ComputeChunk[Pixels], frames: Future[NDArray[np.generic]], updates: float) -> float:
        """Returns how long it took."""
        with self.witness.busy_with(chunk.job.scan.work):
            if chunk.job not in self._sums:
                self._sums[chunk.job] = self._new_sum(chunk.job)
            began = time.monotonic()
            self._sums[chunk.job].add(chunk.kind, frames.result())
        if self._cap < math.inf:
            list(self._burners.map(_burn_until, [began + updates / self._cap] * self._cores))
        return time.monotonic() - began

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

        return frames.size / min(timings())

    async def _run(self, work: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._thread, work)


def _burn_until(deadline: float) -> None:
    while time.monotonic() < deadline:
        hashlib.sha256(_FUEL)  # Releases the GIL.
