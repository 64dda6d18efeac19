"""Core-seconds for each GB of pixels, from a sender to the workers' input.

The Python client sends one scan to the stores. Stand-ins for workers fetch, check and unpack all of its rows with
the workers' own code, and compute nothing. Every process counts, with the kernel's time. The first frames only warm up.
"""

import asyncio
import contextlib
import json
import multiprocessing
import signal
import tempfile
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil
from msgspec.structs import replace

from benchmarks.flags import chosen, flag, parser_for, run
from slicefarm.blobs.bands import unpack_bands
from slicefarm.blobs.client import Stores
from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.client import AsyncClient
from slicefarm.ledger.client import Ledger, open_ledger
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.config import Capacities, WorkerSettings, load_config
from slicefarm.model.errors import Problem
from slicefarm.model.nodes import Node
from slicefarm.model.old_formats import decode_header
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import HEADERS_PREFIX
from slicefarm.net.calls import node_session
from slicefarm.net.event_loop import run_loop
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings
from slicefarm.worker.fetching import Fetcher
from slicefarm.worker.known_scan import KnownScan

_SCAN, _RETRIES = "bench/path", 15
_AMPLE = Capacities(link_mb_s=1e5, disk_mb_s=1e5, core_megapixels_s=1e5)
"""Admission is not what is measured."""
_DISTINCT_BYTES = 128 << 20
"""More than the processor's cache holds."""


@dataclass(frozen=True)
class Stream:
    rows: int = flag(2048, "of a frame")
    columns: int = flag(2048, "of a frame")
    fps: int = flag(40, "frames a second")
    band: int = flag(32, "the rows that are fetched at a time")
    chunk: int = flag(32, "the frames that are fetched at a time")
    warm_s: int = flag(5, "seconds that are not measured")
    seconds: int = flag(6, "seconds that are measured")
    plain: bool = flag(False, "go without TLS")
    stores: int = flag(3, "in the tier")
    senders: int = flag(1, "processes that take turns at the frames")
    fetchers: int = flag(2, "processes that stand in for workers")
    window: int = flag(0, "the projections of a volume, for a series. That needs --fetchers 0")
    data_in: Path | None = flag(None, "the folder for the cluster's data (default: a temporary one)", Path)


@dataclass(frozen=True)
class Figures:
    core_s_a_gb: dict[str, float]
    acknowledgement_ms: dict[str, float]
    written_mb_s: float

    def __str__(self) -> str:
        roles = ", ".join(f"{role} {cost:.2f}" for role, cost in self.core_s_a_gb.items())
        waits = ", ".join(f"{name} {wait:.0f} ms" for name, wait in self.acknowledgement_ms.items())
        cost = f"{sum(self.core_s_a_gb.values()):.2f} core-seconds a GB: {roles}"
        return f"{cost}. Acknowledged at {waits}. The stores synced {self.written_mb_s:.0f} MB/s."


