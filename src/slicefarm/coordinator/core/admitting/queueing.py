"""The one rule of the queue. All that is scarce is shared out in the queue's order.

Each scan has a time by which it will end, and the earliest goes first. A new scan goes ahead of those that end later,
but only as far as their promises allow: none may become late, or lose more than `DELAY_S` to all later scans together.
One that is behind its forecast may lose nothing more.
If the new scan would be late at its place, it is refused. The time of a scan without a deadline is a day away.

A scan that does not do as it was forecast gets its place again by the same rule. No other scan ever moves.
"""

import functools
import math
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, replace

from slicefarm.coordinator.core.admitting.outlook import LUCKS, Luck, Outlook
from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.costs import DELAY_S, task_bytes
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.leases.loads import Load
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.series.series import Series, volumes_of
from slicefarm.model.records import TIMED_ORDER
from slicefarm.model.scan import MAX_DEADLINE_S

_SURE_SHARE = 0.75
"""Delays are forecast on this share of the cluster, since it may be slower than it was measured."""
_UNFELT_S, _FAR_SLOWER = 0.1, 4
_ABOUT_S = 1.0
_CRUMB = 0.01
"""Of the memory. So little may be left between the rows of a scan that wants it all."""
_STEP_S = 0.25
"""Headers have a scan's delay in such steps, so that few of those who pass it cause a write."""


@dataclass(frozen=True)
class Place:
    ahead: list[Queued]
    behind: list[Queued]
    is_late: bool
    ends_in_s: float
    delays_s: Mapping[Queued, float]
    """What some of those behind will have lost to all later scans."""


