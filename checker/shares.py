"""One group asks for many minutes of all the workers' time, and another has small scans to do meanwhile."""

import asyncio
import random
from dataclasses import replace

from checker.history import History
from checker.judge.shares import HOG, MODEST
from checker.lab.cluster import Cluster
from checker.lab.layout import Layout
from checker.workload.detector import Detector
from checker.workload.groups import Group
from checker.workload.readers import read_everything
from checker.workload.scans import noisy_scan, references

SHARES_LAYOUT = Layout(etcd=False, gups=0.003, stall_after_s=15)
LONG_SHAPE = (200, 192, 256)
"""About five minutes of the three workers."""
SMALL_SHAPE = (30, 8, 32)
RUN_WITHIN_S = 280.0


async def run_shares(cluster: Cluster, history: History) -> None:
    rng, detectors = random.Random(0), list[Detector]()
    long = replace(noisy_scan(f"{HOG}/long", seed=0, shape=LONG_SHAPE, seconds=2), deadline_s=86_400)

    async def send_small(group: Group) -> None:
        scan = noisy_scan(f"{group.name}/small-{len(detectors)}", len(detectors), SMALL_SHAPE, seconds=0.3)
        detectors.append(Detector(group.client, scan, rng))
        if await detectors[-1].run_tidily():
            await read_everything(group.client, scan)

    async with cluster.running(history) as operator, asyncio.timeout(RUN_WITHIN_S):
        hog, modest = await Group.founded(operator, HOG), await Group.founded(operator, MODEST)
        await send_small(modest)
        detectors.append(Detector(hog.client, long, rng))
        await detectors[-1].send_all_but([])
        await detectors[-1].wait_for("reconstructing")
        for takeover in (False, True):
            if takeover:
                (coordinator,) = cluster.role("coordinator")
                coordinator.kill()
                coordinator.start()
                await cluster.wait_for_repair(operator, damaged={})
            more = replace(long, name=f"{HOG}/more-{takeover:d}")
            history.add(more.declared(optional=True))
            await hog.client.insist(hog.client.open, more)
            await send_small(modest)
            await send_small(modest)
        await hog.client.insist(hog.client.status, long.name)
        await hog.client.insist(hog.client.cancel, long.name)
        await read_everything(hog.client, long)
    history.entries += await references((detector.reference for detector in detectors), at_once=2)
