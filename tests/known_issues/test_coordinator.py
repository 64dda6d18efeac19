"""Open bugs of the coordinator's pure core."""

import contextlib
import time
from unittest.mock import Mock

import pytest

from slicefarm.coordinator.core.admitting.outlook import room_bytes, unwritten_bytes
from slicefarm.model.errors import Problem
from tests.coordinator.busy_stage import BusyStage
from tests.coordinator.stage import Stage, settings
from tests.coordinator.terms import next_term
from tests.coordinator.test_archive_reruns import read_slowly, rerunning
from tests.coordinator.test_drains import after_a_takeover_with_many_forgotten_folders
from tests.coordinator.test_reservations import stalled, wait_long
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_25_s_of_work_is_accepted_beside_a_slow_scan_that_fills_the_memory_for_a_minute():
    stage = BusyStage(6, gups=0.02, memory_gb=0.03)
    stage.stream("g/slow", settings(400, 256, 10, fps=1 / 6, flats_last=False))
    stage.run(1)
    try:
        stage.accept("h/quick", settings(60, 256, 600, fps=100, flats_last=False))
        refused_for = None
    except Problem as problem:
        refused_for = problem.extra["resource"]
    assert refused_for in (None, "memory")
    with the_bug():
        assert not refused_for


@open_bug
def test_a_scan_is_not_late_if_only_some_workers_have_memory_for_it():
    stage = BusyStage(6, gups=0.025, memory_gb=0.004)
    stage.stream("g/slow", settings(24, 256, 300, fps=10, flats_last=False))  # It fills four workers.
    stage.run(13)
    with contextlib.suppress(Problem):
        stage.stream("h/quick", settings(48, 256, 300, fps=150, deadline_s=10, flats_last=False))
    stage.run(60)
    assert not stage.farm.catalog.active()
    with the_bug():
        assert stage.tails_s.get("h/quick", 0) <= 10


@open_bug
def test_a_shared_link_that_all_but_stops_has_no_row_repeated_more_than_once():
    stage = BusyStage(6, gups=0.5)
    scan = stage.stream("g/a", settings(48, 256, 150, fps=15, deadline_s=20))
    stage.link_bytes_per_s = 1e5
    stage.run(200)
    assert scan.state == "complete"
    with the_bug():
        assert stage.updates < 2.1 * scan.settings.updates(48, 150)


@open_bug
def test_the_first_rerun_from_a_slow_archive_is_not_late():
    try:
        stage, _, rerun = rerunning()
    except Problem as problem:
        assert problem.status == 429
        return
    read_slowly(stage)
    assert rerun.reads_archive
    with the_bug():
        assert not stage.farm.overdue_scans()


@open_bug
@pytest.mark.parametrize("after", ["ten minutes", "a takeover"])
def test_a_stalled_scan_that_resumes_leaves_a_later_one_its_room(after):
    stage, scan = stalled()
    if after == "a takeover":
        stage.settle()
        stage.fail_over()
    wait_long(stage, 600 if after == "ten minutes" else 0)
    with contextlib.suppress(Problem):
        stage.accept("g/b", settings())
    stage.save(stage.farm.catalog.in_memory(scan.id), ["flats/0"])
    with the_bug():
        assert sum(map(unwritten_bytes, stage.farm.catalog.active())) <= room_bytes(stage.farm.fleet)


@open_bug
@pytest.mark.parametrize("ahead_s", [120, -120])
def test_a_tail_is_true_after_a_takeover_by_a_coordinator_with_another_wall_clock(ahead_s):
    stage = Stage()
    stage.farm.took_over(1e9)
    stage.save(scan := stage.accept("g/a", settings(rows=2, deadline_s=10)))
    stage.wait(8)
    stage.settle()
    stage.fail_over()
    stage.farm.took_over(stage.farm.unix_s + ahead_s)
    stage.wait(4)
    stage.finish(scan := stage.farm.catalog.open[scan.id])
    assert scan.state == "complete"
    with the_bug():
        assert stage.farm.status(scan).tail_s == pytest.approx(12, abs=0.2)


@open_bug
async def test_a_deadline_stays_kept_if_the_leader_dies_just_after_the_last_slice_could_be_read(monkeypatch):
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings(rows=2, deadline_s=5)))
    stage.wait(1)
    stage.finish(scan)
    stage.land_writes()  # At once, and readers of slices wait for no more.
    clock = Mock(time=Mock(return_value=scan.header.saved_at + 13), monotonic=time.monotonic)
    monkeypatch.setattr("slicefarm.coordinator.term.time", clock)
    async with next_term(stage) as term:
        status = await term.status("g/a")
    assert status.state == "complete"
    with the_bug():
        assert not status.missed_deadline


@open_bug
async def test_moving_a_forgotten_folder_away_during_a_takeover_puts_no_other_down_to_a_silent_store():
    stage, ids = await after_a_takeover_with_many_forgotten_folders()
    stage.farm.forgotten.listed({"s1": ids - {min(ids)}})
    with the_bug():
        assert stage.farm.forgotten.on("s0") == []


@open_bug
def test_a_scan_that_borrows_memory_is_not_late_for_the_sums_that_its_lender_makes_again():
    stage = BusyStage(3, gups=0.02, memory_gb=0.02)
    stage.stream("g/slow", settings(96, 256, 150, fps=1.5, flats_last=False))  # It fills every worker.
    stage.run(45)
    with contextlib.suppress(Problem):
        stage.stream("h/quick", settings(3, 256, 100, fps=100, deadline_s=3, flats_last=False))
    stage.run(20)
    assert [scan.name for scan in stage.farm.catalog.active()] == ["g/slow"]
    with the_bug():
        assert stage.tails_s.get("h/quick", 0) <= 3
