"""Which worker gets which rows.

Every tick, each scan's unleased and late blocks are dealt on paper to whichever worker would finish them first. A
worker really gets its part only while it is *hungry*: about to run out of work that it could do now. During a live scan
every worker is hungry, so all rows are staged and summed as frames arrive. In a backlog each takes its next task just
before it needs it, and the rest is dealt afresh on the next tick.

Leases only steer work. Nothing here can change a result.
"""

import functools
import heapq
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from slicefarm.coordinator.core.fleet import Fleet, Lease, Worker
from slicefarm.coordinator.core.scan import Pace, Scan
from slicefarm.engine import sum_bytes
from slicefarm.model.messages import Task
from slicefarm.model.scan import BLOCK_ROWS, ScanSettings

_HUNGRY_S = 1.5
_TASK_S = 0.5
"""Tasks are cut to about this much computing: workers end together, and each task is returned while the next runs."""
_PATIENCE_S = 1.0
_LATE_FACTOR = 1.5
_SLOW_FACTOR = 2.5
_SLICES_TO_JUDGE = 3
_MAX_LEASES_A_BLOCK = 3
_SLICES_ON_THEIR_WAY = 4
_STUCK_AFTER_S = 4.0
"""A worker calls itself stuck after about this long. With a thin share of the link, its first slices need longer."""
_ONE_WORKER_BYTES_PER_S = 150e6
"""A guess, used only to compare workers and to judge when a backup could be quicker."""


@dataclass(frozen=True)
class Grant:
    worker: Worker
    task: Task
    is_backup: bool


@dataclass(frozen=True)
class _LinkLoad:
    bytes_per_s: float
    queueing: int
    """Workers whose slices, of any scan, are waiting for it."""

    def turn_s(self, size_bytes: float) -> float:
        """How long this much takes one of them."""
        return size_bytes * self.queueing / self.bytes_per_s


@dataclass(eq=False, slots=True)
class _Hand:
    """A worker's load, counting the scans dealt so far: later ones do not delay them."""

    worker: Worker
    free_bytes: float
    stuck: bool
    busy_s: float = 0
    runnable_s: float = 0
    from_archive_s: float = 0
    """Like `runnable_s`, but the archive may be slow, so only scans that read it too are kept waiting by this."""
    owes_earlier_slices: bool = False


