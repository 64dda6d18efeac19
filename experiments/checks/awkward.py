"""Good scans that strain the check's assumptions: starved of counts, periodic, round in a drifting beam, or porous."""

import functools
from collections.abc import Callable
from dataclasses import dataclass, fields
from typing import Any

import numpy as np
from scipy.ndimage import gaussian_filter1d

from experiments.centers import periodic
from experiments.checks.scans import GOOD, Made


def starved(scan: Made) -> Made:
    """The thickest part lets a few counts through, or none."""
    rng = np.random.default_rng([scan.seed, 3])
    counts = rng.choice([2000, 18_000])
    return scan.but(counts=counts, attenuation=np.log(counts) * rng.uniform(0.75, 1.5))


def _centred(scan: Made) -> Made:
    """A cylinder with faint grains, within a few pixels of the axis."""
    off_axis = np.random.default_rng([scan.seed, 4]).uniform(0, 4) / scan.columns
    return scan.but(size=0.7, flatness=1, off_axis=off_axis, body=4, attenuation=0.25)


def centred_in_a_drifting_beam(scan: Made) -> Made:
    return _centred(scan).but(rise_of_stripes=np.random.default_rng([scan.seed, 5]).uniform(0.05, 0.3))


def dense_in_a_swaying_beam(scan: Made) -> Made:
    """A round rod on the axis, in four interlaced passes. The beam's stripes go to and fro several times."""
    rng, count = np.random.default_rng([scan.seed, 6]), len(scan.angles)
    across = np.linspace(-1, 1, scan.columns) + 0.04 * np.sin(np.linspace(0, rng.uniform(20, 40), count))[:, None]
    stripes = 1 + sum(0.04 * np.sin(f * across + rng.uniform(0, 6)) for f in (9, 17, 23, 31, 38))
    angles = np.concatenate([scan.angles[k::4] for k in range(4)])
    rod = scan.but(size=0.8, flatness=1, off_axis=0, grains=0, attenuation=rng.uniform(3, 6), angles=angles)
    return rod.but(spoil=lambda transmission: transmission * stripes)


@dataclass(frozen=True)
class Regular(Made):
    """The rods of `experiments.centers.periodic`."""

    sample: str = "fibres"

    def _integrals(self, row: int, time: np.ndarray) -> np.ndarray:
        return self._rods

    @functools.cached_property
    def _rods(self) -> np.ndarray:
        parts = periodic.SAMPLES[self.sample](np.random.default_rng(self.seed), self.size * self.columns / 2)
        return periodic.integrals(parts, self.angles, self.columns, self.center)


@dataclass(frozen=True)
class Porous(Made):
    """A tall cylinder, a tenth of which is round pores."""

    pore_px: float = 5

    def _integrals(self, row: int, time: np.ndarray) -> np.ndarray:
        rng, radius, tilt = np.random.default_rng(self.seed), self.size * self.columns / 2, np.radians(self.tilt_deg)
        height = self.rows + self.columns * abs(np.sin(tilt)) + 4 * self.pore_px
        count = int(0.1 * np.pi * radius**2 * height / (4.19 * self.pore_px**3))
        places = (radius - 2 * self.pore_px) * np.sqrt(rng.random(count)) * np.exp(2j * np.pi * rng.random(count))
        heights, sizes = height * rng.uniform(-0.5, 0.5, count), self.pore_px * rng.uniform(0.7, 1.3, count)
        up, across = row - (self.rows - 1) / 2, np.arange(self.columns) - self.center
        turn, middle = np.exp(-1j * np.radians(self.angles))[:, None], self.place * self.columns / 2
        u = across * np.cos(tilt) - up * np.sin(tilt) - (middle * turn).real
        chords = np.sqrt(np.maximum(radius**2 - u**2, 0))
        near = np.abs(heights * np.cos(tilt) - up) < sizes + (radius + abs(middle)) * abs(np.sin(tilt))
        seen = ((places[near] + middle) * turn).real
        columns = self.center + seen * np.cos(tilt) + heights[near] * np.sin(tilt)
        cuts = sizes[near] ** 2 - (heights[near] * np.cos(tilt) - seen * np.sin(tilt) - up) ** 2
        for step in range(-2 * int(self.pore_px), 2 * int(self.pore_px) + 1):
            at = np.rint(columns).astype(int) + step
            inside = np.nonzero((at >= 0) & (at < self.columns) & (cuts > (at - columns) ** 2))
            np.subtract.at(chords, (inside[0], at[inside]), np.sqrt((cuts - (at - columns) ** 2)[inside]))
        return np.asarray(gaussian_filter1d(chords, 0.5) * self.attenuation / radius)


