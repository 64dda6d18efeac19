import asyncio
import contextlib
import json
import uuid

import pytest
from aiohttp import web

from slicefarm.ledger.etcd.disk import Disk
from slicefarm.ledger.etcd.gateway import Gateway, put
from slicefarm.ledger.etcd.process import version_in
from slicefarm.model.errors import Problem
from tests.ledger.rig import TIMEOUT_S, running_rig
from tests.ledger.test_revisions import lone_etcd


def banner(version):
    return f"etcd Version: {version}\nGit SHA: d19fbe541\nGo Version: go1.19.8\n"


@pytest.mark.parametrize(
    "version", ["3.3.25", "3.4.16", "3.4.28", "3.4.45", "3.5.0", "3.5.2", "3.5.31", "3.6.0", "4.0.0"]
)
def test_an_etcd_that_cannot_keep_the_ledger_or_was_never_tried_is_refused(version):
    with pytest.raises(Problem, match=f"is {version}. The ledger needs"):
        version_in(banner(version))


@pytest.mark.parametrize("version", [(3, 4, 17), (3, 4, 27), (3, 5, 3), (3, 5, 30)])
def test_the_ends_of_the_usable_ranges_are_taken(version):
    assert version_in(banner("{}.{}.{}".format(*version))) == version


async def test_a_call_that_outlives_etcd_is_unavailable():
    await (gateway := Gateway("client:0")).aclose()
    with pytest.raises(Problem, match="etcd has stopped"):
        await gateway.seats()


@pytest.mark.parametrize("burst", [8, 30])
async def test_the_connections_of_a_burst_are_closed_although_calls_keep_coming(monkeypatch, burst):
    async def answer(_):
        return web.json_response({})

    runner = web.ServerRunner(web.Server(answer))
    await runner.setup()
    await web.UnixSite(runner, path := f"\0{uuid.uuid4()}").start()
    monkeypatch.setattr("slicefarm.net.pool.KEEP_IDLE_S", 1)
    monkeypatch.setattr("slicefarm.net.connections._SWEEP_S", 0.5)
    async with contextlib.aclosing(Gateway(path)) as gateway:
        await asyncio.gather(*(gateway.seats() for _ in range(burst)))
        async with asyncio.timeout(0.9):  # Before any has been idle for too long.
            while len(runner.server.connections) > 8:
                await asyncio.sleep(0.01)
        assert len(runner.server.connections) == 8
        async with asyncio.timeout(15):
            while len(runner.server.connections) > 1:
                await gateway.seats()
                await asyncio.sleep(0.01)  # Virtual time all but stands still while the loop is busy.
    await runner.cleanup()


async def test_a_panic_of_etcd_is_logged_as_json(tmp_path):
    with running_rig(tmp_path, 3, start=False) as rig:
        for member in rig.members:
            rig.wrap_etcd(member, '[ "$1" = --version ] && exec $ETCD "$1"; printf "panic: no\\n\\ngoroutine 1\\n" >&2')
        rig.start(*rig.members)
        await rig.says(0, "goroutine 1")
        rig.kill(*rig.members)
        assert any("panic: no" in each["message"] for each in [*map(json.loads, rig.log(0).splitlines())])


async def test_the_log_in_memory_is_cut_within_3000_entries(tmp_path):
    async def write(gateway):
        for _ in range(100):
            await gateway.commit([put(b"key", b"")])

    async with lone_etcd(disk := Disk(tmp_path)) as gateway:
        await asyncio.gather(*(write(gateway) for _ in range(30)))
        async with asyncio.timeout(TIMEOUT_S):
            while not disk.has_snapshot():
                await asyncio.sleep(0.02)
