"""A series' standing claim on the workers: each volume is dealt out as it is opened, with no round of scheduling.

It is cut into shares of about a heartbeat's work, and each goes to the worker that would be done with it first.
The scheduler sees to the rest, as for any scan: a long volume, a lack of memory, and a worker that is lost or late.
"""

import heapq
import math
from collections.abc import Iterable, Mapping

from slicefarm.coordinator.core.costs import LOOKAHEAD_S, SAMPLED_SPEEDS, task_bytes
from slicefarm.coordinator.core.fleet import Fleet, Worker
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.volume import Volume
from slicefarm.engine.sectors.bundle import BUNDLE
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.model.messages.work import Task

AHEAD_S = 2 * LOOKAHEAD_S
"""Volumes are opened for so much of all workers' time."""
MOST_GROWING = 4
"""So many overlapping volumes are summed while their frames come."""
_SHARES_A_WORKER, _ROWS_A_MARGIN = 4, 8


def volumes_per_s(scan: Queued, workers: list[Worker]) -> float:
    """It is asked with every report of frames, so some workers stand for a crowd."""
    sample = workers[:: len(workers) // SAMPLED_SPEEDS + 1]
    return sum(len(workers) / len(sample) / scan.whole_s(worker.report.speed) for worker in sample)


def queued_volumes(scans: Iterable[Scan], fleet: Fleet) -> set[Scan]:
    """Those whose every lease waits behind other volumes on a prompt worker, so that there is nothing to judge yet.

    Looking at them all would make a backlog cost the leader the time that it needs to end that backlog.
    """
    volumes = {scan.id: scan for scan in scans if scan.placing and not (scan.waits or scan.blocked)}
    queued = set(volumes.values())
    for worker in fleet.workers.values() if volumes else ():
        for place, lease in enumerate(lease for task, lease in worker.leases.items() if task.scan_id in volumes):
            if place < _SHARES_A_WORKER or lease.late or lease.progress.failing_s or not worker.is_prompt:
                queued.discard(volumes[lease.task.scan_id])
    return queued


def deal(volume: Volume, fleet: Fleet, scans: Mapping[str, Scan]) -> list[tuple[Worker, Task]]:
    """All its rows, or none."""
    workers = [w for w in fleet.workers_in_use() if w.is_prompt and w.report.runs(volume.header.engine)]
    settings, series_id, rate = volume.settings, volume.series.id, volumes_per_s(volume.series, workers)
    if volume.publications or rate * AHEAD_S < 1:
        return []
    shares = min(math.ceil(len(workers) / rate / HEARTBEAT_S), _SHARES_A_WORKER * len(workers))
    least = max(settings.slices / shares, _ROWS_A_MARGIN * settings.margin_rows)
    if volume.in_sectors:  # A few rows cost nearly half as much as a whole bundle, and the stores as many requests.
        least = max(least, min(BUNDLE, LOOKAHEAD_S * settings.slices * rate / len(workers)))
    height = min(settings.slices, BUNDLE * math.ceil(least / BUNDLE) if least > BUNDLE / 2 else math.ceil(least))
    workers = heapq.nsmallest(2 * (shares + SAMPLED_SPEEDS), workers, key=lambda worker: len(worker.leases))
    share_bytes, offers = task_bytes(volume, height), list[tuple[float, int, float, int]]()
    for place, worker in enumerate(workers):
        share_s = volume.series.whole_s(worker.report.speed) * height / settings.slices
        busy_s, free_bytes = 0.0, worker.report.memory_bytes
        for task, lease in worker.leases.items():
            if task.scan_id.startswith(series_id):
                busy_s, free_bytes = busy_s + share_s, free_bytes - share_bytes
                continue
            free_bytes -= task_bytes(other := scans[task.scan_id], len(lease.rows))
            if other.header.order < volume.header.order and not other.blocked:
                angles = max(0, other.ready_angles - lease.projections)
                busy_s += worker.report.speed.on(other.sweep).adding_s(other.settings, len(lease.rows), angles)
        if free_bytes >= share_bytes and busy_s + share_s < 2 * AHEAD_S:
            offers.append((busy_s + share_s, place, share_s, int(free_bytes / share_bytes)))
    heapq.heapify(offers)
    dealt = []
    for start in range(0, settings.slices, height):
        if not offers:
            return []
        end_s, place, share_s, room = heapq.heappop(offers)
        dealt.append((workers[place], Task(volume.id, start, min(start + height, settings.slices))))
        if room > 1:
            heapq.heappush(offers, (end_s + share_s, place, share_s, room - 1))
    return dealt
