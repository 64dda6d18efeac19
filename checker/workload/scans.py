"""Small noisy scans, and what `slicefarm reconstruct` makes of them."""

import asyncio
import random
import sys
import tempfile
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import h5py
import msgspec
import numpy as np
import numpy.typing as npt
import xxhash

from checker.history import Declared, Reference
from checker.workload.command import run_slicefarm
from slicefarm.model.processing import given
from slicefarm.model.recipe import Rerun, Sweep
from slicefarm.model.scan import ScanSettings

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
    recipe: dict[str, Any] = field(default_factory=dict)

    @property
    def detector_rows(self) -> int:
        return int(self.frames["darks/0"].shape[0])

    @property
    def rows(self) -> int:
        """Of its slices."""
        if "helical_rows_per_turn" in self.recipe:
            return msgspec.convert(self.settings(), ScanSettings).slices
        return int(self.detector_rows // self.recipe.get("bin", 1))

    @property
    def columns(self) -> int:
        return int(self.frames["darks/0"].shape[1])

    @property
    def updates(self) -> float:
        return len(self.angles_deg) * self.rows * self.columns**2

    def settings(self) -> dict[str, Any]:
        return {
            "rows": self.detector_rows,
            "columns": self.columns,
            "dtype": self.frames["darks/0"].dtype.name,
            "angles_deg": self.angles_deg,
            "flats": len(stack(self.frames, "flats")),
            "darks": len(stack(self.frames, "darks")),
            "fps": self.fps,
            "center": None if self.searched else self.center,
            **OPTICS,
            **self.recipe,
        } | ({"deadline_s": self.deadline_s} if self.deadline_s else {})

    def declared(self, **marks: Any) -> Declared:
        frames, marks = list(self.frames), marks | {"has_steps": "steps" in self.recipe}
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
    lender: Scan | None = None

    @property
    def chosen(self) -> range:
        """Its rows, or the one that it sweeps, among the slices of a whole volume with its recipe."""
        size, sweep, height = (
            self.asked.bin or self.source.recipe.get("bin", 1),
            self.asked.sweep,
            self.source.detector_rows,
        )
        first, stop = (sweep.row, sweep.row + 1) if sweep else self.asked.row_range or (0, height)
        return range(first // size, min((stop - 1) // size + 1, height // size))

    @property
    def rows(self) -> int:
        return len(self.asked.sweep.numbers if self.asked.sweep else self.chosen)

    def declared(self, optional: bool) -> Declared:
        facts: dict[str, Any] = {"source": self.source.name, "asked": self.asked, "lacks": list(self.lacks)}
        facts["has_steps"] = "steps" in self.source.recipe
        return Declared(scan=self.name, rows=self.rows, frames=[], optional=optional, **facts)


Reconstruct = Callable[[Scan, dict[str, Pixels]], Awaitable[Reference]]
"""It takes a scan, and the frames that won in place of its own."""
Maker = Callable[[Reconstruct], Awaitable[Reference]]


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


def uneven_scan(name: str, rng: random.Random, largest: tuple[int, int, int] = (90, 41, 80)) -> Scan:
    heights = [rows for rows in (1, 3, 7, 17, 33, 41) if rows <= largest[1]]
    shape = rng.randint(12, largest[0]), rng.choice(heights), rng.randint(17, largest[2])
    dtype = rng.choice(["uint16"] * 5 + ["uint8", "uint32", "float32"])
    seed = rng.getrandbits(32)
    scan = noisy_scan(name, seed, shape, seconds=rng.uniform(1, 3), dtype=dtype, stitched=seed % 5 == 0)
    phase = {"paganin": DELTA_BETAS[seed % 3]} if seed % 4 == 0 else {}
    return replace(scan, recipe=phase | _corrections(scan, random.Random(seed), may_resample=seed % 5 > 0))


def interlaced(scan: Scan, passes: int) -> Scan:
    """The same projections, taken in so many passes."""
    order = sorted(range(len(scan.angles_deg)), key=lambda index: index % passes)
    taken = {f"projections/{place}": scan.frames[f"projections/{index}"] for place, index in enumerate(order)}
    return replace(scan, angles_deg=[scan.angles_deg[index] for index in order], frames=scan.frames | taken)


def behind_the_seam(scan: Scan, rng: random.Random, steps: Sequence[str], may_move: bool) -> Scan:
    """With some of a beamline's corrections. Shifts and a helix do not suit every re-run, and need `may_move`."""
    rows, columns, angles = scan.detector_rows, scan.columns, scan.angles_deg
    every: dict[str, Any] = {
        "steps": [step for step in steps if rng.random() < 0.5] or [rng.choice(steps)],
        "distortion": {"xcenter": columns / 2, "ycenter": rows / 3, "factors": [1, 0, 0.05 / columns**2]},
        "beam_hardening": [1, 0.2],
        "ring_method": "sorting",
    }
    every |= {"shifts_px": [[rng.gauss(0, 0.3), rng.gauss(0, 1)] for _ in angles]} if may_move else {}
    recipe = scan.recipe | {name: value for name, value in every.items() if rng.random() < 0.35}
    if not (may_move and rows >= 7 and angles == sorted(angles) and rng.random() < 0.5):
        return replace(scan, recipe=recipe)
    recipe = {name: value for name, value in recipe.items() if name != "tilt_deg" and (name != "bin" or rows > 7)}
    recipe["helical_rows_per_turn"] = rng.choice([-1, 1]) * rng.uniform(0.3, 1.2) * rows
    return replace(scan, angles_deg=[3 * angle for angle in angles], searched=False, recipe=recipe)


def _corrections(scan: Scan, rng: random.Random, may_resample: bool) -> dict[str, Any]:
    """Each with a chance of one in five. The overlap of a narrow half acquisition may leave no room for a bin."""
    every: dict[str, Any] = {"remove_zingers": True, "closing_flats": 1, "ring_strength": 3}
    every |= {"tilt_deg": rng.uniform(-5, 5), "bin": min(rng.randint(2, 3), scan.detector_rows)} if may_resample else {}
    return {name: value for name, value in every.items() if rng.random() < 0.2}


def some_remake(name: str, source: Scan, lacks: Sequence[str], rng: random.Random, may_borrow: bool = False) -> Remake:
    """One in four is a sweep. The others change any of the centre, the filter, the rings and the rows.

    Half of either kind turn phase retrieval on or off, or change it. Some have other corrections, angles or flats.
    """
    row, centers = rng.randrange(source.rows), tuple(source.center + step / 2 for step in rng.sample(range(-5, 6), 2))
    changes: dict[str, Any] = {
        "center": centers[0],
        "filter": rng.choice(["ramlak", "hann", "parzen"]),
        "remove_rings": True,
        "row_range": (row, rng.randint(row + 1, source.detector_rows)),
    }
    changes = {key: value for key, value in changes.items() if rng.random() < 0.5}
    if rng.random() < 0.25:
        changes = {"sweep": Sweep(row=row, centers=centers)}
        changes |= {"slice_width": source.columns * 3 // 2} if source.angles_deg[-1] > 180 else {}
    changes |= {"paganin": random.Random(str(centers)).choice([0, *DELTA_BETAS, *[None] * 4])}
    changes |= {"sharp": True} if row % 3 == 0 else {}
    more, lender = random.Random(name + str(centers)), None
    changes |= _corrections(source, more, may_resample=source.angles_deg[-1] < 180)
    if row + changes.get("bin", source.recipe.get("bin", 1)) > source.detector_rows:  # It may be beyond the last bin.
        changes["bin"] = 1
    if "sweep" in changes and more.random() < 0.5:
        changes |= {"sweep": Sweep(row=row, setting="paganin", values=DELTA_BETAS[::2]), "paganin": None}
    if more.random() < 0.2:
        changes["angles_deg"] = tuple(angle + 7 for angle in source.angles_deg)
    if may_borrow and more.random() < 0.2:
        lender = _lender(f"{name}-lender", source)
        changes["flats_from"] = lender.name
    incomplete = bool(lacks) or rng.random() < 0.2
    return Remake(name, source, Rerun(**changes, incomplete=incomplete), lacks, lender)


def _lender(name: str, source: Scan) -> Scan:
    """A short scan from the same detector, with two dimmer flats and one dark."""
    own = source.frames
    flats = {f"flats/{index}": (own["flats/0"] * (0.9 - index / 50)).astype(own["flats/0"].dtype) for index in range(2)}
    frames = {"darks/0": own["darks/0"]} | flats | {f"projections/{k}": own[f"projections/{k}"] for k in range(4)}
    return Scan(name, source.angles_deg[:4], source.center, source.fps, frames)


def rival(pixels: Pixels) -> Pixels:
    """Other pixels for the same frame, which change every row of the result."""
    return np.asarray(pixels // 2, dtype=pixels.dtype)


async def reconstruct_remake(
    remake: Remake, winners: dict[str, Pixels], lent: dict[str, Pixels], reconstruct: Reconstruct
) -> Reference:
    """From whole volumes, so that the choice of rows is not left to the product. `lent` are the lender's winners."""
    source, asked, sweep = remake.source, remake.asked, remake.asked.sweep
    frames, recipe = source.frames | winners, dict(source.recipe)
    if remake.lender:
        own = {frame: pixels for frame, pixels in frames.items() if frame.startswith("projections")}
        frames = {frame: pixels for frame, pixels in (remake.lender.frames | lent).items() if "proj" not in frame} | own
        recipe.pop("closing_flats", None)
    scan = replace(source, frames=frames, angles_deg=list(asked.angles_deg or source.angles_deg)).without(remake.lacks)

    async def made_with(changes: dict[str, Any]) -> Reference:
        return await reconstruct(replace(scan, recipe=recipe | given(asked) | changes), {})

    if sweep:
        rows = [(await made_with({sweep.name: number})).rows[remake.chosen.start] for number in sweep.numbers]
        return Reference(scan=remake.name, rows=rows)
    whole = await made_with({})
    return Reference(scan=remake.name, rows=[whole.rows[row] for row in remake.chosen], center=whole.center)


async def references(makers: Iterable[Maker], at_once: int) -> list[Reference]:
    room = asyncio.Semaphore(at_once)

    async def make(maker: Maker) -> Reference:
        async with room:
            return await maker(reconstruct)

    return await asyncio.gather(*map(make, makers))


async def reconstruct(scan: Scan, winners: dict[str, Pixels]) -> Reference:
    with tempfile.TemporaryDirectory() as folder:
        source, out = Path(folder, "scan.h5"), Path(folder, "slices.npy")
        with h5py.File(source, "w") as file:
            for kind, dataset in DATASETS.items():
                file[f"exchange/{dataset}"] = np.stack(stack(scan.frames | winners, kind))
            file["exchange/theta"] = scan.angles_deg
        command = ["reconstruct", str(source), "--out", str(out), "--threads", "1"]
        recipe = OPTICS | ({} if scan.searched else {"center": scan.center}) | scan.recipe
        command += [f"--{name.replace('_', '-')}" + f"={value}" * (value is not True) for name, value in recipe.items()]
        if await run_slicefarm(command, log := Path(folder, "log")) != 0:
            raise RuntimeError(f"No reference for {scan.name}: {log.read_text()}")
        center = msgspec.json.decode(out.with_suffix(".recipe.json").read_bytes())["settings"]["center"]
        return Reference(scan=scan.name, rows=[digest(row.tobytes()) for row in np.load(out)], center=center)
