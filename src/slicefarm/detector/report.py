"""How well the cluster kept up with the detector."""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec
import numpy as np

_GROWTH_LIMIT_S = 0.25


class Delivery(NamedTuple):
    """One frame's times, in seconds from the start of the scan."""

    due_s: float
    acknowledged_s: float


class SendReport(msgspec.Struct, frozen=True):
    """Latencies count from when a frame was due, so time spent in the detector's buffer is included."""

    frames: int
    ack_p50_s: float
    ack_p99_s: float
    ack_max_s: float
    peak_backlog: int
    """The most frames that were due and not yet acknowledged."""
    ack_growth_s: float
    """The median latency of the last quarter of the frames, less that of the first quarter."""
    backlog_grows: bool

    def __str__(self) -> str:
        trend = f"GROWING (by {self.ack_growth_s:.2f} s)" if self.backlog_grows else "not growing"
        return (
            f"{self.frames} frames acknowledged: p50 {self.ack_p50_s:.3f} s, p99 {self.ack_p99_s:.3f} s, "
            f"max {self.ack_max_s:.3f} s; backlog at most {self.peak_backlog} frames, {trend}"
        )


def summarise(deliveries: Iterable[Delivery]) -> SendReport:
    """Takes one sender's deliveries or those of several. There must be at least one."""
    due, acknowledged = np.array(sorted(deliveries)).T
    latencies = acknowledged - due
    backlog = np.arange(1, len(due) + 1) - np.sort(acknowledged).searchsorted(due)
    quarter = max(1, len(due) // 4)
    growth_s = float(np.median(latencies[-quarter:]) - np.median(latencies[:quarter]))
    p50, p99, worst = np.quantile(latencies, [0.5, 0.99, 1], method="inverted_cdf").tolist()
    return SendReport(len(due), p50, p99, worst, int(backlog.max()), growth_s, growth_s > _GROWTH_LIMIT_S)
