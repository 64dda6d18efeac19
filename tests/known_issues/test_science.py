"""The engine, the report and the file readers get some scans wrong, and do not say so."""

import pytest

from experiments.centers import periodic
from experiments.checks.awkward import porous
from experiments.checks.mixups import SOUND
from experiments.checks.scans import random_scan
from slicefarm import engine
from tests.engine.test_check import codes, report
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
@pytest.mark.parametrize("sample", ["plates", "fibres"])
def test_half_a_turn_of_a_wide_laminate_or_noisy_array_gets_its_centre(sample):
    made = periodic.random_scan(periodic.SAMPLES[sample], "wide half turn", 2)
    search = engine.find_center(made.settings, made.read_band)
    assert search.doubt or search.center == pytest.approx(made.center, abs=1)
    with the_bug():
        assert search.center == pytest.approx(made.center, abs=1)


@open_bug
def test_sound_flats_in_a_beam_that_has_settled_are_not_doubted():
    found = report(SOUND["a beam that settled"](1002))
    with the_bug():
        assert codes(found) == []


@open_bug
def test_a_beam_that_falls_does_not_make_a_wide_porous_sample_unmirrored():
    found = report(porous(random_scan(210), size=1.5).but(drift=0.2))
    with the_bug():
        assert codes(found) == []
