"""The one rule of the queue. All that is scarce is shared out in the queue's order.

Each scan has a time by which it will end, and the earliest goes first. A new scan goes ahead of those that end later,
but only as far as their promises allow: none may become late, or lose more than `DELAY_S` to all later scans together.
If it would be late at that place, it is refused. The time of a scan without a deadline is a day away.

A scan that does not do as it was forecast gets its place again by the same rule. No other scan ever moves.
"""

import functools
import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass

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
_UNFELT_S = 0.1
_STEP_S = 0.25
"""Headers have a scan's delay in such steps, so that few of those who pass it cause a write."""


@dataclass(frozen=True)
class Place:
    ahead: list[Queued]
    behind: list[Queued]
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
    ) -> None:
        self._scan, self._outlook, self._likely, self._fleet = scan, outlook, outlook(None), fleet
        self._queue, self._others = queue, [other for other in queue if other is not scan]
        self._is_new = len(self._others) == len(queue)
        self._was_at = len(queue) if self._is_new else queue.index(scan)
        self._waited_s = functools.cache(waited_s)

    def place(self) -> Place:
        """It moves up from the back, and keeps each step that is worth taking. It may be late even there."""
        scan, others, delays_s = self._scan, self._others, dict[Queued, float]()
        first = next((at for at in range(len(others)) if self._ends_later(at)), len(others))
        place = len(others)
        for at in reversed(range(len(others))):
            if self._may_surely_pass(at):
                place = at
                continue
            is_needed = self._late_s([*others[: at + 1], scan]) > 0
            if (at < first and not is_needed) or self._holds_up_its_frames(at):
                break
            loss_s, gain_s = self._loss_and_gain_s(at)
            if not self._may_take_from(at, is_needed):
                lost_s = others[at].delayed_s  # One that it had passed before has been charged for that.
                delays_s[others[at]] = lost_s + loss_s if at < self._was_at else max(lost_s, loss_s)
            if delays_s.get(others[at], 0) > DELAY_S or self._makes_late(at):
                break
            if is_needed or self._keeps_place_before(at) or (self._ends_later(at) and loss_s <= gain_s + _UNFELT_S):
                place = at
        ahead, behind = others[:place], others[place:]
        ends_in_s = self._likely.forecasts([*ahead, scan])[-1].finish_s if scan.has_deadline else MAX_DEADLINE_S
        return Place(ahead, behind, ends_in_s, {other: delays_s[other] for other in behind if other in delays_s})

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
            return self._late_s(self._queue[: at + 2]) <= 0
        other = self._others[at]
        has_a_day = self._scan.has_deadline and not other.has_deadline
        return has_a_day and self._waited_s(other) + self._one_by_one_s < _SURE_SHARE * MAX_DEADLINE_S

    @functools.cached_property
    def _one_by_one_s(self) -> float:
        return sum(self._outlook("lost_now").forecasts([each])[-1].finish_s for each in (*self._others, self._scan))

    def _late_s(self, scans: list[Queued]) -> float:
        """The last one's, with the worst kind of bad luck."""
        waited_s = 0 if self._is_new and scans[-1] is self._scan else self._waited_s(scans[-1])
        return max(self._outlook(luck).late_s(scans, waited_s) for luck in LUCKS)

    def _holds_up_its_frames(self, at: int) -> bool:
        """Where stores are short, their CPU keeps no order, and a detector that has waited is slow to catch up."""
        if not (other := self._others[at]).unsaved or other.has_stopped or at >= self._was_at:
            return False
        waits_s = self._likely.forecasts([*self._others[: at + 1], self._scan])[-1].saving_waits_s
        is_held_up = self._fleet.meters.stores_are_busy and other.arrival.is_slipping
        return bool(self._scan.unsaved) and (is_held_up or sum(waits_s.values()) > _UNFELT_S)

    def _makes_late(self, at: int) -> bool:
        *ahead, other = self._others[: at + 1]
        return self._late_s([*ahead, self._scan, other]) > max(0, self._late_s([*ahead, other]) + _UNFELT_S)

    def _loss_and_gain_s(self, at: int) -> tuple[float, float]:
        """That one's and its own, if it goes just before that one and not just after."""
        (*ahead, other), scan, crowded = self._others[: at + 1], self._scan, self._outlook("same_worker")
        before, after = (crowded.forecasts([*ahead, *some, other], _SURE_SHARE)[-1] for some in ([], [scan]))
        loss_s = max(0, after.tail_s - before.tail_s, after.finish_s - before.finish_s)
        evicted_s = self._evicted_s(other)
        if other.unsaved and not other.has_stopped and evicted_s is not None:
            evicted_s = math.inf  # Its rows would be dealt out again to whichever workers had room.
        gain_s = crowded.tail_s([*ahead, other, scan], _SURE_SHARE) - crowded.tail_s([*ahead, scan], _SURE_SHARE)
        return loss_s + (evicted_s or 0), gain_s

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
        loads = [Load(worker, scans) for worker in self._fleet.workers_in_use()]
        share_bytes = task_bytes(self._scan, math.ceil(self._scan.volume_settings.slices / max(1, len(loads))))
        return [(load, share_bytes - load.free_bytes) for load in loads if load.free_bytes < share_bytes]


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
