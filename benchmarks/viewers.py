"""Times viewers of one volume over TLS on loopback: cold, warm, and many at once beside a live scan.

Each viewer is a process with zarr-python and requests, and holds its own bytes back to `--mbit-s`.
A line of voxels from each answer, or from some fifty of many, is checked against the whole slices.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import io
import itertools
import multiprocessing
import os
import ssl
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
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
    viewers: int = flag(16, "beside the live scan. Every eighth looks at the scan before it")
    pause_s: float = flag(1.0, "for which each of those looks at what it got")
    mbit_s: float = flag(1000.0, "for each viewer")
    stores: int = flag(4, "in the cluster")
    store_cores: int | None = flag(None, "default: an even share", int)
    repeats: int = flag(3, "of each cold case, and of the live scan")
    on_demand: bool = flag(False, "give the stores a cache for just one layer of chunks")
    data_in: Path | None = flag(None, "where the cluster keeps its data meanwhile", Path)
    keep: Path | None = flag(None, "a folder that keeps the volume for the next run instead", Path)


@dataclass(frozen=True)
class Seen:
    case: str
    took_s: float
    scan: str
    start: tuple[int, ...]
    bin: int
    line: Any


class Viewer:
    def __init__(self, cluster: Path, scan: str, url: str, load: Viewing, seed: int) -> None:
        self._scan, rows = scan, load.rows if scan == _SCAN else load.live_rows
        self._access, self._load, self._free_at = load_access(cluster), load, 0.0
        self._random, self._shape = np.random.default_rng(seed), (rows, load.columns, load.columns)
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
        url, file = f"{self._access.endpoints[0]}/v1/scans/{self._scan}/region?{query}", io.BytesIO()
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
        took_s = time.monotonic() - began_s
        return Seen(f"{case} by {way}", took_s, self._scan, tuple(a << level for a in first), 1 << level, line)

    def cuts(self, level: int) -> Seen:
        level, whole = level % len(self._levels), max(self._shape)
        seen = [self.look("", "zarr", np.roll([1, whole, whole], axis).tolist(), level) for axis in range(3)]
        print("The cuts took", *(f"{each.took_s:.2f}" for each in seen))
        case = f"three cuts of {self._load.columns >> level} by zarr"
        return dataclasses.replace(seen[1], case=case, took_s=sum(each.took_s for each in seen))

    def any_part(self, turn: int) -> Seen:
        way, axis = ("region", "zarr")[turn % 2], turn // 2 % 4
        if axis == 3:
            return self.look("block", way, [256] * 3)
        return self.look("window", way, np.roll([1, 1024, 1024], axis).tolist())


def _named(prefix: str, *seen: Seen) -> list[Seen]:
    return [dataclasses.replace(each, case=f"{prefix}: {each.case}") for each in seen]


def _keep_looking(cluster: Path, scan: str, url: str, load: Viewing, seed: int, stop: Path) -> list[Seen]:
    viewer, seen = Viewer(cluster, scan, url, load, seed), list[Seen]()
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


def processes_by_role() -> dict[psutil.Process, str]:
    roles, known = {}, {"store", "coordinator", "ledger", "worker", "simulate"}
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            role = next(iter(known.intersection(process.cmdline())), "ledger" if process.name() == "etcd" else "others")
            roles[process] = "viewing" if role == "store" and process.nice() > os.nice(0) else role
    return roles


class _Usage:
    """The CPU of the cluster's processes, from now on."""

    def __init__(self) -> None:
        self._began_s, self._before = time.monotonic(), self._core_s()

    @staticmethod
    def _core_s() -> dict[tuple[str, int], float]:
        used = {}
        for process, role in processes_by_role().items():
            with contextlib.suppress(psutil.NoSuchProcess):
                used[role, process.pid] = sum(process.cpu_times()[:2])
                if role in ("store", "viewing"):
                    loop = next(thread for thread in process.threads() if thread.id == process.pid)
                    used[f"{role}'s loop", process.pid] = loop.user_time + loop.system_time
                if role == "viewing":
                    used["viewing's kernel", process.pid] = process.cpu_times().system
        return used

    def cores(self) -> dict[str, list[float]]:
        took_s, cores = time.monotonic() - self._began_s, defaultdict(list)
        for key, core_s in sorted(self._core_s().items()):
            cores[key[0]].append((core_s - self._before.get(key, 0)) / took_s)
        return cores

    def __str__(self) -> str:
        busy = {role: each for role, each in self.cores().items() if sum(each) > 0.2}
        return ", ".join(f"{role} {sum(each):.1f} ({max(each):.1f})" for role, each in busy.items())


def _lose_caches() -> None:
    for process in (lost := [process for process, role in processes_by_role().items() if role == "viewing"]):
        process.kill()
    psutil.wait_procs(lost)
    time.sleep(1)


