"""A seed gives the same history wherever and however it is run."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[3]
pytestmark = pytest.mark.timeout(1800)


def simulate(*arguments, cores=None, root=ROOT, **environment):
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
        cwd=root,
        capture_output=True,
        text=True,
    )


def test_a_seed_repeats_after_other_seeds_on_fewer_cores_and_in_another_checkout(tmp_path):
    together = simulate("--seeds", "0:4", "--jobs", "2", PYTHONHASHSEED="1").stdout.splitlines()
    assert [re.fullmatch(r"seed (\d) \w+ [0-9a-f]{16}", line)[1] for line in together] == list("0123")
    assert len({line.split()[-1] for line in together}) == 4
    for package in (ROOT / "benchmarks", ROOT / "checker", ROOT / "src/slicefarm"):
        shutil.copytree(package, tmp_path / package.name, ignore=shutil.ignore_patterns("__pycache__"))
    for path in tmp_path.rglob("*"):
        os.utime(path)  # A copy keeps its source's time, whatever that is.
    otherwise = {"root": tmp_path, "PYTHONHASHSEED": "2", "PYTHONMALLOC": "malloc"}
    alone = simulate("--seeds", "2:4", "--log", cores=min(os.sched_getaffinity(0)), **otherwise)
    assert alone.stdout.splitlines() == together[2:]
    assert all(path.stat().st_mtime for path in tmp_path.rglob("*")), "The simulated disks have touched the checkout."


def test_a_failure_prints_its_seed_and_its_story():
    ran = simulate("--seeds", "5:6", "--scenario", "tests.checker.sim.test_kernel:go_wrong")
    assert ran.returncode == 1 and ran.stdout.startswith("seed 5 FAILED ")
    assert "client: It failed." in ran.stderr and "KeyError" in ran.stderr


@pytest.mark.parametrize("seeds", ["7", "3:3", "a:b"])
def test_other_forms_of_seeds_are_refused(seeds):
    assert (ran := simulate("--seeds", seeds)).returncode == 2 and "--seeds" in ran.stderr
