"""A simulated cluster sums a half acquisition again once its centre is found, whatever fails at about that moment."""

import asyncio

import numpy as np
import pytest

from benchmarks.phantoms import Phantom
from checker.lab.layout import Layout
from checker.sim.kernel import kernel
from slicefarm import engine
from slicefarm.model.sectors import with_found_center
from tests.engine.scans import reader
from tests.simulated import simulated, started


@pytest.mark.parametrize("victim", ["", "worker-0", "store-0", "the leader"])
@simulated(seeds=range(2))
async def test_it_has_the_bytes_of_reconstruct(victim):
    phantom = Phantom(rows=8, angles_deg=np.arange(200) * 1.8, off_middle=150.3, photons=3000)
    settings, frames = phantom.settings(center=None, remove_rings=True, closing_flats=5, fps=40), phantom.frames()
    cluster, fails_at = await started(Layout(workers=2)), kernel.chance("the fault").randrange(120, 160)
    cluster.machines["worker-1"].samples_per_s = frames["projections"].size / 3  # It is still adding by then.
    async with cluster.client() as client, asyncio.TaskGroup() as senders:
        victim = (await client.cluster()).leader if victim == "the leader" else victim
        await client.open("g/half", settings)
        for kind, some in frames.items():
            for index, frame in enumerate(some):
                senders.create_task(client.put_frame("g/half", kind, index, frame))
                await asyncio.sleep(1 / settings.fps)
                if victim and index == fails_at:
                    cluster.kill(victim)
        assert (await client.wait("g/half")).state == "complete"
        volume = await client.volume("g/half")
    found = with_found_center(settings, engine.find_center(settings, reader(frames)).center)
    assert volume.shape[1] > 800
    assert np.array_equal(volume, list(engine.reconstruct(found, reader(frames), engine.Threads(1))))
