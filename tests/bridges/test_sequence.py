"""Stories for the pvAccess sequencer. A frame's serial number stands for its pixels."""

import dataclasses
import itertools

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from slicefarm.bridges.assembly import NEVER_CAME, Assembly, Frame
from slicefarm.bridges.pixels import Shape
from slicefarm.bridges.pva.plan import plan_from
from slicefarm.bridges.pva.sequence import Sequencer
from slicefarm.model.scan import FRAME_KINDS

SHAPE = Shape(2, 4, "uint16")
MODES = ["Start", "End", "Both", "None"]
ANGLES = 10


class Beamline:
    def __init__(self, flats="Start", darks="Start", first_id=1, restart_at=None, after=lambda last: last + 1, **more):
        counts = {"NumAngles": ANGLES, "RotationStep": 18, "NumDarkFields": 2, "NumFlatFields": 3}
        self.plan = plan_from(counts | {"FlatFieldMode": flats, "DarkFieldMode": darks} | more)
        self.assembly = Assembly()
        self.sequencer = Sequencer(self.assembly, "camera", pause_s=2)
        self.next_id, self.restart_at, self.after, self.time_s = first_id, restart_at, after, 0.0
        self.done_s, self.idle = -1.0, []
        self.truth, self.scans, self.warned = {}, itertools.count(), {}

    def frames(self, kind, indexes, scan="live", lost=(), reconnected=False, steps_s=(0.1,)):
        for index, step_s in zip(indexes, itertools.cycle(steps_s)):
            number, self.next_id, self.time_s = self.next_id, self.after(self.next_id), self.time_s + step_s
            if (kind, index) not in lost:
                self.truth[serial := len(self.truth)] = scan, kind, index
                is_idle = scan == "live" and self.plan.running is False and self.time_s > self.done_s + 0.3
                plan = dataclasses.replace(self.plan, is_idle=is_idle)
                self.idle += [serial] * is_idle
                self.sequencer.take(Frame(serial, number, SHAPE), kind, self.time_s, plan, "now", reconnected)

    def pause(self):
        self.time_s += 40
        self.sequencer.heard_nothing_for(40, self.plan)
        self.next_id = self.next_id if self.restart_at is None else self.restart_at

    def phases(self):
        before, after = self.plan.before, self.plan.after
        trailing = [(kind, range(before.get(kind, 0), before.get(kind, 0) + n)) for kind, n in after.items()]
        return [*((kind, range(n)) for kind, n in before.items()), ("projections", range(ANGLES)), *trailing]

    def tomoscan_says(self, running):
        self.plan = dataclasses.replace(self.plan, running=running, run=self.plan.run + running)
        self.done_s = self.time_s

    def scan(self, lost=(), abort_at=None):
        scan = next(self.scans)
        for kind, indexes in self.phases():
            self.pause()
            self.frames(kind, indexes[: abort_at if kind == "projections" else None], scan, lost)
            if kind == "projections" and abort_at:
                break

    def begin(self, projections, steps_s):
        for kind, indexes in self.phases()[: len(self.plan.before)]:
            self.pause()
            self.frames(kind, indexes, 0)
        self.pause()
        self.frames("projections", range(projections), 0, steps_s=steps_s)

    def is_held_back(self):
        """Whether no scan is complete, there is word of live view, and the frames in doubt are kept aside."""
        self.sequencer.stop()
        is_told = any(remark.is_loss and "live view" in remark.text for remark in self.assembly.remarks)
        last = "projections", self.plan.angles - 1
        return is_told and bool(self.assembly.aside) and all(last in s.lost[NEVER_CAME] for s in self.assembly.scans)

    def stop(self):
        """Checks what must always hold, and returns the frames that each scan lacks, by its number."""
        self.sequencer.stop()
        fates, lacking = [*self.assembly.dropped, *(aside.serial for aside in self.assembly.aside)], {}
        for scan in self.assembly.scans:
            (source,) = {self.truth[serial][0] for kind, _, serial in scan.unsaved() if kind == "projections"}
            assert source not in lacking
            if warned := [kind for kind in FRAME_KINDS if f"leading {kind} follow a scan" in " ".join(scan.notes)]:
                self.warned[source] = warned
            for kind, index, serial in scan.unsaved():
                is_warned_of = kind in warned and index < self.plan.before[kind] and self.truth[serial][0] < source
                assert self.truth[serial][0] == source or is_warned_of
                assert self.truth[serial][1] == kind
                assert kind != "projections" or self.truth[serial][2] == index
                fates.append(serial)
            lacking[source] = sorted(slot for slots in scan.lost.values() for slot in slots)
        assert sorted(fates) == list(self.truth)
        assert set(self.assembly.dropped) <= set(self.idle)
        return lacking

    @property
    def dropped_all_that_is_proved_idle(self):
        return sorted(self.assembly.dropped) == self.idle != []

    @property
    def reports_loss(self):
        return any(remark.is_loss for remark in self.assembly.remarks) or any(s.lost for s in self.assembly.scans)


