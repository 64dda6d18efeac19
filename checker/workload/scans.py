"""Small noisy scans, and what `slicefarm reconstruct` makes of them."""

import asyncio
import os
import random
import sys
import tempfile
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import h5py
import msgspec
import numpy as np
import numpy.typing as npt
import xxhash

from checker.history import Declared, Reference
from slicefarm.model.recipe import Rerun, Sweep

SLICEFARM = [sys.executable, "-m", "slicefarm"]
DATASETS = {"darks": "data_dark", "flats": "data_white", "projections": "data"}
OPTICS = {"energy_kev": 20.0, "distance_mm": 160.0, "pixel_size_um": 2.0}
DELTA_BETAS = (1, 20, 500)
"""With those optics, phase retrieval needs 8, 14 and 55 rows on each side."""
Pixels = npt.NDArray[Any]


def digest(data: bytes) -> str:
    return xxhash.xxh3_128_hexdigest(data)


@dataclass(frozen=True)
class Scan:
    name: str
    angles_deg: list[float]
    center: float
    fps: float
    frames: dict[str, Pixels]
    """In the order in which a tidy detector takes them."""
    searched: bool = False
    """The centre is kept from the cluster."""
    deadline_s: float | None = None
    paganin: float | None = None

    @property
    def rows(self) -> int:
        return int(self.frames["projections/0"].shape[0])

    @property
    def columns(self) -> int:
        return int(self.frames["projections/0"].shape[1])

    @property
    def updates(self) -> float:
        return len(self.angles_deg) * self.rows * self.columns**2

    def settings(self) -> dict[str, Any]:
        return {
            "rows": self.rows,
            "columns": self.columns,
            "dtype": self.frames["projections/0"].dtype.name,
            "angles_deg": self.angles_deg,
            "flats": len(stack(self.frames, "flats")),
            "darks": len(stack(self.frames, "darks")),
            "fps": self.fps,
            "center": None if self.searched else self.center,
            "paganin": self.paganin,
            **OPTICS,
        } | ({"deadline_s": self.deadline_s} if self.deadline_s else {})

    def declared(self, **marks: Any) -> Declared:
        frames = list(self.frames)
        return Declared(
            scan=self.name, rows=self.rows, frames=frames, updates=self.updates, searched=self.searched, **marks
        )

    def without(self, lost: Sequence[str]) -> "Scan":
        """As if these projections had never been planned. The others keep their names."""
        angles_deg = [angle for index, angle in enumerate(self.angles_deg) if f"projections/{index}" not in lost]
        return replace(self, angles_deg=angles_deg, frames={f: p for f, p in self.frames.items() if f not in lost})


@dataclass(frozen=True)
class Remake:
    """A re-run or a sweep."""

    name: str
    source: Scan
    asked: Rerun
    lacks: Sequence[str] = ()

    @property
    def rows(self) -> int:
        if self.asked.sweep:
            return len(self.asked.sweep.centers)
        return len(range(*self.asked.row_range or [self.source.rows]))

    def declared(self, optional: bool) -> Declared:
        facts: dict[str, Any] = {"source": self.source.name, "asked": self.asked, "lacks": list(self.lacks)}
        return Declared(scan=self.name, rows=self.rows, frames=[], optional=optional, **facts)


def stack(frames: dict[str, Pixels], kind: str) -> list[Pixels]:
    return [pixels for frame, pixels in frames.items() if frame.startswith(kind)]


def noisy_scan(
    name: str, seed: int, shape: tuple[int, int, int], seconds: float, dtype: str = "uint16", stitched: bool = False
) -> Scan:
    """A tapering rod off the axis, of `shape` (angle, row, column). Photon noise makes every frame and slice unique.

    A `stitched` scan is a half acquisition.
    """
    angles, rows, columns = shape
    rng = np.random.default_rng(seed)
    angles_deg = np.arange(angles) * 180 / angles
    center = columns / 2 + int(rng.integers(-8, 8)) / 4
    if stitched:
        angles_deg, center = 2 * angles_deg, (columns - 1) / 2 + (-1) ** seed * columns * 3 / 16
    photons = 150 if dtype == "uint8" else 15_000
    radius = np.linspace(0.1, 0.2, rows)[:, None] * columns

    def expose(transmission: Pixels | float) -> Pixels:
        return rng.poisson(10 + photons * transmission * np.ones((rows, columns))).astype(dtype)

    frames = {f"darks/{index}": expose(0.0) for index in range(rng.integers(1, 4))}
    frames |= {f"flats/{index}": expose(1.0) for index in range(rng.integers(1, 5))}
    for index, axis in enumerate(center + columns / 6 * np.cos(np.radians(angles_deg))):
        chord = 2 * np.sqrt(np.clip(radius**2 - (np.arange(columns) - axis) ** 2, 0, None))
        frames[f"projections/{index}"] = expose(np.exp(-2 / columns * chord))
    return Scan(name, angles_deg.tolist(), center, len(frames) / seconds, frames)


