"""Streams four beamlines through hundreds of workers behind the local link, with TLS, and checks every slice.

Every node is real, and several workers share a process. The scans keep all their rows and their clock, so there are
as many tasks and results as at full size. Bytes and the link shrink with the square of --scale, and updates and the
workers' cap with its cube, so a row takes a worker as long as at full size. Give --link-mb-s and --gups unscaled.
"""

import asyncio
import contextlib
import functools
import itertools
import math
import os
import re
import shutil
import signal
import statistics
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np
import psutil

from benchmarks.bare_cluster import BareCluster, bare_cluster
from benchmarks.flags import chosen, flag, parser_for, run
from benchmarks.observer import Observation, Watching, observe
from benchmarks.sender import Sending, memory_for_frames, merged, send
from benchmarks.verifier import Verdict, verify
from benchmarks.volumes import needed_bytes
from benchmarks.workload import Workload
from slicefarm.client import Client, Problem
from slicefarm.detector.children import run_in_children
from slicefarm.detector.schedule import Share
from slicefarm.detector.start import CommonStart
from slicefarm.local.layout import numbered
from slicefarm.local.plan import LocalPlan
from slicefarm.local.ports import Ports
from slicefarm.local.processes import supervising
from slicefarm.local.readiness import wait_until_ready
from slicefarm.model.config import WorkerSettings
from slicefarm.net.loops import run_together

T = TypeVar("T")

_BUSIEST_S = 5
_SATURATED = 0.9
_WORKERS_A_RELAY = 100


@dataclass(frozen=True, kw_only=True)
class Crowd:
    workers: int = flag(256, "workers")
    processes: int = flag(12, "that the workers share")
    joins_per_s: float = flag(50.0, "how fast the workers start")
    stores: int = flag(4, "stores in the tier")
    coordinators: int = flag(2, "coordinators")
    racks: int | None = flag(None, "deal each role's processes to so many", int)
    senders: int = flag(2, "sender processes")
    link_mb_s: float = flag(1000.0, "the link each way, at full size")
    logs: Path | None = flag(None, "keep the nodes' logs here", Path)


class Figures(msgspec.Struct, kw_only=True):
    gave_up: str = ""
    sent: Sending | None = None
    observed: Observation | None = None
    verdict: Verdict | None = None
    done_s: float = math.inf
    cores: dict[str, tuple[float, float]]
    """Of whichever node of each role is busiest in each second: over the run, and in the busiest five seconds."""
    saturated_s: int
    """Seconds in which this machine had no cores to spare, so that the nodes slowed each other."""
    counters: dict[str, int]
    updates_repeated: float = math.nan
    bytes_repeated: float = math.nan
    """By the workers' counters, which leave out transfers that were abandoned."""
    link_gb: tuple[float, ...]
    needed_gb: tuple[float, ...] = (math.nan, math.nan)
    """Both to the tier and from it. The link also carries requests, orders and TLS."""

    @property
    def wrong_slices(self) -> list[str]:
        return self.verdict.wrong_slices if self.verdict else [self.gave_up]

    def __str__(self) -> str:
        outcome = f"NEVER done: {self.gave_up[:200]}"
        if self.sent and self.observed:
            p99_s = max(scan.acknowledgements.ack_p99_s for scan in self.sent.scans)
            outcome = (
                f"{self.verdict}\nAll done {self.done_s:.1f} s, worst tail {self.observed.tail_s:.1f} s, "
                f"first look {self.observed.first_look_s:.1f} s, acknowledgement p99 {p99_s:.2f} s"
            )
        cores = ", ".join(f"{role} {mean:.2f} ({most:.2f})" for role, (mean, most) in self.cores.items())
        link = [f"{crossed:.2f} GB for {gb:.2f}" for crossed, gb in zip(self.link_gb, self.needed_gb, strict=True)]
        return (
            f"{outcome}\nCores of one node (in its busiest {_BUSIEST_S} s): {cores}\n"
            f"This machine's cores were saturated for {self.saturated_s} s. "
            f"The link carried {link[0]} of slices, and {link[1]} of frames\n"
            f"Repeated: {self.updates_repeated:.1%} of updates, {self.bytes_repeated:.1%} of bytes; "
            f"{self.counters.get('expired_leases', 0)} leases expired, {self.counters.get('backup_leases', 0)} backups"
        )


