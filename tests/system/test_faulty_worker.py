"""A worker whose machine goes bad after its start."""

import sys

import numpy as np

from tests.system.scans import random_scan
from tests.system.test_reruns import as_if_sent, rerun
from tests.waiting import eventually

GOING_BAD = """
import pathlib, runpy
import slicefarm.worker.own_test
from slicefarm.engine import RunningSum
slicefarm.worker.own_test._EVERY_S = 0.2
right = RunningSum._invert
RunningSum._invert = lambda *some, **more: right(*some, **more) * (1 + pathlib.Path({mark!r}).exists())
runpy.run_module("slicefarm", run_name="__main__")
"""
BREAKING = """
import pathlib, runpy
import slicefarm.worker.own_test
from slicefarm.engine import RunningSum
slicefarm.worker.own_test._AGAIN_AFTER_S = 0.2
sound = RunningSum.add
RunningSum.add = lambda *some: 1 / 0 if pathlib.Path({mark!r}).exists() else sound(*some)
runpy.run_module("slicefarm", run_name="__main__")
"""
SPARING_ITS_TEST = """
import runpy
from slicefarm.engine import RunningSum
right = RunningSum._invert
def faulty(*arguments, **options):
    image = right(*arguments, **options)
    return 2 * image if len(image) == 24 else image
RunningSum._invert = faulty
runpy.run_module("slicefarm", run_name="__main__")
"""


def restart_as(farm, script):
    argv = farm.nodes["worker-0"]["argv"]
    farm.kill("worker-0")
    farm.nodes["worker-0"]["argv"] = [sys.executable, "-c", script, *argv[argv.index("worker") :]]
    farm.restart("worker-0")


def accepted_scan(farm):
    scan = random_scan(deadline_s=3600)
    farm.ingest = eventually(lambda: farm.declare(scan).json().get("ingest"))
    return scan


def test_a_worker_that_cannot_compute_stays_up_blames_no_scan_and_comes_back_when_it_can(start_farm, tmp_path):
    farm, mark = start_farm(workers=1), tmp_path / "broken"
    restart_as(farm, BREAKING.format(mark=str(mark)))
    farm.send(first := accepted_scan(farm), first.slots)
    farm.check(first)
    later = accepted_scan(farm)
    mark.touch()
    farm.send(later, later.slots)
    eventually(lambda: "wrong_result" in [alarm["code"] for alarm in farm.cluster()["health"]["alarms"]])
    eventually(lambda: farm.status(later)["saved_frames"] == len(later.slots))  # A status trails its frames.
    assert (farm.status(later)["state"], farm.status(later)["final_slices"]) == ("reconstructing", 0)
    mark.unlink()
    farm.check(later)


def test_a_worker_that_cannot_compute_at_its_start_joins_once_it_can(start_farm, tmp_path, capfd):
    farm, mark = start_farm(workers=1), tmp_path / "broken"
    mark.touch()
    restart_as(farm, BREAKING.format(mark=str(mark)))
    eventually(lambda: "cannot compute made-up frames" in capfd.readouterr().err)
    mark.unlink()
    farm.send(scan := accepted_scan(farm), scan.slots)
    farm.check(scan)


def test_a_lone_workers_wrong_slices_leave_the_frames_for_a_right_rerun(start_farm):
    """Nothing can show that they are wrong. See journal/limits-of-the-inputs.md."""
    farm = start_farm(workers=1)
    restart_as(farm, SPARING_ITS_TEST)
    farm.send(scan := accepted_scan(farm), scan.slots)
    eventually(lambda: farm.status(scan)["state"] == "complete")
    assert not np.array_equal(farm.slice(scan.name, 0), scan.reference[0])
    restart_as(farm, "import runpy; runpy.run_module('slicefarm', run_name='__main__')")
    eventually(lambda: rerun(farm, scan).ok)
    farm.check(as_if_sent(scan))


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
