"""What can still go wrong with frames that come straight from a detector."""

from tests.bridges.beamline import Beamline
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_a_series_that_is_stopped_before_its_only_darks_does_not_wait_for_them():
    (beamline := Beamline("Start", "End")).assembly.chosen = {"window": 4}
    beamline.scan(abort_at=7)
    lacking = beamline.stop()
    with the_bug():
        assert lacking == {0: []}
