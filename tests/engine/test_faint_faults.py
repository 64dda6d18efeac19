"""Faults whose signs are near the noise are named, and sound scans that resemble them are not."""

import numpy as np
import pytest
from msgspec.structs import replace

from experiments.centers.hidden import FAMILIES
from experiments.checks import order
from experiments.checks.awkward import porous
from experiments.checks.mixups import SOUND, Case
from experiments.checks.scans import FAULTY, GOOD, TROUBLED, random_scan
from tests.engine.test_bad_frames import scan
from tests.engine.test_check import codes, report


@pytest.mark.parametrize(("fault", "attenuation"), [("a full turn declared as half", 7), ("sorted by name", 9)])
def test_wrong_angles_are_a_finding_behind_a_wide_dense_sample(fault, attenuation):
    dense = GOOD["wide"](random_scan(0)).but(counts=18_000, attenuation=attenuation)
    assert (codes(report(FAULTY[fault][0](dense))), codes(report(dense))) == (["motion"], [])


@pytest.mark.parametrize(
    ("fault", "seed"),
    [("shuffled", 15), ("sorted by name", 15), ("a full turn declared as half", 15), ("passes, declared in order", 1)],
)
def test_wrong_angles_are_a_finding_in_one_row_of_a_faint_wide_sample(fault, seed):
    sound = order.wide(seed).but(rows=1)
    assert (codes(report(order.FAULTS[fault](sound))), codes(report(sound))) == (["motion"], [])


@pytest.mark.parametrize(
    ("name", "seed"),
    [("no sample, flickering beam", 0), ("a swaying beam, in order", 6), ("sheets, wide full turn", 3), ("faint", 1)],
)
def test_a_beam_or_a_sample_that_repeats_itself_is_not_out_of_order(name, seed):
    assert order.trial(name, seed) == (False, False)


@pytest.mark.parametrize(("seed", "tilt_deg", "drift"), [(1, 3.14, 0), (4, 3.14, 0), (706, 2, 0.2)])
def test_the_tilt_of_a_wide_porous_sample_is_a_finding_near_the_noise_and_in_a_falling_beam(seed, tilt_deg, drift):
    assert codes(report(porous(random_scan(seed), tilt_deg, size=1.5).but(drift=drift))) == ["unmirrored"]


@pytest.mark.parametrize("view", [0, -1])
def test_a_scans_only_flat_is_doubted_if_it_is_a_projection(view):
    settings, frames = scan(rows=4)
    [finding] = report(Case(replace(settings, flats=1), frames | {"flats": frames["projections"][[view]]})).findings
    assert finding.code == "not_transmission" and "show the sample" in finding.detail


@pytest.mark.parametrize("seed", [1002, 1011, 1046])
def test_sound_flats_in_a_beam_that_has_settled_are_not_doubted(seed):
    assert codes(report(SOUND["a beam that settled"](seed))) == []


@pytest.mark.parametrize(("seed", "given_px"), [(21, 0), (21, 4), (25, 4), (1, 4)])
def test_the_middle_of_a_furnace_is_not_advised_as_the_centre_of_a_faint_sample(seed, given_px):
    found = report(made := FAMILIES["a furnace: faint"](seed).but(given_px=given_px))
    assert found.center == pytest.approx(made.center, abs=1) or (found.center, codes(found)) == (None, [])
    assert given_px or codes(found) == []


@pytest.mark.parametrize("seed", [3, 8, 13])
def test_the_noisy_wings_of_a_gaussian_beam_are_no_part_of_a_thin_pin(seed):
    pin = random_scan(seed).but(rows=4, size=0.02, grains=0, counts=3000, lit=lambda x, _: np.exp(-2.5 * x * x))
    assert codes(report(pin)) == []
    assert codes(report(pin.but(declared=pin.angles * 0.6))) == ["wrong_angles"]


@pytest.mark.parametrize("seed", [2, 3, 5])
def test_fine_stripes_that_stay_in_their_columns_need_not_mirror_as_the_grain_of_an_upright_sample_must(seed):
    plain = GOOD["wide"](random_scan(seed)).but(rows=4, grains=0)
    stripes = np.outer(np.linspace(0, 1, len(plain.angles)), np.random.default_rng(0).normal(0, 0.05, plain.columns))
    assert codes(report(plain.but(spoil=lambda light: light * (1 + stripes)))) == []


@pytest.mark.parametrize("is_blocked", [False, True])
def test_a_long_thin_plate_that_is_seen_edge_on_is_no_blocked_view(is_blocked):
    air = random_scan(3).but(rows=4, attenuation=0, angles=np.arange(361) * 111.246 % 180)
    turned, across = np.radians(air.angles - 0.1)[:, None], np.abs(np.arange(air.columns) - air.center)
    length, width = np.abs(257 * np.cos(turned)), np.abs(3.5 * np.sin(turned))
    p = 95 / np.maximum(length, width) * np.clip((length + width - across) / (2 * np.minimum(length, width)), 0, 1)
    p[100:110, :160] += 3 * is_blocked
    found = report(air.but(spoil=lambda light: light * np.exp(-p)))
    assert [one.projections for one in found.findings if one.code == "blocked_views"] == [((100, 109),)] * is_blocked


def test_details_that_stay_in_their_columns_need_not_mirror():
    made = TROUBLED["moving stripes: round"](random_scan(4)).but(rows=4, size=1.2, off_axis=0.004, grains=0)
    assert codes(report(made)) == []


def test_a_slight_tilt_of_a_wide_sample_is_a_finding():
    assert [codes(report(porous(random_scan(0), tilt_deg, 1.5))) for tilt_deg in (0, 0.5)] == [[], ["unmirrored"]]


@pytest.mark.parametrize("seed", [4, 8])
def test_a_thin_plate_that_is_longer_than_the_view_is_not_blamed(seed):
    found = report(random_scan(seed).but(rows=4, size=1.8, flatness=0.02, attenuation=6, grains=0, off_axis=0.05))
    assert set(codes(found)) <= {"leaves_view"}
