"""The engine, the report and the file readers get some scans wrong, and do not say so."""

import numpy as np
import pytest

from experiments.centers import periodic
from experiments.checks.awkward import dense_in_a_swaying_beam, porous
from experiments.checks.mixups import SOUND, Case
from experiments.checks.scans import random_scan
from slicefarm import engine
from tests.engine.test_check import codes, report
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_a_wide_laminate_gets_its_centre_in_a_beam_that_tilts():
    made = periodic.in_a_tilting_beam("wide half turn", 9038, -0.027)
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


@open_bug
def test_no_round_sample_in_a_swaying_beam_is_refused():
    found = report(dense_in_a_swaying_beam(random_scan(9109)).but(rows=6))
    with the_bug():
        assert "wrong_angles" not in codes(found)


@open_bug
def test_no_sample_that_swings_into_view_after_the_beam_drops_is_refused():
    small = random_scan(9102).but(size=0.12, off_axis=2.2)
    beam = np.where(np.arange(len(small.angles)) < 40, 1, 0.5)[:, None]
    refusal = Case.of(small.but(spoil=lambda transmission: transmission * beam)).refusal()
    with the_bug():
        assert not refusal
