"""Frames that a detector does not label pass for others."""

from tests.bridges.test_sequence import ANGLES, Beamline, with_tomoscan
from tests.bridges.test_series import Detector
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
def test_unmarked_dectris_flats_that_are_taken_again_do_not_become_darks():
    detector = Detector("dfp").take("dd ff ff", marked=None, goniometer={}).take("ppp", marked=None)
    darks = [serial for scan in detector.assembly.scans for kind, _, serial in scan.unsaved() if kind == "darks"]
    with the_bug():
        assert [detector.truth[serial] for serial in darks] in ([], ["d1.0", "d1.1"])
