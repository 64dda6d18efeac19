from collections import Counter

import pytest
from msgspec.structs import replace

from slicefarm.coordinator.core.health.overview import cluster_status
from slicefarm.model.messages.work import Task
from slicefarm.model.speed import Speed
from tests.coordinator.busy_stage import BusyStage
from tests.coordinator.stage import Stage, kestrel, settings, worker_report


@pytest.mark.parametrize(("cores", "rows", "most_uneven"), [(1, 2048, 1.07), (2, 2048, 1.14), (4, 1024, 1.07)])
def test_a_live_scan_in_sectors_is_shared_by_speed_in_steps_of_four_rows_for_each_core(cores, rows, most_uneven):
    stage = Stage(workers=(count := 64 if cores < 4 else 6), link_mb_s=4000)
    speeds = {name: 5e7 * (1 + number / count) for number, name in enumerate(stage.workers)}
    stage.workers = {name: {"speed": Speed(speed), "cores": cores} for name, speed in speeds.items()}
    stage.wait(0.2)
    stage.accept("g/a", settings(rows, 2048, 3000, deadline_s=600))
    heights = {name: len(stage.rows(name)) for name in stage.workers}
    assert sum(heights.values()) == rows and all(height % (4 * cores) == 0 for height in heights.values())
    assert max(heights[name] / speeds[name] for name in speeds) < most_uneven * rows / sum(speeds.values())


def test_the_slowest_worker_leaves_a_bundle_of_a_scan_with_late_corrections_to_the_fastest():
    stage, speeds = Stage(workers=64, link_mb_s=1000), [6e7, *(9e7 + 3e5 * number for number in range(62)), 1.4e8]
    stage.workers = {name: {"speed": Speed(speed)} for name, speed in zip(stage.workers, speeds, strict=True)}
    stage.wait(0.2)
    stage.accept("g/a", kestrel(center=None, remove_rings=True, flats=2))
    assert [len(stage.rows(name)) for name in stage.workers] == [16, *[32] * 62, 48]


def test_a_live_scan_is_shared_out_evenly_at_once():
    stage = Stage(workers=64)
    stage.accept("g/a", kestrel())
    assert {len(stage.rows(name)) for name in stage.workers} == {32}
    assert sorted(row for name in stage.workers for row in stage.rows(name)) == list(range(2048))


def real_workers(count, cores=1, **fields):
    """With about the speed of the real engine."""
    stage = Stage(workers=count, **fields)
    stage.workers = {name: {"cores": cores, "speed": Speed(1.2e8 * cores), "memory_gb": 4} for name in stage.workers}
    stage.wait(0.1)
    return stage


def team(stage, scan):
    return {name for name in stage.workers if any(task.scan_id == scan.id for task in stage.tasks(name))}


def test_more_workers_than_fill_the_link_are_left_out():
    sizes = [len(team(s := real_workers(n, link_mb_s=1000), s.accept("g/a", kestrel()))) for n in (16, 256, 1000)]
    assert sizes[0] == 16 and 16 < sizes[1] == sizes[2] <= 92


def test_a_backlog_behind_the_link_does_not_draw_in_every_idle_worker():
    stage = real_workers(256, link_mb_s=1000)
    stage.finish(source := stage.accept("g/a", kestrel()))
    again = stage.rerun("g/b", source)
    stage.settle()
    stage.wait(1)
    assert 10 <= len(team(stage, again)) <= 64


def test_a_scan_that_lacks_cores_gets_every_worker():
    stage = BusyStage(256, gups=2, link_mb_s=1000)
    assert len(team(stage, stage.stream("g/a", kestrel(flats_last=False)))) == 256


def test_scans_get_workers_of_their_own_while_there_are_enough():
    stage = real_workers(400, link_mb_s=1000)
    teams = [team(stage, stage.accept(f"g/{n}", settings(1024, 2048, 750, fps=60))) for n in range(4)]
    assert sum(map(len, teams)) == len(set().union(*teams))


def test_a_scan_that_cannot_be_computed_before_its_end_gets_small_tasks_so_that_returning_starts_early():
    stage = real_workers(64, cores=2, link_mb_s=1000)
    scan = stage.accept("g/a", kestrel())
    assert min(len(stage.rows(name)) for name in team(stage, scan)) >= 32
    assert sum(len(task.rows) < 32 for name in stage.workers for task in stage.tasks(name)) <= 2  # One share is split.
    stage.save(scan, [f"projections/{n}" for n in range(100)])
    assert not scan.is_cold, "Its flat may only be slow."
    stage.save(scan, [f"projections/{n}" for n in range(300)])
    stage.wait(0.1)
    assert {len(task.rows) for name in stage.workers for task in stage.tasks(name)} == {8}


def test_a_small_scan_is_not_spread_thin():
    stage = real_workers(20)
    assert len(team(stage, stage.accept("g/a", settings(rows=60, columns=128, angles=1000)))) <= 2


