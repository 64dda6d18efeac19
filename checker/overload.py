"""Offers a cluster 1.7 times the work that it can do. One resource is capped, so that its capacity is small.

The phases are: some scans alone; the same scans again with the rush behind them; then work that fits. Under `--gups`
the capacity is known. Otherwise two batches of scans are timed first, and the rush is of many small scans
at 1,000 frames a second.
"""

import asyncio
import dataclasses
import random

from checker.history import Reference
from checker.lab.layout import Layout
from checker.workload.client import Client
from checker.workload.detector import Detector
from checker.workload.readers import browse, read_everything
from checker.workload.scans import Scan, noisy_scan, reconstruct

WORKERS = 4
OVERLOAD = 1.7
LIGHT_LOAD = 0.5
SHAPE = (100, 128, 128)
FAST_SHAPE, FAST_SECONDS = (300, 64, 96), 0.3
BATCHES = (1, 9)
"""The difference of their times leaves out what a batch takes to begin and to end."""
EARLY_SCANS = 3
EARLY_SECONDS = 8.0
RUSH_S = 100.0
"""Long enough that accepting everything would miss the deadline."""
AFTER_S = 20.0
RUN_WITHIN_S = 400.0


def overload_layout(gups: float) -> Layout:
    return Layout(etcd=False, workers=WORKERS, gups=gups, stall_after_s=15)


async def run_overload(client: Client, gups: float | None) -> float:
    """Returns the updates a second that the cluster can do without one of its machines."""
    rng, history = random.Random(0), client.history
    template = noisy_scan("", seed=0, shape=SHAPE if gups else FAST_SHAPE, seconds=2 if gups else FAST_SECONDS)
    slow = dataclasses.replace(template, fps=len(template.frames) / EARLY_SECONDS)
    accepted: list[Scan] = []

    async def offer(like: Scan, phase: str, count: int, every_s: float, from_s: float = 0) -> None:
        async def one(number: int) -> None:
            await asyncio.sleep(from_s + number * every_s)
            scan = dataclasses.replace(like, name=f"load/{phase}-{number}")
            if await Detector(client, scan, rng).run_tidily():
                accepted.append(scan)

        await asyncio.gather(*(one(number) for number in range(count)))

    async def batch_s(count: int) -> float:
        began_s, before = history.now_s(), len(accepted)
        await offer(template, f"batch{count}", count, every_s=0)
        if len(accepted) - before < count:
            raise RuntimeError("The cluster refused some of a batch that should have shown its capacity")
        return history.now_s() - began_s

    async with asyncio.timeout(RUN_WITHIN_S):
        if gups:
            scan_s, left = template.updates / (WORKERS * gups * 1e9), (WORKERS - 1) / WORKERS
        else:
            small_s, large_s = [await batch_s(count) for count in BATCHES]
            scan_s, left = (large_s - small_s) / (BATCHES[1] - BATCHES[0]), 2 / 3
        await offer(slow, "alone", EARLY_SCANS, every_s=0.2)
        hot_reader = asyncio.create_task(browse(client, accepted, rng, per_s=200 if gups else 20))
        await asyncio.gather(
            offer(slow, "early", EARLY_SCANS, every_s=0.2),
            offer(template, "rush", round(RUSH_S * OVERLOAD / scan_s), scan_s / OVERLOAD, from_s=1),
        )
        hot_reader.cancel()
        await offer(template, "after", round(AFTER_S * LIGHT_LOAD / scan_s) + 1, scan_s / LIGHT_LOAD)
        await asyncio.gather(*(read_everything(client, scan) for scan in accepted))
    reference = await reconstruct(template, {})
    for scan in accepted:
        history.add(Reference(scan=scan.name, rows=reference.rows, center=reference.center))
    return left * template.updates / scan_s
