"""One group cannot take all the capacity or disk from the others."""

import pytest

from slicefarm.model.errors import Problem
from tests.coordinator.stage import Stage, kestrel, settings
from tests.coordinator.test_admission import refusal
from tests.coordinator.test_series_admission import save, series

PATIENT = settings(rows=64, angles=3000, fps=1000, deadline_s=86_400)  # 16 s of computing on one worker


def fill_queue(stage, group, each=PATIENT):
    for number in range(20):
        try:
            stage.save(stage.accept(f"{group}/{number}", each), ["flats/0"])
        except Problem as problem:
            return number, problem.extra["resource"]
    return 20, None


def test_a_group_that_is_alone_may_queue_as_much_as_its_deadlines_allow():
    assert fill_queue(Stage(workers=3), "hog") == (20, None)


def test_among_others_its_queue_is_held_to_a_minute_whatever_its_deadlines():
    stage = Stage(workers=3)
    stage.finish(stage.accept("other/earlier", settings()))
    assert fill_queue(stage, "hog") == (7, "share")


def test_while_another_group_waits_it_is_held_to_its_share_so_that_the_other_gets_in():
    stage, live = Stage(workers=3), settings(rows=64, angles=3000, fps=1000)
    fill_queue(stage, "hog", settings(rows=64, angles=3000, fps=1000, deadline_s=3600))
    assert refusal(stage, "other/live", live)["waiting_may_help"]
    for scan in stage.farm.catalog.active()[:16]:
        stage.finish(scan)
    assert refusal(stage, "hog/more", PATIENT)["resource"] == "share"
    stage.accept("other/live", live)
    stage.accept("hog/more", PATIENT)
    assert stage.farm.admission.waiting == {}


def test_one_groups_series_of_kestrel_scans_is_not_held_back_by_idle_groups():
    stage = Stage(workers=64, link_mb_s=1000)
    stage.finish(stage.accept("other/earlier", settings()))
    stage.save(stage.accept("g/a", kestrel()))
    assert stage.accept("g/b", kestrel())


def test_a_group_keeps_at_most_its_share_of_the_disks_until_it_archives_or_deletes():
    stage = Stage(workers=64, free_gb=150, archive_dir="/archive")
    stage.finish(stage.accept("other/earlier", settings()))
    stage.finish(first := stage.accept("hog/a", kestrel()))
    stage.free_gb = 101
    stage.wait(0.1)
    assert refusal(stage, "hog/b", kestrel())["resource"] == "share"
    stage.farm.upkeep.scan_archived(first)
    assert stage.accept("hog/b", kestrel())


def test_a_link_whose_directions_share_one_rate_carries_less():
    for shared in (False, True):
        stage = Stage(workers=64, link_mb_s=1000, link_shared=shared)
        stage.accept("g/a", exact := kestrel(tolerance=0))
        assert refusal(stage, "g/b", exact)["resource"] == "link" if shared else stage.accept("g/b", exact)


def test_the_time_left_counts_the_frames_to_come_and_the_link():
    stage = Stage(workers=64, link_mb_s=1000)
    assert 53 < stage.farm.statuses.of(stage.accept("g/a", kestrel(tolerance=0))).time_left_s < 56
    stage = Stage(workers=64, link_mb_s=1000)
    assert 39 < stage.farm.statuses.of(stage.accept("g/a", kestrel())).time_left_s < 43


def test_a_long_job_lets_another_groups_scans_pass_if_it_has_no_deadline():
    stage, live = Stage(workers=3), settings(rows=64, angles=3000, fps=1000)
    stage.save(job := stage.accept("hog/long", kestrel(deadline_s=310)))  # 258 s of computing
    assert refusal(stage, "hog/live", live)["resource"] == "compute"
    assert refusal(stage, "other/live", live)["resource"] == "compute"
    stage.farm.lifecycle.scan_cancelled(job)

    stage.save(job := stage.accept("hog/longer", kestrel(deadline_s=86_400)))
    passing = stage.accept("other/live", live)
    assert stage.farm.catalog.active() == [passing, job]
    assert refusal(stage, "hog/more", kestrel(deadline_s=86_400))["resource"] == "share"
    stage.save(passing)
    stage.wait(0.1)
    assert stage.report("w0", []).tasks[0].scan_id == passing.id
    stage.settle()
    stage.fail_over()
    assert [scan.name for scan in stage.farm.catalog.active()] == ["other/live", "hog/longer"]


