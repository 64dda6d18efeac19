"""Keeping the processes of a beamline's steps within a worker's cores and its memory, in the order of the queue."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Sequence
from typing import Any

from slicefarm.engine.steps.hosts import LEAST_PROCESS_BYTES
from slicefarm.model.messages.workers import Usage
from slicefarm.net.loops import Bell
from slicefarm.worker.computing import MOST_WITH_STEPS, Computer
from slicefarm.worker.conveyor import ComputeChunk, Conveyor
from slicefarm.worker.job import Job
from slicefarm.worker.lining_up import Line
from slicefarm.worker.trials import Held, Trials

_LOOK_S = 0.05


class Stepping:
    def __init__(
        self,
        conveyor: Conveyor[Any],
        computer: Computer,
        cores: int,
        usage: Usage,
        engines: Callable[[], Sequence[str]],
    ) -> None:
        self._conveyor, self._computer, self._cores, self._usage = conveyor, computer, cores, usage
        self._hosts, self._line, self._lined_up = computer.hosts, Line(cores), Bell()
        self.trials = Trials(computer.hosts, computer.for_steps, engines)
        self._looked_at_s, self._trying = 0.0, dict[Held, float]()
        """By trial: its share of the cores since then."""

    def next_chunk(self, adding: Iterable[ComputeChunk[Any]]) -> ComputeChunk[Any] | None:
        """Of a job with steps."""
        if not any(job.settings.steps and job.can_add_more for job in self._conveyor.jobs.values()):
            return None
        self.line_up(adding)
        return self._conveyor.next_compute(self._computer.speed, True, held_back=self.held_back)

    @property
    def held_back(self) -> set[Job[Any]]:
        return self._line.held_back

    def line_up(self, adding: Iterable[ComputeChunk[Any]]) -> None:
        """`adding` has the chunks of plain jobs."""
        jobs, trials = self._conveyor.jobs.values(), self.trials.running
        if not (trials or self._line.cores_left or any(job.settings.steps for job in jobs)):
            return
        elapsed_s, self._looked_at_s = (now_s := time.monotonic()) - self._looked_at_s, now_s
        self._line.time_passed(elapsed_s * min(1, sum(self._trying.values())))
        for held, share in self._trying.items():
            self._usage.computed(held.trial.group, elapsed_s * share / max(1, sum(self._trying.values())))
        plain = defaultdict[Job[Any], list[Hashable]](list)
        for chunk in adding:
            plain[chunk.job] += chunk.seats
        for batch in (batch for batch in self._conveyor.returns if not batch.slices):
            plain[batch.job].append(batch)
        self._line.draw_up(jobs, {held: held.ahead_of for held in trials}, plain, self._hosts.turns.calls())
        self._hosts.turns.line_up(self._line.cores_left, self._cores, self._most_processes())
        on_time, overdue, _ = self._hosts.turns.calls()
        self._trying = {held: count / self._cores for held in trials if (count := on_time[held] + overdue[held])}
        self._computer.is_disturbed = bool(self._trying)
        self._lined_up.ring()

    async def keep_looking(self, news: Bell) -> None:
        """Calls begin, end and become overdue on other threads."""
        while True:
            await self._lined_up.until(lambda: self.trials.running or self._has_chunks() or None)
            await asyncio.sleep(_LOOK_S)
            news.ring()

    def _has_chunks(self) -> bool:
        return any(job.settings.steps and job.computing for job in self._conveyor.jobs.values())

    def _most_processes(self) -> float:
        """In use at once. Each core may have a paused one beside the one that runs."""
        fitting = self._hosts.most_bytes / max(self._hosts.sizes_bytes(), default=LEAST_PROCESS_BYTES)
        return max(2 * self._cores, int(min(MOST_WITH_STEPS, fitting)))
