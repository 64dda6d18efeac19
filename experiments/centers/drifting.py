"""Counts right, doubted and silently wrong centres in a beam that has changed smoothly since the flats.

python -m experiments.centers.drifting [--seeds 400] [--first-seed 0] [--processes 4] [--sparse]
"""

import argparse
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from experiments.centers import periodic
from experiments.centers.periodic import VIEWS, Part, integrals
from slicefarm.engine import find_center
from slicefarm.model.errors import Problem
from slicefarm.model.scan import FrameKind


def bare(rng: np.random.Generator, radius: float) -> list[Part]:
    at = rng.choice([0, 5, 30]) * np.exp(7j * rng.random()) * min(1, radius / 300)
    return [(at, radius, radius * rng.choice([1, 1, 0.85]), rng.choice([0.1, 0.4, 1]) / radius)]


def few_plates(rng: np.random.Generator, radius: float) -> list[Part]:
    places = np.linspace(-0.7, 0.7, rng.integers(2, 5)) * radius + rng.uniform(-10, 10)
    return [*bare(rng, radius), *((place, 0.03 * radius, 0.5 * radius, 0.5 / radius) for place in places)]


def faint_grains(rng: np.random.Generator, radius: float) -> list[Part]:
    grains, contrast = periodic.grains(rng, radius, rng.integers(1, 9), rng.choice([0.03, 0.1, 0.3])), rng.random() ** 2
    return [*bare(rng, radius), *((*grain[:3], contrast * grain[3]) for grain in grains)]


SAMPLES = periodic.SAMPLES | {"bare": bare, "few plates": few_plates, "faint grains": faint_grains}


def wires(rng: np.random.Generator, radius: float) -> list[Part]:
    parts = bare(rng, radius)[: rng.integers(2)]
    for _ in range(rng.integers(1, 6)):
        place, size = radius * rng.random() ** 0.5 * np.exp(7j * rng.random()), rng.uniform(2, 12)
        parts.append((place, size, size, rng.choice([0.003, 0.02])))
    return parts


def tube(rng: np.random.Generator, radius: float) -> list[Part]:
    at, outer = rng.choice([0, 3, 20]) * np.exp(7j * rng.random()), radius * rng.uniform(0.5, 1)
    inner = outer * rng.uniform(0.8, 0.97)
    return [(at, outer, outer, 0.004), (at, inner, inner, -0.004), *wires(rng, inner)[-1:] * int(rng.integers(2))]


def turned_plates(rng: np.random.Generator, radius: float) -> list[Part]:
    return [(place * 1j, b, a, density) for place, a, b, density in periodic.plates(rng, radius)]


SPARSE = {"wires": wires, "tube": tube, "few plates": few_plates, "plates": turned_plates, "faint": faint_grains}


class Drifting:
    """A random sample, view and beam. Only the frames that are read are made."""

    def __init__(self, seed: int, sparse: bool = False) -> None:
        rng, self._seed = np.random.default_rng([seed, 99]), seed
        samples = SPARSE if sparse else SAMPLES
        self.sample, self.view = list(samples)[seed % len(samples)], VIEWS[seed % len(VIEWS)]
        self._rods = rods = periodic.random_scan(samples[self.sample], self.view, seed)
        if sparse:  # Also with coarser steps, half turns that stop short, and any first angle.
            own = np.random.default_rng(seed)
            angles = rods.angles_deg[:: own.choice([1, 1, 3])]
            angles = angles * own.choice([1, 1, 0.99, 0.97, 0.9]) if "half turn" in self.view else angles
            rods.angles_deg = angles + own.choice([0, 0, own.uniform(0, 180)])
        self.settings, self.center, across = rods.settings, rods.center, np.linspace(-1, 1, rods.columns)
        self._beam = rods.counts * rng.uniform(0.97, 1.03, (rods.rows, rods.columns))
        self.drift = rng.choice([0, 1, 1, 1]) * rng.uniform(-0.04, 0.04)
        """At the edges, and at its worst. It grows through the scan, or was there from the start."""
        shape = across + rng.choice([0, 0.25, 0.5]) * np.sin(rng.uniform(2, 9) * across + 7 * rng.random())
        self._changes = np.outer(np.linspace(rng.choice([0, 0, 1]), 1, len(rods.angles_deg)), self.drift * shape)

    def read_band(self, kind: FrameKind, frames: Sequence[int], rows: range) -> np.ndarray:
        rods, shadows = self._rods, np.ones(len(frames))
        if kind == "projections":
            lines = integrals(rods.parts, rods.angles_deg[list(frames)], rods.columns, rods.center)
            shadows = np.exp(-lines) * (1 + self._changes[list(frames)])
        rngs = (np.random.default_rng([self._seed, len(kind), frame]) for frame in frames)
        counts = [rng.poisson(self._beam * shadow) for rng, shadow in zip(rngs, shadows, strict=True)]
        return np.array(counts, np.uint16)[:, rows.start : rows.stop]


def trial(seed: int, sparse: bool = False) -> tuple[str, str]:
    """The outcome, and a line about it."""
    scan = Drifting(seed, sparse)
    about = f"{seed} {scan.sample}, {scan.view}, drift {scan.drift:.3f}"
    try:
        search = find_center(scan.settings, scan.read_band)
    except Problem:
        return "refused", about
    is_right = abs(off := search.center - scan.center) <= 1
    outcome = ("right, doubted" if is_right else "wrong, doubted") if search.doubt else "right" if is_right else "WRONG"
    return outcome, f"{about}: {off:.2f} off. {search.doubt or ''}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=400)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--sparse", action="store_true", help="samples with few details, and awkward angles")
    given, total = parser.parse_args(), Counter[str]()
    with ProcessPoolExecutor(given.processes) as pool:
        seeds = range(given.first_seed, given.first_seed + given.seeds)
        for outcome, line in pool.map(trial, seeds, [given.sparse] * len(seeds)):
            total[outcome] += 1
            print(f"{outcome}: {line}", flush=True)
    print(dict(sorted(total.items())))


if __name__ == "__main__":
    main()
