"""Offers a cluster 1.7 times the work that it can do. One resource is capped, so that its capacity is small.

The phases are: some scans alone; the same scans again with the rush behind them; then work that fits. Under `--gups`
the capacity is known. Otherwise two batches of scans are timed first, and the rush is of many small scans
at 1,000 frames a second.
"""

import asyncio
import dataclasses
import itertools
import random
from collections.abc import Awaitable, Callable

from checker.history import Call, History, Reference
from checker.judge.story import stories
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
AGAIN_S = 0.5
EARLY_SCANS = 3
EARLY_SECONDS = 8.0
EARLY_LOAD, MOST_EARLY_SECONDS = 0.8, 32.0
"""Of what starved stores were seen to save. They must refuse scans whose frames would outrun them for long."""
RUSH_S = 100.0
"""Long enough that accepting everything would miss the deadline."""
AFTER_S = 20.0
RUN_WITHIN_S = 400.0


def overload_layout(gups: float) -> Layout:
    return Layout(etcd=False, workers=WORKERS, gups=gups, stall_after_s=15)


async def time_batch(history: History, send: Callable[[str], Awaitable[bool]], count: int, must_fit: bool) -> float:
    """How long the cluster takes over so many scans that are offered together. `send` says whether one was accepted.

    Unless they must fit, a refused one is offered again. Then only the time counts in which a frame was being saved,
    so that a cluster which idles between them gets no lighter rush.
    """
    began_s = history.now_s()

    async def refusals(number: int) -> int:
        for attempt in itertools.count():
            if await send(f"batch{count}-{number}" + (f"-{attempt}" if attempt else "")):
                break
            if must_fit:
                return 1
            await asyncio.sleep(AGAIN_S)
        return attempt

    if not any(await asyncio.gather(*map(refusals, range(count)))):
        return history.now_s() - began_s
    if must_fit:
        raise RuntimeError("The cluster refused some of a batch that should have shown its capacity")
    saving_s, counted_to_s = 0.0, began_s
    for start_s, end_s in sorted((call.start_s, call.end_s) for call in history.all(Call) if call.action == "put"):
        saving_s += max(0.0, end_s - max(start_s, counted_to_s))
        counted_to_s = max(counted_to_s, end_s)
    return saving_s


def turn_s(history: History, count: int) -> float:
    """The mean time from one scan's end to the next, in a batch of so many.

    With room for only one scan's sums, nothing else is computed while its frames come, and those take longer in a
    larger batch. So the batches' times differ by more than their work, and a rush by that would be too light.
    """
    ends_s = [story.complete_s for story in stories(history) if f"/batch{count}-" in story.declared.scan]
    return (max(ends_s) - min(ends_s)) / (count - 1)


async def run_overload(
    client: Client, gups: float | None, starved_stores: bool = False, short_memory: bool = False
) -> float:
    """Returns the updates a second that the cluster can do without one of its machines."""
    rng, history = random.Random(0), client.history
    template = noisy_scan("", seed=0, shape=SHAPE if gups else FAST_SHAPE, seconds=2 if gups else FAST_SECONDS)
    accepted: list[Scan] = []

    async def send(name: str, like: Scan = template) -> bool:
        scan = dataclasses.replace(like, name=f"load/{name}")
        if was_accepted := await Detector(client, scan, rng).run_tidily():
            accepted.append(scan)
        return was_accepted

    async def offer(like: Scan, phase: str, count: int, every_s: float, from_s: float = 0) -> None:
        async def one(number: int) -> None:
            await asyncio.sleep(from_s + number * every_s)
            await send(f"{phase}-{number}", like)

        await asyncio.gather(*(one(number) for number in range(count)))

    async with asyncio.timeout(RUN_WITHIN_S):
        if gups:
            scan_s, left = template.updates / (WORKERS * gups * 1e9), (WORKERS - 1) / WORKERS
        else:
            small_s = await time_batch(history, send, BATCHES[0], must_fit=True)
            # Starved stores need about 45 s for the large batch, which leaves no room to lose one of them.
            large_s = await time_batch(history, send, BATCHES[1], must_fit=not starved_stores)
            scan_s, left = (large_s - small_s) / (BATCHES[1] - BATCHES[0]), 2 / 3
        after_s = scan_s
        if short_memory:
            scan_s = min(scan_s, turn_s(history, BATCHES[1]))
        early_s = min(max(EARLY_SECONDS, starved_stores * EARLY_SCANS * scan_s / EARLY_LOAD), MOST_EARLY_SECONDS)
        slow = dataclasses.replace(template, fps=len(template.frames) / early_s)
        await offer(slow, "alone", EARLY_SCANS, every_s=0.2)
        hot_reader = asyncio.create_task(browse(client, accepted, rng, per_s=200 if gups else 20))
        await asyncio.gather(
            offer(slow, "early", EARLY_SCANS, every_s=0.2),
            offer(template, "rush", round(RUSH_S * OVERLOAD / scan_s), scan_s / OVERLOAD, from_s=1),
        )
        hot_reader.cancel()
        await offer(template, "after", round(AFTER_S * LIGHT_LOAD / after_s) + 1, after_s / LIGHT_LOAD)
        await asyncio.gather(*(read_everything(client, scan) for scan in accepted))
    reference = await reconstruct(template, {})
    for scan in accepted:
        history.add(Reference(scan=scan.name, rows=reference.rows, center=reference.center))
    return left * template.updates / scan_s
