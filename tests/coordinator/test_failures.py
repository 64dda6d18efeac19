import itertools

import pytest

from slicefarm.model.messages.work import Failure, Task
from tests.coordinator.busy_stage import BusyStage
from tests.coordinator.stage import Stage, settings, worker_report
from tests.coordinator.test_series_admission import series
from tests.coordinator.test_series_overruns import judged_again, send

_ids = itertools.count()


def fail_row(stage, scan, row, seconds, only=None):
    """Whoever holds the row reports an error. Returns their names, in order."""
    tried = []
    for _ in range(seconds * 10):
        for name in only or stage.workers:
            for task in stage.tasks(name):
                if task.scan_id == scan.id and row in task.rows:
                    report = worker_report(name, failures=[Failure(task, "MemoryError: no room", str(next(_ids)))])
                    stage.farm.worker_reported(report)
                    stage.farm.worker_reported(report)  # The answer was lost.
                    tried.append(name)
        stage.wait(0.1)
    return tried


def test_a_scan_fails_after_three_tries_on_three_workers_and_keeps_what_it_has():
    stage = Stage(workers=6)
    scan, other = stage.accept("g/bad", settings(columns=64)), stage.accept("g/good", settings(columns=64))
    stage.save(scan)
    stage.result("w0", scan, 60)
    tried = fail_row(stage, scan, 3, seconds=2)
    assert len(tried) == len(set(tried)) == 3
    stage.settle()
    stage.fail_over()
    status = stage.farm.statuses.of(stage.farm.catalog.in_memory(scan.id))
    assert (status.state, status.final_slices) == ("failed", 1)
    assert "MemoryError: no room" in status.warnings[0]
    assert other.id in stage.farm.catalog.open


def test_a_scan_that_cannot_be_finished_still_takes_the_rest_of_its_frames():
    stage = Stage(workers=3)
    scan = stage.accept("g/bad", settings(columns=64))
    fail_row(stage, scan, 3, seconds=2)
    status = stage.farm.statuses.of(scan)
    assert status.state == "acquiring" and "MemoryError" in status.warnings[0]
    assert not any(map(stage.tasks, stage.workers))
    stage.save(scan)
    stage.wait(0.1)
    assert scan.state == "failed"
    assert stage.rerun("g/again", scan).state == "reconstructing"


def test_one_bad_worker_fails_no_scan_even_while_the_others_are_paused():
    stage = Stage(workers=3)
    scan = stage.accept("g/a", settings(columns=64))
    stage.save(scan)
    stage.workers, row = {"w0": {}}, stage.rows("w0")[0]
    assert len(fail_row(stage, scan, row, seconds=60)) > 6
    stage.workers |= {"w1": {}, "w2": {}}
    fail_row(stage, scan, row, seconds=3, only=["w0"])
    assert scan.state == "reconstructing"
    assert row in stage.rows("w1") + stage.rows("w2")


def test_the_only_worker_gets_more_tries_and_rests_between_them():
    stage = Stage(workers=1)
    scan = stage.accept("g/a", settings(columns=64))
    stage.save(scan)
    tried = fail_row(stage, scan, 3, seconds=9)
    assert scan.state == "reconstructing"
    tried += fail_row(stage, scan, 3, seconds=3)
    assert (scan.state, len(tried)) == ("failed", 6)


def test_a_worker_that_has_failed_once_still_backs_up_one_that_hangs():
    stage = BusyStage(2, gups=50)
    scan = stage.stream("g/a", settings())
    stage.farm.worker_reported(worker_report("w0", failures=[Failure(stage.tasks("w0")[0], "OSError", "once")]))
    stage.computing["w1"] = 0
    stage.run(60)
    assert scan.state == "complete"


def test_errors_in_different_rows_do_not_add_up():
    stage = Stage(workers=8, task_rows=8)
    scan = stage.accept("g/a", settings())
    stage.save(scan)
    for name in ("w0", "w1", "w2", "w3"):
        stage.farm.worker_reported(worker_report(name, failures=[Failure(stage.tasks(name)[0], "OSError", name)]))
    stage.wait(1)
    assert scan.state == "reconstructing"


