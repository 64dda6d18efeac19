"""Timing each scan's tail, from its last frame being saved until a leader knows that its last slice is in the ledger.

The start is in the ledger with the frames, on clocks that the next leader can read too. The write that completes a
scan leaves its tail open, and the next one closes it. If the leader dies between them, it runs until the takeover.
"""

import logging
import math
from collections import Counter
from collections.abc import Callable

from msgspec.structs import replace

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import STORE_LOST_S, Fleet
from slicefarm.coordinator.core.health.logbook import Logbook
from slicefarm.coordinator.core.notes import Notes
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.stored import Stored
from slicefarm.model.clocks import Clocks, Moment

_QUIET_S, _SKEW_S = 1.0, 60.0


class Tails:
    def __init__(
        self,
        catalog: Catalog,
        fleet: Fleet,
        clocks: Clocks,
        logbook: Logbook,
        notes: Notes,
        counters: Counter[str],
        now_s: Callable[[], float],
    ) -> None:
        self._catalog, self._clocks, self._logbook, self._notes = catalog, clocks, logbook, notes
        self._fleet, self._counters, self._now_s = fleet, counters, now_s
        counters.update(completed_scans=0, missed_deadlines=0)
        self.ending: set[Queued] = set()
        """They are complete, but their tails are still open."""
        self._ended_s: dict[Queued, float] = {}
        self._unrecorded_s: dict[Series, float] = {}
        """When each got its last volume, unless the ledger has that."""
        self._took_over_s = -math.inf
        self._inherited: list[Queued] = []
        self.count, self.sum_s = 0, 0.0
        """Of the tails that are known."""

    def took_over(self) -> None:
        self._took_over_s, active = self._now_s(), self._catalog.active()
        self._inherited = [scan for scan in active if not scan.unsaved]
        for loaded in {each for scan in active for each in (scan, *scan.sources)}:
            self.scan_loaded(loaded)

    def scan_loaded(self, scan: Stored) -> None:
        scan.last_frame.heard_at = scan.last_frame.heard_at or self._clocks.own_at(self._now_s())
        is_open = scan.header.phase == "complete" and scan.header.tail_from is not None
        if is_open and isinstance(scan, Queued) and scan not in self.ending:
            self.ending.add(scan)
            self._ended_s[scan] = self._took_over_s

    def about_to_accept(self, scan: Queued) -> None:
        scan.last_frame.heard_at = now = self._clocks.at(self._now_s())
        scan.last_frame.not_before(now)
        if not scan.unsaved:
            scan.header = replace(scan.header, tail_from=now)

    def awaits_its_source(self, rerun: Queued) -> None:
        """The series that it follows has lacked frames for it until now, so its tail has not begun before."""
        rerun.last_frame.heard_at = now = self._clocks.at(self._now_s())
        rerun.last_frame.not_before(now)

    def volume_ended(self, series: Series) -> None:
        """It may turn out to be the last, when the series is finished."""
        self._unrecorded_s[series] = now_s = self._now_s()
        series.course.final_at = series.course.volumes.done, self._clocks.at(now_s)

    def _last_volume_s(self, series: Series) -> float:
        """If that is not known, it was before the takeover."""
        done, moment = series.course.final_at or (0, {})
        ago_s = self._clocks.since(moment, self._now_s()) if done == series.course.volumes.done else None
        return self._took_over_s if ago_s is None else self._now_s() - ago_s

    def about_to_complete(self, scan: Queued) -> None:
        ended_s = self._now_s()
        if isinstance(scan, Series) and self._unrecorded_s.pop(scan, None) != ended_s:
            self._ended_s[scan] = ended_s = self._last_volume_s(scan)
        least_s = 0 if self._ended_s.get(scan) == self._took_over_s else scan.last_frame.ago_s(self._clocks, ended_s)[0]
        scan.header = replace(scan.header, tail_from=self._start(scan) or {}, least_tail_s=round(least_s, 2))

    def time_passed(self) -> None:
        """Tails of earlier terms are put on today's clocks, so they outlast one machine's reboot after another."""
        for series in [each for each, at_s in self._unrecorded_s.items() if self._now_s() - at_s > _QUIET_S]:
            del self._unrecorded_s[series]
            self._catalog.record_course(series)
        while self._inherited and self._has_heard_the_stores:
            if not (scan := self._inherited.pop()).header.ended:
                self._catalog.change_header(scan, tail_from=self._start(scan))

    def overdue_scans(self) -> list[str]:
        """Those that are surely past their deadlines, and still run."""
        return [scan.name for scan in self._catalog.open.values() if self.so_far_s(scan) > scan.declared.deadline_s]

    def so_far_s(self, scan: Queued) -> float:
        return 0 if scan.unsaved else scan.last_frame.ago_s(self._clocks, self._now_s())[0]

    def waited_s(self, scan: Queued) -> float:
        """Of its deadline, or of its oldest volume's."""
        if not isinstance(scan, Series):
            return self.so_far_s(scan)
        waits_s = [self._fleet.now_s - volume.silent_since_s for volume in scan.open.values() if not volume.unsaved]
        return max([0 if (scan.source or scan).unsaved else self.so_far_s(scan), *waits_s])

    def endings_settled(self, scans: set[Queued]) -> None:
        """They were among `ending` before the writes that have now landed were taken."""
        for scan in scans & self.ending:
            ended_s = self._ended_s.setdefault(scan, self._now_s())
            if scan.last_frame.is_timed(self._clocks) or self._has_heard_the_stores:
                self.ending.remove(scan)
                del self._ended_s[scan]
                least_s, most_s = scan.last_frame.ago_s(self._clocks, ended_s)
                if most_s == math.inf:
                    most_s = self._by_wall_clocks_s(scan, ended_s)
                if ended_s == self._took_over_s:  # The last leader may have given its slices to a reader.
                    least_s = scan.header.least_tail_s or 0
                self._close(scan, least_s, max(least_s, most_s))

    def _by_wall_clocks_s(self, scan: Queued, ended_s: float) -> float:
        """The stores that can read its start may just be out of reach, and a status cannot wait for them."""
        began_s, accepted_s = scan.last_frame.unix_s, scan.header.accepted_at or 0
        if began_s < accepted_s - _SKEW_S or all(store.hears_us for store in self._fleet.stores.values()):
            return math.inf
        return ended_s - began_s

    @property
    def _has_heard_the_stores(self) -> bool:
        return self._now_s() - self._took_over_s > STORE_LOST_S

    def _start(self, scan: Queued) -> Moment | None:
        least_s, most_s = scan.last_frame.ago_s(self._clocks, self._now_s())
        return self._clocks.at(self._now_s() - most_s) if least_s == most_s else scan.header.tail_from

    def _close(self, scan: Queued, least_s: float, most_s: float) -> None:
        self._counters["completed_scans"] += 1
        tail_s = round(most_s, 2) if most_s < math.inf else None
        if tail_s is not None:
            self.count, self.sum_s = self.count + 1, self.sum_s + tail_s
        least_s = round(least_s, 2)  # Any manifest that it has by now lacks the tail, and needs a new label.
        self._catalog.change_header(scan, tail_s=tail_s, tail_from=None, least_tail_s=least_s, is_labelled=False)
        if least_s > scan.declared.deadline_s:
            self._counters["missed_deadlines"] += 1
            text = f"Scan {scan.name!r} missed its {scan.declared.deadline_s:g} s deadline, with a tail of "
            text += f"at least {least_s:g} s." if tail_s is None else f"{tail_s:g} s."
            self._notes.add("deadline_missed", text, logging.WARNING, scan=scan.name, tail_s=tail_s)
            self._logbook.add("missed_deadline", scan.name)
        text = f"Scan {scan.name!r} is complete."
        self._notes.add("scan_complete", text, scan=scan.name, tail_s=tail_s, token=scan.header.token)
