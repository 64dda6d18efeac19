"""Ignored triggers that a pvAccess bridge only names in its log. journal/ignored-triggers.md has the attempts."""

import numpy as np

from tests.bridges.test_order import fly
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_an_ignored_trigger_at_the_end_of_scattered_stamps_stalls_its_scan():
    beamlines = [fly(np.random.default_rng(seed).uniform(0, 0.5, 100), ignored=[98]) for seed in range(10)]
    lacking = [beamline.stop()[0] for beamline in beamlines]
    with the_bug():
        assert all(lacking)
