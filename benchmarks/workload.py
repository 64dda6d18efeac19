"""The scans of a benchmark. Every role gets the same flags, and so knows each scan's name, frames and clock."""

import functools
import math
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from benchmarks.flags import flag
from slicefarm.client.asynchronous import scan_path
from slicefarm.detector.schedule import last_due_s
from slicefarm.model.errors import invalid
from slicefarm.model.lens import Lens
from slicefarm.model.scan import PixelType, ScanSettings
from slicefarm.sources.synthetic import synthetic_settings


@dataclass(frozen=True)
class Scan:
    name: str
    seed: int
    start_s: float
    """From the start of the first scan."""
    settings: ScanSettings
    """With the true centre."""
    hides_center: bool = False

    @property
    def declared(self) -> ScanSettings:
        return replace(self.settings, center=None) if self.hides_center else self.settings

    @property
    def rerun_name(self) -> str:
        return f"{self.name}-again"

    @property
    def rerun_center(self) -> float:
        return self.settings.known_center + 0.5

    @property
    def last_due_s(self) -> float:
        return self.start_s + last_due_s(self.settings)


@dataclass(frozen=True)
class _Beamline:
    rows: int
    columns: int
    angles: int
    dtype: PixelType
    fps: float
    starts_s: tuple[float, ...]

    def scans(self, name: str, seed: int, workload: "Workload") -> list[Scan]:
        settings = workload.scaled(round(self.rows * workload.beamlines), self.columns, self.angles, self.fps)
        settings = replace(settings, dtype=self.dtype)
        return [Scan(f"{name}-{n}", seed + n, start_s, settings) for n, start_s in enumerate(self.starts_s)]


_BEAMLINES = {
    "square": _Beamline(2048, 1024, 1000, "uint16", 50, (0, 23)),
    "wide": _Beamline(1024, 2048, 750, "uint16", 60, (2, 17, 32)),
    "tall": _Beamline(4096, 400, 601, "float32", 25, (7,)),
    "fast": _Beamline(800, 768, 1200, "uint8", 250, (1, 10, 19, 28, 37)),
}
_SEEDS_A_BEAMLINE = 10


