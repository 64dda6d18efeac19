"""Offers a cluster 1.7 times the work that it can do. `--gups` makes its capacity known and small.

The phases are: some scans alone; the same scans again with the rush behind them; then work that fits.
"""

import asyncio
import dataclasses
import random

from checker.history import History, Reference
from checker.lab.cluster import Cluster
from checker.lab.layout import Layout
from checker.workload.client import Client
from checker.workload.detector import Detector
from checker.workload.readers import browse, read_everything
from checker.workload.scans import Scan, noisy_scan, reconstruct

WORKERS = 4
OVERLOAD = 1.7
LIGHT_LOAD = 0.5
SHAPE = (100, 128, 128)
EARLY_SCANS = 3
EARLY_SECONDS = 8.0
RUSH_S = 100.0
"""Long enough that accepting everything would miss the deadline."""
AFTER_S = 20.0
RUN_WITHIN_S = 400.0


def overload_layout(gups: float) -> Layout:
    return Layout(etcd=False, workers=WORKERS, gups=gups, stall_after_s=15)


async def run_overload(cluster: Cluster, gups: float, history: History) -> None:
    rng = random.Random(0)
    template = noisy_scan("", seed=0, shape=SHAPE, seconds=2)
    scan_s = template.updates / (WORKERS * gups * 1e9)
    slow = dataclasses.replace(template, fps=len(template.frames) / EARLY_SECONDS)
    accepted: list[Scan] = []

    async def offer(client: Client, like: Scan, phase: str, count: int, every_s: float, from_s: float = 0) -> None:
        async def one(number: int) -> None:
            await asyncio.sleep(from_s + number * every_s)
            scan = dataclasses.replace(like, name=f"load/{phase}-{number}")
            if await Detector(client, scan, rng).run_tidily():
                accepted.append(scan)

        await asyncio.gather(*(one(number) for number in range(count)))

    async with cluster.running(history) as client, asyncio.timeout(RUN_WITHIN_S):
        await offer(client, slow, "alone", EARLY_SCANS, every_s=0.2)
        hot_reader = asyncio.create_task(browse(client, accepted, rng, per_s=200))
        await asyncio.gather(
            offer(client, slow, "early", EARLY_SCANS, every_s=0.2),
            offer(client, template, "rush", round(RUSH_S * OVERLOAD / scan_s), scan_s / OVERLOAD, from_s=1),
        )
        hot_reader.cancel()
        await offer(client, template, "after", round(AFTER_S * LIGHT_LOAD / scan_s) + 1, scan_s / LIGHT_LOAD)
        await asyncio.gather(*(read_everything(client, scan) for scan in accepted))
    reference = await reconstruct(template, {})
    for scan in accepted:
        history.add(Reference(scan=scan.name, rows=reference.rows, center=reference.center))
