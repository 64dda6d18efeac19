"""A pvAccess frame gets a slot only where both its number and its time put it."""

import itertools
import math
import random
import re

import numpy as np
import pytest

from benchmarks.live_detectors import LOCATIONS, nt_array
from slicefarm.bridges.pva.order import Arrival, ReorderBuffer
from tests.bridges.beamline import ALL, MODE, Beamline, projections
from tests.bridges.rig import new_scan
from tests.bridges.test_pva_bridge import PLAN, connect, searches_only_loopback

__all__ = ["searches_only_loopback"]
FLY = {"NumAngles": 100, "PSOCountsPerRotation": 36000.0}
any_camera = pytest.mark.parametrize(("attributes", "restart_at"), list(itertools.product([ALL, MODE], [None, 0, 1])))


def unheard(beamline, scans=1, **options):
    """The frames of some scans, which the sequencer has yet to take."""
    beamline.sequencer.take = lambda shot: None
    for _ in range(scans):
        beamline.scan(**options)
    del beamline.sequencer.take
    return beamline.heard


def reordered(shots):
    """They come 10 ms apart."""
    buffer, by_frame = ReorderBuffer(), {shot.frame: shot for shot in shots}
    for index, shot in enumerate(shots):
        buffer.add(Arrival(shot.frame, shot.marks, shot.stamp_s, index / 100, 0, "", False))
        while first := buffer.first(math.inf if shot is shots[-1] else index / 100):
            buffer.pop()
            yield by_frame[first.frame]


@any_camera
@pytest.mark.parametrize("threads", [2, 4, 8])
def test_frames_that_overtake_each_other_give_whole_scans(attributes, restart_at, threads):
    for seed in range(30):
        draw, beamline = random.Random(seed), Beamline("Both", attributes=attributes, restart_at=restart_at)
        acquisitions = itertools.groupby(unheard(beamline, 2), lambda shot: shot.marks.kind)
        mixed = (sorted(some, key=lambda s: s.frame.serial + draw.uniform(0, threads)) for _, some in acquisitions)
        for shot in reordered([*itertools.chain(*mixed)]):
            beamline.sequencer.take(shot)
        assert beamline.stop() == {0: [], 1: []} and not beamline.reports_loss


@pytest.mark.parametrize("step_s", [0, 0.1])
def test_ids_and_a_clock_that_restart_together_are_left_in_their_order(step_s):
    beamline = Beamline("Both", "None", restart_at=0)
    shots = unheard(beamline, 2, steps_s=[step_s], before=lambda kind: setattr(beamline, "time_s", 0))
    assert list(reordered(shots)) == shots


@any_camera
@pytest.mark.parametrize(("index", "later"), [(1, 1), (2, 5), (8, 1)])
def test_a_frame_that_was_not_waited_for_fills_its_gap_or_is_set_aside(attributes, restart_at, index, later):
    shots = unheard(beamline := Beamline(attributes=attributes, restart_at=restart_at))
    shots.insert(5 + index + later, shots.pop(5 + index))
    for shot in shots:
        beamline.sequencer.take(shot)
    assert beamline.stop() == {0: projections(8) if index == 8 else []}


@any_camera
def test_a_frame_that_is_published_twice_shifts_no_other(attributes, restart_at):
    shots = unheard(beamline := Beamline(attributes=attributes, restart_at=restart_at))
    for shot in [*shots[:9], *shots[8:]]:
        beamline.sequencer.take(shot)
    assert beamline.assembly.aside.pop().serial == 8 and beamline.stop() == {0: []} and not beamline.reports_loss


def test_a_bridge_sorts_pairs_that_changed_places(farm, bridges, start_camera):
    scan, posts = new_scan(), []
    bridge = connect(bridges, farm, camera := start_camera(), *PLAN, "--scans", 1)
    for kind, frames in scan.frames.items():
        for count, frame in enumerate(frames, 1):
            posts.append(nt_array(frame, HDF5FrameLocation=LOCATIONS[kind], ImageMode=1, NumImagesCounter=count))
    for index in 0, 1, 2, 3, 4, 6, 5, 7, 10, 9, 8, 11, 13, 12, 14, 15:
        camera.post(posts[index], index + 1, 1000 + index / 100)
    bridge.exits(0)
    bridge.name(scan)
    farm.check(scan)