class Queueing:
    """Of one scan, which may be in the queue already."""

    def __init__(
        self,
        scan: Queued,
        queue: list[Queued],
        outlook: Callable[[Luck | None], Outlook],
        fleet: Fleet,
        waited_s: Callable[[Queued], float],
        is_behind: Callable[[list[Queued]], bool],
        unseen_s: float,
    ) -> None:
        """`is_behind` is about the last of some scans. `unseen_s` is the work of those that the queue leaves out."""
        self._is_behind, self._unseen_s = is_behind, unseen_s
        self._scan, self._outlook, self._likely, self._fleet = scan, outlook, outlook(None), fleet
        self._queue, self._others = queue, [other for other in queue if other is not scan]
        self._is_new = len(self._others) == len(queue)
        self._was_at = len(queue) if self._is_new else queue.index(scan)
        self._waited_s = functools.cache(lambda each: 0 if each is scan and self._is_new else waited_s(each))

    def place(self) -> Place:
        """It moves up from the back, and keeps each step that is worth taking. It may be late even there."""
        scan, others, delays_s = self._scan, self._others, dict[Queued, float]()
        place = len(others)
        for at in reversed(range(len(others))):
            if self._may_surely_pass(at):
                place = at
                continue
            is_needed = self._is_late_at(at + 1)
            if not (is_needed or at >= self._first_to_end_later) or self._makes_late(at):
                break
            if (is_owed := not self._may_take_from(at, is_needed)) and self._starves(at):
                break
            loss_s, gain_s = self._loss_and_gain_s(at)
            if is_owed and at < self._was_at and loss_s > _UNFELT_S and self._is_behind(others[: at + 1]):
                break
            if is_owed:
                lost_s = others[at].delayed_s  # One that it had passed before has been charged for that.
                delays_s[others[at]] = lost_s + loss_s if at < self._was_at else max(lost_s, loss_s)
            if delays_s.get(others[at], 0) > DELAY_S:
                break
            if is_needed or self._keeps_place_before(at) or (self._ends_later(at) and loss_s <= gain_s + _UNFELT_S):
                place = at
        ahead, behind = others[:place], others[place:]
        ends_in_s = self._likely.forecasts([*ahead, scan])[-1].finish_s if scan.has_deadline else MAX_DEADLINE_S
        delays_s = {other: delays_s[other] for other in behind if other in delays_s}
        return Place(ahead, behind, self._is_late_at(place), ends_in_s, delays_s)

    @functools.cached_property
    def _first_to_end_later(self) -> int:
        return next(filter(self._ends_later, range(len(self._others))), len(self._others))

    def _ends_later(self, at: int) -> bool:
        """Each is taken alone, and scans of about one length keep their order."""
        scan, other = self._scan, self._others[at]
        if (scan.has_deadline and not other.has_deadline) or self._keeps_place_before(at):
            return True
        return self._alone_s(other) > self._alone_s(scan) + float(self._likely.demand(scan).work_s.max())

    def _alone_s(self, scan: Queued) -> float:
        return self._likely.forecasts([scan])[-1].finish_s

    def _keeps_place_before(self, at: int) -> bool:
        """That one was accepted to be behind it."""
        return at >= self._was_at and self._others[at].header.number > self._scan.header.number

    def _may_take_from(self, at: int, is_needed: bool) -> bool:
        """Whether only that one's deadline is a limit. An earlier scan is no later work, even after it has stalled."""
        scan, other = self._scan, self._others[at]
        takes_back = scan.has_resumed and is_needed and other.header.number > scan.header.number
        return not other.has_deadline or takes_back or self._keeps_place_before(at)

    def _may_surely_pass(self, at: int) -> bool:
        """A short cut for long queues, which needs no forecast of the two in either order."""
        if self._keeps_place_before(at):
            return not any(late_s > 0 for late_s in self._late_s(self._queue[: at + 2]))
        if not self._scan.has_deadline:
            return False
        other = self._others[at]
        return self._has_time_for_all(other) or (self._ends_long_before(other) and not self._starves(at))

    def _ends_long_before(self, other: Queued) -> bool:
        """It would end, and all the queue's work could be done, several times over before that one's last frame."""
        if isinstance(other, Series) or not other.has_deadline or other.delayed_s > DELAY_S:
            return False
        spare_s = min(outlook.demand(other).acquiring_s for outlook in (self._likely, *self._worst)) / _FAR_SLOWER
        return self._alone_s(self._scan) < spare_s and self._end_and_all_work_s < spare_s  # The first is cheap.

    @functools.cached_property
    def _worst(self) -> tuple[Outlook, Outlook]:
        return self._outlook("bad_data"), self._outlook("same_worker")

    @functools.cached_property
    def _end_and_all_work_s(self) -> float:
        scans, worst = [*self._others, self._scan], self._worst
        end_s = max(self._likely.forecasts(scans)[-1].finish_s, worst[0].forecasts([self._scan])[-1].finish_s)
        return end_s + max(sum(float(outlook.demand(scan).work_s.sum()) for scan in scans) for outlook in worst)

    def _has_time_for_all(self, scan: Queued) -> bool:
        """It has no deadline, and would be in time even if the scans ran one by one, and far more slowly."""
        return not scan.has_deadline and self._one_by_one_s < (MAX_DEADLINE_S - self._waited_s(scan)) / _FAR_SLOWER

    @functools.cached_property
    def _one_by_one_s(self) -> float:
        return sum(map(self._alone_s, (*self._others, self._scan)))

    def _is_late_at(self, place: int) -> bool:
        is_sure = not self._scan.unsaved and self._has_time_for_all(self._scan)
        return not is_sure and any(late_s > 0 for late_s in self._late_s([*self._others[:place], self._scan]))

    def _late_s(self, scans: list[Queued]) -> Iterator[float]:
        """The last one's, with each kind of luck. Under overload the first is enough for a refusal."""
        waited_s = self._waited_s(scans[-1]) + self._unseen_s
        return (self._outlook(luck).late_s(scans, waited_s) for luck in LUCKS)

    def _makes_late(self, at: int) -> bool:
        *ahead, other = self._others[: at + 1]
        pairs = zip(self._late_s([*ahead, other]), self._late_s([*ahead, self._scan, other]), strict=True)
        return any(after_s > max(0, before_s + _UNFELT_S) for before_s, after_s in pairs)

    def _starves(self, at: int) -> bool:
        """Whether that one is sending, and would have to wait for memory or for the stores. No forecast is sure then.

        Its rows would go to whichever workers had room, and a detector that has waited is slow to catch up.
        """
        scan, other, likely = self._scan, self._others[at], self._likely
        if not other.unsaved or other.has_stopped:
            return False
        both = likely.forecasts([*self._others[: at + 1], scan])[-1]
        is_held_up = self._fleet.meters.stores_are_busy and other.arrival.is_slipping
        if scan.unsaved and at < self._was_at and (is_held_up or sum(both.saving_waits_s.values()) > _UNFELT_S):
            return True
        return (both.free_memory[0] < 0 and likely.demand(scan).sums > _CRUMB) or self._evicted_s(other) is not None

    def _loss_and_gain_s(self, at: int) -> tuple[float, float]:
        """That one's and its own, if it goes just before that one and not just after."""
        (*ahead, other), scan, crowded = self._others[: at + 1], self._scan, self._outlook("same_worker")
        before, after = (crowded.forecasts([*ahead, *some, other], _SURE_SHARE)[-1] for some in ([], [scan]))
        loss_s = max(0, after.tail_s - before.tail_s, after.finish_s - before.finish_s)
        gain_s = crowded.tail_s([*ahead, other, scan], _SURE_SHARE) - crowded.tail_s([*ahead, scan], _SURE_SHARE)
        return loss_s + (self._evicted_s(other) or 0), gain_s

    def _evicted_s(self, other: Queued) -> float | None:
        """The most that one worker would have to add again of that one, if any must make room. No forecast has that."""
        redone_s, volumes = list[float](), set(volumes_of(other))
        for load, short_bytes in self._short_of_memory:
            speed, own_s = load.worker.report.speed.on(other.sweep), 0.0
            for lease in sorted(load.of_scans(volumes), key=lambda lease: lease.done):
                own_s += (short_bytes > 0) * speed.adding_s(other.volume_settings, len(lease.rows), lease.projections)
                short_bytes -= load.bytes_of(lease)
            redone_s += [own_s] * bool(load.of_scans(volumes))
        return max(redone_s, default=None)

    @functools.cached_property
    def _short_of_memory(self) -> list[tuple[Load, float]]:
        """The workers that lack room for an even share of it, each with what it lacks."""
        scans = {volume.id: volume for other in self._others for volume in volumes_of(other)}
        workers = self._fleet.workers_in_use()
        share_bytes = task_bytes(self._scan, math.ceil(self._scan.volume_settings.slices / max(1, len(workers))))
        loads = (Load(worker, scans) for worker in workers)
        return [(load, share_bytes - load.free_bytes) for load in loads if load.free_bytes < share_bytes]


