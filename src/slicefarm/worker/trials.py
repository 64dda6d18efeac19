"""Trying the steps that scans ask for, since the leader gives their rows only to workers that agree on them."""

import asyncio
import itertools
import logging
import math
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, field

from slicefarm.engine.steps.hosts import Hosts
from slicefarm.engine.steps.trial import trial_bytes, tried
from slicefarm.model.errors import Problem
from slicefarm.model.steps import Step, Trial, engine_with, with_found, without_steps

log = logging.getLogger(__name__)

_Answer = tuple[Step, ...] | str
"""The steps as they are installed here, or why they cannot be used."""
_MOST_AT_ONCE = 8
_FIRST_REST_S, _LONGEST_REST_S = 1.0, 300.0
_OTHER_CODE = "This worker has other code for those steps, or they give other bytes here."


@dataclass(eq=False)
class Held:
    trial: Trial
    due_at_s: float = 0
    rest_s: float = _FIRST_REST_S
    answer: _Answer | None = None
    engines: list[str] = field(default_factory=list)
    """Those that it has shown this worker to run."""
    ahead_of: frozenset[str] = frozenset()

    def rest(self) -> None:
        self.due_at_s, self.rest_s = time.monotonic() + self.rest_s, min(_LONGEST_REST_S, 2 * self.rest_s)


class Trials:
    """They begin in the leader's order, as far as the steps' memory allows."""

    def __init__(self, hosts: Hosts, threads: Executor, engines: Callable[[], Sequence[str]]) -> None:
        self._hosts, self._threads, self._engines = hosts, threads, engines
        self._held: dict[str, Held] = {}
        self.running: list[Held] = []
        """Of those that are still wanted."""
        self._taken_bytes: dict[Held, float] = {}

    def ordered(self, trials: Sequence[Trial]) -> None:
        """An accepted scan's trial has its engine for an id, and is not made again if an earlier one gave that."""
        if not (trials or self._held):
            return
        known = self._held | {engine: held for held in self._held.values() for engine in held.engines}
        self._held = {it.id: known.get(it.id) or Held(it) for it in trials if it.steps or it.id in known}
        self.running = [held for held in self.running if held in self._held.values()]
        for trial in (trial for trial in trials if trial.id in self._held):
            self._held[trial.id].ahead_of = trial.ahead_of
        for key, held in self._held.items():  # The operator may yet install the scan's code here.
            if _is_engine(key) and key not in held.engines and held.due_at_s == math.inf and held.answer:
                held.rest()
        passed = (held.answer for held in self._held.values() if isinstance(held.answer, tuple))
        if not self.running:
            self._hosts.keep_only(list(itertools.chain(*passed)))

    def doubt(self, engine: str) -> None:
        """That code has been replaced here."""
        for held in self._held.values():
            if engine in held.engines:
                held.answer, held.engines, held.due_at_s = None, [], 0

    def next_trial(self) -> Held | None:
        now_s, most_bytes, taken = time.monotonic(), self._hosts.most_bytes, self._taken_bytes
        if held := next((it for it in self._held.values() if it.due_at_s <= now_s and it not in taken), None):
            size_bytes = trial_bytes(held.trial.sizes, most_bytes)
            is_first = not any(other.ahead_of or not held.ahead_of for other in taken)  # The others may be paused.
            if is_first or (len(taken) < _MOST_AT_ONCE and sum(taken.values()) + size_bytes <= most_bytes):
                taken[held] = size_bytes
                self.running.append(held)
                return held
        return None

    async def make(self, held: Held) -> None:
        try:
            answer, engines = await asyncio.get_running_loop().run_in_executor(self._threads, self._answer, held)
        finally:
            del self._taken_bytes[held]
            self.running = [other for other in self.running if other is not held]
        if answer is None:
            held.rest()
        else:
            held.answer, held.engines, held.due_at_s = answer, engines, math.inf

    def ids(self) -> list[str]:
        return list(self._held)

    def answers(self) -> dict[str, _Answer]:
        """Of an accepted scan's, only if this worker cannot run it."""
        return {
            key: _OTHER_CODE if _is_engine(key) else held.answer
            for key, held in self._held.items()
            if held.answer and key not in held.engines
        }

    def engines(self) -> list[str]:
        return list(dict.fromkeys(engine for held in self._held.values() for engine in held.engines))

    def _answer(self, held: Held) -> tuple[_Answer | None, list[str]]:
        """None if it should be made again."""
        try:
            steps = tried(held.trial.steps, held.trial.sizes, self._hosts.of(held))
            forms = steps, with_found(steps, code="")  # The second is that of scans from before cluster version 9.
            engines = [engine_with(engine, form) for engine in self._engines() for form in forms]
        except Problem as problem:
            return None if problem.status == 503 else problem.detail, []
        except (OSError, MemoryError):
            return None, []
        except Exception as error:
            log.exception("A trial of steps failed.")
            return f"The steps could not be tried: {type(error).__name__}.", []
        brief = tuple(Step(step.name, {}, step.found) for step in with_found(steps, values={}))
        return brief if held.trial.is_brief else steps, engines


def _is_engine(trial_id: str) -> bool:
    return trial_id != without_steps(trial_id)
