"""Before a scan with a beamline's steps is accepted, the workers try them. The scan is then tied to what they found."""

import math
from collections import Counter
from dataclasses import dataclass, field

from msgspec.structs import replace

from slicefarm.coordinator.core.admitting.admission import no_workers
from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.leases.leasing import Leasing
from slicefarm.coordinator.core.leases.staffing import GRACE_S
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.messages.workers import WorkerReport
from slicefarm.model.scan import ScanSettings
from slicefarm.model.steps import Sizes, Step, Trial, engine_with

UNDER_WAY = "trying_steps"
_FOR_OTHERS_S, _FOR_ANY_S = 2.0, 10.0
"""How long the other workers are waited for, after one has answered: if that has the steps, and if not."""
_FRESH_S, _FORGOTTEN_S = 15.0, 180.0
"""Answers serve a burst of scans. After that the steps are tried again, since they may have been upgraded."""
_MOST_AT_ONCE = 16


@dataclass
class _Asked:
    trial: Trial
    at_s: float
    answered_s: float = math.inf


@dataclass
class Trials:
    _catalog: Catalog
    _fleet: Fleet
    _leasing: Leasing
    _term: str
    _asked: dict[tuple[tuple[Step, ...], Sizes], _Asked] = field(default_factory=dict)
    _count: int = 0
    orders: list[Trial] = field(default_factory=list)
    """For every worker. Those of accepted scans are for workers that join, and keep the others' answers alive."""

    def time_passed(self) -> None:
        now_s = self._fleet.now_s
        for key, asked in list(self._asked.items()):
            if asked.answered_s == math.inf and any(asked.trial.id in it.tried for it in self._reports()):
                asked.answered_s = now_s
            if now_s > min(asked.answered_s + _FRESH_S, asked.at_s + _FORGOTTEN_S):
                del self._asked[key]
        scans = (*self._catalog.active(), *self._catalog.restoring.values())
        running = {scan.header.engine: steps for scan in scans if (steps := scan.declared.own_steps)}
        self.orders = [asked.trial for asked in self._asked.values()]
        self.orders += [Trial(engine, steps, steps[0].found.sizes) for engine, steps in running.items()]

    def with_tried_steps(self, settings: ScanSettings) -> ScanSettings:
        """Raises `UNDER_WAY` until the workers have answered."""
        if not settings.own_steps:
            return settings
        if not self._reports():
            raise no_workers() if self._fleet.now_s >= GRACE_S else _under_way(settings.own_steps)
        asked = self._asked.get(key := (settings.own_steps, settings.sizes)) or self._ask(*key)
        reports, waited_s = self._reports(), self._fleet.now_s - asked.answered_s
        answers = [(report, answer) for report in reports if (answer := report.tried.get(asked.trial.id))]
        passed = [(report, steps) for report, steps in answers if not isinstance(steps, str)]
        if not answers or (len(answers) < len(reports) and waited_s < (_FOR_OTHERS_S if passed else _FOR_ANY_S)):
            raise _under_way(settings.own_steps)
        if not passed:
            del self._asked[key]
            raise invalid(f"{answers[0][1]} No worker can run this scan's steps, and only an operator installs them.")
        return replace(settings, steps=_most_usual(passed))

    def _ask(self, steps: tuple[Step, ...], sizes: Sizes) -> _Asked:
        if sum(asked.answered_s == math.inf for asked in self._asked.values()) >= _MOST_AT_ONCE:
            raise _under_way(steps)
        self._count += 1
        self._asked[steps, sizes] = _Asked(Trial(f"{self._term}/{self._count}", steps, sizes), self._fleet.now_s)
        self.time_passed()
        self._leasing.wake(self._fleet.healthy_workers())
        return self._asked[steps, sizes]

    def _reports(self) -> list[WorkerReport]:
        return [worker.report for worker in self._fleet.workers_in_use()]


def _most_usual(passed: list[tuple[WorkerReport, tuple[Step, ...]]]) -> tuple[Step, ...]:
    """What most cores run, if possible without an error. Its time is that of a worker in the middle."""
    cores = Counter[str]()
    for report, steps in passed:
        cores[engine_with("", steps)] += report.cores

    def rank(answer: tuple[WorkerReport, tuple[Step, ...]]) -> tuple[bool, int, str]:
        return all(step.found.digest for step in answer[1]), cores[engine := engine_with("", answer[1])], engine

    best = max(map(rank, passed))
    alike = sorted((it for it in passed if rank(it) == best), key=lambda it: sum(one.found.seconds for one in it[1]))
    report, steps = alike[len(alike) // 2]
    per_s = report.speed.samples_per_s / report.cores
    return tuple(replace(it, installed=replace(it.found, samples=round(it.found.seconds * per_s))) for it in steps)


def _under_way(steps: tuple[Step, ...]) -> Problem:
    return Problem(
        503, UNDER_WAY, f"The workers are trying the steps {', '.join(step.name for step in steps)}. Ask again."
    )
