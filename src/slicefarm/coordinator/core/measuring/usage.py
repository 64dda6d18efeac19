"""How much of each resource is in use, for the operator."""

from collections.abc import Mapping

from msgspec.structs import replace

from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.queued import Queued
from slicefarm.engine import sum_bytes
from slicefarm.model.api import Resource, ResourceStatus

_IDLE = 0.02


def resource_statuses(fleet: Fleet, scans: Mapping[str, Queued]) -> dict[Resource, ResourceStatus]:
    meters, workers, stores = fleet.meters, fleet.healthy_workers(), len(fleet.tier_in_use())
    cores = sum(worker.report.cores for worker in workers)
    row_bytes = {scan_id: sum_bytes(scan.volume_settings, 1) for scan_id, scan in scans.items()}
    held_bytes = sum(len(task.rows) * row_bytes[task.scan_id] for worker in workers for task in worker.leases)
    link_flow, link = max(
        zip(meters.link_flows(), (meters.fetching, meters.returning), strict=True), key=lambda way: way[0] / way[1].rate
    )
    disk_flow, disk, store = meters.stores["disk_bytes"], meters.disk, meters.store_cores
    compute = _status(meters.workers["compute_s"] * cores / max(1, len(workers)), cores, "cores")
    records = meters.records
    lacks_workers = not workers and any(scan.header.phase == "active" for scan in scans.values())
    return {
        "compute": replace(compute, share=1) if lacks_workers else compute,
        "memory": _status(held_bytes / 1e9, sum(worker.report.memory_bytes for worker in workers) / 1e9, "GB"),
        "link": _status(link_flow / 1e6, link.rate / 1e6, "MB/s", link.measured),
        "disk": _status(disk_flow / 1e6, stores * disk.rate / 1e6, "MB/s", disk.measured),
        "stores": _status(meters.stores["cpu_s"], store.rate * sum(fleet.store_cores()), "cores"),
        "ledger": _status(records.flow, records.gauge.rate, "records/s", records.gauge.measured),
    }


def limit_among(resources: Mapping[Resource, ResourceStatus]) -> Resource | None:
    fullest = max(resources, key=lambda name: resources[name].share)
    return fullest if resources[fullest].share > _IDLE else None


def _status(used: float, capacity: float, unit: str, measured: bool = True) -> ResourceStatus:
    share = min(1, used / capacity) if capacity else 0
    return ResourceStatus(round(share, 3), round(used, 2), round(capacity, 2), unit, measured)
