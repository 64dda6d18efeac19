"""What holds where the frames cannot show the truth. See journal/limits-of-the-inputs.md."""

import numpy as np
import pytest

from experiments.centers.periodic import in_a_tilting_beam, integrals
from experiments.checks.awkward import porous
from experiments.checks.scans import FAULTY, GOOD, random_scan
from slicefarm.engine import find_center
from tests.engine.test_check import codes, report


def test_a_tilt_that_the_noise_hides_gets_no_made_up_value():
    found = report(porous(random_scan(4), tilt_deg=3.14, size=1.5))
    assert found.tilt_deg is None or found.tilt_deg == pytest.approx(3.14, abs=0.5)


@pytest.mark.parametrize(("fault", "hiding"), [("a full turn declared as half", 7), ("sorted by name", 9)])
def test_wrong_angles_are_named_in_enough_light_and_without_it_no_sound_scan_is_blamed(fault, hiding):
    wide = GOOD["wide"](random_scan(0)).but(counts=18_000)
    assert codes(report(FAULTY[fault][0](wide)))
    assert "wrong_angles" not in codes(report(wide.but(attenuation=hiding)))


def test_half_a_turn_of_a_perfect_laminate_fits_another_centre_in_a_beam_that_tilts_so_the_search_doubts():
    made, half_period = in_a_tilting_beam("wide half turn", 9038, -0.027), 17.92
    first, mirrored_last = (integrals(made.parts, np.zeros(1), 400, made.center + 2 * k)[0] for k in (0, half_period))
    overlap = np.arange(100, 400)
    beam = np.polynomial.Polynomial.fit(overlap, mismatch := (first - mirrored_last)[overlap], 1)(overlap)
    assert np.ptp(beam) < 0.07 and (mismatch - beam).std() < made.counts**-0.5 / 5
    assert "also match about" in find_center(made.settings, made.read_band).doubt
