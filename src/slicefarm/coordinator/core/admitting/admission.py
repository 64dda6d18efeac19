"""Whether one more scan can be stored and meet its deadline, at the place that the queue has for it.

Once several groups use the cluster, a scan must also leave room for the others: see `_check_shares`.
"""

import functools
import math
from collections.abc import Mapping, Set
from weakref import WeakKeyDictionary

from slicefarm.blobs.format import HUGE_BYTES
from slicefarm.coordinator.core.admitting.advice import Advice, advice_for, remedies
from slicefarm.coordinator.core.admitting.forecast import Demand
from slicefarm.coordinator.core.admitting.light import Light
from slicefarm.coordinator.core.admitting.outlook import LUCKS, Holdings, Luck, Outlook, Shortage
from slicefarm.coordinator.core.admitting.queueing import Place, Queueing, among_all
from slicefarm.coordinator.core.admitting.reservations import Reserved
from slicefarm.coordinator.core.costs import AT_RISK, DELAY_S, USABLE, task_bytes
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.measuring.leader import FULL
from slicefarm.coordinator.core.measuring.probes import Probes
from slicefarm.coordinator.core.measuring.records import MOST_PER_S
from slicefarm.coordinator.core.notes import Notes
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.series.series import new_scan
from slicefarm.coordinator.core.tails import Tails
from slicefarm.engine import check_geometry
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.messages.workers import WorkerReport
from slicefarm.model.recipe import detector_of
from slicefarm.model.scan import MAX_DEADLINE_S, USUAL_DEADLINE_S, ScanSettings, group_of

MAX_ACTIVE_SCANS = 200
MAX_STALLED_SCANS = 1000
"""Of one group. Their settings and records stay in the ledger."""
_REFUSALS_KEPT = 200
_WAITING_S = 120.0
"""A group counts as waiting for this long after it was refused for lack of room."""
_IN_WORDS = {"disk": "disk speed", "ledger": "ledger speed"}
_HOLDING_UP = "would keep frames waiting too long for lack of"
_KEPT_S_A_SCAN, _KEPT_S_A_WORKER = 0.02, 0.001
"""Outlooks are reused for longer the more they cost, so that forecasting takes a small share of the leader's time."""
_PROBE_WAIT_S = 5
_LEEWAY = 0.1
"""Of a deadline. A long job that has lost some seconds is not behind, and keeps no live scan waiting."""
_FILLS_A_WORKER = 0.5
_LARGE_BLOBS_AT_ONCE = 16


