"""Times viewers of one volume over TLS on loopback: cold, warm, and many at once beside a live scan.

Each viewer is a process with zarr-python and requests, and holds its own bytes back to `--mbit-s`.
A line of voxels from each answer, or from some fifty of many, is checked against the whole slices.
"""

import argparse
import asyncio
import dataclasses
import io
import multiprocessing
import os
import ssl
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import requests
import zarr
from zarr.storage import FsspecStore

from benchmarks import flags
from benchmarks.flags import flag
from slicefarm.client import Client, Problem
from slicefarm.client.access import load_access
from slicefarm.local.cluster import LocalPlan, local_cluster

_SCAN = "bench/volume"


@dataclass(frozen=True)
class Viewing:
    rows: int = flag(2048, "of the volume")
    columns: int = flag(2048, "of the volume")
    angles: int = flag(1000, "of its scan")
    live_rows: int = flag(256, "of the live scan, which has 3,000 angles at 200 a second")
    viewers: int = flag(16, "beside the live scan")
    pause_s: float = flag(1.0, "for which each of those looks at what it got")
    mbit_s: float = flag(1000.0, "for each viewer")
    stores: int = flag(4, "in the cluster")
    store_cores: int | None = flag(None, "default: an even share", int)
    repeats: int = flag(3, "of each cold case, and of the live scan")
    on_demand: bool = flag(False, "also time one viewer with a cache for just one layer of chunks")
    data_in: Path | None = flag(None, "where the cluster keeps its data meanwhile", Path)


@dataclass(frozen=True)
class Seen:
    case: str
    took_s: float
    start: tuple[int, ...]
    bin: int
    line: Any


