"""The consistency check of those of a job's rows that are in the scan's sample. It fetches nothing of its own.

Frames are copied as they are staged, so the check needs no centre and does not wait for the sums. A row's last answer
goes with its slice, so the report is whole when the scan is. Earlier answers are sent while frames are still to come,
and the last ones also go ahead, since a slice may wait long for its turn.
"""

import asyncio
import bisect
import functools
import itertools
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
from concurrent.futures import Executor
from weakref import WeakKeyDictionary

import numpy as np
from msgspec.structs import replace

from slicefarm.blobs.bands import unpack_bands
from slicefarm.engine.check import Sinogram, examine
from slicefarm.engine.check.sinogram import milestones
from slicefarm.model.errors import Problem
from slicefarm.model.measured import less_many_turns
from slicefarm.model.report import Heft, RowCheck, checked_rows
from slicefarm.model.scan import FRAME_KINDS, ScanSettings
from slicefarm.model.sectors import late_flats
from slicefarm.worker.fetching import Pixels
from slicefarm.worker.job import Job
from slicefarm.worker.known_scan import KnownScan
from slicefarm.worker.unmoving import Unmoving
from slicefarm.worker.weighing import Scales

log = logging.getLogger(__name__)

_LEAST_REST_S, _MOST_REST_S = 0.5, 1.0
_REST_FACTOR = 100
"""A worker whose early answers are costly asks for them less often."""
_LEAST_GROWTH = 0.3
"""Of the scan's projections, from one early answer to the next while frames keep coming."""
_QUIET_S = 2.0


