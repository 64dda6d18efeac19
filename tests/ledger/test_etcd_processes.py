"""Members die, pause and restart at awkward moments while callers keep writing."""

import asyncio
import os
import signal
import ssl
import subprocess

import aiohttp
import psutil
import pytest

from slicefarm.ledger.etcd.process import peer_url
from slicefarm.model.credentials import Credentials
from slicefarm.net.certificates import authority_pem, node_pem
from tests.ledger.rig import (
    ALL,
    TIMEOUT_S,
    everything,
    is_alive,
    nothing_lost_under_load,
    running_rig,
    write_records,
)

STAGES = {
    "given a seat": lambda status: status.seat_id,
    "given a vote": lambda status: status.seats,
}


async def test_a_member_survives_being_killed_at_each_stage_of_its_rejoin(etcd):
    async with nothing_lost_under_load(etcd):
        for reached in [*STAGES.values(), lambda _: etcd.children(0), lambda status: status.serving]:
            etcd.kill(0)
            etcd.start(0)
            await etcd.until(0, reached)


async def test_two_members_restart_at_once(etcd):
    async with nothing_lost_under_load(etcd):
        for pair in [(0, 1), (1, 2)]:
            etcd.kill(*pair)
            etcd.start(*pair)
            await etcd.serving()


async def test_a_second_member_loses_its_disk_while_the_first_is_catching_up(etcd):
    async with nothing_lost_under_load(etcd):
        await asyncio.sleep(0.3)
        etcd.kill(0)
        etcd.start(0)
        await etcd.until(0, lambda _: etcd.children(0))
        etcd.kill(1)
        etcd.wipe(1)
        etcd.start(1)


@pytest.mark.parametrize("stage", STAGES)
async def test_a_first_start_and_a_recovery_survive_being_cut_short(tmp_path, stage):
    with running_rig(tmp_path, 3) as rig:
        async with nothing_lost_under_load(rig):
            for _ in range(2):
                await rig.until(1, STAGES[stage])
                rig.kill(*ALL)
                rig.start(*ALL)
                await rig.serving()
                await asyncio.sleep(0.3)
                rig.kill(*ALL)
                rig.start(*ALL)


async def test_a_paused_member_is_worked_around_and_serves_nothing_stale(etcd):
    async with etcd.caller() as ledger:
        for member in ALL:
            async with etcd.caller("reader", through=member) as reader:
                await everything(reader)
                etcd.signal(signal.SIGSTOP, member)
                records = await write_records(ledger, f"while {member} slept/", 3)
                reading = asyncio.create_task(everything(reader))
                await asyncio.sleep(0.05)
                etcd.signal(signal.SIGCONT, member)
                assert (await reading).items() >= records.items()


async def test_the_launcher_replaces_an_etcd_that_died(etcd):
    async with nothing_lost_under_load(etcd):
        seat_id = (await etcd.status(0)).seat_id
        etcd.children(0)[0].kill()
        await etcd.until(0, lambda status: status.serving and status.seat_id != seat_id)


async def test_etcd_is_in_its_launchers_group_and_dies_with_it(etcd):
    for member, number in enumerate([signal.SIGKILL, signal.SIGTERM]):
        (child,) = etcd.children(member)
        launcher = etcd.processes.pop(member)
        assert os.getpgid(child.pid) == launcher.pid
        launcher.send_signal(number)
        launcher.wait()
        async with asyncio.timeout(TIMEOUT_S):
            while is_alive(child):
                await asyncio.sleep(0.02)


async def test_etcd_listens_only_on_its_peer_port_and_wants_this_clusters_certificate(etcd):
    node, ours = etcd.config.ledgers[0], Credentials(etcd.config.secret)
    connections = etcd.children(0)[0].net_connections("tcp")
    assert [each.laddr.port for each in connections if each.status == psutil.CONN_LISTEN] == [node.peer_port]

    async def ask(credentials, role="ledger"):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(cadata=authority_pem(ours).decode())
        if credentials:
            (etcd.folder / "client.pem").write_bytes(node_pem(credentials, role, [node.host]))
            context.load_cert_chain(etcd.folder / "client.pem")
        async with aiohttp.ClientSession() as session, session.get(f"{peer_url(node)}/members", ssl=context) as answer:
            return await answer.json()

    assert len(await ask(ours)) == 3
    for stranger in ((None,), (Credentials("the secret of another cluster"),), (ours, "store")):
        with pytest.raises(aiohttp.ClientError):
            await ask(*stranger)


async def test_without_etcd_on_path_the_node_says_what_to_install(etcd):
    result = subprocess.run(etcd.command(0), env={"PATH": str(etcd.folder)}, capture_output=True, text=True)
    assert result.returncode != 0
    assert "etcd-server" in result.stderr
