"""Open bugs of the coordinator's pure core."""

import contextlib

from slicefarm.model.errors import Problem
from tests.coordinator.busy_stage import BusyStage
from tests.coordinator.stage import settings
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
