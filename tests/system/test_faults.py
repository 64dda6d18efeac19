"""A paused worker or a killed coordinator costs time, and nothing else."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.plans import STATED
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually


@pytest.fixture(params=[STATED, None], ids=["stated", "measured"])
def start_farm(start_farm, request):
    def start(**plan):
        declare = (farm := start_farm(capacities=request.param, **plan)).declare
        if not request.param:  # A busy machine is rightly found to be slow, until it is measured again.
            farm.declare = lambda scan: eventually(lambda: [it for it in [declare(scan)] if it.status_code != 429])[0]
        return farm

    return start


@pytest.mark.parametrize("withheld", [0, -1], ids=["with every frame saved", "before the last frame"])
def test_a_paused_worker_neither_blocks_the_scan_nor_adds_a_duplicate_on_waking(start_farm, withheld):
    # A task is 3 s of computing. None can begin without the first dark, or end without the last projection.
    farm = start_farm(workers=3, task_rows=48, gups=0.02)
    scan = random_scan(rows=144, columns=64, angles=300)
    late = scan.slots[withheld]
    farm.open(scan)
    farm.send(scan, [slot for slot in scan.slots if slot != late])
    if withheld == 0:
        farm.send(scan, [late])
    busy = eventually(lambda: [w for w in farm.workers().values() if w["leased_rows"] >= 40 and w["updates"] > 0])
    sleeper = busy[0]["name"]
    farm.signal(sleeper, signal.SIGSTOP)
    assert farm.status(scan)["final_slices"] <= scan.rows - 40

    farm.send(scan, [late])
    farm.check(scan)
    published = farm.publications(scan)
    eventually(lambda: not farm.workers().get(sleeper, {}).get("healthy"))

    farm.signal(sleeper, signal.SIGCONT)
    eventually(lambda: farm.workers().get(sleeper, {}).get("healthy"))
    for other in set(farm.workers()) - {sleeper}:
        farm.kill(other)
    farm.run(random_scan())  # The woken worker is of use again, and has by now said all that it had to say.
    assert farm.publications(scan) == published
    farm.check(scan)
    assert farm.cluster()["counters"].get("mismatched_results", 0) == 0


@pytest.mark.parametrize("coordinators", [1, 2], ids=["restarted", "replaced by a standby"])
@pytest.mark.long
def test_a_coordinator_killed_mid_scan_loses_no_task_and_little_work(start_farm, coordinators):
    farm = start_farm(workers=3, coordinators=coordinators)
    scan = random_scan(rows=2048, columns=24, angles=300)
    farm.open(scan)
    farm.send(scan, scan.slots[:200])
    # So much is done that starting even a seventh of the tasks again would pass the limit.
    eventually(lambda: farm.total("updates") > 0.4 * scan.updates)
    assert farm.status(scan)["final_slices"] == 0
    leader = farm.cluster()["leader"]

    with ThreadPoolExecutor(1) as detector:
        in_flight = detector.submit(farm.send, scan, scan.slots[200:240])
        farm.kill(leader)
        in_flight.result()
        farm.send(scan, scan.slots[240:260])
        if coordinators == 1:
            farm.restart(leader)
        farm.send(scan, scan.slots[260:])

    farm.check(scan)
    eventually(lambda: len(farm.workers()) == 3 and farm.total("leased_rows") == 0)
    assert scan.updates <= sum(farm.final("updates").values()) < 1.05 * scan.updates, farm.cluster()["counters"]


def test_a_read_that_a_standby_passed_to_a_paused_leader_is_answered_once_it_has_taken_over(start_farm):
    farm = start_farm(coordinators=2)
    farm.run(scan := random_scan())
    leader = farm.cluster()["leader"]
    farm.signal(leader, signal.SIGSTOP)
    standby = farm.endpoints[leader == "coordinator-0"]
    reply = farm.http.get(f"{standby}{scan_path(scan.name)}", timeout=30)
    farm.signal(leader, signal.SIGCONT)
    assert (reply.status_code, reply.json().get("state")) == (200, "complete")


def test_a_worker_that_is_told_to_stop_hands_back_its_rows_without_a_lease_running_out(start_farm):
    farm = start_farm(workers=2)
    farm.open(scan := random_scan(rows=32))
    holder = eventually(lambda: [name for name, worker in farm.workers().items() if worker["leased_rows"]])[0]
    farm.signal(holder, signal.SIGTERM)
    eventually(lambda: not farm.workers()[holder]["healthy"])
    farm.send(scan, scan.slots)
    farm.check(scan)
    assert farm.cluster()["counters"]["expired_leases"] == 0
