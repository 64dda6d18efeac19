import dataclasses

import pytest

from checker.lab.task_errors import STEPS, TaskErrors
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually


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
