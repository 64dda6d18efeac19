"""Whether one more scan can be stored and meet its deadline, behind all that were accepted before it.

Once several groups use the cluster, a scan must also leave room for the others: see `_check_shares`.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, replace

from slicefarm.coordinator.core.admitting.forecast import (
    USABLE_DEADLINE,
    Capacity,
    Demand,
    finish_times_s,
    scarcest,
    tail_s,
)
from slicefarm.coordinator.core.admitting.outlook import capacity_of, demands_of, room_bytes
from slicefarm.coordinator.core.admitting.overtaking import scans_to_overtake
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.scan import Scan
from slicefarm.engine import check_geometry, sum_bytes
from slicefarm.model.api import Refusal
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem
from slicefarm.model.scan import BLOCK_ROWS, MAX_DEADLINE_S, USUAL_DEADLINE_S, group_of

MAX_ACTIVE_SCANS = 200
MAX_STALLED_SCANS = 1000
"""Of one group. Their settings and records stay in the ledger."""
_REFUSALS_KEPT = 200
_WAITING_S = 120.0
"""A group counts as waiting for this long after it was refused for lack of room."""
_FORECAST_KEPT_HOLDS = 4


@dataclass(frozen=True)
class _Refused:
    refusal: Refusal
    waits_until_s: float


class Admission:
    def __init__(self, config: ClusterConfig, fleet: Fleet) -> None:
        self._config, self._fleet = config, fleet
        self._refused: dict[str, _Refused] = {}
        """By name, the latest last."""
        self._finish_s: dict[str, float] = {}
        self._forecast_at_s = -math.inf

    @property
    def refusals(self) -> list[Refusal]:
        return [refused.refusal for refused in reversed(self._refused.values())]

    def admit(
        self, scan: Scan, earlier: list[Scan], stored_bytes: Mapping[str, float], unix_s: float, stalled: int
    ) -> list[Scan]:
        """Returns the earlier scans that must go behind this one, or raises a 429 that names what is short.

        `stored_bytes` is by group, reservations included. `stalled` counts the stalled scans of its group.
        """
        self._refused.pop(scan.name, None)
        try:
            check_geometry(scan.settings)
            if stalled >= MAX_STALLED_SCANS and not scan.origin:
                detail = (
                    f"Group {scan.group!r} has {stalled} stalled scans. Cancel or delete those that were abandoned."
                )
                raise _refusal("scans", detail, idle=False)
            overtaken = self._check(scan, earlier, stored_bytes)
        except Problem as problem:
            waiting = problem.extra.get("waiting_may_help", False) and problem.extra["resource"] != "share"
            refusal = Refusal(scan.name, unix_s, problem.detail)
            self._refused[scan.name] = _Refused(refusal, self._fleet.now_s + waiting * _WAITING_S)
            if len(self._refused) > _REFUSALS_KEPT:
                del self._refused[next(iter(self._refused))]
            raise
        self._forecast_at_s = -math.inf
        return overtaken

    def time_left_s(self, scan: Scan, active: list[Scan]) -> float | None:
        """As admission reckons it, so on the long side."""
        fleet = self._fleet
        if fleet.now_s - self._forecast_at_s > _FORECAST_KEPT_HOLDS * fleet.hold_s:
            self._forecast_at_s, self._finish_s = fleet.now_s, {}
            if active and (workers := [worker.report for worker in fleet.healthy_workers()]):
                capacity = capacity_of(workers, fleet, self._config)
                times_s = finish_times_s(demands_of(active, workers, fleet), capacity, MAX_DEADLINE_S)
                self._finish_s = {s.id: fleet.now_s + left_s for s, left_s in zip(active, times_s, strict=True)}
        finish_s = self._finish_s.get(scan.id, math.inf)
        return round(max(0, finish_s - fleet.now_s), 1) if finish_s < math.inf else None

    def _check(self, scan: Scan, earlier: list[Scan], stored_bytes: Mapping[str, float]) -> list[Scan]:
        fleet, settings = self._fleet, scan.settings
        workers = [w.report for w in fleet.workers_counted_on() if w.report.engine == scan.header.engine]
        if not workers:
            raise _refusal("compute", "No worker is running, or all are being drained.")
        if len(earlier) >= MAX_ACTIVE_SCANS:
            raise _refusal("scans", f"{MAX_ACTIVE_SCANS} scans are running already.")
        block_bytes = sum_bytes(settings, min(BLOCK_ROWS, settings.rows))
        if not (workers := [worker for worker in workers if worker.memory_bytes >= block_bytes]):
            detail = f"No worker has the {block_bytes / 1e6:.0f} MB that the least task needs."
            raise _refusal("memory", detail, idle=False)
        scans = [*earlier, scan]
        demands = dict(zip(scans, demands_of(scans, workers, fleet), strict=True))
        capacity, shared = capacity_of(workers, fleet, self._config), self._config.group_share < 1
        spare_bytes = self._check_space(list(demands.values()))
        overtaken = scans_to_overtake(scan, demands, capacity, fleet.now_s) if shared else []
        _check_time([demand for other, demand in demands.items() if other not in overtaken], capacity)
        if shared:
            own = [demand for other, demand in demands.items() if other.group == scan.group]
            self._check_shares(scan.group, own, capacity, stored_bytes, spare_bytes)
        return overtaken

    def _check_space(self, demands: list[Demand]) -> float:
        """Returns the bytes that would be left."""
        if (free_bytes := room_bytes(self._fleet)) is None:
            raise _refusal("disk", "Two copies need stores on two machines, and fewer are running.")
        if (needed_bytes := sum(demand.unwritten_bytes for demand in demands)) > free_bytes:
            detail = f"The stores have room for {_size(free_bytes)}, and {_size(needed_bytes)} are needed."
            raise _refusal("disk", f"{detail} {self._to_free_space()}, or add stores.", wait_s=30)
        return free_bytes - needed_bytes

    def _check_shares(
        self, group: str, own: list[Demand], capacity: Capacity, stored_bytes: Mapping[str, float], spare_bytes: float
    ) -> None:
        """A group that is alone may use everything.

        Earlier scans go first, so a long queue of one group's would keep all others out, whatever its own deadlines.
        It is held to the usual deadline; and while another group is waiting, to that on its share of the cluster.
        A single long scan must fit its own deadline on that share, so that it has the time to let others pass.
        """
        now_s, share = self._fleet.now_s, self._config.group_share
        waiting = {group_of(name) for name, refused in self._refused.items() if refused.waits_until_s > now_s} - {group}
        if not waiting and not stored_bytes.keys() - {group}:
            return
        held_bytes, new_bytes = stored_bytes.get(group, 0), own[-1].unwritten_bytes
        allowed_bytes = share * (sum(stored_bytes.values()) + new_bytes + spare_bytes)
        if held_bytes and held_bytes + new_bytes > allowed_bytes:
            detail = f"Group {group!r} holds {_size(held_bytes)}, and its share is {_size(allowed_bytes)}."
            raise _refusal("share", f"{detail} {self._to_free_space()}.", wait_s=30)
        if len(own) > max(1, share * MAX_ACTIVE_SCANS):
            raise _refusal("share", f"Group {group!r} has {len(own) - 1} scans running, which is its share.")
        if len(own) > 1 and tail_s(own, capacity.times(share if waiting else 1), USUAL_DEADLINE_S) > USUAL_DEADLINE_S:
            detail = f"Group {group!r} has its share of the cluster in use, and other groups need the rest."
            raise _refusal("share", f"{detail} Wait for its earlier scans.", wait_s=5)
        deadline_s = own[-1].settings.deadline_s
        if deadline_s > USUAL_DEADLINE_S and tail_s(own[-1:], capacity.times(share), deadline_s) > deadline_s:
            detail = (
                f"Other groups use this cluster, and on its group's share this scan would take over {deadline_s:g} s."
            )
            raise _refusal("share", f"{detail} Raise deadline_s.", idle=False)

    def _to_free_space(self) -> str:
        archive = "`slicefarm archive`" if self._config.archive_dir else "after configuring an archive_dir"
        return f"Delete scans, or archive them ({archive})"


def _check_time(demands: list[Demand], capacity: Capacity) -> None:
    deadline_s = demands[-1].settings.deadline_s
    allowed_s = deadline_s * USABLE_DEADLINE
    if (late_s := tail_s(demands, capacity, 2 * deadline_s) - allowed_s) <= 0:
        return
    for_memory = tail_s(demands, replace(capacity, memory=math.inf), allowed_s) <= allowed_s
    resource = "memory" if for_memory else scarcest(demands, capacity)
    if tail_s(demands[-1:], capacity, allowed_s) > allowed_s:
        detail = f"Even alone, this scan would miss its {deadline_s:g} s deadline for lack of {resource}."
        raise _refusal(resource, detail + " Lower fps, raise deadline_s or add machines.", idle=False)
    detail = f"Behind the scans already accepted, this one would miss its {deadline_s:g} s deadline"
    raise _refusal(resource, f"{detail} for lack of {resource}.", wait_s=min(late_s, 30))


def _refusal(resource: str, detail: str, wait_s: float = 2, idle: bool = True) -> Problem:
    """`idle` says whether the scan could be accepted once this cluster has nothing else to do."""
    extra = {"resource": resource, "retry_after_s": math.ceil(wait_s) if idle else 60, "waiting_may_help": idle}
    return Problem(429, "overloaded", detail, extra)


def _size(size_bytes: float) -> str:
    return f"{size_bytes / 1e9:,.0f} GB" if size_bytes >= 1e11 else f"{size_bytes / 1e9:.3g} GB"
