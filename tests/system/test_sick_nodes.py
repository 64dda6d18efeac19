"""Nodes that run, but cannot do their jobs. They cost a scan seconds, and are named. Slow ones move nothing."""

import asyncio
from unittest.mock import patch

import pytest

from checker.lab.layout import Layout
from checker.sim import disks
from checker.sim.kernel import kernel
from checker.sim.network import Fault, network
from checker.sim.smoke import Scan
from slicefarm.ledger import joining
from tests.simulated import simulated, started

STORES, WORKERS = ["store-0", "store-1", "store-2"], ["worker-0", "worker-1"]
COORDINATORS = ["coordinator-0", "coordinator-1"]


async def tail_s(client, name):
    """Of a scan that takes 6 s."""
    scan, began_s = Scan(name), kernel.now
    await scan.send(client, every_s=0.25)
    await client.wait(name)
    took_s = kernel.now - began_s
    await scan.check(client)
    return took_s - 6


async def begun_later(fault, after_s=3):
    await asyncio.sleep(after_s)
    return network.add(fault)


async def alarms(client):
    return {alarm.code: alarm.detail for alarm in (await client.cluster()).health.alarms}


async def leaders(client, seconds):
    """In the order of their terms."""
    seen, until_s = [], kernel.now + seconds
    while kernel.now < until_s:
        if [leader := (await client.cluster()).leader] != seen[-1:]:
            seen.append(leader)
        await asyncio.sleep(0.5)
    return seen


async def settled():
    cluster = await started(Layout(workers=len(WORKERS)))
    await asyncio.sleep(4)
    async with cluster.client() as client:
        return cluster, (await client.cluster()).leader


@simulated(seeds=range(2))
async def test_a_store_that_is_cut_off_from_the_others_is_named_and_takes_its_share_again_afterwards():
    cluster, _ = await settled()
    async with cluster.client() as client:
        cutting = asyncio.create_task(begun_later(Fault(sources=STORES, targets=["store-0"], is_cut=True)))
        assert await tail_s(client, "g/during") < 3
        assert "store-0: It cannot reach store-1, store-2" in (await alarms(client))["store_trouble"]
        network.remove(await cutting)
        await asyncio.sleep(12)
        assert not {"store_trouble", "out_of_reach"} & (await alarms(client)).keys()
        cluster.kill("store-1")
        assert await tail_s(client, "g/after") < 3


@pytest.mark.parametrize("callers", [WORKERS, STORES, STORES[:1]])
@simulated()
async def test_a_leader_that_nodes_cannot_reach_gives_way_once_and_is_named(callers):
    cluster, leader = await settled()
    async with cluster.client() as client:
        cutting = asyncio.create_task(begun_later(Fault(sources=callers, targets=[leader], is_cut=True)))
        assert await tail_s(client, "g/during") < 3
        assert await leaders(client, 12) == [*{*COORDINATORS} - {leader}]
        assert f"{leader} by {callers[0]}" in (await alarms(client))["out_of_reach"]
        network.remove(await cutting)
        assert leader not in await leaders(client, 6) and not await alarms(client)


@simulated()
async def test_the_lead_does_not_flap_between_coordinators_that_each_reach_half_of_the_workers():
    cluster, _ = await settled()
    for worker, coordinator in zip(WORKERS, COORDINATORS, strict=True):
        network.add(Fault(sources=[worker], targets=[coordinator], is_cut=True))
    async with cluster.client() as client:
        assert len(await leaders(client, 40)) <= 2
        assert await tail_s(client, "g/split") < 3


@pytest.mark.parametrize("callers", [WORKERS, STORES])
@simulated()
async def test_no_leader_that_is_of_no_use_stays_however_often_the_lead_has_moved(callers):
    cluster, leader = await settled()
    async with cluster.client() as client:
        for _ in range(6):
            fault = network.add(Fault(sources=callers, targets=[leader], is_cut=True))
            _, leader = await leaders(client, 5)
            network.remove(fault)
            await asyncio.sleep(3)


@pytest.mark.parametrize("role", ["coordinator", "store"])
@simulated()
async def test_a_node_whose_disk_hangs_leaves_its_work_to_the_others(role):
    cluster, leader = await settled()
    name = leader if role == "coordinator" else "store-0"
    with disks.at(cluster.addressed[name].data_dir).hanging("write"):
        async with cluster.client() as client:
            await tail_s(client, "g/first")
            assert await tail_s(client, "g/second") < 3 and (await client.cluster()).leader != name


@simulated()
async def test_slow_disks_and_slow_links_everywhere_shun_nobody_and_change_no_leader():
    cluster, leader = await settled()
    for name in STORES:
        disk = disks.at(cluster.addressed[name].data_dir)
        disk.slowness = 0.2 / disk.sync_s
    network.add(Fault(sources=WORKERS, delay_s=0.4))
    async with cluster.client() as client:
        sending = asyncio.create_task(tail_s(client, "g/slow"))
        while not sending.done():
            assert (status := await client.cluster()).leader == leader
            assert not any("cannot reach" in store.trouble for store in status.stores)
            await asyncio.sleep(0.5)
        await sending


@simulated()
async def test_stores_whose_links_are_all_full_do_not_take_themselves_for_cut_off():
    cluster, _ = await settled()
    for name in STORES:
        network.add(Fault(sources=[name], targets=STORES, bytes_per_s=300e3))
    async with cluster.client() as client:
        await (scan := Scan("g/jam", rows=32, columns=512, angles=60)).send(client)
        checking, until_s = asyncio.create_task(scan.check(client)), kernel.now + 90
        while not checking.done():
            assert not any("cannot reach" in store.trouble for store in (await client.cluster()).stores)
            assert kernel.now < until_s
            await asyncio.sleep(0.5)
        await checking


@simulated()
async def test_a_leader_that_hears_no_store_steps_down_before_the_upgrade_is_finalised():
    swap = joining._swap
    with patch.object(joining, "_swap", lambda ledger, expected, _: swap(ledger, expected, 7)):
        cluster, leader = await settled()
    network.add(Fault(sources=STORES, targets=[leader], is_cut=True))
    async with cluster.client() as client:
        assert await leaders(client, 15) == [leader, *{*COORDINATORS} - {leader}]
        assert await tail_s(client, "g/old") < 3
