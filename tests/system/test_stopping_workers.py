"""A worker that is told to stop uses the seconds that it has left."""

import asyncio

import pytest

from checker.lab.layout import Layout
from checker.sim.kernel import kernel
from checker.sim.smoke import Scan
from tests.simulated import simulated, started


async def begun():
    """A scan of 10 s, which two slow workers share."""
    cluster = await started(Layout(workers=2, gups=2e-4, stall_after_s=30))
    return cluster, Scan("g/slow", rows=8, columns=32, angles=200, fps=20)


async def workers_of(client):
    return {worker.name: worker for worker in (await client.cluster()).workers}


@pytest.mark.parametrize(("after_s", "finishes"), [(2, False), (9, True)])
@simulated(seeds=range(2))
async def test_it_finishes_the_rows_that_are_nearly_done_and_hands_others_over_at_once(after_s, finishes):
    cluster, scan = await begun()
    async with cluster.client() as client:
        sending = asyncio.create_task(scan.send(client, every_s=0.05))
        await asyncio.sleep(after_s)
        assert (await workers_of(client))["worker-0"].leased_rows
        began_s, stopping = kernel.now, asyncio.create_task(cluster.stop("worker-0"))
        await asyncio.sleep(0.4)
        await client.open("g/next", scan.settings)
        while not stopping.done():
            assert all(lease.scan == scan.name for lease in (await workers_of(client))["worker-0"].leases)
            await asyncio.sleep(0.1)
        assert kernel.now - began_s < (4 if finishes else 1)
        await sending
        await scan.check(client)
        await asyncio.sleep(1)
        assert bool((await workers_of(client))["worker-0"].returned_bytes) == finishes


@simulated()
async def test_it_does_not_wait_for_frames_that_have_stopped():
    cluster, scan = await begun()
    scan.frames = scan.frames[:-1]
    async with cluster.client() as client:
        await scan.send(client, every_s=0.05)
        await asyncio.sleep(2)
        began_s = kernel.now
        await cluster.stop("worker-0")
        assert kernel.now - began_s < 3
