"""The engine, the report and the file readers get some scans wrong, and do not say so."""

import pytest

from experiments.centers import periodic
from experiments.checks.scans import FAULTY, GOOD, random_scan
from slicefarm import engine
from tests.engine.test_bad_frames import listed, scan, spoil
from tests.engine.test_bad_pixels import distance, result
from tests.engine.test_check import codes, report
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_flats_that_show_a_faint_wide_sample_do_not_spoil_the_slice():
    settings, frames = scan(radius=1.2, attenuation=0.08)
    clean, _ = result(settings, frames)
    spoil(frames, "flats", [7, 8, 9], "sample")
    image, flaws = result(settings, frames)
    with the_bug():
        assert listed(flaws) or distance(image, clean) < 0.1


@open_bug
def test_a_lean_of_three_degrees_is_named():
    found = report(GOOD["wide"](random_scan(2000)).but(rows=256, grain_height=0.03, lean_deg=3))
    with the_bug():
        assert not FAULTY["wide: a lean"][1].isdisjoint(codes(found))


@open_bug
def test_half_a_turn_of_a_wide_array_gets_its_centre():
    made = periodic.random_scan(periodic.fibres, "wide half turn", 0)
    search = engine.find_center(made.settings, made.read_band)
    assert search.doubt or search.center == pytest.approx(made.center, abs=1)
    with the_bug():
        assert search.center == pytest.approx(made.center, abs=1)
