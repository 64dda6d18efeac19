"""A centre that the boldest views suggest is held against what turns, all through the scan."""

import numpy as np
import pytest

from experiments.centers import drifting, hidden, periodic
from experiments.centers.periodic import Rods, grains
from experiments.checks.scans import TROUBLED, random_scan
from slicefarm.engine import find_center
from slicefarm.engine.center.review import Review
from slicefarm.engine.flat_field import flat_field
from slicefarm.model.engines import for_engine
from slicefarm.model.errors import Problem
from tests.engine.test_check import codes, report


def error_of(scan):
    return abs(find_center(scan.settings, scan.read_band).center - scan.center)


def test_a_half_acquisition_of_two_sheets_is_not_centred_on_one_of_them():
    sheets = [(place, 6, 130, 0.004) for place in (-93, 91)]
    assert error_of(Rods(sheets, np.arange(720) * 0.5, columns=400, center=78.0)) < 0.2


@pytest.mark.parametrize("seed", [4141, 4150])
def test_a_faint_sample_in_a_furnace_gets_its_own_centre(seed):
    assert error_of(TROUBLED["a furnace: faint"](random_scan(seed).but(rows=4))) < 0.3


@pytest.mark.parametrize(
    ("name", "seed"),
    [
        ("sheets, half acquisition", 7),  # It is wide, and so first searched in a part of its turn.
        ("sheets, half acquisition", 2010),  # It was refused.
        ("sheets, wide full turn", 12),
        ("sheets, half turn in view", 23),
        ("an inclusion, wide half turn", 2),
        ("five stripes: faint", 16),
    ],
)
def test_something_bold_does_not_hide_the_axis(name, seed):
    assert hidden.trial(name, seed).startswith("right")


@pytest.mark.parametrize("seed", [2107, 2167, 2230])
def test_a_beam_that_drifts_overrules_no_right_centre(seed):
    assert drifting.trial(seed)[0].startswith("right")


def test_the_outlines_of_opaque_parts_give_the_centre_and_the_doubt_stays():
    scan = hidden.FAMILIES["an inclusion, wide half turn"](17)
    search = find_center(scan.settings, scan.read_band)
    assert search.center == pytest.approx(scan.center, abs=0.2) and "suggest 138.2" in search.doubt


def in_wide_steps_and_blocked_at_first(rows):
    scan = random_scan(2).but(rows=rows, given_px=None, angles=np.arange(72) * 2.5)
    (shade := np.ones((len(scan.angles), scan.columns)))[:4, :128] = 0.2
    return scan.but(spoil=lambda light: light * shade)


@pytest.mark.parametrize("rows", [6, 200])
def test_the_centre_of_mass_serves_where_the_first_views_are_partly_blocked(rows):
    assert error_of(in_wide_steps_and_blocked_at_first(rows)) < 0.3


def test_a_vague_match_at_the_ends_of_a_half_turn_that_stops_short_is_right_or_doubted():
    assert drifting.trial(281, sparse=True)[0] != "WRONG"


def test_a_scan_of_release_0_10_keeps_the_centre_that_it_gave():
    scans = hidden.FAMILIES["an inclusion, wide half turn"](17), in_wide_steps_and_blocked_at_first(6)
    assert [find_center(for_engine("fourier-9", one.settings), one.read_band).center for one in scans] == [
        138.21,
        127.5,
    ]


def test_the_noise_behind_something_opaque_refutes_no_right_centre():
    assert hidden.trial("an inclusion, half acquisition", 2034) == "right"


def test_a_scan_of_the_engine_before_keeps_the_centre_that_it_gave():
    scan = TROUBLED["a furnace: faint"](random_scan(4141).but(rows=4))
    assert abs(find_center(for_engine("fourier-8", scan.settings), scan.read_band).center - scan.center) > 1


@pytest.mark.parametrize("seed", range(4))
def test_flats_among_the_projections_overrule_no_right_centre(seed):
    parts = [(4 + 12j, 70, 70, 0.008), *grains(np.random.default_rng(seed), 50, 10), (20 - 15j, 2, 2, 2.5)]
    scan = hidden.WithDarks(parts, np.arange(180.0), columns=256, center=130.3, counts=500)
    scan.frames["projections"][-3:] = scan.frames["flats"][:3]
    assert error_of(scan) < 1


@pytest.mark.parametrize(("name", "seed"), [("sheets, half acquisition", 7), ("a furnace: faint, full turn", 2)])
def test_the_report_does_not_advise_the_centre_that_the_review_has_overruled(name, seed):
    scan = hidden.FAMILIES[name](seed)
    assert "wrong_center" not in codes(report(scan, center=scan.center))


def test_a_centre_that_rests_on_one_rows_vague_centre_of_mass_is_right_or_doubted():
    assert drifting.trial(41, sparse=True)[0] != "WRONG"


@pytest.mark.parametrize(
    ("view", "seed"), [("half acquisition", 7016), ("wide full turn", 8100), ("wide full turn", 9043)]
)
def test_the_centre_of_two_sheets_is_right_or_doubted(view, seed):
    assert hidden.trial(f"sheets, {view}", seed) in ("right", "right, doubted", "wrong, doubted")


def test_a_bolder_match_that_fits_worse_overrules_no_right_centre():
    scan = periodic.random_scan(periodic.layers, "half acquisition", 9006)
    assert error_of(scan) < 0.5
    with pytest.raises(Problem, match="cannot be stitched"):  # As in release 0.10.0.
        find_center(for_engine("fourier-9", scan.settings), scan.read_band)


@pytest.mark.parametrize(("density", "is_judged"), [(0.5, True), (1.5, False)])
def test_half_a_turn_with_an_opaque_part_is_not_judged_by_its_harmonics(density, is_judged):
    parts = [(4 + 12j, 70, 70, 0.008), (50, 4, 4, density)]
    scan = hidden.WithDarks(parts, np.arange(180.0), columns=256, center=130.3, counts=40_000, rows=1)
    field, _, _ = flat_field(scan.settings, scan.frames["darks"], scan.frames["flats"])
    lines = field.logarithms(scan.frames["projections"])[:, 0]
    assert bool(Review(scan.settings.angles_deg, is_full_turn=False).of(lines, 136)) == is_judged
