"""Loads one real coordinator and its etcd ledger with a crowd of stand-in workers and several scans at once.

The stand-ins speak the real protocol and skip the pixels. A lease request is held until there is news, so its latency
is the time that it took beyond the hold. Stores' reports, which are never held, show the same queue without that doubt.
"""

import argparse
import asyncio
import gc
import time
from dataclasses import dataclass
from functools import partial
from multiprocessing.synchronize import Event

import msgspec
import numpy as np
import psutil
import uvloop

from benchmarks.bare_cluster import BareCluster, bare_cluster
from benchmarks.flags import chosen, flag, parser_for, run
from benchmarks.stand_ins import StandInStores, StandInWorker, Timings, inputs_of
from slicefarm import engine
from slicefarm.detector.children import SPAWN, run_in_children
from slicefarm.ledger.client import open_ledger
from slicefarm.local.plan import LocalPlan
from slicefarm.model.config import ClusterConfig
from slicefarm.model.scan import ScanSettings
from slicefarm.net.calls import node_session
from slicefarm.net.keys import for_role
from slicefarm.net.leader import LeaderLine
from slicefarm.net.loops import run_together
from slicefarm.sources.synthetic import synthetic_settings

_PROCESSES = 8


@dataclass(frozen=True, kw_only=True)
class Crowd:
    workers: int = flag(1000, "stand-in workers")
    scans: int = flag(8, "scans, each of 2,048 rows and columns at 100 frames a second")
    angles: int = flag(3000, "projections of each scan")
    gap_s: float = flag(1.0, "from one scan's start to the next")

    @property
    def settings(self) -> ScanSettings:
        return synthetic_settings(2048, 2048, self.angles, 20, 10, fps=100, deadline_s=60)


class Figures(msgspec.Struct, frozen=True):
    lease_requests_per_s: float
    cores: float
    cores_in_busiest_second: float
    milliseconds: dict[str, list[float]]
    """The median, the 99th percentile and the most."""
    counters: dict[str, int]

    def __str__(self) -> str:
        lines = [f"{what}: p50 {a:.1f}, p99 {b:.1f}, most {c:.1f} ms" for what, (a, b, c) in self.milliseconds.items()]
        load = f"{self.cores:.2f} cores ({self.cores_in_busiest_second:.2f} in the busiest second)"
        return "\n".join([f"{self.lease_requests_per_s:.0f} lease requests/s on {load}", *lines, str(self.counters)])


def _measure(flags: argparse.Namespace) -> Figures:
    crowd, done = chosen(Crowd, flags), SPAWN.Event()
    with bare_cluster(LocalPlan(coordinators=2)) as cluster:
        leader = cluster.start("coordinator", "coordinator-0")
        shares = [range(first, crowd.workers, _PROCESSES) for first in range(_PROCESSES)]
        jobs = [partial(_run_workers, cluster.config, share, crowd.settings, done) for share in shares]
        driver = _Driver(crowd, leader.pid)

        async def both() -> list[Timings]:
            crowd_timings = asyncio.create_task(asyncio.to_thread(run_in_children, jobs))
            try:
                await driver.run(cluster)
            finally:
                done.set()
            return await crowd_timings

        gc.disable()  # The load's own pauses are not the coordinator's.
        return driver.figures(uvloop.run(both()))


class _Driver:
    def __init__(self, crowd: Crowd, leader_pid: int) -> None:
        self._crowd, self._leader = crowd, psutil.Process(leader_pid)
        self._opened_at: dict[str, float] = {}
        self._tails_s, self._cores = list[float](), list[float]()

    async def run(self, cluster: BareCluster) -> None:
        async with (
            node_session(for_role(cluster.config, "store")) as session,
            open_ledger(cluster.config, cluster.outsider()) as ledger,
            cluster.client() as self._client,
        ):
            self._stores = StandInStores(cluster.config, session, ledger)
            await run_together(self._stores.run(), self._run_scans(cluster))

    async def _run_scans(self, cluster: BareCluster) -> None:
        await self._client.cluster()
        cluster.start("coordinator", "coordinator-1")
        while len((await self._client.cluster()).workers) < self._crowd.workers:
            await asyncio.sleep(0.5)
        await asyncio.sleep(3)
        self._began, watching = time.monotonic(), asyncio.create_task(self._keep_watching_cpu())
        await asyncio.gather(*map(self._run_scan, range(self._crowd.scans)))
        self._ended = time.monotonic()
        watching.cancel()
        self._counters = (await self._client.cluster()).counters

    async def _run_scan(self, number: int) -> None:
        await asyncio.sleep(number * self._crowd.gap_s)
        name, settings, opened_at = f"crowd/{number}", self._crowd.settings, time.monotonic()
        await self._client.open(name, settings)
        self._opened_at[await self._stores.take_frames(name, settings)] = opened_at
        last_frame_at = time.monotonic()
        await self._client.wait(name)
        self._tails_s.append(time.monotonic() - last_frame_at)

    async def _keep_watching_cpu(self) -> None:
        self._leader.cpu_percent()
        while True:
            await asyncio.sleep(1)
            self._cores.append(self._leader.cpu_percent() / 100)

    def figures(self, timings: list[Timings]) -> Figures:
        def during(requests: list[tuple[float, float]]) -> list[float]:
            return [took_s for sent_at, took_s in requests if self._began <= sent_at <= self._ended]

        polls_s = during([poll for share in timings for poll in share.polls])
        seconds = {
            "Lease request, beyond its hold": [beyond_s for beyond_s in polls_s if beyond_s >= 0],
            "Store's report": during(self._stores.reports),
            "From opening a scan to each grant": [at - self._opened_at[s] for t in timings for s, at in t.granted_at],
            "Publishing a slice": [took_s for share in timings for took_s in share.results_s],
            "Tail, with 0.1 s for each slice of a worker": self._tails_s,
        }
        return Figures(
            len(polls_s) / (self._ended - self._began),
            float(np.mean(self._cores)),
            max(self._cores),
            {what: (1e3 * np.percentile(values, [50, 99, 100])).tolist() for what, values in seconds.items()},
            self._counters,
        )


def _run_workers(config: ClusterConfig, numbers: range, settings: ScanSettings, done: Event) -> Timings:
    timings, fingerprint, inputs = Timings(), engine.fingerprint(), inputs_of(settings)

    async def be(number: int) -> None:
        await asyncio.sleep(number % 1000 / 1000)  # Machines do not start in step.
        async with node_session(for_role(config, "worker")) as session:
            leader = LeaderLine(session, config, "nodes")
            await StandInWorker(f"worker-{number}", leader, fingerprint, settings, timings).run(inputs)

    async def until_done() -> None:
        await asyncio.to_thread(done.wait)

    gc.disable()
    uvloop.run(run_together(until_done(), *map(be, numbers)))
    return timings


if __name__ == "__main__":
    run(parser_for(__doc__, Crowd), _measure)
