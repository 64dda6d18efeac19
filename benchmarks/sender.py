"""One sender of a benchmark: prepares its share of the frames in memory, and streams them from the start time.

One core makes about 30 Kestrel frames a second. Allow for that in --start-at: the scans that fit in --memory-gb are
prepared before the start, and each later one as soon as an earlier one has been sent.
"""

import argparse
import asyncio
import os
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
import numpy as np
import psutil
import uvloop

from benchmarks.flags import add_role_flags, chosen, parser_for, run
from benchmarks.workload import Scan, Workload
from slicefarm.client import AsyncClient
from slicefarm.client.access import load_access
from slicefarm.detector.prepared import PreparedFrames
from slicefarm.detector.report import Delivery, SendReport, summarise
from slicefarm.detector.schedule import Exposure, Share, schedule
from slicefarm.detector.simulation import open_and_stream
from slicefarm.detector.start import CommonStart
from slicefarm.model.errors import invalid
from slicefarm.model.scan import ScanSettings

_BEFORE_THE_END_S = 4, 2, 1, 0


class Sent(msgspec.Struct, frozen=True):
    """One sender's part in one scan."""

    late_s: float
    """How long after the scan's start its frames were ready."""
    deliveries: list[Delivery]


class ScanSent(msgspec.Struct, frozen=True):
    scan: str
    frames_late_s: float
    acknowledgements: SendReport
    saved_lags_s: tuple[float, ...] = ()
    """For each of `_BEFORE_THE_END_S`: how long after that all frames up to it were saved."""
    slowest_s: tuple[float, ...] = ()
    """Of the acknowledgements in each eighth of the scan."""

    def __str__(self) -> str:
        warning = (
            f"\n  THE SENDERS WERE {self.frames_late_s:.1f} s LATE, which is in every figure. "
            "Give them more time, cores or memory, or use --same-noise."
        )
        lags = ", ".join(
            f"{lag:.2f} ({s} s before the end)" for s, lag in zip(_BEFORE_THE_END_S, self.saved_lags_s, strict=False)
        )
        lags = lags and f"\n  Saved without a gap after: {lags}"
        lags += lags and f"\n  The slowest in each eighth: {', '.join(f'{s:.2f}' for s in self.slowest_s)}"
        return f"{self.scan}: {self.acknowledgements}{lags}" + (warning if self.frames_late_s else "")


class Sending(msgspec.Struct, frozen=True):
    scans: list[ScanSent]

    def __str__(self) -> str:
        return "\n".join(map(str, self.scans))


def merged(workload: Workload, senders: Sequence[list[Sent]]) -> Sending:
    return Sending(
        [
            ScanSent(
                scan.name,
                max(part.late_s for part in parts),
                summarise(deliveries := [delivery for part in parts for delivery in part.deliveries]),
                tuple(_lag_s(deliveries, max(deliveries).due_s - seconds) for seconds in _BEFORE_THE_END_S),
                _slowest_s(deliveries),
            )
            for scan, *parts in zip(workload.series, *senders, strict=True)
        ]
    )


def _lag_s(deliveries: list[Delivery], due_s: float) -> float:
    return max((each.acknowledged_s - due_s for each in deliveries if each.due_s <= due_s), default=0)


def _slowest_s(deliveries: list[Delivery]) -> tuple[float, ...]:
    waits_s = [each.acknowledged_s - each.due_s for each in sorted(deliveries)]
    return tuple(float(eighth.max(initial=0)) for eighth in np.array_split(waits_s, 8))


def _exposures(settings: ScanSettings, flats_last: bool) -> list[Exposure]:
    """Closing flats follow the projections."""
    usual, opening = schedule(settings, Share(), flats_last), settings.flats - (settings.closing_flats or 0)
    frames = sorted(usual, key=lambda each: each.kind == "flats" and each.frame >= opening)
    return [frame._replace(due_s=turn.due_s) for frame, turn in zip(frames, usual, strict=True)]


