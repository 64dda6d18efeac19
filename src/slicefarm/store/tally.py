"""What a store has done since it started, for its reports."""

import asyncio
import time
from dataclasses import dataclass, field

_COUNTS = "frames", "frame_bytes", "bands", "band_bytes", "slice_bytes", "deferred"
_TICK_S, _LAG_S = 0.05, 0.04
_MOST_TICK_S = 0.5
"""A pause of the whole process says nothing about its load."""


class Stopwatch:
    def __init__(self) -> None:
        self._total_s, self._since_s, self._runners = 0.0, 0.0, set[int]()

    def set_running(self, running: bool, runner: int = 0) -> None:
        """It runs while any runner does."""
        if running != (runner in self._runners):
            self._total_s, self._since_s = self.total_s, time.monotonic()
            self._runners ^= {runner}

    @property
    def is_running(self) -> bool:
        return bool(self._runners)

    @property
    def total_s(self) -> float:
        return self._total_s + (time.monotonic() - self._since_s if self._runners else 0)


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
    helpers_cpu_s: dict[int, float] = field(default_factory=dict)

    def take(self) -> dict[str, int]:
        """The counts, which begin again at zero."""
        counts = {name: getattr(self, name) for name in _COUNTS}
        self.add({name: -count for name, count in counts.items()})
        return counts

    def add(self, counts: dict[str, int]) -> None:
        for name, count in counts.items():
            setattr(self, name, getattr(self, name) + count)

    async def keep_timing_the_loop(self) -> None:
        while True:
            began = time.monotonic()
            await asyncio.sleep(_TICK_S)
            if (took_s := time.monotonic() - began) > _TICK_S + _LAG_S:
                self.lagging_s += min(took_s, _MOST_TICK_S)