def _fields(scan: Made) -> dict[str, Any]:
    return {field.name: getattr(scan, field.name) for field in fields(Made)}


def regular(scan: Made, sample: str = "fibres", size: float = 0.72) -> Made:
    count = (600, 360, 900)[scan.seed % 3]
    angles = np.arange(count + scan.seed % 2) * 180 / count
    own = {"columns": max(300, scan.columns), "angles": angles, "size": size, "rows": 8}
    return Regular(**_fields(scan) | own, sample=sample)


def porous(scan: Made, tilt_deg: float = 0, size: float = 0.8) -> Made:
    own = {"columns": max(256, scan.columns), "rows": 128, "size": size, "off_axis": scan.off_axis / 3}
    return Porous(**_fields(scan) | own | {"tilt_deg": tilt_deg}, pore_px=3 + scan.seed % 4)


AWKWARD: dict[str, Callable[[Made], Made]] = {
    "starved": starved,
    "starved, centred": lambda s: starved(_centred(s)).but(body=1, grains=2),
    "starved, wide": lambda s: starved(GOOD["wide"](s)),
    "centred, in a drifting beam": centred_in_a_drifting_beam,
    "fibres": regular,
    "plates": lambda s: regular(s, "plates"),
    "wide fibres": lambda s: regular(s, size=1.6),
    "wide plates": lambda s: regular(s, "plates", 1.6),
    "porous": porous,
}


def long_plate(scan: Made) -> Made:
    """It is thin, and longer than the view."""
    rng = np.random.default_rng([scan.seed, 9])
    size, flatness, attenuation = rng.uniform(1.2, 2.5), rng.uniform(0.01, 0.06), rng.uniform(2, 8)
    plate = scan.but(rows=4, size=size, flatness=flatness, attenuation=attenuation)
    return plate.but(grains=int(rng.choice([0, 12])), off_axis=rng.uniform(0, 0.15))


def drifting_axis(scan: Made) -> Made:
    """The picture creeps aside by 3 to 12 columns, steadily or as a stage does that warms up. The angles are right."""
    rng = np.random.default_rng([scan.seed, 10])
    by, warms = rng.uniform(3, 12) * rng.choice([-1, 1]), rng.random() < 0.5
    angles, off_axis = scan.angles * rng.choice([1, 2, 2]), scan.off_axis * rng.choice([0.1, 0.3, 1])
    angles = np.arange(len(angles)) * 111.246 if scan.seed % 8 == 7 else angles
    own = scan.but(rows=4, angles=angles, off_axis=off_axis, flatness=rng.choice([1, scan.flatness]), given_px=None)
    return own.but(shift_px=lambda time: by * ((1 - np.exp(-3 * time) if warms else time) - 0.5))


@dataclass(frozen=True)
class Loose(Made):
    """Round grains in air, each of which few rows cut."""

    grain_px: tuple[float, float] = 2, 6

    @functools.cached_property
    def _grains(self) -> np.ndarray:
        """Each one's x, y, row and radius."""
        least, most = self.grain_px
        rng, margin = np.random.default_rng(self.seed), most + 2
        return rng.uniform((-5, -48, margin, least), (55, 12, self.rows - margin, most), (self.grains, 4))

    @property
    def move(self) -> complex:
        """What centres them."""
        x, y, _, radius = self._grains.T
        return -complex(np.average(x + 1j * y, weights=radius**3))

    def _integrals(self, row: int, time: np.ndarray) -> np.ndarray:
        radians, u = np.radians(self.angles)[:, None], np.arange(self.columns) - self.center
        total = np.zeros((len(radians), self.columns))
        for x, y, z, radius in self._grains[np.abs(self._grains[:, 2] - row) < self._grains[:, 3]]:
            away = u - x * np.cos(radians) - y * np.sin(radians)
            total += np.sqrt(np.maximum(radius**2 - away**2 - (row - z) ** 2, 0))
        return total * 0.2 / self.grain_px[1]


def _loose(grains: int, grain_px: tuple[float, float]) -> Callable[[int], Loose]:
    return lambda seed: Loose(seed=seed, rows=96, angles=np.arange(120) * 1.5, grains=grains, grain_px=grain_px)


LOOSE = {
    "one grain": _loose(1, (15, 30)),
    "three large grains": _loose(3, (10, 20)),
    "12 grains": _loose(12, (2, 6)),
    "60 grains": _loose(60, (2, 6)),
    "400 grains": _loose(400, (2, 6)),
}
