"""Stores of three processes each, which take connections by chance and shed them all the time."""

import asyncio
import contextlib
import itertools
import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock, Mock

import numpy as np
import psutil
import pytest
import requests
import uvloop
from aiohttp import web

from slicefarm import Client
from slicefarm.model.records import digest_of
from slicefarm.model.scan import ScanSettings
from slicefarm.net.front import Front, route
from slicefarm.store.measuring.tally import Tally
from slicefarm.store.processes import Loads, Owner, _loads, _pass, _passed, load_of
from tests.access.test_groups import member
from tests.access.test_operations import statuses_heard
from tests.ledger.rig import is_alive
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually

BY_CHANCE = """
import random, sys
if "store" in sys.orig_argv:
    from slicefarm.store.processes import Loads
    Loads.choose, Loads.should_shed = lambda _: random.choice([0, 1, 1, 2, 2]), lambda *_: True
"""
BUSY_OWNER = """
import os, sys
if "store" in sys.orig_argv:
    from slicefarm.store import processes
    processes.load_of = lambda *_, owner=os.getpid(): 0.7 * (os.getpid() == owner)
"""


@pytest.fixture
def start(start_farm, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(BY_CHANCE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), os.pathsep)
    return lambda **plan: start_farm(store_cores=3, **plan)


def frames_counted(farm):
    texts = [farm.http.get(f"{url}/metrics").text for url in farm.ingest]
    lines = [line for text in texts for line in text.splitlines() if '{index}",status="201"' in line]
    return sum(float(line.split()[-1]) for line in lines)


def test_any_process_takes_frames_and_reads_on_the_same_connections(start):
    farm = start()
    with member(farm) as group:
        group.open(scan := random_scan(f"{group.group}/scan", angles=200))
        with statuses_heard(group) as answers:  # A frame that is sent again after a 503 may get 200.
            group.send(scan, scan.slots)
        assert answers.count(201) >= len(scan.slots) - answers.count(503)
        group.check(scan)
        assert group.put(scan, "projections", 7).status_code == 200
        assert group.put(scan, "projections", 7, scan.frames["projections"][8].tobytes()).status_code == 409
        group.open(other := random_scan(f"{group.group}/other"))
        assert farm.ask("PUT", scan_path("nobody/none") + "/flats/0", group.ingest).status_code == 404
        assert group.ask("PUT", scan_path("nobody/none") + "/flats/0", group.ingest).status_code == 403
        farm.ingest = group.ingest
        eventually(lambda: frames_counted(farm) == answers.count(201))
        group.send(other, other.slots)
        group.check(other)


def test_with_tls_a_helper_decrypts_for_the_owner(start):
    farm, scan = start(tls=True), random_scan(rows=160, columns=512, angles=20)
    with Client.from_file(farm.file) as client, ThreadPoolExecutor(8) as senders:
        client.open(scan.name, ScanSettings(**scan.settings | {"angles_deg": tuple(scan.settings["angles_deg"])}))
        list(senders.map(lambda slot: client.put_frame(scan.name, *slot, scan.frames[slot[0]][slot[1]]), scan.slots))
        np.testing.assert_array_equal(client.volume(scan.name), scan.reference)


@pytest.mark.parametrize("victim", [0, 2])
def test_a_store_ends_as_a_whole_and_the_others_carry_on(start, victim):
    farm = start()
    farm.open(scan := random_scan())
    farm.send(scan, scan.slots[:20])
    processes = [owner := psutil.Process(farm.nodes["store-0"]["pid"]), *owner.children()]
    assert [os.getpgid(process.pid) for process in processes] == [owner.pid] * 3
    processes[victim].send_signal(signal.SIGKILL)
    eventually(lambda: not any(map(is_alive, processes)))
    farm.send(scan, scan.slots[20:])
    farm.check(scan)


def test_a_store_whose_helper_is_paused_takes_new_connections_elsewhere(start_farm, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(BUSY_OWNER)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), os.pathsep)
    farm = start_farm(store_cores=2)
    farm.open(scan := random_scan())
    (helper,) = psutil.Process(farm.nodes["store-0"]["pid"]).children()

    def is_answered():
        with contextlib.suppress(requests.Timeout):
            return [requests.head(f"{url}/v1/", timeout=1) for url in farm.ingest]

    helper.suspend()
    try:
        eventually(is_answered)
        farm.send(scan, scan.slots)
        farm.check(scan)
    finally:
        helper.resume()