def test_a_thin_wide_scan_uses_every_worker():
    stage = BusyStage(12, gups=0.5)
    stage.stream("g/a", settings(rows=16, columns=2048, angles=300))
    stage.run(30)
    assert stage.tails_s["g/a"] < 2.5  # Two rows of 2.5 s each, less the scan's 3 s.


@pytest.mark.parametrize(("fps", "rows"), [(1000, (96, 32)), (10, (64, 64))])
def test_a_faster_worker_gets_more_rows_only_if_computing_sets_the_tail(fps, rows):
    stage, done = BusyStage(2, gups=30), Counter()
    stage.workers["w1"] = {"gups": 10}
    stage.wait(0.1)
    stage.result = lambda name, scan, row: (done.update([name]), Stage.result(stage, name, scan, row))
    stage.stream("g/a", settings(rows=128, angles=3000, fps=fps, deadline_s=600))
    stage.run(400)
    assert (done["w0"], done["w1"]) == pytest.approx(rows, abs=1)


def test_a_rerun_behind_a_thin_share_of_the_link_is_not_cut_into_single_rows():
    stage = BusyStage(64, gups=100, link_mb_s=500)
    stage.finish(source := stage.accept("g/a", replace(kestrel(), deadline_s=600)))
    stage.again("g/b", source)
    assert {len(task.rows) for name in stage.workers for task in stage.tasks(name)} == {8}


def test_a_backlog_is_pulled_as_needed_with_awaited_rows_first_then_the_middle():
    stage = BusyStage(1, gups=250)
    stage.finish(source := stage.accept("g/a", settings(rows=160, angles=3000, deadline_s=600)))
    scan = stage.rerun("g/b", source)
    stage.settle()
    first = stage.rows("w0")
    assert 80 in first and max(first) - min(first) < 32
    stage.farm.publishing.reader_waits(scan, 3, wait_s=60)
    stage.wait(0.1)
    assert stage.rows("w0") == first, "it has work in hand"
    stage.run(0.7)
    assert stage.report("w0", []).tasks[0].rows == range(8)


def test_a_short_scan_gets_all_that_a_long_one_leaves_of_the_cores():
    def tails_s(with_short):
        stage = BusyStage(8, gups=0.2)
        stage.stream("g/long", settings(168, 256, 2000))
        stage.run(3)
        if with_short:
            stage.stream("g/short", settings(96, 256, 400))
        stage.run(60)
        return stage.tails_s

    both = tails_s(True)
    assert both["g/short"] < 1.2  # It needs 1.6 s of the cores, and is left 31% of them from its start 4 s earlier.
    assert both["g/long"] <= tails_s(False)["g/long"] + 0.1


def test_later_scans_never_delay_an_earlier_one():
    def tail_s(rush):
        stage = BusyStage(8, gups=0.2)
        stage.stream("g/first", settings(200, 256, 1000))
        for number in range(rush):
            stage.run(0.5)
            stage.stream(f"g/{number}", settings(96, 256, 100, deadline_s=600))
        stage.run(90)
        return stage.tails_s["g/first"]

    assert tail_s(rush=15) <= tail_s(rush=0) + 0.2


def test_an_abandoned_scan_keeps_no_core_from_a_later_one():
    stage = BusyStage(4, gups=0.2)
    stage.accept("g/abandoned", settings(120, 256, 1000))
    stage.run(2)
    stage.stream("g/b", settings(96, 256, 400))
    stage.run(8)
    assert stage.tails_s["g/b"] < 0.5


def test_a_slow_detector_lends_its_memory_to_a_scan_that_is_ready():
    stage = BusyStage(2, gups=50, memory_gb=0.3)
    stage.stream("g/slow", settings(128, 1024, 200), fps=2)
    stage.run(10)
    stage.stream("g/quick", settings(8, 1024, 60))
    stage.run(120)
    assert stage.tails_s["g/quick"] < 2 and stage.tails_s["g/slow"] < 3


def test_a_silent_workers_rows_are_split_among_others_and_not_taken_back():
    stage = Stage(workers=64)
    scan = stage.accept("g/a", kestrel())
    lost = stage.tasks("w7")
    del stage.workers["w7"]
    stage.wait(2.7)
    heights = [len(stage.rows(name)) for name in stage.workers]
    assert (sum(heights), min(heights)) == (2048, 32) and max(heights) <= 36
    stage.save(scan)
    stage.progress = dict.fromkeys(stage.workers, 50)
    stage.wait(0.1)
    assert stage.report("w7", [(task, 10) for task in lost]).tasks == []


def test_a_new_coordinator_adopts_running_tasks_and_deals_nothing_twice():
    stage = Stage(workers=4)
    stage.accept("g/a", settings(rows=128))
    held = {name: stage.tasks(name) for name in stage.workers}
    stage.settle()
    stage.fail_over()
    for name, tasks in held.items():
        stage.farm.time_passed(0.1)
        stage.report(name, [(task, 20) for task in tasks])
    stage.wait(2)
    assert {name: stage.tasks(name) for name in held} == held


