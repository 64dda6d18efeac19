"""The observer of a benchmark: opens each scan, waits for one slice and for all, and prints how long they took.

Times count from when a scan's last frame was due, so its clock must agree with the senders'.
"""

import argparse
import asyncio
import sys
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from benchmarks.flags import add_role_flags, chosen, flag, parser_for, run
from benchmarks.readers import browse, read_slices
from benchmarks.usage import LocalNodes, Usage, Work, mean_steps_ms, usage
from benchmarks.workload import Scan, Workload
from slicefarm.client import AsyncClient, Problem
from slicefarm.detector.start import OPENING_LEAD_S, CommonStart
from slicefarm.model.errors import invalid
from slicefarm.model.recipe import Rerun

_HEARTBEAT_LAG_S = 1.5
_TIME_FOR_VERIFIERS_S = 2.0


@dataclass(frozen=True, kw_only=True)
class Watching:
    look_row: int | None = flag(None, "the slice that a reader waits for (default: a seventh of the way down)", int)
    readers: int = flag(0, "readers who keep looking at the newest scan, mostly near its middle")
    read_volume: bool = flag(False, "also time one reader who gathers the slices in memory, with Client.volume")
    delete: bool = flag(False, "delete each scan once that reader has checked its slices against their digests")
    read_every: int = flag(1, "readers take only every Nth slice, to save time")
    gups: float | None = flag(None, "each worker's cap, in 10^9 updates a second", float)
    timeout_s: float = flag(600.0, "give up on a scan this long after its last frame")


class ScanObserved(msgspec.Struct, frozen=True):
    scan: str
    tail_s: float
    first_look_s: float
    whole_volume_s: float | None
    resident_mb: dict[str, int]
    """The largest local node of each role, once the scan was complete."""
    rerun_s: float | None = None
    last_due_at: float = 0

    def __str__(self) -> str:
        volume = "" if self.whole_volume_s is None else f", whole volume read {self.whole_volume_s:.2f} s"
        volume += "" if self.rerun_s is None else f", re-run {self.rerun_s:.2f} s"
        memory = "".join(f", {role} {size} MB" for role, size in self.resident_mb.items())
        return f"{self.scan}: tail {self.tail_s:.2f} s, first look {self.first_look_s:.2f} s{volume}{memory}"


class Browsing(msgspec.Struct, frozen=True):
    pictures: int
    p50_s: float
    p99_s: float


class Observation(msgspec.Struct, frozen=True):
    tail_s: float
    """Of the worst scan, as is the first look."""
    first_look_s: float
    scans: list[ScanObserved]
    usage: Usage
    browsing: Browsing | None
    store_steps_ms: dict[str, float] = {}

    def __str__(self) -> str:
        lines = [*map(str, self.scans), f"Worst tail {self.tail_s:.2f} s, worst first look {self.first_look_s:.2f} s"]
        if seen := self.browsing:
            lines.append(f"Readers got {seen.pictures} pictures: p50 {seen.p50_s:.3f} s, p99 {seen.p99_s:.3f} s")
        if steps := ", ".join(f"{step} {ms:.0f}" for step, ms in self.store_steps_ms.items()):
            lines.append(f"Mean ms at the stores: {steps}")
        return "\n".join([*lines, str(self.usage)])


def observe(cluster: Path, workload: Workload, watching: Watching, agree_start: Callable[[], float]) -> Observation:
    async def connect_and_watch() -> Observation:
        async with AsyncClient.from_file(cluster) as client:
            await _require_new_names(client, workload)
            return await _Observer(client, cluster, workload, watching).watch(agree_start)

    return uvloop.run(connect_and_watch())


async def _require_new_names(client: AsyncClient, workload: Workload) -> None:
    """A scan from an earlier run would be complete at once."""
    for scan in workload.series:
        try:
            if (await client.status(scan.name)).final_slices:
                raise invalid(f"The cluster has {scan.name} already. Choose another --name.")
        except Problem as problem:
            if problem.status != 404:
                raise


