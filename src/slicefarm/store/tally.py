"""What a store has done since it started, for its reports."""

import time
from dataclasses import dataclass, field


class Stopwatch:
    def __init__(self) -> None:
        self._total_s, self._since_s, self._running = 0.0, 0.0, False

    def set_running(self, running: bool) -> None:
        if running != self._running:
            self._total_s, self._since_s, self._running = self.total_s, time.monotonic(), running

    @property
    def total_s(self) -> float:
        return self._total_s + (time.monotonic() - self._since_s if self._running else 0)


@dataclass
class Tally:
    """`StoreReport` explains them."""

    frames: int = 0
    frame_bytes: int = 0
    deferred: int = 0
    held_back: Stopwatch = field(default_factory=Stopwatch)
