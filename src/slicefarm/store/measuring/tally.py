"""What a store has done since it started, for its reports."""

import contextlib
import time
from collections.abc import Iterator
from dataclasses import dataclass, field

from prometheus_client.core import Metric, SummaryMetricFamily
from prometheus_client.registry import Collector


class Stopwatch:
    def __init__(self) -> None:
        self._total_s, self._since_s, self.is_running = 0.0, 0.0, False

    def set_running(self, running: bool) -> None:
        if running != self.is_running:
            self._total_s, self._since_s, self.is_running = self.total_s, time.monotonic(), running

    @property
    def total_s(self) -> float:
        return self._total_s + (time.monotonic() - self._since_s if self.is_running else 0)


@dataclass(eq=False)
class Tally(Collector):
    """`StoreReport` explains them."""

    frames: int = 0
    frame_bytes: int = 0
    bands: int = 0
    band_bytes: int = 0
    slice_bytes: int = 0
    reads: int = 0
    under_way_bytes: int = 0
    held_back: Stopwatch = field(default_factory=Stopwatch)
    steps: dict[str, tuple[int, float]] = field(default_factory=dict)
    """How often each was taken, and its seconds in all. They are only for Prometheus."""

    def note(self, step: str, took_s: float) -> None:
        count, total_s = self.steps.get(step, (0, 0))
        self.steps[step] = count + 1, total_s + took_s

    def collect(self) -> Iterator[Metric]:
        family = SummaryMetricFamily("slicefarm_store_step_seconds", "Where requests spend their time", labels=["step"])
        for step, totals in self.steps.items():
            family.add_metric([step], *totals)
        yield family

    @contextlib.contextmanager
    def under_way(self, size_bytes: int) -> Iterator[None]:
        self.under_way_bytes += size_bytes
        try:
            yield
        finally:
            self.under_way_bytes -= size_bytes
