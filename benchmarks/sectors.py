"""Sectors against the exact pass: `python -m benchmarks.sectors times` or `errors`."""

import argparse
import collections
import dataclasses
import functools
import os
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace

from benchmarks.phantoms import SAMPLES, Phantom
from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.blobs.pictures import reduced
from slicefarm.blobs.slices import pack_sectors, pack_slice, slice_digest, unpack_slice
from slicefarm.engine import RunningSum, Threads, instruction_sets
from slicefarm.engine.sectors.sector_sum import SectorSum
from slicefarm.engine.sweeps import Sums
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.model.sectors import MOST_SHIFT

ORDINARY: dict[str, Any] = {"remove_rings": True, "closing_flats": 5}
PHASE: dict[str, Any] = {"paganin": 80, "energy_kev": 22, "distance_mm": 70, "pixel_size_um": 2.5}
ORDERS: dict[str, Callable[[int], np.ndarray]] = {
    "half": lambda count: np.arange(count) * 180 / count,
    "full": lambda count: np.arange(count) * 360 / count,
    "interlaced": lambda count: np.argsort(np.arange(count) % 4, kind="stable") * 180 / count,
    "rippled": lambda count: (1.004 * np.arange(count) + 2 * np.sin(np.arange(count) / 9)) * 180 / count,
    "golden": lambda count: np.arange(count) * 111.246,
}
Frames = Mapping[FrameKind, np.ndarray]
_Sum = TypeVar("_Sum", RunningSum, SectorSum)
_MANY_PHOTONS = 1e9


def rms(image: np.ndarray) -> float:
    return float(np.sqrt(np.mean(np.square(image, dtype=float))))


def summed(kind: type[_Sum], settings: ScanSettings, frames: Frames, row: int = 0) -> _Sum:
    summing = kind(settings, 1, Threads(1), row)
    for name, some in frames.items():
        summing.add(name, some[:, summing.band.start : summing.band.stop])
    return summing


def photon_noise(phantom: Phantom, settings: ScanSettings, row: int = 0) -> np.ndarray:
    bright, own = dataclasses.replace(phantom, photons=_MANY_PHOTONS).frames()["projections"], phantom.frames()
    quiet = own.copy()
    quiet["projections"] = ((bright - 100.0) * (phantom.photons / _MANY_PHOTONS) + 100.5).astype(settings.dtype)
    plain = replace(settings, tolerance=0, remove_rings=False)
    return np.asarray(summed(RunningSum, plain, own, row).slice(0) - summed(RunningSum, plain, quiet, row).slice(0))


