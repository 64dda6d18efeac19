"""Single rows of real and synthetic scans, as line integrals. The real ones need ../shared/data."""

from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from benchmarks.scenes import Scene, turn
from slicefarm.engine import RunningSum, Threads
from slicefarm.model.processing import FilterName
from slicefarm.model.scan import FRAME_KINDS, ScanSettings
from slicefarm.sources.files import Choices, open_scan
from slicefarm.sources.source import Source
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings

_DATA = Path(__file__).resolve().parents[3] / "shared" / "data"
_REAL = {"Tooth": ("tooth/tooth.h5", 295.0, 0), "Pin": ("pin/pin.nx", 85.5, 70)}


@dataclass
class Row:
    name: str
    angles_deg: tuple[float, ...]
    center: float
    integrals: np.ndarray
    """(angle, column)"""
    photons: float
    """In a pixel of the open beam. It is infinite for a scan without noise."""
    filter: FilterName = "shepp"

    def slice(self, integrals: np.ndarray | None = None) -> np.ndarray:
        """Unrounded."""
        frames = np.exp(-(self.integrals if integrals is None else integrals))[:, None].astype(np.float32)
        shape = {"rows": 1, "columns": frames.shape[2], "angles_deg": self.angles_deg, "center": self.center}
        settings = ScanSettings(
            **shape, flats=0, flat_value=1.0, dtype="float32", filter=self.filter, keep_bad_frames=True, tolerance=0
        )
        with Threads(2) as threads:
            (running := RunningSum(settings, 1, threads)).add("projections", frames)
            return running.slice(0)

    def noise(self, seed: int) -> np.ndarray:
        """What counting photons adds to the integrals."""
        deviates = np.random.default_rng(seed).standard_normal(self.integrals.shape)
        return deviates * np.sqrt(np.exp(self.integrals) / self.photons)


def rows() -> Iterator[Row]:
    for name, (file, center, row) in _REAL.items() if _DATA.is_dir() else ():
        with open_scan(_DATA / file, Choices(center=center)) as source:
            yield _measured(name, source, row)
    yield _measured("The benchmark's scan", SyntheticScan(synthetic_settings(256, 2048, 3000)), 128)
    yield _phantom("Phantom, 500 photons", 500)
    yield _phantom("Phantom, 60,000 photons, parzen", 60_000, "parzen")
    yield _phantom("Phantom, no noise", np.inf)
    yield _smooth("Smooth phantom, no noise")
    yield _phantom("Grain 5,000 times denser, 60,000 photons", 60_000, grain=5000)
    yield _phantom("Grain 5,000 times denser, no noise", np.inf, grain=5000)


def _measured(name: str, source: Source, row: int) -> Row:
    """The photons are told by how the brightest columns differ from one projection to the next."""
    settings = source.settings
    darks, flats, counts = (
        source.read_band(kind, range(settings.count(kind)), range(row, row + 1))[:, 0].astype(float)
        for kind in FRAME_KINDS
    )
    integrals = -np.log(((counts - darks.mean(0)) / (flats.mean(0) - darks.mean(0))).clip(1e-6))
    air = np.diff(integrals[:, np.argsort(integrals.max(0))[:12]], axis=0)
    return Row(name, settings.angles_deg, settings.known_center, integrals, 2 / air.var(axis=1, ddof=1).mean())


def _phantom(name: str, photons: float, window: FilterName = "shepp", grain: float = 0) -> Row:
    """A grain is 20 pixels wide, and lies in a body so faint that a twentieth of the beam passes through both."""
    scene = Scene(columns=1024, angles_deg=turn(180, 1500), attenuation=0.02 if grain else 1)
    if grain:
        middle, *_, density = scene.rods[0]
        scene.rods.append((middle + 60, 10, 10, 0, grain * density))
    integrals = scene.line_integrals(range(1500), scene.center)
    row = Row(name, scene.settings.angles_deg, scene.center, integrals, photons, window)
    row.integrals = integrals + row.noise(seed=0)
    return row


def _smooth(name: str) -> Row:
    """A bell off the axis. It has no edge to cause streaks, so nothing but the engine's error can hide the rounding."""
    angles_deg = turn(180, 1500)
    offsets = np.arange(1024) - 511.5 - 60 * np.cos(np.radians(angles_deg))[:, None]
    return Row(name, tuple(angles_deg.tolist()), 511.5, np.exp(-np.square(offsets / 110)), np.inf)
