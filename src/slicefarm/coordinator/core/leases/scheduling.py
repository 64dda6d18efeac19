"""Which worker gets which rows.

Every tick, each scan's unleased and late rows are shared out on paper to whichever workers would finish them first,
earlier scans first. A worker really gets only as much of its share as it can do by the time that the scan's last frame
comes, and a little more. So a live scan is staged and summed as its frames arrive, and a backlog is pulled task by task
and shared out afresh on every tick.

Leases only steer work. Nothing here can change a result.
"""

import heapq
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from slicefarm.coordinator.core.fleet import Fleet, Lease, Worker
from slicefarm.coordinator.core.leases.costs import KEEPING_UP, Costs, link_share
from slicefarm.coordinator.core.leases.heights import cut, fitting_rows, task_height
from slicefarm.coordinator.core.leases.loads import LOOKAHEAD_S, Load
from slicefarm.coordinator.core.scan import Scan
from slicefarm.engine import sum_bytes
from slicefarm.model.messages import Task

_MOST_LEASES_A_ROW = 3


@dataclass(frozen=True)
class Grant:
    worker: Worker
    task: Task
    is_backup: bool
    evicted: list[Task]
    """The worker gives these up to make room."""


def schedule(scans: list[Scan], fleet: Fleet, task_rows: int | None) -> list[Grant]:
    """`scans` are the active ones, earliest first. It changes nothing."""
    row_bytes = {scan.id: sum_bytes(scan.settings, 1) for scan in scans}
    takers_by_engine, leases_by_scan = defaultdict(list), defaultdict(list)
    workers = fleet.healthy_workers()
    for worker in workers:
        load = Load(worker, worker.report.memory_bytes)
        if worker.report.name not in fleet.draining:
            takers_by_engine[worker.report.engine].append(load)
        for task, lease in worker.leases.items():
            load.free_bytes -= len(lease.rows) * row_bytes.get(task.scan_id, 0)
            leases_by_scan[task.scan_id].append((load, lease))
    link, grants = fleet.link_bytes_per_s(), list[Grant]()
    for scan in scans:
        able = scan.failures.least_failed(takers_by_engine[scan.header.engine], _name, fleet.now_s)
        takers = [load for load in able if not load.worker.late] or able
        grants += _ScanRound(scan, takers, leases_by_scan[scan.id], link, len(workers), task_rows).grants()
    return grants


def _name(load: Load) -> str:
    return load.worker.report.name


