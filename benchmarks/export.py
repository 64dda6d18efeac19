"""Times exports against raw probes of the disk and the network, on a fresh local cluster.

Every time includes the final sync, and every export is read back and compared with the cluster's slices.
The probes take turns with the exports, so that both meet the same load.
"""

import argparse
import contextlib
import functools
import os
import re
import socket
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import h5py
import msgspec
import numpy as np
import psutil
import tifffile
import zarr

from benchmarks.flags import parser_for, run
from slicefarm.client import Client
from slicefarm.client.asynchronous import slice_digest
from slicefarm.export import export_frames, export_slices
from slicefarm.local.cluster import LocalPlan, local_cluster

_SHAPES = {"small": (91, 135, 160), "tiny-slices": (37, 3001, 33), "wide": (24, 20, 5003), "large": (1000, 256, 2048)}
"""Angles, rows and columns."""
_FOLLOWED = (300, 256, 1024)
_OUTS = {"TIFF": "stack", "HDF5": "volume.h5", "Zarr": "volume.zarr"}
_PROBE_STREAMS = 4
_PIECE = np.random.default_rng().bytes(1 << 22)

_Export = tuple[Callable[[Path], object], Callable[[Path], list[int]] | None]
"""Writes into a folder; lists what is wrong in the result."""


class Figures(msgspec.Struct):
    megabytes: dict[str, float] = {}
    seconds: dict[str, dict[str, float]] = {}
    tails_s: dict[str, list[float]] = {}
    wrong_slices: list[str] = []

    def __str__(self) -> str:
        lines = []
        for shape, times in self.seconds.items():
            size, floor_s = self.megabytes[shape], max(times["disk probe"], times["network probe"])
            lines.append(f"{shape}, {size:.0f} MB: medians, and the share of the slower probe's rate")
            lines += (f"  {k:22}{s:8.3f} s {size / s:7.0f} MB/s {floor_s / s:6.0%}" for k, s in times.items())
        lines += (f"Tail {case}: {statistics.median(tails):.2f} s of {tails}" for case, tails in self.tails_s.items())
        return "\n".join([*lines, f"Wrong slices: {self.wrong_slices or 'none'}. Load: {os.getloadavg()[0]:.0f}"])


def _pieces(size: int) -> Iterator[memoryview]:
    return (memoryview(_PIECE)[: size - start] for start in range(0, size, len(_PIECE)))


def _in_streams(stream: Callable[[int], None]) -> None:
    with ThreadPoolExecutor(_PROBE_STREAMS) as pool:
        list(pool.map(stream, range(_PROBE_STREAMS)))


