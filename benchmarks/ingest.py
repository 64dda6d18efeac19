"""Streams frames to three stores, one to a request, while workers fetch them. Reports what the stores spend.

The senders write to plain sockets and never slow down, so that they cost little and hide nothing.
"""

import argparse
import asyncio
import contextlib
import functools
import itertools
import os
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import psutil
import uvloop
from yarl import URL

from benchmarks.flags import chosen, flag, parser_for, run
from benchmarks.shift.detectors import offer_scan
from benchmarks.shift.http import connected, sleep_until
from benchmarks.shift.slow_cores import stores_on_few_cores
from benchmarks.shift.slow_disk import stores_on_a_slow_disk
from benchmarks.usage import LocalNodes
from slicefarm.client.access import load_access
from slicefarm.detector.children import run_in_children
from slicefarm.detector.start import CommonStart
from slicefarm.local.cluster import LocalPlan, local_cluster

_DIFFERENT_FRAMES = 16
_GRACE_S = 20.0
_FIELDS = {"packed": "Content-Encoding: bslz4", "expect": "Expect: 100-continue", "close": "Connection: close"}


@dataclass(frozen=True, kw_only=True)
class Load:
    scans: int = flag(4, "that are sent at once, each by a process of its own")
    fps: float = flag(1250.0, "of each scan")
    first_fps: float = flag(0.0, "of the scan that is accepted first, if it differs")
    connections: int = flag(384, "the most that a scan uses")
    rows: int = flag(40, "of a frame")
    columns: int = flag(128, "of a frame")
    way: str = flag("", "any of packed, angle, expect and close, which say how each request is made")
    seconds: float = flag(8.0, "for which frames are sent")
    workers: int = flag(20, "of one core each")
    stores: int = flag(3, "stores in the tier")
    store_cores: int = flag(4, "that each store is held to")
    disk_mb_s: float = flag(0.0, "what all stores' disks take together, if limited; it needs root")
    all_cores: float = flag(0.0, "what all stores get together, if limited; it needs root")
    data_in: Path = flag(Path("/dev/shm"), "where to keep the data meanwhile", Path)


class Sent(msgspec.Struct):
    waits_s: list[float] = []
    """From when each frame was due until it was acknowledged."""
    frames: int = 0
    refusals: int = 0
    took_s: float = 0

    def __str__(self) -> str:
        median, p99, most = np.percentile(self.waits_s or [np.inf], [50, 99, 100], method="higher")
        return (
            f"{len(self.waits_s)} of {self.frames} acknowledged, {len(self.waits_s) / self.took_s:.0f} a second; "
            f"median {median:.3f} s, p99 {p99:.3f} s, most {most:.3f} s; {self.refusals} times 503"
        )


class Figures(msgspec.Struct):
    scans: list[Sent]
    cpu_s: dict[str, float]

    def __str__(self) -> str:
        whole = Sent([wait_s for scan in self.scans for wait_s in scan.waits_s])
        whole.frames, whole.refusals = (sum(getattr(s, field) for s in self.scans) for field in ("frames", "refusals"))
        whole.took_s = max(scan.took_s for scan in self.scans)
        costs = ", ".join(f"{role} {1e6 * s / max(1, len(whole.waits_s)):.0f}" for role, s in self.cpu_s.items())
        return f"First scan: {self.scans[0]}\nAll scans: {whole}\nCPU microseconds a frame: {costs}"


async def _open(cluster: Path, load: Load) -> list[tuple[str, float, list[str]]]:
    """Scans have long deadlines, so that admission is not what is measured."""
    scans = []
    async with connected(cluster) as http:
        for number in range(load.scans):
            fps = load.first_fps if number == 0 and load.first_fps else load.fps
            shape: dict[str, object] = {"rows": load.rows, "columns": load.columns, "fps": fps, "flat_value": 4000}
            shape["angles_deg"] = np.linspace(0, 180, round(fps * load.seconds), endpoint=False).tolist()
            settings = shape | {"darks": 0, "flats": 0, "center": load.columns / 2, "deadline_s": 3600}
            settings |= {"measured_angles": True} if "angle" in load.way else {}
            opening, ingest = await offer_scan(http, name := f"group-{number}/scan", settings)
            assert not opening.refused_for, opening.refused_for
            scans.append((name, fps, ingest))
    return scans


def _packed(frame: np.ndarray) -> bytes:
    from benchmarks.live_detectors import hdf5_chunk  # That needs the bridges' libraries.

    return hdf5_chunk(frame, "bslz4")


