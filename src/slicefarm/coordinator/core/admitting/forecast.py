"""When scans would finish.

Work is a fluid that flows through four stages: save, fetch, compute, return. Each stage draws on some resources, and
earlier scans go first, as in the cluster. So a scan's progress follows from what the earlier ones leave of each
resource, by Lindley's formula for a queue, and one more scan costs a few array operations however many are before it.
"""

import functools
import math
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from typing import Literal, get_args

import numpy as np
from numpy.typing import NDArray

from slicefarm.coordinator.core.admitting.timetable import Timetable
from slicefarm.coordinator.core.costs import LOOKAHEAD_S
from slicefarm.model.api import Resource

Supply = Literal["compute", "fetching", "returning", "disk", "stores", "ledger"]
Costs = Mapping[Supply, float]
"""For a whole scan, in seconds of all that the cluster has of each."""
Curve = NDArray[np.float64]
"""A value for each of `_TIMES_S`."""

_SUPPLIES: tuple[Supply, ...] = get_args(Supply)
_RESOURCES: dict[Supply, Resource] = {
    "compute": "compute",
    "fetching": "link",
    "returning": "link",
    "disk": "disk",
    "stores": "stores",
    "ledger": "ledger",
}
_MOST_UNEVEN: dict[Supply, float] = {"fetching": 4, "returning": 4}
"""A worker has its own cores and an equal share of the link. But seldom do all others use their shares for long."""
_TIMES_S: Curve = 5 * (1.03 ** np.arange(545) - 1)
"""From now until the slowest scan that can be declared would end. Each step is 3% longer than the last."""
_WHOLE = 1 - 1e-9
_NO_COST_S = 1e-6
_NEARLY_ALL = 0.9
"""Of the memory. A scan that could borrow less might get only a few of the workers."""


@dataclass(frozen=True, kw_only=True)
class Demand:
    """A scan's remaining work."""

    acquiring_s: float
    saved: float = 0
    computed: float = 0
    returned: float = 0
    """These three are the shares of the scan that have passed each stage."""
    saving: Costs
    fetching: Costs
    computing_s: float
    workers: int = 1
    """Those that would take so long over it together."""
    returning: Costs
    unevenness: float = 1
    """Its busiest worker's rows over an even share, since a row has only one worker."""
    crowding: float = 1
    """The same for computing alone, where a few workers take all the rows and have the link to themselves."""
    early: float
    """The share of the computing that can be done before the last frame."""
    in_order: float = 1
    """The share of the projections that can be added by then, since no frame before them is missing."""
    parted: float = 0
    """The share of its slices that can be returned before then."""
    stageable: float = 1
    """The share of the frames that can be fetched by then."""
    search_s: float = 0
    sums: float = 0
    """The share of the workers' memory that all its rows would take."""
    room_in_s: tuple[float, ...] = ()
    """For each of its workers that has no memory for it yet, how long that will last."""
    refilling_s: float = 0
    """For how long the cores may stand idle while that memory passes from task to task."""
    timetable: Timetable | None = None
    """That of a series. All costs but saving are then for one volume."""
    open_volumes: float = 1
    """How many usually hold memory at once."""

    @property
    def volumes(self) -> int:
        return self.timetable.count if self.timetable else 1

    @functools.cached_property
    def work_s(self) -> NDArray[np.float64]:
        """What it still needs of each supply."""
        computing, returning = self.volumes * (1 - self.computed), self.volumes * (1 - self.returned)
        stages = (self.saving, 1 - self.saved), (self.fetching, computing), (self.returning, returning)
        computing_s = {"compute": (self.computing_s + self.refilling_s) * computing}
        return np.array(
            [computing_s.get(s, 0) + sum(costs.get(s, 0) * left for costs, left in stages) for s in _SUPPLIES]
        )

    @property
    def redoing_s(self) -> float:
        """The longest that one worker could take to make again the sums that it has room for."""
        part = max(self.unevenness, self.crowding, 1 / max(self.sums, 1 / self.workers))
        return part * max(self.computing_s, self.fetching.get("fetching", 0))

    def work_of(self, supply: Supply) -> float:
        return float(self.work_s[_SUPPLIES.index(supply)])


