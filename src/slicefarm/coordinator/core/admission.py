"""Whether one more scan can meet its deadline, behind all that were accepted before it.

The forecast treats work as a fluid that flows through four stages: save, fetch, compute, return. Each stage has a
measured rate, less what the largest machine gives, and serves earlier scans first, as the cluster does.
"""

import math
from dataclasses import dataclass, replace

from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.scan import Scan
from slicefarm.engine import sum_bytes
from slicefarm.model.config import Placement
from slicefarm.model.errors import Problem
from slicefarm.model.scan import BLOCK_ROWS, ScanSettings

MAX_ACTIVE_SCANS = 200
_USABLE_DEADLINE = 0.85
"""The rest is for what a fluid does not show: last chunks, uneven shares, noticing a fault."""
_PACKED_SLICE = 0.7
"""The corners are zero, and even pure noise packs a little."""
_STEPS = 150


@dataclass(frozen=True)
class Capacity:
    disk: float
    """Bytes a second, of data that is then written twice."""
    link: float
    memory: float
    returns_cross_link: bool


@dataclass(frozen=True)
class Demand:
    """A scan's remaining work. The shares are the parts of it that have passed each stage."""

    settings: ScanSettings
    compute_s: float
    """For the whole scan, on the whole cluster."""
    saved: float = 0
    computed: float = 0
    returned: float = 0

    @property
    def frames_bytes(self) -> float:
        return self.settings.frames * self.settings.frame_bytes

    @property
    def slices_bytes(self) -> float:
        return self.settings.rows * self.settings.slice_bytes * _PACKED_SLICE


def admit(settings: ScanSettings, earlier: list[Scan], fleet: Fleet, engine: str, placement: Placement) -> None:
    """Raises a 429 that names the resource that is short."""
    workers = [worker.report for worker in fleet.healthy_workers() if worker.report.engine == engine]
    if not workers:
        raise _refusal("compute", "No worker is running.")
    if len(earlier) >= MAX_ACTIVE_SCANS:
        raise _refusal("scans", f"{MAX_ACTIVE_SCANS} scans are running already.")
    block_bytes = sum_bytes(settings, min(BLOCK_ROWS, settings.rows))
    workers = [worker for worker in workers if worker.memory_bytes >= block_bytes]
    if not workers:
        raise _refusal("memory", f"No worker has the {block_bytes / 1e6:.0f} MB that the least task needs.", idle=False)

    def compute_s(scan_settings: ScanSettings) -> float:
        return 1 / _without_largest([1 / worker.speed.whole_scan_s(scan_settings) for worker in workers])

    demands = [_demand(scan, compute_s(scan.settings), fleet) for scan in earlier]
    demands.append(Demand(settings, compute_s(settings)))
    _check_space(demands, fleet)
    disks = [store.disk.rate(fleet.now_s) for name, store in fleet.stores.items() if fleet.is_up(name)]
    measured = [rate for rate in disks if rate]
    capacity = Capacity(
        disk=sum(measured) / len(measured) * max(2, len(disks) - 1) / 2 if measured else math.inf,
        link=fleet.link_bytes_per_s(),
        memory=_without_largest([worker.memory_bytes for worker in workers]),
        returns_cross_link=placement == "tier",
    )
    _check_time(demands, capacity)


def forecast_tail_s(demands: list[Demand], capacity: Capacity) -> float:
    """The last scan's tail, or infinity if it is beyond twice its deadline."""
    flows, last = [_Flow(demand) for demand in demands], demands[-1].settings
    end_s = last.frames / last.fps
    for now_s, step_s in _steps(end_s, 2 * last.deadline_s):
        budget = _Budget(capacity.disk * step_s, capacity.link * step_s, step_s, capacity.link * step_s)
        if not capacity.returns_cross_link:
            budget.returns = math.inf
        memory_bytes = capacity.memory
        for flow in flows:
            if flow.returned < 1:
                flow.advance(now_s, budget, resident=min(1, max(0, memory_bytes) / flow.sums_bytes))
                memory_bytes -= flow.sums_bytes * (1 - flow.returned)
        if flows[-1].returned >= 1:
            return now_s - end_s
    return math.inf


def _steps(end_s: float, tail_s: float) -> list[tuple[float, float]]:
    during = [(end_s * step / _STEPS, end_s / _STEPS) for step in range(1, _STEPS + 1)]
    return during + [(end_s + tail_s * step / _STEPS, tail_s / _STEPS) for step in range(1, _STEPS + 1)]


@dataclass
class _Budget:
    disk: float
    fetches: float
    compute_s: float
    returns: float


