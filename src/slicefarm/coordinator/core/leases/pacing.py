"""What the leader has seen of one scan's progress. The judge of late work keeps it."""

import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from slicefarm.model.messages.work import Progress

BLOCKED = "Workers get nowhere with this scan, so later ones pass it. Is a store or the archive out of reach?"
IN_VAIN_S = 4.0
"""A task whose transfers have failed for so long will not finish. After twice that, nor will its backups."""
FORGET_S = 30.0
"""A verdict lapses after so long, since whatever it passed over may get no turn in which to disprove it."""
_REMEMBERED_S = 3.0
_BAD_LUCK = 0.75
"""A connection can lose so much of its share of a full link to the others, for seconds on end."""


@dataclass(slots=True)
class Pace:
    """Of one worker at one stage. Time counts only while the worker has that work to do, and a window for it."""

    idle_s: float = 0
    """Since it last got anything done."""
    total_s: float = 0
    step_s: float = math.inf
    """What the least progress that would show should take."""
    is_queued: bool = False
    """It needs the link just now, and that is full."""
    _trickling_s: float = 0
    """The part of `idle_s` in which it was queued, and some of its bytes crossed."""
    _took_s: float = 0
    _queued_s: float = 0
    """The part of that for which it was queued."""
    _expected_s: float = 0

    def observe(self, elapsed_s: float, done_s: float, step_s: float, has_moved_bytes: bool) -> None:
        """`done_s` is the expected time of what it got done meanwhile."""
        self.idle_s, self.total_s, self.step_s = self.idle_s + elapsed_s, self.total_s + elapsed_s, step_s
        self._trickling_s = 0 if done_s else self._trickling_s + elapsed_s * (self.is_queued and has_moved_bytes)
        if done_s:
            kept = math.exp(-max(self.idle_s, done_s) / _REMEMBERED_S)
            self._took_s, self._expected_s = kept * self._took_s + self.idle_s, kept * self._expected_s + done_s
            self._queued_s, self.idle_s = kept * self._queued_s + self.is_queued * self.idle_s, 0

    def slowness(self) -> float:
        """How many times as long as expected it takes."""
        return max(1, self._took_s / (self._expected_s or math.inf), self.idle_s / self.step_s)

    def shown_slowness(self, at_once: int) -> float:
        """By its own record alone, so it may be below 1. It may be about to get so many steps done."""
        return max(self._took_s / (self._expected_s or math.inf), self.idle_s / self.step_s / at_once)

    def least_slowness(self, grace_s: float) -> float:
        """If so much of that time was only latency, and it had bad luck whenever it was queued."""
        lately_s = (self._took_s - _BAD_LUCK * self._queued_s) * (1 - grace_s / max(grace_s, self.total_s))
        idle_s = self.idle_s - _BAD_LUCK * self._trickling_s - grace_s
        return max(1, lately_s / (self._expected_s or math.inf), idle_s / self.step_s)


class Pacing:
    def __init__(self) -> None:
        self.paces = defaultdict[str, tuple[Pace, Pace]](lambda: (Pace(), Pace()))
        """By a worker's boot: at summing, which includes fetching, and at returning."""
        self.slices: dict[str, int] = {}
        """By a worker's boot: how many it had published at the last look."""
        self.returning: set[str] = set()
        """The boots of those that had finished sums then."""
        self.sending: set[str] = set()
        """The boots of those that have saved early parts since."""
        self.doubted_s: dict[str, float] = {}
        self.shunned_s: dict[str, float] = {}
        """By a worker's boot: since when it has seemed late, and until when it gets no more of the rows."""
        self.repeated: set[int] = set()
        """The rows of its leases that have been late."""
        self.blocked_at: int | None = None
        """How many slices it had when its frames turned out to be unreadable."""
        self._done = -1
        self._moved_s = self._failed_s = self._failing_s = 0.0

    def watch_fetches(self, now_s: float, slices: int, tasks: Sequence[Progress], angles: int) -> None:
        """Only fetches that fail or hang block a scan. One that is slow, or waits its turn, is not blocked."""
        done, limit_s = slices + sum(task.fetched + task.projections for task in tasks), 2 * IN_VAIN_S
        if done > self._done:
            self._moved_s = now_s
        summing = (task for task in tasks if task.projections < angles)
        failing_s = [t.failing_s + t.hanging_s * (t.failing_s + t.hanging_s > limit_s) for t in summing]
        if sum(failing_s) > self._failing_s:
            self._failed_s = now_s
            if min(max(failing_s), now_s - self._moved_s) > limit_s:
                self.blocked_at = slices
        elif now_s - self._failed_s > FORGET_S:
            self.blocked_at = None
        self._done, self._failing_s = done, sum(failing_s)
