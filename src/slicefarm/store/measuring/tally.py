"""What a store has done since it started, for its reports."""

import contextlib
import time
from collections.abc import Iterator
from dataclasses import dataclass, field


class Stopwatch:
    def __init__(self) -> None:
        self._total_s, self._since_s, self.is_running = 0.0, 0.0, False

    def set_running(self, running: bool) -> None:
        if running != self.is_running:
            self._total_s, self._since_s, self.is_running = self.total_s, time.monotonic(), running

    @property
    def total_s(self) -> float:
        return self._total_s + (time.monotonic() - self._since_s if self.is_running else 0)


@dataclass
class Tally:
    """`StoreReport` explains them."""

    frames: int = 0
    frame_bytes: int = 0
    bands: int = 0
    band_bytes: int = 0
    slice_bytes: int = 0
    reads: int = 0
    under_way_bytes: int = 0
    held_back: Stopwatch = field(default_factory=Stopwatch)

    @contextlib.contextmanager
    def under_way(self, size_bytes: int) -> Iterator[None]:
        self.under_way_bytes += size_bytes
        try:
            yield
        finally:
            self.under_way_bytes -= size_bytes
