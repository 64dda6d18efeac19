"""Open bugs of work that was not forecast."""

from tests.coordinator.stage import Stage, settings
from tests.coordinator.test_series_admission import series
from tests.coordinator.test_series_rescues import send
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_a_late_flats_backlog_still_gives_way_after_a_takeover():
    stage, scan_ids = Stage(workers=3), ("a" * 16, "b" * 16)
    stage.workers = {name: {"gups": 0.01} for name in stage.workers}
    stage.wait(0.1)
    request = stage.farm.accepting.scan_requested
    request("g/held", series(600, 12, 256, fps=15, window=90, deadline_s=12), scan_ids[0], stage.farm.unix_s)
    send(stage, held := stage.farm.catalog.open[scan_ids[0]], 600, fps=15)
    request("h/other", settings(12, 256, 200, fps=100, deadline_s=18), scan_ids[1], stage.farm.unix_s)
    stage.save(held, ["flats/0"])
    stage.settle()
    stage.fail_over()
    held, other = (stage.farm.catalog.open[scan_id] for scan_id in scan_ids)
    stage.save(held, ["flats/0"])
    stage.save(other)
    send(stage, held, 600, fps=600)
    send(stage, held, 90, fps=15)
    with the_bug():
        assert other.rescue < held.rescue
