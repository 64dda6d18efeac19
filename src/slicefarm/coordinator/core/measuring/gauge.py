"""One resource's capacity."""

import math
from dataclasses import dataclass

_SMOOTHING_S = 1.0
_STEEPEST_FALL = 1 / 3
"""In that time, so that a moment's standstill does little harm."""
_RECOVERING_S = 30.0


def recovered(rate: float, most: float, elapsed_s: float, doubling_s: float = _RECOVERING_S) -> float:
    """A refused scan measures nothing, and a busy cluster is not probed. So a low reading grows, unless it recurs."""
    return min(most, rate * math.exp2(elapsed_s / doubling_s))


@dataclass
class Gauge:
    """Traffic raises it to any rate that was really reached, and lowers it only while work queues for the resource.

    Light traffic says nothing about a limit, so it changes nothing, however long it lasts.
    """

    rate: float
    measured: bool = False
    """Until then the rate is stated or assumed."""
    settling_s: float = 0
    """How long a queue must have lasted before the traffic is believed."""
    _saturated_s: float = 0

    def set(self, rate: float) -> None:
        self.rate, self.measured = rate, True

    def observe(self, rate: float, saturated: bool, elapsed_s: float) -> None:
        self._saturated_s = self._saturated_s + elapsed_s if saturated else 0
        is_limit = self._saturated_s > self.settling_s
        if rate > self.rate or (is_limit and rate > 0):
            self.rate *= max(rate / self.rate, _STEEPEST_FALL) ** -math.expm1(-elapsed_s / _SMOOTHING_S)
            self.measured |= is_limit


class Stated(Gauge):
    """A capacity that no reading changes."""

    def set(self, rate: float) -> None:
        pass

    def observe(self, rate: float, saturated: bool, elapsed_s: float) -> None:
        pass
