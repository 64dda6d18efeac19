"""The stand-in for etcd keeps the promises of the real back ends."""

import asyncio
import contextlib
import inspect
import uuid
from pathlib import Path

import pytest

from checker.sim.cluster import Cluster
from checker.sim.kernel import kernel
from checker.sim.network import Fault, network
from slicefarm.model.errors import Problem
from tests.ledger import test_contract
from tests.ledger.rig import Rig, eventually, nothing_lost_under_load
from tests.simulated import simulated

MEMBERS = "ledger-0", "ledger-1", "ledger-2"


class SimulatedRig(Rig):
    def __init__(self):
        self.cluster = Cluster()
        self.folder, self.config, self.members = Path(), self.cluster.config, (0, 1, 2)
        self.cluster.start(*MEMBERS)

    @contextlib.asynccontextmanager
    async def caller(self, name="caller", through=None):
        """The real rig's relays work only among members on one host."""
        async with super().caller(name) as ledger:
            if through is not None:
                ledger.follow([self.config.ledgers[through].url] * len(MEMBERS))
            yield ledger


def cases_of(test):
    marks = getattr(test, "pytestmark", [])
    return [{mark.args[0]: value} for mark in marks for value in mark.args[1]] or [{}]


@simulated(seeds=range(2))
async def test_it_passes_the_contract():
    tests = [test for name, test in vars(test_contract).items() if name.startswith("test_")]
    await (rig := SimulatedRig()).serving()
    assert len(tests) > 10
    for test in tests:
        for case in cases_of(test):
            kernel.note(test.__name__)
            async with rig.caller(uuid.uuid4().hex) as ledger:
                await eventually(lambda ledger=ledger: ledger.transact(delete_prefixes=[""]))
                given = {"rig": rig, "ledger": ledger, "monkeypatch": pytest.MonkeyPatch(), **case}
                await test(**{name: given[name] for name in inspect.signature(test).parameters})


@simulated(seeds=range(3))
async def test_it_serves_only_with_a_majority_and_loses_nothing():
    await (rig := SimulatedRig()).serving()
    async with nothing_lost_under_load(rig), rig.caller("lone", through=0) as lone:
        await eventually(lone.transact)
        network.add(Fault(sources={"ledger-0"}, port=rig.config.ledgers[0].peer_port, is_cut=True))
        with pytest.raises(Problem):
            await lone.transact()
        async with rig.caller("other") as other:
            await eventually(other.transact)
            rig.cluster.kill("ledger-1")
            with pytest.raises(Problem):
                await other.transact()
            network.heal()
            await eventually(other.transact)
            before, _ = other.last_call
            rig.cluster.kill("ledger-2")
            await asyncio.sleep(1)
            rig.cluster.start(*MEMBERS)
            await eventually(other.transact)
            assert other.last_call[0] != before, "A new generation has begun."