class Admission:
    def __init__(self, config: ClusterConfig, fleet: Fleet, probes: Probes, tails: Tails, notes: Notes) -> None:
        self._config, self._fleet, self._probes, self._tails, self._notes = config, fleet, probes, tails, notes
        self.waiting: dict[str, float] = {}
        """Until when each refused scan counts as waiting, by its name, the latest last."""
        self._unused_until_s: dict[str, float] = {}
        """By group. It has lately given up a scan that held a place and sent nothing."""
        self._outlooks: dict[tuple[str, Luck | None], Outlook] = {}
        self._outlooks_at_s, self._holdings = -math.inf, Holdings(fleet)
        self._light = Light(fleet, self._worst_demand)
        self._forecast_s = WeakKeyDictionary[Queued, float]()
        """The longest tail that was forecast for each scan that this leader has accepted."""

    def admit(
        self,
        scan: Queued,
        earlier: list[Queued],
        reserved: Reserved,
        stored_bytes: Mapping[str, float],
        stalled: int,
        dry_run: bool,
    ) -> Place:
        """Returns its place among the earlier scans, or raises a 429 that names what is short.

        `stored_bytes` is by group, reservations included. `stalled` counts the stalled scans of its group.
        """
        refused = {} if dry_run else self.waiting
        refused.pop(scan.name, None)
        check_geometry(detector_of(scan.volume_settings, scan.origin))
        busy = self._fleet.meters.leader.busy(len(earlier))
        try:
            if busy > FULL:  # It has no time for forecasts either, so it gives no advice.
                detail = "The leading coordinator is too busy with the scans already accepted."
                raise _refusal("ledger", detail, (busy, FULL, "cores"))
            if stalled >= MAX_STALLED_SCANS and not scan.origin:
                detail = (
                    f"Group {scan.group!r} has {stalled} stalled scans. Cancel or delete those that were abandoned."
                )
                raise _refusal("scans", detail, (stalled + 1, MAX_STALLED_SCANS, "scans"), idle=False)
            return self._check(scan, earlier, reserved, stored_bytes)
        except Problem as problem:
            if problem.status == 429 and busy <= FULL and (advice := self._advice(scan, earlier, reserved)):
                problem = Problem(429, problem.code, f"{problem.detail} {advice.text}", problem.extra | advice.fields)
            if problem.extra.get("waiting_may_help") and problem.extra["resource"] != "share":
                refused[scan.name] = self._fleet.now_s + _WAITING_S
            if len(refused) > _REFUSALS_KEPT:
                del refused[next(iter(refused))]
            raise problem from None

    def has_a_place(self, resumed: Queued, running: list[Queued], groups: Set[str]) -> bool:
        """By the limits on the number of scans. `groups` are those that have any."""
        rivals, most = _rivals(resumed, running), self._places_a_group if groups - {resumed.group} else math.inf
        return len(rivals) < MAX_ACTIVE_SCANS and sum(other.group == resumed.group for other in rivals) < most

    def expected_tail_s(self, scan: Queued, place: Place) -> float | None:
        with self._notes.surviving("forecasting"):
            ahead, _ = self._light.felt_by(scan, place.ahead)
            return round(self._outlook(scan, place.ahead, "lost_now").tail_s([*ahead, scan]), 1)
        return None

    def time_left_s(self, scan: Queued, queue: list[Queued]) -> float | None:
        """As admission reckons it, so on the long side."""
        finish_s = math.inf
        with self._notes.surviving("forecasting"):
            if scan in queue and self.workers_for(scan):
                scans, unseen_s = self._light.felt_by(scan, queue)
                outlook = self._outlook(scan, queue, "lost_now")
                finish_s = outlook.forecasts(scans[: scans.index(scan) + 1])[-1].finish_s
                finish_s += self._outlooks_at_s + unseen_s
        return round(max(0, finish_s - self._fleet.now_s), 1) if finish_s < math.inf else None

    def place_went_unused(self, group: str) -> None:
        now_s, known = self._fleet.now_s, self._unused_until_s
        self._unused_until_s = {it: until_s for it, until_s in known.items() if until_s > now_s}
        self._unused_until_s[group] = now_s + _WAITING_S

    def forget_outlooks(self) -> None:
        self._outlooks_at_s = -math.inf

    def place_of(self, scan: Queued, queue: list[Queued]) -> Place:
        """For one that some worker can run."""
        outlook, (felt, unseen_s) = functools.partial(self._outlook, scan, queue), self._light.felt_by(scan, queue)
        is_behind = functools.partial(self._is_behind, outlook(None))
        place = Queueing(scan, felt, outlook, self._fleet, self._tails.waited_s, is_behind, unseen_s).place()
        return place if felt is queue else among_all(scan, place, queue)

    def workers_for(self, scan: Queued) -> list[WorkerReport]:
        return [w.report for w in self._fleet.workers_counted_on() if w.report.runs(scan.header.engine)]

    def _outlook(self, scan: Queued, queue: list[Queued], luck: Luck | None) -> Outlook:
        """For a scan that some worker can run."""
        fleet, key = self._fleet, (scan.header.engine, luck)
        if fleet.now_s - self._outlooks_at_s > _KEPT_S_A_SCAN * len(queue) + _KEPT_S_A_WORKER * len(fleet.workers):
            self._outlooks, self._outlooks_at_s, self._holdings = {}, fleet.now_s, Holdings(fleet)
        if key not in self._outlooks:
            self._outlooks[key] = Outlook(fleet, self._config, self.workers_for(scan), queue, self._holdings, luck)
        return self._outlooks[key]

    def _worst_demand(self, scan: Queued) -> Demand | None:
        if not (workers := self.workers_for(scan)):
            return None
        return Outlook(self._fleet, self._config, workers, [], self._holdings, "bad_data").demand(scan)

    def _is_behind(self, likely: Outlook, scans: list[Queued], least_s: float = 0) -> bool:
        """Whether the last one's tail will be longer than its forecast, by more than later scans may have cost it.

        Stated capacities stand, whatever happens. An earlier leader may have forecast all that a deadline allows.
        """
        if self._config.capacities or not (scan := scans[-1]).has_deadline:
            return False
        forecast_s = self._forecast_s.get(scan, USABLE * scan.declared.deadline_s)
        forecast_s += max(DELAY_S, _LEEWAY * scan.declared.deadline_s)
        return self._tails.waited_s(scan) + likely.tail_s(scans) > max(least_s, forecast_s)

    def _check_those_behind(self, scan: Queued, queue: list[Queued], likely: Outlook) -> None:
        """The stores' CPU and the leader serve all scans alike, so no place in the queue keeps an earlier one safe."""
        meters = self._fleet.meters
        if not ((at_stores := meters.stores_are_busy and scan.unsaved) or meters.leader.busy(len(queue)) > FULL / 2):
            return
        for at, other in enumerate(queue):
            if self._is_behind(likely, scans := queue[: at + 1], at_risk_s := AT_RISK * other.declared.deadline_s):
                detail = "An accepted scan is behind its forecast, and this one would hold it up further."
                tail_s = self._tails.waited_s(other) + likely.tail_s(scans)
                raise _refusal("stores" if at_stores else "ledger", detail, (tail_s, at_risk_s, "s"))

    def _all_outlooks(self, scan: Queued, queue: list[Queued]) -> list[Outlook]:
        return [self._outlook(scan, queue, luck) for luck in LUCKS]

    def _check(self, scan: Queued, queue: list[Queued], reserved: Reserved, stored_bytes: Mapping[str, float]) -> Place:
        if not (workers := self.workers_for(scan)):
            raise no_workers()
        if (running := len(_rivals(scan, queue))) >= MAX_ACTIVE_SCANS:
            raise _refusal("scans", f"{running} scans are running already.", (running + 1, MAX_ACTIVE_SCANS, "scans"))
        spare_bytes = self._check_room(scan, reserved, sum(stored_bytes.values()))
        with self._notes.surviving("forecasting"):
            outlooks = self._all_outlooks(scan, queue)
            place = self.place_of(scan, queue)
            felt, unseen_s = self._light.felt_by(scan, queue)
            scans = [*filter(set(felt).__contains__, place.ahead), scan]
            if place.is_late:
                raise self._too_late(scans, outlooks, unseen_s)
            self._check_those_behind(scan, felt, self._outlook(scan, queue, None))
            self._check_archive(scans, outlooks[0])
            self._forecast_s[scan] = max(outlook.tail_s(scans) for outlook in outlooks) + unseen_s
            if self._config.group_share < 1:
                self._check_shares(scan, queue, scans[:-1], outlooks[0], stored_bytes, spare_bytes)
            if scan.unsaved and outlooks[0].demand(scan).sums * len(workers) > _FILLS_A_WORKER:
                self.forget_outlooks()  # The next scan must see whose memory this one takes.
            return place
        raise unavailable("No forecast can be made, for an error in slicefarm. See the leader's log, and report it.")

    @property
    def _places_a_group(self) -> int:
        return max(1, int(self._config.group_share * MAX_ACTIVE_SCANS))

    def _advice(self, scan: Queued, queue: list[Queued], reserved: Reserved) -> Advice | None:
        def fits(settings: ScanSettings) -> bool:
            """Whether it would have the room and the time, at the back of the queue."""
            other = new_scan(scan.name, scan.header, settings, scan.origin)
            other.source = scan.source
            try:
                self._check_room(other, reserved)
            except Problem:
                return False
            felt, unseen_s = self._light.felt_by(other, queue)
            return all(outlook.late_s([*felt, other], unseen_s) <= 0 for outlook in self._all_outlooks(scan, queue))

        with self._notes.surviving("forecasting"):
            return advice_for(scan.declared, bool(scan.origin), fits) if self.workers_for(scan) else None
        return None

    def _too_late(self, scans: list[Queued], outlooks: list[Outlook], unseen_s: float) -> Problem:
        scan = scans[-1]
        missing = f"would miss its {scan.declared.deadline_s:g} s deadline for lack of"
        if not (outlook := next((outlook for outlook in outlooks if outlook.late_s([scan]) > 0), None)):
            outlook = next(outlook for outlook in outlooks if outlook.late_s(scans, unseen_s) > 0)
            resource, short = outlook.scarcest(scans)
            missing = _HOLDING_UP if outlook.holds_up_frames(scans) else missing
            detail = f"Behind the scans already accepted, this one {missing} {_IN_WORDS.get(resource, resource)}."
            return _refusal(resource, detail, short, wait_s=min(outlook.late_s(scans, unseen_s), 30))
        resource, short = outlook.scarcest([scan])
        detail = f"Even alone, this scan {missing} {_IN_WORDS.get(resource, resource)}."
        if resource == "compute" and scan.unsaved and not scan.header.is_series:
            detail += f" {remedies(scan, 'add machines')} The deadline must allow for all its computing, since a frame"
            detail += " that comes last would hold that up."
        else:
            detail += f" {remedies(scan, 'add machines', slower=True)}"
        if resource == "ledger" and self._fleet.meters.records.gauge.rate < MOST_PER_S:
            detail += " The ledger has lately been slow, and is trusted with more as time passes."
            return _refusal(resource, detail, short, wait_s=30, measuring=True)
        if resource == "ledger" and (share := self._fleet.meters.leader.core_share) < FULL:
            detail += f" The leading coordinator gets only {share:.0%} of a core, since other programs use the rest."
            return _refusal(resource, detail, short, wait_s=30, measuring=True)
        if all(each.may_fit_once_probed(scan) for each in outlooks) and self._probes.doubt(resource):
            detail += " That resource will be measured again as soon as the cluster is idle."
            return _refusal(resource, detail, short, wait_s=_PROBE_WAIT_S, measuring=True)
        return _refusal(resource, detail, short, idle=False)

    def _check_archive(self, scans: list[Queued], outlook: Outlook) -> None:
        """For the last one. The forecasts leave the archive out, since no other kind of scan waits for it."""
        if not (scan := scans[-1]).reads_archive or self._fleet.meters.archive.rate == math.inf:
            return
        if not self._fleet.meters.archive.rate:
            detail = "The archive gave no frame when it was timed, so it is away or too slow for any re-run."
            raise _refusal("disk", detail, (1, 0, "archives"), wait_s=10, measuring=True)
        needed_s = [outlook.archive_s(other) for other in scans if other.reads_archive]
        if sum(needed_s) > (allowed_s := outlook.usable * scan.declared.deadline_s):
            detail = f"The archive is too slow for this re-run's {scan.declared.deadline_s:g} s deadline."
            short, wait_s = (sum(needed_s), allowed_s, "s"), min(sum(needed_s) - allowed_s, 30)
            raise _refusal("disk", f"{detail} {remedies(scan)}", short, wait_s, idle=needed_s[-1] <= allowed_s)

    def _check_room(self, scan: Queued, reserved: Reserved, held_bytes: float = math.inf) -> float:
        """In memory and on disk. Returns the bytes that would be left on the stores."""
        most_mb = max(worker.memory_bytes for worker in self.workers_for(scan)) / 1e6
        if (row_mb := task_bytes(scan, 1) / 1e6) > most_mb:
            detail = f"No worker has the {row_mb:.0f} MB that one row needs."
            raise _refusal("memory", detail, (row_mb, most_mb, "MB"), idle=False)
        self._check_stores_memory(scan)
        return self._check_space(scan, reserved, held_bytes)

    def _check_stores_memory(self, scan: Queued) -> None:
        blob_bytes = max(scan.volume_settings.frame_bytes, 4 * scan.volume_settings.slice_columns**2)
        least_bytes = min((it.report.memory_bytes for it in self._fleet.tier_in_use() if it.report), default=math.inf)
        if blob_bytes > HUGE_BYTES and (needed_bytes := _LARGE_BLOBS_AT_ONCE * blob_bytes) > least_bytes:
            detail = f"Frames or slices this large need {_size(needed_bytes)} of memory on each store"
            short = needed_bytes / 1e6, least_bytes / 1e6, "MB"
            raise _refusal("memory", f"{detail}, and one has {_size(least_bytes)}.", short, idle=False)

    def _check_space(self, scan: Queued, reserved: Reserved, held_bytes: float) -> float:
        """Returns the bytes that would be left. Only the `held_bytes` of scans can come free, and not other files."""
        if (free_bytes := self._fleet.room_bytes(spare=True)) is None:
            raise _refusal("disk", "Two copies need stores on two machines, and fewer are running.", (2, 1, "machines"))
        if (needed_bytes := scan.unwritten_bytes + reserved.all_bytes) > free_bytes:
            detail = f"The stores have room for {_size(free_bytes)}, and {_size(needed_bytes)} are needed."
            short = needed_bytes / 1e9, free_bytes / 1e9, "GB"
            sizes = [store.report.total_bytes if store.report else 0 for store in self._fleet.stores.values()]
            are_all_counted = len(self._fleet.tier_in_use()) == len(sizes)
            most_bytes = min(sum(sizes) / 2, free_bytes + held_bytes if are_all_counted else math.inf)
            if all(sizes) and scan.unwritten_bytes > most_bytes:
                raise _refusal("disk", f"{detail} Even empty, they are too small. Add stores.", short, idle=False)
            if reserved.stalled_bytes:
                detail += f" Of that, {_size(reserved.stalled_bytes)} are kept for stalled scans until they end."
                detail += " Cancel those that were abandoned."
            raise _refusal("disk", f"{detail} {self._to_free_space()}, or add stores.", short, wait_s=30)
        return free_bytes - needed_bytes

    def _check_shares(
        self,
        scan: Queued,
        queue: list[Queued],
        ahead: list[Queued],
        outlook: Outlook,
        stored_bytes: Mapping[str, float],
        spare_bytes: float,
    ) -> None:
        """A group that is alone may use everything.

        No accepted scan is delayed, so one group's long queue would keep all others out, whatever its deadlines.
        It is held to the usual deadline; and while another group is waiting, to that on its share of the cluster.
        A single scan that takes longer must be one without a deadline, which lets others pass.
        """
        now_s, share, group = self._fleet.now_s, self._config.group_share, scan.group
        waiting = {group_of(name) for name, until_s in self.waiting.items() if until_s > now_s} - {group}
        if not waiting and not stored_bytes.keys() - {group}:
            return
        held_bytes, new_bytes = stored_bytes.get(group, 0), scan.unwritten_bytes
        allowed_bytes = share * (sum(stored_bytes.values()) + new_bytes + spare_bytes)
        if held_bytes and held_bytes + new_bytes > allowed_bytes:
            detail = f"Group {group!r} holds {_size(held_bytes)}, and its share is {_size(allowed_bytes)}."
            short = (held_bytes + new_bytes) / 1e9, allowed_bytes / 1e9, "GB"
            raise _refusal("share", f"{detail} {self._to_free_space()}.", short, wait_s=30)
        running = sum(other.group == group for other in _rivals(scan, queue))
        if running + 1 > (most := self._places_a_group):
            detail = f"Group {group!r} has {running} scans running, which is its share."
            raise _refusal("share", detail, (running + 1, most, "scans"))
        own = [other for other in ahead if other.group == group]
        is_held = own or (waiting and self._unused_until_s.get(group, 0) > now_s)
        if is_held and (tail_s := outlook.tail_s([*own, scan], share if waiting else 1)) > USUAL_DEADLINE_S:
            detail = f"Group {group!r} has its share of the cluster in use, and other groups need the rest."
            raise _refusal("share", f"{detail} Wait for its earlier scans.", (tail_s, USUAL_DEADLINE_S, "s"), wait_s=5)
        if scan.has_deadline and (tail_s := outlook.tail_s([scan])) > USUAL_DEADLINE_S:
            detail = f"Other groups use this cluster, and this scan would keep them out for {tail_s:.0f} s."
            advice = f"Give it a deadline_s of {MAX_DEADLINE_S:.0f}, so that theirs may go first."
            raise _refusal("share", f"{detail} {advice}", (tail_s, USUAL_DEADLINE_S, "s"), idle=False)

    def _to_free_space(self) -> str:
        archive = "`slicefarm archive`" if self._config.archive_dir else "after configuring an archive_dir"
        return f"Delete scans, or archive them ({archive})"


def _rivals(scan: Queued, queue: list[Queued]) -> list[Queued]:
    """Those that count towards the limits on the number of scans. Re-runs cannot keep a live scan out."""
    return [other for other in queue if (scan.origin or not other.origin) and not other.header.awaits_place]


def no_workers() -> Problem:
    return _refusal("compute", "No worker is running, or all are being drained.", (1, 0, "workers"))


def _refusal(
    resource: str, detail: str, short: Shortage, wait_s: float = 2, idle: bool = True, **more: bool
) -> Problem:
    """`idle` says whether the scan could be accepted once this cluster has nothing else to do."""
    extra = {"resource": resource, "retry_after_s": math.ceil(wait_s) if idle else 60, "waiting_may_help": idle, **more}
    needed, available = (float(f"{min(amount, 1e9):.4g}") for amount in short[:2])
    return Problem(429, "overloaded", detail, extra | {"needed": needed, "available": available, "unit": short[2]})


def _size(size_bytes: float) -> str:
    return f"{size_bytes / 1e9:,.0f} GB" if size_bytes >= 1e11 else f"{size_bytes / 1e9:.3g} GB"