class _Watch:
    """The checked rows of one job."""

    def __init__(self, job: Job[Pixels]) -> None:
        settings = replace(job.scan.settings, center=job.scan.declared.center)  # However far the search has got.
        rows = [] if not job.scan.is_checked else [row for row in checked_rows(settings.slices) if row in job.task.rows]
        self._rows, self.sinograms = rows, dict[int, Sinogram]()
        self.last: dict[int, asyncio.Future[RowCheck | None]] = {}
        self._passed_on = self.told = 0
        self.fed_at_s = 0.0
        self._settings = settings
        self.scales, self.has_told_heft = Scales(job, settings), False
        self.heft: asyncio.Future[Heft | None] | None = None
        self._milestones = milestones(settings.chosen) if rows else []
        self._places = [(row - job.task.start + job.first_slice) * settings.bin - job.band.start for row in rows]
        own = [job.band.start + place for place in self._places]
        self._unmoving = Unmoving(job.scan.detector, job.band, own) if settings.is_mapped else None
        used = ((kind, index) for kind in FRAME_KINDS if rows for index in settings.used(kind))
        self._kinds = {settings.position(kind, index): kind for kind, index in used}
        in_order = job.scan.frame_order(closes_late=bool(late_flats(settings))) if rows else []
        self._to_come = [position for _, position in reversed(in_order) if position in self._kinds]
        self._to_come.sort(key=max(self._kinds, default=0).__ne__)  # Only the last answer may count all projections.
        self._last = max(self._kinds, default=0)
        self._opening = list(itertools.takewhile(lambda at: self._kinds[at] != "projections", self._to_come[::-1]))
        self._early: dict[int, np.ndarray] = {}
        """The checked rows of the frames that cannot be passed on yet."""

    @property
    def whole(self) -> bool:
        return not self._to_come

    @property
    def projections(self) -> int:
        return self._passed_on + len(self._ahead())

    def _lacking(self) -> set[int]:
        """The darks and opening flats that have not come."""
        return (set(self._to_come[-len(self._opening) :]) & set(self._opening)) - self._early.keys()

    def _ahead(self) -> list[int]:
        """The projections that wait for an earlier frame or for their angles, but have some darks and flats."""
        kinds = [{self._kinds[at] for at in some} for some in (self._opening, set(self._opening) - self._lacking())]
        if kinds[0] != kinds[1]:
            return []
        return [at for at in self._early if self._kinds[at] == "projections" and at != self._last]

    def so_far(self, scan: KnownScan) -> dict[int, Callable[[], Sinogram]]:
        """For each row, what makes its sinogram of all that has come. Another thread may call that."""
        first, numbers = self._settings.position("projections", 0), self._settings.used("projections")
        ahead = {bisect.bisect_left(numbers, at - first): self._early[at] for at in self._ahead()}
        measured = {at - first: scan.frames[at].angle_deg or 0.0 for at in self._ahead() if not self.sinograms}
        opening = [(self._kinds[at], self._early[at]) for at in self._opening if at in self._early]
        lacking = {at - self._settings.position("flats", 0) for at in self._lacking() if self._kinds[at] == "flats"}

        def made(place: int, sinogram: Sinogram | None) -> Sinogram:
            sinogram = sinogram or Sinogram(_with_angles(self._settings, measured))
            sinogram.flat_numbers = [number for number in sinogram.flat_numbers if number not in lacking]
            for kind, lines in opening:
                sinogram.add(kind, lines[None, place : place + 1])
            if ahead:
                sinogram.add_with_gaps({at: lines[place : place + 1] for at, lines in ahead.items()})
            return sinogram

        copies = {row: sinogram.so_far() for row, sinogram in self.sinograms.items()}
        return {row: functools.partial(made, place, copies.get(row)) for place, row in enumerate(self._rows)}

    def is_due(self, now_s: float) -> bool:
        """Whether enough has come for another early answer. A milestone, such as half a turn, always is."""
        quiet = now_s - self.fed_at_s > _QUIET_S
        if self._lacking() and not quiet:
            return False
        enough = 1 if quiet else math.ceil(_LEAST_GROWTH * self._settings.angles)
        return min(count for count in (self.told + enough, *self._milestones) if count > self.told) <= self.projections

    def feed(self, frames: Mapping[int, Pixels], settings: ScanSettings) -> None:
        """Frames come in any order, and are passed on in that of a sum, once the settings have their angles."""
        bands = {position: frames[position] for position in frames if position in self._kinds}
        if bands and self._unmoving:
            self._early |= self._unmoving.lines(bands)
        elif bands:
            lines = [unpack_bands([*bands.values()], range(place, place + 1), settings) for place in self._places]
            self._early.update(zip(bands, np.concatenate(lines, axis=1), strict=True))
        if settings.measured_angles:
            return
        if not self.sinograms:
            self._settings = replace(settings, center=self._settings.center)
            self.sinograms = {row: Sinogram(self._settings) for row in self._rows}
            self._milestones = milestones(self._settings.chosen)
        ready: dict[str, list[np.ndarray]] = {kind: [] for kind in FRAME_KINDS}
        while self._to_come and self._to_come[-1] in self._early:
            ready[self._kinds[self._to_come[-1]]].append(self._early.pop(self._to_come.pop()))
        for kind in (kind for kind in FRAME_KINDS if ready[kind]):
            for place, sinogram in enumerate(self.sinograms.values()):
                sinogram.add(kind, np.array([lines[place : place + 1] for lines in ready[kind]]))
        self._passed_on += len(ready["projections"])


def _with_angles(settings: ScanSettings, measured: Mapping[int, float]) -> ScanSettings:
    """The other projections are taken to be as far from their plan as the last measured one before them."""
    numbers, planned = sorted(measured), np.array(settings.angles_deg, float)
    true = np.array([less_many_turns(measured[k], measured[numbers[0]]) for k in numbers])
    planned *= -1 if np.sign(np.diff(true) * np.diff(planned[numbers])).sum() < 0 else 1  # It may count the other way.
    off = true - planned[numbers]
    angles = planned + off[(np.searchsorted(numbers, range(len(planned)), "right") - 1).clip(0)]
    return replace(settings, angles_deg=tuple(angles.tolist()), measured_angles=False)