@pytest.mark.parametrize(
    ("workers", "warning"), [({}, "Waiting for workers"), ({"w0": {"engine": "newer"}}, "No worker runs")]
)
def test_a_scan_that_nobody_can_work_on_says_so(workers, warning):
    stage = Stage(workers=1)
    stage.save(scan := stage.accept("g/a", settings()))
    stage.workers = workers
    stage.wait(3)
    assert stage.farm.statuses.of(scan).warnings[0].startswith(warning)


def small_and_large():
    stage = Stage()
    stage.workers["w1"] = {"memory_gb": 0.01}
    stage.wait(0.1)
    stage.save(scan := stage.accept("g/a", settings(rows=1, deadline_s=600)))
    return stage, scan


def test_a_scan_that_fits_none_of_the_workers_that_are_left_says_so_and_goes_on_when_one_comes():
    stage, scan = small_and_large()
    del stage.workers["w0"]
    stage.wait(3)
    status = stage.farm.statuses.of(scan)
    assert (status.waiting_for_workers, status.time_left_s) == (True, None) and "MB" in status.warnings[0]
    stage.workers["w2"] = {}
    stage.wait(0.2)
    assert stage.rows("w2") and not stage.farm.statuses.of(scan).waiting_for_workers


def test_a_worker_that_is_too_small_for_a_scan_does_not_hold_up_its_tries():
    stage, scan = small_and_large()
    assert fail_row(stage, scan, 0, seconds=15) == ["w0"] * 6
    assert scan.state == "failed"


def test_workers_that_are_killed_for_memory_together_count_once():
    stage = Stage(workers=6)
    stage.save(scan := stage.accept("g/a", settings(columns=64)))
    for _ in range(3):
        assert not scan.failures.verdict
        for name in stage.workers:
            killed = Failure(Task(scan.id, 0, 64), "No memory", str(next(_ids)), killed_for_memory=True)
            stage.farm.worker_reported(worker_report(name, failures=[killed]))
        stage.wait(31)
    assert scan.state == "failed"


def replace_workers(stage, times, dies=lambda name: True, same_name=False, **fields):
    """Each whole container dies, and another starts."""
    for _ in range(times):
        stage.wait(5)
        for boot in [boot for boot in stage.workers if dies(boot)]:
            name, new = stage.farm.fleet.workers[boot].report.name, f"new{next(_ids)}"
            del stage.workers[boot]
            stage.workers[new] = fields
            if same_name:
                stage.names[new] = name


@pytest.mark.parametrize("same_name", [False, True])
def test_a_scan_fails_if_its_rows_kill_one_worker_after_another_with_their_witnesses(same_name):
    stage = Stage(workers=1)
    stage.save(scan := stage.accept("g/a", settings()))
    replace_workers(stage, 11, same_name=same_name)
    stage.wait(3)
    assert scan.state == "reconstructing"
    replace_workers(stage, 2, same_name=same_name)
    assert scan.state == "failed" and "Workers died 12 times" in scan.status().warnings[0]


@pytest.mark.parametrize("is_live", [False, True])
def test_a_scan_that_shares_workers_with_a_deadly_one_does_not_fail(is_live):
    stage = Stage(workers=1, stall_after_s=600)
    sound, deadly = stage.accept("g/sound", settings(rows=2)), stage.accept("g/deadly", settings(rows=2))
    stage.save(deadly)
    stage.save(sound, [] if is_live else None)

    def dies(boot):
        held = {task.scan_id for task in stage.tasks(boot)}
        if held == {sound.id} and not is_live:
            stage.result(boot, sound, min(sound.unpublished))
        return deadly.id in held

    replace_workers(stage, 80, dies)
    assert (sound.state, deadly.state) == ("acquiring" if is_live else "complete", "failed")


def test_workers_that_die_between_slices_fail_no_scan():
    stage = Stage(workers=1)
    stage.save(scan := stage.accept("g/a", settings()))
    for row in range(5):
        replace_workers(stage, 5)
        stage.result("w0", scan, row)
    assert scan.state == "reconstructing"


