"""Where in the queue a new scan may go. All that is scarce is then shared out in the queue's order.

Scans go in the order of acceptance, except that a live scan passes re-runs. Nothing is passed unless it would still
meet its deadline. One that has not sent a frame gives up only its slack for a lost machine. A small scan also
passes large ones that have all their frames, until those have lost `_MOST_DELAY_S`. A tiny one that cannot do so yet
keeps its place, and is let through by them as they end.
"""

from collections.abc import Callable, Container, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace

from slicefarm.coordinator.core.admitting.outlook import Outlook
from slicefarm.coordinator.core.admitting.timetable import Timetable
from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.costs import DELAY_S, task_bytes
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.leases.loads import Load
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.series import Series
from slicefarm.model.records import PATIENT_ORDER
from slicefarm.model.scan import USUAL_DEADLINE_S

_MOST_DELAY_S = 0.75 * DELAY_S
"""By the forecast."""
_MOST_FOR_TINY_S = 0.5
"""Of that, for the scans that are let through."""
_LARGER = 4
"""Scans of about one size keep their order."""


@dataclass(frozen=True)
class Place:
    ahead: list[Queued]
    behind: list[Queued]
    """Both keep their order."""
    delays_s: Mapping[Queued, float] = field(default_factory=dict)
    """What some of those behind lose by letting a small scan pass. They give way to no other for that."""

    lets_through: Mapping[Queued, float] = field(default_factory=dict)
    """The same for those ahead that let it through, the nearest first."""

    @classmethod
    def of(cls, queue: list[Queued], behind: Container[Queued]) -> "Place":
        return cls([scan for scan in queue if scan not in behind], [scan for scan in queue if scan in behind])


def places(
    new: Queued,
    queue: list[Queued],
    outlooks: Sequence[Outlook],
    fleet: Fleet,
    unix_s: float,
    fixed: Container[Queued] = (),
) -> Iterator[Place]:
    """Its usual place, and then the furthest forward that it may go if that is too slow. It passes no `fixed` scan."""
    outlook, with_all_machines = outlooks[0], outlooks[-1]

    def due_s(scan: Queued) -> float:
        return outlook.usable * scan.declared.deadline_s - _waited_s(scan, fleet.now_s, unix_s)

    def without_memory_in_time(place: Place) -> list[Queued]:
        """A live scan holds its memory until its last frame. These, or some behind them, cannot wait so long."""
        ahead = [*place.ahead, new]
        if not (new.unsaved and place.behind) or outlook.forecasts(ahead)[-1].free_memory[0] > 0:
            return []
        passed = zip(place.behind, outlook.forecasts(ahead + place.behind)[len(ahead) + 1 :], strict=True)
        late = (end for end, (it, then) in enumerate(passed, 1) if not _is_sending(it) and then.tail_s > due_s(it))
        return place.behind[: max(late, default=0)]

    def keeps_up(follower: Queued, behind: Container[Queued]) -> bool:
        """Each of its volumes has a deadline of its own, so the time of its end says nothing."""
        ahead = [scan for scan in queue if scan is not follower and scan not in behind]
        return outlook.tail_s([*ahead, new, follower]) < due_s(follower)

    def passing(patient: set[Queued], silent: set[Queued]) -> Place:
        behind, work_s = set(silent), outlook.demand(new).work_s + outlook.evicted_s(new, queue, patient)
        for scan, forecast in reversed(list(zip(queue, outlook.forecasts(queue)[1:], strict=True))) if patient else ():
            if scan in patient and (
                keeps_up(scan, behind) if _followed(scan) else forecast.can_spare(work_s, due_s(scan))
            ):
                behind.add(scan)
            elif scan not in silent:
                work_s = work_s + outlook.demand(scan).work_s
        return Place.of(queue, behind.difference(without_memory_in_time(Place.of(queue, behind))))

    # One that is acquiring keeps its place, since it holds memory.
    saved = [scan for scan in queue if not _is_sending(scan) and scan not in fixed]
    patient = {scan for scan in saved if scan.origin or (scan.header.is_patient and scan.group != new.group)}
    usual = Place(queue, []) if new.origin else passing(patient, set())
    if not fixed and (quick := _before_large_ones(new, usual, outlooks, fleet, due_s)):
        yield quick
    yield usual
    long_jobs = {scan for scan in saved if scan.group != new.group and scan.declared.deadline_s > USUAL_DEADLINE_S}
    silent = set() if fleet.meters.stores_are_busy else set(_silent(new, queue))
    silent = silent and _with_time_to_spare(silent, new, queue, with_all_machines)
    if new.origin or long_jobs - patient or silent:
        yield passing(patient | long_jobs, silent)