def _probe_disk(folder: Path, size: int) -> None:
    def write(number: int) -> None:
        with (folder / f"probe-{number}").open("wb", buffering=0) as file:
            for piece in _pieces(size // _PROBE_STREAMS):
                file.write(piece)
                os.posix_fadvise(file.fileno(), file.tell() - len(piece), len(piece), os.POSIX_FADV_DONTNEED)
            os.fsync(file.fileno())

    _in_streams(write)


def _probe_loopback(size: int) -> None:
    def carry(_: int) -> None:
        with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor(1) as sender:

            def send() -> None:
                with socket.create_connection(server.getsockname()) as connection:
                    for piece in _pieces(size // _PROBE_STREAMS):
                        connection.sendall(piece)

            sender.submit(send)
            with server.accept()[0] as connection, memoryview(bytearray(len(_PIECE))) as buffer:
                while connection.recv_into(buffer):
                    pass

    _in_streams(carry)


def _argv(*arguments: object) -> list[str]:
    return [sys.executable, "-m", "slicefarm", *map(str, arguments)]


def _command(*arguments: object) -> str:
    return subprocess.run(_argv(*arguments), check=True, stdout=subprocess.PIPE, text=True).stdout


def _simulation(cluster: Path, scan: str, shape: tuple[int, int, int]) -> list[object]:
    sizes = ["--angles", shape[0], "--rows", shape[1], "--columns", shape[2], "--flats", 2, "--darks", 2, "--fps", 200]
    return ["simulate", "--cluster", cluster, "--scan", scan, "--deadline-s", 3600, *sizes]


def _wrong_rows(client: Client, scan: str, out: Path, bits: int = 32) -> list[int]:
    if bits == 16:
        low, high = msgspec.json.decode((out / "recipe/slicefarm.json").read_bytes())["grey_range"]
        step, images = (high - low) / 65535, enumerate(map(tifffile.imread, sorted(out.glob("*.tiff"))))
        return [row for row, grey in images if np.ptp(client.slice(scan, row) - grey * np.float32(step)) > 1.1 * step]
    digests = {publication.row: publication.digest for publication in client.publications(scan)}
    with contextlib.ExitStack() as stack:
        if out.suffix == ".h5":
            images = iter(stack.enter_context(h5py.File(out))["exchange/data"])
        elif out.suffix == ".zarr":
            level = zarr.open_array(out / "0", mode="r")
            depth = level.chunks[0]
            images = (image for first in range(0, len(digests), depth) for image in level[first : first + depth])
        else:
            images = map(tifffile.imread, sorted(out.glob("*.tiff")))
        return [row for row, image in zip(sorted(digests), images, strict=True) if slice_digest(image) != digests[row]]


def _wrong_frames(client: Client, scan: str, out: Path) -> list[int]:
    settings = client.recipe(scan).settings
    with h5py.File(out) as file:
        frames = enumerate(file["exchange/data"])
        return [k for k, frame in frames if not np.array_equal(frame, client.frame(scan, "projections", k, settings))]


def _time(what: str, size: int, exports: dict[str, _Export], flags: argparse.Namespace, figures: Figures) -> None:
    probes: dict[str, _Export] = {
        "disk probe": (lambda folder: _probe_disk(folder, size), None),
        "network probe": (lambda _: _probe_loopback(size), None),
    }
    times = defaultdict[str, list[float]](list)
    for _ in range(flags.repeats):
        for case, (work, find_wrong) in (probes | exports).items():
            with tempfile.TemporaryDirectory(prefix="slicefarm-", dir=flags.out_in) as folder:
                began = time.monotonic()
                work(Path(folder))
                times[case].append(time.monotonic() - began)
                if find_wrong:
                    figures.wrong_slices += (f"{what}, {case}, {k}" for k in find_wrong(*Path(folder).iterdir()))
    figures.megabytes[what] = size / 1e6
    figures.seconds[what] = {case: statistics.median(seconds) for case, seconds in times.items()}


def _time_shape(client: Client, cluster: Path, shape: str, flags: argparse.Namespace, figures: Figures) -> None:
    _command(*_simulation(cluster, scan := f"export/{uuid.uuid4().hex}", _SHAPES[shape]))
    settings, cores = client.recipe(scan).settings, sorted(os.sched_getaffinity(0))[-flags.cores :]
    for thread in psutil.Process().threads():
        os.sched_setaffinity(thread.id, cores)
    wrong_rows, wrong_frames = (functools.partial(find, client, scan) for find in (_wrong_rows, _wrong_frames))

    def by_command(name: str, *options: object) -> Callable[[Path], object]:
        return lambda folder: _command("export", scan, folder / name, "--cluster", cluster, *options)

    def by_python(name: str) -> Callable[[Path], object]:
        return lambda folder: export_slices(client, scan, folder / name)

    slices: dict[str, _Export] = {f"{kind}, Python": (by_python(name), wrong_rows) for kind, name in _OUTS.items()}
    slices |= {f"{kind}, command": (by_command(name), wrong_rows) for kind, name in _OUTS.items()}
    slices["TIFF 16 bits, command"] = by_command("stack", "--bits", 16), functools.partial(wrong_rows, bits=16)
    slices = {case: export for case, export in slices.items() if flags.only in case}
    _time(f"{shape}, slices", settings.rows * settings.slice_bytes, slices, flags, figures)
    frames: dict[str, _Export] = {
        "Python": (lambda folder: export_frames(client, scan, folder / "raw.h5"), wrong_frames),
        "command": (by_command("raw.h5", "--frames"), wrong_frames),
    }
    if not flags.only:
        _time(f"{shape}, frames", settings.frames * settings.frame_bytes, frames, flags, figures)
    client.delete(scan)


def _tails_s(client: Client, cluster: Path, out: Path | None) -> tuple[float, float]:
    """The scan's tail, and how much later an export that was begun during the scan is whole and synced."""
    scan = f"export/{uuid.uuid4().hex}"
    with (
        subprocess.Popen(_argv(*_simulation(cluster, scan, _FOLLOWED)), stdout=subprocess.PIPE, text=True) as detector,
        ThreadPoolExecutor(1) as thread,
    ):
        while detector.poll() is None and not client.scans(match=scan).scans:
            time.sleep(0.1)
        exporting = thread.submit(_command, "export", scan, out, "--cluster", cluster) if out else None
        client.wait(scan)
        final_s = time.monotonic()
        if exporting:
            exporting.result()
        later_s, report = time.monotonic() - final_s, detector.communicate()[0]
    if out and (wrong := _wrong_rows(client, scan, out)):
        raise ValueError(f"{out} has wrong slices: {wrong}")
    client.delete(scan)
    return float(re.findall(r"final ([\d.]+) s", report)[-1]), round(later_s, 2)


def _measure(flags: argparse.Namespace) -> Figures:
    figures = Figures()
    with (
        tempfile.TemporaryDirectory(prefix="slicefarm-", dir=flags.data_in) as data,
        local_cluster(Path(data) / "cluster", LocalPlan(worker_cores=2, stores=flags.stores, tls=flags.tls)) as cluster,
        Client.from_file(cluster) as client,
    ):
        for shape in flags.shapes:
            _time_shape(client, cluster, shape, flags, figures)
        for _ in range(flags.tails):
            figures.tails_s.setdefault("alone", []).append(_tails_s(client, cluster, None)[0])
            for kind, name in _OUTS.items():
                with tempfile.TemporaryDirectory(prefix="slicefarm-", dir=flags.out_in) as folder:
                    tail_s, later_s = _tails_s(client, cluster, Path(folder, name))
                figures.tails_s.setdefault(f"with {kind}", []).append(tail_s)
                figures.tails_s.setdefault(f"of {kind} after that", []).append(later_s)
    return figures


if __name__ == "__main__":
    parser = parser_for(__doc__)
    parser.add_argument("--shapes", nargs="*", choices=_SHAPES, default=list(_SHAPES))
    parser.add_argument("--only", default="", help="only the exports of slices with this in their name, such as HDF5")
    parser.add_argument("--cores", type=int, default=0, help="how many the exports may use")
    parser.add_argument("--stores", type=int, default=3)
    parser.add_argument("--tls", action="store_true", help="as on a cluster of several machines")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--tails", type=int, default=0, help="stream this many scans alone, and with each export")
    parser.add_argument("--data-in", type=Path, help="where the cluster keeps its data meanwhile")
    parser.add_argument("--out-in", type=Path, help="a folder on the disk to export to")
    run(parser, _measure)
