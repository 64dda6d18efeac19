"""Bugs that take many minutes or a whole machine to show. They run only with SLICEFARM_LONG=1."""

import functools
import json
import os
import re
import subprocess
import sys

import pytest

from benchmarks.shift.__main__ import Shift, measure
from tests.known_issues.expecting import by_chance, the_bug
from tests.known_issues.running import HERE, has

pytestmark = [
    pytest.mark.skipif(not os.environ.get("SLICEFARM_LONG"), reason="A long run. Set SLICEFARM_LONG=1 for it"),
    pytest.mark.timed,
    pytest.mark.timeout(3 * 3600),
]


def need_cgroups():
    if not (has("root") and os.path.isdir("/sys/fs/cgroup/cpu")):  # noqa: PTH112
        pytest.skip("It needs root and cgroup v1")


def broken_promises(out, *arguments):
    command = [sys.executable, "-m", "checker", *arguments, "--out", out]
    done = subprocess.run(command, cwd=HERE.parents[1], capture_output=True, text=True)
    print(done.stdout, done.stderr)
    broken = set(re.findall(r"(?m)^BROKEN (\w+):", done.stdout))
    assert done.returncode == bool(broken), "The checker reached no verdict."
    return broken


@functools.cache
def shift_on_slow_stores():
    need_cgroups()
    figures = measure(Shift(seed=22, scarce="store-cpu", load=2))
    assert not figures.wrong_slices
    return figures


@by_chance
def test_memory_open_files_and_tails_stay_level_through_a_long_day(tmp_path):
    broken = broken_promises(tmp_path, "day", "--periods", "42")
    with the_bug():
        assert not broken & {"level_tails", "level_usage"}


@by_chance
def test_slow_stores_acknowledge_an_accepted_scans_frames_before_the_detectors_buffer_is_full():
    figures = shift_on_slow_stores()
    with the_bug():
        assert figures.acknowledgement_p99_s < 2.5 and not figures.missed_deadlines


@by_chance
def test_no_scan_that_would_fit_is_refused():
    figures = shift_on_slow_stores()
    with the_bug():
        assert figures.needless_refusals == 0


@by_chance
def test_a_fast_series_on_four_shared_cores_keeps_up_at_the_least_stride_that_is_accepted():
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:4]))
    flags = "--rows 48 --columns 1000 --window 300 --fps 1000 --batch 1 --deadline-s 6 --checked 1 --json --stride"
    for stride in (round(600 * 1.1**step) for step in range(20)):
        command = ["taskset", "-c", cores, sys.executable, "-m", "benchmarks.series", *flags.split(), str(stride)]
        done = subprocess.run(command, cwd=HERE.parents[1], capture_output=True, text=True)
        if "would miss its" not in done.stdout + done.stderr:
            break
    assert done.returncode == 0, done.stderr
    with the_bug():
        assert json.loads(done.stdout.splitlines()[-1])["tails_s"]["worst"] <= 6
