"""Open bugs of the coordinator's pure core."""

from slicefarm.model.errors import Problem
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