def test_a_worker_that_reports_after_the_grace_keeps_its_sums():
    stage = Stage(workers=1, task_rows=16)
    scan = stage.accept("g/a", settings(rows=32))
    stage.report("late", [(Task(scan.id, 0, 16), 90)])
    assert (stage.rows("late"), stage.rows("w0")) == (list(range(16)), list(range(16, 32)))


def test_a_worker_with_another_engine_gets_nothing():
    stage = Stage()
    stage.workers["w1"] = {"engine": "other"}
    stage.wait(0.1)
    stage.accept("g/a", settings())
    assert (len(stage.rows("w0")), stage.rows("w1")) == (64, [])


def test_a_row_stays_awaited_between_a_readers_short_waits():
    stage = Stage(workers=1)
    stage.farm.publishing.reader_waits(stage.accept("g/a", settings()), 3, wait_s=0.5)
    stage.wait(0.7)
    assert stage.report("w0", []).scans[0].awaited == [3]
    stage.wait(1)
    assert stage.report("w0", []).scans[0].awaited == []


def test_a_restarted_worker_frees_the_rows_of_its_last_run_at_once():
    stage = Stage()
    stage.accept("g/a", settings())
    lost = stage.rows("w0")
    del stage.workers["w0"]
    stage.farm.worker_reported(replace(worker_report("w0"), boot="again"))
    stage.wait(0.1)
    assert lost and not stage.rows("w0")
    assert sorted(stage.rows("again") + stage.rows("w1")) == list(range(64))
    assert [worker.name for worker in cluster_status(stage.farm, "leader").workers] == ["w0", "w1"]


def test_two_running_workers_of_one_name_both_keep_their_rows():
    stage = Stage(workers=1)
    stage.farm.worker_reported(twin := replace(worker_report("w0"), boot="twin"))
    stage.wait(0.1)
    stage.accept("g/a", settings())
    for _ in range(5):
        stage.farm.worker_reported(twin)
        stage.farm.time_passed(0.1)
        assert len(stage.rows("w0")) == len(stage.rows("twin")) == 32


def test_a_worker_that_says_it_is_leaving_gives_up_its_rows_and_gets_no_more():
    stage = Stage()
    stage.accept("g/a", settings())
    held = [(task, 5) for task in stage.tasks("w0")]
    del stage.workers["w0"]
    stage.farm.worker_reported(worker_report("w0", tasks=held, leaving=True))
    stage.report("w0", held)  # An earlier report, overtaken on its way.
    stage.wait(0.1)
    stage.accept("g/b", settings())
    assert not stage.rows("w0") and len(stage.rows("w1")) == 128
    assert stage.farm.counters["expired_leases"] == 0


def test_a_later_live_scan_does_not_keep_the_memory_of_one_that_waited_its_turn():
    def tail_s(with_later):
        stage = BusyStage(3, gups=0.02, memory_gb=0.03)
        stage.stream("g/backlog", settings(36, 256, 200, fps=200))
        stage.stream("g/wide", settings(6, 1536, 28, deadline_s=30))
        stage.run(1.5)
        if with_later:
            stage.stream("h/later", settings(900, 128, 18, fps=0.5))
        stage.run(120)
        assert not stage.farm.catalog.active() and stage.tails_s.get("h/later", 0) < 60
        return stage.tails_s["g/wide"]

    assert tail_s(True) < tail_s(False) + 1


def test_a_lost_workers_rows_take_the_memory_of_a_later_scan():
    stage = BusyStage(3, gups=50, memory_gb=0.4)
    first = stage.stream("g/first", settings(24, 2048, 3000, deadline_s=20))
    stage.stream("h/later", settings(4000, 256, 3000, fps=30))
    stage.run(20)
    del stage.workers[next(name for name in stage.workers if name in team(stage, first))]
    stage.run(8)
    held = {
        row for name in stage.workers for task in stage.tasks(name) for row in task.rows if task.scan_id == first.id
    }
    assert len(held) == 24
    stage.run(200)
    assert stage.tails_s["g/first"] < 3 and stage.tails_s["h/later"] < 60


def test_a_backlog_in_sectors_is_cut_into_whole_bundles():
    stage = Stage(workers=4)
    stage.workers = {name: {"speed": Speed(1e8)} for name in stage.workers}
    stage.wait(0.1)
    stage.finish(source := stage.accept("g/a", kestrel(deadline_s=600)))
    stage.rerun("g/again", source, deadline_s=600)
    stage.settle()
    assert {len(task.rows) for name in stage.workers for task in stage.tasks(name)} == {16}


def test_very_many_angles_count_against_a_workers_memory():
    stage = Stage(workers=1)
    stage.workers["w0"] = {"memory_gb": 0.03}
    stage.wait(0.1)
    for number in range(3):  # A real worker holds about 14 MB for each.
        stage.accept(f"g/{number}", settings(1, 16, 100_000, fps=10))
    stage.wait(0.5)
    assert len(stage.tasks("w0")) == 2
