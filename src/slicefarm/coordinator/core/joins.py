"""Keeping a scan from turning final if a second acquisition has filled its gaps.

A sender that joins a scan may be resuming it, or taking it again. The second shows only where it offers other pixels
for an earlier projection, and that may be just after its last gap. So the slices wait for a few frame intervals.
Requests do not say who sends them, so a refusal counts if projections were being added at about the same time.
"""

import math
from collections.abc import Callable, MutableMapping
from dataclasses import dataclass, field

from cachetools import LRUCache

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.stored import Stored
from slicefarm.model.joining import hold_s
from slicefarm.model.messages.stores import Conflict

_REMEMBERED_SCANS = 256


@dataclass
class _Join:
    """The latest, with the scan as it was then."""

    at_s: float
    """By the term's clock."""
    lacking: bytes
    projections: int
    refused: set[str] = field(default_factory=set)
    """Up to two earlier projections, for which other pixels have come since."""
    refused_s: float = -math.inf
    is_suspect: bool = False


class Joins:
    def __init__(self, catalog: Catalog, fleet: Fleet, term: str, unix_s: Callable[[], float]) -> None:
        self._catalog, self._fleet, self._term, self._unix_s = catalog, fleet, term, unix_s
        self._latest: MutableMapping[str, _Join] = LRUCache(_REMEMBERED_SCANS)

    def sender_joined(self, scan: Stored) -> None:
        """The shell has looked for unseen frames."""
        if isinstance(scan, Scan) and scan.unsaved and scan.saved_projections and not scan.header.ended:
            self._judge(scan, is_last_chance=True)
            self._latest[scan.id] = _Join(self._unix_s(), bytes(scan.unsaved.lacking), scan.saved_projections)

    def frame_refused(self, conflict: Conflict) -> None:
        scan, join = self._catalog.in_memory(conflict.scan_id), self._latest.get(conflict.scan_id)
        if not (isinstance(scan, Scan) and join) or conflict.at.get(self._term, -math.inf) < join.at_s:
            return
        if (position := scan.unsaved.position(conflict.slot)) is not None and not join.lacking[position]:
            join.refused, join.refused_s = {min(join.refused, default=conflict.slot), conflict.slot}, self._fleet.now_s
            self._judge(scan)

    def time_passed(self) -> None:
        for scan in self._catalog.active():
            if isinstance(scan, Scan):
                self._judge(scan)

    def holds_back(self, scan: Scan) -> bool:
        """Whether its slices must not be published yet."""
        if not (join := self._adding(scan)):
            return False
        self._judge(scan)
        return join.is_suspect or self._fleet.now_s - scan.silent_since_s < hold_s(scan.settings)

    def _adding(self, scan: Scan) -> _Join | None:
        """Its join, if projections have come since and no slice is final."""
        join = self._latest.get(scan.id)
        is_open = not (scan.header.ended or scan.final_slices)
        return join if join and is_open and scan.saved_projections > join.projections else None

    def _judge(self, scan: Scan, is_last_chance: bool = False) -> None:
        """If frames go on long after a single refusal, its sender has given up, and they are the earlier sender's."""
        if not (join := self._adding(scan)):
            return
        near_s, is_repeated = hold_s(scan.settings), len(join.refused) > 1
        join.is_suspect = abs(scan.silent_since_s - join.refused_s) < near_s or (join.is_suspect and is_repeated)
        if join.is_suspect and (is_repeated or is_last_chance or self._fleet.now_s - scan.silent_since_s >= near_s):
            scan.failures.verdict = scan.failures.verdict or (
                f"It may hold two acquisitions. A sender joined it after {join.projections:,} projections, and other "
                f"pixels for {min(join.refused)} came among the rest. Send each acquisition under a name of its own. "
                "If the saved frames are all of one, re-run it."
            )
