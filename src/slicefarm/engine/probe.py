"""A small reconstruction by which two machines can tell whether they compute the same bytes."""

from typing import Any, get_args

import numpy as np
import xxhash

from slicefarm.engine.angles import without_jitter
from slicefarm.engine.running_sum import RunningSum
from slicefarm.engine.sectors.sector_sum import SectorSum
from slicefarm.engine.threads import Threads
from slicefarm.model import sectors
from slicefarm.model.engines import VERSIONS, for_engine
from slicefarm.model.old_formats import predates_sectors
from slicefarm.model.processing import USUAL_TOLERANCE, FilterName
from slicefarm.model.recipe import Sweep
from slicefarm.model.scan import FRAME_KINDS, ScanSettings

PREVIOUS, OLDER = "fourier-7:34a151313a687b79", "fourier-6:34a151313a687b79"
"""The fingerprint of release 0.8.0, and that of 0.6.0 and 0.7.0."""

ROWS, COLUMNS, ANGLES = 5, 101, 21
"""This width needs several tiles, and FFT passes of every radix."""


def keeps_bytes(engine: str, settings: ScanSettings, sweep: Sweep | None = None) -> bool:
    """Whether this release makes the very slices that an engine without sectors made of this recipe."""
    if engine == PREVIOUS:
        return True
    if engine != OLDER or settings.remove_rings or (sweep and sweep.setting in ("ring_strength", "tilt_deg")):
        return False
    angles = np.array(settings.chosen.angles_deg)
    weighed = (angles, 180), (angles, 360), (angles / 2, 180)
    return all(np.array_equal(without_jitter(some, period_deg), some) for some, period_deg in weighed)


def fingerprints() -> dict[str, str]:
    """Of every engine that this release runs, by its version."""
    return {version: fingerprint(version=version) for version in VERSIONS.values()}


def fingerprint(instruction_set: str | None = None, version: str = VERSIONS[max(VERSIONS)]) -> str:
    """The engine's version and the digest of the probe's slices."""
    angles_deg = tuple(index * index * 1.7 - 100 for index in range(ANGLES))
    # Scrambled by hand, because numpy does not promise to keep its random streams.
    noise = (np.arange(ANGLES * ROWS * COLUMNS, dtype=np.int64) ** 2 * 7919 % 4001).reshape(ANGLES, ROWS, COLUMNS)
    frames = {"darks": noise[:2] // 16, "flats": noise[2:5] + 2000, "projections": noise.copy()}
    frames["projections"][::3, :, 40] = 65535
    frames["projections"][[0, 9, 19], 3:], frames["darks"][1, 4] = 0, noise[2, 4] + 2000  # Some bad frames.
    for some in ("flats", "projections"):
        frames[some][..., :6] = frames["darks"][:1, :, :6] + 30  # A slit.
    recipes: list[tuple[FilterName, float]] = [*((name, 0) for name in get_args(FilterName)), ("shepp", 20)]
    digest = xxhash.xxh3_64()
    with Threads(1, instruction_set) as threads:
        for name, paganin in recipes:
            settings = ScanSettings(
                rows=ROWS,
                columns=COLUMNS,
                angles_deg=angles_deg,
                center=47.3,
                darks=2,
                flats=3,
                filter=name,
                remove_rings=name == "hann",
                paganin=paganin,
                energy_kev=20,
                distance_mm=160,
                pixel_size_um=2,
                tolerance=USUAL_TOLERANCE if name == "parzen" else 0,
            )
            running = RunningSum(for_engine(version, settings), ROWS, threads)
            for kind in FRAME_KINDS:
                running.add(kind, frames[kind].astype(np.uint16))
            for row in range(ROWS):
                digest.update(running.slice(row).tobytes())
        if not predates_sectors(version):
            digest.update(_slice_of_sectors(threads, version).data)
    return f"{version}:{digest.hexdigest()}"


def _slice_of_sectors(threads: Threads, version: str) -> np.ndarray:
    """With every late correction."""
    side = angles = sectors.LEAST_COLUMNS
    counts = (np.arange((angles + 4) * side, dtype=np.int64) ** 2 * 7919 % 4001 + 20_000).reshape(-1, 1, side)
    angles_deg = tuple(index * 0.35 - 50 for index in range(angles))
    late: dict[str, Any] = {"center": 255.1, "center_guess": 255, "closing_flats": 2, "remove_rings": True}
    settings = ScanSettings(rows=1, columns=side, angles_deg=angles_deg, flats=4, **late)
    summing = SectorSum(for_engine(version, settings), 1, threads)
    summing.add("flats", counts[:4].astype(np.uint16))
    summing.add("projections", counts[4:].astype(np.uint16))
    summing.needs_exact_pass(0)
    return summing.preview(0)[0]
