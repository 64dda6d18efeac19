"""The real nodes start, pause, stop and die in the simulator."""

import asyncio

import numpy as np
import pytest

from checker.lab.layout import Layout
from checker.sim.kernel import kernel
from checker.sim.smoke import Scan
from tests.simulated import simulated, started


@pytest.mark.parametrize("harm", ["kill", "stop", "pause", "power_off"])
@simulated(seeds=range(2))
async def test_a_scan_outlives_the_leader_a_store_a_worker_and_a_ledger_member(harm):
    cluster, scan = await started(Layout(workers=2)), Scan("g/harmed")
    async with cluster.client() as client:
        leader = (await client.cluster()).leader
        sending = asyncio.create_task(scan.send(client, every_s=0.05))
        await asyncio.sleep(0.5)
        for name in (harmed := [leader, "store-0", "worker-0", "ledger-0"]):
            await cluster.stop(name) if harm == "stop" else getattr(cluster, harm)(name)
        await sending
        await scan.check(client)
        assert (await client.cluster()).leader != leader
        for name in harmed:
            cluster.power_on(name)
            cluster.resume(name) if harm == "pause" else cluster.start(name)
    await cluster.ready()


@simulated()
async def test_a_viewing_process_starts_for_a_region_and_dies_with_its_store():
    cluster, scan = await started(), Scan("g/viewed")
    async with cluster.client() as client:
        await scan.send(client)
        await scan.check(client)
        assert np.array_equal(await client.region(scan.name, z=slice(2, 5)), scan.reference()[2:5])
    viewing = [it for machine in cluster.machines.values() for it in machine.processes if it.name.endswith("viewing")]
    cluster.kill(viewing[0].name.split()[0])
    assert not viewing[0].is_alive


@simulated()
async def test_a_slow_machine_takes_longer_to_compute():
    cluster = await started(Layout(workers=1))
    cluster.machines["worker-0"].samples_per_s = (scan := Scan("g/slow")).frames.size / 2
    async with cluster.client() as client:
        began = kernel.now
        await scan.send(client)
        await scan.check(client)
    assert 2 < kernel.now - began < 10
