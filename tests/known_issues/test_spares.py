"""Which nodes health says that it can spare."""

import asyncio

import pytest

from checker.sim.network import Fault, network
from tests.known_issues.expecting import open_bug
from tests.known_issues.running import BugShows
from tests.simulated import simulated
from tests.system.test_sick_leaders import spares
from tests.system.test_sick_nodes import settled


@simulated()
async def lose_packets_between_two_members():
    cluster, _ = await settled()
    for source, target in ("ledger-1", "ledger-2"), ("ledger-2", "ledger-1"):
        network.add(Fault(sources=[source], targets=[target], loss=0.25))
    await asyncio.sleep(20)
    async with cluster.client() as client:
        if (await spares(client))["ledger"]:
            raise BugShows


@open_bug
def test_a_member_is_no_spare_while_the_path_between_the_other_two_loses_packets(request):
    try:
        lose_packets_between_two_members(request)
    except pytest.fail.Exception as failure:
        if not (str(failure).rstrip().endswith("BugShows")):
            raise
        raise BugShows from failure
