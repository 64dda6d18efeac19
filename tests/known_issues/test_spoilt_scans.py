"""Mislabelled frames, bad frames, a tilt and wrong angles can spoil slices."""

from msgspec.structs import replace

from experiments.checks import order
from experiments.checks.awkward import porous
from experiments.checks.mixups import Case
from experiments.checks.scans import random_scan
from tests.engine.test_bad_frames import dimmed, scan
from tests.engine.test_bad_pixels import distance, result
from tests.engine.test_check import codes, report
from tests.engine.test_mixups import leading, refusal_of_flats_that_lead_a_wide_ellipse, shaded
from tests.known_issues.expecting import open_bug, the_bug


def harm(case, kind, numbers):
    """How far the slices are from those without these frames, as a share of their size."""
    without = replace(case.settings, **{f"skip_{kind}": tuple(numbers)})
    return distance(result(case.settings, case.frames)[0], result(without, case.frames)[0])


@open_bug
def test_flats_that_show_a_faint_wide_sample_do_not_spoil_the_slice():
    error = harm(shaded(), "flats", [7, 8, 9])
    with the_bug():
        assert error < 0.1


@open_bug
def test_many_flats_among_the_first_projections_do_not_spoil_the_slice():
    error = harm(leading(70), "projections", range(70))
    with the_bug():
        assert error < 0.1


@open_bug
def test_partly_blocked_views_do_not_spoil_the_slice():
    settings, frames = scan()
    blocked = frames["projections"][100:110, :, :60]
    blocked[:] = dimmed(blocked, 0.55)
    error = harm(Case(settings, frames), "projections", range(100, 110))
    with the_bug():
        assert error < 0.1


@open_bug
def test_a_slight_tilt_of_a_wide_sample_is_a_finding():
    found = report(porous(random_scan(5), tilt_deg=0.5, size=1.5))
    with the_bug():
        assert codes(found)


@open_bug
def test_shuffled_frames_of_a_faint_wide_sample_are_a_finding():
    found = report(order.FAULTS["shuffled frames"](order.wide(15)))
    with the_bug():
        assert codes(found)


@open_bug
def test_a_file_whose_flats_lead_a_wide_sample_that_shows_no_pattern_is_refused():
    refusal = refusal_of_flats_that_lead_a_wide_ellipse(0.5, (5, 5), 0.15, counts=1000)
    with the_bug():
        assert refusal
