"""A rush queues for a slow link, while readers wait for its slices or previews."""

import asyncio
import contextlib
import random

import pytest
from msgspec.structs import replace

from checker.lab.layout import Layout
from checker.sim.cluster import STATED
from checker.sim.network import Fault, network
from checker.sim.smoke import Scan
from slicefarm.model.errors import Problem
from tests.simulated import simulated, started

LINK_MB_S, DEADLINE_S, ROWS = 2, 12, 16


@pytest.mark.parametrize("wanted", ["slices", "previews"])
@simulated()
async def test_readers_make_no_queued_scan_late(wanted):
    cluster = await started(Layout(workers=4), capacities=replace(STATED, link_mb_s=LINK_MB_S))
    far = {machine for machine in cluster.machines if machine.startswith("worker")}
    near = cluster.machines.keys() - far
    for sources, targets in (far, near), (near, far):
        network.add(Fault(sources, targets, bytes_per_s=1.1 * LINK_MB_S * 1e6))
    running, served, chance = [], [], random.Random(0)

    async def tail_s(number):
        await asyncio.sleep(number / 2)
        scan = Scan(f"g/{number}", ROWS, columns=256, angles=16, fps=16)
        scan.settings = replace(scan.settings, deadline_s=DEADLINE_S, tolerance=0)
        try:
            await client.open(scan.name, scan.settings)
        except Problem as refusal:
            assert refusal.extra["resource"] == "link"
            return None
        running.append(scan.name)
        await scan.send(client, every_s=1 / 16)
        status = await client.wait(scan.name)
        running.remove(scan.name)
        return status.tail_s

    async def read():
        while True:
            await asyncio.sleep(0.3)
            for name in chance.sample(running, min(1, len(running))):
                with contextlib.suppress(Problem):
                    row = chance.randrange(ROWS)
                    await (client.slice(name, row, wait_s=1) if wanted == "slices" else client.preview(name, row))
                    served.append(name)

    async with cluster.client() as client:
        readers = [asyncio.create_task(read()) for _ in range(8)]
        tails_s = await asyncio.gather(*map(tail_s, range(50)))
        for reader in readers:
            reader.cancel()
        await asyncio.wait(readers)
    accepted = [each for each in tails_s if each is not None]
    assert 10 < len(accepted) < len(tails_s) and served
    assert max(accepted) <= DEADLINE_S, accepted