def _before_large_ones(
    new: Queued, usual: Place, outlooks: Sequence[Outlook], fleet: Fleet, due_s: Callable[[Queued], float]
) -> Place | None:
    queue, outlook = {each.id: each for each in usual.ahead + usual.behind if isinstance(each, Scan)}, outlooks[0]
    own, ahead, delays_s = outlook.demand(new), usual.ahead.copy(), dict[Queued, float]()
    own_s = _own_s(new, outlooks)
    if own_s > _MOST_DELAY_S or not ahead or _is_sending(ahead[-1]) or outlook.tail_s([*ahead, new]) < _MOST_DELAY_S:
        return None
    forecasts, loads = outlook.forecasts(ahead), (Load(worker, queue) for worker in fleet.workers_in_use())
    full = [load for load in loads if load.free_bytes < task_bytes(new, 1)]
    while ahead and not _is_sending(scan := ahead[-1]) and outlook.demand(scan).work_s.max() > _LARGER * own_s:
        evicted_s = _eviction_s(scan, full)
        may_wait = scan.declared.deadline_s > USUAL_DEADLINE_S or scan.delayed_s + own_s + evicted_s <= _MOST_DELAY_S
        if not (may_wait and forecasts[len(ahead)].can_spare(own.work_s, due_s(scan) - evicted_s)):
            break
        delays_s[ahead.pop()] = own_s + evicted_s
    return Place(ahead, usual.ahead[len(ahead) :] + usual.behind, delays_s) if delays_s else None


def letting_through(new: Queued, place: Place, outlooks: Sequence[Outlook], now_s: float, unix_s: float) -> Place:
    """With other groups' large scans just ahead that can spare it the time. Tiny ones may be between them."""
    outlook, own_s, delays_s = outlooks[0], _own_s(new, outlooks), dict[Queued, float]()
    for scan, forecast in reversed(list(zip(place.ahead, outlook.forecasts(place.ahead)[1:], strict=True))):
        if scan.let_through_by:
            continue
        spare_s = outlook.usable * scan.declared.deadline_s - _waited_s(scan, now_s, unix_s) - forecast.tail_s
        is_large = isinstance(scan, Scan) and outlook.demand(scan).work_s.max() > _LARGER * _MOST_FOR_TINY_S
        if not (is_large and scan.group != new.group) or scan.delayed_s + own_s > min(_MOST_FOR_TINY_S, spare_s):
            break
        delays_s[scan] = own_s
    return replace(place, lets_through=delays_s)


def _own_s(new: Queued, outlooks: Sequence[Outlook]) -> float:
    """What it will take, and not what it might."""
    demands = (each.demand(new) for each in outlooks)
    return min(max(float(it.work_s.max()), it.computing_s * max(it.unevenness, it.crowding)) for it in demands)


def _eviction_s(scan: Queued, full: list[Load]) -> float:
    """The most that one of these workers would have to add again of the scan, to make room for another."""
    redone_s = [0.0]
    for load in full:
        if isinstance(scan, Scan) and (leases := load.of_scans({scan})):
            least = min(leases, key=lambda lease: lease.done)
            speed = load.worker.report.speed.on(scan.sweep)
            redone_s.append(speed.adding_s(scan.settings, len(least.rows), least.projections))
    return max(redone_s)


