"""Open bugs of the coordinator's pure core."""

from slicefarm.model.errors import Problem
from tests.coordinator.stage import Stage, settings
from tests.coordinator.test_archive_reruns import read_slowly, rerunning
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
