"""What the cluster can do and has to do just now, in the forecast's terms."""

import math
from collections import defaultdict

from slicefarm.coordinator.core.admitting.forecast import Capacity, Demand
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.config import ClusterConfig
from slicefarm.model.messages import WorkerReport
from slicefarm.model.scan import BLOCK_ROWS, ScanSettings

_SAMPLED_SPEEDS = 64
"""Evenly spaced from the slowest up, they stand for a larger crowd."""


def capacity_of(workers: list[WorkerReport], fleet: Fleet, config: ClusterConfig) -> Capacity:
    """Without the largest worker and one store."""
    disks = [store.disk.rate(fleet.now_s) for name, store in fleet.stores.items() if fleet.is_up(name)]
    measured = [rate for rate in disks if rate]
    memories = sorted(worker.memory_bytes for worker in workers)
    return Capacity(
        disk=sum(measured) / len(measured) * max(2, len(disks) - 1) / 2 if measured else math.inf,
        link=fleet.link_bytes_per_s(),
        memory=sum(memories[:-1] or memories),
        returns_cross_link=config.placement == "tier",
        link_is_shared=config.link_shared,
    )


def demands_of(scans: list[Scan], workers: list[WorkerReport], fleet: Fleet) -> list[Demand]:
    """On these workers, without the fastest."""
    added: defaultdict[str, dict[int, int]] = defaultdict(dict)
    for worker in fleet.healthy_workers():
        for task, lease in worker.leases.items():
            by_block = added[task.scan_id]
            for block in lease.blocks:
                by_block[block] = max(by_block.get(block, 0), lease.projections)
    speeds = sorted((worker.speed for worker in workers), key=lambda speed: speed.gups(columns=2048))[:-1]
    speeds = speeds or [workers[0].speed]
    sample = speeds[:: math.ceil(len(speeds) / _SAMPLED_SPEEDS)]

    def compute_s(settings: ScanSettings) -> float:
        return len(sample) / len(speeds) / sum(1 / speed.whole_scan_s(settings) for speed in sample)

    return [_demand(scan, compute_s(scan.settings), added[scan.id]) for scan in scans]


def room_bytes(fleet: Fleet) -> float | None:
    """For data that needs two copies in the tier, with a machine to spare. None if two machines are not running."""
    free_by_machine: defaultdict[str, float] = defaultdict(float)
    for store in fleet.stores.values():
        if store.report and not store.lost and store.node.zone == "tier" and store.node.name not in fleet.draining:
            free_by_machine[store.node.failure_domain] += store.report.free_bytes
    free = sorted(free_by_machine.values())
    if len(free) > 2 and free[-3] > free[-2] / 2:  # Unless the others are nearly full.
        free.pop()
    return min(sum(free) / 2, sum(free[:-1])) if len(free) > 1 else None


def _demand(scan: Scan, compute_s: float, projections_by_block: dict[int, int]) -> Demand:
    settings = scan.settings
    added = sum(projections_by_block.get(row // BLOCK_ROWS, 0) for row in scan.unpublished)
    returned = len(scan.publications) / settings.rows
    computed = returned + added / settings.angles / settings.rows
    return Demand(settings, compute_s, 1 - len(scan.unsaved) / settings.frames, min(1, computed), returned)
