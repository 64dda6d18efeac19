"""Frames that look like another kind, and that the engine would use, are named and refused. Sound scans pass."""

import pytest
from msgspec.structs import replace

from experiments.checks.mixups import MIXED_UP, SOUND, Case, trial
from slicefarm.engine.check import listing_frames
from slicefarm.model.recipe import Flaws, Origin, Rerun
from tests.engine.test_bad_frames import scan, spoil
from tests.engine.test_check import report


def shaded(**changes):
    settings, frames = scan(radius=1.2, attenuation=0.08, **changes)
    spoil(frames, "flats", [7, 8, 9], "sample")
    return Case(settings, frames)


def leading(count):
    settings, frames = scan()
    spoil(frames, "projections", list(range(count)), "flat")
    return Case(settings, frames)


def changed(case, **changes):
    return Case(replace(case.settings, **changes), case.frames)


def test_flats_that_show_a_faint_wide_sample_are_refused_until_they_are_skipped_or_kept():
    case = shaded()
    assert "--skip-flats 7-9" in case.refusal()
    assert [(one.code, one.flats) for one in report(case).findings] == [("not_transmission", ((7, 9),))]
    assert (changed(case, skip_flats=(7, 8, 9)).refusal(), report(case, skip_flats=(7, 8, 9)).findings) == ("", [])
    assert changed(case, keep_bad_frames=True).refusal() == ""


def test_such_flats_have_the_numbers_that_the_user_knows():
    assert "--skip-flats 0,7-9" in changed(shaded(), skip_flats=(0,)).refusal()
    origin = Origin(scan="g/s", scan_id="1", rows=1, asked=Rerun(), missing_frames={"flats": [2]})
    [finding] = listing_frames(report(shaded()), Flaws(), 1, origin).findings
    assert (finding.flats, "flats 8 to 10" in finding.detail) == (((8, 10),), True)


@pytest.mark.parametrize("count", [33, 36, 64, 200])
def test_a_long_run_of_flats_among_the_first_projections_is_refused_until_it_is_skipped_or_kept(count):
    case = leading(count)
    assert f"--skip-projections 0-{count - 1}." in case.refusal()
    assert [one.projections for one in report(case).findings if one.code == "blocked_views"] == [((0, count - 1),)]
    assert changed(case, skip_projections=tuple(range(count))).refusal() == ""
    assert changed(case, keep_bad_frames=True).refusal() == ""


def test_what_the_engine_leaves_out_is_not_refused():
    settings, frames = scan()
    spoil(frames, "flats", [7, 8, 9], "sample")
    assert (Case(settings, frames).refusal(), leading(32).refusal()) == ("", "")


@pytest.mark.parametrize("seed", [1, 6])
@pytest.mark.parametrize("name", MIXED_UP)
def test_a_refusal_names_just_the_frames_that_are_mixed_up(name, seed):
    assert trial(name, seed) == "refused, naming them"


@pytest.mark.parametrize("name", SOUND)
def test_a_sound_scan_that_resembles_them_passes(name):
    assert trial(name, 4) == "passed"
