"""Scans of ellipses, reconstructed through the command line."""

from __future__ import annotations

import re
import subprocess
from dataclasses import dataclass

import h5py
import numpy as np
from scipy.ndimage import gaussian_filter

HALF_TURN = np.arange(360) * 0.5


@dataclass
class Result:
    slices: np.ndarray | None
    said: str

    def says(self, pattern: str) -> bool:
        return bool(re.search(pattern, self.said, re.I))


def _run(source: str, *flags: str) -> Result:
    done = subprocess.run(
        ["slicefarm", "reconstruct", source, "--out", "out.npy", *flags], capture_output=True, text=True
    )
    assert "Traceback" not in done.stderr, done.stderr
    said = "\n".join(line for line in (done.stderr + done.stdout).splitlines() if line.startswith(("Warning", "Error")))
    return Result(np.load("out.npy") if done.returncode == 0 else None, said)


def _dxchange(projections, flats, darks, theta=HALF_TURN, units: str | None = "deg", **storage) -> str:
    with h5py.File("scan.h5", "w") as file:
        for name, frames in (("data", projections), ("data_white", flats), ("data_dark", darks)):
            if frames is not None:
                file.create_dataset(f"exchange/{name}", data=frames, **storage)
        if theta is not None:
            file["exchange/theta"] = theta
            if units:
                file["exchange/theta"].attrs["units"] = units
    return "scan.h5"


Ellipse = tuple[float, float, float, float, float]  # x, y, the half axes along x and y, and attenuation per pixel


Frames = tuple[np.ndarray, np.ndarray, np.ndarray]


def _thirds(count: int) -> np.ndarray:
    return (np.arange(3 * count) - 1) / 3


def _transmission(parts: list[Ellipse], angles: np.ndarray, columns: int, center: float) -> np.ndarray:
    cos, sin = np.cos(np.radians(angles))[:, None], np.sin(np.radians(angles))[:, None]
    integrals = np.zeros((len(angles), 3 * columns))
    for x, y, a, b, attenuation in parts:
        reach, off = (a * cos) ** 2 + (b * sin) ** 2, _thirds(columns) - center - x * cos - y * sin
        integrals += 2 * attenuation * a * b / reach * np.sqrt(np.clip(reach - off**2, 0, None))
    return np.exp(-integrals.reshape(len(angles), columns, 3).mean(2))


@dataclass
class Scene:
    parts: list[Ellipse]
    radius: float  # Slices are judged this far from the axis.
    angles: np.ndarray
    columns: int = 160
    center: float = 81.3
    rows: int = 8

    def transmission(self) -> np.ndarray:
        lines = _transmission(self.parts, self.angles, self.columns, self.center)
        return np.repeat(lines[:, None], self.rows, 1)

    def run(self, frames: Frames, *flags: str) -> Result:
        return _run(_dxchange(*frames, theta=self.angles), *flags)

    def error(self, result: Result, rows: slice | np.ndarray = np.s_[:]) -> float:
        if result.slices is None:
            return np.inf
        side = result.slices.shape[-1]
        x, y = _thirds(side) - side // 2, (side // 2 - 1 - _thirds(side))[:, None]
        fine = sum(value * (np.hypot((x - u) / a, (y - v) / b) <= 1) for u, v, a, b, value in self.parts)
        truth, inside = fine.reshape(side, 3, side, 3).mean((1, 3)), np.hypot(x[1::3], y[1::3]) < self.radius
        wrong = gaussian_filter(result.slices[rows] - truth, (0, 1, 1))[:, inside]
        return float(np.sqrt((wrong**2).mean(1).max() / (truth[inside] ** 2).mean()))


def _expose(transmission: np.ndarray, beam: np.ndarray | float = 18_000, glow: float = 0) -> Frames:
    """Projections, flats and darks. `glow` is the share of a frame's mean light that the scintillator spreads evenly."""
    rng, one = np.random.default_rng(1), np.ones((1, *transmission.shape[1:]))
    beam = beam * rng.uniform(0.95, 1.05, one.shape)

    def count(light: np.ndarray) -> np.ndarray:
        light = light + glow * light.mean((1, 2), keepdims=True)
        return (rng.poisson(light) + rng.normal(100, 2, light.shape)).round().astype("<u2")

    return count(beam * transmission), count(np.repeat(beam, 10, 0)), count(np.repeat(0 * one, 5, 0))
