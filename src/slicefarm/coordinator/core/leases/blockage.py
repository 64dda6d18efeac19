"""Noticing that a scan gets nowhere, because frames that were saved cannot be read.

Its leases count as work to be done, so no worker would have time for a later scan's. So later ones pass it for as long
as that lasts. Only fetches that fail or hang show it: a scan that is slow, or waits its turn, is not blocked.
"""

from collections.abc import Sequence

from slicefarm.model.messages.work import Progress

WARNING = "Workers get nowhere with this scan, so later ones pass it. Is a store or the archive out of reach?"
_TIMEOUT_S = 8.0
"""Backups get their chance first."""
_FORGET_S = 30.0
"""At the back it may get no turn in which to show that its frames can be read again."""


class Blockage:
    """Of one scan."""

    def __init__(self) -> None:
        self._done: int | None = None
        self._moved_s = self._failed_s = self._failing_s = 0.0
        self._blocked_at: int | None = None
        """How many slices it had when it was seen to get nowhere."""

    def holds(self, slices: int) -> bool:
        return self._blocked_at == slices

    def observe(self, now_s: float, slices: int, tasks: Sequence[Progress], angles: int) -> None:
        done = slices + sum(task.fetched + task.projections for task in tasks)
        if self._done is None or done > self._done:
            self._moved_s = now_s
        failing_s = [_in_vain_s(task) for task in tasks if task.projections < angles]
        if sum(failing_s) > self._failing_s:
            self._failed_s = now_s
            if min(max(failing_s), now_s - self._moved_s) > _TIMEOUT_S:
                self._blocked_at = slices
        elif now_s - self._failed_s > _FORGET_S:
            self._blocked_at = None
        self._done, self._failing_s = done, sum(failing_s)


def _in_vain_s(task: Progress) -> float:
    """A short wait for the archive may yet be answered."""
    in_all_s = task.failing_s + task.hanging_s
    return in_all_s if in_all_s > _TIMEOUT_S else task.failing_s
