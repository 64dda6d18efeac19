"""Which worker gets which rows.

Scans are served in the order of the queue. A scan's waiting rows go to the fewest workers that give it its ideal tail,
and are shared among them on paper so that they would finish together. A worker really gets only as much of its share as
it can do by the time that the scan's last frame comes, and a little more. So a live scan is staged and summed as its
frames arrive, and a backlog is pulled task by task and shared out afresh on every tick.

Leases only steer work. Nothing here can change a result.
"""

import heapq
import itertools
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from slicefarm.coordinator.core.costs import (
    AT_RISK,
    LOOKAHEAD_S,
    Costs,
    able_to_take,
    fewest_shares,
    fitting_rows,
    goes_in_parts,
    task_bytes,
)
from slicefarm.coordinator.core.fleet import Fleet, Lease, Worker
from slicefarm.coordinator.core.leases.keepers import keeps, rows_for_keepers
from slicefarm.coordinator.core.leases.loads import Load
from slicefarm.coordinator.core.leases.rows import WaitingRows
from slicefarm.coordinator.core.queued import Containing
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.messages.work import Task
from slicefarm.model.sectors import BUNDLE, LAST_PART
from slicefarm.model.speed import Speed

_KEEPING_UP = 0.8
"""A worker keeps up with a scan if it needs at most this share of the time left. Being quicker gains nothing."""
_TASK_S = 0.5
"""Saved frames are cut into tasks of about this long, so that a worker returns one while the next runs."""
_LONGEST_TASK = 0.1
"""Of the deadline. Thin bands cost the stores more, but a task cannot be shared out again if the plan changes."""
_CLEARLY_SLOWER = 2
_NEARLY_AS_TALL = 0.75
_UNITS_A_SHARE, _LEAST_ROUNDS = 8, 2
_GROUP_ROWS = 8
"""The engine adds this many rows together for less than they would cost apart."""
_STEP_ROWS = 4
"""A worker shares rows in sectors among its cores in such steps. Fewer would take nearly as long."""
_MOST_BAND_BYTES = 1 << 19


@dataclass(frozen=True)
class Grant:
    worker: Worker
    task: Task
    is_backup: bool = False
    evicted: tuple[Task, ...] = ()
    """The worker gives these up to make room."""


def schedule(scans: list[Scan], fleet: Fleet, task_rows: int | None) -> list[Grant]:
    """`scans` are in the order of the queue. It changes nothing, and costs little while no row waits."""
    held = fleet.leases_by_scan()
    waiting = {scan: rows for scan in scans if (rows := WaitingRows(scan, held[scan.id]))}
    by_id = {scan.id: scan for scan in scans}
    loads = {worker: Load(worker, by_id) for worker in fleet.healthy_workers()} if waiting else {}
    grants, set_apart = list[Grant](), set[Worker]()
    speeds = [load.worker.report.speed for load in loads.values()] or [Speed(math.inf)]
    backlog_s = {
        s: speeds[0].on(s.sweep).adding_s(s.settings, len(rows), s.ready_angles) / len(speeds)
        for s, rows in waiting.items()
    }
    least_ready_s = 0.0
    for place, scan in enumerate(itertools.takewhile(lambda _: backlog_s, scans)):
        backlog_s.pop(scan, None)
        deal = _Deal(scan, [(loads[worker], lease) for worker, lease in held[scan.id]], fleet.link_bytes_per_s())
        if scan in waiting and least_ready_s < (soon_s := scan.arrival.left_s + LOOKAHEAD_S):  # Loads only grow.
            least_ready_s = min((load.ready_s for load in loads.values()), default=math.inf)
        if scan in waiting and least_ready_s < soon_s:
            takers = [loads[w] for w in _takers(scan, fleet, waiting[scan], held[scan.id]) if w not in set_apart]
            grants += deal.share_out(waiting[scan], takers, task_rows, sum(backlog_s.values()), scans[place + 1 :])
        deal.add_to_loads()
        if scan.is_suspect:
            set_apart.update((w for w, _ in held[scan.id]), (g.worker for g in grants if g.task.scan_id == scan.id))
    return grants


