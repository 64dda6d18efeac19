"""Takes one scan of an extreme shape through each interface, and gives the time and each role's peak of memory.

Every answer must have the pixels of `reconstruct`, and those are compared with the phantom. Meanwhile a bystander
keeps resending a small scan's frame and reading its slice, and each step gives the longest that this took.
"""

import argparse
import contextlib
import io
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import h5py
import msgspec
import numpy as np
import psutil
import requests
import tifffile
import zarr

from benchmarks import flags
from benchmarks.flags import flag
from benchmarks.plain_http import PlainHttp
from benchmarks.viewers import processes_by_role
from slicefarm.blobs.pictures import reduced
from slicefarm.client import Client, Problem
from slicefarm.client.access import load_access
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.local.folder import Folder
from slicefarm.model.config import WorkerSettings
from slicefarm.sources.phantom import seed_pod

_SCAN, _SMALL, _SAMPLES, _PATIENCE_S = "bench/extreme", "other/small", 128, 900
_peaks_gb, _waits_s = dict[str, float](), list[float]()


@dataclass(frozen=True)
class Extreme:
    rows: int = flag(2, "of a frame")
    columns: int = flag(16_384, "of a frame")
    angles: int = flag(6000, "of the scan")
    half_acquisition: bool = flag(False, "a whole turn about an axis near the edge")
    worker_memory_mb: int = flag(12_000, "of the one worker")
    page: bool = flag(False, "also open the web page, in Chromium")
    keeping: bool = flag(False, "also repair a lost disk, and archive the scan")
    data_in: Path | None = flag(None, "where the files and the cluster's data are meanwhile", Path)


def _run(*arguments: object) -> None:
    with psutil.Popen([sys.executable, "-m", "slicefarm", *map(str, arguments)], stdout=subprocess.DEVNULL) as command:
        while command.poll() is None:
            _note_peak(command, "command")
            time.sleep(0.05)
    assert command.returncode == 0, arguments


def _note_peak(process: psutil.Process, role: str) -> None:
    with contextlib.suppress(OSError, IndexError):
        peak_kb = int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[0])
        _peaks_gb[role] = max(_peaks_gb.get(role, 0), round(peak_kb * 1024e-9, 2))
        Path(f"/proc/{process.pid}/clear_refs").write_text("5")  # The peak begins anew.


def _core_s() -> float:
    """Of this process and all that it has started."""
    core_s = 0.0
    for process in psutil.Process(), *processes_by_role():
        with contextlib.suppress(psutil.NoSuchProcess):
            core_s += sum(process.cpu_times()[:4])
    return core_s


@contextlib.contextmanager
def _step(name: str) -> Iterator[None]:
    began_s, had_core_s = time.monotonic(), _core_s()
    _peaks_gb.clear()
    _waits_s.clear()
    yield
    took_s = time.monotonic() - began_s
    for process, role in processes_by_role().items():
        _note_peak(process, role)
    peaks = ", ".join(f"{role} {peak}" for role, peak in _peaks_gb.items() if peak > 0.15 or role == "command")
    core_s, wait_s = _core_s() - had_core_s, max(_waits_s, default=0)
    print(f"{name}: {took_s:.1f} s, {core_s:.1f} core-s, bystander {wait_s:.2f} s. GB: {peaks}", flush=True)


@contextlib.contextmanager
def _bystander(client: Client, cluster: Path) -> Iterator[None]:
    _run("simulate", "--rows=4", "--columns=64", "--angles=30", "--scan", _SMALL, "--cluster", cluster)
    settings, http, has_ended = client.recipe(_SMALL).settings, PlainHttp(cluster), threading.Event()
    frame = client.frame(_SMALL, "projections", 0, settings)

    def keep_asking() -> None:
        while not has_ended.wait(0.25):
            began_s = time.monotonic()
            own.put_frame(_SMALL, "projections", 0, frame)
            assert np.array_equal(http.slice(_SMALL, 0), own.region(_SMALL)[0])
            _waits_s.append(time.monotonic() - began_s)

    with Client.from_file(cluster) as own, ThreadPoolExecutor(1) as thread:
        own.open(_SMALL, settings)
        asking = thread.submit(keep_asking)
        try:
            yield
        finally:
            has_ended.set()
        asking.result()


