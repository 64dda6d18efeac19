"""The cluster's status: its nodes, its resources and its health."""

from slicefarm.coordinator.core.farm import Farm
from slicefarm.coordinator.core.health.verdict import judge
from slicefarm.coordinator.core.measuring.usage import limit_among, resource_statuses
from slicefarm.model.api import ClusterStatus


def cluster_status(farm: Farm, leader: str) -> ClusterStatus:
    names = {scan_id: scan.name for scan_id, scan in farm.catalog.leasable.items()}
    nodes = farm.fleet.worker_statuses(farm.logbook.workers, names), farm.fleet.store_statuses()
    pending = farm.upkeep.repairs_pending, max(farm.upkeep.repairs_pending, farm.audits.pending)
    resources = resource_statuses(farm.fleet, {**farm.catalog.open, **farm.catalog.leasable})
    status = ClusterStatus(
        *(leader, farm.staffing.admitting, *nodes, *pending, {**farm.counters, "scheduling_errors": farm.notes.errors}),
        link_mb_s=farm.fleet.link_bytes_per_s() / 1e6,
        resources=resources,
        limit=limit_among(resources),
        measuring=farm.probes.running or (bool(farm.probes.wanted) and farm.staffing.is_idle),
        health=judge(farm, leader),
    )
    return farm.losses.counted_in(status)
