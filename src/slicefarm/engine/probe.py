"""A small reconstruction by which two machines can tell whether they compute the same bytes."""

from typing import get_args

import numpy as np
import xxhash

from slicefarm.engine.angles import without_jitter
from slicefarm.engine.running_sum import RunningSum
from slicefarm.engine.threads import Threads
from slicefarm.model.processing import DEFAULT_TOLERANCE, FilterName
from slicefarm.model.recipe import Sweep
from slicefarm.model.scan import FRAME_KINDS, ScanSettings

VERSION = "fourier-7"
"""Change it with anything that changes a slice's bytes, and `keeps_bytes` with it."""
PREVIOUS = "fourier-6:34a151313a687b79"
"""The fingerprint of releases 0.6.0 and 0.7.0."""

ROWS, COLUMNS, ANGLES = 5, 101, 21
"""This width needs several tiles, and FFT passes of every radix."""


def keeps_bytes(engine: str, settings: ScanSettings, sweep: Sweep | None = None) -> bool:
    """Whether this engine makes the very slices that the one with that fingerprint made of this recipe."""
    if engine != PREVIOUS or settings.remove_rings or (sweep and sweep.setting in ("ring_strength", "tilt_deg")):
        return False
    angles = np.array(settings.chosen.angles_deg)
    weighed = (angles, 180), (angles, 360), (angles / 2, 180)
    return all(np.array_equal(without_jitter(some, period_deg), some) for some, period_deg in weighed)


def fingerprint(instruction_set: str | None = None) -> str:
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
                tolerance=DEFAULT_TOLERANCE if name == "parzen" else 0,
            )
            running = RunningSum(settings, ROWS, threads)
            for kind in FRAME_KINDS:
                running.add(kind, frames[kind].astype(np.uint16))
            for row in range(ROWS):
                digest.update(running.slice(row).tobytes())
    return f"{VERSION}:{digest.hexdigest()}"
