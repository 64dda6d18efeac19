"""Pairs of stories that give a pvAccess bridge the same input, so that whatever it does for one it does for the other.

journal/bug-pva-streams-with-two-readings.md says why each choice was made.
"""

from tests.bridges.test_sequence import ANGLES, Beamline, after_a_reset, with_tomoscan


class Recorder:
    def __init__(self, sequencer):
        self._sequencer, self.calls = sequencer, []

    def __getattr__(self, name):
        def call(*arguments):
            self.calls.append((name, arguments))
            return getattr(self._sequencer, name)(*arguments)

        return call


def twins(story):
    """The one whose frames are the scan's as they seem, and the other."""
    pair = []
    for is_sound in (True, False):
        pair.append(beamline := story(is_sound))
        beamline.sequencer.stop()
    assert pair[0].sequencer.calls == pair[1].sequencer.calls and pair[0].truth != pair[1].truth
    return pair


def recorded(beamline):
    beamline.sequencer = Recorder(beamline.sequencer)
    return beamline


def go_on(beamline, is_sound, kind, indexes, step_s):
    beamline.frames(kind, indexes, 0 if is_sound else "live", steps_s=[step_s])


def test_without_tomoscan_live_view_in_step_is_the_rest_of_a_step_scan():
    def story(is_sound):
        beamline = recorded(Beamline())
        beamline.begin(4, [1])
        go_on(beamline, is_sound, "projections", range(4, ANGLES), 1)
        return beamline

    assert twins(story)[0].stop() == {0: []}


def test_live_view_that_starts_in_step_is_more_projections_of_a_fast_scan():
    def story(is_sound):
        beamline = recorded(with_tomoscan(NumAngles=400))
        beamline.begin(300, [0.01])
        go_on(beamline, is_sound, "projections", range(300, 330), 0.01)
        beamline.tomoscan_says(running=False)
        beamline.frames("projections", range(200), steps_s=[0.01])
        return beamline

    assert twins(story)[0].stop() == {0: [("projections", index) for index in range(330, 400)]}


def test_live_view_that_is_stopped_at_the_missing_count_is_a_scan_with_a_late_frame():
    def story(is_sound):
        beamline = recorded(with_tomoscan(NumAngles=40))
        beamline.begin(35, [0.1])
        beamline.time_s += 0.5
        go_on(beamline, is_sound, "projections", range(35, 40), 0.1)
        beamline.tomoscan_says(running=False)
        beamline.pause()
        return beamline

    assert twins(story)[0].stop() == {0: []}


def test_the_first_frame_of_very_slow_live_view_is_the_last_step_of_a_scan():
    def story(is_sound):
        beamline = recorded(with_tomoscan(NumAngles=40, InterlacedScan="No"))
        beamline.begin(39, [0.6])
        go_on(beamline, is_sound, "projections", [39], 0.6)
        beamline.tomoscan_says(running=False)
        for _ in range(6):
            beamline.sequencer.heard_nothing_for(11.9, beamline.plan)
            beamline.frames("projections", [0], steps_s=[12])
        return beamline

    assert twins(story)[0].stop() == {0: []}


def test_a_single_closing_flat_is_set_aside_if_it_may_be_the_first_of_two_frames_of_live_view():
    def story(is_sound):
        beamline = recorded(with_tomoscan("Both", first_id=500, NumFlatFields=1))
        beamline.begin(ANGLES, [0.02])
        beamline.pause()
        go_on(beamline, is_sound, "flats", [1], 0.1)
        beamline.frames("flats", [0], steps_s=[0.3])
        beamline.tomoscan_says(running=True)
        beamline.pause()
        beamline.frames("darks", range(2), 1)
        return beamline

    assert [beamline.stop() for beamline in twins(story)] == [{0: [("flats", 1)]}] * 2


def test_a_first_scan_that_ends_early_after_a_reset_is_set_aside_since_its_first_frames_may_be_lost():
    def story(is_sound):
        beamline = recorded(after_a_reset())
        beamline.begin(0, [0.01])
        # If the ids restart with each acquisition, 4 is that of the fourth projection.
        assert beamline.next_id == 4
        beamline.frames("projections", range(7) if is_sound else range(3, 10), 0, steps_s=[0.01])
        beamline.pause()
        return beamline

    for beamline in twins(story):
        assert beamline.stop() == {} and beamline.reports_loss