def uneven_scan(name: str, rng: random.Random) -> Scan:
    shape = rng.randint(12, 90), rng.choice([1, 3, 7, 17, 33, 41]), rng.randint(17, 80)
    dtype = rng.choice(["uint16"] * 5 + ["uint8", "uint32", "float32"])
    seed = rng.getrandbits(32)
    scan = noisy_scan(name, seed, shape, seconds=rng.uniform(1, 3), dtype=dtype, stitched=seed % 5 == 0)
    return replace(scan, paganin=DELTA_BETAS[seed % 3] if seed % 4 == 0 else None)


def some_remake(name: str, source: Scan, lacks: Sequence[str], rng: random.Random) -> Remake:
    """One in four is a sweep. The others change any of the centre, the filter, the rings and the rows.

    Half of either kind turn phase retrieval on or off, or change it.
    """
    row, centers = rng.randrange(source.rows), tuple(source.center + step / 2 for step in rng.sample(range(-5, 6), 2))
    changes: dict[str, Any] = {
        "center": centers[0],
        "filter": rng.choice(["ramlak", "hann", "parzen"]),
        "remove_rings": True,
        "row_range": (row, rng.randint(row + 1, source.rows)),
    }
    changes = {key: value for key, value in changes.items() if rng.random() < 0.5}
    if rng.random() < 0.25:
        changes = {"sweep": Sweep(row=row, centers=centers)}
        changes |= {"slice_width": source.columns * 3 // 2} if source.angles_deg[-1] > 180 else {}
    changes |= {"paganin": random.Random(str(centers)).choice([0, *DELTA_BETAS, *[None] * 4])}
    changes |= {"sharp": True} if row % 3 == 0 else {}
    return Remake(name, source, Rerun(**changes, incomplete=bool(lacks) or rng.random() < 0.2), lacks)


def rival(pixels: Pixels) -> Pixels:
    """Other pixels for the same frame, which change every row of the result."""
    return np.asarray(pixels // 2, dtype=pixels.dtype)


async def reconstruct_remake(remake: Remake, winners: dict[str, Pixels]) -> Reference:
    """From whole volumes, so that the choice of rows is not left to the product."""
    scan, asked = remake.source.without(remake.lacks), remake.asked
    scan = scan if asked.paganin is None else replace(scan, paganin=asked.paganin)
    options = (["--filter", asked.filter] if asked.filter else []) + ["--remove-rings"] * bool(asked.remove_rings)
    options += ["--sharp"] * bool(asked.sharp)
    options += ["--slice-width", str(asked.slice_width)] if asked.slice_width else []

    async def at(center: float | None) -> Reference:
        centered = scan if center is None else replace(scan, center=center, searched=False)
        return await reconstruct(centered, winners, options)

    if asked.sweep:
        return Reference(scan=remake.name, rows=[(await at(c)).rows[asked.sweep.row] for c in asked.sweep.centers])
    whole = await at(asked.center)
    return Reference(scan=remake.name, rows=whole.rows[slice(*asked.row_range or [None])], center=whole.center)


async def references(makers: Iterable[Callable[[], Awaitable[Reference]]], at_once: int) -> list[Reference]:
    room = asyncio.Semaphore(at_once)

    async def make(maker: Callable[[], Awaitable[Reference]]) -> Reference:
        async with room:
            return await maker()

    return await asyncio.gather(*map(make, makers))


async def reconstruct(scan: Scan, winners: dict[str, Pixels], options: Sequence[str] = ()) -> Reference:
    with tempfile.TemporaryDirectory() as folder:
        source, out = Path(folder, "scan.h5"), Path(folder, "slices.npy")
        with h5py.File(source, "w") as file:
            for kind, dataset in DATASETS.items():
                file[f"exchange/{dataset}"] = np.stack(stack(scan.frames | winners, kind))
            file["exchange/theta"] = scan.angles_deg
        command = [*SLICEFARM, "reconstruct", str(source), "--out", str(out), "--threads", "1", *options]
        command += [] if scan.searched else ["--center", str(scan.center)]
        phase = OPTICS | {"paganin": scan.paganin} if scan.paganin else {}
        command += [f"--{name.replace('_', '-')}={value}" for name, value in phase.items()]
        environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}  # Its idle threads cost more than a small scan.
        process = await asyncio.create_subprocess_exec(
            *command, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT, env=environment
        )
        output, _ = await process.communicate()
        if process.returncode:
            raise RuntimeError(f"No reference for {scan.name}: {output.decode()}")
        center = msgspec.json.decode(out.with_suffix(".recipe.json").read_bytes())["settings"]["center"]
        return Reference(scan=scan.name, rows=[digest(row.tobytes()) for row in np.load(out)], center=center)
