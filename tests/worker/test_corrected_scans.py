"""Our own corrections give the bytes of one machine on a cluster that loses nodes."""

import asyncio

import numpy as np
import pytest

from checker.lab.layout import Layout
from checker.sim.smoke import Scan
from slicefarm.model.lens import Lens
from tests.simulated import simulated, started

CORRECTIONS = {
    "streamed": {"shifts_px": np.sin(np.arange(48)).reshape(24, 2), "beam_hardening": (1, 0.2), "tilt_deg": 2},
    "held": {"distortion": Lens(14, 9, (1, 0, 1e-4)), "ring_method": "sorting"},
}


@pytest.mark.parametrize("kind", CORRECTIONS)
@simulated(seeds=range(2))
async def test_a_corrected_scan_outlives_a_worker_and_the_leader(kind):
    cluster, scan = await started(Layout(workers=3)), Scan("g/corrected", rows=40)
    scan.settings = scan.settings.changed(CORRECTIONS[kind])
    async with cluster.client() as client:
        sending = asyncio.create_task(scan.send(client, every_s=0.1))
        await asyncio.sleep(1)
        status = await client.cluster()
        cluster.kill(next(worker.name for worker in status.workers if worker.leased_rows))
        cluster.kill(status.leader)
        await sending
        await scan.check(client)
