"""The search gets some centres wrong, although the frames show the right one."""

import numpy as np
import pytest

from experiments.centers import drifting, hidden, periodic
from experiments.checks.scans import random_scan
from slicefarm.engine import find_center
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_a_wrong_centre_is_doubted():
    outcome, about = drifting.trial(281, sparse=True)  # Half a turn of a wide tube.
    with the_bug():
        assert outcome != "WRONG", about


@open_bug
def test_a_wide_laminate_gets_its_centre_in_a_beam_that_tilts():
    made = periodic.in_a_tilting_beam("wide half turn", 9038, -0.027)
    search = find_center(made.settings, made.read_band)
    assert search.doubt or search.center == pytest.approx(made.center, abs=1)
    with the_bug():
        assert search.center == pytest.approx(made.center, abs=1)


@open_bug
def test_a_wide_sample_with_an_opaque_inclusion_gets_the_centre_that_its_doubt_names():
    made = hidden.FAMILIES["an inclusion, wide half turn"](17)
    search = find_center(made.settings, made.read_band)
    with the_bug():
        assert search.center == pytest.approx(made.center, abs=1)


@open_bug
def test_a_scan_in_wide_steps_whose_first_views_are_partly_blocked_gets_its_centre():
    made = random_scan(2).but(rows=6, given_px=None, angles=np.arange(72) * 2.5)
    (shade := np.ones((len(made.angles), made.columns)))[:4, :128] = 0.2
    search = find_center(made.settings, made.but(spoil=lambda light: light * shade).read_band)
    with the_bug():
        assert search.center == pytest.approx(made.center, abs=1)
