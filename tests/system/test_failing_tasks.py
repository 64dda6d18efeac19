import dataclasses
import os

import pytest

from checker.lab.task_errors import STEPS, TaskErrors
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually

DEADLY = """
import ctypes, os
from slicefarm.engine.sweeps import Sums

add = Sums.add
Sums.add = lambda self, kind, frames: {death} if frames.shape[2] == 26 else add(self, kind, frames)
"""


@pytest.mark.uncached
def test_an_error_in_any_step_fails_only_its_scan_which_can_then_be_rerun(start_farm, tmp_path):
    farm, errors = start_farm(workers=3), TaskErrors(tmp_path / "errors")
    workers = [name for name, node in farm.nodes.items() if node["role"] == "worker"]
    with pytest.MonkeyPatch.context() as patch:
        for key, value in errors.environment.items():
            patch.setenv(key, value)
        for name in workers:
            farm.kill(name)
            farm.restart(name)
    eventually(lambda: sum(worker["healthy"] for worker in farm.cluster()["workers"]) == 3)
    for step in STEPS:
        errors.begin(step, columns=26)
        bad = random_scan(columns=26)
        declared = dataclasses.replace(bad, settings=bad.settings | {"center": None}) if step == "search" else bad
        farm.open(declared)
        farm.send(bad, bad.slots)
        farm.wait(bad, "failed")
        assert f"ArithmeticError: The checker broke the step {step}" in farm.status(bad)["warnings"][0]
        farm.run(random_scan())
        errors.end()
        again = dataclasses.replace(bad, name=f"tests/again-{step}")
        reply = farm.ask("PUT", f"{scan_path(bad.name)}/reruns/again-{step}", json={"center": bad.settings["center"]})
        assert reply.status_code == 201, reply.text
        farm.check(again)
    assert [process.poll() for process in farm._restarted] == [None] * 3


@pytest.mark.parametrize("death", ["ctypes.string_at(0)", "os.kill(os.getpid(), 9)"])
def test_a_scan_that_crashes_its_workers_fails_but_one_whose_workers_are_killed_does_not(start_farm, tmp_path, death):
    (tmp_path / "sitecustomize.py").write_text(DEADLY.format(death=death))
    farm, deaths = start_farm(workers=3), 0
    workers = [name for name, node in farm.nodes.items() if node["role"] == "worker"]
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        patch.setenv("OPENBLAS_NUM_THREADS", "1")
        running = {}
        for name in workers:
            farm.kill(name)
            farm.restart(name)
            running[name] = farm._restarted[-1]
        eventually(lambda: sum(worker["healthy"] for worker in farm.cluster()["workers"]) == 3)
        farm.open(bad := random_scan(columns=26))
        farm.send(bad, bad.slots)

        def is_over():
            nonlocal deaths
            for name in [name for name in workers if running[name].poll() is not None]:
                farm.restart(name)
                running[name], deaths = farm._restarted[-1], deaths + 1
            return farm.status(bad)["state"] == "failed" or deaths > (9 if death.endswith("9)") else 30)

        eventually(is_over, 240)
    if death.startswith("ctypes"):
        assert "crashed (Segmentation fault)" in farm.status(bad)["warnings"][0]
        eventually(lambda: is_over() and sum(worker["healthy"] for worker in farm.cluster()["workers"]) == 3)
        farm.run(random_scan())
    else:
        assert (farm.status(bad)["state"], farm.cluster()["counters"].get("failed_tasks", 0)) == ("reconstructing", 0)


FORGETFUL = """
from slicefarm.net.leader import LeaderClient

call, lost = LeaderClient.call, []


async def lose_the_first_results(self, path, *arguments):
    if path == "/results" and not lost:
        lost.append(arguments)
        return []
    return await call(self, path, *arguments)


LeaderClient.call = lose_the_first_results
"""


def test_results_that_a_leader_answered_but_did_not_keep_are_told_again(start_farm, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(FORGETFUL)
    farm = start_farm(workers=1)
    (name,) = farm.workers()
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        patch.setenv("OPENBLAS_NUM_THREADS", "1")
        farm.kill(name)
        eventually(lambda: not farm.workers()[name]["healthy"])
        farm.restart(name)
    eventually(lambda: farm.workers()[name]["healthy"])
    farm.run(random_scan())
