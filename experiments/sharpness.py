"""What `sharp` gains in detail, and what it costs in ringing, noise and packed size.

    python -m experiments.sharpness

The response is that to a wave along the detector, taken as the means of pixels. Ringing is around a noise-free disc of
value 1, as an RMS in the air. Noise and size are those of the benchmark's scan.
"""

import itertools

import numpy as np
from msgspec.structs import replace

from slicefarm.blobs.slices import pack_slice
from slicefarm.engine import RunningSum, Threads
from slicefarm.engine.rounding import Rounded
from slicefarm.model.scan import FRAME_KINDS, ScanSettings
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings

_COLUMNS, _CENTER, _RADIUS, _FREQUENCY, _FINER = 512, 256.3, 100, 0.4, 16


def final(settings: ScanSettings, frames: dict[str, np.ndarray]) -> Rounded:
    with Threads(1) as threads:
        running = RunningSum(settings, 1, threads)
        for kind in (kind for kind in FRAME_KINDS if kind in frames):
            running.add(kind, frames[kind])
        return running.final(0)


def slice_of(profile: np.ndarray, angles: int, recipe: dict[str, object]) -> np.ndarray:
    """Of the same projection at every angle. `profile` has `_FINER` rays a pixel."""
    settings = synthetic_settings(1, _COLUMNS, angles, flats=0, darks=0)
    settings = replace(settings, center=_CENTER, dtype="float32", flat_value=1, tolerance=0, **recipe)
    line = np.exp(-profile.reshape(-1, _FINER).mean(axis=1)).astype(np.float32)
    return final(settings, {"projections": np.tile(line, (angles, 1, 1))}).image


def main() -> None:
    rays = (np.arange(_COLUMNS * _FINER) + 0.5) / _FINER - 0.5 - _CENTER
    down, right = np.mgrid[:_COLUMNS, :_COLUMNS]
    beyond = np.hypot(right - _COLUMNS // 2, _COLUMNS // 2 - 1 - down) - _RADIUS
    scan = synthetic_settings(9, 2048, 3000)
    draws = [
        {kind: source.read_band(kind, range(scan.count(kind)), range(4, 5)) for kind in FRAME_KINDS}
        for source in (SyntheticScan(scan, seed) for seed in (0, 1))
    ]
    print("| Filter | Response at 0.4 | Ringing 3 to 10 pixels from an edge | 30 to 100 | Noise | Packed size |")
    for name, sharp in itertools.product(("ramlak", "shepp", "hann", "parzen"), (False, True)):
        recipe: dict[str, object] = {"filter": name, "sharp": sharp}
        wave = slice_of(0.1 * np.cos(2 * np.pi * _FREQUENCY * rays), 1, recipe)[_COLUMNS // 2, 156:356]
        response = wave.std() * np.sqrt(2) / (0.1 * np.pi * _FREQUENCY)
        disc = 1e3 * slice_of(2e-3 * np.sqrt(np.maximum(_RADIUS**2 - rays**2, 0)), 800, recipe)
        near, far = (np.sqrt(np.mean(disc[(beyond > a) & (beyond < b)] ** 2)) for a, b in ((3, 10), (30, 100)))
        one, other = (final(scan.changed(recipe), frames) for frames in draws)
        noise = (one.image - other.image).std() / np.sqrt(2)
        size = len(pack_slice("slices/0", *one).blob) / one.image.nbytes
        print(f"| {name}{', sharp' * sharp} | {response:.2f} | {near:.1e} | {far:.1e} | {noise:.2e} | {size:.3f} |")


if __name__ == "__main__":
    main()
