"""Granting the link before bytes move.

A network shares itself evenly and queues without limit. So each direction may have only `WINDOW_S` of its rate under
way, and that goes to the scans in the order of the queue. A scan's part is divided among its workers, each of which
starts a transfer only while it has less than its window under way.

A live scan's sectors keep from later scans only what they need to cross before its end. What is left of the way back
after all scans is for early parts too, again in the order of the queue.
"""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from slicefarm.blobs.batches import slices_per_batch
from slicefarm.coordinator.core.costs import goes_in_parts
from slicefarm.coordinator.core.fleet import Fleet, Lease, Worker
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.model.messages.workers import WINDOW_S, Windows
from slicefarm.model.scan import FRAME_PACKING
from slicefarm.model.speed import CORE_BYTES_PER_S

FULL = 0.8
"""Below this share of its rate something else is slow, and later scans may each keep one transfer a worker going."""
_CATCHING_UP = 4
_MOST_WINDOWS = 3
_ENDING_S = 1.5
"""From then on a scan's sectors follow each other faster than its workers report."""
_UNSEEN_S = 2.0
"""The stores' free space may be so old."""
_LEAST_CHUNK_ANGLES = 16


class Slack:
    """What each direction could lately have carried, beyond the transfers that have ended.

    A transfer counts only when it ends. So a link is known to have room only once that is more than can be under way,
    and each scan that is let through for that room adds to what can be.
    """

    def __init__(self) -> None:
        self._bytes, self._at_s = [0.0, 0.0], 0.0

    def room_bytes(self, under_way: Sequence[float], most: Sequence[float], fleet: Fleet) -> list[float]:
        """Beyond `under_way`, and negative if there is none. It saves up for the `most` that could be let through."""
        elapsed_s, self._at_s, room_bytes = fleet.now_s - self._at_s, fleet.now_s, []
        for way, (rate, flow) in enumerate(zip(fleet.transfer_rates(), fleet.meters.link_flows(True), strict=True)):
            spare_bytes = self._bytes[way] + elapsed_s * (FULL * rate - flow) if rate < math.inf else 0
            is_full = flow >= FULL * rate
            self._bytes[way] = min(max(0, spare_bytes), under_way[way] + (0 if is_full else most[way]))
            room_bytes.append(-1 if is_full else self._bytes[way] - under_way[way])
        return room_bytes


def _one_each(scans: Sequence[Scan], fleet: Fleet) -> tuple[list[float], list[defaultdict[str, float]]]:
    """Each way, the bytes of one transfer on each worker that has any, and of one for each scan on each of its workers.

    However small its window, a worker may have that.
    """
    by_id, in_all = {scan.id: scan.work for scan in scans}, [0.0, 0.0]
    by_scan = [defaultdict[str, float](float) for _ in in_all]
    for worker in (worker for worker in fleet.healthy_workers() if worker.report.behind_link):
        chunks, slices = dict[str, float](), dict[str, float]()
        for task, lease in worker.leases.items():
            sizes = worker.report.waiting_bytes.get(task.scan_id, (0, 0))
            if any(sizes) and (work := by_id.get(task.scan_id)):
                band_bytes = work.band_bytes(len(lease.rows)) / FRAME_PACKING
                chunks[task.scan_id] = max(chunks.get(task.scan_id, 0), min(sizes[0], _LEAST_CHUNK_ANGLES * band_bytes))
                slices[task.scan_id] = min(sizes[1], work.slice_bytes * slices_per_batch(work.settings.slice_bytes))
        for way, own in enumerate([chunks, slices] if chunks else []):
            in_all[way] += max(own.values())
            for scan_id, size_bytes in own.items():
                by_scan[way][scan_id] += size_bytes
    return in_all, by_scan


def _keeping_together(scan: Scan, held: list[tuple[Worker, Lease]], usual: Windows) -> Iterator[tuple[str, Windows]]:
    """By boot. A worker may fetch more if it is more frames behind than its team's median.

    With margins the link is often the limit, so one that is ahead may also fetch less.
    Those that had slow paths for their early parts have more left to return, and get the way back in proportion.
    """
    team, settings = dict[str, tuple[int, float, float]](), scan.settings
    for worker, lease in held:
        if sizes := worker.report.waiting_bytes.get(scan.id):
            rows = team.get(worker.report.boot, (0,))[0] + len(settings.with_margins(lease.rows))
            team[worker.report.boot] = rows, *sizes
    row_bytes = statistics.median_low([fetching / rows for rows, fetching, _ in team.values()] or [0]) * scan.waits
    mean_bytes = statistics.fmean([returning for *_, returning in team.values() if returning] or [0])
    for boot, (rows, fetching, returning) in team.items():
        behind = (fetching - row_bytes * rows) / max(1, usual.fetching) if row_bytes else 0
        beyond_noise = behind - min(max(behind, -1 / 2), 1 / 2)
        lag = min(max(1 + beyond_noise, 1 / 2 if settings.margin_rows else 1), _MOST_WINDOWS)
        share = min(max(returning / mean_bytes, 1 / _MOST_WINDOWS), _MOST_WINDOWS) if returning else 1
        is_long = mean_bytes > _MOST_WINDOWS * usual.returning  # Otherwise it is over before anyone could adapt.
        yield boot, Windows(lag * usual.fetching, usual.returning * (share if is_long else 1), usual.early, lag)


