"""How far ring removal changes tubes, wires and pins near the axis, and how much of real stripes it leaves in them.

python -m experiments.tubes [--seeds 40] [--first-seed 0]
"""

import argparse
import functools
from concurrent.futures import ProcessPoolExecutor
from typing import Any

import numpy as np
from msgspec.structs import replace
from scipy.ndimage import gaussian_filter

from experiments.centers.periodic import Part, Rods, grains
from slicefarm import engine

KINDS = "tube", "wire", "pin"
RECIPES = [{"ring_strength": strength, "bin": size} for size in (1, 2) for strength in (1, 3)]


def rods(kind: str, at: complex, radius: float, wall: float, rng: np.random.Generator) -> tuple[list[Part], float]:
    """Also gives the attenuation of the densest one."""
    density = min(0.01, 1 / radius)
    filling = [(at + place, *rest) for place, *rest in [(0, 0.9 * radius, 0.9 * radius, density / 5)]]
    filling += [(at + place, a, b, more / 2) for place, a, b, more in grains(rng, 0.9 * radius, 20)]
    if kind == "tube":
        return [(at, radius, radius, density), (at, radius - wall, radius - wall, -density), *filling], density
    if kind == "wire":
        return [(at, wall / 2, wall / 2, 0.05), *filling], 0.05
    return [(at, radius / 2, radius / 2, density)], density


def random_scan(kind: str, seed: int) -> tuple[Rods, float]:
    rng = np.random.default_rng([seed, KINDS.index(kind)])
    columns, off = int(rng.choice([256, 512, 512, 1024])), np.exp(rng.uniform(np.log(0.5), np.log(20)))
    at = off * np.exp(1j * rng.choice([np.pi / 2, -np.pi / 2, rng.uniform(0, 2 * np.pi)]))
    parts, density = rods(kind, at, columns * rng.uniform(0.15, 0.35), rng.uniform(3, 10), rng)
    angles, center = np.arange(600) * rng.choice([0.3, 0.3, 0.3, 0.6]), columns / 2 + rng.uniform(-5, 5)
    return Rods(parts, angles, columns, center, rng.choice([3000, 18_000]), rows=2, exact_flats=True), density


def slice_of(scan: Rods, **recipe: Any) -> np.ndarray:
    settings = replace(scan.settings, center=scan.center, **recipe)
    with engine.Threads(1) as threads:
        return np.asarray(gaussian_filter(next(engine.reconstruct(settings, scan.read_band, threads)), 1))


def trial(kind: str, seed: int) -> list[tuple[float, float]]:
    """By recipe: the greatest change, as a share of the rod's value, and the share of the stripes' error that stays."""
    (scan, density), (striped, _) = random_scan(kind, seed), random_scan(kind, seed)
    rng = np.random.default_rng(seed)
    gains = 1 + rng.normal(0, 0.04, scan.columns) * (rng.random(scan.columns) < 0.05)
    striped.frames["projections"] = np.rint(striped.frames["projections"] * gains).astype(np.uint16)
    plain = {size: (slice_of(scan, bin=size), slice_of(striped, bin=size)) for size in (1, 2)}
    found = []
    for recipe in RECIPES:
        clean, ringed = plain[recipe["bin"]]
        left = np.linalg.norm(slice_of(striped, **recipe) - clean) / np.linalg.norm(ringed - clean)
        found.append((float(np.abs(slice_of(scan, **recipe) - clean).max() / density), float(left)))
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=40)
    parser.add_argument("--first-seed", type=int, default=0)
    given = parser.parse_args()
    seeds = np.arange(given.seeds) + given.first_seed
    with ProcessPoolExecutor(4) as pool:
        for kind in KINDS:
            results = np.array(list(pool.map(functools.partial(trial, kind), seeds)))
            for recipe, (change, left) in zip(RECIPES, results.transpose(1, 2, 0), strict=True):
                over = f"{(change > 0.1).sum()} of {len(seeds)} change by over 10%, at most {change.max():.0%}"
                print(f"{kind}, {recipe}: {over}; {np.median(left):.0%} of stripes stay", *seeds[change > 0.1][:8])


if __name__ == "__main__":
    main()
