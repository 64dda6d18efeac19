"""Compares ring removal at several strengths with Algotom's, on real scans and a phantom with stripes put in.

python -m experiments.rings [--data ../shared/data]
"""

import argparse
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
from algotom.prep.removal import remove_all_stripe
from scipy.ndimage import gaussian_filter

from benchmarks.scenes import Scene, turn
from slicefarm import engine
from slicefarm.model.scan import ScanSettings
from slicefarm.sources.files import Choices, open_scan
from slicefarm.sources.source import Source

STRIPES = "none", "narrow", "wide", "soft", "partial", "dead"


def sinogram_of(source: Source, row: int) -> np.ndarray:
    """Transmissions, as (projection, column)."""
    darks, flats, projections = (
        source.read_band(kind, range(source.settings.count(kind)), range(row, row + 1))[:, 0].astype(float)
        for kind in ("darks", "flats", "projections")
    )
    return np.asarray((projections - darks.mean(axis=0)) / (flats.mean(axis=0) - darks.mean(axis=0)))


def slice_of(sinogram: np.ndarray, angles_deg: Any, center: float, **recipe: Any) -> np.ndarray:
    shape = {"rows": 1, "columns": sinogram.shape[1], "angles_deg": tuple(angles_deg), "dtype": "float32"}
    settings = ScanSettings(**shape | recipe, center=center, flats=0, flat_value=1)
    with engine.Threads(1) as threads:
        return next(engine.reconstruct(settings, lambda _, some, __: np.float32(sinogram[some, None]), threads))


def striped(sinogram: np.ndarray, center: float, kind: str, seed: int = 0) -> np.ndarray:
    """With four stripes of one kind, at different distances from the axis."""
    rng, spoilt, (count, columns) = np.random.default_rng(seed), sinogram.copy(), sinogram.shape
    for place in np.array([-0.3, 0.22, -0.14, 0.07]) + rng.uniform(-0.015, 0.015, 4):
        at, gain, first = round(center + place * columns), 1 + rng.choice([-0.08, 0.08]), rng.integers(count // 2)
        if kind == "dead":
            spoilt[:, at : at + 2] = rng.uniform(0.3, 1)
        elif kind == "partial":
            spoilt[first : first + count // 3, at : at + 2] *= gain
        elif kind == "soft":
            spoilt *= gaussian_filter(np.where(abs(np.arange(columns) - at) < max(3, columns // 90), gain, 1), 1.5)
        elif kind != "none":
            spoilt[:, at : at + (2 if kind == "narrow" else max(6, columns // 45))] *= gain
    return spoilt


def errors(sinogram: np.ndarray, angles_deg: Any, center: float, kind: str, seed: int = 0) -> dict[str, float]:
    """By method: how far its slice is from that of the scan without the new stripes, as a share of that one's RMS.

    The scan's own narrow rings are taken out of that slice, and both are smoothed by a pixel.
    """

    def smooth(lines: np.ndarray, **recipe: Any) -> np.ndarray:
        return np.asarray(gaussian_filter(slice_of(lines, angles_deg, center, **recipe), 1))

    spoilt, clean = striped(sinogram, center, kind, seed), smooth(sinogram, remove_rings=True)
    methods: dict[str, Callable[[], np.ndarray]] = {
        "none": lambda: smooth(spoilt),
        **{f"strength {k}": lambda k=k: smooth(spoilt, ring_strength=k) for k in (1, 2, 3, 5)},
        "Algotom": lambda: smooth(remove_all_stripe(np.float32(spoilt))),
        "Algotom, narrower": lambda: smooth(remove_all_stripe(np.float32(spoilt), 3, 31, 7)),
    }
    return {name: float(np.linalg.norm(make() - clean) / np.linalg.norm(clean)) for name, make in methods.items()}


def scans(data: Path | None) -> Iterator[tuple[str, np.ndarray, Any, float]]:
    scene = Scene(seed=7, rows=1, beam=50_000, angles_deg=turn(180, 600))
    yield "phantom", sinogram_of(scene, 0), scene.settings.angles_deg, scene.center
    for file, row, center in (("tooth/tooth.h5", 0, 296), ("pin/pin.nx", 100, 85.8)) if data else ():
        with open_scan(data / file, Choices(center=center)) as scan:
            yield file.partition("/")[0], sinogram_of(scan, row), scan.settings.angles_deg, center


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, help="The folder with the tooth and the pin.")
    for name, *scan in scans(parser.parse_args().data):
        for kind in STRIPES:
            runs = [errors(*scan, kind, seed) for seed in range(1 if kind == "none" else 3)]
            print(name, kind, {method: round(np.mean([run[method] for run in runs]).item(), 3) for method in runs[0]})


if __name__ == "__main__":
    main()
