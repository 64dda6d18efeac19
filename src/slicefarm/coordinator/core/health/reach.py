"""Whether a standby could serve more of the cluster than the leader does.

A node whose call the leader does not answer also asks the standbys, again and again. A standby counts those nodes, and
*appeals* to the leader. That proves a broken path only if the leader has been answering all that it got in good time.
"""

import contextlib
import math
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator

import msgspec

from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.model.errors import Problem
from slicefarm.model.messages.stores import StoreReport
from slicefarm.model.messages.workers import WorkerReport
from slicefarm.model.roles import Role

_UNANSWERED_S = 1.5
"""Longer than a connection takes to be replaced, and than any answer is held but an idle crowd's."""
_BEYOND_HOLD_S = 0.3
_ASKS_WITHIN_S = 0.8
"""A node that is still waiting asks again so soon."""
_PROMPT_FOR_S = 3.0
"""That covers the whole wait of the nodes in an appeal."""
_LEAST_GAIN = 0.1
"""As a share of the stores or of the workers. A takeover costs more than the lack of fewer."""
_GAIN_WHILE_RESTING = 0.5
"""More than that cannot be a matter of two halves that each reach one coordinator."""


class Appeal(msgspec.Struct, frozen=True):
    standby: str
    waiting: dict[Role, int]
    """How many nodes reach the standby, and have long had no answer from the leader."""
    number: int
    """Each differs from the last."""
    is_resting: bool = False
    """It has lately given way itself."""


class Callers:
    """A standby's view of the calls that it refuses."""

    def __init__(self) -> None:
        self._calls: dict[tuple[Role, Hashable, Hashable], tuple[float, float]] = {}
        """By the role, the caller and the call: when it was first and last made."""

    def refused(self, role: Role, caller: Hashable, call: Hashable, now_s: float) -> None:
        first_s, _ = self._calls.get(key := (role, caller, call), (now_s, now_s))
        self._calls[key] = first_s, now_s

    def waiting(self, now_s: float) -> dict[Role, int]:
        self._calls = {key: times for key, times in self._calls.items() if now_s - times[1] < _ASKS_WITHIN_S}
        callers = defaultdict[Role, set[Hashable]](set)
        for (role, caller, _), (first_s, last_s) in self._calls.items():
            if last_s - first_s >= _UNANSWERED_S:
                callers[role].add(caller)
        return {role: len(some) for role, some in callers.items()}


class Promptness:
    """A leader's record of the waits that it has caused itself."""

    def __init__(self, now_s: Callable[[], float], idle_hold_s: Callable[[], float] = lambda: 0) -> None:
        self._idle_hold_s = idle_hold_s
        self._now_s, self._stalled_s, self._failed_s = now_s, now_s(), dict[Role, float]()
        self._under_way = defaultdict[Role, dict[object, float]](dict)

    def stalled(self) -> None:
        self._stalled_s = self._now_s()

    @contextlib.contextmanager
    def answering(self, role: Role) -> Iterator[None]:
        self._under_way[role][call := object()] = self._now_s()
        try:
            yield
        except Problem as problem:
            if problem.status == 503:
                self._failed_s[role] = self._now_s()
            raise
        finally:
            if self._now_s() - self._under_way[role].pop(call) > self._allowed_s(role):
                self._failed_s[role] = self._now_s()

    def was_prompt(self, role: Role) -> bool:
        now_s, oldest_s = self._now_s(), next(iter(self._under_way[role].values()), math.inf)
        failed_s = max(self._stalled_s, self._failed_s.get(role, -math.inf))
        return now_s - oldest_s <= self._allowed_s(role) and now_s - failed_s > _PROMPT_FOR_S

    def _allowed_s(self, role: Role) -> float:
        return max(_UNANSWERED_S, self._idle_hold_s() + _BEYOND_HOLD_S) if role == "worker" else _UNANSWERED_S


def reaches_more(appeal: Appeal, promptness: Promptness, fleet: Fleet) -> bool:
    """Nodes that the standby has not answered count against it, or the two would hand the lead back and forth.

    A leader that hears nobody of a role need not have been prompt, since its clock stands while it is held up.
    """
    heard: dict[Role, list[StoreReport | WorkerReport]] = {
        "store": [store.report for store in fleet.stores.values() if store.report and not store.lost],
        "worker": [worker.report for worker in fleet.healthy_workers()],
    }
    gain = 0.0
    for role, reports in heard.items():
        waiting = appeal.waiting.get(role, 0) if promptness.was_prompt(role) or not reports else 0
        lacking = sum(appeal.standby not in (report.answering or ()) for report in reports)
        gain += (waiting - lacking) / max(1, waiting + len(reports))
    is_worth_it = gain > _GAIN_WHILE_RESTING if appeal.is_resting else gain >= _LEAST_GAIN
    return is_worth_it and fleet.now_s > _PROMPT_FOR_S
