import pytest
from msgspec.structs import replace

from slicefarm.model.messages import Task
from tests.coordinator.stage import Stage, kestrel, settings, worker_report


def test_a_live_scan_is_shared_out_evenly_at_once():
    stage = Stage(workers=64)
    stage.accept("g/a", kestrel())
    assert {len(stage.rows(name)) for name in stage.workers} == {32}
    assert sorted(row for name in stage.workers for row in stage.rows(name)) == list(range(2048))


def test_saved_frames_behind_a_link_are_dealt_in_small_tasks_so_that_returning_starts_early():
    stage = Stage(workers=64, link_mb_s=1000)
    stage.workers = {name: {"gups": 1000} for name in stage.workers}
    stage.wait(0.1)
    stage.save(stage.accept("g/a", kestrel()))
    assert {len(task.rows) for name in stage.workers for task in stage.tasks(name)} == {16}
    stage.workers = {f"new-{name}": fields for name, fields in stage.workers.items()}
    stage.wait(3)
    assert {len(task.rows) for name in stage.workers for task in stage.tasks(name)} == {8}


def test_workers_that_cannot_keep_up_get_small_tasks():
    stage = Stage(workers=64)
    stage.workers = {name: {"gups": 10} for name in stage.workers}
    stage.wait(0.1)
    stage.accept("g/a", kestrel())
    assert {tuple(len(task.rows) for task in stage.tasks(name)) for name in stage.workers} == {(8, 8, 8, 8)}


@pytest.mark.parametrize(("fps", "rows"), [(1000, (96, 32)), (10, (64, 64))])
def test_a_faster_worker_gets_more_rows_only_if_computing_sets_the_tail(fps, rows):
    stage = Stage()
    stage.workers = {"w0": {"gups": 30}, "w1": {"gups": 10}}
    stage.wait(0.1)
    stage.accept("g/a", settings(rows=128, angles=3000, fps=fps, deadline_s=600))
    assert (len(stage.rows("w0")), len(stage.rows("w1"))) == rows


def test_a_backlog_is_pulled_as_needed_with_awaited_rows_first_then_the_middle():
    stage = Stage(workers=1)
    stage.workers["w0"] = {"memory_gb": 0.2}
    stage.wait(0.1)
    stage.save(scan := stage.accept("g/a", settings(rows=160, angles=3000, deadline_s=600)))
    assert stage.rows("w0") == list(range(80, 88))
    stage.workers["w0"] = {}
    stage.farm.reader_waits(scan, 3, wait_s=60)
    stage.wait(1)
    assert stage.rows("w0") == list(range(80, 88)), "it has seconds of work in hand"
    stage.progress["w0"] = 2900
    stage.wait(0.1)
    assert stage.rows("w0") == [*range(8), *range(80, 88)]


def test_a_silent_workers_rows_are_split_among_others_and_not_taken_back():
    stage = Stage(workers=64)
    scan = stage.accept("g/a", kestrel())
    lost = stage.tasks("w7")
    del stage.workers["w7"]
    stage.wait(2.7)
    assert sorted(len(stage.rows(name)) for name in stage.workers) == [32] * 59 + [40] * 4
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
    stage = Stage(workers=1)
    scan = stage.accept("g/a", settings(rows=32))
    stage.report("late", [(Task(scan.id, 0, 16), 90)])
    assert (stage.rows("late"), stage.rows("w0")) == (list(range(16)), list(range(16, 32)))


def test_a_worker_that_turns_slow_is_backed_up_during_the_scan():
    stage = Stage(workers=64)
    stage.accept("g/a", kestrel())
    stage.workers["w7"] = {"gups": 2}
    stage.wait(0.3)
    others = [row for name in stage.workers if name != "w7" for row in stage.rows(name)]
    assert sorted(others) == list(range(2048))


def test_waiting_for_frames_or_the_link_is_not_being_slow():
    stage = Stage(workers=64, link_mb_s=1000)
    scan = stage.accept("g/a", kestrel())
    stage.wait(10)
    stage.save(scan)
    stage.progress = dict.fromkeys(stage.workers, 3000)
    stage.wait(25)
    assert stage.farm.counters["backup_leases"] == 0


def test_a_stuck_worker_is_backed_up_unless_all_are_stuck():
    stage = Stage(workers=3)
    stage.accept("g/a", settings(rows=48))
    stage.workers = {name: {"stuck": True} for name in stage.workers}
    stage.wait(0.3)
    assert stage.farm.counters["backup_leases"] == 0
    stage.workers |= {"w1": {}, "w2": {}}
    stage.wait(0.3)
    assert sorted(stage.rows("w1") + stage.rows("w2")) == list(range(48))


def test_a_worker_that_reports_but_never_finishes_is_backed_up():
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings(rows=32)))
    stage.progress = {"w0": 100, "w1": 100}
    for row in stage.rows("w0"):
        stage.result("w0", scan, row)
    stage.wait(4)
    assert stage.rows("w0") == stage.rows("w1") == sorted(scan.unpublished)


