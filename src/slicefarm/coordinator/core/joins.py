"""Keeping a scan from turning final if a second acquisition has filled its gaps.

A sender that joins a scan may be resuming it, or taking it again. The second shows only where it offers other pixels
for an earlier projection, and that may be just after its last gap. So the slices wait for a few frame intervals.
A refusal counts if projections were being added at about the same time, and if its sender says that the slot is
another's or it is one of a long run. A single sender may retake any few frames.
"""

import math
from collections.abc import Callable, MutableMapping
from dataclasses import dataclass, field
from itertools import pairwise
from weakref import WeakKeyDictionary

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.audits import Audits
from slicefarm.model.clocks import Clocks
from slicefarm.model.joining import MIXED, REFUSED_RUN, hold_s
from slicefarm.model.messages.stores import Conflict

_MOST_REFUSED = 4096


@dataclass
class _Join:
    """The latest, with the scan as it was then."""

    projections: int
    at_s: float = -math.inf
    """By the term's clock."""
    refused: set[int] = field(default_factory=set)
    """A few projections of another sender, for which other pixels have come since."""
    retaken: dict[int, float] = field(default_factory=dict)
    """Other refused projections, with their times. Their senders may have saved the first pixels too."""
    refused_s: tuple[float, float] = -math.inf, -math.inf
    """From when until when the latest refusals that count were coming, by the term's clock."""
    run_grew_s: float = -math.inf
    """When a refusal last came beside another."""
    is_suspect: bool = False

    def note(self, scan: Queued, conflict: Conflict, at_s: float) -> None:
        if conflict.is_anothers:
            self._count({conflict.index}, at_s, at_s)
            return
        run = self._run_with(scan, conflict.index, at_s)
        times_s = sorted(self.retaken[index] for index in run)
        if len(run) > 1:
            self.run_grew_s = max(self.run_grew_s, times_s[-1])
        if len(run) >= REFUSED_RUN or (run[0] == 0 and 1 < run[-1] < self.projections):  # Most retakes begin at 0.
            pause_s = max(after - before for before, after in pairwise(times_s))  # Its next request may be as late.
            self._count(set(run), times_s[0], times_s[-1] + pause_s)

    def _count(self, indexes: set[int], from_s: float, until_s: float) -> None:
        self.refused = {min(self.refused | indexes), max(self.refused | indexes)}
        if from_s > self.refused_s[1]:
            self.refused_s = from_s, until_s
        elif until_s >= self.refused_s[0]:
            self.refused_s = min(from_s, self.refused_s[0]), max(until_s, self.refused_s[1])

    def _run_with(self, scan: Queued, index: int, at_s: float) -> range:
        """Two acquisitions differ in every frame, so only an unbroken run counts. It may come in small batches."""
        if len(self.retaken) == _MOST_REFUSED:
            del self.retaken[next(iter(self.retaken))]
        self.retaken[index] = max(at_s, self.retaken.get(index, at_s))
        apart_s = hold_s(scan.declared) + REFUSED_RUN / scan.declared.fps

        def end(at: int, step: int) -> int:
            while abs(self.retaken.get(at + step, math.inf) - self.retaken[at]) < apart_s:
                if abs((at := at + step) - index) == REFUSED_RUN:
                    break
            return at

        return range(end(index, -1), end(index, 1) + 1)