def among_all(scan: Queued, place: Place, queue: list[Queued]) -> Place:
    """For a place that was found without the light scans. Of those beside it, it passes only those that end later."""
    others = [other for other in queue if other is not scan]
    start = others.index(place.ahead[-1]) + 1 if place.ahead else 0
    stop = others.index(place.behind[0]) if place.behind else len(others)
    earlier = (at + 1 for at in range(start, stop) if others[at].arrival.left_s <= scan.arrival.left_s + _ABOUT_S)
    at = max(earlier, default=start)
    return replace(place, ahead=others[:at], behind=others[at:])


def make_way(place: Place, unix_s: float, catalog: Catalog) -> int:
    """Returns the `order` for that place: its time, but between those of its neighbours."""
    own = TIMED_ORDER + round(1000 * (unix_s + min(place.ends_in_s, MAX_DEADLINE_S)))
    own = min([own, *(other.header.order - 1 for other in place.behind[:1])])
    order = own = max([own, *(other.header.order + 1 for other in place.ahead[-1:])])
    for other in place.behind:
        other.delayed_s, order = place.delays_s.get(other, other.delayed_s), max(order + 1, other.header.order)
        delayed_s = _STEP_S * math.ceil(round(other.delayed_s / _STEP_S, 2))
        if (order, delayed_s) != (other.header.order, other.header.delayed_s):
            catalog.change_header(other, order=order, delayed_s=delayed_s)
    return own


def forget_past_delays(queue: list[Queued], catalog: Catalog) -> None:
    """A series that has caught up, with no later scan ahead of it, has lost nothing of the volumes to come."""
    latest = 0
    for scan in queue:
        if scan.delayed_s and isinstance(scan, Series) and latest < scan.header.number and scan.keeps_up:
            scan.delayed_s = 0
            catalog.change_header(scan, delayed_s=0)
        latest = max(latest, scan.header.number)
