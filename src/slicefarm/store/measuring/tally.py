"""What a store has done since it started, for its reports."""

import contextlib
import time
from collections.abc import Iterator
from dataclasses import dataclass, field

_COUNTS = "frames", "frame_bytes", "bands", "band_bytes", "slice_bytes", "under_way_bytes"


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
    reads: int = 0
    under_way_bytes: int = 0
    held_back: Stopwatch = field(default_factory=Stopwatch)
    helpers_cpu_s: dict[int, float] = field(default_factory=dict)

    @contextlib.contextmanager
    def under_way(self, size_bytes: int) -> Iterator[None]:
        self.under_way_bytes += size_bytes
        try:
            yield
        finally:
            self.under_way_bytes -= size_bytes

    def take(self) -> dict[str, int]:
        """The counts, which begin again at zero."""
        counts = {name: getattr(self, name) for name in _COUNTS}
        self.add({name: -count for name, count in counts.items()})
        return counts

    def add(self, counts: dict[str, int]) -> None:
        for name, count in counts.items():
            setattr(self, name, getattr(self, name) + count)