def projections(*indexes):
    return [("projections", index) for index in indexes]


@pytest.mark.parametrize("restart_at", [None, 0, 1])
@pytest.mark.parametrize(("flats", "darks"), list(itertools.product(MODES, MODES)))
def test_every_mode_gives_whole_scans_with_live_view_between_them(flats, darks, restart_at):
    beamline = Beamline(flats, darks, restart_at=restart_at)
    has_lead = bool(beamline.plan.before)
    for live_frames in (0, 1, 25):
        beamline.scan()
        beamline.pause()
        if has_lead:
            beamline.frames(beamline.phases()[-1][0], range(live_frames))
    beamline.scan()
    assert beamline.stop() == {0: [], 1: [], 2: [], 3: []}
    # Without tomoscan, nothing proves that it is live view.
    assert [beamline.truth[aside.serial][0] for aside in beamline.assembly.aside] == ["live"] * 26 * has_lead
    assert beamline.reports_loss == has_lead
    assert {len(scan.unsaved()) for scan in beamline.assembly.scans} == {sum(len(i) for _, i in beamline.phases())}


@pytest.mark.parametrize("restart_at", [None, 0, 1])
def test_projections_are_placed_as_they_come_while_their_origin_is_certain(restart_at):
    beamline = Beamline(restart_at=restart_at)
    for kind, indexes in beamline.phases():
        beamline.pause()
        beamline.frames(kind, indexes[:4], 0)
    assert list(beamline.assembly.open.placed["projections"]) == [0, 1, 2, 3]


@pytest.mark.parametrize("restart_at", [None, 0])
@pytest.mark.parametrize("lost", [(0,), (0, 1, 5), (9,)])
def test_lost_projections_are_named_by_their_true_index(lost, restart_at):
    beamline = Beamline(restart_at=restart_at)
    beamline.scan(projections(*lost))
    assert beamline.stop() == {0: projections(*lost)}


@pytest.mark.parametrize("restart_at", [None, 0])
def test_a_scan_that_lost_its_first_and_its_last_projection_is_set_aside(restart_at):
    beamline = Beamline(restart_at=restart_at)
    beamline.scan(projections(0, 9))
    assert beamline.stop() == {} and len(beamline.assembly.aside) == 13 and beamline.reports_loss


def test_a_lost_first_projection_does_not_hide_that_ids_restart_after_one_flat():
    beamline = Beamline(darks="None", restart_at=0, NumFlatFields=1)
    for lost in (projections(0), (), projections(0)):
        beamline.scan(lost)
    # Until a scan has shown that they do, the ids may have run on, and the last projection be the lost one.
    assert beamline.stop() == {1: [], 2: projections(0)} and len(beamline.assembly.aside) == ANGLES


def test_a_lost_last_flat_is_not_taken_for_a_lost_first_projection():
    beamline = Beamline()
    beamline.scan([("flats", 2)])
    beamline.scan([("flats", 2), ("projections", 0)])
    assert beamline.stop() == {0: [], 1: projections(0)}
    assert "leading flats, these were lost and are left out: 2." in beamline.assembly.scans[0].notes[1]


def test_ids_that_jump_before_the_projections_shift_no_angle():
    beamline = Beamline(after=lambda last: last + (4 if last == 5 else 1))
    beamline.scan()
    assert beamline.stop() == {0: []}


def test_projections_whose_origin_nothing_proves_get_no_angle():
    beamline = Beamline(darks="None")
    beamline.scan([("flats", 0), ("flats", 2), *projections(0, 9)])
    assert beamline.stop() == {}
    assert len(beamline.assembly.aside) == 9 and beamline.reports_loss


@pytest.mark.parametrize(
    ("first_id", "after"),
    [
        (2**31 - 9, lambda last: (last + 1 + 2**31) % 2**32 - 2**31),
        (2**16 - 9, lambda last: (last + 1) % 2**16),
        (2**16 - 9, lambda last: last % (2**16 - 1) + 1),
        (100, lambda last: 1 if last == 108 else last + 1),
    ],
    ids=["int32", "16 bits", "16 bits without 0", "reset by hand"],
)
def test_an_id_that_wraps_in_mid_scan_shifts_no_angle(first_id, after):
    beamline = Beamline(first_id=first_id, after=after)
    beamline.scan(projections(7))
    assert beamline.stop() == {0: projections(7, 9) if first_id == 100 else projections(7)}


@pytest.mark.parametrize("restart_at", [None, 1])
@pytest.mark.parametrize(("flats", "darks"), list(itertools.product(MODES, MODES)))
@pytest.mark.parametrize("live_frames", [0, 3, 25])
def test_an_aborted_scan_takes_nothing_from_live_view_or_the_next_scan(flats, darks, restart_at, live_frames):
    beamline = Beamline(flats, darks, restart_at=restart_at)
    beamline.scan()
    beamline.scan(abort_at=4)
    beamline.pause()
    beamline.frames("projections", range(live_frames))
    beamline.scan()
    lacking = beamline.stop()
    assert lacking[0] == lacking[2] == [] and len(lacking) == 3
    assert [slot for slot in lacking[1] if slot[0] == "projections"] == projections(*range(4, 10))


