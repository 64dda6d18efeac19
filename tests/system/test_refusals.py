"""The list of refusals, and the warning of overload that points to it."""

import time

from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually

HUGE = {"rows": 8192, "columns": 8192, "center": 4096, "deadline_s": 1}
BEYOND_ANY_DISK = HUGE | {"dtype": "float32", "angles_deg": [0.006 * k for k in range(30_000)]}


def alarms(farm):
    return [alarm["code"] for alarm in farm.cluster()["health"]["alarms"]]


def refused_for_lack_of_workers(farm):
    """The name of the first scan that is refused once the only worker is dead, and the answer."""
    farm.kill("worker-0")
    eventually(lambda: "no_workers" in alarms(farm))
    while (reply := farm.declare(scan := random_scan())).ok:  # A worker that has just gone is still counted on.
        time.sleep(0.5)
    assert (reply.status_code, reply.json()["waiting_may_help"]) == (429, True)
    return scan.name, reply.json()


def test_a_scan_that_could_never_fit_raises_no_alarm_on_an_idle_cluster(start_farm):
    farm, scan = start_farm(), random_scan()
    scan.settings |= BEYOND_ANY_DISK
    assert farm.declare(scan).json()["waiting_may_help"] is False
    assert "overloaded" not in alarms(farm)


def test_an_invalid_request_does_not_end_the_warning_of_overload(start_farm):
    name, _ = refused_for_lack_of_workers(farm := start_farm(workers=1))
    eventually(lambda: "overloaded" in alarms(farm))
    assert farm.ask("PUT", scan_path(name), json={}).status_code == 422
    assert "overloaded" in alarms(farm)


def test_another_groups_invalid_requests_do_not_hide_a_refusal_for_overload(start_farm):
    name, _ = refused_for_lack_of_workers(farm := start_farm(workers=1))
    for number in range(22):
        assert farm.ask("PUT", scan_path(f"other/{number}"), json={}).status_code == 422
    listed = farm.get("/v1/scans").json()
    assert [refusal["name"] for refusal in listed["refusals"]] == [*(f"other/{n}" for n in range(21, 2, -1)), name]
    assert listed["more_refusals"] == 3


def test_a_conflict_leaves_the_list_once_the_right_request_has_passed(farm):
    farm.run(scan := random_scan())
    assert farm.ask("PUT", scan_path(scan.name), json=scan.settings | {"center": 7}).status_code == 409
    assert farm.declare(scan).status_code == 200
    refusals = farm.get(f"/v1/scans?match={scan.name}").json()["refusals"]
    assert refusals == []
