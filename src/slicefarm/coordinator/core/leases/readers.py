"""A bound on what a scan loses to the readers of other scans, and to previews.

Workers and stores put a row that is known to be awaited before all others, even beyond its window, and previews have
no window. No forecast has either. So each is paid for before a worker hears of it, by all the scans that it holds up.
One that cannot spare that keeps its turn.
"""

from collections import defaultdict
from collections.abc import Collection, Sequence

from slicefarm.blobs.batches import slices_per_batch
from slicefarm.coordinator.core.costs import USABLE
from slicefarm.coordinator.core.fleet import Fleet, Worker
from slicefarm.coordinator.core.leases.windows import FULL
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan

_LENT_S = 1.0
"""To all readers together. A scan that needs the time for its deadline lends less."""


class Readers:
    def __init__(self) -> None:
        self._at_s = 0.0
        self._lent_s: dict[Queued, float] = {}
        self._spare_s: dict[Queued, float] = {}
        self._queueing: set[Queued] = set()
        """Those that a preview would hold up."""

    def take_turns(self, scans: Sequence[Scan], fleet: Fleet) -> list[Scan]:
        """Sets each one's `rows_to_pass`, and returns those that have new ones.

        `scans` are in the order of the queue, and have their windows.
        """
        elapsed_s, self._at_s = fleet.now_s - self._at_s, fleet.now_s
        users, rate = _users_of_the_way_back(fleet), fleet.transfer_rates()[1]
        self._spare_s = _spare_s(scans, fleet)
        ahead, in_tails = dict[Queued, set[Worker]](), set[Queued]()
        lending, with_news = set[Queued](), list[Scan]()
        for scan in scans:
            own, has_no_window = users.get(scan.id, set()), fleet.windows_of(scan).returning <= 1
            others = (workers for other, workers in ahead.items() if other is not scan.queued)
            told = scan.rows_to_pass
            if not any(has_no_window or not own.isdisjoint(workers) for workers in others):
                scan.rows_to_pass = None
            elif not (awaited := [row for row in scan.awaited if row in scan.unpublished]):
                scan.rows_to_pass = set()
            else:  # Those that have nothing to send yet queue behind the others, and lose as much.
                passed = (ahead.keys() | in_tails) - {scan.queued}
                scan.rows_to_pass = self._paid_rows(scan, awaited, passed, rate)
                lending.update(passed if scan.rows_to_pass and own else ())
            if told is not None and any(scan.may_pass(row) and row not in told for row in scan.awaited):
                with_news.append(scan)
            if scan.id in users and not scan.blocked:
                ahead.setdefault(scan.queued, set()).update(own)
            if not (scan.unsaved or scan.blocked):
                in_tails.add(scan.queued)
        idle = max(0, 1 - fleet.meters.link_flows()[1] / fleet.meters.returning.rate / FULL)
        self._queueing = set(self._spare_s) if (ahead and not idle) or in_tails & ahead.keys() else set()
        # One that waits for frames makes up for its loss while the link has room, and has once it has nothing to send.
        self._lent_s = {
            each: max(0, self._lent_s.get(each, 0) + elapsed_s * ((each in lending) - idle * bool(each.unsaved)))
            for each in ahead.keys() | in_tails
        }
        return with_news

    def let_preview_pass(self, crossing_s: float) -> bool:
        """Whether the scans that queue for the link can spare it for so long. If so, they are charged."""
        return self._borrow([scan for scan in self._queueing if scan.has_deadline], crossing_s)

    def _paid_rows(self, scan: Scan, awaited: list[int], passed: Collection[Queued], bytes_per_s: float) -> set[int]:
        """A row may have been packed already, and then takes its whole batch along."""
        if not self._can_spare(passed, 0):
            return set()
        batch = min(len(scan.unpublished), slices_per_batch(scan.settings.slice_bytes))
        paid = (scan.rows_to_pass or set()).intersection(awaited)
        for row in (row for row in awaited if row not in paid):
            if not self._borrow(passed, batch * scan.work.slice_bytes / bytes_per_s):
                break
            paid.add(row)
        return paid

    def _can_spare(self, scans: Collection[Queued], seconds: float) -> bool:
        return all(self._lent_s.get(scan, 0) + seconds < self._spare_s.get(scan, 0) for scan in scans)

    def _borrow(self, scans: Collection[Queued], seconds: float) -> bool:
        if can_spare := self._can_spare(scans, seconds):
            self._lent_s |= {scan: self._lent_s.get(scan, 0) + seconds for scan in scans}
        return can_spare


def _spare_s(scans: Sequence[Scan], fleet: Fleet) -> dict[Queued, float]:
    """What each could lose, going by the time that it has waited and the slices that must cross before its last."""
    spare_s, crossing_s, rate = dict[Queued, float](), 0.0, FULL * fleet.transfer_rates()[1]
    for scan in (scan for scan in scans if not scan.blocked):
        packing = scan.slice_packing.seen or fleet.meters.slice_packing(scan.settings)
        own_s = len(scan.unpublished) * scan.work.slice_bytes * packing / rate
        waited_s = -scan.arrival.left_s if scan.unsaved else fleet.now_s - scan.silent_since_s
        left_s = USABLE * scan.queued.declared.deadline_s - waited_s - crossing_s - own_s
        spare_s[scan.queued] = min(spare_s.get(scan.queued, _LENT_S), left_s)
        crossing_s += own_s
    return spare_s


def _users_of_the_way_back(fleet: Fleet) -> dict[str, set[Worker]]:
    """The ids of the scans with anything to cross it, each with the workers that have slices of it to return."""
    users = defaultdict[str, set[Worker]](set)
    for worker in fleet.healthy_workers():
        for scan_id, (fetching, returning) in worker.report.waiting_bytes.items():
            if returning or worker.report.early_bytes.get(scan_id) or (fetching and fleet.meters.link_is_shared):
                users[scan_id].update([worker] if returning else [])
    return users
