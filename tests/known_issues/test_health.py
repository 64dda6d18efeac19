"""Health sees each node's way to the leader and the ledger, but not its way to the stores."""

import pytest
from msgspec.structs import replace

from slicefarm.local.ports import Ports
from tests.known_issues.expecting import open_bug, the_bug
from tests.system.scans import random_scan
from tests.system.test_retention import restart_with
from tests.waiting import eventually


def check_that_health_warns(farm):
    """Apart from what the restart raises."""

    def codes():
        return {alarm["code"] for alarm in farm.cluster()["health"]["alarms"]}

    passing = {"repairing", "store_down", "worker_down", "taking_over"}
    farm.run(random_scan())
    eventually(lambda: not codes() & passing)
    with the_bug():
        eventually(lambda: codes() - passing, patience_s=4)


@open_bug
def test_health_warns_of_a_store_that_cannot_reach_another(start_farm):
    farm = start_farm(stores=3)
    with Ports() as ports:
        closed = ports.claim_any()
        restart_with(farm, "store-0", lambda c: replace(c, stores=[*c.stores[:2], replace(c.stores[2], port=closed)]))
        check_that_health_warns(farm)


@open_bug
@pytest.mark.parametrize("node", ["store-0", "worker-0"])
def test_health_warns_of_a_node_whose_configuration_lacks_a_store(start_farm, node):
    restart_with(farm := start_farm(stores=3, workers=2), node, lambda c: replace(c, stores=c.stores[:2]))
    check_that_health_warns(farm)
