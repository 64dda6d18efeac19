"""Ignored triggers that a pvAccess bridge only names in its log. journal/ignored-triggers.md has the attempts."""

import numpy as np

from tests.bridges.beamline import Beamline
from tests.bridges.test_order import FLY, fly, named
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_an_ignored_trigger_stalls_a_scan_whose_period_is_one_tick_of_a_coarse_clock():
    beamline = Beamline("None", "None", variables=FLY | {"NumAngles": 300})
    beamline.scan(steps_s=[0.001] * 150 + [0.002] + [0.001] * 149)
    assert named(beamline) == 150
    with the_bug():
        assert beamline.assembly.scans[0].lost


@open_bug
def test_one_at_the_end_of_scattered_stamps_stalls_its_scan():
    beamlines = [fly(np.random.default_rng(seed).uniform(0, 0.5, 100), ignored=[98]) for seed in range(10)]
    lacking = [beamline.stop()[0] for beamline in beamlines]
    with the_bug():
        assert all(lacking)
