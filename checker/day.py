"""A beamline's day in five minutes: five periods with the same bursts of scans, and a rolling restart in the last.

The restart comes last because it empties every node's memory, which would hide a leak.
"""

import asyncio
import contextlib
import functools
import gc
import random
from dataclasses import replace
from typing import Any

import aiohttp

from checker.history import History, Period
from checker.lab.cluster import Cluster
from checker.lab.inspection import settled_audit
from checker.lab.layout import Layout
from checker.lab.rolling import restart_one_by_one
from checker.workload.groups import Group, for_each, look_around
from checker.workload.mix import FINISH_WITHIN_S
from checker.workload.readers import browse, read_frames
from checker.workload.scans import Scan, noisy_scan, references
from checker.workload.scientist import Scientist

DAY_LAYOUT = Layout(workers=4, gups=0.05, stall_after_s=15, tls=True)
GROUPS = 14
PERIODS = 5
PERIOD_S = 60.0
BURSTS = (10, 3, 8, 2, 7)
"""The scans of each burst of a period. They start `IN_BURST_S` apart."""
IN_BURST_S = 0.5
SHAPE = (120, 32, 128)
SCAN_S = 3.0
RETENTION_S = 15.0
READS_PER_S = 100
SAMPLE_EVERY_S = 2.0


class _NewestFirst(aiohttp.TCPConnector):
    """As the Python client does. aiohttp lets idle connections take turns, so its pool would keep its peak size."""

    def _release(self, key: Any, protocol: Any, *, should_close: bool = False) -> None:
        super()._release(key, protocol, should_close=should_close)
        if (idle := self._conns.get(key)) and idle[-1][0] is protocol:
            idle.rotate()


async def run_day(cluster: Cluster, seed: int, history: History, periods: int = PERIODS) -> None:
    rng = random.Random(f"day {seed}")
    weights = [1 / rank for rank in range(1, GROUPS + 1)]
    count = periods * sum(BURSTS)
    owners = [*range(GROUPS), *rng.choices(range(GROUPS), weights, k=count - GROUPS)]
    scans = [_scan(f"g{owner:02}/scan-{number}", number, rng) for number, owner in enumerate(owners)]

    # aiohttp's own pool never shrinks under steady traffic, and its idle connections would count against the nodes.
    async with cluster.running(history, _NewestFirst) as operator, asyncio.TaskGroup() as background:
        groups = [await Group.founded(operator, f"g{number:02}") for number in range(GROUPS)]
        scientists = [
            Scientist(groups[owner].client, scan, groups[owner].catalog, _fork(rng))
            for owner, scan in zip(owners, scans, strict=True)
        ]
        endless = [cluster.supervise(history), _sample_usage(cluster, history)]
        endless += [look_around(groups[0].client, groups[0].catalog, _fork(rng))]
        for group, weight in zip(groups, weights, strict=True):
            endless.append(browse(group.client, group.catalog, _fork(rng), READS_PER_S * weight / sum(weights)))
        tasks = [background.create_task(each) for each in endless]

        with contextlib.suppress(TimeoutError):  # The judge finds what is unfinished.
            async with asyncio.timeout(periods * PERIOD_S + 2 * FINISH_WITHIN_S), asyncio.TaskGroup() as work:
                for period in range(periods):
                    if period == periods - 1:
                        work.create_task(restart_one_by_one(cluster, history))
                    await _period(work, scientists[period * sum(BURSTS) :][: sum(BURSTS)], history)
        for task in tasks[1:]:
            task.cancel()
        makers = [maker for scientist in scientists for maker in scientist.reference_makers()]
        made = background.create_task(references(makers, at_once=6))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(2 * FINISH_WITHIN_S * max(1, periods / PERIODS)):
                for group in groups:
                    await group.read_back()
                    await for_each(functools.partial(read_frames, group.client), group.scans)
        await cluster.wait_for_repair(operator, damaged={}, tidy=True)
        history.add(await settled_audit(cluster, operator))
        tasks[0].cancel()
    history.entries += made.result()


async def _period(work: asyncio.TaskGroup, scientists: list[Scientist], history: History) -> None:
    gc.freeze()  # Or each full collection walks the whole history, and that pause counts in the tails.
    start_s, waiting = history.now_s(), enumerate(scientists)
    history.add(Period(start_s=start_s, end_s=start_s + PERIOD_S))
    for burst, size in enumerate(BURSTS):
        for place in range(size):
            await asyncio.sleep(start_s + burst * PERIOD_S / len(BURSTS) + place * IN_BURST_S - history.now_s())
            number, scientist = next(waiting)
            work.create_task(scientist.work_tidily(number % 5 == 4, RETENTION_S, keep=number % 10 != 7))
    await asyncio.sleep(start_s + PERIOD_S - history.now_s())


def _scan(name: str, number: int, rng: random.Random) -> Scan:
    return replace(noisy_scan(name, rng.getrandbits(32), SHAPE, SCAN_S), searched=number % 3 == 0)


async def _sample_usage(cluster: Cluster, history: History) -> None:
    while True:
        for process in cluster.processes:
            if usage := await asyncio.to_thread(process.usage, history.now_s()):
                history.add(usage)
        await asyncio.sleep(SAMPLE_EVERY_S)


def _fork(rng: random.Random) -> random.Random:
    return random.Random(rng.getrandbits(64))
