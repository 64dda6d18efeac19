"""A new place in the queue for a scan whose detector did not do as it declared, so that the forecasts hold again."""

from collections.abc import Sequence

from slicefarm.coordinator.core.admitting.outlook import Outlook
from slicefarm.coordinator.core.costs import DELAY_S
from slicefarm.coordinator.core.queued import Queued


class Reordering:
    """Of one scan. Its methods return the new queue."""

    def __init__(self, scan: Queued, queue: list[Queued], outlooks: Sequence[Outlook], now_s: float) -> None:
        self._scan, self._queue, self._outlooks, self._now_s = scan, queue, outlooks, now_s
        self._place, self._others = queue.index(scan), [other for other in queue if other is not scan]

    def after_resuming(self) -> list[Queued]:
        """It is behind the live scans, and lets pass the re-runs that it would make late.

        Otherwise it passes as few later scans as its deadline needs, if they all still meet theirs.
        """
        scan, others = self._scan, self._others
        if late := [other for other, late_s in self._delayed(others[self._place :]).items() if late_s > 0]:
            return self._behind(late)
        earlier = [
            place for place, other in enumerate(others[: self._place]) if other.header.number < scan.header.number
        ]
        for place in range(self._place, max(earlier, default=-1), -1):
            if self._late_s([*others[:place], scan], first=place)[scan] <= 0:
                moved = [*others[:place], scan, *others[place:]]
                passed = self._late_s(moved[: self._place + 1], first=place)
                return moved if max(passed.values()) <= 0 else self._queue
        return self._queue

    def after_outrunning(self) -> list[Queued]:
        """Later scans counted on its declared rate. It lets pass those that it makes late, or if it can, delays.

        Those that have gained about as much stay behind, or they would pass each other in turn. One that has only
        caught up may have been held up by the stores, so it gives way only to save a deadline, and keeps its own.
        """
        own, later = self._scan.arrival, self._others[self._place :]
        trusting = [b for b in later if b.arrival.began_s < own.outran_s and b.arrival.gained_s < own.gained_s / 2]
        delayed = self._delayed(trusting)
        late = [other for other, late_s in delayed.items() if late_s > 0]
        live = [other for other in delayed if other in late or not other.header.is_patient]
        kinder, plainer = (
            (self._behind(live), self._behind(late)) if own.is_ahead else (self._behind(late), self._queue)
        )
        up_to_it = kinder[: (place := kinder.index(self._scan)) + 1]
        return kinder if self._late_s(up_to_it, place)[self._scan] <= 0 else plainer

    def _delayed(self, later: list[Queued]) -> dict[Queued, float]:
        """Those of them that it delays, and how late they would be."""
        if not later:
            return {}
        late_s, without_s = self._late_s(self._queue, self._place), self._late_s(self._others, self._place)
        return {other: late_s[other] for other in later if late_s[other] > without_s[other] + DELAY_S}

    def _behind(self, passing: list[Queued]) -> list[Queued]:
        after = self._others.index(passing[-1]) + 1 if passing else self._place
        return [*self._others[:after], self._scan, *self._others[after:]]

    def _late_s(self, queue: list[Queued], first: int) -> dict[Queued, float]:
        """Of each from this place on, with the worst kind of bad luck."""
        forecasts = [(outlook.usable, outlook.forecasts(queue)) for outlook in self._outlooks]
        return {
            scan: max(each[place + 1].tail_s - usable * scan.declared.deadline_s for usable, each in forecasts)
            + (0 if scan.paced_by.unsaved else self._now_s - scan.silent_since_s)
            for place, scan in enumerate(queue[first:], first)
        }
