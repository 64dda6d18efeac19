"""Telling a scan that no worker can reconstruct from a worker that had bad luck.

A worker reports an error after it has checked itself, and its witness reports a death that a scan's work caused.
One that is lost, restarted, paused or slow reports nothing. `Deaths` judges those that never come back.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Set
from typing import TypeVar

from slicefarm.coordinator.core.leases.deaths import Deaths
from slicefarm.model.messages.work import Failure

T = TypeVar("T")

_TRIES = 3
_TRIES_ON_FEW_WORKERS = 6
_REST_S = 2.0
"""A worker's next try waits this long, so that a passing trouble cannot use up all the tries."""

_ONE_SHORTAGE_S = 30.0
"""Kills for memory count once in this time, since another program that fills a machine gets all its workers killed."""


class Failures:
    """The failed tasks of one scan."""

    def __init__(self) -> None:
        self._seen: dict[Failure, str] = {}
        self._excused: set[Failure] = set()
        self._shortage_until_s = -math.inf
        self._by_worker = Counter[str]()
        self._rests_until_s: dict[str, float] = {}
        self.deaths = Deaths()
        self.verdict: str | None = None
        """Why the scan cannot be finished."""

    def add(self, worker: str, failure: Failure, unpublished: Set[int], all_workers: Set[str], now_s: float) -> bool:
        """Returns whether it is news. `all_workers` includes those that are silent just now, since they may return."""
        if failure in self._seen or failure in self._excused:
            return False
        if failure.killed_for_memory:
            if now_s < self._shortage_until_s:
                self._excused.add(failure)
                return True
            self._shortage_until_s = now_s + _ONE_SHORTAGE_S
        self._seen[failure] = worker
        self._by_worker[worker] += 1
        self._rests_until_s[worker] = now_s + _REST_S
        all_tried = all_workers <= self._by_worker.keys()
        for row in unpublished & set(failure.task.rows):
            tried = [name for earlier, name in self._seen.items() if row in earlier.task.rows]
            shortages = sum(earlier.killed_for_memory for earlier in self._seen)
            if max(len(set(tried)), shortages) >= _TRIES or (all_tried and len(tried) >= _TRIES_ON_FEW_WORKERS):
                names = ", ".join(sorted(set(tried)))
                is_all = len(unpublished) > 1 and unpublished <= set(failure.task.rows)
                what = "Work on this scan" if is_all else f"Slice {row}"
                self.verdict = f"{what} failed {len(tried)} times, on {names}. The last error was: {failure.error}"
                break
        return True

    def least_failed(self, workers: Iterable[T], name: Callable[[T], str], now_s: float) -> list[T]:
        """Only these get more of the scan's work, so that each try is on another worker."""
        workers = list(workers)
        if not self._seen and not self.deaths.avoids_some:
            return workers
        tries = {each: self._by_worker[each] + self.deaths.count(each) for each in map(name, workers)}
        fewest = min(tries.values(), default=0)
        least = (worker for worker in workers if tries[name(worker)] == fewest)
        return [worker for worker in least if self._rests_until_s.get(name(worker), 0) <= now_s]
