"""A sample that turns by small steps cannot jump. Projections in which the picture does are left out."""

import numpy as np
import pytest
from msgspec.structs import replace

from experiments.centers.periodic import Rods
from experiments.checks import jumps
from experiments.checks.scans import GOOD, random_scan
from slicefarm.engine import RunningSum, Threads, find_center, find_centers
from slicefarm.model.engines import for_engine
from slicefarm.model.recipe import Sweep
from tests.engine.bounds import assert_default_is_near_unrounded
from tests.engine.test_bad_frames import ANGLES, dimmed, listed, scan, spoil
from tests.engine.test_bad_pixels import distance, result


def blocked(numbers, share=0.02):
    settings, frames = scan()
    frames["projections"][numbers, :, :60] = dimmed(frames["projections"][numbers, :, :60], share)
    return settings, frames


def leading_flats(numbers):
    settings, frames = scan()
    spoil(frames, "projections", list(numbers), "flat")
    return settings, frames


def flats_after_the_sample_was_out_of_view(numbers):
    rod = Rods([(130, 30, 30, 0.02)], np.arange(240) * 0.75, columns=160, center=79.5, rows=1)
    spoil(rod.frames, "projections", list(numbers), "flat")
    return replace(rod.settings, center=rod.center), rod.frames


SPOILT = [
    (blocked, range(100, 110), "no_beam"),
    (blocked, range(5), "no_beam"),
    (blocked, range(60, 70), "no_beam"),
    (leading_flats, range(36), "no_sample"),
    (flats_after_the_sample_was_out_of_view, range(118, 124), "no_sample"),
]


@pytest.mark.parametrize(("made", "numbers", "reason"), SPOILT)
def test_the_slice_is_that_of_a_scan_without_them(made, numbers, reason):
    settings, frames = made(numbers)
    assert listed(result(settings, frames)[1]) == [("projections", reason, list(numbers))]
    assert_default_is_near_unrounded(settings, frames)
    image, flaws = result(settings := replace(settings, tolerance=1e-4), frames)
    assert listed(flaws) == [("projections", reason, list(numbers))]
    assert distance(image, result(replace(settings, skip_projections=tuple(numbers)), frames)[0]) < 0.01


@pytest.mark.parametrize(("made", "numbers", "reason"), SPOILT)
def test_the_bytes_do_not_depend_on_where_chunks_end(made, numbers, reason):
    settings, frames = made(numbers)
    with Threads(2) as threads:
        running = RunningSum(settings, 1, threads)
        for kind in "darks", "flats", "projections":
            for start in range(0, len(frames[kind]), 7):
                running.add(kind, frames[kind][start : start + 7])
        assert np.array_equal(running.slice(0), np.squeeze(result(settings, frames)[0]))


@pytest.mark.parametrize(("made", "numbers", "reason"), SPOILT)
def test_a_scan_of_the_engine_before_keeps_them(made, numbers, reason):
    settings, frames = made(numbers)
    assert listed(result(for_engine("fourier-8", settings), frames)[1]) == []


def test_a_shadow_that_stays_costs_a_sixth_of_the_scan_at_most():
    lost = list(range(100, 100 + ANGLES // 6))
    assert listed(result(*blocked(range(100, ANGLES)))[1]) == [("projections", "no_beam", lost)]


def test_the_picture_may_jump_where_the_angles_do():
    rod = Rods([(130, 30, 30, 0.2)], np.arange(240) * 0.75 - 30, columns=160, center=79.5, rows=1)
    settings = replace(rod.settings, center=rod.center, skip_projections=tuple(range(70, 150)))
    assert listed(result(settings, rod.frames)[1]) == []


@pytest.mark.parametrize("name", jumps.SPOILT)
def test_every_row_leaves_out_just_the_spoilt_projections(name):
    assert set(jumps.trial(name, 7)) == {"kept > right"}


@pytest.mark.parametrize(
    "name", ["a plate", "starved, wide", "a refill: plain", "swinging into view", "a beam that dropped"]
)
def test_a_sound_scan_that_changes_quickly_loses_nothing(name):
    assert {outcome for seed in range(4) for outcome in jumps.trial(name, seed)} == {"same"}


@pytest.mark.parametrize("edge_on_deg", [64.3, 66.3, 68.3, 70.3])
def test_a_thin_wide_sheet_that_turns_edge_on_did_not_come_from_nowhere(edge_on_deg):
    sheet = Rods([(10, 10, 550, 0.001)], np.arange(180.0) - edge_on_deg, columns=256, center=128.0, counts=1000)
    assert listed(result(replace(sheet.settings, center=sheet.center), sheet.frames)[1]) == []


@pytest.mark.parametrize("columns", [slice(128), slice(-100, None)])
@pytest.mark.parametrize("views", [range(18), range(350, 360)])
def test_half_a_turn_that_is_partly_blocked_at_an_end_gets_its_centre(views, columns):
    made = random_scan(2).but(rows=6, given_px=None)
    (shade := np.ones((len(made.angles), made.columns)))[views, columns] = 0.2
    read_band = made.but(spoil=lambda light: light * shade).read_band
    assert find_center(made.settings, read_band).center == pytest.approx(made.center, abs=0.3)
    assert find_center(for_engine("fourier-8", made.settings), read_band).center != pytest.approx(made.center, abs=1)
    assert find_center(for_engine("fourier-9", made.settings), read_band).doubt  # As in release 0.10.0.


@pytest.mark.parametrize(
    ("kind", "seed", "blocks", "share"),
    [
        ("wide", 392, [np.s_[:16, :120], np.s_[-1:, :120]], 0.2),
        ("wide, full turn", 138, [np.s_[:68, :133], np.s_[-68:, -133:]], 0.05),
    ],
)
def test_a_wide_sample_keeps_the_centre_that_only_its_blocked_views_show(kind, seed, blocks, share):
    made = GOOD[kind](random_scan(seed)).but(rows=6, given_px=None)
    shade = np.ones((len(made.angles), made.columns))
    for block in blocks:
        shade[block] = share
    search = find_center(made.settings, made.but(spoil=lambda light: light * shade).read_band)
    assert search.center == pytest.approx(made.center, abs=0.5)


def test_a_sweep_of_tilts_reads_all_projections_only_once():
    made, counts = random_scan(2).but(rows=6, given_px=None), []
    (shade := np.ones((len(made.angles), made.columns)))[:18, :128] = 0.2
    shaded = made.but(spoil=lambda light: light * shade)

    def read_band(kind, frames, rows):
        counts.append(len(frames))
        return shaded.read_band(kind, frames, rows)

    find_centers(made.settings, read_band, Sweep(row=3, setting="tilt_deg", values=(-0.1, 0, 0.1)))
    assert counts.count(len(made.angles)) == 1
