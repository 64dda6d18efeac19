"""The frames of a scan get their own slots, however the camera numbers them and whichever are lost."""

import dataclasses
import itertools

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from slicefarm.bridges.pva.marks import Marking
from tests.bridges.beamline import ALL, ANGLES, COUNTED, MODE, MODES, NONE, Beamline, projections

SETUPS = {
    "all attributes": {},
    "all, counted from 0": {"first_count": 0},
    "all, without tomoscan": {"tomoscan": False, "pause_s": 20},
    "no NumImages": {"attributes": COUNTED},
    "only ImageMode": {"attributes": MODE},
    "only labels": {"attributes": NONE},
    "only labels, without tomoscan": {"attributes": NONE, "tomoscan": False, "pause_s": 20},
}
every_setup = pytest.mark.parametrize("setup", SETUPS.values(), ids=SETUPS)
any_ids = pytest.mark.parametrize("restart_at", [None, 0, 1])
every_mode = pytest.mark.parametrize(("flats", "darks"), list(itertools.product(MODES, MODES)))
ALONE = {"attributes": NONE, "tomoscan": False}


@every_setup
@any_ids
def test_every_mode_gives_whole_scans(restart_at, setup):
    for flats, darks in itertools.product(MODES, MODES):
        beamline = Beamline(flats, darks, restart_at=restart_at, **setup)
        for _ in range(3):
            beamline.scan()
        assert beamline.stop() == {0: [], 1: [], 2: []} and not beamline.aside and not beamline.reports_loss


@any_ids
@every_mode
def test_the_counter_parts_scans_without_tomoscan_or_any_pause(flats, darks, restart_at):
    beamline = Beamline(flats, darks, tomoscan=False, restart_at=restart_at)
    beamline.pause = lambda: None
    for abort_at in (None, 4, None):
        beamline.scan(abort_at=abort_at)
    lacking = beamline.stop()
    assert lacking[0] == lacking[2] == [] and lacking[1][-6:] == projections(*range(4, 10))


@pytest.mark.parametrize(("attributes", "mode"), [(NONE, "None"), (NONE, "End"), (MODE, "Start")])
def test_a_stream_that_does_not_show_where_scans_part_is_refused_by_name(attributes, mode):
    beamline = Beamline(mode, mode, attributes, tomoscan=False)
    beamline.scan(abort_at=4)
    beamline.scan()
    assert beamline.stop() == {} and "NumImagesCounter" in beamline.log and "--pause-s" in beamline.log


@every_setup
@any_ids
def test_projections_are_placed_as_they_come(restart_at, setup):
    beamline = Beamline(restart_at=restart_at, **setup)
    beamline.scan(abort_at=4)
    assert list(beamline.assembly.open.placed["projections"]) == [0, 1, 2, 3]
    assert beamline.assembly.open.geometry.fps == pytest.approx(10)


_STEPS_S = {
    "fly": [0.01],
    "jitter": [0.002, 0.019, 0.01, 0.0, 0.03],
    "a late frame": [*[0.05] * 4, 3, *[0.05] * 195],
    "steps": [6.0, 9.0, 5.0, 12.0],
    "bursts": [0.01] * 2 + [1.0],
    "a clock that stands still": [0.0],
}


@pytest.mark.parametrize("attributes", [ALL, MODE, NONE], ids=len)
@pytest.mark.parametrize("flats", ["Start", "Both"])
@pytest.mark.parametrize("steps_s", _STEPS_S.values(), ids=_STEPS_S)
def test_a_scan_of_any_rhythm_ends_with_its_last_frame_or_if_unmarked_with_a_brief_silence(steps_s, flats, attributes):
    beamline = Beamline(flats, attributes=attributes, variables={"NumAngles": 200})
    beamline.scan(steps_s=steps_s)
    assert beamline.assembly.scans[0].ended == bool(attributes)
    beamline.pause(2 * max(steps_s) + 0.3)
    assert beamline.assembly.scans[0].ended and beamline.stop() == {0: []}


