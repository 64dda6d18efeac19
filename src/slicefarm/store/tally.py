"""What a store has done since it started, for its reports."""

import asyncio
import time
from dataclasses import dataclass, field

_TICK_S, _LAG_S = 0.05, 0.04
_MOST_TICK_S = 0.5
"""A pause of the whole process says nothing about its load."""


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
    bands: int = 0
    band_bytes: int = 0
    slice_bytes: int = 0
    deferred: int = 0
    lagging_s: float = 0
    held_back: Stopwatch = field(default_factory=Stopwatch)

    async def keep_timing_the_loop(self) -> None:
        while True:
            began = time.monotonic()
            await asyncio.sleep(_TICK_S)
            if (took_s := time.monotonic() - began) > _TICK_S + _LAG_S:
                self.lagging_s += min(took_s, _MOST_TICK_S)
