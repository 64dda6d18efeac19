"""A frame gets what tomoscan said when it was taken. The bridge's clock starts at 0, and the camera's at 5000."""

import pytest

from slicefarm.bridges.pva.plan import VARIABLES
from slicefarm.bridges.pva.timeline import Span, Timeline

CAMERA_S = 5000


def at(time_s):
    return Span(time_s - 0.05, time_s)


def plan(timeline, taken_s, came_s=None):
    return timeline.plan_at(CAMERA_S + taken_s, came_s or taken_s, age_s=-CAMERA_S)


@pytest.fixture
def timeline():
    """A scan starts at 10."""
    timeline = Timeline({}, {"NumAngles": "tomo:NumAngles"})
    for name, value in {"NumAngles": 60, "RotationStep": 3.0, "RotationStart": 0.0, "StartScan": "Done"}.items():
        timeline.hear(name, value, at(0))
    timeline.hear("PSOCountsPerRotation", 36_000 / 3.001, at(0))  # It makes tomoscan round the step to 3.001.
    timeline.hear("StartScan", "Acquire", at(10), stamp_s=710)
    return timeline


def test_a_frame_that_comes_long_after_done_is_not_idle(timeline):
    assert plan(timeline, 9).is_idle and not plan(timeline, 12).is_idle
    timeline.hear("StartScan", "Done", at(14))
    assert not plan(timeline, 13, came_s=20).is_idle
    assert plan(timeline, 15, came_s=20).is_idle


def test_frames_that_are_held_up_from_the_very_first_are_not_idle(timeline):
    timeline.hear("StartScan", "Done", at(14))
    assert not any(plan(timeline, taken_s, came_s=20).is_idle for taken_s in (11, 12, 13))


def test_a_start_that_is_heard_late_drops_nothing_that_may_have_followed_it(timeline):
    plan(timeline, 9)
    timeline.hear("StartScan", "Done", at(14))
    timeline.hear("StartScan", "Acquire", Span(20, 26))
    assert plan(timeline, 19).is_idle and not plan(timeline, 21).is_idle


def test_a_time_without_word_is_not_idle(timeline):
    timeline.hear("StartScan", "Done", at(14))
    timeline.lose_touch(Span(20, 60))
    assert not (during := plan(timeline, 30)).is_idle and "no word from StartScan" in during.refusal


@pytest.mark.parametrize("heard", [at(14), Span(10.5, 16)], ids=["promptly", "late"])
def test_an_edit_for_the_next_scan_does_not_overtake_a_frame(timeline, heard):
    plan(timeline, 9)
    timeline.hear("RotationStart", 180.0, heard)
    assert (first := plan(timeline, 12, came_s=16)).start_deg == 0 and not first.refusal


@pytest.mark.parametrize(("stamp_s", "step_deg"), [(711, 3.001), (715, 3.0), (None, None)])
def test_a_step_that_may_be_tomoscans_rounding_is_dated_by_its_stamp_or_refused(timeline, stamp_s, step_deg):
    plan(timeline, 9)
    timeline.hear("RotationStep", 3.001, Span(10.5, 16), stamp_s)
    first = plan(timeline, 12, came_s=12.1 if stamp_s else 16)
    assert (None if first.refusal else first.step_deg) == step_deg


@pytest.mark.parametrize(("came_s", "step_deg"), [(14.5, 3.001), (13.01, None)], ids=["in its time", "in a burst"])
def test_a_frame_that_comes_in_its_time_after_a_silence_dates_a_late_write_back(timeline, came_s, step_deg):
    """No frame before the flat has shown how far the camera's clock is off."""
    timeline.hear("RotationStep", 3.001, at(12.5))
    assert not timeline.plan_at(CAMERA_S + 13, 13, -CAMERA_S, has_angle=False).refusal
    first = plan(timeline, 14.5, came_s)
    assert (None if first.refusal else first.step_deg) == step_deg


@pytest.mark.parametrize(
    ("arrival_step_s", "step_deg"), [(0.1, 3.001), (0.001, None), (0.09, None), (0.11, None)], ids=str
)
def test_later_frames_that_keep_the_cameras_pace_date_a_late_write_back(timeline, arrival_step_s, step_deg):
    """The first projection is the first frame to show the clock. A link that is busy has a pace of its own."""
    timeline.hear("RotationStep", 3.001, at(12.5))
    assert timeline.wait_s(CAMERA_S + 14.5, 14.5, -CAMERA_S) > 1 and not timeline.wait_s(14.5, 14.5, 0)
    later = [(CAMERA_S + 14.5 + 0.1 * index, 14.5 + arrival_step_s * index) for index in range(1, 15)]
    first = timeline.plan_at(CAMERA_S + 14.5, 14.5, -CAMERA_S, later=later)
    assert (None if first.refusal else first.step_deg) == step_deg


