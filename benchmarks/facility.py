"""Thirteen uneven beamlines at 10 GB/s on 100 stores and 1,000 busy workers, of which the leader's rack is lost.

Twelve take scans back to back, and one a series of frames of 500 x 1,000 at 1 kHz, with a window of 300 and a stride of
900. All is scaled as in benchmarks.crowd, and the workers are so slow that the scans need half of their time. The
rack's processes are stopped, so that they close no connection.
"""

import asyncio
import functools
import math
import os
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import msgspec
import psutil

from benchmarks.crowd import CpuMeter, Crowd, running
from benchmarks.flags import chosen, flag, parser_for, run
from benchmarks.observer import Watching, observe
from benchmarks.sender import memory_for_frames, merged, send
from benchmarks.series import Trial, make_frames, send_share, watch_alone
from benchmarks.verifier import verify
from benchmarks.workload import Scan, Workload
from slicefarm.client import AsyncClient
from slicefarm.detector.children import run_in_children
from slicefarm.detector.schedule import Share
from slicefarm.detector.start import CommonStart

_CAMERAS = 2 * [*3 * [(2048, 2048, 1500, 100)], (2160, 2560, 1800, 120), (1024, 2048, 750, 60), (1024, 1024, 1000, 200)]
"""The rows, columns, angles and frames a second of each beamline's scans."""
_STAGGER_S, _GAP_S, _PEAK_S, _LAST_START_S = 1.2, 0.2, 20.0, 26.0


@dataclass(frozen=True, kw_only=True)
class Facility(Workload):
    lose_rack_at_s: float = flag(_PEAK_S, "from the start; inf for never. All beamlines are sending by then")

    @functools.cached_property
    def series(self) -> list[Scan]:
        scans = list[Scan]()
        for number, (rows, *shape) in enumerate(_CAMERAS):
            settings, start_s = self.scaled(round(rows * self.beamlines), *shape), number * _STAGGER_S
            while start_s < _LAST_START_S:
                scans.append(Scan(f"line{number}/scan-{len(scans)}", self.seed + len(scans), start_s, settings))
                start_s = scans[-1].last_due_s + _GAP_S
        return sorted(scans, key=lambda scan: scan.start_s)

    @property
    def peak_gb_s(self) -> float:
        """That the frames stand for."""
        sending = (scan.settings for scan in self.series if scan.start_s <= _PEAK_S < scan.last_due_s + _GAP_S)
        series_bytes_per_s = 2 * self.trial.rows * self.trial.columns * self.trial.fps
        return (series_bytes_per_s + sum(it.frame_bytes * it.fps for it in sending)) / self.scale**2 / 1e9

    @property
    def trial(self) -> Trial:
        columns, window, stride = (math.ceil(size * self.scale) for size in (1000, 300, 900))
        seconds = max(scan.last_due_s for scan in self.series)
        rows = math.ceil(500 * self.beamlines)
        return Trial(
            rows=rows, columns=columns, window=window, stride=stride, fps=1000 * self.scale, seconds=seconds, batch=1
        )


class Figures(msgspec.Struct, kw_only=True):
    peak_gb_s: float
    busy_workers: int
    """Those that held rows just before the peak, or an earlier loss."""
    tails_s: dict[str, float]
    volume_tails_s: dict[str, float]
    late: list[str]
    acknowledgement_p99_s: float
    cores: dict[str, tuple[float, float]]
    saturated_s: int
    """Both are as in benchmarks.crowd."""
    counters: dict[str, int]
    """The last leader's."""
    checked_slices: int
    wrong_slices: list[str]

    def __str__(self) -> str:
        cores = ", ".join(f"{role} {mean:.2f} ({most:.2f})" for role, (mean, most) in self.cores.items())
        return (
            f"It stands for {self.peak_gb_s:.1f} GB/s, on {self.busy_workers} busy workers\n"
            f"{len(self.wrong_slices)} of {self.checked_slices} slices are wrong. Late: {self.late or 'none'}\n"
            f"Tails, in the order of the last frames: {' '.join(f'{s:.1f}' for s in self.tails_s.values())}\n"
            f"Volumes' tails: {self.volume_tails_s}. Acknowledgement p99 {self.acknowledgement_p99_s:.2f} s\n"
            f"Cores of one node (in its busiest 5 s): {cores}\n"
            f"This machine's cores were saturated for {self.saturated_s} s. {self.counters}"
        )


