"""A seed gives the same history wherever and however it is run."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.timeout(1800)


def simulate(*arguments, cores=None, **environment):
    return subprocess.run(
        [
            *(["taskset", "-c", str(cores)] if cores is not None else []),
            sys.executable,
            "-m",
            "checker",
            "simulate",
            *arguments,
        ],
        env=os.environ | environment,
        cwd=Path(__file__).parents[3],
        capture_output=True,
        text=True,
    )


def test_a_seed_repeats_after_other_seeds_and_on_any_number_of_cores():
    together = simulate("--seeds", "0:4", "--jobs", "2", PYTHONHASHSEED="1").stdout.splitlines()
    assert [re.fullmatch(r"seed (\d) \w+ [0-9a-f]{16}", line)[1] for line in together] == list("0123")
    assert len({line.split()[-1] for line in together}) == 4
    otherwise = {"PYTHONHASHSEED": "2", "PYTHONMALLOC": "malloc"}
    alone = simulate("--seeds", "2:4", "--log", cores=min(os.sched_getaffinity(0)), **otherwise)
    assert alone.stdout.splitlines() == together[2:]


def test_a_failure_prints_its_seed_and_its_story():
    ran = simulate("--seeds", "5:6", "--scenario", "tests.checker.sim.test_kernel:go_wrong")
    assert ran.returncode == 1 and ran.stdout.startswith("seed 5 FAILED ")
    assert "client: It failed." in ran.stderr and "KeyError" in ran.stderr


@pytest.mark.parametrize("seeds", ["7", "3:3", "a:b"])
def test_other_forms_of_seeds_are_refused(seeds):
    assert (ran := simulate("--seeds", seeds)).returncode == 2 and "--seeds" in ran.stderr
