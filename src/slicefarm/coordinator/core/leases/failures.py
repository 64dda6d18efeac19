"""Telling a scan that no worker can reconstruct from workers that had bad luck, by counting each row's failed tries.

A worker reports an error after it has checked itself, and its witness reports a death that a scan's work caused.
But a container dies with its witness, and then looks like any lost machine. So it takes a long run of such *losses*
with no slice in between. Half way the scan is a suspect, and for a short while gets its workers to itself.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Set
from typing import NamedTuple, TypeVar

from slicefarm.model.messages.work import Failure

T = TypeVar("T")

_TRIES = 3
"""On as many workers. Fewer workers get twice as many."""
_LOSSES = 12
_REST_S = 2.0
"""A worker's next try waits this long, and losses count once in this time, since a whole rack may have failed."""
_ONE_SHORTAGE_S = 30.0
"""Kills for memory count once in this time, since another program that fills a machine gets all its workers killed."""
_TRIAL_S = 15.0
"""Of work with no loss. Other scans may be waiting meanwhile."""


class _Try(NamedTuple):
    worker: str
    rows: Set[int]
    at_s: float
    failure: Failure | None = None
    """None for a loss."""
    alone: bool = True
    """No other scan can be the cause."""


class Failures:
    """Of one scan. `all_workers` includes those that are silent just now, since they may return."""

    def __init__(self) -> None:
        self._tries: dict[Failure | str, _Try] = {}
        """By what was reported, or by the boot of the worker that was lost."""
        self._trial_s = 0.0
        self.verdict: str | None = None
        """Why the scan cannot be finished."""
        self.is_by_a_step = False
        """The verdict is. A step runs apart from its worker, and so has cost none its life."""

    @property
    def is_suspect(self) -> bool:
        return self._trial_s > 0

    def add(self, worker: str, failure: Failure, unpublished: Set[int], all_workers: Set[str], now_s: float) -> bool:
        """Returns whether it is news."""
        if failure in self._tries:
            return False
        kills_s = [e.at_s for e in self._tries.values() if e.failure and e.failure.killed_for_memory and e.rows]
        is_excused = failure.killed_for_memory and now_s - max(kills_s, default=-math.inf) < _ONE_SHORTAGE_S
        rows = set[int]() if is_excused else unpublished & set(failure.task.rows)
        self._tries[failure] = _Try(worker, rows, now_s, failure)
        if failure.is_final and rows:
            self.verdict = f"{failure.error} Its frames are kept, so re-run it with other steps."
            self.is_by_a_step = True
            return True
        for row in sorted(rows):
            names = [each.worker for each in self._tries.values() if each.failure and row in each.rows]
            is_enough = max(len(set(names)), len(kills_s) + failure.killed_for_memory) >= _TRIES
            if is_enough or (len(names) >= 2 * _TRIES and all_workers <= self._counts().keys()):
                what = "Work on this scan" if len(rows) == len(unpublished) > 1 else f"Slice {row}"
                self.verdict = (
                    f"{what} failed {len(names)} times, on {_listed(names)}. The last error was: {failure.error}"
                )
                break
        return True

    def worker_lost(
        self, boot: str, name: str, rows: Set[int], alone: bool, all_workers: Set[str], now_s: float
    ) -> None:
        if any(now_s - loss.at_s < _REST_S for loss in self._losses()):
            return
        self._tries[boot] = _Try(name, rows, now_s, alone=alone)

        def is_enough(names: list[str], least: int) -> bool:
            return len(names) >= least and (len(set(names)) >= _TRIES or all_workers <= set(names))

        for row in sorted(rows):
            losses = [loss for loss in self._losses() if row in loss.rows]
            if is_enough([loss.worker for loss in losses], _LOSSES // 2):
                self._trial_s = _TRIAL_S
            if is_enough(names := [loss.worker for loss in losses if loss.alone], _LOSSES):
                self.verdict = (
                    f"Workers died {len(names)} times in a row while they computed slice {row}, on {_listed(names)}. "
                    "See whether they were killed for lack of memory, and re-run it."
                )
                return

    def was_worked_on(self, elapsed_s: float) -> None:
        self._trial_s = max(0, self._trial_s - elapsed_s)

    def worker_returned(self, boot: str) -> None:
        """It was only paused or cut off."""
        self._tries.pop(boot, None)

    def slice_published(self) -> None:
        self._tries, self._trial_s = {key: each for key, each in self._tries.items() if each.failure}, 0

    def least_failed(self, workers: Iterable[T], name: Callable[[T], str], now_s: float) -> list[T]:
        """Only these get more of the scan's work, so that each try is on another worker."""
        workers = list(workers)
        if not (counts := self._counts()):
            return workers
        fewest = min((counts[name(worker)] for worker in workers), default=0)
        resting = {each.worker for each in self._tries.values() if each.failure and now_s < each.at_s + _REST_S}
        return [worker for worker in workers if counts[name(worker)] == fewest and name(worker) not in resting]

    def _losses(self) -> list[_Try]:
        return [each for each in self._tries.values() if not each.failure]

    def _counts(self) -> Counter[str]:
        """By the worker's name. The first losses are held against nobody."""
        counts_losses = len(self._losses()) >= _TRIES
        return Counter(each.worker for each in self._tries.values() if each.rows and (each.failure or counts_losses))


def _listed(names: list[str]) -> str:
    return ", ".join(sorted(set(names)))