class Checker:
    def __init__(self, thread: Executor, turn: Callable[[Job[Pixels], int], Awaitable[object]] | None = None) -> None:
        """A row's last answer waits for its `turn`, since it takes the interpreter from all other work."""
        self._thread, self._turn = thread, turn
        self._watches: WeakKeyDictionary[Job[Pixels], _Watch] = WeakKeyDictionary()
        self.rest_s = _LEAST_REST_S

    def take_over(self, jobs: Iterable[Job[Pixels]], now_s: float) -> None:
        """A new job may have frames from the one that it replaces."""
        for job in jobs:
            if job.staged and job not in self._watches:
                self.staged(job, job.staged, now_s)

    def staged(self, job: Job[Pixels], frames: Mapping[int, Pixels], now_s: float) -> None:
        if job not in self._watches:
            self._watches[job] = _Watch(job)
        if not (watch := self._watches[job]).heft:
            watch.scales.feed(frames)
            if watch.scales.is_loaded and not job.scan.settings.measured_angles:
                settings = replace(job.scan.detector, center=job.scan.declared.center)
                watch.heft = asyncio.get_running_loop().run_in_executor(self._thread, watch.scales.heft, settings)
        if watch.whole:
            return
        watch.feed(frames, job.scan.settings)
        watch.fed_at_s = now_s
        if watch.whole:  # The fits run beside the last sums and the inversions.
            watch.last = {row: asyncio.create_task(self._last(job, row, one)) for row, one in watch.sinograms.items()}
            watch.sinograms = {}

    def close(self) -> None:
        for answer in [answer for watch in self._watches.values() for answer in watch.last.values()]:
            answer.cancel()

    def checks(self, job: Job[Pixels], row: int) -> bool:
        """Once the job is summed: whether there is a last answer to wait for."""
        watch = self._watches[job]
        return row in watch.last or bool(watch.heft and not watch.heft.done())

    async def last_answer(self, job: Job[Pixels], row: int) -> RowCheck | None:
        """Once the job is summed. None for a row that is not checked."""
        if (watch := self._watches[job]).heft:
            await asyncio.shield(watch.heft)
        return await asyncio.shield(answer) if (answer := watch.last.get(row)) else None

    def with_heft(self, job: Job[Pixels], row: int, check: RowCheck | None = None) -> RowCheck | None:
        """The job's heft goes with each of its slices, since any one of them may be the only one that is published."""
        heft = (coming := self._watches[job].heft) and coming.done() and coming.result()
        return replace(check or RowCheck(row=row, projections=0), heft=heft) if heft else check

    def early_hefts(self, jobs: Iterable[Job[Pixels]]) -> Iterator[tuple[str, RowCheck]]:
        """Each also goes ahead, so that the leader need not record it in the tail."""
        for job in jobs:
            watch = self._watches.get(job)
            if watch and not watch.has_told_heft and (check := self.with_heft(job, job.task.start)):
                watch.has_told_heft = True
                yield job.scan.id, check

    async def early_answers(self, jobs: Iterable[Job[Pixels]], now_s: float) -> list[tuple[str, RowCheck]]:
        """By the scan's id, for the rows that have grown enough in scans that still lack frames, or are whole."""
        due, answers = [], []
        for job in jobs:
            if not (watch := self._watches.get(job)) or watch.told == watch.projections:
                continue
            if watch.whole and all(answer.done() for answer in watch.last.values()):
                watch.told = watch.projections
                answers += [(job.scan.id, answer.result()) for answer in watch.last.values()]
            elif not watch.whole and len(job.scan.frames) < job.scan.settings.frames and watch.is_due(now_s):
                watch.told = watch.projections
                due += [(job.scan.id, sinogram, row) for row, sinogram in watch.so_far(job.scan).items()]
        began = time.monotonic()
        answers += [(scan_id, await self._examine(sinogram, row)) for scan_id, sinogram, row in due]
        self.rest_s = min(_MOST_REST_S, max(_LEAST_REST_S, _REST_FACTOR * (time.monotonic() - began)))
        return [(scan_id, check) for scan_id, check in answers if check]

    async def _last(self, job: Job[Pixels], row: int, sinogram: Sinogram) -> RowCheck | None:
        if self._turn:
            await self._turn(job, row)
        return await self._examine(lambda: sinogram, row)

    def _examine(self, sinogram: Callable[[], Sinogram], row: int) -> asyncio.Future[RowCheck | None]:
        return asyncio.get_running_loop().run_in_executor(self._thread, _examined, sinogram, row)


def _examined(sinogram: Callable[[], Sinogram], row: int) -> RowCheck | None:
    """A fault in the check must not cost a slice. The report then lacks this row, and shows that it does."""
    try:
        return examine(sinogram(), row)
    except (ArithmeticError, LookupError, ValueError, Problem):
        log.exception("Row %d could not be checked.", row)
        return None
