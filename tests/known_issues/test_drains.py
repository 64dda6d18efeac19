"""A draining store that should stand in for a dead one."""

from unittest.mock import Mock

from msgspec.structs import replace

from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.records import DRAINING_KEY
from slicefarm.store.copies import CopyWriter
from slicefarm.store.drains import Drains
from tests.coordinator.stage import config
from tests.known_issues.expecting import open_bug, the_bug
from tests.store.test_copies import WillingPeers
from tests.store.test_drains import ledger_with


@open_bug
async def test_a_draining_store_takes_every_frame_for_a_dead_one_on_its_machine():
    own, dead, draining = config(stores=3).stores
    cluster, refused = replace(config(), stores=[own, dead, replace(draining, machine=dead.machine)]), 0
    peers = WillingPeers(None, cluster, "tier")
    writer = CopyWriter(own, None, peers, Drains(ledger_with(DRAINING_KEY, draining.name).transact), Mock())

    async def write(store):
        if store == dead.name:
            raise unavailable("It is dead.")

    for _ in range(20):
        peers.down = {dead.name, draining.name}  # As in the leader's orders.
        try:
            await writer.on_two(write, 1)
        except Problem:
            refused += 1
    with the_bug():
        assert not refused
