"""The engine, the report and the file readers get some scans wrong, and do not say so."""

import numpy as np
import pytest

from experiments.centers import periodic
from experiments.checks.awkward import AWKWARD, dense_in_a_swaying_beam, porous
from experiments.checks.mixups import SOUND, Case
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
def test_a_sound_wide_laminate_has_no_finding():
    found = report(AWKWARD["wide plates"](random_scan(223)))
    with the_bug():
        assert codes(found) == []


@open_bug
def test_sound_flats_in_a_beam_that_has_settled_are_not_doubted():
    found = report(SOUND["a beam that settled"](1002))
    with the_bug():
        assert codes(found) == []


@open_bug
def test_interlaced_angles_of_a_round_sample_in_a_swaying_beam_are_not_blamed():
    found = report(dense_in_a_swaying_beam(random_scan(2)).but(rows=6))
    with the_bug():
        assert "wrong_angles" not in codes(found)


@open_bug
def test_a_beam_that_falls_does_not_make_a_wide_porous_sample_unmirrored():
    found = report(porous(random_scan(210), size=1.5).but(drift=0.2))
    with the_bug():
        assert codes(found) == []


@open_bug
def test_a_beam_that_drops_does_not_make_a_sample_swing_into_view_suddenly():
    tiny = random_scan(28).but(size=0.02, off_axis=2.2)
    beam = np.where(np.arange(len(tiny.angles)) < 40, 1, 0.5)[:, None]
    refusal = Case.of(tiny.but(spoil=lambda transmission: transmission * beam)).refusal()
    with the_bug():
        assert not refusal
