"""Times one noisy scan in each file format, through `reconstruct` and `submit`, each as a whole command.

Every format must give the same slices, on this machine and on a fresh local cluster. Files are in the page cache.
"""

import argparse
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import h5py
import hdf5plugin
import msgspec
import numpy as np
import tifffile

from benchmarks.flags import parser_for, run
from slicefarm.client import Client
from slicefarm.client.asynchronous import slice_digest
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings
from slicefarm.sources.dxchange import FRAMES, THETA
from slicefarm.sources.source import Pixels, read_frame
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings

_SHAPES = {"small": (200, 64, 256), "large": (900, 640, 1024), "wide": (500, 256, 2048)}
"""Angles, rows and columns."""
Stacks = dict[FrameKind, Pixels]


def _dxchange(stacks: Stacks, settings: ScanSettings, path: Path, **storage: Any) -> None:
    with h5py.File(path, "w") as file:
        file[THETA] = settings.angles_deg
        for kind, frames in stacks.items():
            one_frame = {"chunks": (1, *frames.shape[1:])} if storage else {}
            file.create_dataset(FRAMES[kind], data=frames, **one_frame | storage)


def _nxtomo(stacks: Stacks, settings: ScanSettings, path: Path, **storage: Any) -> None:
    """A virtual dataset over a file for each kind of frame."""
    layout = h5py.VirtualLayout((settings.frames, settings.rows, settings.columns), settings.dtype)
    for kind, frames in stacks.items():
        with h5py.File(path.with_name(f"{kind}.h5"), "w") as file:
            file.create_dataset("data", data=frames, chunks=(1, *frames.shape[1:]), **storage)
        first = settings.position(kind, 0)
        layout[first : first + len(frames)] = h5py.VirtualSource(f"{kind}.h5", "data", frames.shape)
    with h5py.File(path, "w") as file:
        file["entry/definition"] = "NXtomo"
        file["entry/sample/rotation_angle"] = (0,) * (settings.darks + settings.flats) + settings.angles_deg
        file["entry/instrument/detector/image_key"] = np.repeat([2, 1, 0], list(map(settings.count, FRAME_KINDS)))
        file.create_virtual_dataset("entry/instrument/detector/data", layout)


def _tiffs(stacks: Stacks, settings: ScanSettings, path: Path, pages: bool = False, **storage: Any) -> None:
    path.mkdir()
    np.savetxt(path / "angles.txt", settings.angles_deg)
    for kind, frames in stacks.items():
        for index, part in enumerate([frames] if pages else frames):
            tifffile.imwrite(path / f"{kind}_{index}.tif", part, **storage)


FORMATS: dict[str, Callable[[Stacks, ScanSettings, Path], None]] = {
    "dxchange": _dxchange,
    "dxchange-gzip": partial(_dxchange, compression="gzip", compression_opts=1, shuffle=True),
    "dxchange-gzip-cubes": partial(_dxchange, compression="gzip", compression_opts=1, chunks=True),
    "dxchange-blosc": partial(_dxchange, **hdf5plugin.Blosc()),
    "nxtomo": _nxtomo,
    "nxtomo-bitshuffle": partial(_nxtomo, **hdf5plugin.Bitshuffle()),
    "tiff": _tiffs,
    "tiff-lzw": partial(_tiffs, compression="lzw"),
    "tiff-pages": partial(_tiffs, pages=True),
}


class Figures(msgspec.Struct, frozen=True):
    cases: dict[str, dict[str, float]]
    wrong_slices: list[str]

    def __str__(self) -> str:
        lines = (f"{case:28}" + ", ".join(f"{k} {v:.2f}" for k, v in of.items()) for case, of in self.cases.items())
        return "\n".join(["Medians", *lines, f"Wrong slices: {', '.join(self.wrong_slices) or 'none'}"])


def _timed(*arguments: object) -> dict[str, float]:
    """A command's wall time and its CPU time."""
    began, before = time.monotonic(), os.times()
    subprocess.run([sys.executable, "-m", "slicefarm", *map(str, arguments)], check=True, capture_output=True)
    wall_s, after = time.monotonic() - began, os.times()
    cpu_s = after.children_user + after.children_system - before.children_user - before.children_system
    return {f"{arguments[0]} s": wall_s, f"{arguments[0]} core-s": cpu_s}


def _stacks(source: SyntheticScan) -> Stacks:
    with ThreadPoolExecutor(4) as pool:
        frames = {k: pool.map(partial(read_frame, source, k), range(source.settings.count(k))) for k in FRAME_KINDS}
        return {kind: np.stack(list(some)) for kind, some in frames.items()}


def _measure(flags: argparse.Namespace) -> Figures:
    figures = Figures({}, [])
    with (
        tempfile.TemporaryDirectory(prefix="slicefarm-", dir=flags.data_in) as data,
        local_cluster(Path(data) / "cluster", LocalPlan(worker_cores=max(1, flags.threads // 2))) as cluster,
        Client.from_file(cluster) as client,
    ):
        for shape in flags.shapes:
            angles, rows, columns = _SHAPES[shape]
            source = SyntheticScan(synthetic_settings(rows, columns, angles), seed=int(time.time()))
            stacks, expected = _stacks(source), None
            center = [] if flags.search else ["--center", source.settings.center]
            for name in flags.formats:
                (folder := Path(data) / name).mkdir()
                FORMATS[name](stacks, source.settings, file := folder / "scan")
                runs = []
                for scan in (f"{shape}/{name}-{repeat}" for repeat in range(flags.repeats)):
                    local = _timed(
                        "reconstruct", file, *center, "--out", folder / "out.npy", "--threads", flags.threads
                    )
                    digests = dict(enumerate(map(slice_digest, np.load(folder / "out.npy", "r"))))
                    (folder / "out.npy").unlink()
                    runs.append(local | _timed("submit", file, *center, "--cluster", cluster, "--scan", scan))
                    expected = expected or digests
                    if not expected == digests == {entry.row: entry.digest for entry in client.publications(scan)}:
                        figures.wrong_slices.append(scan)
                    client.delete(scan)
                figures.cases[f"{shape}, {name}"] = {k: statistics.median(one[k] for one in runs) for k in runs[0]}
                shutil.rmtree(folder)
    return figures


if __name__ == "__main__":
    parser = parser_for(__doc__)
    parser.add_argument("--shapes", nargs="+", choices=_SHAPES, default=["small", "large"])
    parser.add_argument("--formats", nargs="+", choices=FORMATS, default=list(FORMATS))
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--threads", type=int, default=8, help="for `reconstruct`, and for the two workers together")
    parser.add_argument("--search", action="store_true", help="give no centre")
    parser.add_argument("--data-in", type=Path, help="where to keep the data meanwhile")
    run(parser, _measure)
