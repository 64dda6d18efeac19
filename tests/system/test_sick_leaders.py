"""Leaders and ledger members whose own networks are bad give way. Trouble that all of them share moves nothing."""

import asyncio

import pytest

from checker.lab.layout import Layout
from checker.sim import disks, ledger
from checker.sim.kernel import kernel
from checker.sim.network import Fault, network
from checker.sim.smoke import Scan
from slicefarm.ledger.trials import Trials
from tests.simulated import simulated, started
from tests.system.test_sick_nodes import COORDINATORS, alarms, leaders, settled
from tests.system.test_sick_paths import stream

LEDGERS = ["ledger-0", "ledger-1", "ledger-2"]
BAD_PORTS = [{"loss": 0.2}, {"delay_s": 0.15}, {"most_bytes": 1500}]


def sicken(machines, **how):
    sound = [name for name in (each.name for each in network.machines.values()) if name not in machines]
    network.add(Fault(sources=machines, targets=sound, **how))
    network.add(Fault(sources=sound, targets=machines, **how))


async def fall_sick_and_be_named(client, machines, **how):
    await asyncio.sleep(2)
    sicken(machines, **how)
    async with asyncio.timeout(10):
        while not any(name in str(found) for found in [await alarms(client)] for name in machines):
            await asyncio.sleep(0.5)


def note_verdicts():
    outrun, note = [], Trials._note_verdict

    def noting(trials, rival):
        outrun.append(kernel.process.name)
        note(trials, rival)

    Trials._note_verdict = noting
    return outrun


@pytest.mark.parametrize(
    ("who", "how"),
    [
        *((who, how) for who in ("leader", "standby", "ledger-0") for how in BAD_PORTS),
        *((who, {"bytes_per_s": 20e3}) for who in ("leader", "ledger-0")),  # A standby needs less than that.
    ],
    ids=str,
)
@simulated()
async def test_a_coordinator_or_a_member_behind_a_bad_port_costs_seconds_and_does_not_lead(who, how):
    (cluster, leader), outrun = await settled(), note_verdicts()
    (standby,) = {*COORDINATORS} - {leader}
    sick = {"leader": leader, "standby": standby}.get(who, who)
    async with cluster.client() as client:
        waits, _ = await asyncio.gather(stream(client, "g/during"), fall_sick_and_be_named(client, [sick], **how))
        assert max(waits.values()) < 3, waits
        assert await leaders(client, 12) == [standby if who == "leader" else leader]
        assert {*outrun} <= {sick}
        network.heal()
        await asyncio.sleep(15)
        assert not await alarms(client)


@simulated(seeds=range(2))
async def test_a_rack_that_is_short_of_cpu_and_loses_packets_costs_seconds():
    cluster = await started(Layout(in_racks=True))
    await asyncio.sleep(4)
    async with cluster.client() as client:
        rack = cluster.nodes[(await client.cluster()).leader].rack
        machines = [node.machine for node in cluster.nodes.values() if node.rack == rack and not node.is_spare]
        for name in machines:
            cluster.machines[name].slowness = 5
        waits, _ = await asyncio.gather(stream(client, "g/during"), fall_sick_and_be_named(client, machines, loss=0.2))
        assert max(waits.values()) < 3, waits
        assert cluster.nodes[(await client.cluster()).leader].rack != rack


@pytest.mark.parametrize("trouble", ["slow links", "lossy links", "members pause", "one node pauses"])
@simulated(seeds=range(2))
async def test_nobody_is_outrun_by_trouble_that_is_not_its_own_network(trouble):
    async def keep_pausing(chance):
        while "pause" in trouble:
            names = LEDGERS if trouble == "members pause" else [chance.choice([leader, *LEDGERS])]
            for step, most_s in ((cluster.pause, 1.0), (cluster.resume, 0.15)):
                for name in names:
                    step(name)
                await asyncio.sleep(chance.uniform(0, most_s))

    (cluster, leader), outrun = await settled(), note_verdicts()
    network.add(Fault(**{"slow links": {"delay_s": 0.03}, "lossy links": {"loss": 0.2}}.get(trouble, {})))
    pausing = asyncio.create_task(keep_pausing(kernel.chance("pauses")))
    await asyncio.sleep(30)
    pausing.cancel()
    assert not outrun


@pytest.mark.parametrize("third_is_dead", [False, True])
@simulated()
async def test_no_member_is_outrun_unless_the_others_could_do_without_it(third_is_dead):
    """One bad path leaves each member a majority, and beside a dead member the other has none."""
    (cluster, _), outrun = await settled(), note_verdicts()
    if third_is_dead:
        cluster.kill("ledger-2")
    for way in (LEDGERS[:2], LEDGERS[1::-1]):
        network.add(Fault(sources=way[:1], targets=way[1:], most_bytes=1500))
    trials = []
    judge = Trials._rival_that_outruns

    async def noting(own):
        trials.append(kernel.process.name)
        return await judge(own)

    Trials._rival_that_outruns = noting
    ledger._SLOW_SYNCS, ledger._SLOW_SYNC_S = 0.3, 0.15  # So that calls are late.
    await asyncio.sleep(15)
    assert {*LEDGERS[:2]} <= {*trials} and not outrun


@simulated()
async def test_readers_are_sent_past_a_store_that_the_ledger_answers_late():
    cluster, _ = await settled()
    async with cluster.client() as client:
        await (scan := Scan("g/read", rows=24)).send(client)
        await scan.check(client)
        network.add(Fault(sources=LEDGERS, targets=["store-0"], delay_s=0.22))
        await asyncio.sleep(4)
        began_s = kernel.now
        for row in range(24):
            await client.slice(scan.name, row)
        assert kernel.now - began_s < 1, kernel.now - began_s


async def spares(client):
    return {role.role: role.can_lose for role in (await client.cluster()).health.roles}


@simulated()
async def test_a_standby_whose_disk_hangs_is_no_spare():
    cluster, leader = await settled()
    (standby,) = {*COORDINATORS} - {leader}
    async with cluster.client() as client:
        await asyncio.sleep(6)
        assert (await spares(client))["coordinator"] == 1
        with disks.at(f"{standby}/{standby}").hanging("write"):
            await asyncio.sleep(6)
            assert (await spares(client))["coordinator"] == 0 and "standby_down" in await alarms(client)
        await asyncio.sleep(10)
        assert (await spares(client))["coordinator"] == 1


@pytest.mark.parametrize("how", BAD_PORTS, ids=str)
@pytest.mark.parametrize("role", ["ledger", "coordinator"])
@simulated()
async def test_a_member_or_a_standby_behind_a_bad_port_is_no_spare_for_as_long_as_that_lasts(role, how):
    cluster, leader = await settled()
    (sick,) = {"ledger-1"} if role == "ledger" else {*COORDINATORS} - {leader}
    async with cluster.client() as client:
        await fall_sick_and_be_named(client, [sick], **how)
        for _ in range(60):
            await asyncio.sleep(1)
            assert (await spares(client))[role] == 0
        network.heal()
        await asyncio.sleep(15)
        assert (await spares(client))[role] == 1