def first_come(scans: list[Scan], fleet: Fleet, containing: Containing) -> Iterator[Grant]:
    """Stands in for `schedule` if that fails. A worker with nothing to do gets the next rows of the first scan."""
    held, idle = fleet.leases_by_scan(), [worker for worker in fleet.workers_in_use() if not worker.leases]
    for scan in sorted(scans, key=lambda scan: scan.waits):
        with containing(scan):
            free = scan.unpublished.difference(*(lease.rows for _, lease in held[scan.id]))
            for worker in able_to_take(scan, idle):
                if free:
                    start, most = min(free), min(_GROUP_ROWS, fitting_rows(scan, worker.report.memory_bytes))
                    task = Task(scan.id, start, min(start + most, scan.settings.slices))
                    free.difference_update(task.rows)
                    idle.remove(worker)
                    yield Grant(worker, task)


def _takers(scan: Scan, fleet: Fleet, rows: WaitingRows, leases: list[tuple[Worker, Lease]]) -> list[Worker]:
    """One whose transfers for the scan fail, or that is too slow for it, takes no more of its rows."""
    failing = {worker for worker, lease in leases if lease.progress.failing_s or lease.late}
    if scan.unsaved:
        failing.update(w for w in fleet.workers.values() if any(scan.id in e.lenders for e in w.leases.values()))
    able = (worker for worker in able_to_take(scan, fleet.workers_in_use()) if worker not in failing)
    trusted = scan.failures.least_failed(able, lambda worker: worker.report.name, fleet.now_s)
    quick = [worker for worker in trusted if worker.is_prompt and worker.report.boot not in scan.pacing.shunned_s]
    return quick or ([] if rows.held_by_late else trusted)


def _on_link(loads: Iterable[Load]) -> int:
    return max(1, sum(load.worker.report.behind_link for load in loads))


