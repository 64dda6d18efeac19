"""Times the engine alone, from raw counts to sums and slices: `python benchmarks/kernel.py`.

Costs are core-seconds for one slice of 3,000 angles. Each is measured on several chunks, spread over the half turn,
and printed as "median (best)". On a shared machine the gap between the two is the neighbours' doing.
The tables time `add` alone. The line above them has the rest.
"""

import os
import statistics
import time
from dataclasses import dataclass
from typing import Annotated

import numpy as np
import typer
from rich.console import Console
from rich.table import Table

from slicefarm.engine import RunningSum, Threads, fingerprint, instruction_sets
from slicefarm.model.scan import ScanSettings

ANGLES = 3000
ROWS = (8, 16, 32)
CHUNK_ANGLES = (16, 64, 128)


@dataclass
class Cost:
    core_s: list[float]
    idle_share: float
    """Of the threads' time inside `add`, by the operating system's count."""

    def __str__(self) -> str:
        return f"{statistics.median(self.core_s):.3g} ({min(self.core_s):.3g})"


def scan(columns: int, indices: list[int]) -> ScanSettings:
    angles = tuple(index * 180 / ANGLES for index in indices)
    center = (columns - 1) / 2
    return ScanSettings(rows=max(ROWS), columns=columns, angles_deg=angles, center=center, flats=0, flat_value=5000)


def counts(angles: int, rows: int, columns: int) -> np.ndarray:
    return np.random.default_rng(0).integers(1000, 4000, (angles, rows, columns), np.uint16)


def chunk_cost(threads: Threads, columns: int, rows: int, angles: int, chunks: int) -> Cost:
    starts = [chunk * ANGLES // chunks for chunk in range(-1, chunks)]
    running = RunningSum(scan(columns, [start + step for start in starts for step in range(angles)]), rows, threads)
    frames = counts(angles, rows, columns)
    running.add("projections", frames)  # Untimed, because it pays for the sum's pages.
    seconds = []
    cpu_before = time.process_time()
    for _ in range(chunks):
        began = time.perf_counter()
        running.add("projections", frames)
        seconds.append(time.perf_counter() - began)
    idle_share = 1 - (time.process_time() - cpu_before) / (sum(seconds) * threads.count)
    return Cost([each * threads.count * ANGLES / angles / rows for each in seconds], idle_share)


def whole_slices(columns: int, rows: int = 8, angles: int = 125) -> str:
    frames = counts(angles, rows, columns)
    with Threads(1) as threads:
        began = time.perf_counter()
        running = RunningSum(scan(columns, list(range(ANGLES))), rows, threads)
        for _ in range(ANGLES // angles):
            running.add("projections", frames)
        summed = time.perf_counter()
        for row in range(rows):
            running.slice(row)
        ended = time.perf_counter()
    return (
        f"{rows} whole slices on one {threads.instruction_set} core, with tables and first use of memory: "
        f"{(ended - began) / rows:.3g} s each, of which slice() takes {(ended - summed) / rows * 1e3:.2g} ms"
    )


def by_shape(columns: int) -> Table:
    table = Table("instruction set", "rows", *(f"{angles} angles" for angles in CHUNK_ANGLES), title="One thread")
    for name in instruction_sets():
        with Threads(1, name) as threads:
            for rows in ROWS:
                costs = (chunk_cost(threads, columns, rows, angles, chunks=5) for angles in CHUNK_ANGLES)
                table.add_row(name, str(rows), *map(str, costs))
    return table


def by_threads(columns: int, most: int) -> Table:
    table = Table("threads", "rows", *(f"{angles} angles" for angles in CHUNK_ANGLES), title="Cost, and idle share")
    for count in sorted({min(count, most) for count in (2, 8, 16, most)}):
        with Threads(count) as threads:
            for rows in (min(ROWS), max(ROWS)):
                costs = (chunk_cost(threads, columns, rows, angles, chunks=20) for angles in CHUNK_ANGLES)
                table.add_row(str(count), str(rows), *(f"{cost} {cost.idle_share:.1%}" for cost in costs))
    return table


def main(
    columns: Annotated[int, typer.Option(help="The detector's width. Kestrel's is the default.")] = 2048,
    threads: Annotated[int, typer.Option(help="The most threads to try.")] = os.cpu_count() or 1,
) -> None:
    fingerprints = {fingerprint(name) for name in instruction_sets()}
    if len(fingerprints) > 1:
        raise SystemExit(f"The instruction sets disagree: {fingerprints}")
    console = Console(width=120)
    console.print(f"Engine {fingerprints.pop()}. Core-seconds for a slice of {ANGLES} x {columns}: median (best).")
    console.print(whole_slices(columns))
    console.print(by_shape(columns))
    console.print(by_threads(columns, threads))


if __name__ == "__main__":
    typer.run(main)
