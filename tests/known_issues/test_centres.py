"""Half a turn of a wide, even laminate fits several centres, and the search can only doubt the one that it picks."""

import pytest

from experiments.centers import periodic
from slicefarm.engine import find_center
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_a_wide_laminate_gets_its_centre_in_a_beam_that_tilts():
    made = periodic.in_a_tilting_beam("wide half turn", 9038, -0.027)
    search = find_center(made.settings, made.read_band)
    assert search.doubt or search.center == pytest.approx(made.center, abs=1)
    with the_bug():
        assert search.center == pytest.approx(made.center, abs=1)