@every_setup
@any_ids
@pytest.mark.parametrize("lost", [(0,), (0, 1, 5), (9,), (3, 4)])
def test_lost_projections_are_named_by_their_true_index(lost, restart_at, setup):
    beamline = Beamline(restart_at=restart_at, **setup)
    beamline.scan(projections(*lost))
    is_unproved = beamline.attributes == MODE and restart_at is None and 0 in lost  # They may have been dummy frames.
    assert beamline.stop() == ({} if is_unproved else {0: projections(*lost)}) and beamline.reports_loss


@pytest.mark.parametrize(("attributes", "lacking"), [(ALL, {0: projections(0, 9)}), (MODE, {}), (NONE, {})])
def test_only_the_counter_places_a_scan_that_lost_its_first_and_its_last_projection(attributes, lacking):
    beamline = Beamline(attributes=attributes)
    beamline.scan(projections(0, 9))
    assert beamline.stop() == lacking and len(beamline.aside) == (0 if lacking else 13) and beamline.reports_loss


def test_a_counter_that_may_begin_at_0_or_1_places_nothing_until_it_has_shown_which():
    twins = [Beamline("None", "None", first_count=count, next_id=500 + count) for count in (0, 1)]
    twins[1].sequencer.numbering.last = twins[0].sequencer.numbering.last
    twins[0].scan(projections(0), steps_s=[0])
    twins[1].scan(abort_at=9, steps_s=[0])
    assert twins[0].heard == twins[1].heard and [beamline.stop() for beamline in twins] == [{}, {}]


def test_a_lost_first_projection_does_not_hide_that_ids_restart_after_one_flat():
    beamline = Beamline(darks="None", restart_at=0, variables={"NumFlatFields": 1}, **ALONE)
    for lost in (projections(0), (), projections(0)):
        beamline.scan(lost)
    assert beamline.stop() == {1: []} and beamline.aside == [0] * ANGLES + [2] * ANGLES


@pytest.mark.parametrize("attributes", [ALL, NONE], ids=len)
def test_a_lost_last_flat_is_not_taken_for_a_lost_first_projection(attributes):
    beamline = Beamline(attributes=attributes)
    beamline.scan([("flats", 2)])
    beamline.scan([("flats", 2), ("projections", 0)])
    assert beamline.stop() == {0: [], 1: projections(0)}
    assert "leading flats, these were lost and are left out: 2." in beamline.assembly.scans[0].notes[1]


@every_setup
def test_ids_that_jump_before_the_projections_shift_no_angle(setup):
    beamline = Beamline(after=lambda last: last + (4 if last == 504 else 1), **setup)
    beamline.scan()
    assert beamline.stop() == {0: []}


@every_setup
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
def test_an_id_that_wraps_in_mid_scan_shifts_no_angle(first_id, after, setup):
    for lost in range(1, ANGLES):
        beamline = Beamline(next_id=first_id, after=after, **setup)
        beamline.scan(projections(lost))
        (lacking,) = beamline.stop().values()
        assert lacking == projections(lost) or (len(beamline.attributes) < 2 and lost in (3, 4, 9))


@pytest.mark.parametrize("first_id", [0, 1])
def test_one_reset_of_the_ids_does_not_shift_a_scan_that_is_short_by_as_many_as_its_flats(first_id):
    """Ids that restart each time, and three lost first projections, give this very stream."""
    beamline = Beamline(darks="None", attributes=MODE)
    for abort_at in (ANGLES - 3, None):
        beamline.next_id = first_id
        beamline.scan(abort_at=abort_at)
    assert beamline.stop() == {1: []} and beamline.reports_loss


@every_setup
@any_ids
def test_an_aborted_scan_takes_nothing_from_the_next(restart_at, setup):
    for flats, darks in itertools.product(MODES, MODES):
        beamline = Beamline(flats, darks, restart_at=restart_at, **setup)
        for abort_at in (None, 4, None):
            beamline.scan(abort_at=abort_at)
        lacking = beamline.stop()
        assert lacking[0] == lacking[2] == []
        if 1 in lacking or beamline.plan.before or len(beamline.attributes) > 1:
            assert [slot for slot in lacking[1] if slot[0] == "projections"] == projections(*range(4, 10))


