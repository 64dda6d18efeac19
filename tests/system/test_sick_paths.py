"""A store whose path trickles, loses packets or drops the large ones costs seconds, at a detector's rate."""

import asyncio

import pytest

from checker.sim import disks
from checker.sim.kernel import kernel
from checker.sim.network import Fault, network
from checker.sim.smoke import Scan
from slicefarm.net.pool import Pool
from slicefarm.net.tasks import together
from tests.simulated import simulated
from tests.system.test_sick_nodes import STORES, alarms, settled

FPS = 40


async def stream(client, name, seconds=8):
    """Returns the longest that a frame, the scan's end and the reader each had to wait."""

    async def put(index):
        due_s = kernel.now
        await client.put_frame(name, "projections", index, scan.frames[index])
        waits_s.append(kernel.now - due_s)

    scan, waits_s = Scan(name, rows=32, columns=128, angles=seconds * FPS), []
    await client.open(name, scan.settings)
    async with together() as senders:
        for index in range(len(scan.frames)):
            await asyncio.sleep(1 / FPS)
            senders.create_task(put(index))
        last_s = kernel.now
    await client.wait(name)
    ended_s = kernel.now
    await client.volume(name)
    waits = {"frame": max(waits_s), "tail": ended_s - last_s, "reading": kernel.now - ended_s}
    await scan.check(client)
    return waits


def count_requests():
    """From now on, notes the store of each request that saves frames, and its path."""
    asked, request = [], Pool.request

    async def noting(pool, method, server, path, body=b"", *rest, **options):
        if method == "PUT" and "/projections/" in path:
            asked.extend((server, index) for index in path.rpartition("/")[2].split(","))
        return await request(pool, method, server, path, body, *rest, **options)

    Pool.request = noting
    return asked


@pytest.mark.parametrize("how", [{"bytes_per_s": 20e3}, {"most_bytes": 1500}, {"loss": 0.2}, {"delay_s": 0.3}], ids=str)
@simulated(seeds=range(2))
async def test_a_store_behind_a_bad_port_costs_seconds_and_is_named_and_gets_its_share_again(how):
    async def fall_sick():
        await asyncio.sleep(2)
        network.add(Fault(sources=[sick], **how))
        network.add(Fault(targets=[sick], **how))
        async with asyncio.timeout(10):
            while sick not in str(await alarms(client)):
                await asyncio.sleep(0.5)

    (cluster, _), sick = await settled(), kernel.chance("sick").choice(STORES)
    async with cluster.client() as client:
        waits, _ = await asyncio.gather(stream(client, "g/during", 10), fall_sick())
        assert max(waits.values()) < 3, waits
        lagging = (await alarms(client)).get("store_lags", "")
        assert [name for name in STORES if f"{name} for" in lagging] in ([], [sick])
        network.heal()
        await asyncio.sleep(15)
        asked = count_requests()
        assert max((await stream(client, "g/after", 4)).values()) < 1.5
        share = sum(cluster.machines[sick].host in url for url, _ in asked) / len(asked)
        assert share > 0.2 and not await alarms(client), share


@simulated(seeds=range(2))
async def test_a_reader_whose_own_way_to_a_store_trickles_takes_the_other_copy():
    cluster, _ = await settled()
    async with cluster.client() as client:
        await (scan := Scan("g/read", rows=24, columns=128)).send(client)
        await scan.check(client)
        await client.slice(scan.name, 0)
        network.add(Fault(sources=STORES[:1], targets=["client"], bytes_per_s=5e3))
        began_s = kernel.now
        for row in range(24):
            await asyncio.wait_for(client.slice(scan.name, row), 3)
        assert kernel.now - began_s < 4


@pytest.mark.parametrize("slowness", [(1, 1, 1), (1, 1, 2)], ids=str)
@simulated(seeds=range(2))
async def test_stores_that_are_overloaded_or_twice_as_slow_are_not_shunned_and_get_few_repeats(slowness):
    cluster, leader = await settled()
    disks._SLOW_SYNCS = 0  # Such a sync would now take seconds, which is a fault.
    for name, times in zip(STORES, slowness, strict=True):
        disk = disks.at(cluster.addressed[name].data_dir)
        disk.slowness = times * 0.2 / disk.sync_s
    asked = count_requests()
    async with cluster.client() as client:
        sending = asyncio.create_task(stream(client, "g/heavy", 10))
        while not sending.done():
            assert "store_lags" not in await alarms(client) and (await client.cluster()).leader == leader
            await asyncio.sleep(0.5)
        assert (await sending)["frame"] > 1
    assert len(asked) < 1.02 * 10 * FPS, len(asked)


@pytest.mark.long
@pytest.mark.timeout(1800)
@simulated()
async def test_stores_that_all_stall_now_and_then_get_few_repeats():
    cluster, _ = await settled()
    for name in STORES:  # One sync in a hundred then takes a second.
        disk = disks.at(cluster.addressed[name].data_dir)
        disk.slowness = 0.035 / disk.sync_s
    asked = count_requests()
    async with cluster.client() as client:
        assert max((waits := await stream(client, "g/stalls", 60)).values()) < 3, waits
    assert len(asked) < 1.02 * 60 * FPS, len(asked)


@simulated()
async def test_a_sender_that_is_80_ms_away_has_no_growing_backlog_and_repeats_little():
    cluster, _ = await settled()
    network.add(Fault(sources=["client"], delay_s=0.04))
    network.add(Fault(targets=["client"], delay_s=0.04))
    asked = count_requests()
    async with cluster.client() as client:
        assert (await stream(client, "g/far"))["frame"] < 1
    assert len(asked) < 1.02 * 8 * FPS, len(asked)


@simulated()
async def test_a_worker_that_lost_its_rows_is_still_named_once_it_is_heard_again():
    cluster, _ = await settled()
    async with cluster.client() as client:
        sending = asyncio.create_task(stream(client, "g/during"))
        while not (busy := [worker.name for worker in (await client.cluster()).workers if worker.leases]):
            await asyncio.sleep(0.5)
        cluster.pause(busy[0])
        await asyncio.sleep(4)
        cluster.resume(busy[0])
        await asyncio.sleep(1)
        assert busy[0] in (found := await alarms(client))["worker_lags"] and "worker_down" not in found
        assert max((await sending).values()) < 3
        await asyncio.sleep(6)
        assert not await alarms(client)
