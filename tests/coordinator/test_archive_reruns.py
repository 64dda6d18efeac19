"""Re-runs whose frames are in an archive that is slow, away or damaged."""

import pytest

from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Rerun
from slicefarm.model.scan import MAX_DEADLINE_S
from tests.coordinator.stage import Stage, settings
from tests.coordinator.test_progress import play


def rerunning(**asked):
    stage = Stage()
    stage.finish(source := stage.accept("g/a", settings()))
    stage.farm.catalog.compact(source)
    stage.farm.upkeep.scan_archived(source)
    rerun = stage.rerun("g/first", source, **asked)
    stage.settle()
    return stage, source, rerun


def read_slowly(stage):
    for second in range(70):
        stage.progress = dict.fromkeys(stage.workers, second // 2)
        stage.wait(1)
    stage.progress = {}


def test_a_rerun_is_refused_if_the_archive_has_just_proved_too_slow_for_it():
    stage, source, slow = rerunning()
    read_slowly(stage)
    assert slow.reads_archive
    stage.farm.lifecycle.scan_cancelled(slow)
    with pytest.raises(Problem, match="archive") as raised:
        stage.rerun("g/same", source)
    assert raised.value.status == 429 and not stage.farm.catalog.entry("g/same")
    assert raised.value.extra["needed"] == pytest.approx(200, rel=0.3)
    assert stage.rerun("g/patient", source, deadline_s=400) and stage.accept("g/live", settings())


def test_an_archive_that_was_slow_is_tried_again_in_time():
    stage, source, slow = rerunning()
    read_slowly(stage)
    stage.farm.lifecycle.scan_cancelled(slow)
    stage.wait(800)
    assert stage.rerun("g/same", source)


def test_the_archive_is_not_blamed_for_workers_that_have_frames_to_add():
    stage, source, slow = rerunning()
    play(stage, 40, lambda _, __, now_s: {"projections": int(now_s / 2), "fetched": int(now_s / 2) + 20})
    stage.farm.lifecycle.scan_cancelled(slow)
    assert stage.rerun("g/same", source)


@pytest.mark.parametrize(
    ("lost", "unreachable", "state"),
    [
        (["projections/7"], [], "failed"),
        ([], ["projections/7"], "reconstructing"),
        (["slices/7"], [], "reconstructing"),
    ],
)
def test_a_rerun_fails_if_a_frame_that_it_needs_is_lost_but_waits_for_one_that_is_away(lost, unreachable, state):
    stage, source, rerun = rerunning()
    stage.farm.losses.found(source, lost, unreachable)
    play(stage, 60, lambda _, __, now_s: {"failing_s": now_s})
    assert rerun.state == state
    assert state != "failed" or "projections/7" in rerun.status().warnings[0]


def test_an_archive_that_takes_some_seconds_to_wake_is_not_taken_for_a_slow_one():
    stage, source, first = rerunning()
    stage.wait(7)
    for projections in (1, 50, 100):
        stage.progress = dict.fromkeys(stage.workers, projections)
        stage.wait(0.2)
    stage.farm.lifecycle.scan_cancelled(first)
    assert stage.rerun("g/same", source)


def test_a_quick_rerun_shows_that_the_archive_has_recovered():
    stage, source, slow = rerunning()
    read_slowly(stage)
    stage.farm.lifecycle.scan_cancelled(slow)
    patient = stage.rerun("g/patient", source, deadline_s=400)
    stage.settle()
    for projections in range(0, 101, 10):
        stage.progress = dict.fromkeys(stage.workers, projections)
        stage.wait(0.2)
    stage.farm.lifecycle.scan_cancelled(patient)
    assert stage.rerun("g/same", source)


def test_the_first_rerun_is_refused_if_the_probe_finds_the_archive_too_slow():
    stage, source, first = rerunning()
    stage.farm.lifecycle.scan_cancelled(first)
    stage.farm.fleet.meters.archive.probed(1e5)
    with pytest.raises(Problem, match="archive is too slow"):
        stage.rerun("g/same", source)
    assert stage.rerun("g/patient", source, deadline_s=4000)


def test_a_rerun_that_the_archive_makes_late_raises_the_alarm():
    stage, _, first = rerunning()
    assert stage.farm.statuses.of(first).time_left_s
    read_slowly(stage)
    assert stage.farm.tails.overdue_scans() == ["g/first"]
    stage.finish(first)
    stage.settle()
    assert (first.status().tail_s, stage.farm.counters["missed_deadlines"]) == (70, 1)


def test_a_rerun_from_the_archive_that_is_late_for_another_cause_raises_the_alarm():
    stage, _, _ = rerunning()
    play(stage, 70, lambda _, __, now_s: {"projections": int(now_s / 2), "fetched": int(now_s / 2) + 20})
    assert stage.farm.tails.overdue_scans() == ["g/first"]


@pytest.mark.parametrize("short", ["archive", "compute"])
@pytest.mark.parametrize("deadline_s", [60, MAX_DEADLINE_S])
def test_a_refused_rerun_is_told_only_what_it_can_change(short, deadline_s):
    stage, source, first = rerunning()
    stage.farm.lifecycle.scan_cancelled(first)
    stage.farm.fleet.meters.archive.probed(1)
    stage.workers = {name: {"gups": 1e-5 if short == "compute" else 50} for name in stage.workers}
    stage.wait(0.2)
    with pytest.raises(Problem, match=short) as raised:
        stage.rerun("g/same", source, deadline_s=deadline_s)
    told = raised.value.detail.lower()
    assert "fewer slices" in told and "fps" not in told and ("deadline_s" in told) == (deadline_s < MAX_DEADLINE_S)


def test_a_rerun_that_only_borrows_archived_flats_is_judged_for_those_alone():
    stage, lender, first = rerunning()
    stage.farm.lifecycle.scan_cancelled(first)
    stage.finish(source := stage.accept("g/b", settings()))
    stage.farm.fleet.meters.archive.probed(1e5)
    with pytest.raises(Problem, match="archive is too slow"):
        stage.rerun("g/whole", lender)
    stage.farm.accepting.rerun_requested("g/flats", source, Rerun(flats_from="g/a"), "f" * 16, lender=lender)
    assert stage.farm.catalog.open["f" * 16].reads_archive
