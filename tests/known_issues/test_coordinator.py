"""Open bugs of the coordinator's pure core."""

import contextlib

from slicefarm.model.errors import Problem
from tests.coordinator.stage import Stage, settings
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_a_rerun_is_refused_if_the_archive_has_just_proved_too_slow_for_it():
    stage = Stage()
    stage.finish(source := stage.accept("g/a", settings()))
    stage.farm.catalog.compact(source)
    stage.farm.scan_archived(source)
    slow = stage.rerun("g/slow", source)
    stage.settle()
    for second in range(70):
        stage.progress = dict.fromkeys(stage.workers, second // 2)
        stage.wait(1)
    assert slow.reads_archive and stage.farm.overdue_scans() == ["g/slow"]
    stage.farm.scan_cancelled(slow)
    with contextlib.suppress(Problem):
        stage.rerun("g/same", source)
    with the_bug():
        assert not stage.farm.catalog.entry("g/same")
