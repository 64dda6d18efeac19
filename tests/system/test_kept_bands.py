"""Workers fetch nothing that they have, and keep nothing of a deleted scan."""

import asyncio
import gc

import numpy as np
import pytest

from checker.lab.layout import Layout
from checker.sim.smoke import Scan
from slicefarm.model.recipe import Rerun, Sweep
from slicefarm.worker.band_cache import BandCache
from tests.simulated import simulated, started


async def fetched_bytes(client):
    await asyncio.sleep(2)
    return sum(worker.fetched_bytes for worker in (await client.cluster()).workers)


async def scanned(client, name="g/a", **shape):
    await (scan := Scan(name, **shape)).send(client)
    await scan.check(client)
    return scan


async def rerun(client, scan, name, **changes):
    """Returns the bytes that it fetched."""
    before, again = await fetched_bytes(client), Scan(f"g/{name}")
    await client.rerun(scan.name, again.name, Rerun(**changes))
    again.settings, again.frames = scan.settings.changed(changes), scan.frames
    await again.check(client)
    return await fetched_bytes(client) - before


def kept_scans():
    return [len(each.whole_rows()) for each in gc.get_objects() if type(each) is BandCache]


@simulated()
async def test_reruns_and_sweeps_fetch_only_what_the_worker_lacks():
    async with (await started(Layout(workers=1))).client() as client:
        scan = await scanned(client, rows=24)
        assert await rerun(client, scan, "hann", filter="hann", center=15.5) == 0
        before = await fetched_bytes(client)
        await client.rerun(scan.name, "g/sweep", Rerun(sweep=Sweep(row=5, centers=(15, 16))))
        await client.wait("g/sweep")
        assert np.array_equal(await client.slice("g/sweep", 1), scan.reference()[5])
        assert await fetched_bytes(client) == before


@simulated()
async def test_a_band_of_which_most_is_kept_costs_only_the_rest():
    cluster = await started(Layout(workers=1))
    async with cluster.client() as client:
        scan = await scanned(client, rows=24)
        all_bytes = await fetched_bytes(client)
        await cluster.stop("worker-0")
        cluster.start("worker-0")
        await cluster.ready()
        await client.rerun(scan.name, "g/middle", Rerun(row_range=(4, 22)))
        await client.wait("g/middle")
        assert await rerun(client, scan, "hann", filter="hann") == pytest.approx(all_bytes / 4, rel=0.1)


@pytest.mark.parametrize("trouble", ["none", "away", "away through a takeover"])
@simulated()
async def test_a_deleted_scans_bands_go(trouble):
    cluster = await started(Layout(workers=1))
    async with cluster.client() as client:
        await scanned(client, "g/a"), await scanned(client, "g/b")
        assert kept_scans() == [2]
        if trouble != "none":
            cluster.pause("worker-0")
        await client.delete("g/a")
        if "takeover" in trouble:
            cluster.kill((await client.cluster()).leader)
        await asyncio.sleep(10)
        cluster.resume("worker-0")
        await asyncio.sleep(8)
        assert kept_scans() == [1]
        await client.delete("g/b")
        await asyncio.sleep(2)
        assert kept_scans() == [0]


@pytest.mark.parametrize("takeover", [False, True])
@simulated()
async def test_a_reruns_rows_go_to_the_workers_that_have_them(takeover):
    cluster = await started(Layout(workers=4, gups=0.0005, task_rows=4), link_mb_s=0.05)
    async with cluster.client() as client:
        scan = await scanned(client, rows=32)
        if takeover:
            cluster.kill((await client.cluster()).leader)
            await asyncio.sleep(5)
        assert await rerun(client, scan, "hann", filter="hann") == 0
