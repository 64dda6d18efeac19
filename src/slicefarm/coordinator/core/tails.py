"""Timing each scan's tail, from its last frame being saved until its last slice is in the ledger.

Both ends are read from one leader's monotonic clock, since no two machines' clocks need agree. So a tail that spans a
takeover is unknown, and so is one whose leader dies before it has saved the figure.
"""

import logging
import math
from collections import Counter
from collections.abc import Callable

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.health.logbook import Logbook
from slicefarm.coordinator.core.measuring.archive import ArchiveSpeed
from slicefarm.coordinator.core.notes import Notes
from slicefarm.coordinator.core.scan import Scan

_MOST_DOUBT_S = 1.0
"""If a store dies before it reports the last frame, only two looks at the ledger bound the time of its saving."""
_REPORT_WITHIN_S = 2.0
"""After a pause of the leader, a small scan can end before its last frame is reported. Its status waits for that."""


class Tails:
    def __init__(
        self,
        catalog: Catalog,
        archive: ArchiveSpeed,
        logbook: Logbook,
        notes: Notes,
        counters: Counter[str],
        clock: Callable[[], float],
    ) -> None:
        self._catalog, self._logbook, self._notes, self._counters, self._clock = (
            catalog,
            logbook,
            notes,
            counters,
            clock,
        )
        self._archive = archive
        counters.update(completed_scans=0, missed_deadlines=0)
        self.ending: set[Scan] = set()
        """They are complete, but their tails run on until that is in the ledger."""
        self._ended_s: dict[Scan, float] = {}
        self.count, self.sum_s = 0, 0.0
        """Of the tails that are known."""

    def scan_taken_on(self, scan: Scan) -> None:
        """It has been accepted, or has come into memory."""
        scan.archive_was_untimed = scan.reads_archive and self._archive.rate == math.inf

    def overdue_scans(self) -> list[str]:
        """Those that are surely past their deadlines, and still run."""
        saved = (scan for scan in self._catalog.open.values() if not scan.unsaved and self._is_bound(scan))
        return [scan.name for scan in saved if self._clock() - scan.last_frame.latest_s > scan.settings.deadline_s]

    def endings_settled(self, scans: set[Scan]) -> None:
        """They were among `ending` before the writes that have now landed were taken."""
        for scan in scans & self.ending:
            ended_s, last = self._ended_s.setdefault(scan, self._clock()), scan.last_frame
            if _is_timed(scan) or not last.awaits_a_report or self._clock() - last.latest_s > _REPORT_WITHIN_S:
                self.ending.remove(scan)
                del self._ended_s[scan]
                self._close(scan, round(max(0, ended_s - last.latest_s), 2))

    def _is_bound(self, scan: Scan) -> bool:
        """By its deadline. It is not if an archive of unknown speed has since kept workers waiting."""
        return not (scan.archive_was_untimed and self._archive.rate < math.inf)

    def _close(self, scan: Scan, least_s: float) -> None:
        self._counters["completed_scans"] += 1
        tail_s, is_late = least_s if _is_timed(scan) else None, least_s > scan.settings.deadline_s
        if tail_s is not None:
            self.count, self.sum_s = self.count + 1, self.sum_s + tail_s
        self._catalog.change_header(scan, tail_s=tail_s, surely_late=is_late)
        if is_late and self._is_bound(scan):
            self._counters["missed_deadlines"] += 1
            text = f"Scan {scan.name!r} missed its {scan.settings.deadline_s:g} s deadline, with a tail of "
            text += f"at least {least_s:g} s." if tail_s is None else f"{tail_s:g} s."
            self._notes.add("deadline_missed", text, logging.WARNING, scan=scan.name, tail_s=tail_s)
            self._logbook.add("missed_deadline", scan.name)
        self._notes.add("scan_complete", f"Scan {scan.name!r} is complete.", scan=scan.name, tail_s=tail_s)


def _is_timed(scan: Scan) -> bool:
    return scan.last_frame.latest_s - scan.last_frame.earliest_s <= _MOST_DOUBT_S
