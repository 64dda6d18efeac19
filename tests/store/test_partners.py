"""A store that reaches no other refuses writes, and takes them again by itself. One among slow stores does not."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from slicefarm.blobs.client import Stores
from slicefarm.model.errors import Problem
from slicefarm.store.saving.copies import CopyWriter
from tests.coordinator.stage import config
from tests.store.test_copies import no_drains


class Network(Stores):
    def __init__(self, cluster):
        super().__init__(None, cluster, "tier")
        self.cut, self.deaf_to, self.write_s, self.trials = set(), set(), 0.01, 0
        self.writer = CopyWriter(cluster.stores[0], None, self, no_drains(), SimpleNamespace())

    async def put_noise(self, store, _):
        self.trials += 1
        await asyncio.sleep(3600 if store in self.cut else 0.01)

    async def get_noise(self, store, _):
        await asyncio.sleep(3600 if store in self.deaf_to else 0.01)

    async def save(self):
        async def write(store):
            await asyncio.sleep(3600 if store in self.cut | self.deaf_to else self.write_s)

        return set(await self.writer.on_two(write, 1000))

    async def refused_after_s(self):
        began_s = time.monotonic()
        with pytest.raises(Problem, match="s0 cannot reach another store") as refusal:
            await self.save()
        assert refusal.value.status == 503
        return time.monotonic() - began_s


@pytest.fixture
async def network():
    network = Network(config())
    checking = asyncio.create_task(network.writer.partners.keep_checking())
    yield network
    checking.cancel()
    await asyncio.wait([checking])


@pytest.mark.parametrize("fault", ["cut", "deaf_to"])
async def test_a_store_that_is_cut_off_refuses_waiting_writes_soon_and_new_ones_at_once_until_it_is_not(network, fault):
    (lacking := getattr(network, fault)).update({"s1", "s2"})
    assert await network.refused_after_s() < 2.2
    await asyncio.sleep(2)
    assert await network.refused_after_s() < 0.1
    assert "cannot reach s1, s2" in network.writer.partners.trouble
    lacking.remove("s2")
    await asyncio.sleep(2.2)
    assert not network.writer.partners.trouble and await network.save() == {"s0", "s2"}


async def test_the_last_store_that_runs_may_be_the_one_that_is_out_of_reach(network):
    network.cut, network.down = {"s1", "s2"}, {"s2"}
    await network.refused_after_s()
    assert network.writer.partners.unreached == {"s1"}


async def test_stores_whose_disks_are_slow_are_waited_for(network):
    network.write_s = 3
    assert len(await network.save()) == 2 and not network.writer.partners.trouble


async def test_a_store_is_not_cut_off_because_the_others_are_paused(network):
    network.cut = {"s1", "s2"}
    asyncio.get_running_loop().call_later(1.4, network.down.update, network.cut)
    saving = asyncio.create_task(network.save())
    await asyncio.sleep(4)
    assert not (saving.done() or network.writer.partners.trouble)
    saving.cancel()


async def test_neither_an_idle_store_nor_a_busy_one_makes_trials(network):
    await asyncio.sleep(1)
    await network.save()
    for _ in range(150):
        await network.save()
    assert network.trials <= 2
