"""A standby is a spare only if it knows the nodes that the leader works with."""

import asyncio
import time
from types import SimpleNamespace

import msgspec
import pytest

from slicefarm.coordinator.core.health.roll import RollCall
from slicefarm.coordinator.roll_call import RollCaller
from slicefarm.coordinator.term import IsolatedError, Term
from slicefarm.model.errors import unavailable
from slicefarm.model.nodes import Node
from tests.coordinator.stage import Stage, config


@pytest.mark.parametrize(
    ("change", "runs", "counts"),
    [({}, True, True), ({"port": 9}, False, True)]
    + [(change, True, False) for change in ({"name": "other"}, {"port": 9}, {"machine": "other"})],
)
async def test_a_standby_counts_only_if_its_configuration_has_each_running_store(monkeypatch, change, runs, counts):
    coordinators = [Node(name=name, port=port, data_dir=name) for port, name in enumerate(("leader", "standby"), 7001)]
    own = msgspec.structs.replace(config(), coordinators=coordinators)
    first, *others = own.stores
    old = msgspec.structs.replace(own, stores=[msgspec.structs.replace(first, **change), *others])
    standby = RollCaller(old, "standby", None, time.monotonic)

    async def call(_, url, message, kind, timeout_s):
        if not url.startswith(coordinators[1].url):
            raise unavailable("No answer.")
        return msgspec.msgpack.decode((await standby.route().handler(None)).body, type=kind)

    monkeypatch.setattr("slicefarm.coordinator.roll_call.call", call)
    called = asyncio.Queue()
    fleet = SimpleNamespace(is_up=lambda name: runs or name != first.name)
    farm = SimpleNamespace(fleet=fleet, roll_called=called.put_nowait)
    async with asyncio.TaskGroup() as tasks:
        calling = tasks.create_task(RollCaller(own, "leader", None, time.monotonic).keep_calling(lambda: farm))
        assert ("standby" in (await called.get()).coordinators) == counts
        calling.cancel()


async def test_a_coordinator_whose_disk_hangs_could_not_lead():
    standby = RollCaller(config(), config().coordinators[0].name, None, time.monotonic, disk_hangs=lambda: True)
    assert not msgspec.msgpack.decode((await standby.route().handler(None)).body)["could_lead"]


async def test_a_standby_whose_certificate_has_expired_could_not_lead(monkeypatch):
    standby = RollCaller(config(), config().coordinators[0].name, None, time.monotonic)
    for expired in (False, True):
        monkeypatch.setattr("slicefarm.net.expiry.Expiry.has_passed", lambda _, expired=expired: expired)
        assert msgspec.msgpack.decode((await standby.route().handler(None)).body)["could_lead"] != expired


@pytest.mark.parametrize(
    ("could_lead", "steps_down"), [(["standby"], True), (["leader", "standby"], False), ([], False)]
)
async def test_a_leader_whose_certificate_has_expired_steps_down_only_for_a_sound_standby(could_lead, steps_down):
    farm, ticks = Stage().farm, asyncio.Queue()
    farm.roll_called(RollCall("leader", could_lead))
    farm.time_passed = lambda *event: ticks.put_nowait(event)
    clock = asyncio.create_task(
        Term(farm, SimpleNamespace(probably_leads=True, take_appeal=lambda: None), None, None, 0).keep_time()
    )
    await asyncio.wait_for(ticks.get(), 20)
    assert (clock.done() and isinstance(clock.exception(), IsolatedError)) == steps_down
    clock.cancel()