class _ScanRound:
    def __init__(
        self,
        scan: Scan,
        takers: list[Load],
        leases: list[tuple[Load, Lease]],
        link: float,
        workers: int,
        fixed: int | None,
    ) -> None:
        self._scan, self._takers, self._leases = scan, takers, leases
        self._link, self._bytes_per_s, self._fixed_rows = link, link_share(link, workers), fixed
        self._row_bytes, self._left_s = sum_bytes(scan.settings, 1), scan.arrival.left_s
        self._angles, self._ready_angles = scan.settings.angles, scan.ready_angles
        self._own_s, self._own_ready_s = defaultdict[Load, float](float), defaultdict[Load, float](float)
        self._own_rows = Counter[Load]()
        """These three are each worker's part of this scan."""

    def grants(self) -> list[Grant]:
        """Afterwards the loads include this scan, even the rows that nobody has been given yet."""
        for load, lease in self._leases:
            self._count(load, len(lease.rows), lease.projections)
        waiting = self._waiting_rows()
        grants = list(self._share_out(waiting)) if waiting and self._takers else []
        for load, work_s in self._own_s.items():
            load.add(self._scan, self._own_ready_s[load], work_s - self._own_ready_s[load])
        for load, lease in self._leases if self._scan.unsaved else ():
            load.evictable.append((lease, self._scan))
        return grants

    def _costs(self, load: Load) -> Costs:
        return Costs(self._scan.settings, load.worker.report.speed, self._bytes_per_s)

    def _count(self, load: Load, rows: int, added: int = 0) -> None:
        self._own_rows[load] += rows
        if added < self._angles:
            angle_s = self._costs(load).summing_s(rows, 1)
            self._own_s[load] += angle_s * (self._angles - added)
            self._own_ready_s[load] += angle_s * max(0, self._ready_angles - added)

    def _waiting_rows(self) -> set[int]:
        """Those that no worker holds, or only late ones."""
        rows = self._scan.unpublished.difference(*(lease.rows for load, lease in self._leases if not load.worker.late))
        holders = Counter(row for load, lease in self._leases if load.worker.late for row in lease.rows)
        if all(load.worker.late for load in self._takers):
            return rows - holders.keys()
        return rows.difference(row for row, count in holders.items() if count >= _MOST_LEASES_A_ROW)

    def _share_out(self, waiting: set[int]) -> Iterator[Grant]:
        scan, ahead_s = self._scan, {load: load.ahead_of(self._scan) for load in self._takers}

        def has_time(load: Load) -> bool:
            return ahead_s[load] + self._own_s[load] < self._left_s + LOOKAHEAD_S

        if not any(map(has_time, self._takers)):
            for load in self._takers:
                self._count(load, -(-len(waiting) // len(self._takers)))
            return
        by_speed = sorted(self._takers, key=lambda load: load.worker.report.speed.gups(scan.settings.slice_columns))
        usual = self._costs(by_speed[len(by_speed) // 2])
        fitting = fitting_rows(scan.settings, max(load.worker.report.memory_bytes for load in self._takers))
        unit = min(usual.least_rows(self._left_s), self._fixed_rows or fitting, fitting)
        most = self._fixed_rows or usual.most_rows(self._angles if scan.is_cold else self._ready_angles)
        if scan.settings.margin_rows:
            unit = most = min(self._fixed_rows or self._height(len(waiting), fitting, usual), fitting)
        units_a_task = max(1, most // unit)
        pieces = self._most_urgent_first(waiting, unit, units_a_task)
        held = {row for _, lease in self._leases for row in lease.rows}
        for load, quota in self._quotas(ahead_s, len(pieces), unit).items():
            unit_s = self._costs(load).summing_s(unit, self._angles)
            while quota and has_time(load):
                affordable = 1 + int((self._left_s + LOOKAHEAD_S - ahead_s[load] - self._own_s[load]) / unit_s)
                cheap = min(usual.cheap_rows() // unit, quota // 2)  # Tasks shrink as the scan runs out.
                run = _take_run(pieces, min(quota, units_a_task, max(affordable, cheap)))
                task, quota = Task(scan.id, run[0].start, run[-1].stop), quota - len(run)
                self._count(load, len(task.rows))
                yield Grant(load.worker, task, task.start in held, self._make_room(load, len(task.rows)))
            if quota:
                self._count(load, quota * unit)

    def _height(self, rows: int, fitting: int, usual: Costs) -> int:
        """Within the memory that other scans leave, and with the share of the link that its own tasks leave."""
        free_bytes = statistics.median_high(
            load.free_bytes + self._own_rows[load] * self._row_bytes for load in self._takers
        )
        free = fitting_rows(self._scan.settings, free_bytes)
        fetching = sum(len(lease.rows) for _, lease in self._leases if lease.projections < self._angles)
        most, link = max(free, fitting // 4), self._link * rows / (rows + fetching)
        left_s = 0 if self._scan.is_cold else self._left_s
        return task_height(self._scan.settings, rows, most, usual.speed, len(self._takers), link, left_s)

    def _most_urgent_first(self, rows: set[int], unit: int, units_a_task: int) -> list[range]:
        """Rows that readers wait for, then from the middle outward, keeping whole tasks together."""
        task_rows = unit * units_a_task
        awaited, middle = {row // task_rows for row in self._scan.awaited}, self._scan.settings.rows // 2 // task_rows

        def urgency(piece: range) -> tuple[bool, int]:
            return piece.start // task_rows not in awaited, abs(piece.start // task_rows - middle)

        margin = self._scan.settings.margin_rows
        return sorted(cut(sorted(rows), unit, margin) if margin else _cut_at_multiples(rows, unit), key=urgency)

    def _quotas(self, ahead_s: dict[Load, float], units: int, unit: int) -> Counter[Load]:
        quotas, unit_bytes = Counter[Load](), min(unit, self._scan.settings.rows) * self._row_bytes
        costs, is_cold = {load: self._costs(load) for load in self._takers}, self._scan.is_cold
        unit_s = {load: costs[load].summing_s(unit, self._angles) for load in self._takers}
        returning_s = statistics.median_low(cost.returning_s for cost in costs.values())

        def entry(place: int) -> tuple[float, float, int]:
            """When it would finish with one more unit. While workers keep up, only returning is left to even out."""
            load = self._takers[place]
            own_s = self._own_s[load] + (quotas[load] + 1) * unit_s[load]
            if is_cold:
                summed_s = max(ahead_s[load], self._left_s) + own_s
            else:
                summed_s = max(ahead_s[load] + own_s, KEEPING_UP * self._left_s)
            return summed_s + (self._own_rows[load] + quotas[load] * unit) * returning_s, ahead_s[load], place

        queue = [entry(place) for place in range(len(self._takers))]
        heapq.heapify(queue)
        while queue and units:
            load = self._takers[place := heapq.heappop(queue)[2]]
            if self._has_room(load, quotas[load] + 1, unit_bytes):
                quotas[load] += 1
                units -= 1
                heapq.heappush(queue, entry(place))
        return quotas

    def _lenders(self, load: Load) -> list[tuple[Lease, Scan]]:
        """A slow detector's sums can be made again in good time, so they must not keep a ready scan out of memory."""
        if self._scan.waits or any(holder is load for holder, _ in self._leases):
            return []
        speed = load.worker.report.speed
        needed_s = speed.whole_scan_s(self._scan.settings) / len(self._takers) + LOOKAHEAD_S

        def has_time(lease: Lease, scan: Scan) -> bool:
            redo_s = Costs(scan.settings, speed, self._bytes_per_s).summing_s(len(lease.rows), scan.settings.angles)
            return scan.arrival.left_s > 2 * (needed_s + redo_s)

        return [lender for lender in load.evictable if has_time(*lender)]

    def _has_room(self, load: Load, units: int, unit_bytes: int) -> bool:
        """Memory is borrowed for one unit at a time."""
        if units > 1 or unit_bytes <= load.free_bytes:
            return units * unit_bytes <= load.free_bytes
        return unit_bytes <= load.free_bytes + sum(_bytes_of(*lender) for lender in self._lenders(load))

    def _make_room(self, load: Load, rows: int) -> list[Task]:
        load.free_bytes -= rows * self._row_bytes
        lenders = sorted(self._lenders(load), key=lambda lender: -lender[0].projections) if load.free_bytes < 0 else []
        evicted = []
        while load.free_bytes < 0 and lenders:
            load.evictable.remove(lender := lenders.pop())
            load.free_bytes += _bytes_of(*lender)
            evicted.append(lender[0].task)
        return evicted


def _bytes_of(lease: Lease, scan: Scan) -> int:
    return len(lease.rows) * sum_bytes(scan.settings, 1)


def _cut_at_multiples(rows: set[int], unit: int) -> list[range]:
    pieces = dict[int, range]()
    for row in sorted(rows):
        pieces[row // unit] = range(pieces[row // unit].start if row // unit in pieces else row, row + 1)
    return list(pieces.values())


def _take_run(pieces: list[range], most: int) -> list[range]:
    """Takes the most urgent pieces that follow on from each other."""
    run = [pieces.pop(0)]
    while pieces and len(run) < most and pieces[0].start == run[-1].stop:
        run.append(pieces.pop(0))
    return run
