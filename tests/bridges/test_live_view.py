"""Frames that are no part of a scan get no slot, whatever their timing."""

import itertools

import pytest

from slicefarm.bridges.pva.marks import Marking
from tests.bridges.beamline import ALL, ANGLES, COUNTED, MODE, MODES, NONE, VOUCHED, Beamline, projections

every_camera = pytest.mark.parametrize("attributes", [ALL, COUNTED, MODE], ids=len)
any_ids = pytest.mark.parametrize("restart_at", [None, 0, 1])

_EARLY_ENDS = {
    # Projections planned and taken, their step, the pause, live frames before and after Done, and their step.
    "a step scan, in step": (10, 4, 1, 0, 6, 0, 1),
    "a fast scan, in step": (400, 300, 0.01, 0, 30, 200, 0.01),
    "stopped at the missing count": (40, 35, 0.1, 0.5, 5, 0, 0.1),
    "very slow live view": (40, 39, 0.6, 0, 1, 6, 12),
    "slow steps, quick live view": (16, 12, 2.3, 0.7, 1, 7, 0.1),
    "a camera's timeout": (10, 9, 0.01, 35, 30, 50, 0.01),
    "after Done": (10, 7, 0.01, 0.2, 0, 3, 0.01),
    "before the first projection": (10, 0, 0.01, 0.5, 10, 0, 0.01),
}


@every_camera
@any_ids
@pytest.mark.parametrize("tomoscan", [False, True])
@pytest.mark.parametrize("story", _EARLY_ENDS.values(), ids=_EARLY_ENDS)
def test_a_scan_that_ends_early_has_all_its_own_frames_and_no_live_view(story, tomoscan, restart_at, attributes):
    angles, taken, step_s, pause_s, before_done, after_done, live_s = story
    options = {"restart_at": restart_at, "pause_s": 20 if attributes == MODE and not tomoscan else None}
    beamline = Beamline(attributes=attributes, tomoscan=tomoscan, variables={"NumAngles": angles}, **options)
    beamline.scan(abort_at=taken, steps_s=[step_s])
    beamline.pause(pause_s)
    beamline.live_view(before_done, after_done, live_s)
    beamline.scan()
    assert beamline.stop() == ({0: projections(*range(taken, angles))} if taken else {}) | {1: []}
    assert beamline.reports_loss


@pytest.mark.parametrize("tomoscan", [False, True])
def test_without_image_mode_a_sound_scan_cannot_be_told_from_one_that_live_view_completes(tomoscan):
    sound, aborted = twins = [Beamline(attributes=NONE, marking=Marking(), tomoscan=tomoscan) for _ in range(2)]
    sound.scan()
    aborted.scan(abort_at=4)
    aborted.live_view(6)
    assert sound.heard == aborted.heard
    for beamline in twins:
        assert beamline.stop() == {} and len(beamline.aside) == 15 and beamline.reports_loss
        assert "no attribute ImageMode" in beamline.log and "--no-live-view" in beamline.log


@every_camera
@any_ids
@pytest.mark.parametrize(("flats", "darks"), list(itertools.product(MODES, MODES)))
def test_every_mode_gives_whole_scans_although_live_view_follows_them_in_step(flats, darks, restart_at, attributes):
    beamline = Beamline(flats, darks, attributes, restart_at=restart_at)
    for before_done, after_done in (0, 0), (1, 0), (25, 25), (0, 3):
        beamline.scan()
        beamline.live_view(before_done, after_done)
    assert beamline.stop() == {0: [], 1: [], 2: [], 3: []} and not beamline.reports_loss
    assert beamline.aside == ["live"] * 26 and sorted(beamline.assembly.dropped) == beamline.idle
    assert {len(scan.unsaved()) for scan in beamline.assembly.scans} == {sum(len(i) for _, i in beamline.phases())}


@every_camera
@pytest.mark.parametrize("taken", [0, 1, 2])
def test_live_view_completes_no_closing_flats(taken, attributes):
    beamline = Beamline("End", attributes=attributes)
    beamline.scan(abort_at=ANGLES)
    beamline.start_camera("flats", 3)
    beamline.frames(range(taken), 0)
    beamline.live_view(3 - taken)
    assert beamline.stop() == {0: [("flats", index) for index in range(taken, 3)]}


@every_camera
@pytest.mark.parametrize("mode", ["Both", "None"])
def test_live_view_that_runs_into_a_scan_under_its_first_label_gets_no_slot(mode, attributes):
    beamline = Beamline(mode, mode, attributes)
    beamline.scan()
    beamline.live_view(2, 5)
    first = beamline.phases()[0][0]
    beamline.scan(before=lambda kind: beamline.frames(range(40 * (kind == first and beamline.mode == 2)), "live"))
    assert beamline.stop() == {0: [], 1: []} and not beamline.reports_loss and len(beamline.aside) == 42


@every_camera
@any_ids
@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize("label", ["projections", "/exchange/data_gains"], ids=["13-BM's dummies", "7-BM's gains"])
def test_single_frames_before_the_projections_shift_no_angle(label, mode, restart_at, attributes):
    beamline = Beamline(mode, mode, attributes, restart_at=restart_at)

    def singles(kind):
        for _ in range(3 * (kind == "projections")):
            beamline.start_camera(label, ANGLES, mode=0)
            beamline.frames([0], "single")

    for _ in range(2):
        beamline.scan(before=singles)
    assert beamline.stop() == {0: [], 1: []} and beamline.aside == ["single"] * 6 and not beamline.reports_loss


