"""Counts right, doubted and silently wrong centres for samples that repeat themselves, and the report's advice.

python -m experiments.centers.periodic [--seeds 12] [--first-seed 0] [--only PATTERN]
"""

import argparse
import functools
import re
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace
from scipy.ndimage import gaussian_filter1d

from slicefarm.engine import find_center
from slicefarm.engine.check import check_scan, report_of
from slicefarm.model.errors import Problem
from slicefarm.model.scan import FrameKind, ScanSettings

Part = tuple[complex, float, float, float]
"""An elliptic rod: its place, its half axes along x and y, and its attenuation per pixel."""


def integrals(parts: Sequence[Part], angles_deg: np.ndarray, columns: int, center: float) -> np.ndarray:
    """(projection, column). Each pixel is the mean of two rays, and the detector blurs a little."""
    radians, total = np.radians(angles_deg)[:, None], np.zeros((len(angles_deg), 2 * columns + 2), np.float32)
    for place, a, b, density in parts:
        middle, reach = (
            center + (place * np.exp(-1j * radians)).real,
            np.hypot(a * np.cos(radians), b * np.sin(radians)),
        )
        first = np.floor(2 * (middle - reach)).astype(int).clip(0)
        rays = np.minimum(first + np.arange(min(2 * columns + 1, int(4 * max(a, b)) + 4)), 2 * columns + 1)
        away = np.float32((rays / 2 - 0.25 - middle) / reach)
        chords = np.float32(2 * density * a * b / reach) * np.sqrt(np.maximum(1 - away * away, 0))
        total[np.arange(len(total))[:, None], rays] += chords
    return np.asarray(gaussian_filter1d(total[:, :-2].reshape(len(total), columns, 2).mean(axis=2), 0.6))


@dataclass
class Rods:
    """A scan whose rows all cut the same rods."""

    parts: Sequence[Part]
    angles_deg: np.ndarray
    columns: int
    center: float
    counts: float = 18_000
    rows: int = 8
    exact_flats: bool = False
    """Their noise would draw rings."""

    @property
    def settings(self) -> ScanSettings:
        angles_deg = tuple(self.angles_deg.tolist())
        return ScanSettings(rows=self.rows, columns=self.columns, angles_deg=angles_deg, flats=10, darks=0)

    @functools.cached_property
    def frames(self) -> dict[FrameKind, np.ndarray]:
        rng = np.random.default_rng(len(self.parts))
        beam = self.counts * rng.uniform(0.97, 1.03, (self.rows, self.columns))
        shadow = np.exp(-integrals(self.parts, self.angles_deg, self.columns, self.center))[:, None]
        flats = np.stack([beam.round() if self.exact_flats else rng.poisson(beam) for _ in range(10)]).astype(np.uint16)
        return {"darks": flats[:0], "flats": flats, "projections": rng.poisson(beam * shadow).astype(np.uint16)}

    def read_band(self, kind: FrameKind, frames: Sequence[int], rows: range) -> np.ndarray:
        return self.frames[kind][list(frames), rows.start : rows.stop]


def _near(rng: np.random.Generator, least: float, most: float) -> complex:
    return complex(rng.uniform(least, most) * np.exp(2j * np.pi * rng.random()))


def grains(rng: np.random.Generator, radius: float, count: int = 30, size: float = 0.1) -> list[Part]:
    sizes = radius * size * rng.uniform(0.6, 1.6, count)
    return [(_near(rng, 0.1, 0.8) * radius, r, r, rng.choice([-0.25, 0.35]) / radius) for r in sizes]


def rock(rng: np.random.Generator, radius: float) -> list[Part]:
    return [(_near(rng, 0, 10), radius, radius, 0.4 / radius), *grains(rng, radius)]


def layers(rng: np.random.Generator, radius: float) -> list[Part]:
    """Like a wound battery."""
    at, density, thick = _near(rng, 1, 10), 0.4 / radius, rng.uniform(0.015, 0.03) * radius
    parts = [(at, radius, radius, density), *grains(rng, radius, rng.choice([0, 30]), 0.02)]
    for outer in np.linspace(0.15, 0.92, rng.integers(7, 20)) * radius:
        parts += [(at, outer, outer, density), (at, outer - thick, outer - thick, -density)]
    return parts