def late_error(phantom: Phantom, settings: ScanSettings, frames: Frames, row: int = 0) -> np.ndarray | None:
    """With the rounding, as shares of the photon noise: plain, and binned by 16. None if it takes the exact pass."""
    if not (closed := summed(SectorSum, settings, frames, row).close(0)):
        return None
    error = closed.final.image - summed(RunningSum, replace(settings, tolerance=0), frames, row).slice(0)
    noise = photon_noise(phantom, settings, row)
    return np.array([rms(reduced(error, side)) / rms(reduced(noise, side)) for side in (len(error), len(error) // 16)])


def trial(
    seed: int, order: str = "half", searched: bool = True, scale: int = 1, tolerance: float | None = None
) -> tuple[str, np.ndarray | None]:
    rng = np.random.default_rng(seed)
    columns, has_phase = scale * int(rng.choice([512, 640, 801, 1024])), seed % 5 == 4
    count = int(columns * rng.uniform(0.3, 1.6))
    phantom = Phantom(
        list(SAMPLES)[seed % len(SAMPLES)],
        9 if has_phase else 1,
        columns,
        rng.uniform(-180, 180) + ORDERS[order](count),
        rng.uniform(-MOST_SHIFT, MOST_SHIFT) * columns,
        10 ** rng.uniform(3, 5.5),
        rng.choice([0, 0.7]),
        rng.uniform(0, 0.03),
        seed,
    )
    guess = {"center_guess": (columns - 1) / 2} if searched else {}
    settings = phantom.settings(**ORDINARY, **PHASE if has_phase else {}, **guess, tolerance=tolerance)
    name = f"{phantom.sample}, {count} x {columns}, {phantom.photons:.0f} photons, {phantom.off_middle:.1f} off"
    return name + ", phase" * has_phase, late_error(phantom, settings, phantom.frames(), phantom.rows // 2)


def errors(seeds: range, order: str, searched: bool, scale: int, tolerance: float | None) -> None:
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        trials = list(
            pool.map(functools.partial(trial, order=order, searched=searched, scale=scale, tolerance=tolerance), seeds)
        )
    for name, error in trials:
        print(f"{name}:", "the exact pass" if error is None else error.round(4))
    late = np.array([error for _, error in trials if error is not None])
    print(f"{len(late)} of {len(trials)} were corrected late. Errors over the noise, plain and binned by 16:")
    print("median", np.median(late, axis=0).round(4), "worst", late.max(axis=0).round(4))


def times(
    names: list[str], shape: list[int], order: str, repeats: int, processes: int, tolerance: float | None
) -> None:
    """Milliseconds of CPU for each slice, with each instruction set. All but adding comes after the last frame."""
    phantom = Phantom("dense grains", 1, shape[2], ORDERS[order](shape[0]), off_middle=shape[2] / 100, photons=4000)
    run = functools.partial(
        _runs, dataclasses.replace(phantom, rows=shape[1]), phantom.frames(), names * (repeats + 1), tolerance
    )
    for instruction_set in instruction_sets()[:-1] or instruction_sets():
        with ProcessPoolExecutor(processes) as pool:
            runs = list(zip(*pool.map(run, [instruction_set] * processes), strict=True))
        for name, spent in zip(names * repeats, runs[len(names) :], strict=True):  # The first ones build the tables.
            means = ", ".join(f"{step} {np.mean([each[step] for each in spent]):.1f}" for step in spent[0])
            print(f"{instruction_set}, {name}: {means or 'it needs the exact pass'}")


def _runs(
    phantom: Phantom, frames: Frames, names: list[str], tolerance: float | None, instruction_set: str
) -> list[dict[str, float]]:
    keep_freed_memory()
    rows, late = phantom.rows, ORDINARY | {"center_guess": (phantom.columns - 1) / 2}
    recipes = {"plain": {}, "ordinary": late, "phase": late | PHASE}
    (threads := Threads(1, instruction_set)).memory.reserve(rows * 4 * phantom.columns**2, 1)

    def run(name: str) -> dict[str, float]:
        settings = phantom.settings(**recipes[name.removesuffix("-exact")], tolerance=tolerance)
        exact = rows * name.endswith("-exact")
        return _timed(Sums(settings, range(rows), threads, exact=range(exact)), frames, rows, 5 * ("plain" not in name))

    return list(map(run, names))


def _timed(sums: Sums, frames: Frames, rows: int, closing_flats: int) -> dict[str, float]:
    spent_ms = collections.defaultdict[str, float](float)

    def timed(step: str, work: Callable[..., Any], *arguments: Any) -> Any:
        began_s, result = time.thread_time(), work(*arguments)
        spent_ms[step] += (time.thread_time() - began_s) * 1e3 / rows
        return result

    def add(step: str, kind: FrameKind, some: np.ndarray) -> None:
        for start in range(0, len(some), 32):
            timed(step, sums.add, kind, np.repeat(some[start : start + 32], rows, axis=1))

    opening = len(frames["flats"]) - closing_flats
    for kind, some in frames.items():
        add("adding", kind, some[:opening] if kind == "flats" else some)
    add("closing flats", "flats", frames["flats"][opening:])
    for row in range(rows):
        if timed("corrections", sums.needs_exact_pass, row) or not (closed := timed("pixels", sums.close, row)):
            return {}
        image, slot = closed.final.image, f"slices/{row}"
        if closed.chunks:
            packed = pack_sectors(slot, closed.chunks, len(image), "", slice_digest(image))
        else:
            packed = timed("pixels", pack_slice, slot, *closed.final)
    spent_ms["all"] = sum(spent_ms.values())
    for _ in range(rows):
        timed("reading", unpack_slice, packed.name, packed.blob, image)
    return spent_ms | {"MB": len(packed.blob) / 1e6}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["times", "errors"])
    parser.add_argument("--shape", type=int, nargs=3, default=[3000, 16, 2048], metavar=("ANGLES", "ROWS", "COLUMNS"))
    parser.add_argument("--recipes", nargs="+", default=["plain", "ordinary"], help="or phase; any with -exact")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--processes", type=int, default=1, help="so many at once, to crowd the cores and the memory")
    parser.add_argument("--seeds", type=int, default=55)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--order", choices=ORDERS, default="half")
    parser.add_argument("--center-given", action="store_true")
    parser.add_argument("--scale", type=int, default=1, help="times 512 to 1,024 columns")
    parser.add_argument("--tolerance", type=float, help="default: by the noise")
    flags = parser.parse_args()
    if flags.what == "times":
        times(flags.recipes, flags.shape, flags.order, flags.repeats, flags.processes, flags.tolerance)
    else:
        errors(
            range(flags.first_seed, flags.first_seed + flags.seeds),
            flags.order,
            not flags.center_given,
            flags.scale,
            flags.tolerance,
        )
