"""Samples that repeat themselves also mirror about columns that are not the axis."""

import numpy as np
import pytest

from experiments.centers import drifting
from experiments.centers.periodic import SAMPLES, Rods, in_a_tilting_beam, outcomes, random_scan
from slicefarm.engine import find_center
from slicefarm.engine.center import matching
from slicefarm.engine.center.mirror import Match, Mirroring


def outcomes_of(sample, view, seed):
    return outcomes(random_scan(SAMPLES[sample], view, seed))


@pytest.mark.parametrize(("sample", "seed"), [("layers", 4), ("fibres", 2), ("fibres", 4), ("plates", 1)])
def test_a_half_acquisition_gets_its_centre_without_a_doubt_and_the_report_names_no_other(sample, seed):
    search, *report = outcomes_of(sample, "half acquisition", seed)
    assert (search, "MISLED" in report) == ("right", False)


@pytest.mark.parametrize(
    ("sample", "view", "seed"),
    [
        ("fibres", "wide half turn", 0),
        ("fibres", "wide half turn", 4),
        ("plates", "wide half turn", 2),
        ("plates", "wide half turn", 14),
        ("plates", "half acquisition", 107),
        ("layers", "half acquisition", 522),
        ("plates", "half acquisition", 905),
        ("layers", "half acquisition", 0),
        ("layers", "half acquisition", 118),
    ],
)
def test_where_several_centres_fit_the_search_doubts_and_the_report_advises_none_that_is_wrong(sample, view, seed):
    assert not {"WRONG", "MISLED", "refused"} & set(outcomes_of(sample, view, seed))


@pytest.mark.parametrize("seed", [0, 4, 17])
def test_half_a_turn_of_a_wide_array_gets_its_centre_from_its_slices(seed):
    scan = random_scan(SAMPLES["fibres"], "wide half turn", seed)
    assert find_center(scan.settings, scan.read_band).center == pytest.approx(scan.center, abs=0.5)


@pytest.mark.parametrize("seed", [5002, 5007])
def test_stripes_do_not_make_another_centre_the_sharpest(seed):
    scan, rng = random_scan(SAMPLES["plates"], "wide half turn", seed), np.random.default_rng(seed)
    gains = rng.normal(1, 0.005, scan.columns)
    gains[rng.integers(0.3 * scan.columns, 0.7 * scan.columns, 3)] *= 0.85
    scan.frames["projections"][:] = scan.frames["projections"] * gains
    assert find_center(scan.settings, scan.read_band).center == pytest.approx(scan.center, abs=0.5)


def test_layers_whose_centre_is_doubted_still_get_the_right_one():
    search, *report = outcomes_of("layers", "half acquisition", 5)
    assert search in ("right", "right, doubted") and "MISLED" not in report


def test_two_plates_with_next_to_nothing_in_the_overlap_get_their_centre_with_a_doubt():
    assert outcomes_of("plates", "half acquisition", 514) == ["right, doubted"]


@pytest.mark.parametrize(
    ("center", "radius", "inner", "counts"), [(142, 377, 315, 2000), (100, 420, 380, 18_000), (84, 296, 266, 18_000)]
)
def test_the_wall_of_a_wide_tube_is_not_taken_for_the_axis(center, radius, inner, counts):
    tube = [(2 + 1j, radius, radius, 0.005), (2 + 1j, inner, inner, -0.005)]
    assert not {"WRONG", "MISLED"} & set(outcomes(Rods(tube, np.arange(720) * 0.5, 640, center, counts)))


def test_the_centre_of_mass_settles_the_rivals_of_two_wires_in_view():
    wires = [(-137.3 - 14.7j, 8.35, 8.35, 0.06), (132.6 - 22j, 8.35, 8.35, 0.06)]
    assert outcomes(Rods(wires, np.linspace(0, 180, 181), 400, 202.88)) == ["right", "put right"]


def test_a_few_views_name_a_peak_that_beats_their_choice_but_do_not_take_it(monkeypatch):
    scan = random_scan(SAMPLES["rock"], "wide half turn", 1)
    monkeypatch.setattr(matching, "contenders", lambda *_: [scan.center + 40])
    monkeypatch.setattr(
        Mirroring, "match", lambda self, near=None: Match(near or scan.center, 99, 0.05, 0.99, self.blur)
    )
    search = find_center(scan.settings, scan.read_band)
    assert search.center == pytest.approx(scan.center, abs=0.01)
    assert f"{scan.center + 40:.1f}" in search.doubt


@pytest.mark.parametrize(("sample", "view"), [("fibres", "half turn in view"), ("rock", "wide half turn")])
def test_where_only_one_fits_there_is_no_doubt_and_a_wrong_centre_is_put_right(sample, view):
    assert outcomes_of(sample, view, 1) == ["right", "put right"]


def test_half_a_turn_of_a_noisy_array_gets_its_centre_although_another_is_nearly_as_sharp():
    made = random_scan(SAMPLES["fibres"], "wide half turn", 2)
    assert find_center(made.settings, made.read_band).center == pytest.approx(made.center, abs=1)


@pytest.mark.parametrize(("sample", "seed"), [("plates", 2), ("plates", 4), ("plates", 39), ("layers", 1)])
def test_half_a_turn_of_a_wide_laminate_gets_its_centre_from_its_outline(sample, seed):
    made = random_scan(SAMPLES[sample], "wide half turn", seed)
    assert find_center(made.settings, made.read_band).center == pytest.approx(made.center, abs=0.5)


def test_a_beam_that_tilts_does_not_draw_the_centre_of_a_full_turn_aside():
    made = in_a_tilting_beam("wide full turn", 9005, -0.02)
    assert find_center(made.settings, made.read_band).center == pytest.approx(made.center, abs=0.2)


def test_two_plates_that_show_hardly_any_detail_get_a_doubt_in_a_beam_that_tilts():
    made = in_a_tilting_beam("wide full turn", 9009, -0.02)
    search = find_center(made.settings, made.read_band)
    assert search.doubt and search.center == pytest.approx(made.center, abs=0.5)


@pytest.mark.parametrize("seed", [32, 251, 263])
def test_no_centre_rests_on_a_broad_shadow_alone(seed):
    assert drifting.trial(seed)[0] != "WRONG"


@pytest.mark.parametrize("seed", [175, 197, 205])
def test_details_put_right_a_centre_that_a_tilting_beam_has_moved_by_half_a_period(seed):
    assert drifting.trial(seed)[0].startswith("right")


def test_a_plate_beside_the_edge_is_not_taken_for_the_axis():
    assert drifting.trial(5031)[0].startswith("right")
    assert "so near the edge" in drifting.trial(30217)[1]


@pytest.mark.parametrize("seed", [7152, 7488])
def test_bold_plates_do_not_outweigh_the_faint_overlap_of_a_half_acquisition(seed):
    assert drifting.trial(seed, sparse=True)[0].startswith("right")


@pytest.mark.parametrize("seed", [7145, 7225])
def test_a_wire_that_races_through_the_view_does_not_draw_the_centre_of_half_a_turn(seed):
    assert drifting.trial(seed, sparse=True)[0].startswith("right")


def test_nor_does_the_report_advise_a_centre_that_such_a_wire_has_drawn():
    wires = [(315 + 253j, 2.5, 2.5, 0.02), (128 + 326j, 5, 5, 0.02)]
    assert "MISLED" not in outcomes(Rods(wires, np.arange(601) * 0.297, 640, 292.77, rows=4))


def test_a_centre_of_mass_is_doubted_if_the_air_is_uneven():
    assert "rests on the centre of mass" in drifting.trial(7638, sparse=True)[1]
