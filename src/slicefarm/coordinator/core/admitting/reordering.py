"""A new place in the queue for a scan whose detector did not do as it declared, so that the forecasts hold again."""

from collections.abc import Sequence

from slicefarm.coordinator.core.admitting.outlook import Outlook
from slicefarm.coordinator.core.scan import Scan

_DELAY_S = 2.0


class Reordering:
    """Its methods return the new queue."""

    def __init__(self, queue: list[Scan], outlooks: Sequence[Outlook], now_s: float) -> None:
        self._queue, self._outlooks, self._now_s = queue, outlooks, now_s

    def after_resuming(self, scan: Scan) -> list[Scan]:
        """It is at the back. It passes as few later scans as its deadline needs, if they all still meet theirs."""
        others = [other for other in self._queue if other is not scan]
        earlier = [place for place, other in enumerate(others) if other.header.number < scan.header.number]
        for place in range(self._queue.index(scan), max(earlier, default=-1), -1):
            if self._late_s([*others[:place], scan], first=place)[scan] <= 0:
                moved = [*others[:place], scan, *others[place:]]
                passed = self._late_s(moved[: self._queue.index(scan) + 1], first=place)
                return moved if max(passed.values()) <= 0 else self._queue
        return self._queue

    def after_outrunning(self, scan: Scan) -> list[Scan]:
        """Later scans counted on its declared rate. It lets pass those that it makes late, or if it can, delays."""
        others, place = [other for other in self._queue if other is not scan], self._queue.index(scan)
        trusting = [b for b in others[place:] if b.arrival.began_s < scan.arrival.outran_s and not b.arrival.outruns]
        if not trusting:
            return self._queue
        late_s, without_s = self._late_s(self._queue, place), self._late_s(others, place)
        delayed = [other for other in trusting if late_s[other] > without_s[other] + _DELAY_S]

        def behind(passing: list[Scan]) -> list[Scan]:
            after = others.index(passing[-1]) + 1 if passing else place
            return [*others[:after], scan, *others[after:]]

        if self._late_s(moved := behind(delayed), place)[scan] <= 0:
            return moved
        return behind([other for other in delayed if late_s[other] > 0])

    def _late_s(self, queue: list[Scan], first: int) -> dict[Scan, float]:
        """Of each from this place on, with the worse kind of bad luck."""
        forecasts = [(outlook.usable, outlook.forecasts(queue)) for outlook in self._outlooks]
        return {
            scan: max(each[place + 1].tail_s - usable * scan.settings.deadline_s for usable, each in forecasts)
            + (0 if scan.unsaved else self._now_s - scan.last_frame_s)
            for place, scan in enumerate(queue[first:], first)
        }