class _Flow:
    def __init__(self, demand: Demand) -> None:
        settings, self._saved_at_first = demand.settings, demand.saved
        self._duration_s = settings.frames / settings.fps
        self._frames_bytes = demand.frames_bytes
        self._compute_s, self._slices_bytes = demand.compute_s, demand.slices_bytes
        self.sums_bytes = sum_bytes(settings, settings.rows)
        self._saved, self._fetched, self._computed = demand.saved, demand.computed, demand.computed
        self.returned = demand.returned

    def advance(self, now_s: float, budget: _Budget, resident: float) -> None:
        """Until the scan ends, only the `resident` share of its rows, whose sums fit in memory, can be worked on."""
        taken = min(1, self._saved_at_first + now_s / self._duration_s)
        self._saved, budget.disk = _flow(self._saved, taken, self._frames_bytes, budget.disk)
        workable = self._saved * resident if self._saved < 1 else math.ceil(resident)
        self._fetched, budget.fetches = _flow(self._fetched, workable, self._frames_bytes, budget.fetches)
        self._computed, budget.compute_s = _flow(self._computed, self._fetched, self._compute_s, budget.compute_s)
        finished = self._computed if self._saved >= 1 else 0
        self.returned, budget.returns = _flow(self.returned, finished, self._slices_bytes, budget.returns)


def _flow(share: float, limit: float, whole: float, budget: float) -> tuple[float, float]:
    """Moves `share` towards `limit`, and returns it with what is left of the budget."""
    cost = max(0, limit - share) * whole
    return (max(share, limit), budget - cost) if cost <= budget else (share + budget / whole, 0)


def _check_time(demands: list[Demand], capacity: Capacity) -> None:
    deadline_s = demands[-1].settings.deadline_s
    allowed_s, tail_s = deadline_s * _USABLE_DEADLINE, forecast_tail_s(demands, capacity)
    if tail_s <= allowed_s:
        return
    resource = _scarcest(demands, capacity)
    if forecast_tail_s(demands[-1:], capacity) > allowed_s:
        detail = f"Even alone, this scan would miss its {deadline_s:g} s deadline for lack of {resource}."
        raise _refusal(resource, detail + " Lower fps, raise deadline_s or add machines.", idle=False)
    detail = f"Behind the scans already accepted, this one would miss its {deadline_s:g} s deadline"
    raise _refusal(resource, f"{detail} for lack of {resource}.", wait_s=min(tail_s - allowed_s, 30))


def _scarcest(demands: list[Demand], capacity: Capacity) -> str:
    allowed_s = demands[-1].settings.deadline_s * _USABLE_DEADLINE
    if forecast_tail_s(demands, replace(capacity, memory=math.inf)) <= allowed_s:
        return "memory"
    fetched = sum((1 - d.computed) * d.frames_bytes for d in demands)
    returned = sum((1 - d.returned) * d.slices_bytes for d in demands) * capacity.returns_cross_link
    seconds = {
        "compute": sum((1 - d.computed) * d.compute_s for d in demands),
        "link": max(fetched, returned) / capacity.link,
        "disk": sum((1 - d.saved) * d.frames_bytes for d in demands) / capacity.disk,
    }
    return max(seconds, key=lambda resource: seconds[resource])


def _check_space(demands: list[Demand], fleet: Fleet) -> None:
    free_by_machine: dict[str, float] = {}
    for store in fleet.stores.values():
        if store.report and not store.lost and store.node.zone == "tier":
            machine = store.node.failure_domain
            free_by_machine[machine] = free_by_machine.get(machine, 0) + store.report.free_bytes
    free = sorted(free_by_machine.values())
    if len(free) < 2:
        raise _refusal("disk", "Two copies need stores on two machines, and fewer are running.")
    if len(free) > 2 and free[-3] > free[-2] / 2:  # A machine to spare, unless the others are nearly full.
        free.pop()
    room_bytes = min(sum(free) / 2, sum(free[:-1]))
    needed_bytes = sum((1 - d.saved) * d.frames_bytes + (1 - d.returned) * d.slices_bytes for d in demands)
    if needed_bytes > room_bytes:
        detail = f"The stores have room for {room_bytes / 1e9:.3g} GB, and {needed_bytes / 1e9:.3g} GB are needed."
        raise _refusal("disk", detail + " Delete scans or add disks.", wait_s=30)


def _demand(scan: Scan, compute_s: float, fleet: Fleet) -> Demand:
    settings = scan.settings
    projections = dict.fromkeys(scan.unpublished, 0)
    for worker in fleet.healthy_workers():
        for task, lease in worker.leases.items():
            for row in scan.unpublished.intersection(task.rows) if task.scan_id == scan.id else ():
                projections[row] = max(projections[row], lease.projections)
    returned = len(scan.publications) / settings.rows
    computed = returned + sum(projections.values()) / settings.angles / settings.rows
    return Demand(settings, compute_s, 1 - len(scan.unsaved) / settings.frames, min(1, computed), returned)


def _without_largest(amounts: list[float]) -> float:
    return sum(amounts) - max(amounts) if len(amounts) > 1 else amounts[0]


def _refusal(resource: str, detail: str, wait_s: float = 2, idle: bool = True) -> Problem:
    """`idle` says whether the scan could be accepted once this cluster has nothing else to do."""
    extra = {"resource": resource, "retry_after_s": math.ceil(wait_s) if idle else 60, "waiting_may_help": idle}
    return Problem(429, "overloaded", detail, extra)