class _Detector:
    """This sender's share of some scans that have the same settings. As many as fit in memory are prepared at once."""

    def __init__(self, scans: list[Scan], share: Share, workload: Workload, cores: int, memory_bytes: float) -> None:
        settings, self._scans, self._cores = scans[0].settings, scans, cores
        self._frees = workload.free_frames
        self._exposures = _exposures(settings, workload.flats_last)[share.number :: share.count]
        if not self._exposures:
            raise invalid(f"{share.count} senders are too many for {settings.frames} frames.")
        share_bytes = len(self._exposures) * settings.frame_bytes
        if share_bytes > memory_bytes:
            raise invalid(f"A sender needs {share_bytes / 1e9:.1f} GB for frames, and has {memory_bytes / 1e9:.1f}.")
        self._seeds = list(dict.fromkeys(scan.seed for scan in scans))
        self._buffers = [
            PreparedFrames(settings, self._exposures) for _ in self._seeds[: int(memory_bytes // share_bytes)]
        ]
        for frames, seed in zip(self._buffers, self._seeds, strict=False):
            frames.fill(seed, cores)

    def begin(self, client: AsyncClient, start_at: float) -> dict[str, asyncio.Task[Sent]]:
        tasks: list[asyncio.Task[Sent]] = []
        for scan in self._scans:
            turn, count = self._seeds.index(scan.seed), len(self._buffers)
            user = tasks[turn - count] if turn >= count else None
            tasks.append(asyncio.create_task(self._send(client, scan, start_at, self._buffers[turn % count], user)))
        return {scan.name: task for scan, task in zip(self._scans, tasks, strict=True)}

    async def _send(
        self, client: AsyncClient, scan: Scan, start_at: float, frames: PreparedFrames, user: asyncio.Task[Sent] | None
    ) -> Sent:
        """`user` is sending an earlier scan from the same buffer."""
        if user is not None:
            await user
            await asyncio.to_thread(frames.fill, scan.seed, self._cores)
        due_at = start_at + scan.start_s
        late_s = max(0.0, time.time() - due_at)
        read = frames.read_once if self._frees else frames.read
        sent = await open_and_stream(client, scan.name, scan.declared, self._exposures, read, due_at, "benchmark")
        return Sent(late_s, sent)


def send(
    cluster: Path, workload: Workload, share: Share, cores: int, memory_bytes: float, agree_start: Callable[[], float]
) -> list[Sent]:
    by_settings: defaultdict[ScanSettings, list[Scan]] = defaultdict(list)
    for scan in workload.series:
        by_settings[scan.settings].append(scan)
    memory_bytes /= len(by_settings)
    detectors = [_Detector(scans, share, workload, cores, memory_bytes) for scans in by_settings.values()]
    start_at = agree_start()

    async def send_series() -> list[Sent]:
        async with AsyncClient.from_file(cluster) as client:
            tasks = {name: task for detector in detectors for name, task in detector.begin(client, start_at).items()}
            return await asyncio.gather(*(tasks[scan.name] for scan in workload.series))

    return uvloop.run(send_series())


def memory_for_frames(memory_gb: float | None) -> float:
    return psutil.virtual_memory().available / 2 if memory_gb is None else memory_gb * 1e9


def _measure(flags: argparse.Namespace) -> Sending:
    workload, share = chosen(Workload, flags), Share(flags.index, flags.of)
    load_access(flags.cluster)
    cores, start = flags.cores or len(os.sched_getaffinity(0)), CommonStart(1, flags.start_at)
    return merged(workload, [send(flags.cluster, workload, share, cores, memory_for_frames(flags.memory_gb), start)])


if __name__ == "__main__":
    parser = parser_for(__doc__, Workload)
    add_role_flags(parser, starts=True, shares=True)
    parser.add_argument("--memory-gb", type=float, help="for prepared frames (default: half of what is free)")
    run(parser, _measure)