def default_task_rows(settings: ScanSettings) -> int:
    """Narrow scans get more rows, so that a task's band of one frame is still worth a read."""
    return min(128, max(16, 32_768 // settings.columns))


def deal(scans: list[Scan], fleet: Fleet, task_rows: int | None) -> list[Grant]:
    """`scans` are the active ones, earliest first. Sets the due times of leases, and changes nothing else."""
    workers, row_bytes = fleet.healthy_workers(), {scan.id: sum_bytes(scan.settings, 1) for scan in scans}
    # When most workers are stuck, the trouble is not theirs.
    blame = 2 * sum(worker.report.stuck for worker in workers) <= len(workers)
    link = _LinkLoad(fleet.link_bytes_per_s(), fleet.queueing_for_link())
    slice_bytes = max((scan.settings.packed_slice_bytes for scan in scans if not scan.waits), default=0)
    excused_since_s = fleet.now_s - _SLICES_ON_THEIR_WAY * link.turn_s(slice_bytes) + _STUCK_AFTER_S
    takers_by_engine, leases_by_scan = defaultdict(list), defaultdict(list)
    for worker in workers:
        stuck = blame and worker.report.stuck and worker.moving_s <= excused_since_s
        hand = _Hand(worker, worker.report.memory_bytes, stuck)
        if not stuck and worker.report.name not in fleet.draining:
            takers_by_engine[worker.report.engine].append(hand)
        for task, lease in worker.leases.items():
            hand.free_bytes -= len(lease.rows) * row_bytes[task.scan_id]
            leases_by_scan[task.scan_id].append((hand, lease))
    grants: list[Grant] = []
    for scan in scans:
        takers = scan.failures.least_failed(
            takers_by_engine[scan.header.engine], lambda hand: hand.worker.report.name, fleet.now_s
        )
        task_blocks = math.ceil((task_rows or default_task_rows(scan.settings)) / BLOCK_ROWS)
        leases = leases_by_scan[scan.id]
        grants += _ScanDeal(scan, fleet, link, takers, leases).grants(task_blocks, fixed=bool(task_rows))
        if not scan.waits:
            for hand, _ in leases:
                hand.owes_earlier_slices = True
    return grants


def note_publication(worker: Worker, scan: Scan, now_s: float) -> None:
    """A worker that publishes is not overdue, however much it has left. It is judged by its pace instead."""
    leases = [lease for lease in worker.leases.values() if lease.task.scan_id == scan.id]
    for lease in leases:
        lease.due_s = math.inf
    pace = scan.paces.get(worker.report.boot)
    if pace and all(lease.projections == scan.settings.angles for lease in leases):
        pace.last_s, pace.slices = now_s, pace.slices + 1
    else:  # Time spent computing says nothing about returning.
        scan.paces[worker.report.boot] = Pace(now_s, now_s)


class _ScanDeal:
    def __init__(
        self, scan: Scan, fleet: Fleet, link: _LinkLoad, takers: list[_Hand], leases: list[tuple[_Hand, Lease]]
    ) -> None:
        self._scan, self._fleet, self._link, self._takers, self._leases = scan, fleet, link, takers, leases
        self._block_rows = min(BLOCK_ROWS, scan.settings.rows)
        self._return_s = self._block_rows * scan.settings.slice_bytes / _ONE_WORKER_BYTES_PER_S
        self._angles, self._ready_angles = scan.settings.angles, scan.ready_angles
        self._reads_archive = scan.reads_archive
        self._working = len({hand for hand, _ in leases})
        self._busy_with_earlier = {hand for hand, _ in leases if hand.runnable_s or hand.owes_earlier_slices}
        self._finishes_s = [self._take(hand, lease) for hand, lease in leases]

    def grants(self, task_blocks: int, fixed: bool) -> Iterator[Grant]:
        if not self._takers:
            return
        unfinished = self._scan.unfinished_blocks()
        unleased = unfinished.difference(*(lease.blocks for _, lease in self._leases))
        late = unfinished - unleased - self._blocks_on_time(all_leased=not unleased)
        backups = {block for block in late if len(self._holders[block]) < _MAX_LEASES_A_BLOCK}
        if not (waiting := self._most_urgent_first(unleased | backups, task_blocks)):
            return
        # A worker that would only back up its own rows must not keep them from the others.
        holding_all = set(self._holders[waiting[0]]).intersection(*(self._holders[block] for block in waiting))
        takers = [hand for hand in self._takers if hand not in holding_all]
        # Frames that are saved already must cross the link before a task can return anything, and the workers share it.
        saved_bytes = self._block_rows * self._scan.settings.row_bytes * self._ready_angles
        fetch_s = saved_bytes * min(len(takers), len(waiting)) / self._link.bytes_per_s
        for hand, quota in self._quotas(takers, len(waiting)).items():
            most = task_blocks if fixed else min(task_blocks, max(1, int(_TASK_S / (self._block_s(hand) + fetch_s))))
            while quota and self._is_hungry(hand) and (run := self._run(hand, waiting, min(quota, most))):
                task = self._scan.task(run)
                self._take(hand, Lease(task))
                hand.free_bytes -= sum_bytes(self._scan.settings, len(task.rows))
                quota -= len(run)
                yield Grant(hand.worker, task, is_backup=run.start in backups)

    def _take(self, hand: _Hand, lease: Lease) -> float:
        """Adds the lease to the hand's load, and returns when it would be computed."""
        angle_s = hand.worker.report.speed.adding_s(self._scan.settings, len(lease.rows), 1)
        if self._angles > lease.projections:
            hand.busy_s += angle_s * (self._angles - lease.projections)
        if self._reads_archive:
            hand.from_archive_s += angle_s * max(0, self._ready_angles - lease.projections)
        elif self._ready_angles > lease.projections:
            hand.runnable_s += angle_s * (self._ready_angles - lease.projections)
        return hand.busy_s

    def _is_hungry(self, hand: _Hand) -> bool:
        return hand.runnable_s + self._reads_archive * hand.from_archive_s < _HUNGRY_S

    def _blocks_on_time(self, all_leased: bool) -> set[int]:
        scan, settings, now_s = self._scan, self._scan.settings, self._fleet.now_s
        in_good_time_s = _LATE_FACTOR * scan.remaining_s + _PATIENCE_S
        # Whatever holds up the last few workers, a backup is worth it once it would have been finished by now.
        last_few = self._working <= max(1, len(self._takers) // 4)
        return_s = self._return_s + len(scan.unpublished) * settings.slice_bytes / self._link.bytes_per_s
        return_s = max(return_s, self._link.turn_s(self._block_rows * settings.slice_bytes))
        on_time: set[int] = set()
        for (hand, lease), finish_s in zip(self._leases, self._finishes_s, strict=True):
            if hand in self._busy_with_earlier:
                lease.due_s = math.inf
            elif lease.due_s == math.inf and last_few and all_leased and not scan.waits:
                lease.due_s = now_s + _LATE_FACTOR * finish_s + self._redo_s + return_s + _PATIENCE_S
            slow = finish_s > in_good_time_s and self._is_slow(hand, finish_s)
            trickling = lease.due_s < math.inf and self._is_trickling(hand, self._redo_s + return_s + _PATIENCE_S)
            if not hand.stuck and not slow and not trickling and now_s <= lease.due_s:
                on_time.update(lease.blocks)
        return on_time

    def _is_slow(self, hand: _Hand, finish_s: float) -> bool:
        """Only a worker that is much slower than the rest is backed up for its speed: that costs other scans time."""
        worth_redoing = finish_s > _LATE_FACTOR * self._redo_s + _PATIENCE_S
        return worth_redoing and self._block_s(hand) > _SLOW_FACTOR * self._usual_block_s

    def _is_trickling(self, hand: _Hand, backup_s: float) -> bool:
        """A backup would be finished first, and the others could return slices much more quickly.

        While they all shared the link, it held even the best to a slow worker's pace. Each has more of it now.
        """
        pace = self._scan.paces.get(hand.worker.report.boot)
        if not pace or pace.slices < _SLICES_TO_JUDGE:
            return False
        rows = [row for task in hand.worker.leases if task.scan_id == self._scan.id for row in task.rows]
        left_s = len(self._scan.unpublished.intersection(rows)) * pace.slice_s
        possible_s = self._usual_slice_s * min(1, max(self._working, self._link.queueing) / len(self._takers))
        return left_s > backup_s and pace.slice_s > _SLOW_FACTOR * possible_s

    @functools.cached_property
    def _holders(self) -> defaultdict[int, list[_Hand]]:
        holders = defaultdict(list)
        for hand, lease in self._leases:
            for block in lease.blocks:
                holders[block].append(hand)
        return holders

    @functools.cached_property
    def _usual_slice_s(self) -> float:
        return statistics.median_low(pace.slice_s for pace in self._scan.paces.values() if pace.slices)

    @functools.cached_property
    def _redo_s(self) -> float:
        """This and the next look at every worker, and most ticks need neither."""
        frames_bytes = self._block_rows * self._scan.settings.row_bytes * self._scan.settings.frames
        fetch_s = frames_bytes / min(self._link.bytes_per_s, _ONE_WORKER_BYTES_PER_S)
        return min(hand.busy_s + self._block_s(hand) for hand in self._takers) + fetch_s

    @functools.cached_property
    def _usual_block_s(self) -> float:
        return statistics.median_low(map(self._block_s, self._takers))

    def _most_urgent_first(self, blocks: set[int], task_blocks: int) -> list[int]:
        """Rows that readers wait for, then from the middle outward, keeping whole tasks together."""
        awaited = {row // BLOCK_ROWS // task_blocks for row in self._scan.awaited}
        middle = self._scan.settings.blocks // 2 // task_blocks

        def urgency(block: int) -> tuple[bool, int, int]:
            group = block // task_blocks
            return group not in awaited, abs(group - middle), block

        return sorted(blocks, key=urgency)

    def _quotas(self, takers: list[_Hand], blocks: int) -> Counter[_Hand]:
        block_bytes, quotas = sum_bytes(self._scan.settings, self._block_rows), Counter[_Hand]()
        remaining_s = self._scan.remaining_s
        held = Counter(hand for hand, lease in self._leases for _ in lease.blocks)

        def finish_s(hand: _Hand) -> float:
            """With one more block. While workers keep up with the detector, only returning is left to even out."""
            quota = quotas.get(hand, 0)
            computed_s = max(hand.busy_s + (quota + 1) * self._block_s(hand), remaining_s)
            return computed_s + (held.get(hand, 0) + quota) * self._return_s

        queue = [(finish_s(hand), -hand.free_bytes, place) for place, hand in enumerate(takers)]
        heapq.heapify(queue)
        while queue and blocks:
            _, tie, place = heapq.heappop(queue)
            hand = takers[place]
            if (quotas[hand] + 1) * block_bytes <= hand.free_bytes:
                quotas[hand] += 1
                blocks -= 1
                heapq.heappush(queue, (finish_s(hand), tie, place))
        return quotas

    def _run(self, hand: _Hand, waiting: list[int], most: int) -> range:
        """Takes the most urgent consecutive blocks that this worker does not hold out of `waiting`."""
        run: list[int] = []
        for block in (block for block in waiting if hand not in self._holders[block]):
            if len(run) == most or (run and block != run[-1] + 1):
                break
            run.append(block)
        for block in run:
            waiting.remove(block)
        return range(run[0], run[-1] + 1) if run else range(0)

    def _block_s(self, hand: _Hand) -> float:
        return hand.worker.report.speed.adding_s(self._scan.settings, self._block_rows, self._angles)