@pytest.mark.parametrize(("name", "value"), [("RotationStart", 180.0), ("RotationStep", -3.0), ("NumAngles", 30)])
def test_angles_that_are_edited_between_the_start_and_the_first_projection_begin_no_scan(timeline, name, value):
    """tomoscan reads them at once, unless it is paused or has an FPGA to program."""
    plan(timeline, 9)
    timeline.hear(name, value, at(12))
    assert f"{name} was changed" in plan(timeline, 15).refusal
    timeline.hear("StartScan", "Done", at(20))
    timeline.hear("StartScan", "Acquire", at(25))
    assert not plan(timeline, 28).refusal


@pytest.mark.parametrize(
    ("stage", "written", "is_used"),
    [
        ({"PSOCountsPerRotation": 1000}, 2.88, True),
        ({"PSOCountsPerRotation": -1000}, 2.88, True),
        ({"PSOCountsPerRotation": 1000}, 3.24, False),
        ({"PSOCountsPerRotation": 11_840_158}, 2.99, False),
        ({"MCSPVPrefix": "mcs:"}, 2.99, False),
        ({"MCSPVPrefix": "mcs:"}, 3.0000000000000004, True),
        ({"MCSPVPrefix": "mcs:", "RotationResolution": 0.13}, 23 * 0.13, True),
        ({"MCSPVPrefix": "mcs:", "RotationResolution": -0.13}, 23 * 0.13, True),
        ({"MCSPVPrefix": "mcs:", "RotationResolution": 0.13}, 22 * 0.13, False),
        ({"MCSPVPrefix": "mcs:", "RotationResolution": 0.001}, 2.99, False),
        ({}, 2.0, False),
    ],
    ids=str,
)
def test_a_new_step_during_the_flats_counts_only_if_tomoscan_would_round_to_it(stage, written, is_used):
    timeline = Timeline({}, {})
    for name, value in {"NumAngles": 60, "RotationStep": 3.0, "StartScan": "Done", **stage}.items():
        timeline.hear(name, value, at(0))
    timeline.hear("StartScan", "Acquire", at(10))
    plan(timeline, 9)
    timeline.hear("RotationStep", written, at(11))
    first = plan(timeline, 15)
    assert (first.step_deg, first.refusal) == (written, None) if is_used else "RotationStep" in first.refusal


@pytest.mark.parametrize("written", [at(11), at(14), Span(10.5, 16)], ids=str)
def test_a_new_step_under_an_unknown_motor_is_refused_with_the_flag_that_settles_it(written):
    timeline = Timeline({}, {})
    for name, value in {"NumAngles": 60, "RotationStep": 3.0, "StartScan": "Done", "MCSPVPrefix": "mcs:"}.items():
        timeline.hear(name, value, at(0))
    timeline.hear("StartScan", "Acquire", at(10))
    plan(timeline, 9)
    timeline.hear("RotationStep", 2.99, written)
    assert "--motor-resolution" in plan(timeline, 15).refusal


def test_a_variable_that_is_out_of_reach_begins_no_scan(timeline):
    timeline.unreached.add("NumAngles")
    assert "no word from tomo:NumAngles" in plan(timeline, 12).refusal


def test_a_scan_is_the_same_after_a_long_loss_if_its_start_was_not_written_meanwhile(timeline):
    before = plan(timeline, 12)
    timeline.lose_touch(Span(13, 23))
    assert plan(timeline, 24).refusal and not timeline.is_running
    timeline.resume("Acquire")
    timeline.hear("StartScan", "Acquire", at(30), stamp_s=710)
    assert timeline.is_running and (after := plan(timeline, 31)).run == before.run and not after.refusal


@pytest.mark.parametrize(
    ("name", "old", "new"), [("DarkFieldMode", "Start", "None"), ("NumFlatFields", 4, 0), ("DarkFieldValue", 9.0, 0.0)]
)
def test_an_early_edit_of_the_flats_or_darks_puts_the_scan_in_doubt(timeline, name, old, new):
    timeline.hear(name, old, at(0))
    plan(timeline, 9)
    timeline.hear(name, new, at(12))
    assert f"{name} was changed between" in plan(timeline, 14).refusal