def fly(delays, ignored=(), lost=(), **camera):
    """`delays` has, in periods, how late each frame is stamped."""
    beamline = Beamline("End", "None", variables=FLY, **camera)
    times = [index + delay + sum(index >= each for each in ignored) for index, delay in enumerate(delays)]
    beamline.scan(lost, steps_s=[(b - a) / 50 for a, b in itertools.pairwise([-1, *times])])
    return beamline


def named(beamline):
    """The projection that the log first names as late. The exit status is 3."""
    assert not beamline.stop()[0] or stalls_for(beamline)
    assert beamline.reports_loss
    return int(re.search(r"late from about projection (\d+) on", beamline.log)[1])


def stalls_for(beamline):
    """The first projection that is set aside for an ignored trigger. No later one has a slot either."""
    first = (lacking := beamline.stop())[0][0][1]
    assert lacking == {0: projections(*range(first, beamline.plan.angles))} and beamline.reports_loss
    assert "show that the camera ignored a trigger" in beamline.log
    return first


@any_camera
@pytest.mark.parametrize("ignored", [[20], [50], [50, 50, 50], [92]])
def test_projections_after_an_ignored_trigger_get_no_slot(attributes, restart_at, ignored):
    for seed in range(10):
        draw, camera = random.Random(seed), {"attributes": attributes, "restart_at": restart_at}
        assert stalls_for(fly([draw.uniform(0, 0.08) for _ in range(100)], ignored, **camera)) == ignored[0]


def test_nor_do_those_of_a_scan_which_the_ignored_trigger_left_short():
    (beamline := Beamline(variables=FLY)).scan(abort_at=99, steps_s=[0.02] * 60 + [0.04] + [0.02] * 38)
    assert beamline.stop()[0][:40] == projections(*range(60, 100)) and "ignored a trigger" in beamline.log


def series_with(steps_s):
    """Returns it while it runs, with the number of projections that have places."""
    (beamline := Beamline(variables=FLY | {"NumAngles": 1000})).assembly.chosen = {"window": 50}
    beamline.scan(abort_at=len(steps_s), steps_s=steps_s)
    return beamline, sum(scan.projections_so_far for scan in beamline.assembly.scans)


@pytest.mark.parametrize("ignored", [2, 8, 9, 60, 190, 199])
def test_no_projection_of_a_series_has_a_place_after_an_ignored_trigger(ignored):
    beamline, placed = series_with([0.02] * ignored + [0.04] + [0.02] * (199 - ignored))
    assert placed == ignored and ("ignored a trigger" in beamline.log or ignored > 100)
    beamline.stop()
    assert beamline.assembly.scans[0].counts["projections"] == ignored and len(beamline.aside) == 200 - ignored
    assert "ignored a trigger" in beamline.log and beamline.reports_loss


@pytest.mark.parametrize("stall_at", [3, 60, 190])
def test_a_series_whose_stamps_catch_up_waits_only_until_that_is_clear(stall_at):
    beamline, placed = series_with([0.02] * stall_at + [0.05, 0.005, 0.005] + [0.02] * (197 - stall_at))
    assert placed == (200 if stall_at < 100 else stall_at)
    assert beamline.stop() == {0: []} and beamline.assembly.scans[0].counts["projections"] == 200


def test_regular_stalls_hide_no_ignored_trigger():
    draw = random.Random(0)
    delays = [draw.uniform(0, 0.02) + max(0, 1.9 - 0.95 * (index % 13)) for index in range(3, 103)]
    for ignored in range(1, 100):
        assert ignored - 2 <= stalls_for(fly(delays, [ignored])) <= ignored


@any_camera
@pytest.mark.parametrize(
    "ignored", [[1], [4], [9], [95], [99], range(30, 100), *(range(n, 100, n) for n in (2, 3, 5, 8))]
)
def test_ignored_triggers_at_either_end_or_in_a_row_stall_the_scan(attributes, restart_at, ignored):
    for seed in range(10):
        draw = random.Random(seed)
        beamline = fly(
            [draw.uniform(0, 0.08) for _ in range(100)], ignored, attributes=attributes, restart_at=restart_at
        )
        assert stalls_for(beamline) == ignored[0]