def test_a_helper_is_passed_over_only_while_it_owes_a_report():
    (loads := Loads(2)).shares[0] = 0.9
    assert (loads.pass_over_silent(60), loads.choose()) == ([], 1)
    assert (loads.pass_over_silent(0.5), loads.choose()) == ([], 1)
    assert (loads.pass_over_silent(0.6), loads.choose()) == ([1], 0)
    loads.hear(1, None)
    assert (loads.pass_over_silent(60), loads.choose()) == ([], 1)


async def test_a_resting_helper_that_had_no_descriptor_for_a_connection_reports_all_the_same():
    near, far = socket.socketpair(type=socket.SOCK_SEQPACKET)
    near.setblocking(False)
    owner, reports = Owner(Mock(), Mock(), 1, near), asyncio.Queue()
    owner._call = AsyncMock(side_effect=lambda _, report, __: reports.put_nowait(report.load) or (None, False))
    intake = Mock(tally=Tally(), meter=Mock(totals={}), writer=Mock(packed=[]))
    with near, far:
        running = asyncio.create_task(owner.run(intake, Mock(has_connections=False)))
        try:
            async with asyncio.timeout(20):
                assert await reports.get() is None
                far.send(b"a")
                assert [await reports.get() for _ in range(2)] == [0, None]
        finally:
            running.cancel()
            await asyncio.wait([running])


async def test_lateness_is_not_looked_at_in_step_with_a_quotas_period(monkeypatch):
    monkeypatch.setattr("slicefarm.store.processes.asyncio", Mock(sleep=(sleep := AsyncMock())))
    async with contextlib.aclosing(_loads(Mock())) as loads:
        for _ in range(200):
            await anext(loads)
    assert len({int(call.args[0] * 100) % 10 for call in sleep.await_args_list}) > 6


def test_connections_go_to_the_first_process_that_is_not_busy_and_move_only_for_a_clear_gain():
    loads = Loads(3)
    for shares, chosen, shedding in [
        ([0.6, 0, 0], 0, []),
        ([0.2, 0.2, 0.4], 0, [1]),
        ([0.7, 0.5, 0], 1, []),
        ([0.9, 0.7, 0], 2, [0]),
        ([1, 0.9, 0.95], 1, []),
    ]:
        loads.shares = shares
        assert ([number for number in range(3) if loads.should_shed(number)], loads.choose()) == (shedding, chosen)


@pytest.mark.parametrize(("core_share", "chosen"), [(0.05, 0), (0.4, 1)], ids=["denied a core", "waits for threads"])
def test_a_late_process_calls_in_a_helper_only_if_it_gets_to_run(core_share, chosen):
    (loads := Loads(2)).shares[0] = load_of(core_share, late_s=1)
    assert loads.choose() == chosen


def test_a_helper_without_connections_hardly_wakes(start_farm):
    farm = start_farm(store_cores=2)
    (helper,) = psutil.Process(farm.nodes["store-0"]["pid"]).children()

    def wakes_in_two_seconds():
        before = helper.num_ctx_switches().voluntary
        time.sleep(2)
        return helper.num_ctx_switches().voluntary - before

    eventually(lambda: wakes_in_two_seconds() < 8)


def test_a_connection_that_moves_again_and_again_loses_no_byte():
    """Each move brings what was read so far, and uvloop reads more before the next."""
    uvloop.run(keep_moving_a_connection())


async def keep_moving_a_connection():
    bodies, moves = [os.urandom(size) for size in (1 << 20, 300_000, 10, 1 << 18)], itertools.count()
    near, far = socket.socketpair(type=socket.SOCK_SEQPACKET)
    ours, theirs = socket.socketpair()

    async def digest(request):
        return web.Response(body=digest_of(await request.read_body(1 << 20)).encode())

    async def keep_moving():
        while passed := await _passed(far):
            front.shed(move if next(moves) % 20 < 19 else None)
            front.adopt(passed[1], None, passed[2])

    def move(connection, unread):
        _pass(near, b"a" + unread, connection)

    front = Front([route("PUT", "/frame", digest)], [])
    with near, far, theirs:
        for end in (near, far, ours):
            end.setblocking(False)
            end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)
        reader, writer = await asyncio.open_unix_connection(sock=ours)
        writer.writelines(b"PUT /frame HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % len(body) + body for body in bodies)
        move(theirs, b"")
        async with contextlib.aclosing(front), asyncio.TaskGroup() as tasks, asyncio.timeout(20):
            moving = tasks.create_task(keep_moving())
            for body in bodies:
                await reader.readuntil(b"\r\n\r\n")
                assert await reader.readexactly(32) == digest_of(body).encode()
            moving.cancel()
        writer.close()
        with pytest.raises(OSError, match="too long"):
            move(theirs, bytes(1 << 18))
    assert next(moves) > 1
