"""Scans that are too light to matter to each other. In a long queue, their number then costs forecasts nothing.

Together they need under a second of the scarcest resource, and a tenth of the memory. A scan that is about as light is
forecast behind the heavy ones and that second. A heavy one is forecast with the whole queue, since it could delay any.
"""

from collections.abc import Callable
from weakref import WeakKeyDictionary

from slicefarm.coordinator.core.admitting.forecast import Demand
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan

LONG_QUEUE = 16
"""A shorter one is forecast whole."""
_ALL_S, _ALL_MEMORY = 1.0, 0.1
_LEFT_OUT, _ABOUT_AS_LIGHT = 0.02, 0.1
"""The most that one may weigh, as a share of those."""
_KEPT_S = 5.0


class Light:
    def __init__(self, fleet: Fleet, worst: Callable[[Queued], Demand | None]) -> None:
        self._fleet, self._worst = fleet, worst
        self._weights = WeakKeyDictionary[Queued, tuple[float, float]]()
        """Each with until when it holds. Work only shrinks, but the cluster may too."""

    def felt_by(self, scan: Queued, queue: list[Queued]) -> tuple[list[Queued], float]:
        """Those of the queue that this scan's forecasts must have, and the seconds of the others' work."""
        if len(queue) <= LONG_QUEUE or self._weight(scan) > _ABOUT_AS_LIGHT:
            return queue, 0
        felt, left_out = list[Queued](), 0.0
        for other in queue:
            if other is not scan and (weight := self._weight(other)) <= min(_LEFT_OUT, 1 - left_out):
                left_out += weight
            else:
                felt.append(other)
        return felt, left_out * _ALL_S

    def _weight(self, scan: Queued) -> float:
        weight, until_s = self._weights.get(scan, (1, 0))
        if until_s <= self._fleet.now_s:
            demand = self._worst(scan) if isinstance(scan, Scan) and not scan.origin else None
            weight = max(float(demand.work_s.max()) / _ALL_S, demand.sums / _ALL_MEMORY) if demand else 1
            self._weights[scan] = weight, self._fleet.now_s + _KEPT_S
        return weight