_BURSTS = [(at, *each) for at in (0, 1, 5, 12, 40) for each in [(0.75, 0.75), (1, 0.99), (6, 0.95), (30, 0.9)]]


@pytest.mark.parametrize(("at", "delay", "gain"), [*_BURSTS, (12, 3, 0.1), (40, 3, 0.1)])
def test_stamps_that_are_late_and_catch_up_cost_no_frame(at, delay, gain):
    for seed in range(10):
        draw = random.Random(seed)
        delays = [max(delay - (i - at) * gain, 0) * (i >= at) + draw.uniform(0, 0.01) for i in range(100)]
        assert fly(delays, lost=projections(*range(80, 90))).stop() == {0: projections(*range(80, 90))}


def ramped(ramp, count=100):
    """The delays of a motor with no run-up, which takes `ramp` periods to reach its speed, and as long to stop."""

    def time(gone, left):
        if 2 * gone < ramp:
            return math.sqrt(2 * gone * ramp)
        return ramp + count + 0.5 - math.sqrt(2 * left * ramp) if 2 * left < ramp else ramp / 2 + gone

    return [time(index + 1, count - index - 0.5) - index for index in range(count)]


@pytest.mark.parametrize("ramp", [3, 5, 6, 7, 8, 10, 12, 15, 20, 40, 100])
def test_a_stage_that_speeds_up_and_brakes_ignores_no_trigger(ramp):
    for seed in range(10):
        draw = random.Random(seed)
        assert fly([delay + draw.uniform(0, 0.05) for delay in ramped(ramp)]).stop() == {0: []}


@pytest.mark.parametrize("ignored", [50, 88, 91])
def test_braking_does_not_hide_an_ignored_trigger(ignored):
    assert stalls_for(fly(ramped(20), [ignored])) == ignored


def test_rounded_stamps_and_a_long_gap_cost_no_later_frame():
    beamline, lost = Beamline(variables=FLY | {"NumAngles": 400}), projections(*range(100, 300))
    stamps_s = [round(index * 0.01008, 3) for index in range(60, 461)]
    beamline.scan(lost, steps_s=[after - before for before, after in itertools.pairwise(stamps_s)])
    assert beamline.stop() == {0: lost}


@pytest.mark.parametrize("late", [60, 30])
def test_an_overtaken_frame_hides_no_ignored_trigger(late):
    beamline = Beamline("None", "None", variables=FLY)
    shots = unheard(beamline, steps_s=[0.02] * 60 + [0.04] + [0.02] * 39)
    shots.insert(late + 20, shots.pop(late))
    for shot in shots:
        beamline.sequencer.take(shot)
    assert stalls_for(beamline) == 60


@pytest.mark.parametrize("comes_back", [False, True])
def test_a_run_while_the_camera_has_never_been_heard_is_a_loss(comes_back):
    (beamline := Beamline()).sequencer.numbering.last = None
    since = beamline.plan
    beamline.says(running=True), beamline.says(running=False)
    beamline.sequencer.was_out_of_reach(since, beamline.plan)
    if comes_back:
        beamline.scan()
    beamline.sequencer.stop(beamline.plan)
    assert "Up to 1 scans never came" in beamline.log


@pytest.mark.parametrize(("at", "delay"), [(99, 0.85), (20, 7.5), (70, 1.4)])
def test_a_lag_that_is_no_whole_number_of_periods_is_no_ignored_trigger(at, delay):
    draw = random.Random(0)
    assert fly([draw.uniform(0, 0.02) + delay * (index >= at) for index in range(100)]).stop() == {0: []}


def test_rounded_stamps_excuse_no_ignored_trigger():
    for ignored in range(85, 105):
        beamline = Beamline("None", "None", variables=FLY | {"NumAngles": 240})
        stamps_s = [round((index + (index >= ignored)) * 0.011057, 3) for index in range(-1, 240)]
        beamline.scan(steps_s=[after - before for before, after in itertools.pairwise(stamps_s)])
        assert stalls_for(beamline) == ignored