@contextlib.contextmanager
def running(crowd: Crowd, scale: float, gups: float) -> Iterator[tuple[BareCluster, dict[str, list[psutil.Process]]]]:
    """Yields the cluster once it is ready and has its cluster.json, and its processes by role."""
    plan = LocalPlan(
        stores=crowd.stores,
        coordinators=crowd.coordinators,
        racks=crowd.racks,
        link_mb_s=crowd.link_mb_s * scale**2,
        tls=True,
        worker_settings=WorkerSettings(
            cores=1, reserve_mb=0, gups=gups, memory_mb=4000 * scale**2, staging_mb=600 * scale**2
        ),
    )
    with Ports() as ports, bare_cluster(plan) as cluster:
        try:
            links = [f"link-{number}" for number in range(math.ceil(crowd.workers / _WORKERS_A_RELAY))]
            for link in links:
                relays = {
                    node.url: msgspec.structs.replace(node, port=ports.claim_any()).url for node in cluster.config.nodes
                }
                config = msgspec.structs.replace(cluster.config, relays=relays)
                (cluster.folder / link).write_bytes(msgspec.toml.encode(config))
            borders = [str(crowd.workers * number // crowd.processes) for number in range(crowd.processes + 1)]
            processes = {
                "leader": [cluster.start("coordinator", node.name) for node in cluster.config.coordinators],
                "ledger": cluster.ledgers,
                "store": [cluster.start("store", node.name) for node in cluster.config.stores],
                "link": [cluster.run(link, "benchmarks.link_part", config=link) for link in links],
            }
            with supervising([]) as nothing:
                with Client.from_file(cluster.file) as client:
                    client.cluster()  # It waits for a leader.
                within_s = str(crowd.workers / crowd.joins_per_s)
                names = numbered("workers", crowd.processes)
                processes["workers"] = [
                    cluster.run(name, "benchmarks.stand_ins", *numbers, within_s, plan.rack_of(name) or "", config=link)
                    for name, numbers, link in zip(names, itertools.pairwise(borders), itertools.cycle(links))
                ]
                wait_until_ready(cluster.config, numbered("worker", crowd.workers), nothing)
            yield cluster, processes
        finally:
            if crowd.logs:
                crowd.logs.mkdir(parents=True, exist_ok=True)
                for log in cluster.folder.glob("*.log"):
                    shutil.copy(log, crowd.logs)


class CpuMeter:
    """It reads the nodes' processes once a second."""

    def __init__(self, processes: dict[str, list[psutil.Process]]) -> None:
        self._families = {
            role: [[node, *node.children(recursive=True)] for node in group] for role, group in processes.items()
        }
        self._cpu_s = {role: list[list[float]]() for role in processes}
        self.saturated_s = 0

    async def keep_reading(self) -> None:
        began_s = time.monotonic()
        psutil.cpu_percent(percpu=True)
        for second in itertools.count(1):
            for role, families in self._families.items():
                self._cpu_s[role].append([sum(sum(each.cpu_times()[:2]) for each in family) for family in families])
            await asyncio.sleep(began_s + second - time.monotonic())
            busy = psutil.cpu_percent(percpu=True)
            self.saturated_s += statistics.mean(busy[core] for core in os.sched_getaffinity(0)) > 100 * _SATURATED

    @property
    def cores(self) -> dict[str, tuple[float, float]]:
        """As in `Figures`."""
        cores = {}
        for role, cpu_s in self._cpu_s.items():
            busiest = np.diff(cpu_s, axis=0).max(axis=1)
            cores[role] = float(busiest.mean()), float(np.convolve(busiest, [1 / _BUSIEST_S] * _BUSIEST_S).max())
        return cores


class _Meters:
    """They keep what was last heard, since a leader that has collapsed tells nothing."""

    def __init__(self, cluster: BareCluster, processes: dict[str, list[psutil.Process]]) -> None:
        self._cluster, self._processes, self._cpu = cluster, processes, CpuMeter(processes)
        self._link_before, self.counters = self._link_bytes(), dict[str, int]()

    async def keep_reading(self) -> None:
        await run_together(self._keep_asking(), self._cpu.keep_reading())

    async def _keep_asking(self) -> None:
        async with self._cluster.client() as client:
            while True:
                with contextlib.suppress(Problem):
                    self.counters = dict(Counter(self.counters) | Counter((await client.cluster()).counters))
                await asyncio.sleep(_BUSIEST_S)

    def figures(self) -> Figures:
        return Figures(
            cores=self._cpu.cores,
            saturated_s=self._cpu.saturated_s,
            counters=self.counters,
            link_gb=tuple((b - a) / 1e9 for a, b in zip(self._link_before, self._link_bytes(), strict=True)),
        )

    def _link_bytes(self) -> list[int]:
        for process in self._processes["link"]:
            process.send_signal(signal.SIGUSR1)
        time.sleep(0.5)
        logs = [log.read_text() for log in self._cluster.folder.glob("link-*.log")]
        if trouble := re.search("[A-Za-z].{,100}", "".join(logs)):
            raise Problem(500, "link_failed", f"The run says nothing about the cluster. The link: {trouble[0]}")
        return [sum(int(log.split()[place]) for log in logs) for place in (-2, -1)]


def measure(crowd: Crowd, workload: Workload, watching: Watching) -> Figures:
    assert watching.gups
    gups = watching.gups * workload.scale**3
    watching, cores = replace(watching, gups=gups), len(os.sched_getaffinity(0))
    with running(crowd, workload.scale, gups) as (cluster, processes):
        start, means = CommonStart(crowd.senders + 2), (cores, memory_for_frames(None) / crowd.senders)
        shares = [Share(number, crowd.senders) for number in range(crowd.senders)]
        jobs: list[Callable[[], Any]] = [functools.partial(observe, cluster.file, workload, watching, start)]
        jobs += [functools.partial(send, cluster.file, workload, share, *means, start) for share in shares]
        meters = _Meters(cluster, processes)
        streaming = in_thread(run_in_children, jobs)

        async def meter() -> None:
            metering = asyncio.create_task(after_start())
            await asyncio.gather(asyncio.wrap_future(streaming), return_exceptions=True)
            if not metering.cancel():
                metering.result()

        async def after_start() -> None:
            await asyncio.wrap_future(in_thread(start))
            await meters.keep_reading()

        asyncio.run(meter())
        figures = meters.figures()
        try:
            observed, *sent = streaming.result()
        except Problem as problem:
            return msgspec.structs.replace(figures, gave_up=str(problem))
        needed, used = needed_bytes(cluster.file, workload), observed.usage
        return msgspec.structs.replace(
            figures,
            sent=merged(workload, sent),
            observed=observed,
            verdict=verify(cluster.file, workload, Share(), cores, True, math.inf),
            done_s=used.actual_s + workload.computable_s,
            counters=dict(Counter(figures.counters) | Counter(used.counters)),
            updates_repeated=used.repeated_share,
            bytes_repeated=(used.fetched_bytes + used.returned_bytes) / sum(needed) - 1,
            needed_gb=tuple(size / 1e9 for size in needed),
        )


def in_thread(job: Callable[..., T], *arguments: object) -> Future[T]:
    """A pool's thread would keep the process from ending after Ctrl-C."""
    future = Future[T]()

    def work() -> None:
        try:
            future.set_result(job(*arguments))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=work, daemon=True).start()
    return future


if __name__ == "__main__":
    parser = parser_for(__doc__, Crowd, Workload, Watching)
    parser.set_defaults(beamlines=1.0, scale=0.125, gups=100.0, deadline_s=600.0, timeout_s=40.0)
    parser.set_defaults(rows=2048, columns=2048, angles=3000)
    run(parser, lambda flags: measure(chosen(Crowd, flags), chosen(Workload, flags), chosen(Watching, flags)))
