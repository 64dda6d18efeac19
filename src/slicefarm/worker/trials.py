"""Trying the steps that scans ask for, since the leader gives their rows only to workers that agree on them."""

import asyncio
from collections.abc import Sequence
from concurrent.futures import Executor

from slicefarm.engine.steps.hosts import Hosts
from slicefarm.engine.steps.trial import tried
from slicefarm.model.errors import Problem
from slicefarm.model.steps import Step, Trial, engine_with

_Answer = tuple[Step, ...] | str
"""The steps as they are installed here, or why they cannot be used."""


class Trials:
    def __init__(self, hosts: Hosts, threads: Executor) -> None:
        self._hosts, self._threads = hosts, threads
        self._trials: dict[str, asyncio.Future[_Answer | None]] = {}

    def ordered(self, trials: Sequence[Trial], engines: Sequence[str]) -> None:
        """An accepted scan's trial has its engine for an id, and is not made again if an earlier one gave that."""
        if not (trials or self._trials):
            return
        known = {key: each for key, each in self._trials.items() if not each.done() or each.result()}
        for engine in engines:
            known |= {engine_with(engine, steps): self._trials[key] for key, steps in self._passed().items()}
        loop = asyncio.get_running_loop()
        self._trials = {
            trial.id: known.get(trial.id) or loop.run_in_executor(self._threads, self._answer, trial)
            for trial in trials
        }
        codes = [step.code for steps in self._passed().values() for step in steps]
        self._hosts.keep_only([*codes, None] if trials else [])

    def answers(self) -> dict[str, _Answer]:
        return {key: answer for key, each in self._trials.items() if each.done() and (answer := each.result())}

    def engines(self, engines: Sequence[str]) -> list[str]:
        return [engine_with(engine, steps) for engine in engines for steps in self._passed().values()]

    def _passed(self) -> dict[str, tuple[Step, ...]]:
        return {key: answer for key, answer in self.answers().items() if not isinstance(answer, str)}

    def _answer(self, trial: Trial) -> _Answer | None:
        """None if it should be made again."""
        try:
            return tried(trial.steps, trial.sizes, self._hosts)
        except Problem as problem:
            return None if problem.status == 503 else problem.detail
        except (OSError, MemoryError):
            return None