def test_without_tomoscan_a_scan_that_pauses_and_resumes_is_left_without_its_last_projection():
    beamline = Beamline()
    beamline.scan(abort_at=4)
    beamline.pause()
    beamline.frames("projections", range(4, 10), 0)
    assert (
        beamline.stop() == {0: projections(9)} and "6 projections before the end" in beamline.assembly.remarks[0].text
    )


@pytest.mark.parametrize("live_frames", [2, 7, 40])
@pytest.mark.parametrize(("scan_s", "gap_s", "live_s"), [(0.01, 0.2, 0.01), (0.01, 1.5, 0.1), (0.3, 1.5, 0.3)])
def test_live_view_soon_after_an_abort_gets_no_place_in_the_scan(scan_s, gap_s, live_s, live_frames):
    beamline = Beamline()
    beamline.begin(4, [scan_s])
    beamline.time_s += gap_s
    beamline.frames("projections", range(live_frames), steps_s=[live_s])
    assert beamline.stop() == {0: projections(*range(4, 10))}
    assert len(beamline.assembly.aside) == live_frames


@pytest.mark.parametrize(
    ("scan_s", "gap_s", "live_s", "live_frames"),
    [(0.01, 0.2, 0.01, 6), (0.01, 40, 0.01, 6), (1, 1, 0.1, 6), (0.01, 0, 0.03, 6), (0.1, 0, 0.1, 7), (1, 1, 0.1, 30)],
    ids=["short gap", "long gap", "quicker", "slower", "in step but too many", "quicker and too many"],
)
def test_frames_that_may_be_live_view_complete_no_scan(scan_s, gap_s, live_s, live_frames):
    beamline = Beamline()
    beamline.begin(4, [scan_s])
    beamline.time_s += gap_s
    beamline.frames("projections", range(live_frames), steps_s=[live_s])
    assert beamline.is_held_back()


@pytest.mark.parametrize(
    ("taken", "scan_s", "live_s", "live_frames"), [(2, 0.01, 1, 8), (8, 1, 0.1, 2), (9, 1, 0.1, 9)]
)
def test_live_view_at_a_very_different_rate_shows_even_at_either_end_of_the_scan(taken, scan_s, live_s, live_frames):
    beamline = Beamline()
    beamline.begin(taken, [scan_s])
    beamline.time_s += 0.9
    beamline.frames("projections", range(live_frames), steps_s=[live_s])
    assert beamline.is_held_back()


def test_live_view_whose_ids_restart_in_step_completes_no_scan():
    beamline = Beamline()
    beamline.begin(4, [0.1])
    beamline.next_id = 1
    beamline.frames("projections", range(6))
    assert beamline.is_held_back()


_SOUND_STEPS_S = {
    "fly": [0.01],
    "jitter": [0.002, 0.019, 0.01, 0.0, 0.03],
    "stamped late, then catching up": [*[0.05] * 4, 0.25, *[0.0] * 4, *[0.05] * 191],
    "steps": [0.9, 1.4, 0.6, 1.1, 1.0, 0.7, 1.5],
    "steps longer than a pause": [6.0, 9.0, 5.0, 12.0],
    "bursts": [0.01] * 2 + [1.0],
}


@pytest.mark.parametrize("angles", [10, 200])
@pytest.mark.parametrize("steps_s", _SOUND_STEPS_S.values(), ids=_SOUND_STEPS_S)
def test_sound_scans_end_with_a_brief_silence(steps_s, angles):
    beamline = Beamline(NumAngles=angles)
    beamline.begin(angles, steps_s)
    beamline.sequencer.heard_nothing_for(1.25 * max(steps_s[:16]) + 0.3, beamline.plan)
    assert beamline.assembly.scans[0].ended
    assert beamline.stop() == {0: []}


@pytest.mark.parametrize("name", ["fly", "jitter", "stamped late, then catching up", "steps"])
def test_a_sound_scan_is_sent_as_it_comes_but_for_its_last_projection(name):
    beamline = Beamline(NumAngles=200)
    beamline.begin(200, _SOUND_STEPS_S[name])
    assert len(beamline.assembly.open.placed["projections"]) == 199


def test_live_view_is_reported_by_its_first_and_last_id():
    beamline = Beamline(StartScan="Done")
    beamline.frames("projections", range(30))
    beamline.stop()
    assert "frames 1 to 30 as live view" in beamline.assembly.remarks[0].text


def test_live_view_soon_after_a_whole_scan_is_left_out_and_raises_no_doubt():
    beamline = with_tomoscan()
    beamline.begin(ANGLES, [0.01])
    beamline.time_s += 0.3
    beamline.frames("projections", range(40), steps_s=[0.01])
    assert beamline.stop() == {0: []} and not beamline.reports_loss