@dataclass(frozen=True, eq=False)
class Forecast:
    """The cluster's future with some scans in it, and how the last of them fares."""

    supplies_s: NDArray[np.float64]
    """As (supply, time): how much is left over from now until then."""
    free_memory: Curve
    lendable: Curve
    """The share of the memory with slow detectors' sums, while those could still be made again twice over."""
    unseen_s: Curve
    """A scan that ends then may wait so long for a series' volume, since no step shows which of them ends first."""
    tail_s: float = 0
    finish_s: float = 0
    waits_s: Mapping[Resource, float] = field(default_factory=dict)
    """What each resource adds to the tail."""
    saving_waits_s: Mapping[Resource, float] = field(default_factory=dict)
    """The part of that which passes before the last frame is saved."""

    @classmethod
    def idle(cls, share: float = 1) -> "Forecast":
        return cls(np.tile(share * _TIMES_S, (len(_SUPPLIES), 1)), np.ones_like(_TIMES_S), 0 * _TIMES_S, 0 * _TIMES_S)

    def then(self, demand: Demand) -> "Forecast":
        """With one more scan, behind all others.

        It borrows memory only if that is lent until it has ended, with the margin that `Load.can_wait` asks for.
        """
        if demand.timetable:
            return self._then_series(demand, demand.timetable)
        lent = (self.lendable >= _NEARLY_ALL) & (self.free_memory <= 0)
        lent[: _step_at(demand.acquiring_s)] = False
        if not lent.any():
            return self._then(demand, lent)
        borrowing = self._then(demand, lent)
        busiest_s = demand.computing_s * max(demand.unevenness, demand.crowding)
        until_s = borrowing.finish_s + busiest_s / 2 + 2 * LOOKAHEAD_S
        if (lent | (self.free_memory > 0))[lent.argmax() : _step_at(until_s) + 2].all():
            return borrowing
        waiting = self._then(demand, np.zeros_like(lent))  # It may borrow all the same, and go before later scans.
        return replace(waiting, supplies_s=np.minimum(waiting.supplies_s, borrowing.supplies_s))

    def _then(self, demand: Demand, lent: NDArray[np.bool_]) -> "Forecast":
        end = _step_at(demand.acquiring_s)  # Rounded down, which only makes the frames come a little faster.
        flow = _Flow(self.supplies_s.copy(), float(_TIMES_S[end]), demand.unevenness, demand.crowding)
        taken = np.minimum(1, demand.saved + (1 - demand.saved) * _TIMES_S / _TIMES_S[end]) if end else 1 + 0 * _TIMES_S
        saved = flow.through(demand.saving, taken, demand.saved)
        saving_waits_s, saved_s = flow.waits_s.copy(), _TIMES_S[_first_whole(saved)]
        fitting = np.clip(self.free_memory / max(demand.sums, 1e-12), 0, 1)
        workable = np.where(saved_s < _TIMES_S, lent | (fitting > 0), np.minimum(saved * fitting, demand.stageable))
        fetched = flow.through(demand.fetching, workable, demand.computed)
        begun = saved_s + demand.search_s < _TIMES_S
        computable = np.where(begun, fetched, np.minimum(fetched, demand.in_order) * demand.early)
        computed = flow.through({"compute": demand.computing_s + demand.refilling_s}, computable, demand.computed)
        if demand.room_in_s:
            idle_s = sum(np.minimum(_TIMES_S, wait_s) for wait_s in sorted(demand.room_in_s)[: demand.workers])
            with_room_s = _TIMES_S - idle_s / demand.workers
            computed = flow.queue("memory", with_room_s, demand.computing_s, computed, demand.computed)
        returned = flow.through(demand.returning, computed * np.maximum(begun, demand.parted), demand.returned)
        tail_s = flow.finish_s - float(_TIMES_S[end])
        if unseen_s := float(self.unseen_s[end]):
            behind_it_s = unseen_s + Forecast.idle().then(demand).tail_s
            flow.waits_s["compute"] = flow.waits_s.get("compute", 0) + max(0, behind_it_s - tail_s)
            tail_s = max(tail_s, behind_it_s)
        wanted = demand.sums * (1 - np.where(begun, returned, demand.returned))
        return Forecast(
            supplies_s=flow.supplies_s,
            free_memory=self.free_memory - wanted,
            lendable=self._lending(wanted, demand.acquiring_s - 2 * demand.redoing_s),
            unseen_s=self.unseen_s,
            tail_s=tail_s,
            finish_s=demand.acquiring_s + tail_s,
            waits_s=flow.waits_s,
            saving_waits_s=saving_waits_s,
        )

    def _then_series(self, demand: Demand, timetable: Timetable) -> "Forecast":
        """Its volumes flow through while its frames still come. Its tail is the longest of any volume's."""
        end_s, count = timetable.acquiring_s, demand.volumes
        flow = _Flow(self.supplies_s.copy(), 0, max(1, demand.unevenness / max(1, count)), 1)
        taken = np.minimum(1, _TIMES_S / end_s) if end_s else 1 + 0 * _TIMES_S
        saved = flow.through(demand.saving, taken, 0)
        saving_waits_s, saved_s = flow.lags_s(), max(end_s, flow.finish_s)
        if not count:
            return Forecast(
                flow.supplies_s, self.free_memory, self.lendable, self.unseen_s, 0, saved_s, {}, saving_waits_s
            )
        frames_s = np.where(saved < _WHOLE, saved * end_s, max(end_s, timetable.last_end_s))
        addable, whole = timetable.addable(frames_s) / count, timetable.whole(frames_s) / count
        passed = np.maximum.accumulate(addable * (self.free_memory > 0))
        waits_s, flow.finish_s = saving_waits_s.copy(), 0
        waits_s["memory"] = _lag_s(addable, passed)
        computing_s = demand.computing_s + demand.refilling_s
        stages: list[tuple[Costs, Curve, float]] = [
            (demand.fetching, addable, demand.computed),
            ({"compute": computing_s}, whole + demand.early * (addable - whole), demand.computed),
            (demand.returning, whole, demand.returned),
        ]
        for costs, most, done in stages:
            passed = flow.through({s: count * cost_s for s, cost_s in costs.items()}, np.minimum(passed, most), done)
            waits_s |= {each: lag_s + waits_s.get(each, 0) for each, lag_s in flow.lags_s().items()}
        ages_s = np.where(passed < _WHOLE, _TIMES_S - timetable.ends_s(passed * count), 0)
        lag_s = max(ages_s.max(), flow.finish_s - timetable.last_end_s, self.unseen_s[: _step_at(end_s) + 1].max())
        # A late frame leaves all of a volume for its end. That takes the place of the part which is always left.
        one = Forecast.idle().then(replace(demand, timetable=None, acquiring_s=0, saved=1, computed=0, returned=0))
        summing_s, late_s = max([computing_s, *demand.fetching.values()]), (1 - demand.early) * computing_s
        left_s = max(summing_s - timetable.window_s, late_s, *demand.returning.values())
        tail_s = max(lag_s, one.tail_s, lag_s + one.tail_s - max(left_s, timetable.growing * late_s))
        wanted = np.where(passed < _WHOLE, demand.open_volumes * demand.sums, 0.0)
        return Forecast(
            supplies_s=flow.supplies_s,
            free_memory=self.free_memory - wanted,
            lendable=self._lending(wanted, timetable.next_end_s * bool(timetable.coming) - 2 * demand.redoing_s),
            unseen_s=self.unseen_s + left_s * np.minimum(1, count * _rise_about(whole)),
            tail_s=float(tail_s),
            finish_s=max(saved_s, max(flow.finish_s - left_s, timetable.last_end_s) + one.tail_s),
            waits_s=waits_s | {each: wait_s + waits_s.get(each, 0) for each, wait_s in one.waits_s.items()},
            saving_waits_s=saving_waits_s,
        )

    def _lending(self, wanted: Curve, for_s: float) -> Curve:
        lent: Curve = np.clip(self.free_memory, 0, wanted) * (for_s > _TIMES_S)
        return self.lendable + lent