def _until(is_so: Callable[[], object]) -> None:
    deadline_s = time.monotonic() + _PATIENCE_S
    while time.monotonic() < deadline_s:
        with contextlib.suppress(Problem):
            if is_so():
                return
        time.sleep(0.5)
    assert is_so()


def _error(image: Any, height: float) -> float:
    """Of the means of blocks that no edge crosses, as a share of the true values' RMS."""
    side, n = len(image), max(1, len(image) // _SAMPLES)
    means = image[: side // n * n, : side // n * n].reshape(side // n, n, -1, n).mean((1, 3), float) * side / 2
    x = (np.arange(len(means)) * n + (n - 1) / 2 - side // 2) / (side / 2)
    true, is_level = np.zeros_like(means), np.hypot(x, y := -x[:, None]) < 0.95
    for part in seed_pod():
        radius = part.radius * max(0, 1 - ((height - part.z) / part.half_height) ** 2) ** 0.5
        true += part.attenuation * ((distance := np.hypot(x - part.x, y - part.y)) < radius)
        is_level &= abs(distance - radius) > (2 * n + 4) / side
    return float(np.linalg.norm((means - true)[is_level]) / np.linalg.norm(true[is_level]))


def _send(client: Client, cluster: Path, shape: list[str], angles: int) -> None:
    """The projections take 15 s at least, so that there is time for a preview."""
    fps = min(2000, angles / 15)
    argv = ["simulate", *shape, "--scan", _SCAN, "--cluster", cluster, "--deadline-s=3600", f"--fps={fps}"]
    with subprocess.Popen([sys.executable, "-m", "slicefarm", *map(str, argv)], stdout=subprocess.DEVNULL) as sender:
        with _step("An overview, from the scan's start"):
            _until(lambda: client.overview(_SCAN, size=2))
        with _step("The rest of the scan"):
            assert sender.wait() == 0
    print(f"Its tail: {client.status(_SCAN).tail_s:.1f} s. {client.report(_SCAN)}")


def _read(client: Client, cluster: Path, expected: Any, row: int) -> None:
    access, side = load_access(cluster), expected.shape[1]

    def get(path: str) -> Any:
        url = f"{access.endpoints[0]}/v1/scans/{_SCAN}/{path}"
        (reply := requests.get(url, headers={"Authorization": f"Bearer {access.token}"})).raise_for_status()
        return np.load(io.BytesIO(reply.content))

    with _step("A slice by the client"):
        assert np.array_equal(client.volume(_SCAN, range(row, row + 1))[0], expected[row])
    with _step("A slice by plain HTTP"):
        assert np.array_equal(get(f"slices/{row}"), expected[row])
    with _step("A reduced slice"):
        assert np.array_equal(get(f"slices/{row}?size=1024"), reduced(np.array(expected[row]), 1024))
    with _step("A vertical cut"):
        assert np.array_equal(client.array(_SCAN)[:, :, side // 2], expected[:, :, side // 2])
    with _step("Zarr"):
        group = zarr.open_group(client.link(_SCAN), mode="r")
        levels: list[Any] = [array for _, array in sorted(group.arrays())]
        assert np.array_equal(levels[0][row, side // 2], expected[row, side // 2]) and np.isfinite(levels[-1][0]).all()


def _open_page(cluster: Path, row: int) -> None:
    from benchmarks import browser

    with browser.launched() as chromium, _step("The page, with its slice and both cuts"):
        page, access = chromium.new_page(), load_access(cluster)
        page.set_default_timeout(1000 * _PATIENCE_S)
        browser.sign_in(page, access.endpoints[0], access.token, browser.scan_address(_SCAN))
        page.get_by_role("heading", name=f"Row {row}, final").wait_for()
        if row:  # A lone row has no cuts.
            page.get_by_role("button", name="Enlarge").nth(1).wait_for()


def _export(cluster: Path, folder: Path, expected: Any) -> None:
    readers: dict[str, Callable[[Path], Any]] = {
        "out.h5": lambda out: h5py.File(out)["exchange/data"][-1],
        "out.zarr": lambda out: zarr.open_array(out / "0", mode="r")[-1],
        "tiffs": lambda out: tifffile.imread(max(out.glob("*.tiff"))),
    }
    for name, last_slice in readers.items():
        with tempfile.TemporaryDirectory(dir=folder) as own, _step(f"An export to {name}"):
            _run("export", _SCAN, out := Path(own, name), "--cluster", cluster)
            assert np.array_equal(last_slice(out), expected[-1])
    for name, options in {"in 16 bits": ["--bits=16", "--crop=:,1:,:"], "of the frames": ["--frames"]}.items():
        with tempfile.TemporaryDirectory(dir=folder) as own, _step(f"An export {name}"):
            _run("export", _SCAN, Path(own, "out.h5"), *options, "--cluster", cluster)


def _keep(client: Client, cluster: Path, expected: Any) -> None:
    stores = [node for node in msgspec.json.decode(cluster.read_bytes())["nodes"] if node["role"] == "store"]

    def size_bytes(store: Any) -> int:
        return sum(512 * path.stat().st_blocks for path in Path(store["data_dir"]).rglob("*"))

    had_bytes = size_bytes(lost := max(stores, key=size_bytes))
    psutil.Process(lost["pid"]).kill()
    time.sleep(1)
    shutil.rmtree(lost["data_dir"])
    with subprocess.Popen(lost["argv"], stderr=subprocess.DEVNULL) as again, contextlib.ExitStack() as stack:
        stack.callback(again.terminate)
        with _step(f"The repair of a disk of {had_bytes / 1e6:.0f} MB"):
            _run("ready", "--config", Folder(cluster.parent).config_file)
        with _step("Archiving, and a slice from there"):
            _run("begin-archive", "--cluster", cluster)
            _run("archive", _SCAN, "--cluster", cluster)
            _until(lambda: client.status(_SCAN).archive == "done")
            assert np.array_equal(client.volume(_SCAN, range(1))[0], expected[0])


def measure(arguments: argparse.Namespace) -> str:
    scan = flags.chosen(Extreme, arguments)
    with tempfile.TemporaryDirectory(prefix="slicefarm-", dir=scan.data_in) as data:
        file, row = (folder := Path(data)) / "scan.h5", scan.rows // 2
        shape = f"--rows={scan.rows} --columns={scan.columns} --angles={scan.angles} --flats=20 --darks=2".split()
        shape += ["--half-acquisition"] * scan.half_acquisition
        _run("simulate", "--out", file, *shape)
        with _step("reconstruct"):
            _run("reconstruct", file, "--out", folder / "expected.npy")
        expected = np.load(folder / "expected.npy", mmap_mode="r")
        if expected.shape[1] >= _SAMPLES:
            print(f"It is {_error(expected[row], (row + 0.5) / (scan.rows / 2) - 1):.2%} off the phantom.", flush=True)
        (folder / "archive").mkdir()
        worker = WorkerSettings(memory_mb=scan.worker_memory_mb)
        plan = LocalPlan(workers=1, worker_settings=worker, group_share=1, archive_dir=folder / "archive")
        with local_cluster(folder / "cluster", plan) as cluster, Client.from_file(cluster) as client:
            with _bystander(client, cluster):
                with _step("submit"):
                    _run("submit", file, "--scan", f"{_SCAN}-file", "--cluster", cluster)
                assert np.array_equal(client.slice(f"{_SCAN}-file", row), expected[row])
                client.delete(f"{_SCAN}-file")
                file.unlink()
                _send(client, cluster, shape, scan.angles)
                _read(client, cluster, expected, row)
                if scan.page:
                    _open_page(cluster, row)
                _export(cluster, folder, expected)
            if scan.keeping:
                _keep(client, cluster, expected)
    return "Every check passed."


if __name__ == "__main__":
    flags.run(flags.parser_for(__doc__, Extreme), measure)