class _Observer:
    def __init__(self, client: AsyncClient, cluster: Path, workload: Workload, watching: Watching) -> None:
        self._client, self._nodes, self._workload, self._watching = client, LocalNodes(cluster), workload, watching
        self._cluster = cluster
        self._rows = min(scan.settings.slices for scan in workload.series)
        self._look_row = self._rows // 7 if watching.look_row is None else watching.look_row
        if self._look_row not in range(self._rows):
            raise invalid(f"--look-row must be from 0 to {self._rows - 1}.")
        self._newest = workload.series[0].name
        self._cpu_s_when_complete: dict[str, float] = {}

    async def watch(self, agree_start: Callable[[], float]) -> Observation:
        workload, client = self._workload, self._client
        start_at = agree_start()
        await asyncio.sleep(start_at - OPENING_LEAD_S - time.time())
        self._nodes.keep_families()
        before, cpu_s_before = await client.cluster(), self._nodes.cpu_s()
        durations_s: list[float] = []
        readers = [
            asyncio.create_task(browse(client, lambda: self._newest, self._rows, seed, durations_s))
            for seed in range(self._watching.readers)
        ]
        scans = await asyncio.gather(*(self._watch_scan(scan, start_at) for scan in workload.series))
        for reader in readers:
            if not reader.cancel():
                reader.result()
        await asyncio.sleep(_HEARTBEAT_LAG_S)
        cpu_s = {role: seconds - cpu_s_before[role] for role, seconds in self._cpu_s_when_complete.items()}
        return Observation(
            max(scan.tail_s for scan in scans),
            max(scan.first_look_s for scan in scans),
            scans,
            usage(_work(workload, scans), before, await client.cluster(), cpu_s, self._watching.gups),
            Browsing(len(durations_s), *np.quantile(durations_s, [0.5, 0.99]).tolist()) if durations_s else None,
            await mean_steps_ms(self._cluster),
        )

    async def _watch_scan(self, scan: Scan, start_at: float) -> ScanObserved:
        client, settings, watching = self._client, scan.settings, self._watching
        last_due_at = start_at + scan.last_due_s

        async def seconds_until(event: Awaitable[object]) -> float:
            await event
            return time.time() - last_due_at

        await asyncio.sleep(start_at + scan.start_s - OPENING_LEAD_S - time.time())
        await client.open(scan.name, scan.declared)
        self._newest = scan.name
        events: list[Awaitable[object]] = [client.wait(scan.name), client.slice(scan.name, self._look_row, np.inf)]
        rows = range(0, settings.slices, watching.read_every)
        if watching.read_volume or watching.delete:
            events.append(
                client.volume(scan.name, rows) if watching.read_volume else read_slices(client, scan.name, rows)
            )
        tail, *reads = (asyncio.create_task(seconds_until(event)) for event in events)
        try:
            async with asyncio.timeout(last_due_at + watching.timeout_s - time.time()):
                tail_s = await tail
                self._cpu_s_when_complete, resident_mb = self._nodes.cpu_s(), self._nodes.resident_mb()
                first_look_s, *volume_s = await asyncio.gather(*reads)
                rerun_s = await self._time_rerun(scan) if self._workload.rerun else None
        except TimeoutError:
            status = await client.status(scan.name)
            raise Problem(504, "timeout", f"Gave up on {scan.name} after {watching.timeout_s:g} s: {status}") from None
        in_hand_s = max(volume_s, default=None)
        observed = ScanObserved(scan.name, tail_s, first_look_s, in_hand_s, resident_mb, rerun_s, last_due_at)
        if len(self._workload.series) > 1:
            print(observed, file=sys.stderr)
        if watching.delete:
            await asyncio.sleep(_TIME_FOR_VERIFIERS_S)
            await client.delete(scan.name)
        return observed

    async def _time_rerun(self, scan: Scan) -> float:
        began = time.monotonic()
        await self._client.rerun(scan.name, scan.rerun_name, Rerun(center=scan.rerun_center))
        await self._client.wait(scan.rerun_name)
        return time.monotonic() - began


def _work(workload: Workload, observed: list[ScanObserved]) -> Work:
    last_dues_s = [scan.last_due_s - workload.computable_s for scan in workload.series]
    return Work(
        updates=(1 + workload.rerun)
        * sum(scan.settings.updates(scan.settings.slices, scan.settings.angles) for scan in workload.series),
        arrival_s=max(last_dues_s),
        actual_s=max(due_s + scan.tail_s for due_s, scan in zip(last_dues_s, observed, strict=True)),
    )


def _measure(flags: argparse.Namespace) -> Observation:
    return observe(flags.cluster, chosen(Workload, flags), chosen(Watching, flags), CommonStart(1, flags.start_at))


if __name__ == "__main__":
    parser = parser_for(__doc__, Workload, Watching)
    add_role_flags(parser, starts=True, shares=False)
    run(parser, _measure)
