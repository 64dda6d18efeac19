"""Our own corrections give the bytes of one machine on a cluster that loses nodes."""

import asyncio

import numpy as np
import pytest

from checker.lab.layout import Layout
from checker.sim.smoke import Scan
from slicefarm.engine import Threads
from slicefarm.model.lens import Lens
from slicefarm.model.recipe import Rerun, Sweep
from tests.engine.steps.scans import error
from tests.engine.steps.test_helix import Helical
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


def helical(name, columns=32, angles=96, **more):
    scan = Scan(name, rows=20, columns=columns, angles=angles)
    turns = {"angles_deg": tuple(4 * angle for angle in scan.settings.angles_deg)}
    scan.settings = scan.settings.changed(turns | {"helical_rows_per_turn": -21.5} | more)
    return scan


@pytest.mark.parametrize("shape", [{}, {"bin": 2}, {"columns": 512, "angles": 520}], ids=str)
@simulated(seeds=range(2))
async def test_a_helix_outlives_a_worker_and_the_leader(shape):
    cluster, scan = await started(Layout(workers=3)), helical("g/helix", **shape)
    async with cluster.client() as client:
        sending = asyncio.create_task(scan.send(client, every_s=2.4 / scan.settings.angles))
        await asyncio.sleep(1)
        status = await client.cluster()
        cluster.kill(next(worker.name for worker in status.workers if worker.leased_rows))
        cluster.kill(status.leader)
        await sending
        await scan.check(client)
        assert (await client.status(scan.name)).rows > scan.settings.rows // scan.settings.bin


@simulated()
async def test_a_scan_is_run_again_as_a_helix_in_part_and_in_a_sweep():
    cluster, scan = await started(Layout(workers=2)), helical("g/scan", helical_rows_per_turn=0)
    async with cluster.client() as client:
        await scan.send(client)
        await scan.check(client)
        volumes = {}
        for rise in (21.5, 30):
            scan.settings = scan.settings.changed({"helical_rows_per_turn": rise})
            volumes[rise] = scan.reference()
        given, sweep = {"center": 16}, Sweep(row=25, setting="helical_rows_per_turn", values=(21.5, 30))
        for name, asked, expected in [
            ("whole", Rerun(**given, helical_rows_per_turn=30), volumes[30]),
            ("part", Rerun(**given, helical_rows_per_turn=30, row_range=(22, 35)), volumes[30][22:35]),
            ("sweep", Rerun(**given, sweep=sweep), np.stack([volume[25] for volume in volumes.values()])),
        ]:
            await client.rerun(scan.name, name, asked)
            await client.wait(f"g/{name}")
            assert np.array_equal(await client.volume(f"g/{name}"), expected), name
        whole, part = [(await client.recipe(f"g/{name}")).helical_first_row for name in ("whole", "part")]
        assert (whole, part) == (-45, -23)


@simulated()
async def test_a_task_of_a_helix_fetches_only_its_own_rows_of_the_projections_that_show_them():
    cluster, scan = await started(Layout(workers=1)), helical("g/helix")
    async with cluster.client() as client:
        await scan.send(client)
        await scan.check(client)
        await asyncio.sleep(3)
        before = (await client.cluster()).workers[0].fetched_bytes
        await client.rerun(scan.name, "row", Rerun(row_range=(0, 1)))
        await client.wait("g/row")
        await asyncio.sleep(3)
        assert 0 < (await client.cluster()).workers[0].fetched_bytes - before < before / 8


@pytest.mark.parametrize(("is_summed", "count"), [(True, 200), (False, 125), (False, 200)])
@simulated()
async def test_a_helix_has_previews_of_the_rows_that_have_come_into_view(is_summed, count):
    """Row 8 leaves the view at projection 132. Until then a sketch stands in for sorting, and goes without it."""
    cluster, scan = await started(Layout(workers=2)), Helical()
    settings = scan.settings if is_summed else scan.settings.changed({"ring_method": "sorting"})
    async with cluster.client() as client:
        await client.open("g/helix", settings)
        for kind, frames in scan.frames.items():
            for index, frame in enumerate(frames[:count]):
                await client.put_frame("g/helix", kind, index, frame)
        await asyncio.sleep(2)
        while not (preview := await client.preview("g/helix", 8)):
            await asyncio.sleep(0.5)
        with Threads(1) as threads:
            own = {"ring_method": "sorting"} if not is_summed and count > 132 else {}
            assert error(preview.image, scan.volume(threads, range(8, 9), **own)[0]) < 0.05
