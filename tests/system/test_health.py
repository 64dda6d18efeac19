"""Health sees each node's way to the stores and the standbys."""

import pytest
from msgspec.structs import replace

from slicefarm.local.ports import Ports
from tests.system.scans import random_scan
from tests.system.test_retention import restart_with
from tests.waiting import eventually, passes_eventually


def check_that_health_warns(farm, node, role, peer="store-2"):
    """Once what the restart raises has passed."""
    farm.run(random_scan())

    def warning_health():
        health = farm.cluster()["health"]
        assert [alarm["code"] for alarm in health["alarms"]] == ["out_of_reach"]
        assert f"{peer} by {node}." in health["summary"]
        return health

    assert [each["can_lose"] for each in passes_eventually(warning_health)["roles"] if each["role"] == role] == [0]


def test_health_warns_of_a_store_that_cannot_reach_another(start_farm):
    farm = start_farm(stores=3)
    with Ports() as ports:
        closed = ports.claim_any()
        restart_with(farm, "store-0", lambda c: replace(c, stores=[*c.stores[:2], replace(c.stores[2], port=closed)]))
        check_that_health_warns(farm, "store-0", "store")


@pytest.mark.parametrize("role", ["store", "worker"])
def test_health_warns_of_a_node_whose_configuration_lacks_a_store(start_farm, role):
    restart_with(farm := start_farm(stores=3, workers=2), f"{role}-0", lambda c: replace(c, stores=c.stores[:2]))
    check_that_health_warns(farm, f"{role}-0", role)


def test_a_standby_that_a_worker_cannot_reach_is_no_spare(start_farm):
    farm = start_farm(coordinators=2, workers=1)
    eventually(lambda: farm.cluster()["health"]["roles"][0]["can_lose"])
    standby = ({"coordinator-0", "coordinator-1"} - {farm.cluster()["leader"]}).pop()
    with Ports() as ports:

        def cut(config):
            nodes = [replace(it, port=ports.claim_any()) if it.name == standby else it for it in config.coordinators]
            return replace(config, coordinators=nodes)

        restart_with(farm, "worker-0", cut)
        check_that_health_warns(farm, "worker-0", "coordinator", standby)
        assert farm.ask("DELETE", f"/v1/cluster/members/{farm.cluster()['leader']}").status_code == 409


def test_a_restart_does_not_make_a_spare_of_a_store_that_a_worker_cannot_reach(start_farm):
    farm = start_farm(stores=3, workers=1)

    def looks():
        cluster = farm.cluster()
        is_up, health = cluster["stores"][2]["healthy"], cluster["health"]
        has_worker = any(worker["healthy"] for worker in cluster["workers"])
        return is_up and has_worker, "store-2" in health["unproven"], "store-2 by worker-0" in str(health["alarms"])

    def is_warned_of_again():
        are_up, is_unproven, is_warned_of = looks()
        assert is_unproven or not are_up
        return is_warned_of

    with Ports() as ports:
        closed = ports.claim_any()
        restart_with(farm, "worker-0", lambda c: replace(c, stores=[*c.stores[:2], replace(c.stores[2], port=closed)]))
        eventually(lambda: all(looks()))
        farm.kill("store-2")
        eventually(lambda: not farm.cluster()["stores"][2]["healthy"])
        farm.restart("store-2")
        eventually(is_warned_of_again)
