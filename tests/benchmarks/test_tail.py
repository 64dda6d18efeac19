"""That the benchmark's arithmetic is right, its roles work together, and it notices wrong slices."""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from benchmarks.usage import Work, usage
from benchmarks.workload import Workload
from slicefarm import Client, Problem
from slicefarm.model.api import ClusterStatus, WorkerStatus

SMALL = "--rows", 20, "--columns", 32, "--angles", 60, "--flats", 2, "--darks", 2


@pytest.fixture
def benchmark(pytestconfig, cluster_file):
    def run(role, *flags, exit_code=0):
        argv = [sys.executable, "-m", f"benchmarks.{role}", "--json", "--cluster", cluster_file, *SMALL, *flags]
        result = subprocess.run(list(map(str, argv)), capture_output=True, text=True, cwd=pytestconfig.rootpath)
        assert result.returncode == exit_code, result.stderr
        return json.loads(result.stdout) if result.stdout else result.stderr

    return run


def cluster_status(*counters):
    workers = [
        WorkerStatus(f"worker-{number}", True, 2, 1.0, 0, updates, compute_s, starved_s, 0, 0)
        for number, (updates, compute_s, starved_s) in enumerate(counters)
    ]
    return ClusterStatus("coordinator-0", True, workers, [], 0, 0, {})


@pytest.mark.parametrize("cap", [None, 1.0])
def test_repeated_work_and_idle_workers_count_as_lost(cap):
    before, after = cluster_status((5e9, 5, 1), (0, 0, 0)), cluster_status((15e9, 15, 1), (0, 0, 4))
    figures = usage(Work(updates=8e9, arrival_s=1, actual_s=10), before, after, {"worker": 22.0}, cap)
    assert (figures.ideal_s, figures.compute_bound) == (4, True)
    shares = figures.lost_share, figures.starved_share, figures.repeated_share, figures.os_cpu_share
    assert shares == pytest.approx((0.6, 0.2, 0.25, 0.55))


def test_a_series_is_streamed_read_checked_and_deleted(benchmark, cluster_file):
    room_for_one_scan = "--memory-gb", 0.0001
    figures = benchmark("tail", "--name", "bench/series", "--scans", 3, "--delete", "--readers", 2, *room_for_one_scan)
    assert (figures["verdict"]["checked_slices"], figures["verdict"]["wrong_slices"]) == (60, [])
    assert [scan["acknowledgements"]["frames"] for scan in figures["sent"]["scans"]] == [64] * 3
    assert all(scan["tail_s"] > 0 and scan["whole_volume_s"] > 0 for scan in figures["observed"]["scans"])
    with Client.from_file(cluster_file) as client, pytest.raises(Problem, match="deleted"):
        client.status("bench/series-2")


def test_roles_that_share_only_flags_agree_and_wrong_slices_are_noticed(benchmark):
    name, start = ("--name", "bench/roles"), ("--start-at", time.time() + 4)
    roles = [("observer", *start)] + [
        (*role, "--index", index, "--of", 2) for role in [("verifier",), ("sender", *start)] for index in range(2)
    ]
    with ThreadPoolExecutor(len(roles)) as pool:
        observed, *verdicts, _, _ = pool.map(lambda role: benchmark(*role, *name), roles)
    assert observed["tail_s"] > 0
    assert [(verdict["checked_slices"], verdict["wrong_slices"]) for verdict in verdicts] == [(10, [])] * 2

    for how in [(), ("--digests-only",)]:
        assert len(benchmark("verifier", *name, "--seed", 9, *how, exit_code=1)["wrong_slices"]) == 20
    assert "Choose another --name" in benchmark("observer", *name, *start, exit_code=1)


def test_a_found_centre_and_a_rerun_are_checked_too(benchmark):
    figures = benchmark("tail", "--name", "bench/again", "--columns", 128, "--find-center", "--rerun")
    assert figures["verdict"] == {"checked_slices": 40, "wrong_slices": [], "compared": "bytes"}
    assert figures["observed"]["scans"][0]["rerun_s"] > 0


def test_a_quarter_of_the_beamlines_has_the_same_clock_and_a_quarter_of_the_rows():
    whole, quarter = Workload(beamlines=1).series, Workload(beamlines=0.25).series
    assert [scan.last_due_s for scan in whole] == [scan.last_due_s for scan in quarter]
    assert [scan.settings.rows for scan in whole] == [4 * scan.settings.rows for scan in quarter]
    assert len({scan.settings for scan in whole}) == 4
    assert len({scan.seed for scan in whole}) == len({scan.name for scan in whole}) == len(whole)
