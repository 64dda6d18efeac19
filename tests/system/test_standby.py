"""A standby's answers are the leader's."""

import contextlib
import signal

import requests

from checker.sim.network import network
from tests.simulated import simulated
from tests.system.commands import slicefarm, succeeds
from tests.system.farm import problem_code, scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually


@simulated()
def test_a_standby_answers_as_the_leader_does_over_one_connection_that_outlives_impatient_clients(start_farm):
    farm, done, live = start_farm(coordinators=2), random_scan("a/dö ne%"), random_scan("b/live", fps=0.01)
    index = int(farm.cluster()["leader"][-1])
    leader, standby = farm.endpoints[index], farm.endpoints[1 - index]
    farm.endpoints = [standby]
    farm.run(done)
    farm.open(live)

    def to_the_leader():
        connections = network.connections(f"coordinator-{1 - index}")
        return [each for each in connections if leader.endswith(f":{each.port}") and not each.ends[0].is_closed]

    eventually(lambda: len(to_the_leader()) >= 2)  # The other is for `Trials`, and stays open too.
    before = to_the_leader()
    for _ in range(10):
        with contextlib.suppress(requests.Timeout):
            farm.http.get(f"{standby}{scan_path(live.name)}?wait=100", timeout=0.05)
    as_a = {"Authorization": f"Bearer {farm.ask('PUT', '/v1/tokens/a/t').json()['token']}"}
    assert [scan["name"] for scan in farm.ask("GET", "/v1/scans", headers=as_a).json()["scans"]] == [done.name]
    assert problem_code(farm.ask("GET", scan_path(live.name), headers=as_a), 403) == "forbidden"
    assert problem_code(farm.ask("GET", scan_path("a/none")), 404) == "unknown_scan"
    assert farm.ask("HEAD", scan_path(done.name)).status_code == 200
    huge = live.settings | {"rows": 8192, "columns": 8192, "fps": 1e6, "deadline_s": 1}
    refusal = farm.ask("PUT", scan_path("a/huge"), json=huge)
    assert problem_code(refusal, 429) == "overloaded" and refusal.json()["resource"] and refusal.headers["Retry-After"]
    assert to_the_leader() == before and len(before) == 2


def test_ready_waits_for_a_standby_that_hangs(start_farm):
    farm = start_farm(coordinators=2, workers=1, worker_cores=1, stores=2)
    ready = "ready", "--config", farm.file.with_name("config.toml")
    succeeds(*ready)
    farm.signal(standby := f"coordinator-{1 - int(farm.cluster()['leader'][-1])}", signal.SIGSTOP)
    result = slicefarm(*ready, "--patience-s", 0)
    farm.signal(standby, signal.SIGCONT)
    assert result.returncode == 1 and "still waits" in result.stderr
    succeeds(*ready)
