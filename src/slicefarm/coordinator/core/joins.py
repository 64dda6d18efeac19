"""Keeping a scan from turning final if a second acquisition has filled its gaps.

A sender that joins a scan may be resuming it, or taking it again. The second shows only where it offers other pixels
for an earlier projection, and that may be just after its last gap. So the slices wait for a few frame intervals.
Requests do not say who sends them, so a refusal counts if projections were being added at about the same time.
"""

import math
from collections.abc import Callable, MutableMapping
from dataclasses import dataclass, field
from weakref import WeakKeyDictionary

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.stored import Stored
from slicefarm.model.joining import hold_s
from slicefarm.model.messages.stores import Conflict

_MIXED = (
    "It may hold two acquisitions: after a sender had joined it, other pixels came for its earlier projections. "
    "Send each acquisition under a name of its own. If the saved frames are all of one, re-run it."
)


@dataclass
class _Join:
    """The latest, with the scan as it was then."""

    projections: int
    at_s: float = -math.inf
    """By the term's clock."""
    lacking: bytes = b""
    """Empty if that is not known."""
    refused: set[str] = field(default_factory=set)
    """Up to two earlier projections, for which other pixels have come since."""
    refused_s: float = -math.inf
    is_suspect: bool = False

    def had(self, scan: Queued, slot: str) -> bool:
        index = int(slot.partition("/")[2])
        if not isinstance(scan, Scan):
            return index < self.projections
        return not (self.lacking and self.lacking[scan.settings.position("projections", index)])


class Joins:
    def __init__(self, catalog: Catalog, fleet: Fleet, term: str, unix_s: Callable[[], float]) -> None:
        self._catalog, self._fleet, self._term, self._unix_s = catalog, fleet, term, unix_s
        self._latest: MutableMapping[Queued, _Join] = WeakKeyDictionary()

    def sender_joined(self, scan: Stored) -> None:
        """The shell has looked for unseen frames."""
        if isinstance(scan, Queued) and scan.unsaved and scan.saved_projections and not scan.header.ended:
            self._judge(scan, is_last_chance=True)
            lacking = bytes(scan.unsaved.lacking) if isinstance(scan, Scan) else b""
            self._latest[scan] = _Join(scan.saved_projections, self._unix_s(), lacking)
            self._record(scan, scan.saved_projections, scan.failures.verdict == _MIXED)

    def frame_refused(self, conflict: Conflict) -> None:
        scan = self._catalog.in_memory(conflict.scan_id)
        if not (isinstance(scan, Queued) and (join := self._join_of(scan))):
            return
        is_anothers = conflict.is_anothers or join.had(scan, conflict.slot)
        if is_anothers and conflict.at.get(self._term, -math.inf) >= join.at_s:
            join.refused, join.refused_s = {min(join.refused, default=conflict.slot), conflict.slot}, self._fleet.now_s
            self._judge(scan)

    def time_passed(self) -> None:
        for scan in self._catalog.active():
            self._judge(scan)

    def holds_back(self, scan: Scan) -> bool:
        """Whether its slices must not be published yet. A series is taken in order, so its volumes need no wait."""
        self._judge(whole := scan.queued)
        if not (join := self._adding(whole)):
            return not whole.header.ended and whole.failures.verdict == _MIXED
        is_recent = self._fleet.now_s - scan.silent_since_s < hold_s(scan.settings)
        return whole.failures.verdict == _MIXED or (scan is whole and (join.is_suspect or is_recent))

    def _join_of(self, scan: Queued) -> _Join | None:
        """A doubt from before it was loaded stands."""
        if not scan.header.joined or scan.header.ended or self._catalog.in_memory(scan.id) is not scan:
            return None
        if scan not in self._latest:
            projections, was_suspect = scan.header.joined
            self._latest[scan] = _Join(projections)
            if was_suspect:
                scan.failures.verdict = _MIXED
        return self._latest[scan]

    def _adding(self, scan: Queued) -> _Join | None:
        """Its join, if projections have come since, and it is not too late."""
        join = None if isinstance(scan, Scan) and scan.final_slices else self._join_of(scan)
        return join if join and scan.saved_projections > join.projections else None

    def _judge(self, scan: Queued, is_last_chance: bool = False) -> None:
        """If frames go on long after a single refusal, its sender has given up, and they are the earlier sender's."""
        if not (join := self._adding(scan)):
            return
        near_s, is_repeated = hold_s(scan.declared), len(join.refused) > 1
        join.is_suspect = abs(scan.silent_since_s - join.refused_s) < near_s and (is_repeated or isinstance(scan, Scan))
        if join.is_suspect and (is_repeated or is_last_chance or self._fleet.now_s - scan.silent_since_s >= near_s):
            scan.failures.verdict = _MIXED
        self._record(scan, join.projections, join.is_suspect or scan.failures.verdict == _MIXED)

    def _record(self, scan: Queued, projections: int, is_suspect: bool) -> None:
        if scan.header.joined != (projections, is_suspect):
            self._catalog.change_header(scan, joined=(projections, is_suspect))
