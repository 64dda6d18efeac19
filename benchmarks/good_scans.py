"""How often the engine leaves a frame out of a good scan: `python -m benchmarks.good_scans [SEEDS]`."""

import sys
from collections.abc import Callable
from typing import Any

import numpy as np
from msgspec.structs import replace

from benchmarks.scenes import DARK_COUNTS, Scene, turn
from slicefarm.engine import Threads, reconstruct
from slicefarm.model.recipe import Flaws
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings

Beam = Callable[[np.ndarray, np.ndarray, np.random.Generator], np.ndarray]
"""A factor from the time, (frame, 1, 1), and the place across the detector. Both run from 0 to 1."""

_GOLDEN = np.arange(200) * 111.246
_EMPTY = {"height": (0.5, 1)}
_BEAMS: dict[str, Beam] = {
    "decaying beam": lambda time, *_: 1 - 0.6 * time,
    "refilled beam": lambda time, *_: 1 - 0.4 * (3.3 * time % 1),
    "flickering beam": lambda time, _, random: random.normal(1, 0.1, time.shape),
    "wandering beam": lambda time, place, _: np.exp(-4 * (place - 0.5 - 0.02 * time) ** 2),
    "shaking stripes": lambda time, place, random: 1 + random.normal(0, 0.01, time.shape) * np.sin(25 * place),
    "moving slits": lambda time, place, _: (abs(place - 0.5 - 0.005 * time) < 0.42) * 1.0,
}
GOOD_SCANS: dict[str, dict[str, Any]] = {
    "plain": {},
    "empty rows": _EMPTY | {"stripes": 0.01, "glow": 0.05},
    "noisy": _EMPTY | {"beam": 30},
    "single photons": _EMPTY | {"beam": 3},
    "faint": {"attenuation": 0.03},
    "dense": {"attenuation": 12},
    "wide": {"radius": 0.9, "grains": 60},
    "wide and dense": {"radius": 0.8, "attenuation": 7, "off_axis": 0.3},
    "wide and dense, golden angles": {"radius": 0.8, "attenuation": 7, "off_axis": 0.3, "angles_deg": _GOLDEN},
    "wide and opaque": {"radius": 0.9, "attenuation": 14},
    "swinging out of view": {"radius": 0.08, "off_axis": 0.7, "grains": 3},
    "swinging out of view, golden angles": {"radius": 0.08, "off_axis": 0.7, "grains": 3, "angles_deg": _GOLDEN},
    "coarse steps": {"angles_deg": turn(180, 18), "radius": 0.2, "off_axis": 0.25},
    "24 columns": _EMPTY | {"columns": 24, "grains": 4},
} | dict.fromkeys(_BEAMS, _EMPTY)


def good_scan(name: str, seed: int, rows: int) -> tuple[ScanSettings, dict[FrameKind, np.ndarray]]:
    """Where the beam changes, half of the flats are from before the projections and half from after them."""
    scene = Scene(**{"seed": seed, "rows": rows, "columns": 200, "angles_deg": turn(180, 200)} | GOOD_SCANS[name])
    settings = replace(scene.settings, center=scene.center)
    frames = {kind: scene.read_band(kind, range(settings.count(kind)), range(rows)) for kind in FRAME_KINDS}
    if beam := _BEAMS.get(name):
        random, place = np.random.default_rng(seed), np.linspace(0, 1, settings.columns)
        times: dict[FrameKind, np.ndarray] = {
            "flats": np.linspace(0, 1, settings.flats).round(),
            "projections": np.linspace(0, 1, settings.angles),
        }
        for kind, time in times.items():
            photons = (frames[kind] - float(DARK_COUNTS)) * beam(time[:, None, None], place, random)
            frames[kind] = random.normal(photons + DARK_COUNTS, 2).round().astype(np.uint16)
    return settings, frames


def _flaws(settings: ScanSettings, frames: dict[FrameKind, np.ndarray], threads: Threads) -> list[Flaws]:
    flaws: list[Flaws] = []
    list(reconstruct(settings, lambda kind, some, rows: frames[kind][some][:, rows], threads, on_flaws=flaws.append))
    return flaws


def main(seeds: int) -> None:
    with Threads(1) as threads:
        for name in GOOD_SCANS:
            scans = [_flaws(*good_scan(name, seed, 16), threads) for seed in range(seeds)]
            alarms = [[row for row in scan if row.left_out or row.saturated_pixels] for scan in scans]
            reasons = sorted({some.reason for scan in alarms for row in scan for some in row.left_out})
            print(f"{name:38} {sum(map(bool, alarms))} of {seeds} scans, {sum(map(len, alarms))} rows", *reasons)


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 50)