def test_flats_in_mid_scan_do_not_make_its_rest_a_new_scan():
    beamline = Beamline(darks="None", **ALONE)
    beamline.scan(abort_at=4)
    for kind, indexes in ("flats", range(3)), ("projections", range(4, 10)):
        beamline.start_camera(kind)
        beamline.frames(indexes, 0)
    assert beamline.stop() == {0: projections(*range(4, 10))}


@every_setup
def test_joining_in_mid_scan_gives_no_scan_and_reports_a_loss(setup):
    """The variables may be the next scan's by then."""
    beamline = Beamline(**setup)
    beamline.scan(abort_at=4)
    joined = Beamline(**setup)
    joined.sequencer.numbering.tick(beamline.heard[-1])
    beamline.sequencer, beamline.assembly, beamline.truth = joined.sequencer, joined.assembly, {}
    beamline.frames(range(4, 10), 0)
    beamline.scan()
    assert beamline.stop() == {1: []} and beamline.aside == [0] * 6 and beamline.reports_loss


@pytest.mark.parametrize("losses", [[(2, 3), ()], [(), (0, 1)]], ids=["closing", "leading"])
def test_darks_that_could_end_one_scan_or_begin_the_next_go_to_neither(losses):
    beamline = Beamline(darks="Both", restart_at=0, **ALONE)
    for lost in losses:
        beamline.scan([("darks", index) for index in lost])
    assert beamline.stop() == {0: [("darks", 2), ("darks", 3)], 1: []}
    assert len(beamline.aside) == 2 and beamline.assembly.scans[1].counts["darks"] == 2


@pytest.mark.parametrize(("tomoscan", "warned"), [(False, {1: ["flats"]}), (True, {})])
def test_flats_that_may_end_a_scan_that_was_cut_short_are_used_with_a_warning(tomoscan, warned):
    beamline = Beamline("Both", "None", NONE, tomoscan, restart_at=0)
    beamline.scan(projections(9))
    beamline.scan([("flats", index) for index in range(3)])
    beamline.scan()
    assert set(beamline.stop()) == {0, 1, 2} and beamline.warned == warned


def test_a_scan_that_lost_its_last_flat_keeps_its_closing_darks_from_the_next():
    beamline = Beamline("Both", "Both", restart_at=0, **ALONE)
    for lost in [(), [("flats", 5)], [("darks", 0), ("darks", 1), *projections(3)], ()]:
        beamline.scan(lost)
    assert len(beamline.stop()) == 4 and 2 not in beamline.warned


@pytest.mark.parametrize("attributes", [ALL, NONE], ids=len)
@pytest.mark.parametrize(
    ("first", "reconnected", "tomoscan"),
    [(4, True, False), (4, True, True), (4, False, True), (6, False, False), (6, False, True)],
)
def test_an_outage_that_ends_in_the_next_scan_at_a_later_id_joins_no_scans(first, reconnected, tomoscan, attributes):
    beamline = Beamline(attributes=attributes, tomoscan=tomoscan, restart_at=0)
    beamline.scan(projections(4, 5), abort_at=first)
    beamline.says(running=True)
    beamline.frames([first], 1, reconnected=reconnected)
    beamline.frames(range(first + 1, 10), 1)
    assert beamline.stop() == {0: projections(*range(4, 10))} and beamline.aside == [1] * (10 - first)


@pytest.mark.parametrize("taken", [8, 20])
def test_an_acquisition_of_another_length_than_the_plans_is_refused(taken):
    """Whatever changed tomoscan's plan unseen, its angles are not known."""
    beamline = Beamline()
    beamline.scan(abort_at=0)
    beamline.start_camera("projections", taken)
    beamline.frames(range(taken), 0)
    assert beamline.stop() == {} and f"was to take {taken} projections, and the scan has 10" in beamline.log


