"""Samples that repeat themselves also mirror about columns that are not the axis."""

import pytest

from experiments.centers.periodic import SAMPLES, outcomes, random_scan


def outcomes_of(sample, view, seed):
    return outcomes(random_scan(SAMPLES[sample], view, seed))


@pytest.mark.parametrize(
    ("sample", "seed"), [("layers", 4), ("layers", 5), ("fibres", 2), ("fibres", 4), ("plates", 1)]
)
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
        ("plates", "half acquisition", 514),
        ("layers", "half acquisition", 522),
        ("plates", "half acquisition", 905),
        ("layers", "half acquisition", 0),
        ("layers", "half acquisition", 118),
    ],
)
def test_where_several_centres_fit_the_search_doubts_and_the_report_advises_none_that_is_wrong(sample, view, seed):
    assert not {"WRONG", "MISLED"} & set(outcomes_of(sample, view, seed))


@pytest.mark.parametrize(("sample", "view"), [("fibres", "half turn in view"), ("rock", "wide half turn")])
def test_where_only_one_fits_there_is_no_doubt_and_a_wrong_centre_is_put_right(sample, view):
    assert outcomes_of(sample, view, 1) == ["right", "put right"]