class Viewer:
    def __init__(self, cluster: Path, url: str, load: Viewing, seed: int) -> None:
        self._access, self._load, self._free_at = load_access(cluster), load, 0.0
        self._random, self._shape = np.random.default_rng(seed), (load.rows, load.columns, load.columns)
        self._http, delay_s = requests.Session(), self._delay_s
        self._http.trust_env, self._http.verify = False, str(cluster.with_name("viewers.pem"))

        class Paced(FsspecStore):
            async def get(self, *arguments: Any, **options: Any) -> Any:
                value = await super().get(*arguments, **options)
                await asyncio.sleep(delay_s(len(value) if value else 0))
                return value

        trust = ssl.create_default_context(cadata=self._access.authority)
        group = zarr.open_group(Paced.from_url(url, {"ssl": trust}, read_only=True), mode="r")
        self._levels: list[Any] = [array for _, array in sorted(group.arrays())]

    def _delay_s(self, size_bytes: int) -> float:
        """Until the link would have carried these bytes, after all earlier ones. Headers take 6% of it."""
        self._free_at = max(self._free_at, time.monotonic() - 0.005) + size_bytes / (0.94e6 / 8 * self._load.mbit_s)
        return max(0, self._free_at - time.monotonic())

    def _region(self, index: tuple[slice, ...]) -> Any:
        query = "&".join(f"{axis}={part.start}:{part.stop}" for axis, part in zip("zyx", index, strict=True))
        url, file = f"{self._access.endpoints[0]}/v1/scans/{_SCAN}/region?{query}", io.BytesIO()
        with self._http.get(url, headers={"Authorization": f"Bearer {self._access.token}"}, stream=True) as reply:
            reply.raise_for_status()
            for piece in reply.iter_content(1 << 19):
                time.sleep(self._delay_s(file.write(piece)))
        file.seek(0)
        return np.load(file)

    def look(self, case: str, way: str, sizes: list[int], level: int = 0) -> Seen:
        shape = [size >> level for size in self._shape]
        sizes = [min(pair) for pair in zip(sizes, shape, strict=True)]
        start = [int(self._random.integers(whole - size + 1)) for whole, size in zip(shape, sizes, strict=True)]
        index, began_s = tuple(slice(a, a + n) for a, n in zip(start, sizes, strict=True)), time.monotonic()
        voxels = self._region(index) if way == "region" else self._levels[level][index]
        first = start[0] + sizes[0] // 2, start[1] + sizes[1] // 2, start[2]
        line = voxels[sizes[0] // 2, sizes[1] // 2].copy()
        return Seen(f"{case} by {way}", time.monotonic() - began_s, tuple(a << level for a in first), 1 << level, line)

    def cuts(self, level: int) -> Seen:
        level, whole = level % len(self._levels), max(self._shape)
        seen = [self.look("", "zarr", np.roll([1, whole, whole], axis).tolist(), level) for axis in range(3)]
        case = f"three cuts of {self._load.columns >> level} by zarr"
        return dataclasses.replace(seen[1], case=case, took_s=sum(each.took_s for each in seen))

    def any_part(self, turn: int) -> Seen:
        way, axis = ("region", "zarr")[turn % 2], turn // 2 % 4
        if axis == 3:
            return self.look("block", way, [256] * 3)
        return self.look("window", way, np.roll([1, 1024, 1024], axis).tolist())


def _named(prefix: str, *seen: Seen) -> list[Seen]:
    return [dataclasses.replace(each, case=f"{prefix}: {each.case}") for each in seen]


def _keep_looking(cluster: Path, url: str, load: Viewing, seed: int, stop: Path) -> list[Seen]:
    viewer, seen = Viewer(cluster, url, load, seed), list[Seen]()
    while not stop.exists():
        seen.append(viewer.any_part(seed + len(seen)))
        time.sleep(load.pause_s)
    return _named(f"{load.viewers} viewers", *seen)


def _begin(client: Client, cluster: Path, scan: str, **settings: object) -> subprocess.Popen[bytes]:
    argv = [
        sys.executable,
        "-m",
        "slicefarm",
        "simulate",
        f"--cluster={cluster}",
        f"--scan={scan}",
        "--deadline-s=3600",
    ]
    sender = subprocess.Popen([*argv, *(f"--{k}={v}" for k, v in settings.items())], stdout=subprocess.DEVNULL)
    while True:
        try:
            client.status(scan)
            return sender
        except Problem:
            if sender.poll() is not None:
                raise
            time.sleep(0.2)


def _processes() -> dict[psutil.Process, str]:
    roles = {}
    for process in psutil.Process().children(recursive=True):
        if role := process.status() != "zombie" and {"store", "coordinator", "ledger"}.intersection(process.cmdline()):
            roles[process] = "viewing" if process.nice() > os.nice(0) else role.pop()
        elif process.name() == "etcd":
            roles[process] = "ledger"
    return roles


def _core_s() -> Counter[str]:
    used: Any = Counter()
    for process, role in _processes().items():
        used[role] += sum(process.cpu_times()[:2])
    return Counter(used)


def _lose_caches() -> None:
    lost = [process for process, role in _processes().items() if role == "viewing"]
    print("Viewing, user and system core-s:", [[*map(round, process.cpu_times()[:2])] for process in lost], flush=True)
    for process in lost:
        process.kill()
    psutil.wait_procs(lost)
    time.sleep(1)


def _beside_scans(client: Client, cluster: Path, url: str, load: Viewing) -> None:
    with ProcessPoolExecutor(load.viewers, multiprocessing.get_context("spawn"), os.nice, (19,)) as pool:
        list(pool.map(time.sleep, [1] * load.viewers))  # They stand for other machines, and so give way.
        for run in range(2 * load.repeats):
            scan, stop, viewers = f"bench/live-{run}", cluster.with_name(f"stop-{run}"), load.viewers * (run % 2)
            with _begin(client, cluster, scan, rows=load.live_rows, columns=load.columns, angles=3000, fps=200):
                before, began_s = _core_s(), time.monotonic()
                looking = [pool.submit(_keep_looking, cluster, url, load, 100 * run + n, stop) for n in range(viewers)]
                tail_s = client.wait(scan).tail_s
                stop.touch()
                cores = {k: round(v / (time.monotonic() - began_s), 2) for k, v in sorted((_core_s() - before).items())}
            print(f"Tail beside {viewers} viewers: {tail_s:.2f} s. Cores: {cores}", flush=True)
            _check_and_show(client, [each for future in looking for each in future.result()])
            client.delete(scan)


def _check_and_show(client: Client, seen: list[Seen]) -> None:
    times = defaultdict(list)
    for each in seen:
        times[each.case].append(each.took_s)
    for each in seen[:: 1 + len(seen) // 50]:
        (z, y, x), n = each.start, each.bin
        voxels = client.volume(_SCAN, range(z, z + n))[:, y : y + n, x : x + n * len(each.line)]
        assert np.array_equal(voxels.reshape(n, n, -1, n).mean((0, 1, 3), np.float64).astype("f4"), each.line), each
    for case, took in times.items():
        spread = "n = {}, median {:.2f}, p99 {:.2f}".format(len(took), *np.percentile(took, [50, 99]))
        print(f"{case}: {spread if len(took) > 9 else ', '.join(f'{each:.2f}' for each in took)} s", flush=True)


def measure(arguments: argparse.Namespace) -> str:
    load = flags.chosen(Viewing, arguments)
    plan = LocalPlan(
        workers=4, stores=load.stores, store_cores=load.store_cores, coordinators=2, tls=True, group_share=1
    )
    with tempfile.TemporaryDirectory(prefix="slicefarm-", dir=load.data_in) as data:
        with local_cluster(Path(data) / "cluster", plan) as cluster, Client.from_file(cluster) as client:
            cluster.with_name("viewers.pem").write_text(load_access(cluster).authority or "")
            with _begin(client, cluster, _SCAN, rows=load.rows, columns=load.columns, angles=load.angles, fps=50):
                viewer = Viewer(cluster, url := client.link(_SCAN), load, 0)
                client.wait(_SCAN)
                seen = _named("just final", viewer.cuts(-1))
            for _ in range(load.repeats):
                for level in (-1, -2, None):
                    _lose_caches()
                    first = (
                        viewer.cuts(level) if level else viewer.look("vertical cut", "region", [1 << 15, 1 << 15, 1])
                    )
                    seen += _named("cold", first)
            _check_and_show(client, seen + _named("warm", *map(viewer.any_part, range(8 * load.repeats))))
            if load.viewers:
                _beside_scans(client, cluster, url, load)
        if load.on_demand:
            plan = dataclasses.replace(plan, view_cache_mb=128e-6 * load.columns**2)
            with local_cluster(Path(data) / "cluster", plan) as cluster, Client.from_file(cluster) as client:
                viewer = Viewer(cluster, client.link(_SCAN), load, 0)
                _check_and_show(client, _named("on demand", *map(viewer.any_part, range(8))))
    return "Every check passed."


if __name__ == "__main__":
    flags.run(flags.parser_for(__doc__, Viewing), measure)
