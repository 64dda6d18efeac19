"""The check refuses and blames nothing that something ordinary explains, and its advice holds for the whole sample."""

import numpy as np
import pytest

from experiments.checks.awkward import LOOSE, drifting_axis, long_plate
from experiments.checks.mixups import SOUND
from experiments.checks.scans import random_scan
from slicefarm.engine.check import check_scan, report_of, weigh_all_rows
from slicefarm.engine.check.placing import move_by_mass
from slicefarm.engine.check.whole import weigh
from slicefarm.model.report import Estimate, RowCheck
from tests.engine.test_check import codes, report


@pytest.mark.parametrize("seed", [5, 10, 11, 12, 16, 20, 71, 111])
def test_an_axis_that_drifts_is_called_motion_and_the_angles_are_not_refused(seed):
    assert codes(report(drifting_axis(random_scan(seed)))) == ["motion"]


@pytest.mark.parametrize("factor", [0.75, 2])
def test_a_drift_excuses_no_angles_that_are_far_off(factor):
    scan = random_scan(2).but(rows=4)
    drifts = scan.but(declared=scan.angles * factor, shift_px=lambda time: 2 * time)
    assert codes(report(drifts)) == ["wrong_angles"]


def test_sound_flats_in_a_beam_that_has_settled_are_not_doubted():
    assert [codes(report(SOUND["a beam that settled"](seed))) for seed in (0, 121, 1095)] == [[]] * 3


def test_a_thin_plate_that_is_longer_than_the_view_is_not_blamed():
    found = report(random_scan(50).but(rows=4, size=1.8, flatness=0.02, attenuation=6, grains=0, off_axis=0.05))
    assert set(codes(found)) <= {"leaves_view"}


@pytest.mark.parametrize("seed", [3, 4, 28])
def test_a_plate_that_covers_both_edges_is_not_said_to_change(seed):
    assert set(codes(report(long_plate(random_scan(seed))))) <= {"leaves_view"}


def test_a_sample_that_rises_is_named_although_the_beam_falls():
    def falling(light):
        return light * np.linspace(1, 0.7, len(light))[:, None]

    scan = random_scan(2).but(height=1.8, rise=lambda time: time - 0.5, spoil=falling)
    assert codes(report(scan)) == ["changing_sample"]


def weighed(scan, slices=None):
    frames = scan.settings, scan.read_band
    return report_of(check_scan(*frames, slices), scan.settings, slices, lambda: weigh_all_rows(*frames, slices))


@pytest.mark.parametrize("kind", LOOSE)
def test_the_move_centres_loose_grains_as_a_whole(kind):
    found = weighed(scan := LOOSE[kind](1))
    assert (complex(found.move_x_px, found.move_y_px), found.notes) == (pytest.approx(scan.move, abs=1), [])


@pytest.mark.parametrize("kind", LOOSE)
@pytest.mark.parametrize("seed", range(2))
def test_the_checked_rows_alone_give_the_right_move_or_none(kind, seed):
    found = report(scan := LOOSE[kind](seed))
    if found.sample_offset is None:
        assert (found.move_x_px, found.move_y_px, found.advice) == (None, None, [])
    else:
        assert complex(found.move_x_px, found.move_y_px) == pytest.approx(scan.move, abs=2)


@pytest.mark.parametrize("kind", LOOSE)
def test_tasks_that_overlap_weigh_each_row_once(kind):
    scan, tasks = (
        LOOSE[kind](2),
        [range(7), range(16), range(10, 40), range(16, 17), range(17, 80), range(80, 96)],
    )
    hefts = [weigh(scan.settings, scan.read_band, task) for task in tasks]
    move = move_by_mass(hefts, range(96))
    assert complex(move.x, move.y) == pytest.approx(scan.move, abs=1)
    assert move_by_mass(hefts[:3] + hefts[4:], range(96)) is None


def test_a_report_says_why_rows_that_differ_give_no_move():
    assert ["No move is given" in note for note in report(LOOSE["60 grains"](0)).notes] == [True]


def test_one_grain_that_leaves_the_view_gives_no_move_for_the_others():
    offsets = [
        {"least_offset": (120.0, 0.0)},
        *({"offset": (x, 9.0), "by_mass": Estimate(63.5, 0.1)} for x in (-30, 4)),
    ]
    checks = [RowCheck(row=row, projections=90, has_sample=True, beam=1e4, **own) for row, own in enumerate(offsets)]
    assert report_of(checks, random_scan(0).but(rows=3).settings, None, pytest.fail).sample_offset is None


def test_only_the_rows_that_are_reconstructed_are_weighed():
    scan = random_scan(0).but(rows=32, grains=0)
    upper, lower = (scan.but(off_axis=sign * 0.2) for sign in (1, -1))

    def read_band(kind, frames, rows):
        return np.concatenate([(upper if k < 16 else lower).read_band(kind, frames, range(k, k + 1)) for k in rows], 1)

    move = weigh_all_rows(scan.settings, read_band, range(16, 32))
    assert complex(move.x, move.y) == pytest.approx(-64 * lower.place, abs=0.3)


def test_no_other_row_is_read_if_the_checked_ones_agree():
    scan = random_scan(0)
    assert report_of(check_scan(scan.settings, scan.read_band), scan.settings, None, pytest.fail).advice


def test_weighing_all_rows_makes_up_no_move_for_air():
    assert weighed(random_scan(0).but(attenuation=0, flicker=0.05, drift=0.1)).advice == []
