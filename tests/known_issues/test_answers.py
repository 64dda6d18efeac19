"""What a small cluster says is untrue, or stays true for too long."""

import sys
import time

import numpy as np

from slicefarm.model.errors import Problem
from tests.known_issues.expecting import open_bug, the_bug
from tests.ledger.rig import everything, running_rig, write_records
from tests.ledger.test_rollback import restart
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_loss import copies_of, flip, settled
from tests.waiting import eventually
from tests.web.test_list import HUGE

FAULTY_WORKER = """
import runpy
from slicefarm.engine import RunningSum
right = RunningSum._invert
def faulty(*arguments, **options):
    image = right(*arguments, **options)
    return 2 * image if len(image) == 24 else image  # The worker's test of its own engine passes.
RunningSum._invert = faulty
runpy.run_module("slicefarm", run_name="__main__")
"""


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


@open_bug
async def test_a_ledger_that_has_lost_a_write_serves_nobody(tmp_path):
    with running_rig(tmp_path, 1) as rig:
        await rig.serving()
        async with rig.caller("reader") as reader:
            await write_records(reader, "early", 1)
        async with rig.caller("writer") as writer:
            await write_records(writer, "earlier", 1)
            rig.copy_disks(*rig.members)
            written = await write_records(writer, "late", 1)
        await restart(rig, rig.put_copies_back)
        async with rig.caller("reader") as reader:
            try:
                served = await everything(reader)
            except Problem as problem:
                assert problem.code == "ledger_rolled_back"
                return
    with the_bug():
        assert written.items() <= served.items()


@open_bug
def test_a_faulty_workers_slice_is_not_published(start_farm):
    farm = start_farm(workers=1)
    farm.kill("worker-0")
    argv = farm.nodes["worker-0"]["argv"]
    farm.nodes["worker-0"]["argv"] = [sys.executable, "-c", FAULTY_WORKER, *argv[argv.index("worker") :]]
    farm.restart("worker-0")
    scan = random_scan(deadline_s=3600)
    eventually(lambda: farm.declare(scan).ok)
    farm.ingest = farm.declare(scan).json()["ingest"]
    farm.send(scan, scan.slots)
    eventually(lambda: farm.status(scan)["state"] in ("complete", "failed"))
    reply = farm.ask("GET", f"{scan_path(scan.name)}/slices/0")
    with the_bug():
        assert not reply.ok or np.array_equal(farm.slice(scan.name, 0), scan.reference[0])


@open_bug
def test_a_drain_ends_although_a_frame_has_no_sound_copy(start_farm):
    settled(farm := start_farm(), scan := random_scan())
    for copy in (copies := copies_of(farm, scan, "projections.1.")):
        flip(copy)
    store = next(name for name in farm.nodes if name in copies[0].folder.parts)
    assert farm.ask("PUT", f"/v1/cluster/draining/{store}").ok
    eventually(lambda: farm.status(scan)["lost"])

    def is_drained():
        return next(each for each in farm.cluster()["stores"] if each["name"] == store)["scans_to_move"] == 0

    with the_bug():
        eventually(is_drained, patience_s=10)


@open_bug
def test_a_scan_that_could_never_fit_raises_no_alarm_on_an_idle_cluster(start_farm):
    farm, scan = start_farm(), random_scan()
    scan.settings |= HUGE
    assert farm.declare(scan).status_code == 429
    time.sleep(2)
    found = alarms(farm)
    with the_bug():
        assert "overloaded" not in found


@open_bug
def test_an_invalid_request_does_not_end_the_warning_of_overload(start_farm):
    name, _ = refused_for_lack_of_workers(farm := start_farm(workers=1))
    eventually(lambda: "overloaded" in alarms(farm))
    assert farm.ask("PUT", scan_path(name), json={}).status_code == 422
    time.sleep(2)
    found = alarms(farm)
    with the_bug():
        assert "overloaded" in found


@open_bug
def test_another_groups_invalid_requests_do_not_hide_a_refusal_for_overload(start_farm):
    name, _ = refused_for_lack_of_workers(farm := start_farm(workers=1))
    for number in range(22):
        assert farm.ask("PUT", scan_path(f"other/{number}"), json={}).status_code == 422
    listed = farm.get("/v1/scans").json()
    with the_bug():
        assert listed["more"] or name in [refusal["name"] for refusal in listed["refusals"]]


@open_bug
def test_a_conflict_leaves_the_list_once_the_right_request_has_passed(farm):
    farm.run(scan := random_scan())
    assert farm.ask("PUT", scan_path(scan.name), json=scan.settings | {"center": 7}).status_code == 409
    assert farm.declare(scan).status_code == 200
    refusals = farm.get(f"/v1/scans?match={scan.name}").json()["refusals"]
    with the_bug():
        assert refusals == []
