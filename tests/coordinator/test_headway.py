"""Health names a scan that has its frames and makes no progress."""

from slicefarm.coordinator.core.health.verdict import judge
from tests.coordinator.busy_stage import BusyStage
from tests.coordinator.stage import Stage, settings
from tests.coordinator.test_series_admission import save, series


def stuck(stage):
    return [(alarm.level, alarm.detail) for alarm in judge(stage.farm, "leader").alarms if alarm.code == "scan_stuck"]


def test_scans_and_series_that_get_nowhere_are_named_until_they_move():
    stage = Stage(workers=1, stall_after_s=600)
    stage.accept("g/lacking", settings(4, 256, deadline_s=600))
    stage.save(stage.accept("g/whole", settings(4, 256, deadline_s=600)))
    save(stage, stage.accept("g/series", series(10, 8, 16, fps=32, window=16)), 20)
    stage.wait(25)
    assert not stuck(stage)
    stage.wait(10)
    ((level, detail),) = stuck(stage)
    assert level == "alarm" and "(g/whole, g/series)" in detail
    stage.progress["w0"] = 5
    stage.wait(1.5)
    assert not stuck(stage)


def test_a_scan_that_waits_its_turn_is_not_named():
    stage = BusyStage(1, gups=0.01)
    for name in "g/first", "g/second":
        stage.stream(name, settings(12, 256, 800, fps=400, deadline_s=600))
    for _ in range(30):
        stage.run(5)
        assert not stuck(stage)
    assert stage.tails_s["g/second"] > 100
