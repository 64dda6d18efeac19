"""A small form of benchmarks.crowd: four beamlines at once, on many workers behind a link that their slices fill."""

import asyncio
import contextlib
import random
from collections.abc import Iterator
from pathlib import Path

from benchmarks.crowd import Crowd, running
from checker.judge import Verdict
from checker.workload.client import Client
from checker.workload.detector import Detector
from checker.workload.readers import read_everything
from checker.workload.scans import noisy_scan, references

SHAPES = {"square": (100, 256, 128), "wide": (80, 128, 256), "tall": (60, 512, 48), "fast": (150, 96, 96)}
"""(angle, row, column)."""
STARTS_S, SECONDS = (0, 4), 3.5
MOST_REPEATED = 0.01
RUN_WITHIN_S = 120.0
_LINK_MB_S, _SCALE, _GUPS = 250, 0.125, 0.2
_WORKERS_A_PROCESS = 24


@contextlib.contextmanager
def crowd_cluster(workers: int, logs: Path) -> Iterator[Path]:
    """Yields the cluster.json."""
    crowd = Crowd(workers=workers, processes=-(-workers // _WORKERS_A_PROCESS), link_mb_s=_LINK_MB_S, logs=logs)
    with running(crowd, _SCALE, _GUPS) as (cluster, _):
        yield cluster.file


async def run_crowd(client: Client, seed: int) -> Verdict:
    """Returns what was wasted. The history has the rest."""
    rng = random.Random(seed)
    detectors = [
        (start_s, Detector(client, noisy_scan(f"{group}/at-{start_s}", rng.getrandbits(32), shape, SECONDS), rng))
        for start_s in STARTS_S
        for group, shape in SHAPES.items()
    ]

    async def send(start_s: float, detector: Detector) -> bool:
        await asyncio.sleep(start_s)
        return await detector.run_tidily()

    async with asyncio.timeout(RUN_WITHIN_S):
        accepted = await asyncio.gather(*(send(*one) for one in detectors))
        scans = [detector.scan for (_, detector), was in zip(detectors, accepted, strict=True) if was]
        await asyncio.gather(*(read_everything(client, scan) for scan in scans))
        status = await client.cluster()
    client.history.entries += await references((detector.reference for _, detector in detectors), at_once=2)
    assert status, "no coordinator answers"
    repeated = sum(worker.updates for worker in status.workers) / sum(scan.updates for scan in scans) - 1
    expired = status.counters["expired_leases"]
    broken = {
        "fitting_work_accepted": not all(accepted) and f"{accepted.count(False)} scans were refused",
        "no_work_repeated": repeated > MOST_REPEATED and f"{repeated:.1%} of updates were repeated",
        "no_lease_expired": expired and f"healthy workers lost {expired} leases",
    }
    return {promise: [str(evidence)] for promise, evidence in broken.items() if evidence}