def with_tomoscan(*modes, **more):
    beamline = Beamline(*modes, StartScan="Done", **more)
    beamline.sequencer.counter.tick(
        Frame(None, 0, SHAPE), "projections", -100, beamline.plan, ""
    )  # The channel's first update.
    beamline.tomoscan_says(running=True)
    return beamline


@pytest.mark.parametrize("pause_s", [1, 40])
def test_with_tomoscans_word_a_scan_that_pauses_is_whole(pause_s):
    beamline = with_tomoscan()
    beamline.begin(4, [0.01])
    beamline.time_s += pause_s
    beamline.frames("projections", range(4, 10), 0)
    beamline.sequencer.heard_nothing_for(60, beamline.plan)
    assert beamline.assembly.scans[0].ended
    assert beamline.stop() == {0: []} and not beamline.reports_loss


def test_frames_after_a_late_one_are_sent_once_tomoscan_is_seen_to_go_on():
    beamline = with_tomoscan(NumAngles=1400)
    beamline.begin(20, [0.01])
    beamline.time_s += 0.5
    beamline.frames("projections", range(20, 120), 0, steps_s=[0.01])
    assert len(beamline.assembly.open.placed["projections"]) == 20
    beamline.frames("projections", range(120, 1100), 0, steps_s=[0.01])
    assert len(beamline.assembly.open.placed["projections"]) == 1100


@pytest.mark.parametrize("taken", [4, 8, 9])
@pytest.mark.parametrize(
    ("scan_s", "gap_s", "live_s", "before_done"),
    [
        (0.01, 0.08, 0.01, 30),
        (0.01, 0.3, 0.01, 3),
        (0.01, 35, 0.01, 30),
        (1, 0.2, 1, 0),
        (1.5, 3.5, 0.1, 5),
        (1.5, 1.4, 0.1, 5),
        (0.1, 0, 0.1, 0),
    ],
    ids=["brief gap", "write error", "camera timeout", "slow", "step scan", "step scan, in step", "no gap"],
)
def test_a_scan_that_ends_without_abort_scan_takes_nothing_from_live_view(scan_s, gap_s, live_s, before_done, taken):
    beamline = with_tomoscan()
    beamline.begin(taken, [scan_s])
    beamline.time_s += gap_s
    beamline.frames("projections", range(before_done), steps_s=[live_s])
    beamline.tomoscan_says(running=False)
    beamline.frames("projections", range(50), steps_s=[live_s])
    beamline.tomoscan_says(running=True)
    beamline.scans = itertools.count(1)
    beamline.scan()
    lacking, is_fast = beamline.stop(), scan_s == 0.01
    assert lacking.pop(1) == [] and beamline.reports_loss
    # The last frames of a slow scan could be live view too, and are set aside with it.
    assert lacking == {0: projections(*range(taken, 10))} or not is_fast
    assert all(("projections", 9) in slots for slots in lacking.values())


def test_frames_that_are_held_up_until_long_after_done_complete_their_scan():
    beamline = with_tomoscan()
    beamline.begin(7, [0.01])
    beamline.tomoscan_says(running=False)
    beamline.sequencer.heard_nothing_for(30, beamline.plan)
    beamline.frames("projections", range(7, 10), 0, steps_s=[0.01])
    assert beamline.stop() == {0: []}


def test_live_view_after_done_that_is_just_as_long_as_the_rest_completes_no_scan():
    beamline = with_tomoscan()
    beamline.begin(7, [0.01])
    beamline.tomoscan_says(running=False)
    beamline.time_s += 0.2
    beamline.frames("projections", range(3), steps_s=[0.01])
    assert beamline.stop() == {0: projections(7, 8, 9)}


@pytest.mark.parametrize(("step_s", "gap_s", "overtaken"), [(0.01, 0.1, 0), (0.01, 0.1, 6), (1, 0.1, 0), (1, 0.2, 1)])
def test_a_whole_scan_stays_whole_if_done_overtakes_it_and_live_view_follows_at_its_pace(step_s, gap_s, overtaken):
    beamline = with_tomoscan()
    beamline.begin(ANGLES - overtaken, [step_s])
    beamline.tomoscan_says(running=False)
    beamline.frames("projections", range(ANGLES - overtaken, ANGLES), 0, steps_s=[step_s])
    beamline.time_s += gap_s
    beamline.frames("projections", range(30), steps_s=[step_s])
    assert beamline.assembly.scans[0].ended
    assert beamline.stop() == {0: []} and not beamline.reports_loss and beamline.dropped_all_that_is_proved_idle