class _Flow:
    """One scan on its way through the stages. It uses up the supplies."""

    def __init__(self, supplies_s: NDArray[np.float64], end_s: float, unevenness: float, crowding: float) -> None:
        self.supplies_s, self.finish_s = supplies_s, end_s
        self._unevenness = {s: min(unevenness, most) for s, most in _MOST_UNEVEN.items()}
        self._unevenness["compute"] = max(unevenness, crowding)
        self.waits_s: dict[Resource, float] = {}
        self._stage: list[tuple[Resource, Curve, Curve]] = []

    def through(self, costs: Costs, ready: Curve, done: float) -> Curve:
        """Takes the share of the scan that is ready for a stage by each time, and returns the share that has passed."""
        ready, self._stage = np.maximum.accumulate(np.maximum(ready, done)), []
        for supply, cost_s in costs.items() if done < 1 else ():
            ready = self.queue(_RESOURCES[supply], self.supplies_s[_SUPPLIES.index(supply)], cost_s, ready, done)
            if (unevenness := self._unevenness.get(supply, 1)) > 1.01:  # A long row begins only when its turn comes.
                ready = self.queue(_RESOURCES[supply], _TIMES_S.copy(), cost_s * unevenness, ready, done)
        return ready

    def queue(self, resource: Resource, supply_s: Curve, cost_s: float, ready: Curve, done: float) -> Curve:
        cost_s = max(cost_s, _NO_COST_S)
        excess_s = (ready - done) * cost_s - supply_s
        passed: Curve = ready - (excess_s - np.minimum.accumulate(np.minimum(excess_s, 0))) / cost_s
        if passed[-1] < _WHOLE:
            self._note(resource, math.inf)
        elif last := _first_whole(passed):
            needed_s, given_s = (1 - passed[last - 1]) * cost_s, max(supply_s[last] - supply_s[last - 1], _NO_COST_S)
            step_s = _TIMES_S[last] - _TIMES_S[last - 1]
            self._note(resource, float(_TIMES_S[last - 1] + step_s * min(1, needed_s / given_s)))
        supply_s -= (passed - done) * cost_s
        self._stage.append((resource, ready, passed))
        return passed

    def lags_s(self) -> dict[Resource, float]:
        """The longest that any work waited for each resource of the last stage."""
        lags_s = dict[Resource, float]()
        for resource, ready, passed in self._stage:
            lags_s[resource] = lags_s.get(resource, 0) + _lag_s(ready, passed)
        return lags_s

    def _note(self, resource: Resource, finish_s: float) -> None:
        if finish_s > self.finish_s:
            self.waits_s[resource] = self.waits_s.get(resource, 0) + finish_s - self.finish_s
            self.finish_s = finish_s


def _lag_s(ready: Curve, passed: Curve) -> float:
    """The longest that any share has waited."""
    if passed[-1] < ready[-1] * _WHOLE:
        return math.inf
    rising = slice(max(0, int((ready > ready[0]).argmax()) - 1), int(ready.argmax()) + 1)
    since_s = np.where(passed < ready[0], 0, np.interp(passed, ready[rising], _TIMES_S[rising]))
    return float(np.where(passed < ready * _WHOLE, _TIMES_S - since_s, 0).max())


def _rise_about(shares: Curve) -> Curve:
    """From the step before each to the step after it."""
    padded = np.concatenate([shares[:1], shares, shares[-1:]])
    return padded[2:] - padded[:-2]


def _step_at(time_s: float) -> int:
    return min(int(_TIMES_S.searchsorted(time_s, "right")), len(_TIMES_S) - 1) - 1


def _first_whole(shares: Curve) -> int:
    """The last step, if there is none."""
    return int((shares >= _WHOLE).argmax()) if shares[-1] >= _WHOLE else -1