def _first_look(when: str, viewer: Viewer, level: int | None) -> Seen:
    usage = _Usage()
    seen = viewer.cuts(level) if level else viewer.look("vertical cut", "region", [1 << 15, 1 << 15, 1])
    print(f"Cores (busiest), {when}: {usage}", flush=True)
    return _named(when, seen)[0]


def _until_warm() -> None:
    """For a minute at most."""
    for waited_s in range(3, 60, 3):
        usage = _Usage()
        time.sleep(3)
        if sum(usage.cores()["viewing"]) < 0.5:
            print(f"The stores were idle after {waited_s - 3} s.", flush=True)
            return


def _beside_scans(client: Client, cluster: Path, load: Viewing) -> None:
    with ProcessPoolExecutor(load.viewers, multiprocessing.get_context("spawn"), os.nice, (19,)) as pool:
        list(pool.map(time.sleep, [1] * load.viewers))  # They stand for other machines, and so give way.
        scans = [f"bench/live-{os.getpid()}-{run}" for run in range(2 * load.repeats)]
        for run, scan in enumerate(scans):
            stop, viewed = cluster.with_name(f"stop-{os.getpid()}-{run}"), [*[_SCAN] * 7, scans[run - 1]]
            with _begin(client, cluster, scan, rows=load.live_rows, columns=load.columns, angles=3000, fps=200):
                usage = _Usage()
                looking = [
                    pool.submit(_keep_looking, cluster, name, client.link(name), load, 100 * run + n, stop)
                    for n, name in zip(range(load.viewers * (run % 2)), itertools.cycle(viewed))
                ]
                tail_s = client.wait(scan).tail_s
                stop.touch()
                print(f"Tail beside {len(looking)} viewers: {tail_s:.2f} s. Cores (busiest): {usage}", flush=True)
            if looking:
                _check_and_show(client, [each for future in looking for each in future.result()])
                for name in scans[run - 1 : run + 1]:
                    client.delete(name)


def _check_and_show(client: Client, seen: list[Seen]) -> None:
    times = defaultdict(list)
    for each in seen:
        times[each.case].append(each.took_s)
    for each in seen[:: 1 + len(seen) // 50]:
        (z, y, x), n = each.start, each.bin
        voxels = client.volume(each.scan, range(z, z + n))[:, y : y + n, x : x + n * len(each.line)]
        assert np.array_equal(voxels.reshape(n, n, -1, n).mean((0, 1, 3), np.float64).astype("f4"), each.line), each
    if len(scans := {each.scan for each in seen}) > 1:
        print(
            "The longest:", {scan: round(max(each.took_s for each in seen if each.scan == scan), 2) for scan in scans}
        )
    for case, took in times.items():
        spread = "n = {}, median {:.2f}, p99 {:.2f}".format(len(took), *np.percentile(took, [50, 99]))
        print(f"{case}: {spread if len(took) > 9 else ', '.join(f'{each:.2f}' for each in took)} s", flush=True)


def measure(arguments: argparse.Namespace) -> str:
    load = flags.chosen(Viewing, arguments)
    plan = LocalPlan(
        workers=4, stores=load.stores, store_cores=load.store_cores, coordinators=2, tls=True, group_share=1
    )
    plan = dataclasses.replace(plan, view_cache_mb=128e-6 * load.columns**2 if load.on_demand else None)
    with (
        tempfile.TemporaryDirectory(prefix="slicefarm-", dir=load.data_in) as data,
        local_cluster(load.keep or Path(data) / "cluster", plan) as cluster,
        Client.from_file(cluster) as client,
    ):
        is_new, seen = not (authority := cluster.with_name("viewers.pem")).exists(), []
        authority.write_text(load_access(cluster).authority or "")
        if is_new:
            with _begin(client, cluster, _SCAN, rows=load.rows, columns=load.columns, angles=load.angles, fps=50):
                viewer = Viewer(cluster, _SCAN, client.link(_SCAN), load, 1)
                client.wait(_SCAN)
                seen.append(_first_look("just final", viewer, -1))
        viewer = Viewer(cluster, _SCAN, client.link(_SCAN), load, 0)
        for level in [None, -1] * load.repeats:  # The warm looks follow a coarse one, as in any Zarr viewer.
            _lose_caches()
            seen.append(_first_look("cold", viewer, level))
        _until_warm()
        _check_and_show(client, seen + _named("warm", *map(viewer.any_part, range(8 * load.repeats))))
        if load.viewers:
            _beside_scans(client, cluster, load)
    return "Every check passed."


if __name__ == "__main__":
    flags.run(flags.parser_for(__doc__, Viewing), measure)