@pytest.mark.parametrize("restart_at", [None, 0, 1])
@pytest.mark.parametrize("modes", [("Start", "Start"), ("Both", "Both"), ("None", "None")], ids="-".join)
@pytest.mark.parametrize(("step_s", "taxi_s"), [(0.01, 0.6), (0.01, 4), (2, 0.6)])
def test_13bms_dummy_frames_shift_no_angle(step_s, taxi_s, modes, restart_at):
    beamline = with_tomoscan(*modes, restart_at=restart_at)
    for scan in range(2):
        for kind, indexes in beamline.phases():
            beamline.pause()
            for extra_s in (0.3, 0.3, 0.3, taxi_s) if kind == "projections" else ():
                beamline.next_id = beamline.next_id if restart_at is None else restart_at
                beamline.time_s += extra_s
                beamline.frames(kind, range(extra_s != taxi_s), "dummy", steps_s=[step_s])
            beamline.frames(kind, indexes, scan, steps_s=[step_s])
        beamline.time_s += 0.3
        beamline.next_id = beamline.next_id if restart_at is None else restart_at
        beamline.frames(kind, range(5), steps_s=[step_s])
        beamline.tomoscan_says(running=False)
        beamline.frames(kind, range(20), steps_s=[step_s])
        beamline.tomoscan_says(running=True)
    assert beamline.stop() == {0: [], 1: []} and not beamline.reports_loss


@pytest.mark.parametrize(
    "modes", [("Start", "Start"), ("Both", "Both"), ("Both", "None"), ("None", "None")], ids="-".join
)
def test_dummy_frames_under_the_last_scans_label_are_left_out(modes):
    """As 13-BM takes them with an MCS."""
    beamline = with_tomoscan(*modes)
    for scan in range(2):
        beamline.pause()
        beamline.frames(beamline.phases()[-1][0], range(3), "dummy")
        for kind, indexes in beamline.phases():
            beamline.time_s += 0.8
            beamline.frames(kind, indexes, scan)
        beamline.time_s += 1
        beamline.sequencer.heard_nothing_for(1, beamline.plan)
        beamline.tomoscan_says(running=False)
        beamline.frames(kind, range(20))
        beamline.tomoscan_says(running=True)
    assert beamline.stop() == {0: [], 1: []}


def test_live_view_completes_no_scan_that_was_done_before_its_first_projection_came():
    beamline = with_tomoscan()
    beamline.begin(0, [0.01])
    beamline.tomoscan_says(running=False)
    beamline.frames("projections", range(4), 0, steps_s=[0.01])
    beamline.time_s += 0.2
    beamline.frames("projections", range(400), steps_s=[0.01])
    assert beamline.stop() == {} and beamline.reports_loss


def test_frames_that_done_overtook_may_be_stamped_late_if_they_catch_up():
    beamline = with_tomoscan(NumAngles=200)
    beamline.begin(100, [0.01])
    beamline.tomoscan_says(running=False)
    beamline.frames("projections", range(100, 200), 0, steps_s=[0.31, *[0.0] * 30, *[0.01] * 69])
    assert beamline.stop() == {0: []}


def test_a_step_scan_keeps_its_slow_first_steps_and_is_whole_although_quick_live_view_follows():
    beamline = with_tomoscan(InterlacedScan="No")
    beamline.begin(ANGLES, [1, 1.3, 1.3, 1.6, 1, 1, 1])
    beamline.time_s += 0.8
    beamline.frames("projections", range(30))
    assert beamline.stop() == {0: []} and not beamline.reports_loss


def test_dummy_frames_are_left_out_although_done_overtakes_them():
    beamline = with_tomoscan()
    beamline.begin(0, [0.01])
    beamline.tomoscan_says(running=False)
    beamline.frames("projections", range(3), "dummy", steps_s=[0.3])
    beamline.time_s += 0.6
    beamline.frames("projections", range(ANGLES), 0, steps_s=[0.01])
    assert beamline.stop() == {0: []}


def test_dummy_frames_that_their_stamps_do_not_show_leave_the_scan_incomplete():
    beamline = with_tomoscan()
    beamline.begin(ANGLES + 3, [0.01])
    assert beamline.is_held_back() and "dummy frames" in beamline.assembly.remarks[0].text


@pytest.mark.parametrize("mode", [{"ScanType": "Helical"}, {"InterlacedScan": "Yes"}, {"StreamScanType": "backforth"}])
def test_a_mode_that_cannot_be_reconstructed_is_refused_by_name_and_its_frames_are_kept(mode):
    beamline = Beamline(StartScan="Done", **mode)
    beamline.frames("projections", range(30))
    assert not beamline.reports_loss
    beamline.tomoscan_says(running=True)
    beamline.begin(8, [0.1])
    beamline.tomoscan_says(running=False)
    beamline.frames("projections", [8, 9], 0)
    beamline.frames("projections", range(30))
    beamline.plan = dataclasses.replace(beamline.plan, refusal=None)
    beamline.tomoscan_says(running=True)
    beamline.scans = itertools.count(1)
    beamline.scan()
    assert beamline.stop() == {1: []}
    assert [beamline.truth[aside.serial][0] for aside in beamline.assembly.aside].count(0) == 15
    refusals = [remark.text for remark in beamline.assembly.remarks if remark.is_loss]
    assert len(refusals) == 3 and all(next(iter(mode)) in refusal for refusal in refusals), "once for each kind"


