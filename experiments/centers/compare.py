"""Compares ways to find the centre: `python -m experiments.centers.compare`.

The engine chooses its own rows. The other methods get the median of four whole sinograms, each the mean of up to
eight rows, spread over the part of the height where the sample is.
"""

import functools
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import h5py
import numpy as np
import typer
from msgspec.structs import replace
from scipy import ndimage

from benchmarks.scenes import AWKWARD, Scene
from experiments.centers.methods import centroid, double_wedge, least_negative, nearest_pair
from slicefarm.engine import Threads, find_center, reconstruct
from slicefarm.model.scan import FRAME_KINDS, ScanSettings

DATA = Path(__file__).resolve().parents[3] / "shared" / "data"
KNOWN_CENTER = 295.85
METHODS = {
    "nearest pair": nearest_pair,
    "centroid": centroid,
    "double wedge": double_wedge,
    "double wedge, angles unblurred": functools.partial(double_wedge, blur_angles=0),
    "least negative": least_negative,
}


def answers(settings, frames, height=(0, 1)):
    """Each method's centre and seconds."""
    filled = range(settings.rows)[round(height[0] * settings.rows) : round(height[1] * settings.rows)]
    sinograms = []
    for rows in np.array_split(filled, min(4, len(filled))):
        dark, flat, counts = (frames[kind][:, rows[-8:]].astype(float) for kind in FRAME_KINDS)
        transmission = (counts - dark.mean(axis=0)) / np.maximum(flat.mean(axis=0) - dark.mean(axis=0), 1e-6)
        sinograms.append(-np.log(np.maximum(transmission, 1e-4)).mean(axis=1))

    def timed(search):
        began = time.process_time()
        return search(), time.process_time() - began

    def median_of(method):
        return np.median([method(sinogram, np.array(settings.angles_deg)) for sinogram in sinograms])

    engine = timed(lambda: find_center(settings, reader(frames)).center)
    return np.array([engine, *(timed(functools.partial(median_of, method)) for method in METHODS.values())])


def reader(frames):
    return lambda kind, indices, rows: frames[kind][list(indices), rows.start : rows.stop]


def errors(name, seed):
    scene = Scene(seed=seed, **AWKWARD[name])
    frames = {kind: scene.read_band(kind, range(scene.settings.count(kind)), range(scene.rows)) for kind in FRAME_KINDS}
    return np.abs(answers(scene.settings, frames, scene.height) - [scene.center, 0])


def real_scans():
    with h5py.File(DATA / "pin/pin.nx") as file:
        stack = file["entry0000/instrument/detector/data"][:]
    settings = ScanSettings(rows=135, columns=160, angles_deg=tuple(2 * k - 88.2 for k in range(91)), flats=1, darks=1)
    yield "pin", settings, dict(zip(FRAME_KINDS, np.split(stack, [1, 2]), strict=True))
    with h5py.File(DATA / "tooth/tooth.h5") as file:
        frames = {
            kind: file["exchange"][name][:]
            for kind, name in zip(FRAME_KINDS, ("data_dark", "data_white", "data"), strict=True)
        }
        angles_deg = tuple(file["exchange/theta"][:].tolist())
    settings = ScanSettings(rows=2, columns=640, angles_deg=angles_deg, flats=10, darks=10, dtype="float32")
    yield "tooth", settings, frames
    yield f"tooth's slice, projected about {KNOWN_CENTER}", *projected_again(settings, frames)


def projected_again(settings, frames):
    """The same sample and angles, about a centre that is known."""
    with Threads(1) as threads:
        image = next(reconstruct(replace(settings, center=KNOWN_CENTER), reader(frames), threads))
    columns, finer = settings.columns, 8
    x, y = np.meshgrid(np.arange(columns) - columns // 2, columns // 2 - 1 - np.arange(columns))
    inside, lines = np.hypot(x, y) < 200, []
    for angle in np.radians(settings.angles_deg):
        places = np.rint((KNOWN_CENTER + x[inside] * np.cos(angle) + y[inside] * np.sin(angle)) * finer).astype(int)
        lines.append(ndimage.gaussian_filter(np.bincount(places, image[inside], columns * finer), 6)[::finer] * finer)
    counts = np.exp(-np.array(lines, np.float32))[:, None]
    ones = np.ones_like(counts[:1])
    return replace(settings, rows=1, flats=1, darks=1), {"darks": 0 * ones, "flats": ones, "projections": counts}


def print_row(name, cells):
    print(f"| {name} | {' | '.join(cells)} |", flush=True)


def main(seeds: int = 5, first_seed: int = 1000, processes: int = 4) -> None:
    """Prints the real scans' centres, then each kind of synthetic scan's worst error in columns."""
    print_row("Scan", ["engine", *METHODS])
    print_row("---", ["---"] * (len(METHODS) + 1))
    for name, settings, frames in real_scans() if DATA.is_dir() else ():
        print_row(name, (f"{center:.2f}" for center in answers(settings, frames)[:, 0]))
    runs = {}
    with ProcessPoolExecutor(processes) as pool:
        for name in AWKWARD if seeds else ():
            runs[name] = np.array(list(pool.map(errors, [name] * seeds, range(first_seed, first_seed + seeds))))
            print_row(name, (f"{error:.2f}" for error in runs[name][..., 0].max(axis=0)))
    if runs:
        every = np.concatenate(list(runs.values()))[..., 0]
        print_row("Median error", (f"{error:.2f}" for error in np.median(every, axis=0)))
        print_row(f"Within 0.5, of {len(every)}", map(str, (every <= 0.5).sum(axis=0)))
        print_row("Core-seconds at 2048 columns", (f"{cost:.2f}" for cost in runs["2048 columns"][..., 1].mean(axis=0)))


if __name__ == "__main__":
    typer.run(main)