def rippled(ripple, cycle, ignored=(), late=0.02):
    """The speed swings by the share `ripple`, once in `cycle` triggers."""
    beamline, draw = Beamline("None", "None", variables=FLY | {"NumAngles": 360}), random.Random(0)
    triggers = [index + sum(index >= each for each in ignored) for index in range(-1, 360)]
    times = [
        it + ripple * cycle / math.tau * math.sin(math.tau * it / cycle) + draw.uniform(0, late) for it in triggers
    ]
    beamline.scan(steps_s=[(after - before) / 100 for before, after in itertools.pairwise(times)])
    return beamline


@pytest.mark.parametrize(("ripple", "cycle"), [(0.03, 400), (0.03, 150), (0.05, 200)])
def test_a_stage_that_gains_speed_does_not_make_up_for_an_ignored_trigger(ripple, cycle):
    assert rippled(ripple, cycle).stop() == {0: []}
    for first in range(23, 350, 10):
        for ignored in [first], [first, first + 3]:
            assert stalls_for(rippled(ripple, cycle, ignored)) == first


def late_for_a_while(gain):
    return fly([min(max(1 - (index - 60) * gain, 0), 1) * (index >= 40) for index in range(100)])


@pytest.mark.parametrize("gain", [0.05, 0.1, 0.3, 0.9])
def test_stamps_that_stay_late_for_a_while_before_they_catch_up_cost_no_frame(gain):
    assert late_for_a_while(gain).stop() == {0: []}


def test_scattered_stamps_hide_no_ignored_trigger():
    for seed in range(20):
        draw = random.Random(seed)
        delays = [draw.uniform(0, 0.5) for _ in range(100)]
        assert fly(delays).stop() == {0: []}
        assert stalls_for(fly(delays, [50])) == 50


def test_nor_do_stamps_that_scatter_over_most_of_a_period():
    (beamline := fly(np.random.default_rng(0).uniform(0, 0.9, 100), ignored=[50])).stop()
    slots = {index for scan in beamline.assembly.scans for kind, index, _ in scan.unsaved() if kind == "projections"}
    assert slots == set(range(50))


@pytest.mark.parametrize(("ripple", "cycle", "late"), [(0.1, 40, 0.2), (0.05, 50, 0.08), (0.1, 100, 0.08)])
def test_nor_does_a_quick_ripple(ripple, cycle, late):
    assert rippled(ripple, cycle, late=late).stop() == {0: []}
    for first in range(20, 350, 10):
        assert stalls_for(rippled(ripple, cycle, [first], late)) == first


@pytest.mark.parametrize(("pause_s", "is_doubted"), [(0.02, False), (0.04, True), (0.05, False), (3, False)])
def test_without_tomoscan_a_pause_that_could_be_an_ignored_trigger_is_listed(pause_s, is_doubted):
    beamline = Beamline("End", "None", tomoscan=False, variables={"NumAngles": 100})
    beamline.scan(steps_s=[0.02] * 50 + [pause_s] + [0.02] * 49)
    assert beamline.stop() == {0: []}
    assert beamline.reports_loss == ("from about projection 50 on" in beamline.log) == is_doubted


@pytest.mark.parametrize("restart_at", [None, 1])
def test_an_id_that_the_counter_skips_before_the_first_projection_is_listed(restart_at):
    (beamline := Beamline(restart_at=restart_at)).scan()
    start = beamline.start_camera

    def start_and_discard(kind, length):
        start(kind, length)
        beamline.next_id += kind == "projections"

    beamline.start_camera = start_and_discard
    beamline.scan()
    assert beamline.stop() == {0: [], 1: []}
    assert ["discarded" in " ".join(scan.notes) for scan in beamline.assembly.scans] == [False, True]


@pytest.mark.parametrize("scatter", [0.1, 0.9])
def test_stamps_that_are_too_uneven_to_check_are_listed(scatter):
    draw = random.Random(0)
    (beamline := fly([draw.uniform(0, scatter) for _ in range(100)])).stop()
    assert beamline.reports_loss == (scatter > 0.5)