def fibres(rng: np.random.Generator, radius: float) -> list[Part]:
    """A square array, mostly with its rows along the beam at 0 degrees."""
    at, count, scatter = _near(rng, 0, 10), rng.integers(8, 23), rng.choice([0, 0.3, 1, 1, 2])
    grid, size, turn = (
        np.linspace(-0.68, 0.68, count) * radius,
        0.4 * radius / count,
        rng.choice([1, 1, 1, np.exp(0.3j)]),
    )
    places = at + turn * (grid + 1j * grid[:, None]).ravel() + [1, 1j] @ rng.normal(0, scatter, (2, count * count))
    return [(at, radius, radius, 0.5 / radius), *((place, size, size, 1 / radius) for place in places)]


def plates(rng: np.random.Generator, radius: float) -> list[Part]:
    """A laminate, edge on at 0 degrees."""
    at, count, scatter = _near(rng, 0, 10), rng.integers(2, 20), rng.choice([0, 0.5, 1.5])
    places = at + np.linspace(-0.7, 0.7, count) * radius + rng.normal(0, scatter, count)
    thick = min(0.3 * radius / count, 12)
    return [(at, radius, radius, 0.4 / radius), *((place, thick, 0.6 * radius, 0.5 / radius) for place in places)]


SAMPLES = {"layers": layers, "fibres": fibres, "plates": plates, "rock": rock}
VIEWS = "half acquisition", "wide half turn", "half turn in view", "wide full turn"


def random_scan(sample: Callable[[np.random.Generator, float], list[Part]], view: str, seed: int) -> Rods:
    rng = np.random.default_rng([seed, VIEWS.index(view)])
    columns = int(rng.choice([300, 400, 400, 640]))
    center, radius = columns * rng.uniform(0.45, 0.55), columns * (0.38 if "in view" in view else rng.uniform(0.7, 1))
    angles = np.arange(600 + seed % 2) * 0.3 if "half turn" in view else np.arange(720) * 0.5
    if view == "half acquisition":
        margin = columns * rng.uniform(0.1, 0.25)
        center, radius = rng.choice([margin, columns - 1 - margin]), 0.9 * (columns - margin)
    return Rods(sample(rng, radius), angles, columns, float(center), rng.choice([2000, 18_000, 18_000]))


def in_a_tilting_beam(view: str, seed: int, drift: float) -> Rods:
    scan = random_scan(plates, view, seed)
    frames, across = scan.frames["projections"], np.linspace(-1, 1, scan.columns)
    tilts = np.outer(np.linspace(0, drift, len(frames)), across + np.sin(7 * across + seed) / 4)
    frames[:] = frames * (1 + tilts[:, None])
    return scan


def outcomes(scan: Rods) -> list[str]:
    """Of the search, and of the report with the true centre and with one that is 4 columns off."""
    try:
        search = find_center(scan.settings, scan.read_band)
        is_right = abs(search.center - scan.center) <= 1
        found = [
            ("right, doubted" if is_right else "wrong, doubted") if search.doubt else "right" if is_right else "WRONG"
        ]
    except Problem:
        found = ["refused"]
    for off in (0, 4):
        settings = replace(scan.settings, center=scan.center + off)
        report = report_of(check_scan(settings, scan.read_band), settings)
        advised = [float(some) for one in report.findings for some in re.findall(r"the centre (\d+\.\d+)", one.detail)]
        if any(abs(center - scan.center) > 1.5 for center in [*advised, report.center or scan.center]):
            found.append("MISLED")
        elif off and advised:
            found.append("put right")
    return found


def trial(sample: str, view: str, seed: int) -> list[str]:
    return outcomes(random_scan(SAMPLES[sample], view, seed))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=12)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--only", default="")
    given, total = parser.parse_args(), Counter[str]()
    seeds = range(given.first_seed, given.first_seed + given.seeds)
    with ProcessPoolExecutor(4) as pool:
        for sample, view in ((s, v) for s in SAMPLES for v in VIEWS if re.search(given.only, f"{s}, {v}")):
            each = list(pool.map(functools.partial(trial, sample, view), seeds))
            total += (counts := Counter(outcome for some in each for outcome in some))
            bad = [seed for seed, some in zip(seeds, each, strict=True) if {"WRONG", "MISLED"} & set(some)]
            print(f"{sample}, {view}: {dict(sorted(counts.items()))}", *bad, flush=True)
    print(dict(sorted(total.items())))


if __name__ == "__main__":
    main()