def take_place(new: Queued, place: Place, catalog: Catalog) -> list[Queued]:
    """Accepts the scan, and returns those that were newly moved back.

    Patient scans have orders above all others, so passing any number of them needs no write to the ledger.
    """
    if new.origin and not place.behind:
        catalog.accept(new, patient=True)
        return []
    for scan in place.ahead:
        if scan.header.is_patient:
            catalog.change_header(scan, order=catalog.next_order())
    catalog.accept(new)
    new.let_through_by = [scan.id for scan in place.lets_through]
    for scan, delay_s in place.lets_through.items():
        scan.delayed_s += delay_s
    for scan in (scan for scan in place.behind if scan in place.delays_s):
        scan.delayed_s += place.delays_s[scan]
        if not scan.header.is_patient:
            catalog.change_header(scan, order=catalog.next_order())
    moved = [scan for scan in place.behind if not (scan.header.is_patient or scan in place.delays_s)]
    first = min([PATIENT_ORDER, *(scan.header.order for scan in catalog.active() if scan.header.is_patient)])
    for order, scan in enumerate(moved, first - len(moved)):
        catalog.change_header(scan, order=order)
    return moved


def take_order(before: list[Queued], after: list[Queued], catalog: Catalog) -> list[Queued]:
    """Returns the scans that get new orders. A patient one that is now ahead of a live one is no longer patient."""
    first = next((place for place, scan in enumerate(after) if scan is not before[place]), len(after))
    last = max((place for place, scan in enumerate(after) if not scan.header.is_patient), default=0)
    for scan in (moved := after[first : last + 1]):
        catalog.change_header(scan, order=catalog.next_order())
    return moved


def _is_sending(scan: Queued) -> bool:
    return bool(scan.unsaved) and not scan.has_stopped


def _followed(rerun: Queued) -> Queued | None:
    return rerun.source if isinstance(rerun, Series) and rerun.awaits_frames else None


def _waited_s(scan: Queued, now_s: float, unix_s: float) -> float:
    """The leader's own clock starts again at a takeover."""
    since_accepted_s = unix_s - scan.header.accepted_at if scan.origin and scan.header.accepted_at else 0
    waited_s = max(now_s - scan.silent_since_s, since_accepted_s)
    if isinstance(scan, Series) and (source := _followed(scan)):  # As long as its oldest volume has had its frames.
        timetable = Timetable.of(scan)
        age_s = now_s - source.silent_since_s + max(0, timetable.due * timetable.stride_s - timetable.next_end_s)
        return min(waited_s, age_s) if timetable.due else 0
    return waited_s


def _with_time_to_spare(silent: set[Queued], new: Queued, queue: list[Queued], outlook: Outlook) -> set[Queued]:
    """Those that meet their deadlines behind the new scan and all the others, even if their frames begin now."""
    able, work_s = set[Queued](), outlook.demand(new).work_s
    for scan, forecast in reversed(list(zip(queue, outlook.forecasts(queue)[1:], strict=True))):
        demand = outlook.demand(scan)
        if scan in silent and forecast.can_spare(
            work_s, demand.acquiring_s + outlook.usable * scan.declared.deadline_s
        ):
            able.add(scan)
        else:
            work_s = work_s + demand.work_s
    if not able or outlook.forecasts([*queue, new])[-1].free_memory[0] >= 0:
        return able
    # They would also have to wait for memory, which only a new forecast shows.
    moved = [*(scan for scan in queue if scan not in able), new, *(scan for scan in queue if scan in able)]
    late = (outlook.late_s(moved[:end]) > 0 for end in range(len(moved) - len(able) + 1, len(moved) + 1))
    return set() if any(late) else able


def _silent(new: Queued, queue: list[Queued]) -> Iterator[Queued]:
    """Other groups' scans with no frame: those that are overdue, and for a group with nothing running, all but one."""
    groups, newcomer = set[str](), all(scan.group != new.group for scan in queue)
    for scan in queue:
        if scan.group != new.group and len(scan.unsaved) == scan.frames:
            if not scan.arrival.flowing or (newcomer and scan.group in groups):
                yield scan
            groups.add(scan.group)
