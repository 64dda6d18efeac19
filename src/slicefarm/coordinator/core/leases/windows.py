"""Granting the link before bytes move.

A network shares itself evenly and queues without limit. So each direction may have only `WINDOW_S` of its rate under
way, and that goes to the scans in the order of the queue. A scan's part is divided among its workers, each of which
starts a transfer only while it has less than its window under way. What is then left of the way back is for early
parts, and is shared by the scans in sectors and those that end soon enough to be cutting layers.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from slicefarm.coordinator.core.costs import goes_in_parts
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.model.messages.workers import WINDOW_S, Windows
from slicefarm.model.speed import CORE_BYTES_PER_S

FULL = 0.8
"""Below this share of its rate something else is slow, and later scans may each keep one transfer a worker going."""
_CUTTING_LEAD = 1.25
_UNSEEN_S = 2.0
"""The stores' free space may be so old."""
_LEAST_CHUNK_ANGLES = 16


class Slack:
    """What each direction could lately have carried, beyond the transfers that have ended.

    A transfer counts only when it ends. So a link is known to have room only once that is more than can be under way.
    """

    def __init__(self) -> None:
        self._bytes, self._at_s = [0.0, 0.0], 0.0

    def has_room(self, scans: Sequence[Scan], fleet: Fleet) -> list[bool]:
        elapsed_s, self._at_s = fleet.now_s - self._at_s, fleet.now_s
        ways = zip(fleet.transfer_rates(), fleet.meters.link_flows(lately=True), _one_each(scans, fleet), strict=True)
        has_room = []
        for way, (rate, flow, under_way_bytes) in enumerate(ways):
            spare_bytes = self._bytes[way] + elapsed_s * (FULL * rate - flow) if rate < math.inf else 0
            self._bytes[way] = min(max(0, spare_bytes), under_way_bytes)
            has_room.append(flow < FULL * rate and self._bytes[way] >= under_way_bytes)
        return has_room


def _one_each(scans: Sequence[Scan], fleet: Fleet) -> tuple[float, float]:
    """The bytes of one transfer on each worker that has any, each way. However small its window, it may have that."""
    by_id, fetching, returning = {scan.id: scan.settings for scan in scans}, 0.0, 0.0
    for worker in (worker for worker in fleet.healthy_workers() if worker.report.behind_link):
        chunk_bytes = slice_bytes = 0.0
        for task in worker.leases:
            sizes = worker.report.waiting_bytes.get(task.scan_id, (0, 0))
            if any(sizes) and (settings := by_id.get(task.scan_id)):
                band_bytes = settings.band_rows(len(task.rows)) * settings.row_bytes
                chunk_bytes = max(chunk_bytes, min(sizes[0], _LEAST_CHUNK_ANGLES * band_bytes))
                slice_bytes = max(slice_bytes, min(sizes[1], settings.packed_slice_bytes))
        fetching, returning = fetching + chunk_bytes, returning + slice_bytes
    return (fetching + returning, fetching + returning) if fleet.meters.link_is_shared else (fetching, returning)


def grant_windows(scans: Sequence[Scan], fleet: Fleet, slack: Slack, reserved_bytes: float = 0) -> dict[str, Windows]:
    """By the scan's id. `scans` are in the order of the queue. Early parts keep out of the room that is reserved."""
    waiting = defaultdict[tuple[str, int], list[float]](list)
    for worker in (worker for worker in fleet.healthy_workers() if worker.report.behind_link and not worker.late):
        most_bytes = WINDOW_S * CORE_BYTES_PER_S * worker.report.cores
        for scan_id, sizes in worker.report.waiting_bytes.items():
            for way, size_bytes in enumerate(sizes):
                waiting[scan_id, way].append(min(size_bytes, most_bytes))
    rates, has_room = fleet.transfer_rates(), slack.has_room(scans, fleet)
    left_bytes = [WINDOW_S * rate for rate in rates]
    unheard_bytes = HEARTBEAT_S * rates[0]
    """Fetched since the workers reported. If that still counted, the link would idle before each next scan."""

    def window_bytes(scan: Scan, way: int) -> float:
        nonlocal unheard_bytes
        sizes, budget = waiting[scan.id, way], 0 if fleet.meters.link_is_shared else way
        # A team's sums end together, and the first few to say so must not set the window of all.
        workers = (not way and sum(map(bool, sizes))) or len(sizes) or 1
        granted = max(left_bytes[budget] / workers, float(has_room[way]))
        needed_bytes = math.fsum(sizes)
        if not (way or scan.unsaved) and max(sizes, default=0) < WINDOW_S * CORE_BYTES_PER_S:
            needed_bytes, unheard_bytes = max(0, needed_bytes - unheard_bytes), max(0, unheard_bytes - needed_bytes)
        left_bytes[budget] = max(0, left_bytes[budget] - needed_bytes)
        return granted

    windows = {scan.id: Windows(window_bytes(scan, 0), window_bytes(scan, 1)) for scan in scans}
    fleet.usual_backlogs = {scan.id: statistics.median_low(waiting[scan.id, 0] or [0]) for scan in scans if scan.waits}
    link_rate = max(rates[1], fleet.meters.returning.rate)  # If only the disks are short, parts would delay frames.
    parted = [scan for scan in scans if goes_in_parts(scan, link_rate) and not fleet.meters.stores_are_busy]
    if not parted or (fleet.room_bytes(spare=False) or 0) < reserved_bytes + _UNSEEN_S * rates[1]:
        return windows
    all_s = sum(scan.settings.slices * scan.settings.packed_slice_bytes for scan in parted) / rates[1]
    cutting = [scan for scan in parted if scan.in_sectors or scan.arrival.left_s < _CUTTING_LEAD * all_s + WINDOW_S]
    for scan in cutting:
        spare_bytes = left_bytes[0 if fleet.meters.link_is_shared else 1] / len(cutting)
        windows[scan.id] = replace(windows[scan.id], early=spare_bytes / max(1, len(waiting[scan.id, 1])))
    return windows
