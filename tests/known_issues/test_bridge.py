"""Frames that a detector does not label pass for others, or are set aside although they are sound."""

from slicefarm.bridges.pva.timeline import Timeline
from tests.bridges.test_sequence import ANGLES, Beamline, after_a_reset, projections, with_tomoscan
from tests.bridges.test_series import LEVELS, Detector
from tests.bridges.test_timeline import at, plan
from tests.known_issues.expecting import open_bug, the_bug


def origins_of_projections(beamline):
    beamline.sequencer.stop()
    (scan,) = beamline.assembly.scans
    return [beamline.truth[serial][0] for kind, _, serial in scan.unsaved() if kind == "projections"]


@open_bug
def test_live_view_after_an_aborted_step_scan_does_not_complete_it():
    beamline = Beamline()
    beamline.begin(4, [1])
    beamline.frames("projections", range(ANGLES - 4), steps_s=[1])
    origins = origins_of_projections(beamline)
    with the_bug():
        assert len(origins) < ANGLES or "live" not in origins


@open_bug
def test_live_view_that_starts_in_step_does_not_stay_in_a_fast_tomoscan_scan():
    beamline = with_tomoscan(NumAngles=400)
    beamline.begin(300, [0.01])
    beamline.frames("projections", range(30), steps_s=[0.01])
    beamline.tomoscan_says(running=False)
    beamline.frames("projections", range(200), steps_s=[0.01])
    with the_bug():
        assert "live" not in origins_of_projections(beamline)


@open_bug
def test_live_view_that_is_stopped_at_exactly_the_missing_count_does_not_complete_a_scan():
    beamline = with_tomoscan(NumAngles=40)
    beamline.begin(35, [0.1])
    beamline.time_s += 0.5
    beamline.frames("projections", range(5))
    beamline.tomoscan_says(running=False)
    beamline.pause()
    with the_bug():
        assert "live" not in origins_of_projections(beamline)


@open_bug
def test_very_slow_live_view_does_not_complete_a_step_scan():
    beamline = with_tomoscan(NumAngles=40, InterlacedScan="No")
    beamline.begin(39, [0.6])
    beamline.frames("projections", [0], steps_s=[0.6])
    beamline.tomoscan_says(running=False)
    for _ in range(6):
        beamline.sequencer.heard_nothing_for(11.9, beamline.plan)
        beamline.frames("projections", [0], steps_s=[12])
    with the_bug():
        assert "live" not in origins_of_projections(beamline)


@open_bug
def test_a_first_scan_that_ends_early_after_a_reset_of_the_ids_keeps_its_projections():
    beamline = after_a_reset()
    beamline.begin(7, [0.01])
    beamline.pause()
    lacking = beamline.stop()
    with the_bug():
        assert lacking == {0: projections(7, 8, 9)}


@open_bug
def test_a_single_closing_flat_is_used_if_the_next_scan_starts_after_one_frame_of_live_view():
    beamline = with_tomoscan("Both", first_id=500, NumFlatFields=1)
    beamline.begin(ANGLES, [0.02])
    beamline.pause()
    beamline.frames("flats", [1], 0)
    beamline.frames("flats", [0], steps_s=[0.3])
    beamline.tomoscan_says(running=True)
    beamline.pause()
    beamline.frames("darks", range(2), 1)
    lacking = beamline.stop()
    with the_bug():
        assert lacking == {0: []}


@open_bug
def test_a_step_that_is_written_back_late_refuses_no_scan_whose_first_frame_shows_the_clock():
    timeline = Timeline({}, {"StartScan": "StartScan"})
    for name, value in {"NumAngles": 60, "RotationStep": 3.0, "StartScan": "Done"}.items():
        timeline.hear(name, value, at(0))
    timeline.hear("StartScan", "Acquire", at(10))
    timeline.hear("RotationStep", 3.001, at(12.5))
    first_projection = plan(timeline, 14.5)
    with the_bug():
        assert first_projection.refusal is None


@open_bug
def test_an_unmarked_still_image_of_the_sample_does_not_replace_the_flats():
    detector = Detector("dfp").take("dd fff s", marked=None, goniometer={}, levels=LEVELS)
    (scan,) = detector.take("pppp", marked=None, levels=LEVELS).assembly.scans
    with the_bug():
        assert [detector.truth[serial][0] for serial in scan.placed["flats"].values()] == list("fff")