def test_flats_in_mid_scan_do_not_make_its_rest_a_new_scan():
    beamline = Beamline(darks="None", first_id=100)
    beamline.scan(abort_at=4)
    beamline.frames("flats", range(3), 0)
    beamline.frames("projections", range(4, 10), 0)
    assert beamline.stop() == {0: projections(*range(4, 10))}


def test_joining_in_mid_scan_gives_no_scan_and_reports_a_loss():
    beamline = Beamline(first_id=50)
    beamline.sequencer.counter.tick(Frame(None, 49, SHAPE), "projections", 0.0, beamline.plan, "")
    beamline.frames("projections", range(4, 10), next(beamline.scans))
    beamline.scan()
    assert beamline.stop() == {1: []} and beamline.reports_loss


def test_without_flats_or_darks_only_tomoscans_word_tells_live_view_from_a_scan():
    beamline = with_tomoscan("None", "None")
    beamline.scan()
    beamline.tomoscan_says(running=False)
    beamline.pause()
    beamline.frames("projections", range(25))
    assert beamline.stop() == {0: []} and not beamline.reports_loss


@pytest.mark.parametrize("losses", [[(2, 3), ()], [(), (0, 1)]], ids=["trailing", "leading"])
def test_darks_that_could_end_one_scan_or_begin_the_next_go_to_neither(losses):
    beamline = Beamline(darks="Both", restart_at=0)
    for lost in losses:
        beamline.scan([("darks", index) for index in lost])
    assert beamline.stop() == {0: [("darks", 2), ("darks", 3)], 1: []}
    assert len(beamline.assembly.aside) == 2 and beamline.assembly.scans[1].counts["darks"] == 2


def test_references_that_may_end_a_scan_that_was_cut_short_are_used_with_a_warning():
    beamline = Beamline("Both", "None", restart_at=0)
    beamline.scan(projections(9))
    beamline.scan([("flats", index) for index in range(3)])
    beamline.scan()
    assert set(beamline.stop()) == {0, 1, 2} and beamline.warned == {1: ["flats"]}


def test_tomoscans_word_shows_that_references_after_an_abort_are_the_next_scans():
    beamline = Beamline("Both", "None", restart_at=0)
    for abort_at in (4, None):
        beamline.tomoscan_says(running=True)
        beamline.scan(abort_at=abort_at)
    assert beamline.stop()[1] == [] and not beamline.warned


def test_a_scan_that_lost_its_last_flat_keeps_its_trailing_darks_from_the_next():
    beamline = Beamline("Both", "Both", restart_at=0)
    for lost in [(), [("flats", 5)], [("darks", 0), ("darks", 1), *projections(3)], ()]:
        beamline.scan(lost)
    assert len(beamline.stop()) == 4 and not beamline.warned


def test_live_view_of_just_the_length_that_a_failed_scan_lacks_does_not_complete_it():
    beamline = Beamline()
    beamline.tomoscan_says(running=True)
    beamline.scan(abort_at=4)
    beamline.time_s += 40
    beamline.frames("projections", range(2))
    beamline.tomoscan_says(running=False)
    beamline.frames("projections", range(4))
    beamline.pause()
    assert beamline.stop() == {0: projections(*range(4, 10))}


@pytest.mark.parametrize("tomoscan", [False, True])
def test_an_outage_that_ends_in_the_next_scan_at_the_same_id_joins_no_scans(tomoscan):
    beamline = Beamline(restart_at=0)
    if tomoscan:
        beamline.tomoscan_says(running=True)
    beamline.scan(abort_at=4)
    beamline.sequencer.heard_nothing_for(3, beamline.plan)
    beamline.time_s += 400
    if tomoscan:
        beamline.tomoscan_says(running=True)
    beamline.frames("projections", [4], 1, reconnected=not tomoscan)
    beamline.frames("projections", range(5, 10), 1)
    assert beamline.stop() == {0: projections(*range(4, 10))}
    assert len(beamline.assembly.aside) == 6


def test_live_view_that_begins_before_tomoscan_says_done_is_no_scan():
    beamline = Beamline("None", "None")
    for _ in range(2):
        beamline.tomoscan_says(running=True)
        beamline.scan()
        beamline.pause()
        beamline.frames("projections", range(5))
        beamline.tomoscan_says(running=False)
        beamline.frames("projections", range(20))
    assert beamline.stop() == {0: [], 1: []} and not beamline.reports_loss
    assert beamline.dropped_all_that_is_proved_idle


def test_a_scan_without_both_its_ends_is_not_dropped_as_live_view():
    beamline = Beamline(restart_at=0)
    beamline.scan()
    beamline.scan([*(("darks", i) for i in range(2)), *(("flats", i) for i in range(3)), *projections(8, 9)])
    assert beamline.stop() == {0: []} and len(beamline.assembly.aside) == 8 and beamline.reports_loss


_SLOTS = [*projections(*range(ANGLES)), *(("flats", i) for i in range(6)), *(("darks", i) for i in range(4))]


