"""Evens out the stores' fill, as after a disk was replaced, a drain undone or a store added.

Room on one store alone is of no use, since everything needs two. So ended scans are moved, one at a time, and only
while nothing else is amiss. Their audits do the moving, so a copy leaves on the usual proofs.
"""

from dataclasses import dataclass, field

from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.upkeep.audits import Audits
from slicefarm.coordinator.core.upkeep.room import EVEN, UNEVEN


@dataclass
class Balancing:
    _fleet: Fleet
    _audits: Audits
    scan_id: str = ""
    """Whose turn it is."""
    _waiting: list[str] = field(default_factory=list)
    _tried: set[str] = field(default_factory=set)
    """Disks or racks of unlike sizes may never get even. So each scan has one turn, until the stores change."""
    _draining: frozenset[str] = frozenset()

    def is_moving(self, scan_id: str) -> bool:
        return scan_id == self.scan_id and self._gap() > EVEN

    def stores_changed(self) -> None:
        self._waiting, self._tried = [], set()

    def found_whole(self, scan_ids: list[str]) -> None:
        """Of ended scans, the newest first. The oldest move first, since they are the least likely to be read."""
        if self._gap() > UNEVEN:
            self._waiting += [scan_id for scan_id in scan_ids if scan_id not in self._tried]
            self._tried.update(scan_ids)
        elif not self._waiting:
            self._tried.clear()

    def time_passed(self) -> None:
        if self._draining != self._fleet.draining:
            self._draining = frozenset(self._fleet.draining)
            self.stores_changed()
        if not self._audits.is_pending(self.scan_id):
            self.scan_id = ""
            if self._waiting and self._gap() <= EVEN:
                self.stores_changed()
            elif self._waiting and not self._audits.repairs_pending:
                self.scan_id = self._waiting.pop()
                self._audits.add(self.scan_id, routine=True)

    def _gap(self) -> float:
        """Between the fullest store and the emptiest. It is 0 while one is silent, in trouble, or being emptied."""
        fleet, fills = self._fleet, list[float]()
        for name in fleet.members.in_zone("tier"):
            report = fleet.stores[name].report
            if name in fleet.draining and fleet.stores[name].scans_to_move == []:
                continue
            if name in fleet.draining or not (report and fleet.is_up(name) and report.total_bytes) or report.trouble:
                return 0
            fills.append(1 - report.free_bytes / report.total_bytes)
        return max(fills, default=0) - min(fills, default=0)
