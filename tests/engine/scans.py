"""Small scans for the engine's tests, and a plain way to run them."""

from dataclasses import replace

import numpy as np

from slicefarm.engine import RunningSum, Threads
from slicefarm.model.scan import FRAME_KINDS, ScanSettings


def half_turn(count):
    return tuple(index * 180 / count for index in range(count))


def noisy_scan(rows=5, columns=45, angles=37, dtype="uint16", **changes):
    """Settings and frames with uneven angles, an axis off the middle, and no two pixels alike."""
    random = np.random.default_rng(columns)
    defaults = {"angles_deg": tuple(random.uniform(-200, 400, angles).tolist()), "center": columns * 0.47}
    settings = ScanSettings(rows=rows, columns=columns, darks=3, flats=4, dtype=dtype, **defaults | changes)
    top = {"uint8": 255, "uint16": 65535, "uint32": 2**32 - 1, "float32": 0.37}[dtype]
    levels = {"darks": (0, 0.1), "flats": (0.8, 1), "projections": (0.2, 1)}
    return settings, {
        kind: (random.uniform(*levels[kind], (settings.count(kind), rows, columns)) * top).astype(dtype)
        for kind in FRAME_KINDS
    }


def scan_of(sinogram, angles_deg, center, **changes):
    """One row whose line integrals are `sinogram`, (angle, column)."""
    settings = ScanSettings(
        rows=1,
        columns=sinogram.shape[1],
        angles_deg=tuple(map(float, angles_deg)),
        center=center,
        flats=0,
        flat_value=1.0,
        dtype="float32",
        **changes,
    )
    return settings, {"projections": np.exp(-sinogram[:, None]).astype(np.float32)}


def slices_of(settings, frames, *, task_rows=None, chunk=None, threads=1, instruction_set=None):
    """All slices, computed in sums of `task_rows` rows that are fed `chunk` frames at a time."""
    task_rows, chunk = task_rows or settings.rows, chunk or settings.frames
    slices = []
    with Threads(threads, instruction_set) as pool:
        for first in range(0, settings.slices, task_rows):
            rows = min(task_rows, settings.slices - first)
            band = (running := RunningSum(settings, rows, pool, first)).band
            for kind in FRAME_KINDS:
                for start in range(0, settings.count(kind), chunk):
                    running.add(kind, frames[kind][start : start + chunk, band.start : band.stop])
            slices += map(running.slice, range(rows))
    return np.stack(slices)


def reader(frames):
    return lambda kind, indices, rows: frames[kind][list(indices), rows.start : rows.stop]


def frames_of(scene):
    rows = range(scene.rows)
    return {kind: scene.read_band(kind, range(scene.settings.count(kind)), rows) for kind in FRAME_KINDS}


def true_slice(scene, side=None):
    """Without noise, stripes or a detector's edges in the way."""
    wide, side = replace(scene, columns=3 * scene.columns), side or scene.columns
    wide.rods, middle = scene.rods, slice(first := wide.columns // 2 - side // 2, first + side)
    sinogram = wide.line_integrals(range(scene.settings.angles), 1.5 * scene.columns)
    image = slices_of(*scan_of(sinogram, scene.angles_deg, 1.5 * scene.columns))[0][middle, middle]
    return np.where(outside_circle(side), 0, image)


def grid(columns):
    """The x and y of every pixel of a slice."""
    down, right = np.mgrid[:columns, :columns]
    return right - columns // 2, columns // 2 - 1 - down


def outside_circle(columns):
    x, y = grid(columns)
    return x * x + y * y > (columns / 2) ** 2
