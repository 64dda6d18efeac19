"""Series with a long stretch of bad volumes."""

from tests.coordinator.stage import Stage
from tests.coordinator.test_series_admission import series as series_settings
from tests.coordinator.test_series_bad_frames import refuse, work
from tests.coordinator.test_series_endings import send
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_the_sound_volumes_after_a_stretch_that_a_step_refuses_keep_their_deadline():
    stage = Stage(workers=1)
    series = stage.accept("g/a", series_settings(10, rows=2, columns=16, fps=100, window=4, stride=4))
    stage.save(series, ["flats/0"])
    send(stage, series, range(800))
    stage.farm.segments.end_at(series, 800)
    work(stage, series, 60, range(40, 520), refuse)
    assert series.failed and series.status().final_volumes >= 10
    with the_bug():
        assert series.status().final_volumes == 80
