"""Open bugs of the coordinator's pure core."""

import contextlib

from slicefarm.model.errors import Problem
from tests.coordinator.busy_stage import BusyStage
from tests.coordinator.stage import Stage, settings
from tests.coordinator.test_archive_reruns import read_slowly, rerunning
from tests.coordinator.test_queueing import JOB
from tests.known_issues.expecting import open_bug, the_bug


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
def test_a_scan_that_is_declared_two_seconds_early_meets_its_deadline():
    stage = BusyStage(3, gups=50)
    early = stage.accept("a/early", settings(rows=128, angles=3000, fps=1000, deadline_s=20))
    stage.run(2)
    with contextlib.suppress(Problem):
        for group in range(6):
            stage.stream(f"b{group}/later", JOB)
    stage.begin(early)
    stage.run(200)
    with the_bug():
        assert stage.tails_s["a/early"] <= 20


@open_bug
def test_a_tail_counts_a_slow_last_write_although_its_leader_then_dies():
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings(rows=2, deadline_s=5)))
    stage.wait(1)
    stage.finish(scan)
    stage.farm.clock_advanced(15)
    stage.settle()
    stage.fail_over()
    status = stage.farm.status(stage.farm.catalog.in_memory(scan.id))
    assert status.state == "complete"
    with the_bug():
        assert status.missed_deadline
