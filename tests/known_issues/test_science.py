"""The engine, the report and the file readers get some scans wrong, and do not say so."""

import numpy as np
import pytest

from experiments import tubes
from experiments.centers import periodic
from experiments.checks.scans import FAULTY, GOOD, TROUBLED, Made, random_scan
from slicefarm import engine
from tests.engine.test_bad_frames import listed, scan, spoil
from tests.engine.test_bad_pixels import distance, result
from tests.engine.test_check import codes, report
from tests.known_issues.expecting import open_bug, the_bug
from tests.sources.conftest import h5  # noqa: F401


@open_bug
def test_a_centre_behind_stripes_is_right_or_doubted():
    made = TROUBLED["five stripes: round"](random_scan(3046)).but(rows=16)
    search = engine.find_center(made.settings, made.read_band)
    with the_bug():
        assert search.doubt or search.center == pytest.approx(made.center, abs=1)


@open_bug
def test_flats_that_show_a_faint_wide_sample_do_not_spoil_the_slice():
    settings, frames = scan(radius=1.2, attenuation=0.08)
    clean, _ = result(settings, frames)
    spoil(frames, "flats", [7, 8, 9], "sample")
    image, flaws = result(settings, frames)
    with the_bug():
        assert listed(flaws) or distance(image, clean) < 0.1


@open_bug
def test_many_flats_among_the_first_projections_are_left_out():
    settings, frames = scan()
    spoil(frames, "projections", numbers := list(range(36)), "flat")
    _, flaws = result(settings, frames)
    with the_bug():
        assert listed(flaws) == [("projections", "no_sample", numbers)]


@open_bug
def test_a_wide_samples_tilt_is_right_or_unknown():
    found = report(GOOD["wide"](random_scan(2002)).but(rows=256, grain_height=0.03, tilt_deg=1))
    with the_bug():
        assert found.tilt_deg is None or found.tilt_deg == pytest.approx(1, abs=0.1)


@open_bug
def test_a_lean_of_three_degrees_is_named():
    found = report(GOOD["wide"](random_scan(2000)).but(rows=256, grain_height=0.03, lean_deg=3))
    with the_bug():
        assert not FAULTY["wide: a lean"][1].isdisjoint(codes(found))


@open_bug
def test_a_tilt_that_moves_the_axis_by_over_a_column_is_a_finding():
    found = report(Made(rows=256, tilt_deg=0.3, grain_height=0.1, given_px=None))
    assert found.tilt_deg == pytest.approx(0.3, abs=0.03)  # 1.3 columns, from the first row to the last
    with the_bug():
        assert "tilt" in codes(found)


@open_bug
def test_a_ring_strength_leaves_a_small_tube_of_grains_alone():
    made, density = tubes.random_scan("tube", 23)
    change = tubes.slice_of(made, ring_strength=3, bin=2) - tubes.slice_of(made, bin=2)
    with the_bug():
        assert np.abs(change).max() < 0.1 * density


@open_bug
def test_half_a_turn_of_a_wide_array_gets_its_centre():
    made = periodic.random_scan(periodic.fibres, "wide half turn", 0)
    search = engine.find_center(made.settings, made.read_band)
    assert search.doubt or search.center == pytest.approx(made.center, abs=1)
    with the_bug():
        assert search.center == pytest.approx(made.center, abs=1)
