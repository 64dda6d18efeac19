"""A bound on what a scan loses to the readers of later ones.

Workers and stores put a row that is known to be awaited before all others, even beyond its window. No forecast has
that. So once a scan has waited a little for such rows, workers hear of no more of them while it needs the link.
"""

from collections import defaultdict
from collections.abc import Sequence

from slicefarm.coordinator.core.fleet import Fleet, Worker
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan

_LENT_S = 0.75
"""To all later scans together. What is under way by then takes a little more."""


class Readers:
    def __init__(self) -> None:
        self._at_s = 0.0
        self._lent_s: dict[Queued, float] = {}

    def take_turns(self, scans: Sequence[Scan], fleet: Fleet) -> None:
        """Sets each one's `readers_go_first`. `scans` are in the order of the queue, and have their windows."""
        elapsed_s, self._at_s = fleet.now_s - self._at_s, fleet.now_s
        users = _users_of_the_way_back(fleet) if self._lent_s or any(scan.awaited for scan in scans[1:]) else {}
        ahead, lending = dict[Queued, set[Worker]](), set[Queued]()
        for scan in scans:
            own, has_no_window = users.get(scan.id, set()), fleet.windows_of(scan).returning <= 1
            others = ahead.keys() - {scan.queued} if scan.awaited else ()
            passed = [other for other in others if has_no_window or not own.isdisjoint(ahead[other])]
            scan.readers_go_first = all(self._lent_s.get(other, 0) < _LENT_S for other in passed)
            lending.update(passed if scan.readers_go_first and own else ())
            if scan.id in users and not scan.blocked:
                ahead.setdefault(scan.queued, set()).update(own)
        # One that waits for frames, and has nothing to send, has made up for its loss.
        behind = lending | self._lent_s.keys() & {*ahead, *(scan.queued for scan in scans if not scan.unsaved)}
        self._lent_s = {each: self._lent_s.get(each, 0) + elapsed_s * (each in lending) for each in behind}


def _users_of_the_way_back(fleet: Fleet) -> dict[str, set[Worker]]:
    """The ids of the scans with anything to cross it, each with the workers that have slices of it to return."""
    users = defaultdict[str, set[Worker]](set)
    for worker in fleet.healthy_workers():
        for scan_id, (fetching, returning) in worker.report.waiting_bytes.items():
            if returning or worker.report.early_bytes.get(scan_id) or (fetching and fleet.meters.link_is_shared):
                users[scan_id].update([worker] if returning else [])
    return users