@pytest.mark.parametrize("name", sorted({*VARIABLES} - {"StartScan"}))
def test_an_early_edit_of_any_variable_that_is_read_puts_the_scan_in_doubt(timeline, name):
    timeline.hear(name, 24.0, at(0))
    plan(timeline, 9)
    timeline.hear(name, 12.0, at(13))
    assert f"{name} was changed between" in plan(timeline, 15).refusal


@pytest.mark.parametrize(("step_deg", "is_edit"), [(3.0, False), (3.001, False), (3.1, True)])
def test_a_restart_tells_tomoscans_rounding_from_an_edit(timeline, step_deg, is_edit):
    plan(timeline, 11)
    later = Timeline({}, {})
    for name, value in (timeline.as_read() | {"RotationStep": step_deg, "StartScan": "Acquire"}).items():
        later.hear(name, value, at(15))
    later.hear("PSOCountsPerRotation", 36_000 / 3.001, at(15))
    later.recall(timeline.as_read())
    assert bool(plan(later, 20).refusal) == is_edit


@pytest.mark.parametrize(
    ("name", "value", "stamp_s", "is_edit"),
    [
        ("RotationStart", 90.0, 709.9, False),
        ("RotationStart", 90.0, 710.5, True),
        ("NumFlatFields", 3, 715, True),
        ("RotationStep", 3.001, 711, False),
        ("RotationStep", 3.1, 711, True),
        ("RotationStep", 3.001, 720, True),
    ],
)
def test_a_bridge_that_starts_during_a_scan_finds_edits_by_their_stamps(name, value, stamp_s, is_edit):
    timeline = Timeline({}, {})
    timeline.hear("StartScan", "Acquire", at(1), 710)
    for each, its in (
        {"NumAngles": 60, "RotationStep": 3.0, "PSOCountsPerRotation": 36_000 / 3.001} | {name: value}
    ).items():
        timeline.hear(each, its, at(1), stamp_s if each == name else 600)
    assert (f"{name} was changed" in str(plan(timeline, 5).refusal)) == is_edit
    timeline.hear("StartScan", "Done", at(10), 730)
    timeline.hear("StartScan", "Acquire", at(20), 740)
    assert not plan(timeline, 25).refusal


@pytest.mark.parametrize("flats_s", [11, 15], ids=["after the flats", "before them"])
def test_a_restart_keeps_an_edit_that_was_heard(timeline, flats_s):
    plan(timeline, 9)
    timeline.hear("RotationStart", 90.0, at(13))
    timeline.plan_at(CAMERA_S + flats_s, flats_s, -CAMERA_S, has_angle=False)
    later = Timeline({}, {})
    for name, value in {"NumAngles": 60, "RotationStep": 3.0, "RotationStart": 90.0, "StartScan": "Acquire"}.items():
        later.hear(name, value, at(16))
    later.recall(timeline.as_read())
    assert "RotationStart was changed" in plan(later, 20).refusal


@pytest.mark.parametrize(
    ("first", "stamp_s", "is_warned"), [("Acquire", None, True), ("Acquire", 700, False), ("Done", None, False)]
)
def test_a_scan_that_may_hide_an_edit_from_before_the_bridges_start_says_so(first, stamp_s, is_warned):
    timeline = Timeline({}, {})
    for name, value in {"NumAngles": 60, "RotationStep": 3.0, "StartScan": first}.items():
        timeline.hear(name, value, at(0), stamp_s)
    timeline.hear("StartScan", "Acquire", at(10))
    assert any("no time stamps" in note for note in plan(timeline, 12).notes) == is_warned


@pytest.mark.parametrize("was_running", [True, False])
@pytest.mark.parametrize("now", ["Done", "Acquire"])
def test_no_scan_begins_with_frames_from_while_tomoscan_was_out_of_reach_and_started_or_ended_one(
    timeline, was_running, now
):
    assert not plan(timeline, 11).is_blind
    for value in ["Done"] * (not was_running):
        timeline.hear("StartScan", value, at(12), stamp_s=712)
    timeline.lose_touch(Span(13, 23))
    timeline.hear("StartScan", now, Span(13, 23), stamp_s=722)
    assert (during := plan(timeline, 18)).refusal and (during.is_blind or now == "Acquire")
    timeline.hear("StartScan", "Done", at(30), stamp_s=730)
    assert timeline.now().run > during.run or now == "Acquire"
    timeline.hear("StartScan", "Acquire", at(40), stamp_s=740)
    assert not (after := plan(timeline, 45)).refusal and not after.is_blind