@pytest.mark.parametrize("gain", [0.03, 0.1, 0.3])
def test_scattered_stamps_that_catch_up_cost_no_frame(gain):
    for seed in range(10):
        draw = random.Random(seed)
        delays = [draw.gauss(0, 0.05) + (index >= 50) * max(0, 2 - gain * (index - 50)) for index in range(200)]
        beamline = Beamline("None", "None", variables=FLY | {"NumAngles": 200})
        beamline.scan(steps_s=[(1 + after - before) / 50 for before, after in itertools.pairwise([0, *delays])])
        assert beamline.stop() == {0: []}


def test_a_tick_of_rounded_stamps_is_no_pause():
    beamline = Beamline("None", "None", variables={"NumAngles": 300})
    beamline.scan(steps_s=[0.001] * 99 + [0.002])
    assert beamline.stop() == {0: []} and not beamline.reports_loss


@pytest.mark.parametrize(("ripple", "cycle", "late"), [(0, 1, 0.9), (0, 1, 0.7), (0.1, 40, 0.5), (0.03, 150, 0.3)])
def test_an_ignored_trigger_that_cannot_be_proved_is_a_doubt(ripple, cycle, late):
    for first in range(5, 350, 10):
        assert named(rippled(ripple, cycle, [first], late)) <= first + 1


def test_a_busy_ioc_among_even_stamps_is_no_doubt():
    draw = random.Random(0)
    (beamline := fly([draw.uniform(0, 0.02) + max(0, 1.9 - 0.95 * (index % 13)) for index in range(3, 103)])).stop()
    assert not beamline.reports_loss


@pytest.mark.parametrize("tick_s", [1 / 64, 0.001])
@pytest.mark.parametrize("ticks", [0.5, 0.8, 1.005, 1.02, 1.05, 1.28, 1.6, 1.95, 2.37, 2.67, 2.9, 3.4])
def test_a_coarse_clock_costs_no_frame_and_hides_no_ignored_trigger(tick_s, ticks):
    def take(ignored, phase):
        times = itertools.accumulate(ticks * (1 + 0.03 * math.sin(index / 32 + phase)) for index in range(302))
        stamps_s = [math.floor(time) * tick_s for index, time in enumerate(times) if index != ignored + 1]
        beamline = Beamline("None", "None", variables=FLY | {"NumAngles": 300})
        beamline.scan(steps_s=[after - before for before, after in itertools.pairwise(stamps_s)])
        return beamline.stop()[0], beamline.reports_loss

    for phase in range(6):
        assert not take(300, phase)[0] and take(40 + 37 * phase, phase)[1]


@pytest.mark.parametrize("period_s", [0.0156, 1 / 64, 0.01, 0.002, 0.001])
@pytest.mark.parametrize("late", [0, 0.45])
def test_a_steady_period_of_one_tick_hides_no_ignored_trigger(period_s, late):
    beamline = Beamline("None", "None", variables=FLY | {"NumAngles": 300})
    beamline.scan(steps_s=[period_s * (1 + {20: late, 21: -late, 150: 1}.get(index, 0)) for index in range(300)])
    assert stalls_for(beamline) == 150


@pytest.mark.parametrize("ignored", [[10], [300], [300, 310], [300, 500, 600], [790]])
def test_a_few_skipped_ticks_in_a_long_scan_are_taken_for_ignored_triggers(ignored):
    beamline = Beamline("None", "None", variables=FLY | {"NumAngles": 800})
    beamline.scan(steps_s=[0.001 * (1 + (index in ignored)) for index in range(800)])
    assert stalls_for(beamline) == ignored[0]


def test_a_stage_that_gains_speed_under_a_coarse_clock_does_not_make_up_for_an_ignored_trigger():
    for ignored in range(20, 180, 5):
        triggers = np.arange(-1, 200) + (np.arange(-1, 200) >= ignored)
        beamline = Beamline("None", "None", variables=FLY | {"NumAngles": 200})
        beamline.scan(steps_s=(np.diff(np.floor(5.3 * (triggers + 0.7 * np.sin(triggers / 24)))) / 64).tolist())
        assert stalls_for(beamline) == ignored


def test_nor_does_a_stall_that_begins_with_it_and_is_made_up():
    assert stalls_for(fly([(index >= 20) * max(0, 2 - 0.1 * (index - 20)) for index in range(100)], [20])) == 20
