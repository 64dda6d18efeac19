"""How often `export --stack` joins two made-up scans rightly: `python -m experiments.stacks FIRST-SEED SEEDS`."""

import asyncio
import collections
import sys

import numpy as np
from scipy.ndimage import gaussian_filter

from slicefarm.engine import RunningSum, Threads
from slicefarm.export import stack
from slicefarm.export.metadata import Layer
from slicefarm.model.errors import Problem
from slicefarm.model.scan import ScanSettings
from slicefarm.sources.phantom import Spheroid, line_integrals

ROWS, SIDE = 48, 128
SAMPLES = {"air": (0, 0), "rod": (1, 0), "grains": (0, 8), "rod with few grains": (1, 6), "rock": (1, 60)}
TROUBLES = "none", "rings", "stripes", "blur", "hardening", "sideways", "centre"


class Scans(dict):
    """Stands in for a client."""

    async def slice(self, scan, row):
        return self[scan][row]


def made(seed):
    random = np.random.default_rng(seed)
    name, trouble = list(SAMPLES)[seed % 5], TROUBLES[seed % 7]
    apart, photons = random.integers(16, 42) + random.choice([0, 0, 0.5, 0.25]), 10 ** random.uniform(0.8, 4.3)
    (rods, grains), angles = SAMPLES[name], random.uniform(0, 180) + np.arange(90) * 2.0
    parts = [(random.choice([0, 0.15]), 0, 0, 0.65, 1000, 0.6)] * rods
    for radius in random.uniform(0.03, 0.14, grains):
        parts.append((*random.uniform(-0.4, 0.4, 2), random.uniform(0, 1.4), radius, radius, 0.8))
    across, scans = np.linspace(-1, 1, SIDE, dtype="f4"), Scans()
    for scan, first in ("upper", 0), ("lower", apart):
        sample = [Spheroid(x + 0.04 * (trouble == "sideways" and first > 0), *rest) for x, *rest in parts]
        heights = ((first + np.arange(ROWS)) * 2 / SIDE).astype("f4")
        p = np.array([line_integrals(sample, angle, heights, across) for angle in angles])
        p *= 1 + 0.1 * (trouble == "hardening") * np.linspace(-1, 1, ROWS)[:, None] ** 2
        p += (trouble == "rings") * random.normal(0, 0.02, p.shape[1:])
        p += (trouble == "stripes") * gaussian_filter(random.normal(0, 0.2, p.shape[1:]), random.uniform(1, 12, 2))
        noise = random.poisson(np.exp(-p) * photons) / photons - np.exp(-p)
        frames = np.exp(-p) + gaussian_filter(noise, 0.5 * (trouble == "blur"), axes=(1, 2))
        center = 63.5 + (trouble == "centre") * random.uniform(-0.5, 0.5)
        shape = {"rows": ROWS, "columns": SIDE, "angles_deg": angles, "dtype": "float32", "flats": 0, "flat_value": 1}
        running = RunningSum(ScanSettings(**shape, center=center), ROWS, Threads(1))
        running.add("projections", frames.astype("f4"))
        scans[scan] = [running.slice(row).copy() for row in range(ROWS)]
    return scans, apart, f"{name}, {trouble}, {photons:.0f} photons, {apart} apart"


def joined(scans, given):
    """The lower scan's offset, or None if the export is refused."""
    layers = (Layer(scan, "", len(scans[scan]), (z, 0, 0)) for scan, z in zip(scans, (0, given), strict=True))
    try:
        return asyncio.run(stack._step(scans, *layers, {scan: range(len(scans[scan])) for scan in scans}, False)).by
    except Problem:
        return None


if __name__ == "__main__":
    counts, (first, seeds) = collections.Counter(), map(int, sys.argv[1:])
    for seed in range(first, first + seeds):
        scans, apart, about = made(seed)
        for off in (0, 3, -6, -18) if seed % 5 > 1 else (0,):
            found = joined(scans, apart + off)
            counts[off, "refused" if not found else "right" if abs(found[0] - apart) <= 1 else "wrong"] += 1
    for (off, outcome), count in sorted(counts.items()):
        print(f"Given {off} slices off: {count} {outcome}")
