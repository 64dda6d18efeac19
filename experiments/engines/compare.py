"""Times the engine and its rivals in turns, on one core each, from raw counts to slices.

    pip install --editable '.[engines]'
    python -m experiments.engines.compare

Times are CPU seconds a slice, as "median (best)". They include first use of memory, but no scan's tables.
"""

import io
import statistics
import time
from collections import defaultdict
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from msgspec.structs import replace
from rich.console import Console
from rich.table import Table

from experiments.engines.image_space import LARGEST_FILTERED, ImageSum
from experiments.engines.nufft import NufftSum
from slicefarm.blobs.format import pack_blocks
from slicefarm.engine import RunningSum, Threads, instruction_sets, sum_bytes
from slicefarm.model.scan import ScanSettings
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings

CHUNK_ANGLES = 64
EPSILON = 1e-3
"""What ducc0 is asked for. It then errs about as much as the engine does."""
FAINT_DEPTH = 1e-3


class PackageSum:
    def __init__(self, settings: ScanSettings, rows: int, instruction_set: str) -> None:
        self._running = RunningSum(replace(settings, tolerance=0), rows, Threads(1, instruction_set))
        self.slice, self.held_bytes = self._running.slice, sum_bytes(settings, rows)

    def add(self, frames: np.ndarray) -> None:
        self._running.add("projections", frames)


def candidates() -> dict:
    """Each makes a sum from settings and a number of rows."""
    found = {f"fourier {name}": lambda *scan, name=name: PackageSum(*scan, name) for name in instruction_sets()}
    found["ducc0"] = lambda *scan: NufftSum(*scan, EPSILON)
    for name in instruction_sets()[:-1]:
        found[f"float {name}"] = lambda *scan, name=name: ImageSum(*scan, name)
    if "avx512_vnni" in Path("/proc/cpuinfo").read_text():
        found["integer"] = lambda *scan: ImageSum(*scan, "avx512", LARGEST_FILTERED)
    return found


def summed(running, frames: np.ndarray):
    for start in range(0, len(frames), CHUNK_ANGLES):
        running.add(frames[start : start + CHUNK_ANGLES])
    return running


def faint_error(make, settings: ScanSettings) -> float:
    """The worst relative error inside a noise-free disc that takes a thousandth of the beam."""
    radius = settings.columns / 4
    chord = 2 * np.sqrt(np.maximum(radius**2 - (np.arange(settings.columns) - settings.center) ** 2, 0))
    attenuation = FAINT_DEPTH / (2 * radius)
    frames = np.tile(np.exp(-attenuation * chord).astype(np.float32), (settings.angles, 4, 1))
    image = summed(make(replace(settings, dtype="float32", flat_value=1.0), 4), frames).slice(0)
    inside = np.s_[settings.columns * 3 // 8 : settings.columns * 5 // 8]
    return np.abs(image[inside, inside] / attenuation - 1).max()


def packed_share(image: np.ndarray) -> float:
    file = io.BytesIO()
    np.save(file, image)
    return len(pack_blocks("slice", file.getbuffer())) / image.nbytes


def main(
    columns: int = 2048,
    angles: int = 3000,
    rows: Annotated[int, typer.Option(help="A multiple of 4.")] = 8,
    turns: int = 5,
) -> None:
    settings = synthetic_settings(1024, columns, angles, flats=0, darks=0)
    frames = SyntheticScan(settings).read_band("projections", range(angles), range(512, 512 + rows))
    makers, totals, ends, images, held = candidates(), defaultdict(list), defaultdict(list), {}, {}
    for turn in range(turns + 1):
        for name, make in makers.items():
            began = time.process_time()
            running = summed(make(settings, rows), frames)
            added = time.process_time()
            for row in range(rows):
                images[name] = running.slice(row)
            if turn:  # The first turn makes the tables.
                totals[name].append((time.process_time() - began) / rows)
                ends[name].append((time.process_time() - added) / rows)
            held[name] = running.held_bytes / rows

    exact = summed(NufftSum(settings, 1, 1e-9, np.float64), frames[:, -1:]).slice(0)
    table = Table("engine", "a slice", "after the scan", "MB a row", "packed", "RMS error", "faint disc")
    for name, make in makers.items():
        expected = exact if name.startswith(("fourier", "ducc0")) else images[f"float {instruction_sets()[0]}"]
        table.add_row(
            name,
            *(f"{statistics.median(times[name]):.3g} ({min(times[name]):.3g})" for times in (totals, ends)),
            f"{held[name] / 1e6:.3g}",
            f"{packed_share(images[name]):.3f}",
            f"{np.linalg.norm(images[name] - expected) / np.linalg.norm(expected):.1e}",
            f"{faint_error(make, settings):.2%}",
        )
    table.caption = "RMS errors are against a float64 transform. Sums in image space are compared with the float sum."
    Console(width=120).print(table)


if __name__ == "__main__":
    typer.run(main)