class Joins:
    def __init__(
        self, catalog: Catalog, fleet: Fleet, audits: Audits, clocks: Clocks, unix_s: Callable[[], float]
    ) -> None:
        self._catalog, self._fleet, self._clocks, self._unix_s = catalog, fleet, clocks, unix_s
        self._audits = audits
        self._latest: MutableMapping[Queued, _Join] = WeakKeyDictionary()

    def sender_joined(self, scan: Stored, is_share: bool = False) -> None:
        """The shell has looked for unseen frames. A sender of one share cannot vouch for those that are saved."""
        if (
            isinstance(scan, Queued)
            and scan.unsaved
            and not scan.header.ended
            and (scan.saved_projections or not is_share)
        ):
            self._judge(scan, is_last_chance=True)
            self._latest[scan] = _Join(scan.saved_projections, self._unix_s())
            self._record(scan, scan.saved_projections, scan.failures.verdict == MIXED)

    def frame_refused(self, conflict: Conflict) -> None:
        """It may be told late, out of order and more than once."""
        scan = self._catalog.in_memory(conflict.scan_id)
        ago_s = self._clocks.since(conflict.at, now_s := self._unix_s())
        at_s = min(conflict.unix_s or now_s, now_s) if ago_s is None else now_s - ago_s
        if isinstance(scan, Queued) and (join := self._join_of(scan)) and at_s >= join.at_s:
            join.note(scan, conflict, at_s)
            self._judge(scan)

    def found_mixed(self, scan: Stored) -> None:
        """That verdict was lost with the ledger, or is that of the series which it follows."""
        if isinstance(scan, Queued) and not scan.header.ended:
            scan.failures.verdict = MIXED
            self._record(scan, 0, True)

    def is_mixed(self, scan: Stored) -> bool:
        """A running scan's suspicion may still pass."""
        is_suspect = bool(scan.header.joined and scan.header.joined[1])
        is_judged = isinstance(scan, Queued) and scan.failures.verdict == MIXED
        return is_judged or (is_suspect and scan.header.phase == "stalled")

    def is_last_look_due(self, scan: Scan) -> bool:
        """Before its first slice, the shell must read the refusals that no store has reported."""
        return not scan.final_slices and bool(self._adding(scan.queued)) and not self.holds_back(scan)

    def time_passed(self) -> None:
        for scan in self._catalog.active():
            self._judge(scan)

    def holds_back(self, scan: Scan) -> bool:
        """Whether its slices must not be published yet. A series is taken in order, so its volumes need no wait."""
        self._judge(whole := scan.queued)
        if not (join := self._adding(whole)):
            return not whole.header.ended and whole.failures.verdict == MIXED
        wait_s = hold_s(scan.settings)
        if self._unix_s() - join.run_grew_s < wait_s:  # A slow sender's run must have the time to get long.
            wait_s *= REFUSED_RUN
        is_recent = self._fleet.now_s - scan.silent_since_s < wait_s
        return whole.failures.verdict == MIXED or (scan is whole and (join.is_suspect or is_recent))

    def _join_of(self, scan: Queued) -> _Join | None:
        """A doubt from before it was loaded stands."""
        if not scan.header.joined or scan.header.ended or self._catalog.in_memory(scan.id) is not scan:
            return None
        if scan not in self._latest:
            projections, was_suspect = scan.header.joined
            self._latest[scan] = _Join(projections)
            if was_suspect:
                scan.failures.verdict = MIXED
        return self._latest[scan]

    def _adding(self, scan: Queued) -> _Join | None:
        """Its join, if projections have come since, and it is not too late."""
        join = None if isinstance(scan, Scan) and scan.final_slices else self._join_of(scan)
        return join if join and scan.saved_projections > join.projections else None

    def _judge(self, scan: Queued, is_last_chance: bool = False) -> None:
        """If frames go on long after a single refusal, its sender has given up, and they are the earlier sender's."""
        if not (join := self._adding(scan)):
            return
        near_s, is_repeated, now_s = hold_s(scan.declared), len(join.refused) > 1, self._unix_s()
        added_ago_s = [self._fleet.now_s - scan.silent_since_s]
        if isinstance(scan, Scan) and join.refused:  # Its last frame may have been heard of late.
            added_ago_s += scan.last_frame.ago_s(self._clocks, now_s)
        from_s, until_s = join.refused_s
        is_near = any(from_s - near_s < now_s - ago_s < until_s + near_s for ago_s in added_ago_s)
        join.is_suspect = is_near and (is_repeated or isinstance(scan, Scan))
        if join.is_suspect and (is_repeated or is_last_chance or self._fleet.now_s - scan.silent_since_s >= near_s):
            self._stop(scan)
        self._record(scan, join.projections, join.is_suspect or scan.failures.verdict == MIXED)

    def _stop(self, scan: Queued) -> None:
        """With the re-runs that are following it. A later one is made, and carries a warning."""
        if scan.failures.verdict != MIXED:
            scan.failures.verdict = MIXED
            self._audits.add(scan.id)  # That tells the stores.
            for rerun in self._catalog.users_of(scan):
                if isinstance(rerun, Series) and rerun.source is scan and not rerun.does_without:
                    self.found_mixed(rerun)

    def _record(self, scan: Queued, projections: int, is_suspect: bool) -> None:
        """With the reason, since one that stalls or is cancelled never fails, and no later leader judges it."""
        reason = MIXED if scan.failures.verdict == MIXED else scan.header.reason
        if (scan.header.joined, scan.header.reason) != ((projections, is_suspect), reason):
            self._catalog.change_header(scan, joined=(projections, is_suspect), reason=reason)
