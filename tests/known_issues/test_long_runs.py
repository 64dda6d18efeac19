"""Bugs that take many minutes or a whole machine to show. They run only with SLICEFARM_LONG=1."""

import functools
import json
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from benchmarks.shift.__main__ import Shift, measure
from benchmarks.shift.slow_cores import stores_on_few_cores
from tests.known_issues.expecting import by_chance, the_bug
from tests.known_issues.running import HERE, has, run
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually

pytestmark = [
    pytest.mark.skipif(not os.environ.get("SLICEFARM_LONG"), reason="A long run. Set SLICEFARM_LONG=1 for it"),
    pytest.mark.timed,
    pytest.mark.timeout(3 * 3600),
]


def need_cgroups():
    if not (has("root") and os.path.isdir("/sys/fs/cgroup/cpu")):  # noqa: PTH112
        pytest.skip("It needs root and cgroup v1")


def broken_promises(out, *arguments, program=("-m", "checker")):
    command = [sys.executable, *program, *arguments, "--out", out]
    done = subprocess.run(command, cwd=HERE.parents[1], capture_output=True, text=True)
    print(done.stdout, done.stderr)
    broken = set(re.findall(r"(?m)^BROKEN (\w+):", done.stdout))
    assert done.returncode == bool(broken), "The checker reached no verdict."
    return broken


def lag_beside_readers_s(start_farm, readers):
    """Of ten seconds of frames over one connection, to three stores that share 0.45 of a core."""
    need_cgroups()
    farm, fps = start_farm(workers=2, worker_cores=1, stores=3, capacities=None), 25
    farm.run(old := random_scan(rows=8, columns=256))
    farm.open(scan := random_scan(rows=64, columns=96, angles=10 * fps, fps=fps))

    def send():
        began_s = time.monotonic()
        for place, slot in enumerate(scan.slots):
            time.sleep(max(0, began_s + place / fps - time.monotonic()))
            assert farm.put(scan, *slot).ok
        return time.monotonic() - began_s - place / fps

    def read(number):
        while not sending.done():
            farm.slice(old.name, number % old.rows)

    with stores_on_few_cores(farm.file, 0.45), ThreadPoolExecutor(1 + readers) as pool:
        sending = pool.submit(send)
        list(pool.map(read, range(readers)))
    print(f"It lagged by {sending.result():.1f} s.")
    return sending.result()


@functools.cache
def shift_on_slow_stores():
    need_cgroups()
    figures = measure(Shift(seed=22, scarce="store-cpu", load=2))
    assert not figures.wrong_slices
    return figures


@by_chance
def test_a_killed_pva_bridge_keeps_and_places_the_frames_that_had_arrived(shared, monkeypatch, request):
    """It passes on free cores. A bridge that lags when it is killed loses what it has not yet written."""
    monkeypatch.setenv("PATH", str(request.config.rootpath / ".tools/bin"), prepend=":")
    run(shared / "bugs/detectors/killed_pva_bridge_loses_frames.py")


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


@by_chance
def test_stores_with_far_less_than_a_core_take_three_scans_of_eight_seconds_and_make_none_late(tmp_path):
    need_cgroups()
    unpaced = "import checker.overload as it; it.MOST_EARLY_SECONDS = it.EARLY_SECONDS; import checker.__main__"
    broken = broken_promises(tmp_path, "overload", "--scarce", "stores", program=("-c", unpaced))
    with the_bug():
        assert not broken & {"deadline_met", "earlier_scans_undelayed", "everything_finishes"}


_CROWDED = """
import dataclasses, os
import checker.overload as it
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
it.WORKERS, it.OVERLOAD, plain = 6, 4 * it.OVERLOAD, it.overload_layout
it.overload_layout = lambda gups: dataclasses.replace(plain(gups), etcd=True)
import checker.__main__
"""


@by_chance
@pytest.mark.parametrize("clusters", [1, 3])
def test_a_fourfold_rush_onto_fourteen_nodes_on_four_cores_is_refused_quickly_and_delays_nobody(tmp_path, clusters):
    def rush(number):
        return broken_promises(tmp_path / str(number), "overload", program=("-c", _CROWDED))

    with ThreadPoolExecutor(clusters) as pool:
        broken = set().union(*pool.map(rush, range(clusters)))
    with the_bug():
        assert not broken & {"quick_refusal", "earlier_scans_undelayed", "deadline_met"}


@by_chance
def test_a_rerun_with_two_passes_keeps_the_least_deadline_that_is_accepted_on_shared_cores(shared):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:5])
    try:
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(run, 3 * [shared / "bugs/sectors/second_pass_misses_the_deadline.py"]))
    finally:
        os.sched_setaffinity(0, cores)


@by_chance
def test_two_overloaded_clusters_on_five_cores_refuse_no_work_that_fits(tmp_path):
    program = "-c", "import os; os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:5]); import checker.__main__"

    def rush(scarce):
        return broken_promises(tmp_path / scarce, "overload", "--scarce", scarce, program=program)

    with ThreadPoolExecutor(2) as pool:
        broken = set().union(*pool.map(rush, ["link", "memory"]))
    with the_bug():
        assert "fitting_work_accepted" not in broken


@by_chance
@pytest.mark.parametrize("kind", ["sick_machine", "sick_rack"])
def test_a_plain_reader_is_served_in_time_while_the_leaders_machine_or_rack_falls_sick(kind, tmp_path, capsys):
    broken = broken_promises(tmp_path, "campaign", "--runs", "2", "--first-seed", "0", "--kinds", kind)
    assert broken <= {"readable_with_one_down", "quick_takeover"}
    (longest_s,) = re.findall(
        r"longest silence (\S+) s, slowest read of a published slice (\S+) s", capsys.readouterr().out
    )
    assert float(longest_s[0]) < 4.5 and float(longest_s[1]) < 6, "The miss is larger than the manual says."
    with the_bug():
        assert not broken


@by_chance
def test_two_clusters_on_four_cores_each_get_over_the_loss_of_a_machine_in_the_promised_times(tmp_path):
    program = "-c", "import os; os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4]); import checker.__main__"

    def hurt(seed):
        return broken_promises(tmp_path / seed, "campaign", "--runs", "1", "--first-seed", seed, program=program)

    with ThreadPoolExecutor(2) as pool:
        broken = set().union(*pool.map(hurt, ["20", "28"]))
    with the_bug():
        assert not broken & {"readable_with_one_down", "quick_takeover", "back_after_second_restart"}


@by_chance
def test_a_sweep_of_very_many_short_lines_takes_at_most_its_forecast(start_farm):
    farm = start_farm(workers=3, worker_cores=1, capacities=None)
    farm.open(scan := random_scan(rows=2, columns=16, angles=100_000, fps=500, deadline_s=600))
    farm.send(scan, scan.slots)
    farm.wait(scan)
    sweep, began_s = {"row": 0, "centers": [6 + step / 10 for step in range(41)]}, time.monotonic()
    accepted = farm.ask("PUT", f"{scan_path(scan.name)}/reruns/sweep", json={"sweep": sweep, "deadline_s": 600}).json()
    path = scan_path(accepted["name"])
    forecast_s = time.monotonic() - began_s + farm.get(path).json()["time_left_s"]
    tail_s = eventually(lambda: farm.get(f"{path}?wait=5").json()["tail_s"], 600)
    print(f"It took {tail_s} s, with a forecast of {forecast_s:.1f} s.")
    with the_bug():
        assert tail_s <= forecast_s
