"""Which two stores get a new blob, where there are racks."""

import math
from itertools import product
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from slicefarm.blobs.client import Stores
from slicefarm.model.errors import Problem, unavailable
from slicefarm.store.saving.copies import CopyWriter
from slicefarm.store.saving.drains import Drains, Marks
from tests.coordinator.stage import config


@pytest.mark.parametrize("racks", [2, 3])
async def test_copies_go_to_two_racks_whenever_two_take_them(racks):
    cluster, drains = config(stores=6, racks=racks), Drains(None)
    drains.hear(Marks(frozenset(), frozenset()), math.inf)
    members, willing = cluster.membership, set()

    async def write(store):
        if store not in willing:
            raise unavailable("Its disk is full.")

    for takes in product([False, True], repeat=6):
        willing = {name for name, does in zip(members, takes, strict=True) if does}
        writer = CopyWriter(cluster.stores[0], None, Stores(None, cluster, "tier"), drains, SimpleNamespace(busy=None))
        if members.racks(willing) > 1:
            assert members.racks(await writer.on_two(write, 1)) == 2
        elif len(willing) > 1:
            assert members.machines(await writer.on_two(write, 1)) == 2
        else:
            with pytest.raises(Problem):
                await writer.on_two(write, 1)


async def test_a_rack_that_goes_silent_during_a_write_leaves_its_copies_on_two_machines():
    cluster, drains = config(stores=5, racks=2), Drains(None)
    cluster = replace(cluster, stores=[replace(it, machine="m0") if it.name == "s2" else it for it in cluster.stores])
    drains.hear(Marks(), math.inf)
    writer = CopyWriter(cluster.stores[0], None, stores := Stores(None, cluster, "tier"), drains, SimpleNamespace())
    writer._hedger.best_first = sorted

    async def write(store):
        stores.down = {"s1", "s3"}
        if store in stores.down:
            raise unavailable("It is silent.")

    assert set(await writer.on_two(write, 1)) == {"s0", "s4"}
