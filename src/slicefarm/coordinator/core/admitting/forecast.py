"""When scans would finish.

Work is a fluid that flows through four stages: save, fetch, compute, return. Each stage has a measured rate, less what
the largest machine gives, and serves earlier scans first, as the cluster does.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace

from slicefarm.engine import sum_bytes
from slicefarm.model.scan import ScanSettings

USABLE_DEADLINE = 0.85
"""The rest is for what a fluid does not show: last chunks, uneven shares, noticing a fault."""
_STEPS_DURING = 100
_LEAST_STEP_S = 0.3
_STEP_GROWTH = 0.02


@dataclass(frozen=True)
class Capacity:
    disk: float
    """Bytes a second, of data that is then written twice."""
    link: float
    memory: float
    returns_cross_link: bool
    link_is_shared: bool
    """Its two directions have that rate between them."""
    compute: float = 1
    """The part of the workers' time."""

    def times(self, share: float) -> "Capacity":
        return replace(self, disk=self.disk * share, link=self.link * share, compute=self.compute * share)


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
        return self.settings.rows * self.settings.packed_slice_bytes

    @property
    def unwritten_bytes(self) -> float:
        return (1 - self.saved) * self.frames_bytes + (1 - self.returned) * self.slices_bytes

    @property
    def acquiring_s(self) -> float:
        return (1 - self.saved) * self.settings.frames / self.settings.fps


def finish_times_s(demands: list[Demand], capacity: Capacity, most_tail_s: float) -> list[float]:
    """From now. Infinity for those that are unfinished this long after the last scan's last frame."""
    flows = [_Flow(demand) for demand in demands]
    for now_s, step_s in _steps(demands[-1].acquiring_s, most_tail_s):
        budget, memory_bytes = _Budget(capacity, step_s), capacity.memory
        if not (running := [flow for flow in flows if flow.returned < 1]):
            break
        for flow in running:
            flow.advance(now_s, budget, resident=min(1, max(0, memory_bytes) / flow.sums_bytes))
            memory_bytes -= flow.sums_bytes * (1 - flow.returned)
    return [flow.finished_s for flow in flows]


def tail_s(demands: list[Demand], capacity: Capacity, most_s: float) -> float:
    """The last scan's, or infinity if it is beyond `most_s`."""
    return finish_times_s(demands, capacity, most_s)[-1] - demands[-1].acquiring_s


def scarcest(demands: list[Demand], capacity: Capacity) -> str:
    fetched = sum((1 - d.computed) * d.frames_bytes for d in demands)
    returned = sum((1 - d.returned) * d.slices_bytes for d in demands) * capacity.returns_cross_link
    seconds = {
        "compute": sum((1 - d.computed) * d.compute_s for d in demands),
        "link": (fetched + returned if capacity.link_is_shared else max(fetched, returned)) / capacity.link,
        "disk": sum((1 - d.saved) * d.frames_bytes for d in demands) / capacity.disk,
    }
    return max(seconds, key=lambda resource: seconds[resource])


def _steps(end_s: float, most_tail_s: float) -> Iterator[tuple[float, float]]:
    """Each step's end and length. They grow with the tail, so that a day takes a few hundred."""
    if end_s:
        yield from ((end_s * step / _STEPS_DURING, end_s / _STEPS_DURING) for step in range(1, _STEPS_DURING + 1))
    after_s = 0.0
    while after_s < most_tail_s:
        after_s += (step_s := max(min(_LEAST_STEP_S, most_tail_s / _STEPS_DURING), _STEP_GROWTH * after_s))
        yield end_s + after_s, step_s


@dataclass
class _Supply:
    left: float

    def move(self, share: float, limit: float, whole: float) -> float:
        """Moves `share` of something that costs `whole` towards `limit`, as far as this supply lasts."""
        cost = max(0, limit - share) * whole
        moved = max(share, limit) if cost <= self.left else share + self.left / whole
        self.left = max(0, self.left - cost)
        return moved


class _Budget:
    def __init__(self, capacity: Capacity, step_s: float) -> None:
        self.disk, self.compute = _Supply(capacity.disk * step_s), _Supply(capacity.compute * step_s)
        self.fetches = _Supply(capacity.link * step_s)
        link = self.fetches if capacity.link_is_shared else _Supply(capacity.link * step_s)
        self.returns = link if capacity.returns_cross_link else _Supply(math.inf)


class _Flow:
    def __init__(self, demand: Demand) -> None:
        settings, self._saved_at_first = demand.settings, demand.saved
        self._duration_s = settings.frames / settings.fps
        self._frames_bytes = demand.frames_bytes
        self._compute_s, self._slices_bytes = demand.compute_s, demand.slices_bytes
        self.sums_bytes = sum_bytes(settings, settings.rows)
        self._saved, self._fetched, self._computed = demand.saved, demand.computed, demand.computed
        self.returned, self.finished_s = demand.returned, math.inf

    def advance(self, now_s: float, budget: _Budget, resident: float) -> None:
        """Until the scan ends, only the `resident` share of its rows, whose sums fit in memory, can be worked on."""
        taken = min(1, self._saved_at_first + now_s / self._duration_s)
        self._saved = budget.disk.move(self._saved, taken, self._frames_bytes)
        workable = self._saved * resident if self._saved < 1 else math.ceil(resident)
        self._fetched = budget.fetches.move(self._fetched, workable, self._frames_bytes)
        self._computed = budget.compute.move(self._computed, self._fetched, self._compute_s)
        finished = self._computed if self._saved >= 1 else 0
        self.returned = budget.returns.move(self.returned, finished, self._slices_bytes)
        if self.returned >= 1:
            self.finished_s = now_s