def test_workers_that_are_paused_in_turn_or_cut_off_together_fail_no_scan():
    stage = Stage(workers=20)
    stage.save(scan := stage.accept("g/a", settings(rows=1)))
    names = list(stage.workers)
    for _ in range(20):
        stage.workers = {name: {} for name in names if not stage.rows(name)}
        stage.wait(4)
    for name in list(stage.workers):
        del stage.workers[name]
        stage.wait(0.1)
    stage.wait(10)
    assert scan.state == "reconstructing"


def test_one_machine_that_keeps_dying_while_it_backs_up_a_late_one_fails_no_scan():
    stage = Stage(workers=2)
    stage.save(scan := stage.accept("g/a", settings()))
    replace_workers(stage, 20, lambda boot: boot != "w1", same_name=True)
    stage.wait(1)
    assert scan.state == "reconstructing" and stage.rows("w1")


def test_one_machine_that_keeps_dying_fails_no_scan():
    stage = Stage(workers=2)
    stage.save(scan := stage.accept("g/a", settings()))
    stage.workers = {name: {"gups": 0.001} for name in stage.workers}  # So none is late for getting nothing done.
    replace_workers(stage, 20, lambda boot: boot != "w1", same_name=True, gups=0.001)
    stage.wait(1)
    assert scan.state == "reconstructing" and [boot for boot in stage.workers if stage.rows(boot)] == ["w1"]


@pytest.mark.parametrize(("workers", "deaths"), [(3, 3), (3, 10), (1, 7)])
def test_a_long_job_whose_machine_crashed_does_not_keep_the_workers_from_a_live_scan(workers, deaths):
    stage = Stage(workers=workers)
    source = stage.accept("g/source", settings(angles=3000, fps=1000))
    stage.finish(source)
    stage.rerun("g/long", source, deadline_s=3600)
    stage.settle()
    replace_workers(stage, deaths, lambda boot: boot not in ("w1", "w2"), same_name=True)
    stage.workers = {boot: {} for boot in stage.workers if workers == 1 or boot in ("w1", "w2")}
    stage.wait(3 if workers > 1 else 16)
    live = stage.accept("h/live", settings())
    assert sum(len(task.rows) for boot in stage.workers for task in stage.tasks(boot) if task.scan_id == live.id) == 64


def test_a_series_that_fails_beside_a_silent_worker_gives_way_and_has_its_verdict_once_that_one_is_forgotten():
    stage = Stage(workers=3, stall_after_s=600)
    bad = stage.accept("g/bad", series(60, 12, 64, fps=15, window=90))
    stage.save(bad, ["flats/0"])
    stage.accept("h/other", settings(12, 64, 20, fps=1, deadline_s=20))
    del stage.workers["w2"]
    send(stage, bad, 90, fps=15)
    volume = bad.open[0]
    with judged_again(stage) as names:
        stage.wait(1)
        assert not names
        fail_row(stage, volume, 3, seconds=1)
        assert names == {"g/bad"}
    fail_row(stage, volume, 3, seconds=100)
    assert not bad.failed
    fail_row(stage, volume, 3, seconds=20)
    assert "MemoryError" in bad.failed[0]


def crash(stage, boot):
    """Its witness blames no scan."""
    del stage.workers[boot]
    stage.farm.worker_reported(worker_report(boot, leaving=True, has_crashed=True, term="over"))


def test_a_verdict_does_not_wait_for_a_worker_that_has_crashed():
    stage = Stage(workers=3)
    stage.save(scan := stage.accept("g/a", settings(columns=64)))
    crash(stage, "w2")
    assert len(fail_row(stage, scan, 3, seconds=10)) == 6 and scan.state == "failed"


def test_crashes_that_no_witness_blames_on_a_scan_still_count_against_it():
    stage = Stage(workers=1)
    stage.save(scan := stage.accept("g/a", settings(rows=1, columns=64)))
    for number in range(12):
        stage.wait(3)
        crash(stage, next(iter(stage.workers)))
        stage.workers[f"next{number}"] = {}
    stage.wait(1)
    assert scan.state == "failed"