@dataclass(frozen=True, kw_only=True)
class Workload:
    name: str = flag("bench/scan", "scans are named NAME-0, NAME-1 and so on; a cluster takes each name once")
    rows: int = flag(256, "detector rows; the Kestrel scan has 2048")
    columns: int = flag(512, "detector columns; the Kestrel scan has 2048")
    angles: int = flag(750, "projections; the Kestrel scan has 3000")
    flats: int = flag(20, "flats")
    darks: int = flag(10, "darks")
    fps: float = flag(100.0, "frames a second")
    tolerance: float | None = flag(None, "of the rounding of slices; 0 is none (default: by the noise)", float)
    correct: str = flag("", "any of shifts, lens, hardening, sorting and helix, with commas between")
    paganin: float = flag(0.0, "delta/beta for phase retrieval at 20 keV, 160 mm and 2 um; 55 has margins of 17 rows")
    ordinary: bool = flag(False, "remove rings, send half of the flats last as closing flats, and give no centre")
    off_middle: float | None = flag(None, "columns from the detector's middle to the axis (default: 0.8%%)", float)
    turn_deg: float = flag(180.0, "what the angles cover; 360 is a full turn")
    passes: int = flag(1, "take the angles in so many interlaced passes")
    golden: bool = flag(False, "step by the golden angle")
    seed: int = flag(0, "of the first scan; each later scan has the next")
    flats_last: bool = flag(False, "send the flats after the projections, which gives the cold tail")
    find_center: bool = flag(False, "give no centre")
    give_center: bool = flag(False, "give an ordinary scan its centre")
    rerun: bool = flag(False, "once a scan is complete, time a re-run of it with another centre")
    deadline_s: float = flag(60.0, "the tail that each scan asks for; raise it if a backlog is refused")
    scans: int = flag(1, "how many scans to stream")
    period_s: float | None = flag(None, "from one scan's start to the next (default: 7/6 of a scan's length)", float)
    same_noise: bool = flag(False, "give every scan the first one's seed, if senders cannot prepare frames in time")
    free_frames: bool = flag(False, "senders free each frame once it is saved, if they share the nodes' memory")
    beamlines: float = flag(0.0, "stream four unlike beamlines instead, with this share of their rows")
    scale: float = flag(1.0, "of the columns, the frames and their rate, so that bytes shrink with its square")

    def __post_init__(self) -> None:
        scan_path(f"{self.name}-{self.scans}")
        if min(self.scans, self.passes) < 1 or self.seed < 0:
            raise invalid("--scans and --passes must be 1 or more, and --seed 0 or more.")
        if self.free_frames and self.same_noise:
            raise invalid("--same-noise needs the frames again, so it cannot go with --free-frames.")
        if self.period_s is not None and not self.period_s >= 0:
            raise invalid("--period-s must be 0 or more.")
        self.series  # noqa: B018 (building the settings checks them)

    @functools.cached_property
    def settings(self) -> ScanSettings:
        optics = {"paganin": self.paganin, "energy_kev": 20, "distance_mm": 160, "pixel_size_um": 2}
        return self.scaled(self.rows, self.columns, self.angles, self.fps).changed(optics if self.paganin else {})

    def scaled(self, rows: int, columns: int, angles: int, fps: float) -> ScanSettings:
        columns, angles, flats, darks = (math.ceil(n * self.scale) for n in (columns, angles, self.flats, self.darks))
        flats = max(flats, 3 * self.ordinary)  # Late corrections need two opening flats.
        settings = synthetic_settings(rows, columns, angles, flats, darks, fps * self.scale, self.deadline_s)
        order = sorted(range(angles), key=lambda number: number % self.passes)
        recipe: dict[str, Any] = {
            "tolerance": self.tolerance,
            "angles_deg": tuple(self.turn_deg * k / angles for k in order),
        }
        if self.golden:
            recipe["angles_deg"] = tuple(k * self.turn_deg * (math.sqrt(5) - 1) / 2 % self.turn_deg for k in order)
        if self.off_middle is not None:
            recipe["center"] = (columns - 1) / 2 + self.off_middle * self.scale
        if self.ordinary:
            recipe |= {"remove_rings": True, "closing_flats": flats // 2, "flats_last": True}
        corrections: dict[str, dict[str, Any]] = {
            "shifts": {"shifts_px": [(math.sin(number) / 2, math.cos(number) / 2) for number in range(angles)]},
            "lens": {"distortion": Lens(columns / 2, rows / 2, (1, 0, 0.002 / columns**2))},
            "hardening": {"beam_hardening": (1, 0.1)},
            "helix": {"helical_rows_per_turn": -rows},
            "sorting": {"ring_method": "sorting"},
        }
        for name in filter(None, self.correct.split(",")):
            recipe |= corrections[name]
        return settings.changed(recipe)

    @functools.cached_property
    def series(self) -> list[Scan]:
        """In the order in which they start."""
        if self.beamlines:
            scans: list[Scan] = []
            for number, (group, beamline) in enumerate(_BEAMLINES.items()):
                name, seed = f"{group}/{self.name.partition('/')[2]}", self.seed + number * _SEEDS_A_BEAMLINE
                scans += beamline.scans(name, seed, self)
            return sorted(scans, key=lambda scan: scan.start_s)
        period_s = self.settings.frames / self.fps * 7 / 6 if self.period_s is None else self.period_s
        return [
            Scan(
                f"{self.name}-{n}",
                self.seed + (0 if self.same_noise else n),
                n * period_s,
                self.settings,
                self.find_center or (self.ordinary and not self.give_center),
            )
            for n in range(self.scans)
        ]

    @property
    def computable_s(self) -> float:
        """When computing can begin, from the start: once the flats and a projection are due."""
        first = self.series[0].settings
        return last_due_s(first) if self.flats_last else (first.darks + first.flats) / first.fps

    def __str__(self) -> str:
        scaled = [f"scaled by {self.scale:g}"] * (self.scale != 1)
        if self.beamlines:
            return ", ".join([f"{len(self.series)} from four unlike beamlines", f"rows x {self.beamlines:g}", *scaled])
        rounding = "rounded by the noise" if self.tolerance is None else f"rounded to {self.tolerance:g}"
        traits = [
            f"{self.scans} x ({self.angles} x {self.rows} x {self.columns}) at {self.fps:g} frames/s",
            f"{self.settings.frame_bytes * self.fps / 1e6:.0f} MB/s",
            "flats last" if self.flats_last else "ordinary" if self.ordinary else "flats first",
            *[f"{self.turn_deg:g} degrees in {self.passes} passes"] * ((self.turn_deg, self.passes) != (180, 1)),
            *["golden angles"] * self.golden,
            *[f"corrected for {self.correct}"] * bool(self.correct),
            *[f"phase retrieval with margins of {self.settings.margin_rows} rows"] * bool(self.paganin),
            "slices unrounded" if self.tolerance == 0 else f"slices {rounding}",
            *["no centre given"] * self.find_center,
            *["centre given"] * self.give_center,
            *scaled,
        ]
        if self.scans > 1:
            noise = "the SAME noise in every scan" if self.same_noise else "fresh noise in every scan"
            traits += [f"one every {self.series[1].start_s:.3g} s", noise]
        return ", ".join(traits)
