"""Work is judged by what tasks have really fetched and added, and by transfers that really fail."""

import pytest

from slicefarm.engine.footprint import Footprint
from slicefarm.model.messages.work import Progress
from tests.coordinator.stage import Stage, settings
from tests.coordinator.test_heights import PHASE


def play(stage, seconds, progress):
    """`progress` gives the fields for a worker's task at a time."""
    for _ in range(round(seconds * 10)):
        stage.stores_report()
        for name in stage.workers:
            now_s = stage.farm.fleet.now_s
            stage.report(name, [Progress(task, **progress(name, task, now_s)) for task in stage.tasks(name)])
        stage.tick(0.1)


def failing(scan, stage, names=None, fetched=2):
    since_s = stage.farm.fleet.now_s

    def progress(name, task, now_s):
        fails = task.scan_id == scan.id and name in (names or stage.workers)
        return {"fetched": fetched, "failing_s": now_s - since_s} if fails else {}

    return progress


def two_scans(**fields):
    stage = Stage(**fields)
    stage.save(first := stage.accept_first("g/a", settings(angles=3000, flats=100, deadline_s=600)))
    stage.save(later := stage.accept("g/b", settings(deadline_s=600)))
    return stage, first, later


@pytest.mark.parametrize("frames_per_s", [0, 2])
def test_a_scan_that_waits_its_turn_or_is_busy_with_flats_keeps_its_place_and_its_work(frames_per_s):
    stage, first, later = two_scans()
    held = stage.tasks("w0")
    play(stage, 40, lambda _, __, now_s: {"fetched": int(frames_per_s * now_s)})
    assert stage.tasks("w0") == held and held[0].scan_id == first.id
    assert (stage.farm.catalog.active(), stage.farm.statuses.of(first).warnings) == ([first, later], [])


def test_a_scan_whose_frames_cannot_be_read_says_so_and_lets_later_ones_pass():
    stage, blocked, later = two_scans()
    play(stage, 7.5, fails := failing(blocked, stage))
    assert stage.farm.statuses.of(blocked).warnings == []
    play(stage, 1.5, fails)
    assert stage.tasks("w0")[0].scan_id == later.id
    assert "nowhere" in stage.farm.statuses.of(blocked).warnings[0]
    assert stage.accept("g/c", settings(deadline_s=3))
    stage.result("w0", blocked, 0)
    assert stage.farm.statuses.of(blocked).warnings == []
    assert stage.report("w0", []).tasks[0].scan_id == blocked.id


def test_a_blocked_scan_that_has_no_turn_in_which_to_fail_gets_its_place_back():
    stage, blocked, _ = two_scans()
    play(stage, 9, failing(blocked, stage))
    assert blocked.blocked
    play(stage, 31, lambda _, task, __: {"fetched": 2, "failing_s": 9} if task.scan_id == blocked.id else {})
    assert not blocked.blocked and stage.tasks("w0")[0].scan_id == blocked.id


def test_a_blocked_scan_gives_its_memory_to_a_live_one():
    stage = Stage(workers=1)
    stage.workers["w0"] = {"memory_gb": 0.1}
    stage.wait(0.1)
    stage.save(blocked := stage.accept("g/a", settings(rows=8, deadline_s=600)))
    play(stage, 9, failing(blocked, stage))
    live = stage.accept("g/b", settings(rows=4, deadline_s=600))
    assert sorted(row for task in stage.tasks("w0") if task.scan_id == live.id for row in task.rows) == [0, 1, 2, 3]


@pytest.mark.parametrize("workers", [3, 6])
def test_one_sound_worker_backs_up_all_that_are_cut_off_from_the_stores(workers):
    stage = Stage(workers=workers)
    stage.save(scan := stage.accept("g/a", settings(rows=48)))
    fails = failing(scan, stage, names=list(stage.workers)[:-1], fetched=0)
    sound = list(stage.workers)[-1]
    for _ in range(200):
        play(stage, 0.1, fails)
        for row in scan.unpublished.intersection(stage.rows(sound)):
            stage.result(sound, scan, row)
    assert scan.state == "complete"


def test_a_takeover_keeps_the_staged_frames_of_a_scan_without_a_centre():
    stage = Stage()
    scan = stage.accept("g/a", settings(center=None, angles=3000))
    stage.save(scan, list(scan.unsaved)[:2000])
    held = {name: stage.tasks(name) for name in stage.workers}
    stage.settle()
    stage.fail_over()
    for name, tasks in held.items():
        stage.report(name, [Progress(task, fetched=2000) for task in tasks])
    play(stage, 2, lambda *_: {"fetched": 2000})
    assert not any(worker.revoked for worker in stage.farm.fleet.workers.values())
    assert held == {name: stage.tasks(name) for name in stage.workers} and stage.farm.counters["backup_leases"] == 0


@pytest.mark.parametrize("margins", [PHASE, {"tilt_deg": 10}])
def test_tasks_that_are_lower_than_their_margins_get_through_the_scan(margins):
    stage, tall = Stage(workers=1), settings(rows=64, columns=256, **margins)
    footprint = Footprint.of(tall)
    stage.workers["w0"] = {"memory_bytes": footprint.margins_bytes + 5 * footprint.row_bytes}
    stage.wait(0.1)
    stage.save(scan := stage.accept("g/a", tall))
    for _ in range(64):
        assert all(scan.unpublished >= {task.start, task.stop - 1} for task in stage.tasks("w0"))
        for row in sorted(scan.unpublished.intersection(stage.tasks("w0")[0].rows)) if stage.tasks("w0") else ():
            stage.result("w0", scan, row)
        stage.wait(0.1)
    assert scan.state == "complete"


def test_rows_that_three_workers_have_summed_but_cannot_return_go_to_a_fourth_in_the_end():
    stage = Stage(workers=4)
    stage.save(scan := stage.accept("g/a", settings(rows=1)))
    since_s = {}

    def progress(name, _, now_s):
        return {"projections": 100, "fetched": 101, "failing_s": now_s - since_s.setdefault(name, now_s)}

    play(stage, 25, progress)
    assert len(since_s) == 3
    play(stage, 10, progress)
    assert len(since_s) == 4 and not scan.blocked


def test_a_scan_whose_fetches_hang_in_the_archive_is_blocked_before_they_time_out():
    stage, hung, _ = two_scans()
    since_s = stage.farm.fleet.now_s
    play(stage, 7.5, hangs := lambda _, task, now_s: {"hanging_s": (now_s - since_s) * (task.scan_id == hung.id)})
    assert not hung.blocked
    play(stage, 1, hangs)
    assert hung.blocked and not stage.farm.counters["backup_leases"]