@every_camera
@pytest.mark.parametrize("mode", MODES)
def test_the_dummy_acquisition_of_a_scan_with_an_mcs_is_told_by_the_counter(mode, attributes):
    beamline = Beamline(mode, mode, attributes, variables={"MCSPVPrefix": "13BMD:SIS1:"})

    def dummies(_):
        if not beamline.truth:
            beamline.start_camera("projections", 3)
            beamline.frames(range(3), "dummy")

    beamline.scan(before=dummies)
    if attributes == MODE:
        assert beamline.stop() == {} and "Add NumImagesCounter" in beamline.log
    else:
        assert beamline.stop() == {0: []} and beamline.aside == ["dummy"] * 3 and not beamline.reports_loss


@pytest.mark.parametrize("tomoscan", [False, True])
@pytest.mark.parametrize("taken", [4, 9, 10])
def test_live_view_that_the_user_denied_stalls_the_scan_that_it_runs_past(taken, tomoscan):
    beamline = Beamline(attributes=NONE, tomoscan=tomoscan)
    beamline.scan(abort_at=taken)
    beamline.live_view(30)
    assert ("projections", ANGLES - 1) in beamline.assembly.scans[0].lost["never came"]
    assert "attach ImageMode" in beamline.log


def test_image_mode_outweighs_the_users_word():
    beamline = Beamline(marking=VOUCHED, tomoscan=False)
    beamline.scan(abort_at=4)
    beamline.live_view(6)
    assert beamline.stop() == {0: projections(*range(4, 10))}


@pytest.mark.parametrize(("live_view", "dropped"), [(None, 0), (("ImageMode", "Continuous"), 30)])
def test_without_tomoscan_live_view_is_dropped_only_by_the_users_mark(live_view, dropped):
    beamline = Beamline(marking=Marking(live_view=live_view), tomoscan=False)
    beamline.live_view(30)
    beamline.scan()
    assert beamline.stop() == {0: []} and not beamline.reports_loss
    assert (len(beamline.assembly.dropped), len(beamline.aside)) == (dropped, 30 - dropped)
    assert ("frames 500 to 529 as live view" if dropped else "See --live-view") in beamline.log


@pytest.mark.parametrize("tomoscan", [False, True])
def test_a_scan_that_is_taken_in_continuous_mode_is_kept_and_counts_as_a_loss(tomoscan):
    beamline = Beamline("None", "None", tomoscan=tomoscan)
    beamline.says(running=True)
    beamline.start_camera("projections", mode=2)
    beamline.frames(range(ANGLES), 0)
    assert beamline.stop() == {} and beamline.aside == [0] * ANGLES and beamline.reports_loss


@every_camera
def test_frames_that_someone_takes_by_hand_after_an_early_end_are_kept_and_not_used(attributes):
    beamline = Beamline(attributes=attributes)
    beamline.scan(abort_at=4)
    beamline.says(running=False)
    beamline.start_camera()
    beamline.frames(range(ANGLES), "by hand")
    assert beamline.stop() == {0: projections(*range(4, 10))} and beamline.aside == ["by hand"] * ANGLES


@every_camera
def test_frames_that_are_taken_by_hand_until_just_after_a_start_shift_no_angle(attributes):
    beamline = Beamline("None", "None", attributes)
    beamline.start_camera()
    beamline.frames(range(3), "by hand")
    beamline.scan(before=lambda _: beamline.frames(range(2), "by hand"))
    assert beamline.stop() == ({} if attributes == MODE else {0: []})


@pytest.mark.parametrize(
    ("attributes", "marking", "role"),
    [
        ({"ImageMode": 1}, Marking(), "scan"),
        ({"ImageMode": 1.0}, Marking(), "scan"),
        ({"ImageMode": "Multiple"}, Marking(), "scan"),
        ({"ImageMode": "Continuous"}, Marking(), "other"),
        ({"ImageMode": 3}, Marking(), "other"),
        ({"ImageMode": None}, Marking(), "unknown"),
        ({"ImageMode": ""}, Marking(), "unknown"),
        ({"ImageMode": "Continuous"}, Marking(live_view=("ImageMode", "2")), "live view"),
        ({"ImageMode": 0}, Marking(live_view=("ImageMode", "2")), "other"),
        ({"ImageMode": 2, "TriggerMode": "On"}, Marking(live_view=("TriggerMode", "Off")), "scan"),
        ({"TriggerMode": "Off"}, Marking(live_view=("TriggerMode", "Off")), "live view"),
        ({"TriggerMode": 0}, Marking(live_view=("TriggerMode", "Off")), "unknown"),
        ({"TriggerMode": "Off"}, Marking(live_view=("TriggerMode", "off")), "live view"),
        ({"ImageMode": 1}, Marking(live_view=("TriggerMode", "Off")), "unknown"),
    ],
)
def test_a_frames_role_follows_from_its_attributes_in_any_type(attributes, marking, role):
    assert marking.read({"FrameType": 2} | attributes).role == role