class _Run:
    def __init__(self, stream: Stream, folder: Path) -> None:
        self._stream, self._folder = stream, folder
        self._warm, measured = (stream.fps * s // stream.chunk * stream.chunk for s in (stream.warm_s, stream.seconds))
        self._frames = self._warm + measured
        self._settings = synthetic_settings(stream.rows, stream.columns, self._frames + 1, 0, 0, stream.fps, 3600)
        if stream.window:
            series = {"angle_start_deg": 0.0, "angle_step_deg": 180 / stream.window, "window": stream.window}
            self._settings = replace(self._settings, angles_deg=(), max_projections=self._frames + 1, **series)
        count = min(256, max(4, _DISTINCT_BYTES // self._settings.frame_bytes))
        sample = SyntheticScan(synthetic_settings(stream.rows, stream.columns, count), 1)
        self._pixels = sample.read_band("projections", range(count), range(stream.rows))
        self._pids = defaultdict[str, list[int]](list)

    def measure(self) -> Figures:
        stream, small = self._stream, WorkerSettings(reserve_mb=1, memory_mb=100_000)
        plan = LocalPlan(
            workers=1,
            worker_cores=1,
            stores=stream.stores,
            store_cores=16,
            capacities=_AMPLE,
            tls=not stream.plain,
            worker_settings=small,
        )
        with local_cluster(self._folder, plan) as file, contextlib.ExitStack() as stack:

            def start(role: str, job, *arguments: object) -> Connection:
                near, far = multiprocessing.Pipe()
                child = multiprocessing.get_context("fork").Process(target=lambda: run_loop(job(far, *arguments)))
                with far:
                    child.start()
                stack.callback(child.join)
                stack.callback(child.kill)
                self._pids[role].append(child.pid)
                return near

            senders = [start("sender", self._send, number) for number in range(stream.senders)]
            fetchers = [start("fetching", self._fetch, number) for number in range(stream.fetchers)]
            for node in json.loads(file.read_bytes())["nodes"]:
                self._pids[node["role"]].append(node["pid"])
            for sender in senders:
                sender.recv()
            (worker := psutil.Process(self._pids.pop("worker")[0])).suspend()  # Only admission needed it.
            stack.callback(worker.send_signal, signal.SIGCONT)
            return run_loop(self._conduct(senders, fetchers))

    async def _conduct(self, senders: list[Connection], fetchers: list[Connection]) -> Figures:
        for sender in senders:
            sender.send("Begin")
        feeding = asyncio.create_task(self._feed(fetchers) if fetchers else asyncio.sleep(0))
        await asyncio.to_thread(senders[self._warm % len(senders)].recv)
        began, had_bytes = time.monotonic(), self._written_bytes()
        before_s, waits_s = self._cpu_s(), [s for sender in senders for s in await asyncio.to_thread(sender.recv)]
        written_mb_s = (self._written_bytes() - had_bytes) / (time.monotonic() - began) / 1e6
        await feeding
        size_gb = len(waits_s) * self._settings.frame_bytes / 1e9
        costs = {role: (cpu_s - before_s[role]) / size_gb for role, cpu_s in self._cpu_s().items()}
        return Figures(
            costs, {f"p{share}": 1e3 * float(np.percentile(waits_s, share)) for share in (50, 90, 99)}, written_mb_s
        )

    def _written_bytes(self) -> int:
        return sum(pack.stat().st_size for pack in self._folder.rglob("pack"))

    def _cpu_s(self) -> dict[str, float]:
        def of(process: psutil.Process) -> float:
            return sum(process.cpu_times()[:2]) + sum(map(of, process.children()))

        return {role: sum(of(psutil.Process(pid)) for pid in pids) for role, pids in self._pids.items()}

    async def _send(self, pipe: Connection, number: int) -> None:
        async def put(index: int, due: float) -> None:
            await client.put_frame(_SCAN, "projections", index, self._pixels[index % len(self._pixels)])
            waits_s.extend([time.monotonic() - due] * (index >= self._warm))

        async with AsyncClient.from_file(self._folder / "cluster.json") as client, asyncio.TaskGroup() as puts:
            pipe.send(await client.open(_SCAN, self._settings, "benchmark"))
            pipe.recv()
            began, waits_s = time.monotonic(), list[float]()
            for index in range(number, self._frames, self._stream.senders):
                await asyncio.sleep((due := began + index / self._stream.fps) - time.monotonic())
                puts.create_task(put(index, due))
                if index == self._warm:
                    pipe.send("Warm")
        pipe.send(waits_s)
        pipe.recv()

    async def _feed(self, fetchers: list[Connection]) -> None:
        """Tells the stand-ins of each chunk's records, as the leader would."""
        config, chunk = load_config(self._folder / "config.toml"), self._stream.chunk
        async with open_ledger(config, Node(name="benchmark", port=1, data_dir=str(self._folder))) as ledger:
            (header,) = (await _read(ledger, [HEADERS_PREFIX + _SCAN])).values()
            keys = RecordSet(scan_id := decode_header(header).id)
            for first in range(0, self._frames, chunk):
                slots = {index: f"projections/{index}" for index in range(first, first + chunk)}
                wanted = keys.keys_of_frames(slots.values())
                while not (records := keys.records_in(await _read(ledger, wanted))).keys() >= set(slots.values()):
                    await asyncio.sleep(0.1)
                for fetcher in fetchers:
                    fetcher.send((scan_id, {index: records[slot] for index, slot in slots.items()}))
        for fetcher in fetchers:
            fetcher.send(None)
            await asyncio.to_thread(fetcher.recv)

    async def _fetch(self, pipe: Connection, number: int) -> None:
        async def keep_fetching() -> None:
            for top in tops:
                bands = await fetcher.fetch(scan, range(top, top + height), list(records))
                pixels = await asyncio.to_thread(
                    unpack_bands, [*map(bands.get, records)], range(height), self._settings
                )
                assert (pixels[-1, 0] == self._pixels[max(records) % len(self._pixels), top]).all()

        keep_freed_memory()
        config, height, scan = load_config(self._folder / "config.toml"), self._stream.band, None
        async with node_session(config, behind_link=True) as session:
            fetcher = Fetcher(Stores(session, config, "tier"), SimpleNamespace(fetched_bytes=0))
            while news := await asyncio.to_thread(pipe.recv):
                scan = scan or KnownScan(news[0], self._settings)
                scan.frames |= (records := news[1])
                tops = iter(range(number * height, self._stream.rows, self._stream.fetchers * height))
                await asyncio.gather(keep_fetching(), keep_fetching())
        pipe.send("Done")
        pipe.recv()


async def _read(ledger: Ledger, keys: Sequence[str]) -> dict[str, bytes]:
    """A call gives up after two seconds, which a busy machine can exceed. The nodes call again too."""
    for _ in range(_RETRIES):
        with contextlib.suppress(Problem):
            return (await ledger.transact(read=keys)).values
    return (await ledger.transact(read=keys)).values


def measure(stream: Stream) -> Figures:
    with tempfile.TemporaryDirectory(dir=stream.data_in) as folder:
        return _Run(stream, Path(folder).absolute()).measure()


if __name__ == "__main__":
    run(parser_for(__doc__, Stream), lambda flags: measure(chosen(Stream, flags)))
