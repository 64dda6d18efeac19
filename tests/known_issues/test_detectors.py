"""What can still go wrong with frames that come straight from a detector."""

import pytest

from tests.bridges import test_order
from tests.bridges.beamline import Beamline
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_a_series_that_is_stopped_before_its_only_darks_does_not_wait_for_them():
    (beamline := Beamline("Start", "End")).assembly.chosen = {"window": 4}
    beamline.scan(abort_at=7)
    lacking = beamline.stop()
    with the_bug():
        assert lacking == {0: []}


@open_bug
@pytest.mark.parametrize("tick_s", [1 / 64, 0.001])
def test_a_clock_that_ticks_just_over_once_a_frame_costs_no_frame(tick_s):
    with the_bug():
        test_order.test_a_coarse_clock_costs_no_frame_and_hides_no_ignored_trigger(tick_s, ticks=1.02)
