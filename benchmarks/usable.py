"""Times the centre search, ring removal and sweeps, and checks them: `python -m benchmarks.usable`."""

import functools
import time

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.scenes import Scene, turn
from slicefarm.engine import RunningSum, Threads, find_center
from slicefarm.model.scan import FRAME_KINDS

CHUNK_FRAMES = 64


def search(label: str, scene: Scene) -> None:
    remembered, sizes = functools.cache(scene.read_band), []

    def read_band(kind, frames, rows):
        band = remembered(kind, tuple(frames), rows)
        sizes.append(band.nbytes)
        return band

    find_center(scene.settings, read_band)  # Untimed, because it makes the frames.
    sizes.clear()
    began, cpu_began = time.perf_counter(), time.process_time()
    found = find_center(scene.settings, read_band)
    print(
        f"Centre, {label}: {time.perf_counter() - began:.2f} s, {time.process_time() - cpu_began:.2f} core-s, "
        f"{sum(sizes) / 1e6:.0f} MB in {len(sizes)} reads, {found.doubt or f'off by {found.center - scene.center:.2f}'}"
    )


def timed_slices(label: str, running, count: int, frames) -> np.ndarray:
    began = time.perf_counter()
    for kind in FRAME_KINDS:
        for start in range(0, len(frames[kind]), CHUNK_FRAMES):
            last_chunk = time.perf_counter()
            running.add(kind, frames[kind][start : start + CHUNK_FRAMES])
    images = [running.slice(row) for row in range(count)]
    ended = time.perf_counter()
    print(
        f"{label}: {(ended - began) / count * 1e3:.1f} ms a slice, "
        f"{(ended - last_chunk) / count * 1e3:.1f} ms of it from the last chunk on"
    )
    return np.stack(images)


def sums(seed: int, columns: int, angles: int, rows: int = 8, centers: int = 16) -> None:
    scene = Scene(seed, rows, columns, turn(180, angles), beam=50_000, stripes=0.005)
    settings = replace(scene.settings, center=scene.center)
    frames = {kind: scene.read_band(kind, range(settings.count(kind)), range(rows)) for kind in FRAME_KINDS}
    with Threads(1) as threads:
        RunningSum(settings, 1, threads)  # Makes the tables.
        plain = timed_slices("Plain", RunningSum(settings, rows, threads), rows, frames)
        removing = RunningSum(replace(settings, remove_rings=True), rows, threads)
        cleaned = timed_slices("Rings removed", removing, rows, frames)
        before, after = (images.std(axis=0).mean() / scene.rods[0][-1] for images in (plain, cleaned))
        print(f"  Rings and noise, as a share of the sample's attenuation: from {before:.3f} to {after:.3f}")

        began = time.perf_counter()
        sweep = RunningSum(settings, 1, threads, centers=scene.center + np.arange(centers) / 2)
        label = f"Sweep, after {(time.perf_counter() - began) / centers * 1e3:.1f} ms a centre for tables"
        swept = timed_slices(label, sweep, centers, {kind: stack[:, :1] for kind, stack in frames.items()})
        if swept[0].tobytes() != plain[0].tobytes():
            raise SystemExit("The sweep's slice differs from the ordinary one")

        for stack in frames.values():
            stack[..., ::100] = 0
        timed_slices("One pixel in 100 dead", RunningSum(settings, rows, threads), rows, frames)


def main(seed: int = 2000) -> None:
    for rows, columns, angles in ((128, 256, 360), (2048, 2048, 3000)):
        print(f"\n{angles} x {rows} x {columns}")
        search("half a turn", Scene(seed, rows, columns, turn(180, angles)))
        search("a full turn", Scene(seed, rows, columns, turn(360, angles)))
        search("no sample", Scene(seed, rows, columns, turn(180, angles), attenuation=0))
        sums(seed, columns, angles)


if __name__ == "__main__":
    typer.run(main)
