"""Backing up the leases that would make their scan late, however little their workers are slower, and however many.

A worker is in danger if saved frames or finished slices wait for it, and at its present pace its scan would be late.
Its lease is overdue if workers that are quicker could do those rows from the start in clearly less time. So a cluster
that is merely full repeats nothing, and nor does one whose link or stores slow everyone.

Until a worker's first slice has arrived, its pace is only a lower bound, which shows the danger too late. So while the
others can finish the scan in time, such a choked worker gets no more of it, and is backed up before they no longer can.

A row is relieved only once. If its backup is too slow as well, the cause is shared, and more would only add load.
"""

import heapq
import math
from collections.abc import Sequence
from typing import NamedTuple

from slicefarm.coordinator.core.costs import Costs, able_to_take
from slicefarm.coordinator.core.fleet import Fleet, Lease, Worker
from slicefarm.coordinator.core.leases.loads import Load
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.messages.workers import WINDOW_S
from slicefarm.model.scan import FRAME_PACKING, USUAL_DEADLINE_S

_EVERY_S = 1.0
_LOOKS = 2
"""One reading of a worker's speed may be a pause."""
_SAFE_ADDING, _SAFE = 0.5, 0.85
"""Of the deadline: for the sums alone, and with every transfer."""
_SLOWER, _SLOWER_ON_A_FULL_LINK = 1.25, 2.0
"""A full link is never shared quite evenly, and those who get less of it catch up once the others are done."""
_SOONER, _SOONER_S = 0.8, 1.5
_CHOKED_S = 1.5
"""Slices that take less than this in all say nothing of a path."""


class Relief:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet, self._at_s = fleet, 0.0
        self._looks: dict[tuple[Worker, str], int] = {}
        """For how many looks in a row each worker has needed relief, by the scan's id."""
        self._paces: dict[str, dict[Worker, tuple[float, float]]] = {}
        """By the scan's id, as last reported. Those that are done with it no longer report theirs."""
        self._choked: dict[str, set[Worker]] = {}
        """By the scan's id. They stay so when their leases end, until one of their slices is published."""

    def hear(self, worker: Worker) -> None:
        """With each report, since a quick worker can be done with a scan between two looks."""
        for scan_id, (byte_s, slice_s) in worker.report.paces.items():
            paces = self._paces.setdefault(scan_id, {})
            known = paces.get(worker, (0, 0))
            paces[worker] = byte_s or known[0], slice_s or known[1]

    def look(self, queue: Sequence[Scan]) -> None:
        fleet = self._fleet
        if fleet.now_s - self._at_s < _EVERY_S:
            return
        before, self._looks, self._at_s = self._looks, {}, fleet.now_s
        held, by_id = fleet.leases_by_scan(), {scan.id: scan for scan in queue}
        loads = {worker: Load(worker, by_id) for worker in fleet.healthy_workers()}
        self._paces = {scan.id: self._paces.get(scan.id, {}) for scan in queue}
        self._choked = {scan.id: self._choked.get(scan.id, set()) for scan in queue}
        for scan in queue:
            scan.shunned = set()
        for scan in (scan for scan in queue if (held[scan.id] or self._choked[scan.id]) and not scan.blocked):
            own, paces = dict[Worker, list[Lease]](), self._paces[scan.id]
            for worker, lease in held[scan.id]:
                if worker in loads:
                    own.setdefault(worker, []).append(lease)
            race = _Race(scan, fleet, own, loads, paces, self._choked[scan.id])
            self._choked[scan.id] = race.choked
            can_spare, last_chance = race.without_choked()
            scan.shunned = {worker.report.boot for worker in race.choked if can_spare}
            for worker, lease in last_chance or race.overdue():
                key = worker, scan.id
                self._looks[key] = before.get(key, 0) + 1
                if self._looks[key] >= _LOOKS and scan.relieved.isdisjoint(lease.rows):
                    lease.overdue = True
                    scan.relieved.update(lease.rows)
            for worker, leases in own.items():
                ready_s = _adding_s(scan, worker, leases, scan.ready_angles)
                loads[worker].add(scan, ready_s, _adding_s(scan, worker, leases, scan.settings.angles) - ready_s)


class _Pace(NamedTuple):
    """A worker's seconds for one scan."""

    adding_s: float
    """For all its rows."""
    byte_s: float
    """To fetch a byte of pixels."""
    slice_s: float
    """To return a slice."""