@settings(max_examples=1500, deadline=None, derandomize=True)
@given(
    flats=st.sampled_from(MODES),
    darks=st.sampled_from(MODES),
    restart_at=st.sampled_from([None, 0, 1]),
    losses=st.lists(st.sets(st.sampled_from(_SLOTS), max_size=8), min_size=1, max_size=3),
)
def test_no_loss_gives_a_frame_the_wrong_scan_kind_or_angle_or_goes_unreported(flats, darks, restart_at, losses):
    beamline = Beamline(flats, darks, restart_at=restart_at)
    for lost in [(), *losses, ()]:
        beamline.scan(lost)
    lacking = beamline.stop()
    for scan in beamline.warned:  # Since the last scan that came to anything, one has lost its last projection.
        since = max(earlier for earlier in lacking if earlier < scan)
        assert any(("projections", ANGLES - 1) in lost for lost in [(), *losses][since:scan])
    # Where ids restart, one scan without its last acquisition reads like the next without its first. Neither gets it.
    gone = {kind for kind, indexes in beamline.phases() for lost in losses if {(kind, i) for i in indexes} <= lost}
    unknowable = gone & set(beamline.plan.before) & set(beamline.plan.after) if restart_at is not None else ()
    assert not [kind for kind, _ in lacking[0] + lacking[len(losses) + 1] if kind not in unknowable]
    taken = {(kind, index) for kind, indexes in beamline.phases() for index in indexes}
    assert beamline.reports_loss == any(taken & lost for lost in losses)


@pytest.mark.parametrize("lacking", [1, 2, 3, 20])
def test_live_view_that_begins_in_step_and_before_done_gets_no_slot(lacking):
    beamline = with_tomoscan(NumAngles=40, InterlacedScan="No")
    beamline.begin(40 - lacking, [0.5])
    beamline.frames("projections", range(3), steps_s=[0.5])
    beamline.tomoscan_says(running=False)
    beamline.frames("projections", range(50), steps_s=[0.5])
    assert beamline.stop()[0][-lacking:] == projections(*range(40 - lacking, 40)) and beamline.reports_loss


def test_a_step_scan_is_whole_if_live_view_begins_in_step_and_then_keeps_a_quicker_pace():
    beamline = with_tomoscan(NumAngles=40, InterlacedScan="No")
    beamline.begin(40, [1.5, 1.8])
    beamline.frames("projections", [0], steps_s=[1.7])
    beamline.tomoscan_says(running=False)
    beamline.frames("projections", range(50), steps_s=[1.2])
    assert beamline.stop() == {0: []} and not beamline.reports_loss


@pytest.mark.parametrize("step_s", [0.01, 1])
def test_a_scan_stalls_if_nothing_shows_whether_its_last_projection_is_live_view(step_s):
    """A whole scan and one that lacks a projection give this very stream."""
    beamline = with_tomoscan()
    beamline.begin(ANGLES, [step_s])
    beamline.tomoscan_says(running=False)
    beamline.frames("projections", range(30), steps_s=[step_s])
    assert beamline.is_held_back()


def test_a_scan_without_leading_frames_is_whole_although_live_view_ran_on_for_long_after_its_start():
    beamline = Beamline("None", "None", StartScan="Done", first_id=500)
    beamline.frames("projections", range(5))
    beamline.tomoscan_says(running=True)
    beamline.frames("projections", range(40))
    beamline.scan()
    assert beamline.stop() == {0: []} and not beamline.reports_loss


def test_a_scan_with_a_late_frame_is_whole_although_done_overtakes_it_and_ids_have_only_just_begun():
    beamline = with_tomoscan("Start", "None")
    beamline.begin(4, [0.01])
    beamline.time_s += 0.3
    beamline.tomoscan_says(running=False)
    beamline.frames("projections", range(4, 10), 0, steps_s=[0.01])
    beamline.time_s += 0.2
    beamline.frames("projections", range(30), steps_s=[0.01])
    assert beamline.stop() == {0: []} and not beamline.reports_loss


def after_a_reset(first_id=1, **more):
    """The ids begin anew with the flats, and run on from there."""
    beamline = Beamline("Start", "None", StartScan="Done", first_id=500, **more)
    beamline.frames("projections", range(2))
    beamline.tomoscan_says(running=True)
    beamline.next_id = first_id
    return beamline


@pytest.mark.parametrize("first_id", [0, 1])
def test_one_reset_of_the_ids_does_not_shift_a_scan_that_is_short_by_as_many_as_its_flats(first_id):
    """Ids that restart each time, and three lost first projections, give this very stream."""
    beamline = after_a_reset(first_id)
    beamline.begin(ANGLES - 3, [0.01])
    beamline.pause()
    assert beamline.stop() == {} and beamline.reports_loss


def test_a_scan_with_a_late_frame_is_whole_after_a_reset_of_the_ids():
    beamline = after_a_reset(NumAngles=40)
    beamline.begin(40, [0.01] * 20 + [0.3] + [0.01] * 19)
    beamline.pause()
    assert beamline.stop() == {0: []} and not beamline.reports_loss