def test_a_worker_with_another_engine_gets_nothing():
    stage = Stage()
    stage.workers["w1"] = {"engine": "other"}
    stage.wait(0.1)
    stage.accept("g/a", settings())
    assert (len(stage.rows("w0")), stage.rows("w1")) == (64, [])


def test_the_last_worker_is_not_backed_up_while_it_publishes_steadily():
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings(rows=400, columns=24)))
    stage.progress = {"w0": 100, "w1": 100}
    for name in ("w0", "w1"):
        for row in stage.rows(name):
            stage.result(name, scan, row)
            stage.wait(0.1)
    assert (scan.status().state, stage.farm.counters["backup_leases"]) == ("complete", 0)


def test_a_deep_queue_of_healthy_workers_does_each_row_once():
    stage, added = Stage(workers=4), {}
    stage.workers = {name: {"gups": 0.015} for name in stage.workers}
    stage.wait(0.1)
    scans = []
    for tick in range(600):
        if tick % 20 == 0 and len(scans) < 12:
            scans.append(stage.accept(f"g/{tick}", settings(50 + tick // 7, 128, 200, deadline_s=600)))
            stage.save(scans[-1])
        for name in stage.workers:
            tasks = stage.report(name, [(task, int(added.get((name, task), 0))) for task in stage.tasks(name)]).tasks
            if task := next((task for task in tasks if added.get((name, task), 0) < 200), None):
                added[name, task] = added.get((name, task), 0) + 0.015e9 * 0.1 / (len(task.rows) * 128**2)
                for row in task.rows if added[name, task] >= 200 else ():
                    stage.result(name, stage.farm.catalog.in_memory(task.scan_id), row)
        stage.stores_report()
        stage.farm.time_passed(0.1)
    assert sum(scan.header.ended for scan in scans) >= 10
    assert stage.farm.counters["backup_leases"] == 0


def test_a_worker_that_returns_ten_times_slower_than_the_rest_is_backed_up_when_they_finish():
    stage = Stage(workers=8)
    stage.workers = {name: {"gups": 500} for name in stage.workers}
    stage.wait(0.1)
    stage.save(scan := stage.accept("g/a", settings(rows=256)))
    stage.progress = dict.fromkeys(stage.workers, 100)
    stage.wait(0.1)
    rows = {name: stage.rows(name) for name in stage.workers}
    for tick in range(32):
        for name in stage.workers.keys() - ({"w0"} if tick % 10 else set()):
            stage.result(name, scan, rows[name].pop())
        stage.wait(0.1)
    assert {row for name in stage.workers.keys() - {"w0"} for row in stage.rows(name)} >= scan.unpublished != set()


def test_a_worker_that_started_late_and_kept_the_links_pace_is_backed_up_once_the_link_is_free():
    stage = Stage(workers=64, link_mb_s=1000)
    stage.workers = {name: {"gups": 200} for name in stage.workers}
    stage.wait(0.1)
    stage.save(scan := stage.accept("g/a", kestrel()))
    stage.progress = dict.fromkeys(stage.workers, 3000)
    stage.wait(0.1)
    rows = {name: stage.rows(name) for name in stage.workers}
    for turn in range(32):
        assert stage.farm.counters["backup_leases"] == 0
        for name in stage.workers.keys() - ({"w0"} if turn < 9 else set()):
            stage.result(name, scan, rows[name].pop())
        stage.wait(0.7)
    assert {row for name in stage.workers.keys() - {"w0"} for row in stage.rows(name)} >= scan.unpublished != set()


def crowded_link():
    """Each of 64 workers has 4 MB/s, and returns a wide scan. A few also hold a small, later one."""
    stage = Stage(workers=64, link_mb_s=250)
    stage.workers = {name: {"gups": 200, "returning": True} for name in stage.workers}
    stage.wait(0.1)
    wide = stage.accept("g/wide", settings(512, 2048, 100, deadline_s=600))
    small = stage.accept("h/small", settings(64, 512, 100, deadline_s=600))
    stage.save(wide)
    stage.save(small)
    stage.progress = dict.fromkeys(stage.workers, 100)
    return stage, wide


def test_slices_that_wait_behind_an_earlier_scans_are_not_late():
    stage, _ = crowded_link()
    stage.wait(20)
    assert stage.farm.counters["backup_leases"] == 0


def test_a_worker_with_a_thin_share_of_the_link_is_stuck_only_once_its_slices_should_have_crossed():
    stage, wide = crowded_link()
    stage.wait(4)
    stage.workers["w5"] |= {"stuck": True}
    stage.wait(5)
    assert stage.farm.counters["backup_leases"] == 0
    stage.wait(4)
    others = {task for name in stage.workers.keys() - {"w5"} for task in stage.tasks(name)}
    assert others >= {task for task in stage.tasks("w5") if task.scan_id == wide.id} != set()


def test_a_row_stays_awaited_between_a_readers_short_waits():
    stage = Stage(workers=1)
    stage.farm.reader_waits(stage.accept("g/a", settings()), 3, wait_s=0.5)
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
    assert [worker.name for worker in stage.farm.cluster_status("leader").workers] == ["w0", "w1"]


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
