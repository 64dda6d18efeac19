"""Open bugs of scans that stall and resume."""

import contextlib

from slicefarm.model.errors import Problem
from tests.coordinator.stage import Stage, settings
from tests.known_issues.expecting import open_bug, the_bug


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
