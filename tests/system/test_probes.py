"""The leader measures the disks and the link by itself."""

import re

from tests.system.farm import problem_code
from tests.system.scans import random_scan
from tests.waiting import eventually


def test_a_cluster_that_is_ready_has_been_measured(start_farm):
    resources = start_farm(workers=2, worker_cores=2, capacities=None).cluster()["resources"]
    del resources["ledger"]  # No probe measures it, but only a rush of records.
    assert [name for name, resource in resources.items() if not resource["measured"]] in ([], ["stores"])


def test_the_stores_cores_are_probed(start_farm):
    log = start_farm(capacities=None).file.parent / "logs/coordinator-0.log"
    eventually(lambda: "cores_measured" in log.read_text())
    assert 0 < float(re.findall(r"thread gets ([\d.]+) of a core", log.read_text())[0]) <= 1


def test_a_link_that_nobody_stated_is_found_to_be_slow(start_farm):
    farm = start_farm(link_mb_s=2, capacities=None)
    config = farm.file.parent / "config.toml"
    config.write_text(re.sub(r"(?m)^link_mb_s.*\n", "", config.read_text()))
    farm.kill("coordinator-0")
    farm.restart("coordinator-0")
    eventually(lambda: farm.cluster()["resources"]["link"]["measured"])
    assert 0.5 < farm.cluster()["link_mb_s"] < 3

    scan = random_scan()
    scan.settings |= {"rows": 512, "columns": 1024}
    reply = farm.declare(scan)
    assert (problem_code(reply, 429), reply.json()["resource"]) == ("overloaded", "link")
    farm.run(random_scan())
