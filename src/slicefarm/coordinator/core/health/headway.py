"""Noticing a scan that has all its frames and gets nowhere, whatever the cause."""

from typing import NamedTuple

from slicefarm.coordinator.core.costs import Costs
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.leases.staffing import Staffing
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.series.series import Series, volumes_of

_EVERY_S, _STUCK_S, _SEARCHING_S = 1.0, 30.0, 90.0
_SLICES_AT_ONCE = 4
"""A worker may have several under way before the first one shows."""


class _Mark(NamedTuple):
    done: tuple[int, int]
    """Final slices, and the frames that its tasks have fetched and added."""
    since_s: float


class Headway:
    def __init__(self, fleet: Fleet, staffing: Staffing) -> None:
        self._fleet, self._staffing, self._at_s = fleet, staffing, 0.0
        self._marks: dict[str, _Mark] = {}
        self.stuck: list[str] = []
        """Their names. A scan that waits its turn behind one that moves is not among them."""

    def time_passed(self) -> None:
        fleet, now_s = self._fleet, self._fleet.now_s
        if now_s - self._at_s < _EVERY_S:
            return
        before, self._marks, self.stuck, self._at_s = self._marks, {}, [], now_s
        held, queue = fleet.leases_by_scan(), self._staffing.moving_scans() if fleet.workers_in_use() else []
        time_is_taken = memory_is_taken = False
        for scan in queue:
            leases = [(each, lease) for each in volumes_of(scan) for _, lease in held[each.id]]
            done = scan.final_slices, sum(sum(lease.done) for _, lease in leases)
            mark, is_due = before.get(scan.id, _Mark(done, now_s)), _has_its_frames(scan)
            is_excused = not is_due or time_is_taken or (memory_is_taken and not leases)
            if has_moved := done != mark.done:
                time_is_taken |= is_due or any(lease.is_behind(each) for each, lease in leases)
            memory_is_taken |= bool(leases and scan.unsaved and scan.arrival.flowing)
            self._marks[scan.id] = mark = _Mark(done, now_s) if has_moved or is_excused else mark
            if (beyond_s := now_s - mark.since_s - _STUCK_S) > 0 and beyond_s > self._longest_step_s(scan):
                self.stuck.append(scan.name)

    def _longest_step_s(self, scan: Queued) -> float:
        workers, settings = self._fleet.workers_in_use(), scan.volume_settings
        costs = Costs.of(scan, workers[0].report, self._fleet.link_bytes_per_s() / len(workers))
        return _SLICES_AT_ONCE * costs.returning_s + _SEARCHING_S * (settings.center is None)


def _has_its_frames(scan: Queued) -> bool:
    """Or one of its volumes has."""
    is_whole_series = isinstance(scan, Series) and not (scan.source or scan).unsaved
    return is_whole_series or any(not volume.unsaved for volume in volumes_of(scan))
