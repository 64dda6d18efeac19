"""How many records a second the ledger and the leader take. Each passes through one process of both."""

from slicefarm.coordinator.core.measuring.flows import Flows
from slicefarm.coordinator.core.measuring.gauge import Gauge, recovered

MOST_PER_S = 60_000.0
"""Of frames. That fills the leader's one core. See journal/ranges.md."""
FRAMES_A_SLICE, FRAMES_A_VOLUME = 3, 80
"""A slice's record, or a volume of a series, costs the leader as much as so many frames'."""
FRAMES_A_TASK, FRAMES_A_WORKER_S = 20, 13
"""So does each further task of a scan, and each second for which a further worker holds one."""
_LEAST_PER_S = 2000.0
"""If writes are slow with fewer, records are not the cause."""
_SLOW_WRITE_S, _WINDOW_S = 0.25, 2.0


class RecordRate:
    def __init__(self, gauge: type[Gauge]) -> None:
        self.gauge, self._flows, self._write_s = gauge(MOST_PER_S, settling_s=_WINDOW_S), Flows(_WINDOW_S), 0.0

    @property
    def flow(self) -> float:
        return self._flows["records"]

    def count(self, frames: int = 0, slices: int = 0) -> None:
        self._flows.add("records", frames + FRAMES_A_SLICE * slices)

    def write_landed(self, took_s: float) -> None:
        """One of the leader's. It waits both for the ledger and for the leader's own event loop."""
        self._write_s += (min(took_s, 4 * _SLOW_WRITE_S) - self._write_s) / 4

    def time_passed(self, elapsed_s: float) -> None:
        self._flows.time_passed(elapsed_s)
        self.gauge.observe(self.flow, self._write_s > _SLOW_WRITE_S and self.flow > _LEAST_PER_S, elapsed_s)
        if self.gauge.rate < MOST_PER_S:
            self.gauge.rate = recovered(self.gauge.rate, MOST_PER_S, elapsed_s)
