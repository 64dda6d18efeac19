"""Enforcing the forecasts, so that a deadline does not depend on their having foreseen everything.

Every scan was admitted to be in time behind those before it. If it no longer would be, something has taken more than
it was admitted for. The scan is then *rescued*: once its deadline is near, it goes first, with all that are due before
it. It passes any scan that is known to have overrun, and others only if they can spare the time. Those that are still
sending move up with it, unless some scan would then be late.
"""

import math
from collections.abc import Container, Mapping

from slicefarm.coordinator.core.admitting.forecast import Forecast
from slicefarm.coordinator.core.admitting.outlook import Outlook, is_wider_than_guessed
from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.costs import DELAY_S, USABLE
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.leases.staffing import Staffing
from slicefarm.coordinator.core.notes import Notes
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.tails import Tails
from slicefarm.model.config import ClusterConfig

_NEAR, _NEAR_S = 0.5, 4.0
"""A deadline is near once a scan that went first would have only this share of it to spare, or only so long."""
_EVERY_S, _S_A_SCAN, _S_A_WORKER = 0.3, 0.03, 0.001
"""Forecasts are made less often the more they cost."""


class Rescuing:
    def __init__(
        self, config: ClusterConfig, catalog: Catalog, fleet: Fleet, staffing: Staffing, tails: Tails, notes: Notes
    ) -> None:
        self._config, self._catalog, self._fleet = config, catalog, fleet
        self._staffing, self._tails, self._notes = staffing, tails, notes
        self._rescued: set[Queued] = set()
        self._next_s = 0.0

    def time_passed(self) -> None:
        """Sets each scan's `rescue`."""
        fleet = self._fleet
        if fleet.now_s < self._next_s:
            return
        queue, before, self._rescued = self._staffing.moving_scans(), self._rescued, set()
        self._next_s = fleet.now_s + _EVERY_S + _S_A_SCAN * len(queue) + _S_A_WORKER * len(fleet.workers)
        for scan in self._catalog.open.values():
            scan.rescue = math.inf
        record_overruns(queue, self._catalog)
        for engine in {scan.header.engine for scan in queue}:
            self._rescue([scan for scan in queue if scan.header.engine == engine], before)
        for scan in self._rescued - before:
            text = f"Scan {scan.name!r} would be late behind work that was not forecast, so it goes first."
            self._notes.add("scan_overtaken", text, scan=scan.name)

    def _rescue(self, queue: list[Queued], before: Container[Queued]) -> None:
        waited_s, overrun = {scan: self._waited_s(scan) for scan in queue}, _overrun(queue)
        for scan in queue:
            scan.has_overrun = scan in overrun
        needs = {it: (it in overrun, _left_s(it) + it.declared.deadline_s - waited_s[it]) for it in queue}
        by_need = sorted(queue, key=needs.__getitem__)
        workers = [it.report for it in self._fleet.workers_in_use() if it.report.runs(queue[0].header.engine)]
        if by_need == queue or not workers:
            return
        outlook = Outlook(self._fleet, self._config, workers, queue, luck=None)
        orders = queue, by_need, _with_senders_in_place(needs)
        queued, needed, kinder = (dict(zip(order, outlook.forecasts(order)[1:], strict=True)) for order in orders)
        behind_parts_s = _behind_parts_s(queued)

        def is_late(scan: Queued, tail_s: float) -> bool:
            return waited_s[scan] + tail_s > USABLE * scan.declared.deadline_s

        if not any(is_late(it, tail_s) for it, tail_s in _behind_parts_s(kinder).items() if it not in overrun):
            by_need, needed = list(kinder), kinder

        def needs_rescue(scan: Queued) -> bool:
            deadline_s = scan.declared.deadline_s
            is_near = deadline_s - waited_s[scan] - needed[scan].tail_s < max(_NEAR * deadline_s, _NEAR_S)
            if scan.reads_archive or (scan.unsaved and not (scan.arrival.flowing or scan.volumes_due)):
                return False
            if scan in before:
                return is_near or (isinstance(scan, Scan) and not scan.unsaved)
            return is_near and waited_s[scan] < deadline_s and is_late(scan, behind_parts_s[scan])

        rescued, rank, ranks = set(filter(needs_rescue, queue)), math.inf, dict[Queued, float]()
        for place, scan in reversed(list(enumerate(by_need))):
            ranks[scan] = rank = place if scan in rescued else rank
        least = 0.0
        for scan in queue:
            scan.rescue, tail_s = max(least, ranks[scan]), needed[scan].tail_s
            if scan not in overrun and is_late(scan, tail_s) and tail_s > queued[scan].tail_s + DELAY_S:
                least = scan.rescue  # So no later one passes it.
        self._rescued.update(scan for scan in rescued if scan.rescue < math.inf)

    def _waited_s(self, scan: Queued) -> float:
        """Of its deadline. Frames that came ahead of their rate bring that no nearer."""
        volumes = scan.open.values() if isinstance(scan, Series) else ()
        waits_s = [self._fleet.now_s - volume.silent_since_s for volume in volumes if not volume.unsaved]
        so_far_s = 0 if isinstance(scan, Series) and (scan.source or scan).unsaved else self._tails.so_far_s(scan)
        return max([so_far_s, *waits_s]) - scan.arrival.is_ahead * scan.arrival.gained_s


