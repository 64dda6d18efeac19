"""The scans of a benchmark. Every role gets the same flags, and so knows each scan's name, frames and clock."""

import functools
from dataclasses import dataclass

from benchmarks.flags import flag
from slicefarm.client.asynchronous import scan_path
from slicefarm.detector.schedule import last_due_s
from slicefarm.model.errors import invalid
from slicefarm.model.scan import ScanSettings
from slicefarm.sources.synthetic import synthetic_settings


@dataclass(frozen=True)
class Scan:
    name: str
    seed: int
    start_s: float
    """From the start of the first scan."""


@dataclass(frozen=True, kw_only=True)
class Workload:
    name: str = flag("bench/scan", "scans are named NAME-0, NAME-1 and so on; a cluster takes each name once")
    rows: int = flag(256, "detector rows; the Kestrel scan has 2048")
    columns: int = flag(512, "detector columns; the Kestrel scan has 2048")
    angles: int = flag(750, "projections; the Kestrel scan has 3000")
    flats: int = flag(20, "flats")
    darks: int = flag(10, "darks")
    fps: float = flag(100.0, "frames a second")
    seed: int = flag(0, "of the first scan; each later scan has the next")
    flats_last: bool = flag(False, "send the flats after the projections, which gives the cold tail")
    deadline_s: float = flag(60.0, "the tail that each scan asks for; raise it if a backlog is refused")
    scans: int = flag(1, "how many scans to stream")
    period_s: float | None = flag(None, "from one scan's start to the next (default: 7/6 of a scan's length)", float)
    same_noise: bool = flag(False, "give every scan the first one's seed, if senders cannot prepare frames in time")

    def __post_init__(self) -> None:
        scan_path(f"{self.name}-{self.scans}")
        if self.scans < 1 or self.seed < 0:
            raise invalid("--scans must be 1 or more, and --seed 0 or more.")
        if self.period_s is not None and not self.period_s >= 0:
            raise invalid("--period-s must be 0 or more.")
        self.settings  # noqa: B018 (building the settings checks them)

    @functools.cached_property
    def settings(self) -> ScanSettings:
        shape = self.rows, self.columns, self.angles, self.flats, self.darks
        return synthetic_settings(*shape, fps=self.fps, deadline_s=self.deadline_s)

    @property
    def series(self) -> list[Scan]:
        period_s = self.settings.frames / self.fps * 7 / 6 if self.period_s is None else self.period_s
        return [
            Scan(f"{self.name}-{number}", self.seed + (0 if self.same_noise else number), number * period_s)
            for number in range(self.scans)
        ]

    @property
    def computable_s(self) -> float:
        """When computing can begin, from the start: once the flats and a projection are due."""
        return last_due_s(self.settings) if self.flats_last else (self.darks + self.flats) / self.fps

    def __str__(self) -> str:
        traits = [
            f"{self.scans} x ({self.angles} x {self.rows} x {self.columns}) at {self.fps:g} frames/s",
            f"{self.settings.frame_bytes * self.fps / 1e6:.0f} MB/s",
            "flats last" if self.flats_last else "flats first",
        ]
        if self.scans > 1:
            noise = "the SAME noise in every scan" if self.same_noise else "fresh noise in every scan"
            traits += [f"one every {self.series[1].start_s:.3g} s", noise]
        return ", ".join(traits)