def _send(cluster: Path, load: Load, scan: tuple[str, float, list[str]], agree_start: Callable[[], float]) -> Sent:
    (name, fps, ingest), token = scan, load_access(cluster).token
    noise = np.random.default_rng().poisson(3000, (_DIFFERENT_FRAMES, load.rows, load.columns))
    bodies = [_packed(frame) if "packed" in load.way else frame.tobytes() for frame in noise.astype("<u2")]
    sent = Sent(frames=round(fps * load.seconds))
    path = f"{URL(ingest[0]).path.rstrip('/')}/v1/scans/{name}"
    head = f"PUT {path}/projections/%d HTTP/1.1\r\nHost: store\r\nAuthorization: Bearer {token}\r\n"
    head += "".join(f"{field}\r\n" for way, field in _FIELDS.items() if way in load.way)
    head += "Content-Type: application/octet-stream\r\n%sContent-Length: %d\r\n\r\n"
    due, start_at = asyncio.Queue[int](), agree_start()

    async def keep_sending(url: URL) -> None:
        reader, writer = await asyncio.open_connection(url.host, url.port)
        while True:
            index = await due.get()
            body, angle = bodies[index % _DIFFERENT_FRAMES], f"Slicefarm-Angles: {180 * index / sent.frames}\r\n"
            own_head = head % (index, angle * ("angle" in load.way), len(body))
            writer.writelines([own_head.encode(), b"" if "expect" in load.way else body])
            if (answer := await reader.readuntil(b"\r\n\r\n")).startswith(b"HTTP/1.1 100"):
                writer.write(body)
                answer = await reader.readuntil(b"\r\n\r\n")
            body = await reader.readexactly(int(answer.partition(b"Content-Length:")[2].split()[0]))
            if b"Connection: close" in answer:
                writer.close()
                reader, writer = await asyncio.open_connection(url.host, url.port)
            if answer.split()[1] == b"503":
                sent.refusals += 1
                await asyncio.sleep(0.05)
                due.put_nowait(index)
            else:
                assert answer.split()[1] in (b"200", b"201"), body
                sent.waits_s.append(time.time() - start_at - index / fps)
            due.task_done()

    async def stream() -> None:
        for index in range(sent.frames):
            await sleep_until(start_at + index / fps)
            due.put_nowait(index)
        await due.join()

    async def run_all() -> None:
        connections = min(load.connections, max(12, round(fps / 3)))
        senders = [asyncio.create_task(keep_sending(URL(ingest[n % len(ingest)]))) for n in range(connections)]
        tasks, limit_s = [asyncio.create_task(stream()), *senders], start_at + load.seconds + _GRACE_S - time.time()
        for ended in (await asyncio.wait(tasks, timeout=limit_s, return_when=asyncio.FIRST_COMPLETED))[0]:
            ended.result()
        sent.took_s = time.time() - start_at

    uvloop.run(run_all())
    return sent


def _hold_stores(cluster: Path, cores_each: int) -> None:
    cores = itertools.cycle(sorted(os.sched_getaffinity(0)))
    for node in msgspec.json.decode(cluster.read_bytes())["nodes"]:
        if node["role"] == "store":
            own, store = list(itertools.islice(cores, cores_each)), psutil.Process(node["pid"])
            for thread in (thread for process in (store, *store.children()) for thread in process.threads()):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, own)


def _measure(flags: argparse.Namespace) -> Figures:
    load = chosen(Load, flags)
    plan = LocalPlan(workers=load.workers, worker_cores=1, stores=load.stores, store_cores=load.store_cores)
    with tempfile.TemporaryDirectory(prefix="slicefarm-", dir=load.data_in) as name, contextlib.ExitStack() as stack:
        if load.disk_mb_s:
            stack.enter_context(stores_on_a_slow_disk(Path(name), load.stores, load.disk_mb_s * 1e6))
        cluster = stack.enter_context(local_cluster(Path(name) / "farm", plan))
        _hold_stores(cluster, load.store_cores)
        scans = uvloop.run(_open(cluster, load))
        if load.all_cores:  # Only now, so that admission is not what is measured.
            stack.enter_context(stores_on_few_cores(cluster, load.all_cores))
        start, before = CommonStart(len(scans)), LocalNodes(cluster).cpu_s()
        sent = run_in_children([functools.partial(_send, cluster, load, scan, start) for scan in scans])
        return Figures(sent, {role: cpu_s - before[role] for role, cpu_s in LocalNodes(cluster).cpu_s().items()})


if __name__ == "__main__":
    run(parser_for(__doc__, Load), _measure)
