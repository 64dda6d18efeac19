"""Rounding by the noise against its bound, on made-up scans of every kind: `python -m benchmarks.rounding`."""

import argparse
import os
from concurrent.futures import ProcessPoolExecutor
from typing import Any

import numpy as np
from msgspec.structs import replace

from benchmarks.phantoms import SAMPLES, Phantom
from benchmarks.sectors import ORDERS, ORDINARY, PHASE, Frames, photon_noise, rms, summed
from slicefarm.blobs.pictures import reduced
from slicefarm.engine import RunningSum
from slicefarm.engine.sectors.sector_sum import SectorSum
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import MOST_SHIFT, in_sectors

_RECIPES: list[dict[str, Any]] = [
    {},
    ORDINARY,
    PHASE,
    PHASE | ORDINARY | {"paganin": 1000},
    {"bin": 2},
    {"filter": "ramlak", "sharp": True},
    ORDINARY | {"filter": "parzen"},
    {"ring_strength": 4},
    {"tilt_deg": 0.4, "remove_zingers": True},
]


def shares_of_bound(settings: ScanSettings, frames: Frames, noise: np.ndarray, row: int = 0) -> tuple[np.ndarray, bool]:
    """How much of what is promised the slice differs from the unrounded one, plain and binned by 16.

    Also whether it was made in sectors.
    """
    closed = summed(SectorSum, settings, frames, row).close(0) if in_sectors(settings) else None
    image = closed.final.image if closed else summed(RunningSum, settings, frames, row).slice(0)
    exact = summed(RunningSum, replace(settings, tolerance=0), frames, row).slice(0)
    error, side = image - exact, len(image) // 16
    errors = rms(error), rms(reduced(error, side))
    return np.divide(errors, np.maximum([rms(noise) / 20, rms(reduced(noise, side)) / 10], 1e-4 * rms(exact))), bool(
        closed
    )


def trial(seed: int) -> tuple[str, np.ndarray, bool]:
    rng = np.random.default_rng(seed)
    columns, order = int(rng.choice([64, 100, 256, 512, 512, 640, 801])), str(rng.choice([*ORDERS, "half", "stitched"]))
    count, recipe = max(64, int(columns * rng.uniform(0.3, 1.6))), _RECIPES[seed % len(_RECIPES)]
    off_middle = rng.uniform(0.1, 0.45) if order == "stitched" else rng.uniform(-MOST_SHIFT, MOST_SHIFT)
    phantom = Phantom(
        list(SAMPLES)[seed % len(SAMPLES)],
        9 if recipe.keys() & {"paganin", "bin", "tilt_deg"} else 1,
        columns,
        rng.uniform(-180, 180) + ORDERS.get(order, ORDERS["full"])(count),
        off_middle * columns,
        10 ** rng.uniform(1.5, 7),
        rng.choice([0, 0, 0.7, 1.5]),
        rng.uniform(0, 0.03),
        seed,
    )
    recipe = recipe | ({"center_guess": (columns - 1) / 2} if rng.random() < 0.5 else {})
    recipe |= {"slice_width": 2 * columns} if rng.random() < 0.1 else {}
    row = (settings := phantom.settings(**recipe)).slices // 2
    name = f"{seed}: {phantom.sample}, {order}, {count} x {columns}, {phantom.photons:.0f} photons, blur {phantom.blur}"
    return f"{name}, {recipe}", *shares_of_bound(settings, phantom.frames(), photon_noise(phantom, settings, row), row)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=99)
    parser.add_argument("--first-seed", type=int, default=0)
    flags = parser.parse_args()
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        trials = list(pool.map(trial, range(flags.first_seed, flags.first_seed + flags.seeds)))
    for name, shares, is_in_sectors in trials:
        print(*shares.round(3), "sectors" if is_in_sectors else "exact", name)
    every = np.array([shares for _, shares, _ in trials])
    print(f"{sum(each for *_, each in trials)} of {len(trials)} in sectors. Shares of the bound, plain and binned:")
    print("median", np.median(every, axis=0).round(3), "worst", every.max(axis=0).round(3))
