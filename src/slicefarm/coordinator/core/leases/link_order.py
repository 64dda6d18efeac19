"""Earlier scans go first on the link too.

A worker serves its own scans in order, but the network shares the link evenly among workers. So while it is full, and
earlier scans have enough waiting to keep it so, later scans' transfers are held. Each direction is judged alone.
"""

from collections import defaultdict
from collections.abc import Sequence

from slicefarm.coordinator.core.fleet import Fleet, Worker
from slicefarm.coordinator.core.leases.costs import link_share
from slicefarm.coordinator.core.scan import Scan

_ENOUGH_S = 0.6
"""Longer than it takes for a report to come and for the next orders to take effect."""
_FULL = 0.5
"""Below this share of its rate, something else is slow, and holding transfers would gain nothing."""


def holds_on_link(scans: Sequence[Scan], fleet: Fleet, returns_cross_link: bool) -> dict[Scan, tuple[bool, bool]]:
    """For each of these scans, which are in order: whether its fetching, and its returning, must wait."""
    workers, link = [worker for worker in fleet.healthy_workers() if not worker.late], fleet.link_bytes_per_s()
    fetching, returning = (
        _beyond(scans, workers, way, link) if flow > _FULL * link else set()
        for way, flow in enumerate(fleet.meters.link_flows)
    )
    return {scan: (scan in fetching, returns_cross_link and scan in returning) for scan in scans}


def catching_up(scan: Scan, fleet: Fleet) -> set[Worker]:
    """The workers that should return none of this scan's slices just now, since they still have frames to fetch.

    Their requests would queue behind their own slices. It costs nothing, as long as the others can fill the link.
    """
    if scan.waits or fleet.meters.link_flows[1] <= _FULL * (link := fleet.link_bytes_per_s()):
        return set()
    waiting = [worker for worker in fleet.healthy_workers() if scan.id in worker.report.waiting_bytes]
    summing = {
        worker
        for worker in waiting
        for task, lease in worker.leases.items()
        if task.scan_id == scan.id and lease.projections < scan.settings.angles
    }
    others = [worker for worker in waiting if worker not in summing and not worker.late]
    return summing if _waiting_bytes(others, 1, link)[scan.id] >= _ENOUGH_S * link else set()


def _waiting_bytes(workers: list[Worker], way: int, link_bytes_per_s: float) -> defaultdict[str, float]:
    """By scan. No worker counts for more than it could move alone."""
    waiting_bytes, most_bytes = defaultdict[str, float](float), _ENOUGH_S * link_share(link_bytes_per_s, 1)
    for worker in workers:
        for scan_id, sizes in worker.report.waiting_bytes.items():
            waiting_bytes[scan_id] += min(sizes[way], most_bytes)
    return waiting_bytes


def _beyond(scans: Sequence[Scan], workers: list[Worker], way: int, link_bytes_per_s: float) -> set[Scan]:
    """The scans after those that have enough waiting to fill the link."""
    waiting_bytes, room_bytes = _waiting_bytes(workers, way, link_bytes_per_s), _ENOUGH_S * link_bytes_per_s
    for place, scan in enumerate(scans, 1):
        if (room_bytes := room_bytes - waiting_bytes[scan.id]) <= 0:
            return set(scans[place:])
    return set()
