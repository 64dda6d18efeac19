"""Open bugs in how scans share the cluster."""

import contextlib

from slicefarm.model.errors import Problem
from tests.coordinator.busy_stage import BusyStage
from tests.coordinator.stage import Stage, settings
from tests.known_issues.expecting import open_bug, the_bug
from tests.store.test_gate import first_scans_share


@open_bug
def test_a_group_whose_stalled_scans_resume_runs_only_its_share(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.core.admitting.admission.MAX_ACTIVE_SCANS", 2)
    stage, tiny = Stage(), settings(1, 16, 180, fps=1)
    stage.accept("other/first", tiny)
    paused = stage.accept("g/paused", tiny)
    stage.wait(16)
    with contextlib.suppress(Problem):
        stage.accept("g/next", tiny)
    stage.save(paused, ["flats/0"])
    with the_bug():
        assert len(stage.farm.catalog.active()) == 1


@open_bug
async def test_the_first_of_three_scans_gets_more_than_a_third_of_a_slow_disk():
    share = await first_scans_share(3)
    with the_bug():
        assert share > 1.2 / 3


@open_bug
def test_a_scan_that_fits_if_its_frames_come_in_order_is_accepted():
    stage = BusyStage(3, gups=0.02)
    with contextlib.suppress(Problem):
        stage.accept("g/a", settings(39, 256, 720, fps=15, deadline_s=15))
    with the_bug():
        assert stage.farm.catalog.active()