def test_once_a_scan_has_shown_that_ids_run_on_a_reset_before_the_next_leaves_no_doubt():
    beamline = after_a_reset()
    beamline.scan()
    beamline.pause()
    beamline.tomoscan_says(running=True)
    beamline.next_id = 1
    beamline.scan(abort_at=ANGLES - 3)
    beamline.pause()
    assert beamline.stop() == {0: [], 1: projections(7, 8, 9)}


def test_live_view_that_is_slower_than_a_step_scan_does_not_pass_for_a_stop_of_the_camera():
    beamline = with_tomoscan(NumAngles=40, InterlacedScan="No")
    beamline.begin(39, [0.6])
    beamline.frames("projections", [0], steps_s=[0.6])
    beamline.tomoscan_says(running=False)
    beamline.frames("projections", range(6), steps_s=[1])
    assert ("projections", 39) in beamline.stop()[0] and beamline.reports_loss


@pytest.mark.parametrize("first_step_s", [0.8, 1.3])
def test_a_step_scan_is_whole_if_the_step_to_slower_live_view_is_not_of_its_pace(first_step_s):
    beamline = with_tomoscan(NumAngles=40, InterlacedScan="No")
    beamline.begin(40, [0.6])
    beamline.tomoscan_says(running=False)
    beamline.frames("projections", range(6), steps_s=[first_step_s, *[1] * 5])
    assert beamline.stop() == {0: []} and not beamline.reports_loss


@pytest.mark.parametrize(("silent_s", "is_whole"), [(0.5, True), (0.02, False)])
def test_a_camera_that_fell_silent_before_the_next_start_has_stopped_by_itself(silent_s, is_whole):
    """Otherwise the frames from the late one on may be live view, which that start ended."""
    beamline = with_tomoscan(NumAngles=40, first_id=500)
    beamline.begin(40, [0.02] * 20 + [0.15] + [0.02] * 19)
    beamline.sequencer.heard_nothing_for(silent_s, beamline.plan)
    beamline.tomoscan_says(running=True)
    beamline.pause()
    beamline.frames("darks", range(2), 1)
    assert beamline.stop() == {0: [] if is_whole else projections(*range(20, 40))}


def test_a_single_closing_flat_is_used_although_ids_restart_and_live_view_is_slow():
    beamline = with_tomoscan("Both", restart_at=0, NumFlatFields=1)
    beamline.begin(ANGLES, [0.02])
    beamline.pause()
    beamline.frames("flats", [1], 0)
    beamline.next_id, beamline.time_s = 0, beamline.time_s + 0.2
    beamline.tomoscan_says(running=False)
    beamline.frames("flats", range(6), steps_s=[0.5])
    assert beamline.stop() == {0: []} and not beamline.reports_loss


@pytest.mark.parametrize(("darks", "used"), [(2, 2), (1, 0)])
def test_leading_darks_are_told_from_live_view_under_their_label_by_a_brief_stop(darks, used):
    beamline = Beamline(StartScan="Done", first_id=500)
    beamline.frames("darks", range(5), steps_s=[0.02])
    beamline.tomoscan_says(running=True)
    beamline.frames("darks", [0], steps_s=[0.02])
    beamline.frames("darks", range(darks), 0, steps_s=[0.3, 0.02])
    for kind, indexes in beamline.phases()[1:]:
        beamline.pause()
        beamline.frames(kind, indexes, 0)
    assert beamline.stop() == {0: []} and beamline.assembly.scans[0].counts["darks"] == used


def slow_live_view(beamline, steps_s):
    for step_s in steps_s:
        beamline.sequencer.heard_nothing_for(step_s - 0.1, beamline.plan)
        beamline.frames("projections", [0], steps_s=[step_s])


@pytest.mark.parametrize("live_s", [3.5, 5, 9.5])
def test_live_view_that_takes_seconds_for_a_frame_does_not_complete_a_step_scan(live_s):
    beamline = with_tomoscan(NumAngles=40, InterlacedScan="No")
    beamline.begin(39, [0.6])
    beamline.frames("projections", [0], steps_s=[0.6])
    beamline.tomoscan_says(running=False)
    slow_live_view(beamline, [live_s] * 6)
    assert ("projections", 39) in beamline.stop()[0] and beamline.reports_loss


@pytest.mark.parametrize("steps_s", [[], [5], [6, 5, 5], [4, 5, 5], [5, 0.2, 0.2]])
def test_a_step_scan_is_whole_if_the_camera_stood_still_for_another_time_than_live_view_takes(steps_s):
    beamline = with_tomoscan(NumAngles=40, InterlacedScan="No")
    beamline.begin(40, [0.6] * 20 + [8] + [0.6] * 19)
    beamline.tomoscan_says(running=False)
    beamline.sequencer.heard_nothing_for(3.5, beamline.plan)
    slow_live_view(beamline, steps_s)
    assert beamline.stop() == {0: []} and not beamline.reports_loss
