"""Runs the whole suite: `python -m tests.stages`. The exit status is 1 if any stage failed.

The fault runs and the `timed` tests hold clusters to promises in seconds, so they come first and have cores to
themselves. A small machine then runs all the others. A large one runs those meanwhile on half of its cores. Further
processes of that stage wait for the other half, and then take tests from the first ones' queues.

This module is also the plugin that holds those processes back, and that starts the `long` tests first.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

FAULT_RUNS = "tests/checker/test_fault_runs.py"
_PYTEST, _NO_TESTS = [sys.executable, "-m", "pytest"], pytest.ExitCode.NO_TESTS_COLLECTED
_OTHERS = ["-p", "tests.stages", "--dist", "worksteal", "-m", "not timed", "--ignore", FAULT_RUNS]


def run_timed_stages(cores):
    """A fault run has 15 processes. The scripts of open bugs mostly wait, and get about four cores each."""
    fault_runs = subprocess.call([*_PYTEST, "-n", str(3 if cores >= 16 else 1), FAULT_RUNS])
    timed = ["-n", str(max(1, min(8, cores // 4))), "--dist", "worksteal", "-m", "timed", "tests/known_issues"]
    return subprocess.call([*_PYTEST, *timed]) in (0, _NO_TESTS) and not fault_runs


def in_turn(cores):
    """Each process runs clusters of several, so more than these only get in each other's way."""
    are_kept = run_timed_stages(cores)
    return not subprocess.call([*_PYTEST, *_OTHERS, "-n", str(12 if cores >= 24 else min(8, cores))]) and are_kept


def side_by_side(cores, log):
    """The other tests' output is printed last, so that their summary ends it."""
    half = len(cores) // 2
    print(f"The other tests run meanwhile, and write to {log}.", flush=True)
    with tempfile.TemporaryDirectory() as folder, log.open("w") as output:
        is_free, (early, late) = Path(folder, "free"), (",".join(map(str, it)) for it in (cores[half:], cores[:half]))
        flags = ["-n", str(2 * min(12, half)), "--late-cores", late, "--late-after", is_free]
        with subprocess.Popen(
            ["taskset", "-c", early, *_PYTEST, *_OTHERS, *flags], stdout=output, stderr=output
        ) as others:
            try:
                are_kept = run_timed_stages(len(cores))
            finally:
                is_free.touch()
    print(log.read_text(errors="replace"), end="")
    return are_kept and not others.returncode


def pytest_addoption(parser):
    parser.addoption("--late-cores", help="where every second process of xdist runs its tests")
    parser.addoption("--late-after", help="a file for which those processes wait")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Each process begins with an equal run of the tests, and loses only that run's end to others."""
    long = [item for item in items if item.get_closest_marker("long")]
    items[:] = [item for item in items if not item.get_closest_marker("long")]
    runs, total = getattr(config, "workerinput", {}).get("workercount", 1), len(items) + len(long)
    ordered, taken = [], 0
    for run in range(runs):
        size, first = (total - len(ordered)) // (runs - run), long[run::runs]
        ordered += first + items[taken : (taken := taken + max(0, size - len(first)))]
    items[:] = ordered + items[taken:]


def pytest_configure(config):
    if hasattr(config, "workerinput"):
        os.setsid()  # Linux shares cores by session. All these processes together would get as much as one node.


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item):
    """Before the test's timeout begins."""
    after, name = item.config.getoption("late_after"), os.getenv("PYTEST_XDIST_WORKER", "gw0")
    if after and int(name.removeprefix("gw")) % 2:
        while not Path(after).exists():
            time.sleep(0.5)
        os.sched_setaffinity(0, map(int, item.config.getoption("late_cores").split(",")))
    return (yield)


if __name__ == "__main__":
    if len(cores := sorted(os.sched_getaffinity(0))) < 32:
        sys.exit(not in_turn(len(cores)))
    Path("build").mkdir(exist_ok=True)
    sys.exit(not side_by_side(cores, Path("build/tests.log")))