def _meter_and_strike(
    cluster: Path, pids: dict[str, list[int]], racks: int, facility: Facility, agree_start: Callable[[], float]
) -> tuple[dict[str, tuple[float, float]], int, int]:
    processes = {role: list(map(psutil.Process, group)) for role, group in pids.items()}

    async def lose_rack() -> None:
        nonlocal busy_workers
        await asyncio.sleep(start_at + min(facility.lose_rack_at_s, _PEAK_S) - 1 - time.time())
        async with AsyncClient.from_file(cluster) as client:
            status = await client.cluster()
        busy_workers = sum(worker.leased_rows > 0 for worker in status.workers)
        rack = int(status.leader.rpartition("-")[2]) % racks
        await asyncio.sleep(start_at + facility.lose_rack_at_s - time.time())
        for pid in (pid for role, group in pids.items() if role != "link" for pid in group[rack::racks]):
            os.killpg(pid, signal.SIGSTOP)

    async def both() -> None:
        tasks = [asyncio.create_task(each) for each in (meter.keep_reading(), lose_rack())]
        for task in (await asyncio.wait(tasks, timeout=facility.trial.seconds))[0]:
            task.result()

    meter, start_at, busy_workers = CpuMeter(processes), agree_start(), 0
    asyncio.run(both())
    return meter.cores, meter.saturated_s, busy_workers


def _from_start(job: Callable[..., Any], agree_start: Callable[[], float], *more: object) -> Any:
    return job(agree_start(), *more)


def measure(crowd: Crowd, facility: Facility, watching: Watching) -> Figures:
    assert watching.gups and crowd.racks
    gups, cores = watching.gups * facility.scale**3, len(os.sched_getaffinity(0))
    with running(crowd, facility.scale, gups) as (cluster, processes):
        make_frames(facility.trial, cluster.folder)
        start, means = CommonStart(crowd.senders + 4), (cores, memory_for_frames(None) / crowd.senders)
        pids = {role: [process.pid for process in group] for role, group in processes.items()}
        of_series, partial = (facility.trial, cluster.file, cluster.folder), functools.partial
        jobs: list[Callable[[], Any]] = [
            partial(_meter_and_strike, cluster.file, pids, crowd.racks, facility, start),
            partial(observe, cluster.file, facility, replace(watching, gups=gups), start),
            partial(_from_start, partial(watch_alone, *of_series), start),
            partial(_from_start, partial(send_share, *of_series), start, 0),
        ]
        jobs += [
            partial(send, cluster.file, facility, Share(n, crowd.senders), *means, start) for n in range(crowd.senders)
        ]
        (used, saturated_s, busy_workers), observed, volumes, _, *sent = run_in_children(jobs)
        verdict = verify(cluster.file, facility, Share(), cores, True, math.inf)
    ends = sorted(zip(facility.series, observed.scans, strict=True), key=lambda pair: pair[0].last_due_s)
    tails_s = {seen.scan: seen.tail_s for _, seen in ends}
    worst_s = tails_s | {"the series": volumes["tails_s"]["worst"]}
    return Figures(
        peak_gb_s=facility.peak_gb_s,
        busy_workers=busy_workers,
        tails_s=tails_s,
        volume_tails_s=volumes["tails_s"],
        late=[name for name, tail_s in worst_s.items() if tail_s > facility.deadline_s],
        acknowledgement_p99_s=max(scan.acknowledgements.ack_p99_s for scan in merged(facility, sent).scans),
        cores=used,
        saturated_s=saturated_s,
        counters=volumes["counters"],
        checked_slices=verdict.checked_slices,
        wrong_slices=verdict.wrong_slices + volumes["wrong_slices"],
    )


if __name__ == "__main__":
    parser = parser_for(__doc__, Crowd, Facility, Watching)
    parser.set_defaults(workers=1000, processes=20, stores=100, coordinators=3, racks=5, link_mb_s=10_000.0)
    parser.set_defaults(beamlines=1.0, scale=0.125, gups=20.0, timeout_s=70.0)
    run(parser, lambda flags: measure(chosen(Crowd, flags), chosen(Facility, flags), chosen(Watching, flags)))
