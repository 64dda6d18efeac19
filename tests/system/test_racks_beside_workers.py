"""Slices that are saved beside the workers outlast a rack too."""

import asyncio
import dataclasses

import numpy as np
import pytest

from checker.lab.layout import Layout, Node
from checker.sim.smoke import Scan
from checker.sim.system import replace as take_out
from slicefarm.coordinator.upkeep.auditor import Auditor
from tests.simulated import simulated, started


@dataclasses.dataclass(frozen=True)
class Beside(Layout):
    """The tier has three racks, and the stores beside the workers have `racks`."""

    racks: tuple[str | None, ...] = ()

    def nodes(self):
        tier = [node for node in Layout(in_racks=True, workers=2).nodes() if not node.is_spare]
        near = [Node(f"near-{n}", "store", f"near-{n}", "nodes", rack) for n, rack in enumerate(self.racks)]
        return tier + near


async def no_audit(*_):
    await asyncio.Future()


@pytest.mark.parametrize(
    ("racks", "down"), [(["rack-0", "rack-0"], []), (["rack-0", "rack-0", "rack-1"], ["near-2"])], ids=str
)
@simulated()
async def test_a_published_slice_outlasts_the_rack_of_the_stores_beside_the_workers(racks, down):
    take_out(Auditor, audit=no_audit)  # So no slice moves after it was published.
    cluster = await started(Beside(placement="nodes", racks=tuple(racks)))
    for name in down:
        cluster.kill(name)
    async with cluster.client(patience_s=20) as client:
        await asyncio.sleep(5)
        await (scan := Scan("g/a")).send(client)
        await asyncio.sleep(5)  # A slice that a reader awaits would go to the tier anyway.
        assert (await client.status(scan.name)).state == "complete"
        for node in cluster.nodes.values():
            if node.rack == "rack-0":
                cluster.kill(node.name)
        cluster.kill("worker-1")
        assert np.array_equal(await client.volume(scan.name), scan.reference())


@pytest.mark.parametrize(("racks", "can_lose"), [(["rack-0", "rack-0"], 1), ([None, None], 0)], ids=str)
@simulated()
async def test_no_rack_may_fail_while_it_is_unknown_where_the_stores_beside_the_workers_are(racks, can_lose):
    cluster = await started(Beside(placement="nodes", racks=tuple(racks)))
    async with cluster.client() as client:
        await asyncio.sleep(10)
        assert (await client.cluster()).health.can_lose_racks == can_lose
