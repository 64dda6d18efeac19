"""Stores that get far less than a core each, because of a quota or of their neighbours.

No queue need show it: a sender's few connections wait for their answers, and writers without a core look like a busy
disk. But such a store is ready to run for much longer than it runs. It also saves its frames one by one, so each costs
it many times what it would in a batch.
"""

import math

_FEW_CORES = 0.4
"""For each store."""
_WANTING, _SETTLING_S = 0.5, 2.0
"""A store must be ready to run for this share of the time, for so long. A moment's standstill shows nothing."""
HARDLY_ANY_CORES, _LONE_COST, _MOST_COST = 0.125, 16.0, 40.0
_SMOOTHING_S = 10.0
"""The last readings before a pause are of a scan's end, when the stores do little but their chores."""


class _Mean:
    """Of about the last `_SMOOTHING_S`. The first reading counts in full."""

    def __init__(self) -> None:
        self._sum = self._weight = 0.0

    def with_reading(self, value: float, elapsed_s: float, weight: float = 1) -> float:
        kept = math.exp(-elapsed_s / _SMOOTHING_S)
        self._sum, self._weight = kept * self._sum + weight * value, kept * self._weight + weight
        return self._sum / self._weight


class Starvation:
    def __init__(self) -> None:
        self.is_seen = False
        """Just now."""
        self.holds = False
        """It was seen or probed, and the stores have not had their cores since."""
        self.request_cost = 1.0
        """How many times the usual CPU time a frame or a band takes meanwhile."""
        self._lasted_s, self._cores, self._cost = 0.0, _Mean(), _Mean()

    def observe(self, elapsed_s: float, running: float, runnable: float) -> float | None:
        """Takes the average store's shares of the time. Returns the cores that it can have, if that shows them."""
        runnable = min(1, runnable)
        self.is_seen = runnable > _WANTING and 0 < running < _FEW_CORES * runnable
        self._lasted_s = self._lasted_s + elapsed_s if self.is_seen else 0
        if self._lasted_s <= _SETTLING_S:
            return None
        self.holds = True
        return self._cores.with_reading(running, elapsed_s)  # Under a quota, it would get no more by resting less.

    def requests_took(self, cost: float, elapsed_s: float, frames_per_s: float) -> None:
        self.request_cost = self._cost.with_reading(min(max(1, cost), _MOST_COST), elapsed_s, frames_per_s)

    def told(self, cores: float) -> None:
        """By a probe or by an earlier leader, who say nothing of requests. So with hardly any, those count as dear."""
        self.holds, self._cores, self._cost = cores < _FEW_CORES, _Mean(), _Mean()
        least = _LONE_COST if cores < HARDLY_ANY_CORES else 1
        self.request_cost = max(least, min(self.request_cost, _LONE_COST)) if self.holds else 1

    def believed(self, cores: float) -> None:
        """It ends only well above where it begins, so that a probe comes first if the cluster is idle."""
        if cores > 2 * _FEW_CORES:
            self.told(cores)
