"""Giving a beamline's steps, and their trials, their places among a worker's other work. Pure.

Each job may use the cores that the more urgent ones leave. So may the trial of an accepted scan. Other trials have
no place, but must not wait for a whole backlog. They go ahead of each scan until they have cost what it can spare.
"""

from collections.abc import Collection, Hashable, Iterable, Mapping
from typing import Any

from slicefarm.engine.steps.turns import Calls
from slicefarm.model.scan import MAX_DEADLINE_S
from slicefarm.worker.job import Job

_SPARE_S = 1.2
"""Of the 2 s by which later work may delay a scan."""


class Line:
    def __init__(self, cores: int) -> None:
        self._cores = cores
        self._lost_s: dict[str, float] = {}
        """By scan: what trials have cost it since it last waited for frames."""
        self._losing: set[str] = set()
        self.cores_left: dict[Hashable, int] = {}
        """For the tasks with steps and the trials, in their order: what the engine's work before each leaves."""
        self.held_back: set[Job[Any]] = set()
        """They begin no chunk, since earlier work has all the cores."""

    def time_passed(self, trials_s: float) -> None:
        """Trials have had all the cores for so long."""
        for scan_id in self._losing:
            self._lost_s[scan_id] += trials_s

    def draw_up(
        self,
        jobs: Collection[Job[Any]],
        trials: Mapping[Hashable, Collection[str]],
        plain: Mapping[Job[Any], Iterable[Hashable]],
        calls: Calls,
    ) -> None:
        """The most urgent job comes first. `plain` has the cores that each uses, and `trials` the scans behind."""
        busy = {job.scan.id for job in jobs if job.computing or job.summed or job.can_add_more or job.is_behind}
        behind = busy | {job.scan.id for job in jobs if job.computable and (job.unfetched or job.fetching)}
        self._lost_s, self._losing = {scan_id: self._lost_s.get(scan_id, 0) for scan_id in behind}, busy
        last = max((place for place, job in enumerate(jobs, 1) if not self._can_spare(job)), default=0)
        self.cores_left, self.held_back, seats, stepping = {}, set(), set[Hashable](), 0
        places: dict[Hashable, float] = {job: place for place, job in enumerate(jobs)}
        for trial, later in trials.items():
            places[trial] = min([last, *(places[job] for job in jobs if job.scan.id in later)]) - 0.5
        for each in sorted(places, key=places.__getitem__):
            left = max(0, self._cores - len(seats))
            if not isinstance(each, Job):
                self.cores_left[each], stepping = left, stepping + calls.on_time[each]
            elif each.settings.steps:
                self.held_back |= {each} if stepping >= left else set()
                self.cores_left[task := each.task] = left
                stepping += calls.on_time[task]
                if each.computing and not any(some[task] for some in calls):  # The engine's own part takes all cores.
                    seats.update(range(self._cores))
                    stepping += 1
            else:
                self.held_back |= {each} if stepping and stepping >= left else set()
                seats.update(plain.get(each, ()))

    def _can_spare(self, job: Job[Any]) -> bool:
        return job.scan.settings.deadline_s >= MAX_DEADLINE_S or self._lost_s.get(job.scan.id, 0) < _SPARE_S
