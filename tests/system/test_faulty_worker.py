"""A worker whose machine goes bad after its start."""

import sys

from tests.system.scans import random_scan
from tests.waiting import eventually

GOING_BAD = """
import pathlib, runpy
import slicefarm.worker.node
from slicefarm.engine import RunningSum
slicefarm.worker.node._TEST_ENGINE_EVERY_S = 0.2
right = RunningSum._invert
RunningSum._invert = lambda *some, **more: right(*some, **more) * (1 + pathlib.Path({mark!r}).exists())
runpy.run_module("slicefarm", run_name="__main__")
"""


def test_a_worker_that_fails_its_own_test_publishes_no_more_slices(start_farm, tmp_path, capfd):
    farm, mark = start_farm(workers=2), tmp_path / "bad"
    argv = farm.nodes["worker-0"]["argv"]
    script = GOING_BAD.format(mark=str(mark))
    farm.nodes["worker-0"]["argv"] = [sys.executable, "-c", script, *argv[argv.index("worker") :]]
    for name in ("worker-0", "worker-1"):
        farm.kill(name)
    farm.restart("worker-0")

    def accepted():
        scan = random_scan(deadline_s=3600)
        farm.ingest = eventually(lambda: farm.declare(scan).json().get("ingest"))
        return scan

    farm.send(first := accepted(), first.slots)
    farm.check(first)
    later = accepted()
    mark.touch()
    eventually(lambda: "computes wrongly" in capfd.readouterr().err)
    eventually(lambda: "wrong_result" in [alarm["code"] for alarm in farm.cluster()["health"]["alarms"]])
    farm.send(later, later.slots)
    eventually(lambda: farm.status(later)["waiting_for_workers"] or farm.status(later)["final_slices"])
    farm.restart("worker-1")
    farm.check(later)