def test_among_others_a_job_that_would_keep_them_out_for_over_a_minute_must_have_no_deadline():
    stage = Stage(workers=3)
    stage.finish(stage.accept("other/earlier", settings()))
    for deadline_s in 310, 600, 86_399:
        assert refusal(stage, "hog/long", kestrel(deadline_s=deadline_s))["resource"] == "share"
    assert stage.accept("hog/long", kestrel(deadline_s=86_400))


def test_a_group_whose_stalled_scans_resume_beyond_its_share_keeps_no_other_out(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.core.admitting.admission.MAX_ACTIVE_SCANS", 6)
    stage, tiny = Stage(), settings(1, 16, 180, fps=1)
    stage.accept("other/first", tiny)
    paused = [stage.accept(f"b/{number}", tiny) for number in range(3)]
    stage.wait(16)
    for number in range(3, 6):
        stage.accept(f"b/{number}", tiny)
    for scan in paused:
        stage.save(scan, ["flats/0"])
    assert len(stage.farm.catalog.active()) == 6 and refusal(stage, "b/6", tiny)
    for group in "cde":
        stage.accept(f"{group}/a", tiny)
    assert refusal(stage, "f/a", tiny)["resource"] == "scans"


def resumed_beyond_their_places(monkeypatch, groups):
    """Two of g's scans stall, these groups take the places, and the two get frames again."""
    monkeypatch.setattr("slicefarm.coordinator.core.admitting.admission.MAX_ACTIVE_SCANS", 4)
    stage, tiny = Stage(), settings(1, 16, 180, fps=1)
    paused = [stage.accept(f"g/paused{number}", tiny) for number in range(2)]
    stage.wait(16)
    others = [stage.accept(f"{group}/{number}", tiny) for number, group in enumerate(groups)]
    for scan in paused:
        stage.save(scan, ["flats/0"])
    stage.wait(1)
    return stage, paused, others


def worked_on(stage):
    return {task.scan_id for worker in stage.workers for task in stage.tasks(worker)}


@pytest.mark.parametrize("groups", ["ggh", "gggg", "hhij"])
def test_a_resumed_scan_runs_only_once_it_has_a_place_and_gets_that_before_a_new_scan(monkeypatch, groups):
    stage, paused, others = resumed_beyond_their_places(monkeypatch, groups)
    assert worked_on(stage) == {scan.id for scan in others}
    assert all(stage.farm.statuses.of(scan).waiting_for_workers for scan in paused)
    stage.finish(others.pop(0))
    assert refusal(stage, "g/new", settings(1, 16, 180, fps=1))
    for scan in paused:
        stage.wait(1)
        assert worked_on(stage) == {each.id for each in (*others, scan)}
        stage.finish(scan)


def test_a_new_leader_knows_which_resumed_scans_await_a_place(monkeypatch):
    stage, _, others = resumed_beyond_their_places(monkeypatch, "ggh")
    stage.settle()
    stage.fail_over()
    stage.wait(2)
    assert worked_on(stage) == {scan.id for scan in others}


def test_a_resumed_series_without_a_place_gets_workers_only_for_its_whole_volumes(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.core.admitting.admission.MAX_ACTIVE_SCANS", 1)
    stage = Stage()
    paused = stage.accept("g/paused", series(10, 8, 16, fps=32, window=16))
    stage.wait(16)
    other = stage.accept("g/next", settings(1, 16, 180, fps=1))
    save(stage, paused, 20)
    stage.wait(1)
    assert worked_on(stage) == {other.id, paused.open[0].id}
    stage.finish(other)
    stage.wait(1)
    assert paused.open[1].id in worked_on(stage)


def test_a_resumed_scan_needs_no_place_once_it_has_all_its_frames_and_keeps_no_group_out(monkeypatch):
    stage, paused, _ = resumed_beyond_their_places(monkeypatch, "ggh")
    stage.save(paused[0])
    stage.wait(0.2)
    assert paused[0].id in worked_on(stage) and not stage.farm.statuses.of(paused[0]).waiting_for_workers
    assert stage.accept("i/new", settings(1, 16, 180, fps=1))


def test_a_second_group_takes_no_place_from_scans_that_have_resumed(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.core.admitting.admission.MAX_ACTIVE_SCANS", 10)
    stage, tiny = Stage(), settings(1, 16, 180, fps=1)
    paused = [stage.accept(f"g/{number}", tiny) for number in range(9)]
    stage.wait(16)
    for scan in paused:
        stage.save(scan, ["flats/0"])
    stage.wait(0.2)
    stage.accept("h/new", tiny)
    stage.wait(0.2)
    assert len(worked_on(stage)) == 10
