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
from slicefarm.coordinator.core.queued import Queued
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.messages.workers import WorkerReport
from slicefarm.model.scan import ScanSettings
from slicefarm.model.segments import outer_id
from slicefarm.model.steps import Sizes, Step, Trial, engine_with, with_found

UNDER_WAY = "trying_steps"
_FOR_OTHERS_S, _FOR_ANY_S = 2.0, 10.0
"""How long the other workers are waited for, after one has answered: if that has the steps, and if not."""
_FRESH_S, _FORGOTTEN_S = 15.0, 180.0
"""Answers serve a burst of scans. After that the steps are tried again, since they may have been upgraded."""
_ABANDONED_S = 30.0
"""A trial ends once nobody has asked about it for so long."""
_MOST_OF_A_GROUP = 2
"""At once. So no group can keep out another."""
_MOST_NEW_IN_ORDERS = 4


@dataclass
class _Asked:
    trial: Trial
    at_s: float
    last_s: float
    answered_s: float = math.inf

    @property
    def ends_s(self) -> float:
        is_answered = self.answered_s < math.inf
        return min(self.at_s + _FORGOTTEN_S, self.answered_s + _FRESH_S if is_answered else self.last_s + _ABANDONED_S)


@dataclass
class Trials:
    _catalog: Catalog
    _fleet: Fleet
    _leasing: Leasing
    _term: str
    _asked: dict[tuple[tuple[Step, ...], Sizes], _Asked] = field(default_factory=dict)
    _count: int = 0
    _orders: list[Trial] = field(default_factory=list)
    """Those of accepted scans are for workers that join, and keep the others' answers alive."""
    _places: dict[str, int] = field(default_factory=dict)
    """In the queue: by the id of each scan, and of the trial of each that has steps."""
    keeps_code: bool = True
    """Whether new scans are tied to their steps' files."""

    def time_passed(self) -> None:
        now_s = self._fleet.now_s
        for key, asked in list(self._asked.items()):
            if asked.answered_s == math.inf and any(asked.trial.id in it.tried for it in self._reports()):
                asked.answered_s = now_s
            if now_s > asked.ends_s:
                del self._asked[key]
        scans = (*self._catalog.active(), *self._catalog.restoring.values())
        running = dict[str, Queued]()
        for scan in (scan for scan in scans if scan.declared.own_steps):
            running.setdefault(scan.header.engine, scan)
        self._places = {scan.id: scan.header.order for scan in scans} if running else {}
        self._places |= {engine: scan.header.order for engine, scan in running.items()}
        self._orders = [
            Trial(engine, (steps := scan.declared.own_steps), steps[0].found.sizes, scan.group)
            for engine, scan in running.items()
        ]
        self._orders += [asked.trial for asked in self._asked.values()]

    def orders_for(self, report: WorkerReport) -> list[Trial]:
        """Steps' values may be large, so a worker is told of a few at a time, and only once."""
        if report.trials is None or not self._orders:
            return self._orders
        known = {*report.trials, *report.other_engines}
        new = [trial.id for trial in self._orders if trial.id not in known][:_MOST_NEW_IN_ORDERS]
        told = [it if it.id in new else replace(it, steps=()) for it in self._orders if it.id in known or it.id in new]
        return [self._placed(trial, report) for trial in told]

    def _placed(self, trial: Trial, report: WorkerReport) -> Trial:
        if (place := self._places.get(trial.id)) is None or trial.id in report.tried or report.runs(trial.id):
            return trial
        later = (it for it in report.cursors if self._places.get(outer_id(it), math.inf) > place)
        return replace(trial, ahead_of=frozenset(later))

    def with_tried_steps(self, settings: ScanSettings, group: str) -> ScanSettings:
        """Raises `UNDER_WAY` until the workers have answered."""
        if not (steps := settings.own_steps):
            return settings
        if not self._reports():
            raise no_workers() if self._fleet.now_s >= GRACE_S else _under_way(steps)
        asked = self._asked.get(key := (steps, settings.sizes)) or self._ask(*key, group)
        reports, waited_s, asked.last_s = self._reports(), self._fleet.now_s - asked.answered_s, self._fleet.now_s
        answers = [(report, answer) for report in reports if (answer := report.tried.get(asked.trial.id))]
        passed = [(report, found) for report, found in answers if not isinstance(found, str)]
        if not answers or (len(answers) < len(reports) and waited_s < (_FOR_OTHERS_S if passed else _FOR_ANY_S)):
            raise _under_way(steps)
        if not passed:
            del self._asked[key]
            raise invalid(f"{answers[0][1]} No worker can run this scan's steps, and only an operator installs them.")
        usual = _most_usual([(report, self._compared(found)) for report, found in passed])
        found = (replace(it.found, values=step.values) for step, it in zip(steps, usual, strict=True))
        return replace(settings, steps=tuple(replace(step, installed=next(found)) for step in steps))

    def _compared(self, found: tuple[Step, ...]) -> tuple[Step, ...]:
        """Only a worker of 0.11.0 repeats the values."""
        steps = tuple(Step(step.name, {}, step.found) if step.values else step for step in found)
        return steps if self.keeps_code else with_found(steps, code="")

    def _ask(self, steps: tuple[Step, ...], sizes: Sizes, group: str) -> _Asked:
        if (
            sum(it.answered_s == math.inf and it.trial.group == group for it in self._asked.values())
            >= _MOST_OF_A_GROUP
        ):
            raise _under_way(steps)
        self._count += 1
        trial = Trial(
            f"{self._term}/{self._count}", tuple(Step(it.name, it.values) for it in steps), sizes, group, True
        )
        self._asked[steps, sizes] = _Asked(trial, self._fleet.now_s, self._fleet.now_s)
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
    return tuple(replace(it, installed=replace(it.found, samples=round(it.found.seconds * per_s, 0))) for it in steps)


def _under_way(steps: tuple[Step, ...]) -> Problem:
    return Problem(
        503, UNDER_WAY, f"The workers are trying the steps {', '.join(step.name for step in steps)}. Ask again."
    )