class _Race:
    """When each worker would be done with one scan."""

    def __init__(
        self,
        scan: Scan,
        fleet: Fleet,
        own: dict[Worker, list[Lease]],
        loads: dict[Worker, Load],
        paces: dict[Worker, tuple[float, float]],
        were_choked: set[Worker],
    ) -> None:
        self._scan, self._fleet, self._loads = scan, fleet, loads
        self._own = {worker: [lease for lease in leases if not lease.overdue] for worker, leases in own.items()}
        self._relieved = {worker for worker, leases in own.items() if any(lease.overdue for lease in leases)}
        # Busy stores keep some waiting longer than others, and the archive is as slow for all.
        counted = not fleet.meters.stores_are_busy
        self._paces = {w: (each[0] * (not scan.reads_archive), each[1]) for w, each in paces.items() if counted}
        self._sizes = FRAME_PACKING, scan.settings.packed_slice_bytes
        boots = set(scan.publishers.values())
        self.choked = {w for w in were_choked.union(filter(self._is_choked, own)) if w.report.boot not in boots}
        """None of their slices has arrived. Their paces say nothing of a path that has not been tried."""
        usual = list(self._paces.values()), [pace for w, pace in self._paces.items() if w not in self.choked]
        self._tried = [sorted(pace[way] for pace in usual[way] if pace[way]) for way in (0, 1)]
        self._is_telling = [
            len(self._tried[way]) > 1
            and not all(self._leaves_its_share(w, way, pace[way]) for w, pace in self._paces.items() if pace[way])
            for way in (0, 1)
        ]
        self._left_s, deadline_s = scan.arrival.left_s, scan.settings.deadline_s
        waited_s = 0 if scan.unsaved else fleet.now_s - scan.silent_since_s
        self._added_by_s = self._left_s + max(0, _SAFE_ADDING * deadline_s - waited_s)
        self._done_by_s = self._left_s + max(0, _SAFE * deadline_s - waited_s)
        self._due_s, self._has_waited_long = self._left_s + deadline_s - waited_s, waited_s > USUAL_DEADLINE_S

    def _is_choked(self, worker: Worker) -> bool:
        """Its finished slices take long, and its share of the link does not explain that."""
        rows = sum(len(lease.rows) for lease in self._own[worker] if lease.is_summed(self._scan))
        slice_s = self._paces.get(worker, (0, 0))[1]
        return rows * slice_s > _CHOKED_S and self._leaves_its_share(worker, 1, slice_s)

    def without_choked(self) -> tuple[bool, list[tuple[Worker, Lease]]]:
        """Whether quicker workers alone can meet the deadline, and the leases that they must then back up by now."""
        if not (choked := self.choked):
            return False, []
        bar_s = min(self._pace(worker).slice_s for worker in choked) / _SLOWER_ON_A_FULL_LINK
        failing = {w for w, leases in self._own.items() if w.late or any(e.progress.failing_s for e in leases)}
        others = (w for w in self._able() if w not in choked | failing and self._loads[w].has_room_for(self._scan))
        ends_s = {w: self._end_s(w, self._own.get(w, [])) for w in others if self._pace(w).slice_s < bar_s}
        sound = (lease.rows for w in self._own.keys() - choked - failing for lease in self._own[w])
        rows = len(self._scan.unpublished.difference(*sound))
        if not (ends_s and rows):
            return bool(ends_s), []
        if not (more := self._redone(rows, math.ceil(rows / len(ends_s)), ends_s, self._due_s)):
            return False, []
        on_link_s = rows * self._sizes[1] / self._fleet.transfer_rates()[1]
        is_time = max(more.values()) + on_link_s + _LOOKS * _EVERY_S > self._done_by_s or self._has_waited_long
        return True, [(worker, lease) for worker in choked if is_time for lease in self._own.get(worker, ())]

    def overdue(self) -> list[tuple[Worker, Lease]]:
        scan, own = self._scan, {worker: leases.copy() for worker, leases in self._own.items()}
        awaited = (w for w, leases in own.items() if any(e.is_behind(scan) or e.is_summed(scan) for e in leases))
        if not (slow := {w: self._end_s(w, own[w]) for w in awaited if self._is_in_danger(w, own[w])}):
            return []
        able = self._able()
        ends_s, paces = {w: self._end_s(w, own.get(w, [])) for w in able}, {w: self._pace(w) for w in able}
        overdue = []
        for worker in sorted(slow, key=slow.__getitem__, reverse=True):
            bar = self._bar(worker, slow[worker] > self._done_by_s)
            quicker = [w for w in able if any(theirs < most for theirs, most in zip(paces[w], bar, strict=True))]
            for lease in sorted(own[worker], key=lambda lease: lease.done) if quicker else ():
                tail_s = self._end_s(worker, own[worker]) - self._left_s
                in_time_s = self._done_by_s - self._left_s
                limit_s = self._left_s + min(max(_SOONER * tail_s, in_time_s), tail_s - _SOONER_S)
                takers_s = {w: ends_s[w] for w in quicker}
                rows = len(scan.unpublished.intersection(lease.rows))
                if not self._is_in_danger(worker, own[worker]):
                    break
                if not (more := self._redone(rows, len(lease.rows), takers_s, limit_s)):
                    break
                ends_s |= more
                own[worker].remove(lease)
                overdue.append((worker, lease))
        return overdue

    def _able(self) -> list[Worker]:
        able = able_to_take(self._scan, self._fleet.workers_in_use())
        return [w for w in able if not (w.late or w in self._relieved or w.report.boot in self._scan.shunned)]

    def _leaves_its_share(self, worker: Worker, way: int, each_s: float) -> bool:
        windows = self._fleet.windows_of(self._scan, worker)
        window_bytes = windows.returning if way else windows.fetching
        return each_s * window_bytes / WINDOW_S > _SLOWER_ON_A_FULL_LINK * self._sizes[way]

    def _is_in_danger(self, worker: Worker, leases: list[Lease]) -> bool:
        adding_s = _adding_s(self._scan, worker, leases, self._scan.settings.angles)
        adds_too_late = adding_s and self._ahead_s(worker) + adding_s > self._added_by_s
        return bool(adds_too_late) or self._end_s(worker, leases) > self._done_by_s

    def _pace(self, worker: Worker) -> _Pace:
        byte_s, slice_s = self._paces.get(worker, (0, 0))
        adding_s = worker.report.speed.whole_scan_s(self._scan.settings)
        return _Pace(adding_s, byte_s or self._untried_s(0), slice_s or self._untried_s(1))

    def _untried_s(self, way: int) -> float:
        """A path that has not been tried counts as the usual one, if several were tried and any fills its share."""
        if not (tried := self._tried[way]):
            return 0
        usual_s, at_full_rate_s = tried[(len(tried) - 1) // 2], self._sizes[way] / self._fleet.transfer_rates()[way]
        return usual_s if self._is_telling[way] else min(usual_s, at_full_rate_s)

    def _bar(self, worker: Worker, is_late: bool) -> _Pace:
        """Whoever beats this at anything is quicker than the worker."""
        own = self._pace(worker)

        def for_path(way: int, each_s: float) -> float:
            competes = len(self._tried[way]) > 1 and not self._leaves_its_share(worker, way, each_s)
            return is_late * each_s / (_SLOWER_ON_A_FULL_LINK if competes else _SLOWER)

        return _Pace(own.adding_s / _SLOWER, for_path(0, own.byte_s), for_path(1, own.slice_s))

    def _ahead_s(self, worker: Worker) -> float:
        return self._loads[worker].ahead_of(self._scan, self._added_by_s)

    def _end_s(self, worker: Worker, leases: list[Lease]) -> float:
        """With these leases. Its slices set out once they are summed, but those of one lease beside the next's sums."""
        scan, angles = self._scan, self._scan.settings.angles
        adding_s = _adding_s(scan, worker, leases, angles)
        fetching_s = sum(self._fetching_s(worker, len(e.rows), scan.settings.frames - e.fetched) for e in leases)
        summed_s = max(self._left_s, self._ahead_s(worker) + adding_s if adding_s or not leases else 0, fetching_s)
        rows = [len(scan.unpublished.intersection(lease.rows)) for lease in leases]
        slice_s = self._slice_s(worker)
        return max(summed_s + slice_s * min(rows, default=0), self._left_s + slice_s * sum(rows))

    def _fetching_s(self, worker: Worker, rows: int, frames: int) -> float:
        settings = self._scan.settings
        return self._pace(worker).byte_s * max(0, frames) * settings.band_rows(rows) * settings.row_bytes

    def _slice_s(self, worker: Worker) -> float:
        return max(self._pace(worker).slice_s, Costs.of(self._scan.settings, worker.report).finishing_s)

    def _redone(self, count: int, rows: int, ends_s: dict[Worker, float], limit_s: float) -> dict[Worker, float]:
        """The new ends of those that would share so many rows, in tasks of `rows`. Empty if any is over the limit."""
        workers, settings = list(ends_s), self._scan.settings

        def row_s(worker: Worker) -> float:
            adding_s = worker.report.speed.adding_s(settings, rows, settings.angles)
            return max(adding_s, self._fetching_s(worker, rows, settings.frames)) / rows + self._slice_s(worker)

        each_s, more = list(map(row_s, workers)), dict[Worker, float]()
        heap = sorted((ends_s[worker] + each_s[number], number) for number, worker in enumerate(workers))
        for _ in range(count):
            if heap[0][0] > limit_s:
                return {}
            end_s, number = heap[0]
            more[workers[number]] = end_s
            heapq.heapreplace(heap, (end_s + each_s[number], number))
        return more


def overtaken(scan: Scan, leases: list[tuple[Worker, Lease]]) -> list[tuple[Worker, Lease]]:
    """The overdue leases whose backups have caught up. They would only take the link from those."""
    sound = [lease for worker, lease in leases if not (worker.late or lease.stuck or lease.overdue)]

    def is_overtaken(lease: Lease) -> bool:
        ahead = (other.rows for other in sound if other.projections >= max(1, lease.projections))
        return not scan.unpublished.intersection(lease.rows).difference(*ahead)

    return [(worker, lease) for worker, lease in leases if lease.overdue and is_overtaken(lease)]


def _adding_s(scan: Scan, worker: Worker, leases: list[Lease], angles: int) -> float:
    """Until so many projections are added."""
    speed, left = worker.report.speed, ((len(each.rows), angles - each.projections) for each in leases)
    return sum(speed.adding_s(scan.settings, rows, more) for rows, more in left if more > 0)
