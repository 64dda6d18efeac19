"""Noisy scans of random samples with a known centre, each awkward in its own way."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings

DARK_COUNTS = 100


def turn(degrees: float, count: int, start: float = 0, end_point: bool = False) -> np.ndarray:
    return start + np.linspace(0, degrees, count, endpoint=end_point)


@dataclass
class Scene:
    """Lengths are shares of the detector's width. The sample is a body with grains, all upright elliptic rods."""

    seed: int = 0
    rows: int = 32
    columns: int = 400
    angles_deg: Any = None
    axis: float = 0.52
    radius: float = 0.33
    off_axis: float = 0.08
    grains: int = 40
    attenuation: float = 1.0
    """Through the middle of the body."""
    height: tuple[float, float] = (0, 1)
    """The part of the rows that the sample is in."""
    tilt: float = 0
    """Columns that the axis moves from the first row to the last."""
    beam: float = 5000
    air: float = 1
    glow: float = 0
    """How much a broad patch of the beam has brightened since the flats."""
    stripes: float = 0
    """How far each pixel's gain has moved since the flats. One pixel in fifty has moved ten times as far."""

    def __post_init__(self) -> None:
        random = np.random.default_rng(self.seed)
        self.angles_deg = turn(180, 300) if self.angles_deg is None else np.asarray(self.angles_deg, float)
        self.center = self.axis * (self.columns - 1) + random.uniform(-0.5, 0.5)
        self.settings = ScanSettings(
            rows=self.rows, columns=self.columns, angles_deg=tuple(self.angles_deg.tolist()), flats=10, darks=5
        )
        shape, radius = (self.rows, self.columns), self.radius * self.columns
        self._gain = self.beam * (1 + 0.03 * random.standard_normal(shape))
        self._drift = np.exp(
            self.stripes * random.standard_normal(shape) * np.where(random.random(shape) < 0.02, 10, 1)
        )
        self._drift *= 1 + self.glow * np.exp(-(np.linspace(-3, 7, self.columns) ** 2))
        middle = self.off_axis * self.columns * np.exp(2j * np.pi * random.random())
        density = self.attenuation / (2 * radius)
        self.rods = [(middle, radius, radius * (0.8 if self.grains else 1), random.uniform(0, np.pi), density)]
        for _ in range(self.grains):
            place = middle + 0.7 * radius * np.sqrt(random.random()) * np.exp(2j * np.pi * random.random())
            sides = min(radius, 0.4 * self.columns) * random.uniform(0.02, 0.12, 2)
            self.rods.append((place, *sides, random.uniform(0, np.pi), density * random.uniform(-1, 2)))

    def line_integrals(self, frames: Sequence[int], center: float) -> np.ndarray:
        """(frame, column), each the mean of two rays."""
        angles = np.radians(self.angles_deg[list(frames)])[:, None]
        offsets = np.arange(2 * self.columns) / 2 - 0.25 - center
        total = np.zeros((len(angles), len(offsets)))
        for place, long, short, heading, density in self.rods:
            across = offsets - place.real * np.cos(angles) - place.imag * np.sin(angles)
            reach = (long * np.cos(angles - heading)) ** 2 + (short * np.sin(angles - heading)) ** 2
            total += 2 * density * long * short / reach * np.sqrt(np.maximum(reach - across**2, 0))
        return (total[:, ::2] + total[:, 1::2]) / 2

    def read_band(self, kind: FrameKind, frames: Sequence[int], rows: range) -> np.ndarray:
        """Any tilt is in steps, from one band to the next."""
        photons = np.tile(self._gain[rows] * (kind != "darks"), (len(frames), 1, 1))
        if kind == "projections":
            heights = (np.array(rows) + 0.5) / self.rows
            filled = (self.height[0] <= heights) & (heights <= self.height[1])
            lines = self.line_integrals(frames, self.center + self.tilt * (heights.mean() - 0.5))
            photons *= self.air * self._drift[rows] * np.exp(-lines[:, None] * filled[:, None])
        random = np.random.default_rng([self.seed, FRAME_KINDS.index(kind), frames[0], rows.start])
        counts = random.poisson(photons) + random.normal(DARK_COUNTS, 2, photons.shape)
        return np.rint(counts).clip(0, 65535).astype(np.uint16)


_RANDOM = np.random.default_rng(0)

AWKWARD: dict[str, dict[str, Any]] = {
    "plain": {},
    "both end points": {"angles_deg": turn(180, 181, start=-88, end_point=True)},
    "coarse steps": {"angles_deg": turn(180, 90), "radius": 0.2, "off_axis": 0.2},
    "backwards": {"angles_deg": turn(-180, 300, start=37)},
    "three degrees short": {"angles_deg": turn(177, 300)},
    "full turn": {"angles_deg": turn(360, 400)},
    "full turn, odd count": {"angles_deg": turn(360, 201), "axis": 0.4},
    "270 degrees": {"angles_deg": turn(270, 333)},
    "golden angles": {"angles_deg": np.arange(300) * 111.246 % 180},
    "random angles": {"angles_deg": _RANDOM.uniform(0, 180, 400)},
    "axis far left": {"axis": 0.2, "radius": 0.12, "off_axis": 0.04},
    "axis far right, sample cut": {"axis": 0.8},
    "sample wider than the view": {"radius": 0.9, "grains": 120},
    "small sample far out": {"radius": 0.04, "off_axis": 0.35, "grains": 5},
    "bare cylinder": {"grains": 0, "off_axis": 0},
    "air at 0.6": {"air": 0.6},
    "dim beam": {"beam": 60},
    "faint sample": {"attenuation": 0.05},
    "dense sample": {"attenuation": 7},
    "stripes": {"stripes": 0.02},
    "mostly empty rows, stripes": {"rows": 256, "height": (0.6, 0.75), "stripes": 0.01},
    "mostly empty rows, beam drift": {"rows": 256, "height": (0.6, 0.75), "glow": 0.05},
    "one row": {"rows": 1},
    "two noisy rows": {"rows": 2, "beam": 500},
    "24 columns": {"columns": 24, "angles_deg": turn(180, 40), "grains": 4},
    "64 columns": {"columns": 64, "angles_deg": turn(180, 60), "grains": 10},
    "2048 columns": {"columns": 2048, "angles_deg": turn(180, 1500), "rows": 16},
}

HOPELESS: dict[str, dict[str, Any]] = {
    "no sample": {"attenuation": 0},
    "no sample, stripes": {"attenuation": 0, "stripes": 0.02, "rows": 256},
    "no sample, one row": {"attenuation": 0, "stripes": 0.01, "rows": 1},
    "no beam": {"beam": 0},
    "a quarter turn": {"angles_deg": turn(90, 100)},
    "one angle": {"angles_deg": [0]},
}

HALF_ACQUISITIONS: dict[str, dict[str, Any]] = {
    f"axis at {axis:.0%}": {"angles_deg": turn(360, 600), "axis": axis, "radius": 0.8, "off_axis": 0.03, "grains": 150}
    for axis in (0.05, 0.1, 0.2, 0.85, 0.93)
}