def test_a_plan_that_is_refused_is_named_and_its_frames_are_kept():
    beamline = Beamline()
    for refusal in ("ScanType is Helical.", None):
        beamline.plan = dataclasses.replace(beamline.plan, refusal=refusal)
        beamline.live_view(0, 30)
        assert beamline.reports_loss == (not refusal)
        beamline.scan()
    assert beamline.stop() == {1: []} and beamline.aside == [0] * 15
    refusals = [remark.text for remark in beamline.assembly.remarks if remark.is_loss]
    assert len(refusals) == 3 and all("ScanType" in refusal for refusal in refusals), "once for each kind"


def test_a_missing_attribute_does_not_hide_that_the_plan_is_refused():
    beamline = Beamline(attributes=NONE, marking=Marking())
    beamline.plan = dataclasses.replace(beamline.plan, refusal="InterlacedMode is Golden.")
    beamline.scan()
    assert beamline.stop() == {} and "InterlacedMode" in beamline.log and "no attribute ImageMode" in beamline.log


@every_setup
@any_ids
@pytest.mark.parametrize("flats", ["Start", "None"])
def test_flats_of_which_none_came_count_as_lost(flats, restart_at, setup):
    beamline = Beamline(flats, restart_at=restart_at, **setup)
    beamline.scan([("flats", index) for index in range(3)])
    assert beamline.stop() == {0: []} and beamline.assembly.scans[0].has_lost_flats == (flats == "Start")


@pytest.mark.parametrize(
    "between", ["live view", "no tomoscan", "a refused scan", "an unseen scan", "only flats", "an outage"]
)
def test_a_scan_may_borrow_only_if_nothing_can_have_been_missed_since_the_last(between):
    beamline = Beamline(tomoscan=between != "no tomoscan")
    beamline.scan()
    beamline.live_view(3, 3)
    if between == "an unseen scan":
        beamline.says(running=True)
    elif between == "an outage":
        beamline.frames([0], "live", reconnected=True)
    elif between in ("a refused scan", "only flats"):
        beamline.plan = dataclasses.replace(beamline.plan, refusal="No." if "refused" in between else None)
        beamline.scan(abort_at=0)
        beamline.plan = dataclasses.replace(beamline.plan, refusal=None)
    beamline.scan()
    assert beamline.assembly.scans[-1].unseen_after == (between != "live view")


_SLOTS = [*projections(*range(ANGLES)), *(("flats", i) for i in range(6)), *(("darks", i) for i in range(4))]


@settings(max_examples=1500, deadline=None, derandomize=True)
@given(
    setup=st.sampled_from([*SETUPS.values()]),
    flats=st.sampled_from(MODES),
    darks=st.sampled_from(MODES),
    restart_at=st.sampled_from([None, 0, 1]),
    losses=st.lists(st.sets(st.sampled_from(_SLOTS), max_size=8), min_size=1, max_size=3),
)
def test_no_loss_gives_a_frame_the_wrong_scan_kind_or_angle_or_goes_unreported(setup, flats, darks, restart_at, losses):
    beamline = Beamline(flats, darks, restart_at=restart_at, **setup)
    for lost in [(), *losses, ()]:
        beamline.scan(lost)
    lacking = beamline.stop()
    for scan in beamline.warned:  # Since the last scan that came to anything, one has lost an end of its projections.
        since = max(earlier for earlier in lacking if earlier < scan)
        assert any({*lost} & {*projections(0, ANGLES - 1)} for lost in [(), *losses][since:scan])
    # Where ids restart, one scan without its last acquisition reads like the next without its first. Neither gets it.
    gone = {kind for kind, indexes in beamline.phases() for lost in losses if {(kind, i) for i in indexes} <= lost}
    unknowable = gone & set(beamline.plan.before) & set(beamline.plan.after) if restart_at is not None else ()
    assert not [kind for kind, _ in lacking[0] + lacking[len(losses) + 1] if kind not in unknowable]
    taken = {(kind, index) for kind, indexes in beamline.phases() for index in indexes}
    assert beamline.reports_loss == any(taken & lost for lost in losses)