def grant_windows(scans: Sequence[Scan], fleet: Fleet, slack: Slack, reserved_bytes: float = 0) -> dict[str, Windows]:
    """By the scan's id. `scans` are in the order of the queue. Early parts keep out of the room that is reserved."""
    waiting, early_bytes = defaultdict[tuple[str, int], list[float]](list), Counter[str]()
    for worker in (worker for worker in fleet.healthy_workers() if worker.report.behind_link and not worker.late):
        most_bytes = WINDOW_S * CORE_BYTES_PER_S * worker.report.cores
        for scan_id, size in worker.report.early_bytes.items():
            early_bytes[scan_id] += min(size, int(most_bytes))
        for scan_id, sizes in worker.report.waiting_bytes.items():
            for way, size_bytes in enumerate(sizes):
                waiting[scan_id, way].append(min(size_bytes, most_bytes))
    rates, (under_way, one_more) = fleet.transfer_rates(), _one_each(scans, fleet)
    most = [math.fsum(each.values()) for each in one_more]
    if fleet.meters.link_is_shared:
        under_way, most = [sum(under_way)] * 2, [sum(most)] * 2
    room_bytes = slack.room_bytes(under_way, most, fleet)
    left_bytes = [WINDOW_S * rate for rate in rates]
    unheard_bytes = HEARTBEAT_S * rates[0]
    """Fetched since the workers reported. If that still counted, the link would idle before each next scan."""

    def window_bytes(scan: Scan, way: int) -> float:
        nonlocal unheard_bytes
        sizes, budget = waiting[scan.id, way], 0 if fleet.meters.link_is_shared else way
        # A team's sums end together, and the first few to say so must not set the window of all.
        workers = (not way and sum(map(bool, sizes))) or len(sizes) or 1
        if (granted := left_bytes[budget] / workers) < 1 and room_bytes[budget] >= 0:
            granted, room_bytes[budget] = 1.0, room_bytes[budget] - one_more[way][scan.id]
        needed_bytes = math.fsum(sizes)
        if not (way or scan.unsaved) and max(sizes, default=0) < WINDOW_S * CORE_BYTES_PER_S:
            needed_bytes, unheard_bytes = max(0, needed_bytes - unheard_bytes), max(0, unheard_bytes - needed_bytes)
        left_bytes[budget] = max(0, left_bytes[budget] - needed_bytes)
        return granted

    parted, back = _sending_parts(scans, fleet, reserved_bytes), 0 if fleet.meters.link_is_shared else 1
    windows, kept_bytes = dict[str, Windows](), dict[Scan, float]()
    for scan in scans:
        windows[scan.id] = Windows(window_bytes(scan, 0), window_bytes(scan, 1))
        if scan in parted:
            kept_bytes[scan] = min(left_bytes[back], _due_bytes(scan, early_bytes[scan.id]))
            left_bytes[back] -= kept_bytes[scan]
    for place, (scan, kept) in enumerate(kept_bytes.items()):
        spare_bytes = kept + (0 if fleet.meters.stores_are_busy else left_bytes[back])
        needed_bytes: float = early_bytes[scan.id]
        if scan.arrival.flowing and scan.arrival.left_s < _ENDING_S and not scan.placing:
            needed_bytes = spare_bytes
        # Only the first is given room that it may not use, or all their next sectors could set out at once.
        taken_bytes = min(spare_bytes, max(needed_bytes, bool(place) * spare_bytes / (len(kept_bytes) - place)))
        each_bytes = (taken_bytes if place else spare_bytes) / max(1, len(waiting[scan.id, 1]))
        windows[scan.id], left_bytes[back] = replace(windows[scan.id], early=each_bytes), spare_bytes - taken_bytes
    held = fleet.leases_by_scan()
    live = (scan for scan in scans if (scan.waits or scan.parts.in_order) and not scan.placing)
    fleet.own_windows = {
        (s.id, boot): own for s in live for boot, own in _keeping_together(s, held[s.id], windows[s.id])
    }
    return windows


def _sending_parts(scans: Sequence[Scan], fleet: Fleet, reserved_bytes: float) -> set[Scan]:
    """Busy stores take only the first scan's sectors, once those have begun.

    They must write them in any case, and later scans may be what keeps them busy.
    """
    rate = fleet.transfer_rates()[1]
    link_rate = max(rate, fleet.meters.returning.rate)  # If only the disks are short, parts would delay frames.
    if fleet.meters.stores_are_busy:
        scans = [scan for scan in scans[:1] if scan.parts.in_order]
    parted = {scan for scan in scans if goes_in_parts(scan, link_rate)}
    if not parted or (fleet.room_bytes(spare=False) or 0) < reserved_bytes + _UNSEEN_S * rate:
        return set()
    return parted


def _due_bytes(scan: Scan, unsent_bytes: float) -> float:
    """Of one window, for these to cross well before the scan's last frame."""
    return unsent_bytes * WINDOW_S / max(WINDOW_S, scan.arrival.left_s / _CATCHING_UP)