def _with_senders_in_place(needs: Mapping[Queued, tuple[bool, float]]) -> list[Queued]:
    """In the order of their needs, but one that is sending and has not overrun stays before all later ones."""
    kept, greatest = dict(needs), (True, math.inf)
    for scan, (has_overrun, due_s) in reversed(list(needs.items())):
        greatest = min(greatest, (has_overrun, due_s))
        if scan.unsaved and scan.arrival.flowing and not has_overrun:
            kept[scan] = greatest
    return sorted(needs, key=kept.__getitem__)


def _left_s(scan: Queued) -> float:
    """Until its last frame, or that of its next volume."""
    if not isinstance(scan, Series):
        return scan.arrival.left_s * bool(scan.unsaved)
    windowing, saved = scan.declared.windowing, (scan.source or scan).saved_projections
    lacking = windowing.projections_of(windowing.within(saved).count).stop - saved
    return 0 if scan.volumes_due else lacking / scan.declared.fps


def record_overruns(queue: list[Queued], catalog: Catalog) -> None:
    """In the headers. A series that a missing flat holds up counts already, since that may come while nobody leads.

    Once it has caught up, it is as was forecast.
    """
    for place, scan in enumerate(queue):
        is_held_up = isinstance(scan, Series) and scan.is_cold and not scan.paced_by.declared.flats_last
        if isinstance(scan, Series) and scan.volumes_due * scan.declared.windowing.stride < DELAY_S * scan.declared.fps:
            scan.freed_s = -math.inf
        lasting = _last_unaware(queue, place, max(scan.overran_s, scan.arrival.outran_s))
        scan.overran_for_good_after = max(scan.overran_for_good_after, lasting)
        number = max(scan.overran_for_good_after, _last_unaware(queue, place, math.inf if is_held_up else scan.freed_s))
        is_behind = is_held_up or scan.freed_s > -math.inf
        if (number := max(number, scan.header.overran_after * is_behind)) != scan.header.overran_after:
            catalog.change_header(scan, overran_after=number)


def _last_unaware(queue: list[Queued], place: int, at_s: float) -> int:
    """The number of the latest scan behind this place that was admitted by then."""
    later = queue[place + 1 :] if at_s > -math.inf else []
    return max((it.header.number for it in later if it.arrival.began_s < at_s or at_s == math.inf), default=0)


def _overrun(queue: list[Queued]) -> set[Queued]:
    """Those that have more work, or have it at another time, than when some later one was admitted."""
    overrun, first = set[Queued](), math.inf
    for scan in reversed(queue):
        if first <= scan.header.overran_after or (first < math.inf and is_wider_than_guessed(scan)):
            overrun.add(scan)
        first = min(first, scan.header.number)
    return overrun


def _behind_parts_s(forecasts: Mapping[Queued, Forecast]) -> dict[Queued, float]:
    """Their tails. No forecast has early parts, which may keep the link from later scans until their own has ended."""
    tails_s, free_s = dict[Queued, float](), 0.0
    for scan, forecast in forecasts.items():
        tails_s[scan] = max(forecast.tail_s, free_s - _left_s(scan))
        if isinstance(scan, Scan) and scan.unsaved and scan.parts.in_order:
            free_s = max(free_s, forecast.finish_s)
    return tails_s
