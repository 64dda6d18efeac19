"""Ended scans are deleted by their age, and by nothing else."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from checker.lab.layout import Layout
from checker.sim.rebuilding import back_up, lose_the_ledger
from checker.sim.rig import Rig
from checker.sim.smoke import Scan
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Rerun
from tests.simulated import simulated, started

YEAR_S = 365 * 86400


async def run(client, name):
    await (scan := Scan(name)).send(client)
    await scan.check(client)


async def names(client):
    return {status.name for status in (await client.scans()).scans}


@simulated()
async def test_a_scan_goes_at_the_time_in_its_status_unless_it_is_kept_or_unfinished():
    cluster = await started(delete_after_s=20)
    async with cluster.client() as client:
        await client.open("g/unfinished", Scan("g/unfinished").settings)
        await client.open("g/kept", Scan("g/kept").settings)
        assert (await client.keep("g/kept")).kept
        await client.cancel("g/kept")
        await run(client, "g/old")
        ended_s = time.monotonic()
        expiry = {status.name: status.expires_at for status in (await client.scans()).scans}
        assert expiry == {"g/unfinished": None, "g/kept": None, "g/old": pytest.approx(time.time() + 20, abs=6)}
        await asyncio.sleep(5)
        assert (await client.expiring()).scans == [] and (await client.expiring(4)).scans == ["g/old"]

        event = None
        while not event or event.event != "deleted":
            event = (await client.events())[-1]
            await asyncio.sleep(0.2)
        assert (event.scan, event.token) == ("g/old", "delete_after_s") and 19 < time.monotonic() - ended_s < 23
        with pytest.raises(Problem, match="deleted"):
            await client.slice("g/old", 0)
        await asyncio.sleep(10)
        assert await names(client) == {"g/unfinished", "g/kept"}

        await client.keep("g/kept", False)
        await asyncio.sleep(3)
        assert await names(client) == {"g/unfinished"}


async def restart_with(cluster, name, **settings):
    usual, cluster.config = cluster.config, replace(cluster.config, **settings)
    await cluster.stop(name)
    cluster.start(name)
    await asyncio.sleep(3)
    cluster.config = usual


@pytest.mark.parametrize(("leaders_s", "standbys_s"), [(None, 5), (5, None), (5, 1000), (1000, 5)])
@simulated()
async def test_no_scan_goes_on_the_word_of_one_coordinators_file(leaders_s, standbys_s):
    cluster = await started(delete_after_s=leaders_s)
    async with cluster.client() as client:
        leader = (await client.cluster()).leader
        (standby,) = {"coordinator-0", "coordinator-1"} - {leader}
        await restart_with(cluster, standby, delete_after_s=standbys_s)
        await run(client, "g/a")
        due_at = leaders_s and standbys_s and pytest.approx(time.time() + 1000, abs=20)
        assert (await client.status("g/a")).expires_at == due_at
        assert "settings_differ" in {alarm.code for alarm in (await client.cluster()).health.alarms}
        await asyncio.sleep(10)
        cluster.kill(leader)
        await asyncio.sleep(20)
        assert (await client.status("g/a")).expires_at == due_at

        await restart_with(cluster, leader, delete_after_s=5)
        await restart_with(cluster, standby, delete_after_s=5)
        await asyncio.sleep(60)
        assert not await names(client)


@simulated()
async def test_a_scan_does_not_age_while_nobody_could_keep_it():
    cluster = await started(delete_after_s=20)
    async with cluster.client() as client:
        await run(client, "g/a")
        for action in cluster.pause, cluster.resume:
            for name in "ledger-1", "ledger-2":
                action(name)
            await asyncio.sleep(30 if action == cluster.pause else 8)
        assert (await client.status("g/a")).expires_at > time.time() + 5
        assert (await client.keep("g/a")).kept


@simulated()
async def test_by_default_nothing_expires_and_a_dry_run_takes_nothing():
    cluster = await started()
    async with cluster.client() as client:
        await run(client, "g/a")
        await asyncio.sleep(3)
        assert (found := await client.expiring(1)).scans == ["g/a"] and found.stored_bytes > 0
        with pytest.raises(Problem, match="no delete_after_s"):
            await client.expiring()
        assert (await client.status("g/a")).expires_at is None


@pytest.mark.parametrize("jump_s", [YEAR_S, -YEAR_S])
@simulated()
async def test_neither_a_jump_of_the_clocks_nor_a_takeover_moves_the_time_much(jump_s):
    cluster = await started(delete_after_s=30)
    async with cluster.client() as client:
        await run(client, "g/a")
        for machine in cluster.machines.values():
            machine.wall_offset_s += jump_s
        await asyncio.sleep(14)
        cluster.kill((await client.cluster()).leader)
        await asyncio.sleep(14)
        assert await names(client) == {"g/a"}
        await asyncio.sleep(18)
        assert not await names(client)


@simulated()
async def test_a_scan_stays_while_a_rerun_needs_it():
    cluster = await started(Layout(workers=1), delete_after_s=5)
    async with cluster.client() as client:
        await run(client, "g/a")
        await client.rerun("g/a", "again", Rerun(center=15.0))
        cluster.pause("worker-0")
        await asyncio.sleep(10)
        assert await names(client) == {"g/a", "g/again"} and not (await client.expiring()).scans
        cluster.resume("worker-0")
        assert (await client.wait("g/again")).state == "complete"
        await asyncio.sleep(2)
        assert await names(client) == {"g/again"}


@pytest.mark.parametrize("has_backup", [True, False])
@simulated()
async def test_a_kept_scan_outlasts_a_ledger_that_has_forgotten_the_keeping(has_backup):
    (rig := Rig(Layout(), delete_after_s=10)).start()
    await rig.ready()
    async with rig.client() as client:
        await run(client, "g/a")
        backup = await back_up(rig, 3)
        await client.keep("g/a")
        lose_the_ledger(rig, backup if has_backup else None, has_power=True)
        rig.start()
        await client.rebuild()
        await run(client, "g/later")
        await asyncio.sleep(20)
        assert await names(client) == {"g/a"} and (await client.status("g/a")).kept
        await client.keep("g/a", False)
        await asyncio.sleep(2)
        assert not await names(client)


@simulated()
async def test_a_scan_that_a_rebuild_brings_back_is_not_as_old_as_the_cluster():
    (rig := Rig(Layout(), delete_after_s=20)).start()
    await rig.ready()
    backup = await back_up(rig, 25)
    async with rig.client() as client:
        await run(client, "g/a")
        await asyncio.sleep(3)
        lose_the_ledger(rig, backup, has_power=True)
        rig.start()
        await client.rebuild()
        await client.keep("g/a", False)
        await asyncio.sleep(5)
        assert await names(client) == {"g/a"}


@simulated()
async def test_a_scan_can_be_kept_while_its_manifest_is_out_of_reach():
    cluster = await started(delete_after_s=20)
    async with cluster.client(patience_s=5) as client:
        await run(client, "g/a")
        await asyncio.sleep(5)
        cluster.kill((await client.cluster()).leader)  # The next one does not have it in memory.
        for store in (stores := [node.name for node in cluster.config.stores]):
            cluster.kill(store)
        assert (await client.keep("g/a")).kept
        cluster.start(*stores)
        await asyncio.sleep(30)
        assert (await client.status("g/a")).kept


@pytest.mark.parametrize("step_s", [-3600, 3600])
@simulated()
async def test_the_time_in_a_status_follows_a_step_of_the_leaders_clock(step_s):
    (rig := Rig(Layout(), delete_after_s=1000)).start()
    await rig.ready()
    async with rig.client() as client:
        await run(client, "g/a")
        before = (await client.status("g/a")).expires_at
        for member in rig.role("coordinator"):
            rig.machines[member.machine].wall_offset_s += step_s
        await asyncio.sleep(2)
        assert (await client.status("g/a")).expires_at == pytest.approx(before + step_s, abs=2)