class _Deal:
    """One scan's part in a round."""

    def __init__(self, scan: Scan, leases: list[tuple[Load, Lease]], link_bytes_per_s: float) -> None:
        self._scan, self._settings, self._leases, self._link = scan, scan.settings, leases, link_bytes_per_s
        self._left_s, self._ready_angles, self._work = scan.arrival.left_s, scan.ready_angles, scan.work
        self._share = link_bytes_per_s / _on_link({load for load, lease in leases if not lease.is_summed(scan)})
        self._own_s, self._ready_s = defaultdict[Load, float](float), defaultdict[Load, float](float)
        self._own_rows = defaultdict[Load, int](int)
        """These three are each worker's part of this scan."""
        self._yielding, self._sharers = set[Scan](), 1
        self._has_tall_shares = bool(scan.settings.margin_rows and scan.unsaved)
        for load, lease in leases:
            is_kept = keeps(scan, load.worker.report, lease.rows)
            self._count(load, len(scan.unpublished.intersection(lease.rows)), lease.projections, is_kept)

    def add_to_loads(self) -> None:
        """Later scans count on this, even for the rows that nobody has been given yet."""
        for load, work_s in self._own_s.items():
            load.add(self._scan, self._ready_s[load], work_s - self._ready_s[load])

    def share_out(
        self, rows: WaitingRows, takers: list[Load], fixed_rows: int | None, later_s: float, later: list[Scan]
    ) -> Iterator[Grant]:
        """`later_s` is each worker's part of the later scans' backlog. Tasks shrink as the whole queue runs out."""
        scan, settings, least_bytes = self._scan, self._settings, task_bytes(self._scan, 1)
        self._yielding = self._must_yield(later, takers, len(rows))
        self._sharers = min(len(takers), settings.slices)
        takers = [load for load in takers if max(self._room_bytes(load), self._planned_bytes(load)) >= least_bytes]
        if not takers:
            return
        ahead_s = {load: load.ahead_of(scan, self._left_s + LOOKAHEAD_S) for load in takers}
        yield from self._give_to_keepers(rows, ahead_s, fixed_rows)
        if not rows:
            return
        team, height = self._pick_team(len(rows), ahead_s)
        self._share = min(self._share, self._link / _on_link(team))
        unit, group, most = self._task_sizes(
            height, Costs.of(self._scan, team[len(team) // 2].worker.report, self._share)
        )
        unit, most = min(unit, fixed_rows or unit), fixed_rows or most
        for load, units in zip(team, self._quotas(team, ahead_s, rows.units(unit), unit), strict=True):
            unit_s = self._costs(load).summing_s(unit, settings.angles)
            while units and rows and (free_s := self._free_s(load, ahead_s[load])) > 0:
                affordable = int(_LONGEST_TASK * settings.deadline_s / unit_s)
                worth_fetching = min(group // unit, int(units + later_s / unit_s) // 2, affordable)
                wanted = unit * min(units, most // unit, max(1 + int(free_s / unit_s), worth_fetching))
                if group < wanted < unit * units and not fixed_rows:
                    wanted -= wanted % group
                room_bytes = self._room_bytes(load)
                if room_bytes < least_bytes or self._awaits_room(load, min(wanted, len(rows)), room_bytes):
                    break
                run = rows.take(min(wanted, fitting_rows(scan, room_bytes)))
                units -= math.ceil(len(run) / unit)
                self._count(load, len(run))
                yield self._grant(load, run, rows)
            if units:
                self._count(load, units * unit)

    def _give_to_keepers(
        self, rows: WaitingRows, ahead_s: dict[Load, float], fixed_rows: int | None
    ) -> Iterator[Grant]:
        """The rows that a keeper cannot begin yet are left for it, until a later round finds it slower than others."""
        scan, busy_s = self._scan, {load: time_s + self._own_s[load] for load, time_s in ahead_s.items()}
        least_bytes = task_bytes(scan, 1)
        for load, run in rows_for_keepers(scan, rows, busy_s, self._link):
            own, most = rows.split_off(run), self._task_sizes(len(run), Costs.of(scan, load.worker.report))[2]
            while own and self._free_s(load, ahead_s[load]) > 0 and self._room_bytes(load) >= least_bytes:
                some = own.take(min(fixed_rows or most, fitting_rows(scan, self._room_bytes(load))))
                self._count(load, len(some), is_kept=True)
                yield self._grant(load, some, rows)
            self._count(load, len(own), is_kept=True)

    def _grant(self, load: Load, run: range, rows: WaitingRows) -> Grant:
        evicted = load.make_room(task_bytes(self._scan, len(run)), self._lenders(load))
        return Grant(load.worker, Task(self._scan.id, run.start, run.stop), run.start in rows.held_by_late, evicted)

    def _awaits_room(self, load: Load, wanted_rows: int, room_bytes: float) -> bool:
        """Each task fetches its margins, so a low one now would cost more than a tall one once the memory is free."""
        tall_rows = min(wanted_rows, fitting_rows(self._scan, self._planned_bytes(load)))
        return fitting_rows(self._scan, room_bytes) < _NEARLY_AS_TALL * tall_rows and bool(self._settings.margin_rows)

    def _planned_bytes(self, load: Load) -> float:
        """Tasks with margins are planned for the memory that will be free by their last frame."""
        if not self._settings.margin_rows:
            return self._free_bytes(load)
        return max(self._free_bytes(load), load.worker.report.memory_bytes - load.bytes_held_beyond(self._scan))

    def _free_s(self, load: Load, ahead_s: float) -> float:
        """The time that it has to spare until just after the last frame, or else right now."""
        by_the_end_s = self._left_s + LOOKAHEAD_S - ahead_s - self._own_s[load]
        if self._scan.is_cold or not self._left_s:
            return by_the_end_s
        coming_s = (self._own_s[load] - self._ready_s[load]) * min(1, LOOKAHEAD_S / self._left_s)
        return max(by_the_end_s, LOOKAHEAD_S - load.ahead_of(self._scan, LOOKAHEAD_S) - self._ready_s[load] - coming_s)

    def _costs(self, load: Load) -> Costs:
        return Costs.of(self._scan, load.worker.report, self._share)

    def _count(self, load: Load, rows: int, added: int = 0, is_kept: bool = False) -> None:
        self._own_rows[load] += rows
        if added < self._settings.angles:
            angle_s = (Costs.of(self._scan, load.worker.report) if is_kept else self._costs(load)).summing_s(rows, 1)
            self._own_s[load] += angle_s * (self._settings.angles - added)
            self._ready_s[load] += angle_s * max(0, self._ready_angles - added)

    def _pick_team(self, waiting_rows: int, ahead_s: dict[Load, float]) -> tuple[list[Load], int]:
        """With each one's rows. Those that are working through the scan's frames stay, and the least busy join them.

        A scan that needs much of the link also gets every worker that is not behind it. A live scan with margins
        leaves most workers idle, and any rows that it lacks go to those.
        """
        sound = ((load, lease) for load, lease in self._leases if not lease.late)
        behind = [(load, lease) for load, lease in sound if lease.is_behind(self._scan)]
        members, rows = {load for load, _ in behind}, waiting_rows + sum(len(lease.rows) for _, lease in behind)
        fills_link = rows * self._settings.packed_slice_bytes > self._link * _TASK_S
        first = members | {load for load in ahead_s if fills_link and not load.worker.report.behind_link}
        first -= members if self._has_tall_shares else set()
        slower_s = self._slower_s(list(ahead_s), math.ceil(rows / len(ahead_s)))
        loads = sorted(ahead_s, key=lambda load: (load not in first, ahead_s[load] + slower_s[load], load.held_bytes))
        usual = sorted((load.worker.report for load in loads), key=lambda report: report.speed.gups(2048))
        free_bytes = statistics.median_high(map(self._planned_bytes, loads))
        most_rows = fitting_rows(self._scan, max(free_bytes, usual[len(usual) // 2].memory_bytes / 4))
        summing = sum(len(lease.rows) for _, lease in self._leases if not lease.is_summed(self._scan))
        link = self._link * max(0.25, rows / (waiting_rows + summing))  # Those that keep up need their part.
        shares = fewest_shares(self._scan, rows, most_rows, usual[len(usual) // 2], [ahead_s[x] for x in loads], link)
        wanted = max(1, shares - len(members)) if self._has_tall_shares else shares
        return loads[: max(wanted + len(first - members), len(first))], math.ceil(rows / shares)

    def _slower_s(self, loads: list[Load], rows: int) -> dict[Load, float]:
        """What these rows would take each beyond the fastest one's time, with a margin so that noise moves none.

        A live scan with margins has a small team with equal shares, whose slowest worker sets its tail.
        """
        times_s = {x: self._work.adding_s(x.worker.report.speed, rows, self._settings.angles) for x in loads}
        for load in loads if self._has_tall_shares else ():
            times_s[load] += self._own_s[load] + self._own_rows[load] * self._costs(load).finishing_s
        usual_s = (1 if self._has_tall_shares else _CLEARLY_SLOWER) * min(times_s.values())
        return {load: max(0, time_s - usual_s) for load, time_s in times_s.items()}

    def _task_sizes(self, height: int, usual: Costs) -> tuple[int, int, int]:
        """The unit in which rows are shared out, the group that is cheapest to add, and the most rows in a task."""
        if (settings := self._settings).margin_rows:
            if self._scan.in_sectors and height > 2 * BUNDLE:  # Odd rows would be summed in small bundles.
                height += -height % _GROUP_ROWS
            return height, height, height
        rows_s = {n: self._work.adding_s(usual.speed, n, settings.angles) / n for n in (_GROUP_ROWS, BUNDLE)}
        is_tall = height >= _UNITS_A_SHARE * _GROUP_ROWS  # Otherwise too much would be left to return at the end.
        unit = group = min(rows_s, key=rows_s.__getitem__) if is_tall else _GROUP_ROWS
        least = _STEP_ROWS if self._scan.in_sectors else 1
        while unit > 1 and ((unit > least and _UNITS_A_SHARE * unit > height) or unit * rows_s[group] > _TASK_S):
            unit //= 2
        at_once = settings.angles if self._scan.is_cold else self._ready_angles
        by_time = _TASK_S / usual.summing_s(group, at_once) if at_once else math.inf
        return unit, group, group * max(1, int(min(by_time, _MOST_BAND_BYTES / group / settings.row_bytes)))

    def _quotas(self, team: list[Load], ahead_s: dict[Load, float], units: int, unit: int) -> list[int]:
        """So that all would finish together. While workers keep up, only returning is left to even out."""
        by_speed = self._scan.in_sectors and bool(self._scan.unsaved) and not self._scan.is_cold  # Closing is left.
        costs = [Costs.of(self._scan, load.worker.report, self._share * (1 + by_speed)) for load in team]
        returning_s, not_before_s = self._returning_s(team, by_speed), self._left_s * self._scan.is_cold
        summing_s = np.array([cost.summing_s(unit, self._settings.angles) for cost in costs])
        held_s = returning_s * np.array([self._own_rows[load] for load in team])
        free_at_s = held_s + [max(ahead_s[load], not_before_s) + self._own_s[load] for load in team]
        room = np.array([max(1, self._planned_bytes(load) // task_bytes(self._scan, unit)) for load in team])
        if self._scan.unsaved and not self._scan.is_cold:
            room = self._safe_units(team, ahead_s, units, unit, room)

        # A worker closes no sooner for giving only some of its cores a step less.
        rounds = np.array([max(1, _STEP_ROWS * load.worker.report.cores // unit) for load in team])
        if not by_speed or units < _LEAST_ROUNDS * rounds.sum():
            rounds[:] = 1

        def done_by(end_s: float) -> NDArray[np.float64]:
            summed = (end_s - free_at_s) / (summing_s + unit * returning_s)
            returned = (end_s - held_s - _KEEPING_UP * self._left_s) / (unit * returning_s)
            done: NDArray[np.float64] = np.floor(np.minimum(summed, returned // rounds * rounds)).clip(0, room)
            return done

        early_s, late_s = (
            0.0,
            self._left_s + free_at_s.max() + (units + rounds.max()) * (summing_s + unit * returning_s).max(),
        )
        while late_s - early_s > returning_s.min() / 100:
            middle_s = (early_s + late_s) / 2
            early_s, late_s = (early_s, middle_s) if done_by(middle_s).sum() >= units else (middle_s, late_s)
        sure, tied = done_by(early_s), done_by(late_s) - done_by(early_s)
        return [int(each) for each in sure + (units - sure.sum() - tied.cumsum() + tied).clip(0, tied)]

    def _safe_units(
        self, team: list[Load], ahead_s: dict[Load, float], units: int, unit: int, room: NDArray[np.float64]
    ) -> NDArray[np.float64]:
        """The most for each. Admission counts on even shares of the adding, in case a frame comes last."""
        settings = self._settings
        unit_s = np.array([self._work.adding_s(x.worker.report.speed, unit, settings.angles) for x in team])
        own_s = unit_s * [self._own_rows[load] / unit for load in team]
        safe = np.floor((AT_RISK * settings.deadline_s - own_s) / unit_s).clip(0, room)
        if (safe >= np.minimum(room, units)).all():
            return room
        even = np.zeros(len(team))
        ends_s = [(ahead_s[load] + own_s[n] + unit_s[n], n) for n, load in enumerate(team)]
        heapq.heapify(ends_s)
        for _ in range(min(units, int(room.sum()))):
            end_s, n = ends_s[0]
            even[n] += 1
            heapq.heapreplace(ends_s, (end_s + unit_s[n] if even[n] < room[n] else math.inf, n))
        most: NDArray[np.float64] = np.maximum(safe, even)
        return most

    def _returning_s(self, team: list[Load], by_speed: bool) -> NDArray[np.float64]:
        """For each one's slices. Unless `by_speed`, only a clearly slower one differs, so that noise moves no rows."""
        share = self._share / (LAST_PART if goes_in_parts(self._scan, self._link) else 1)
        costs = [Costs.of(self._scan, load.worker.report, share) for load in team]
        usual_s = statistics.median_low(cost.finishing_s for cost in costs)
        if by_speed:
            return np.array([cost.finishing_s * max(cost.returning_s / usual_s, _CLEARLY_SLOWER) for cost in costs])
        return np.array([max(cost.returning_s, _CLEARLY_SLOWER * usual_s) for cost in costs])

    def _must_yield(self, later: list[Scan], takers: list[Load], rows: int) -> set[Scan]:
        """The later scans whose memory it may take. While it acquires, those are the ones that it cannot wait for."""
        if not self._scan.waits or not takers:
            return set(later)
        summing_s = self._costs(takers[0]).summing_s(math.ceil(rows / len(takers)), self._settings.angles)
        spare_s = self._left_s / 2 - LOOKAHEAD_S - summing_s
        is_due = self._scan.unsaved and self._scan.arrival.flowing
        return {scan for scan in later if is_due and scan.waits and scan.arrival.left_s > spare_s}

    def _lenders(self, load: Load) -> list[Lease]:
        """Memory goes in the queue's order, but a slow detector's sums can be made again in good time.

        A scan with all its frames needs only one task on a worker to get on, and a live one needs all its rows.
        """
        if self._scan.blocked:
            return []
        if self._free_bytes(load) >= task_bytes(self._scan, 1):
            return load.blocked
        if self._scan.waits:
            lenders = load.of_scans(self._yielding)
        elif any(holder is load for holder, _ in self._leases):
            lenders = []
        else:
            wait_s = self._scan.whole_s(load.worker.report.speed) / self._sharers
            wait_s *= len(self._scan.unpublished) / self._settings.slices
            lenders = load.of_scans(self._yielding) + load.can_wait(wait_s, self._share)
        return list({lease.task: lease for lease in load.blocked + lenders}.values())

    def _free_bytes(self, load: Load) -> float:
        """A blocked scan keeps its sums only while no other needs their memory."""
        return load.free_bytes + (0 if self._scan.blocked else sum(map(load.bytes_of, load.blocked)))

    def _room_bytes(self, load: Load) -> float:
        return load.free_bytes + sum(map(load.bytes_of, self._lenders(load)))
