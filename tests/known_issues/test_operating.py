"""What an operator meets after an upgrade or a loss."""

from slicefarm.engine.probe import PREVIOUS
from tests.coordinator.busy_stage import BusyStage
from tests.coordinator.stage import settings
from tests.coordinator.test_new_engine import WIDE, after_an_upgrade
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_an_upgrade_fails_no_scan_that_is_half_published():
    _, scan = after_an_upgrade(PREVIOUS, **WIDE)
    assert len(scan.publications) == 1
    with the_bug():
        assert scan.state != "failed"


@open_bug
def test_an_upgrade_of_half_the_workers_makes_no_scan_late():
    stage = BusyStage(6, gups=0.01)
    scan = stage.stream("g/old", settings(30, 256, 1200, fps=600))
    for name in "w0", "w1", "w2":
        stage.workers[f"{name}-upgraded"] = stage.workers.pop(name) | {"engine": "engine-2"}
        stage.names[f"{name}-upgraded"] = name
    stage.run(200)
    assert scan.state == "complete"
    with the_bug():
        assert stage.tails_s["g/old"] < 60
