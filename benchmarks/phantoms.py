"""Made-up scans for judging sectors: samples that are hard on rounding and on late corrections, in a drifting beam."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from scipy.ndimage import gaussian_filter1d

from slicefarm.model.scan import FrameKind, ScanSettings

Ellipse = tuple[complex, float, float, float, float]
"""Its place, its two half axes, its angle in degrees, and its density. Lengths are in half widths of the detector."""


def _grains(rng: np.random.Generator, radius: float, count: int, densities: tuple[float, ...]) -> list[Ellipse]:
    places = 0.92 * radius * np.sqrt(rng.random(count)) * np.exp(2j * np.pi * rng.random(count))
    sizes = rng.uniform(0.004, 0.03, count)
    return [(at, size, size, 0, rng.choice(densities)) for at, size in zip(places, sizes, strict=True)]


SAMPLES: dict[str, Callable[[np.random.Generator], list[Ellipse]]] = {
    "rock": lambda rng: [(0.03 + 0.02j, 0.88, 0.88, 0, 0.9), *_grains(rng, 0.85, 400, (-0.9, 0.9))],
    "wide rock": lambda rng: [(0.4 + 0.1j, 1.5, 1.5, 0, 0.6), *_grains(rng, 1.2, 800, (-0.6, 0.6))],
    "region of a rock": lambda rng: [(1 + 0.5j, 4, 4, 0, 0.25), *_grains(rng, 3, 1000, (-0.25, 3))],
    "dense grains": lambda rng: [(0.02j, 0.95, 0.95, 0, 0.5), *_grains(rng, 1.0, 30, (-0.5, 10))],
    "tube at the rim": lambda rng: [(0.002, 0.99, 0.99, 0, 4), (0.002, 0.96, 0.96, 0, -4)],
    "wire at the rim": lambda rng: [(0.97, 0.01, 0.01, 0, 100)],
    "pin": lambda rng: [(0.1 - 0.2j, 0.08, 0.06, 30, 10)],
    "plate first": lambda rng: [(0, 0.02, 0.9, 5, 1.5)],
    "plate last": lambda rng: [(0, 0.02, 0.9, 175, 1.5)],
    "grain outside": lambda rng: [(1.15, 0.03, 0.03, 0, 30)],
    "air": lambda rng: [],
}


@dataclass
class Phantom:
    """All rows show the same sample, with noise and stripes of their own."""

    sample: str = "rock"
    rows: int = 1
    columns: int = 512
    angles_deg: np.ndarray = field(default_factory=lambda: np.arange(450) * 0.4)
    off_middle: float = 5.3
    photons: float = 20_000
    blur: float = 0
    """Of the scintillator, in pixels. It blurs the noise too."""
    drift: float = 0.02
    seed: int = 0

    @property
    def center(self) -> float:
        return (self.columns - 1) / 2 + self.off_middle

    def settings(self, **recipe: Any) -> ScanSettings:
        own: dict[str, Any] = {"center": self.center, "flats": 10, "darks": 3, "dtype": self._dtype} | recipe
        return ScanSettings(rows=self.rows, columns=self.columns, angles_deg=tuple(self.angles_deg.tolist()), **own)

    def frames(self) -> dict[FrameKind, np.ndarray]:
        """Half of the flats come last. The projections' gains are off by 0.5%, which draws rings."""
        rng, shape = np.random.default_rng(self.seed), (self.rows, self.columns)
        integrals, across = self._integrals(rng), np.linspace(-1, 1, self.columns)
        beam = self.photons * (1 - 0.2 * across**2) * rng.normal(1, 0.02, shape)
        stripes = gaussian_filter1d(rng.normal(size=shape), 6)
        change = self.drift * (across + stripes / stripes.std())
        gains, times = rng.normal(1, 0.005, shape), (np.arange(len(integrals)) + 0.5) / len(integrals)

        def counts(light: np.ndarray) -> np.ndarray:
            light = light + np.sqrt(light) * rng.standard_normal(shape, np.float32)
            return np.asarray(100.5 + (gaussian_filter1d(light, self.blur) if self.blur else light), self._dtype)

        views = (beam * gains * np.exp(time * change - line) for time, line in zip(times, integrals, strict=True))
        return {
            "darks": rng.normal(100.5, 2, (3, *shape)).astype(self._dtype),
            "flats": np.stack([counts(beam * np.exp(number // 5 * change)) for number in range(10)]),
            "projections": np.stack([counts(view) for view in views]),
        }

    @property
    def _dtype(self) -> str:
        return "uint16" if self.photons < 55_000 else "uint32"

    def _integrals(self, rng: np.random.Generator) -> np.ndarray:
        """Averaged over each pixel's width."""
        radians, half = np.radians(self.angles_deg)[:, None], self.columns / 2
        total, views = np.zeros((len(radians), self.columns + 2)), np.arange(len(radians))[:, None]
        for place, first, second, degrees, density in SAMPLES[self.sample](rng):
            turned = radians - np.radians(degrees)
            reach = half * np.hypot(first * np.cos(turned), second * np.sin(turned))
            middle = self.center + half * (place * np.exp(-1j * radians)).real
            edges = np.floor(middle - reach - 1) + np.arange(int(2 * reach.max()) + 5)
            along = ((edges - 0.5 - middle) / reach).clip(-1, 1)
            areas = np.diff(along * np.sqrt(1 - along * along) + np.arcsin(along))
            total[views, (edges[:, :-1].astype(int) + 1).clip(0, self.columns + 1)] += (
                areas * first * second * half * density
            )
        return total[:, 1:-1]
