"""Frames that look like another kind, and that the engine would use, are named. Sound scans pass."""

import numpy as np
import pytest
from msgspec.structs import replace

from experiments.checks.mixups import MIXED_UP, SOUND, Case, trial
from experiments.checks.scans import random_scan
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


def test_flats_that_show_a_faint_wide_sample_are_a_finding_until_they_are_skipped():
    case = shaded()
    assert [(one.code, one.flats) for one in report(case).findings] == [("not_transmission", ((7, 9),))]
    assert report(case, skip_flats=(7, 8, 9)).findings == []


def test_flats_in_a_beam_that_has_settled_are_not_refused_nor_is_their_skip_advised_outright():
    case = SOUND["a beam that settled"](1095)
    assert case.refusal() == ""
    assert all("or the beam changed" in one.detail and "only if" in one.detail for one in report(case).findings)


@pytest.mark.parametrize(("name", "seed"), [("a beam that settled", 1000), ("swinging into view", 1016)])
def test_one_sign_of_a_mix_up_is_not_enough(name, seed):
    assert trial(name, seed) == "passed"


def test_such_flats_have_the_numbers_that_the_user_knows():
    assert [one.flats for one in report(shaded(), skip_flats=(0,)).findings] == [((7, 9),)]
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
    assert (Case(settings, frames).named(), leading(32).refusal()) == ((), "")


@pytest.mark.parametrize("seed", [1, 6])
@pytest.mark.parametrize("name", MIXED_UP)
def test_just_the_frames_that_are_mixed_up_are_named(name, seed):
    assert trial(name, seed) == "named"


@pytest.mark.parametrize("name", SOUND)
def test_a_sound_scan_that_resembles_them_passes(name):
    assert trial(name, 4) == "passed"


def test_a_loss_of_the_beam_in_a_noisy_scan_is_no_sample_that_suddenly_appears():
    settings, frames = scan()
    random, count = np.random.default_rng(0), len(frames["projections"])
    frames["darks"][:] = 0
    for kind, counts in ("flats", 200), ("projections", 150):
        frames[kind][:] = random.normal(counts, 10, frames[kind].shape)
    lost = frames["projections"][48 : 48 + count // 5]
    lost[:] = random.normal(10, 20, lost.shape).clip(0)
    assert Case(settings, frames).refusal() == ""


def noisy_scan_that_loses_its_beam(back_at):
    settings, frames = scan(radius=1.2, attenuation=0.5, rows=8)
    frames["projections"][40:back_at], noise = 100, 0.2 * frames["flats"].mean()
    rng = np.random.default_rng(0)
    for kind in "flats", "projections":
        frames[kind] = rng.normal(frames[kind], noise).clip(0).astype("uint16")
    return Case(settings, frames)


def test_a_loss_of_beam_in_a_noisy_scan_does_not_make_its_good_projections_pass_for_flats():
    assert not noisy_scan_that_loses_its_beam(back_at=100).refusal()


@pytest.mark.parametrize("back_at", [240, 200])
def test_a_noisy_scan_that_loses_its_beam_for_long_is_told_both_readings_and_the_skips_of_each(back_at):
    case = noisy_scan_that_loses_its_beam(back_at)
    assert "If they are flats, add --skip-projections 0-39" in (refusal := case.refusal())
    assert f"have lost the beam, add --skip-projections 40-{back_at - 1} instead" in refusal
    assert changed(case, skip_projections=tuple(range(40, back_at))).refusal() == ""
    findings = listing_frames(report(case), Flaws(), 1, None).findings
    assert ["lost the beam" in one.detail for one in findings if one.code == "blocked_views"] == [True]


def test_a_sample_that_leaves_some_air_is_not_taken_for_a_loss_of_beam():
    assert "lost the beam" not in leading(40).refusal()


def refusal_of_flats_that_lead_a_wide_ellipse(step_deg, half_axes, attenuation, counts):
    settings, frames = scan(rows=8, columns=128, angles_deg=tuple(np.arange(360) * step_deg % 180))
    (a, b), turned = half_axes, np.radians(settings.angles_deg)[40:, None, None]
    reach = (a * np.cos(turned)) ** 2 + (b * np.sin(turned)) ** 2
    light = {kind: np.full(frames[kind].shape, 1.0 * counts) for kind in ("flats", "projections")}
    light["projections"][40:] *= np.exp(
        -2 * attenuation * a * b / reach * (reach - np.linspace(-1, 1, 128) ** 2) ** 0.5
    )
    rng = np.random.default_rng(0)
    frames = {kind: rng.poisson(each).astype("uint16") for kind, each in light.items()} | {"darks": 0 * frames["darks"]}
    return Case(settings, frames).refusal()


def test_flats_that_lead_a_wide_dense_sample_at_golden_angles_are_refused():
    assert "--skip-projections 0-39" in refusal_of_flats_that_lead_a_wide_ellipse(111.246, (1.01, 2), 1.2, counts=1000)


@pytest.mark.parametrize("attenuation", [0.1, 0.33, 0.6])
def test_a_file_whose_flats_lead_a_wide_plain_sample_is_refused(attenuation):
    refusal = refusal_of_flats_that_lead_a_wide_ellipse(0.5, (2.27, 2.27), attenuation, counts=1000)
    assert "If they are flats, add --skip-projections 0-39." in refusal


@pytest.mark.parametrize("seed", [10, 29, 239, 383])
def test_a_beam_that_drops_and_drifts_behind_a_faint_sample_is_no_plain_sample(seed):
    assert SOUND["a beam that dropped"](seed).refusal() == ""


@pytest.mark.parametrize("share", [0.5, 0.2])
def test_no_sample_that_swings_into_view_after_the_beam_drops_is_refused(share):
    small = random_scan(9102).but(size=0.12, off_axis=2.2)
    beam = np.where(np.arange(len(small.angles)) < 40, 1, share)[:, None]
    assert not Case.of(small.but(spoil=lambda transmission: transmission * beam)).refusal()
