"""A scan's settings come of what was declared, then of each request in turn, and only then of its frames."""

import math

import msgspec
import pytest
from hypothesis import given
from hypothesis import settings as hypothesis
from hypothesis import strategies as st
from msgspec.structs import replace

from slicefarm.coordinator.core.reruns import keeps_center, plan_rerun
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.blanks import blank_digest, skipping_blanks
from slicefarm.model.errors import Problem
from slicefarm.model.exposures import exposure_note, exposure_share, lent_flats_note
from slicefarm.model.flips import FLIPPED_BACK
from slicefarm.model.old_formats import upgraded_settings
from slicefarm.model.recipe import CHECK_THE_CENTER, CenterSearch, Flaws, LeftOut, Recipe, Rerun, Sweep
from slicefarm.model.records import Header, Record
from slicefarm.model.scan import ScanSettings
from tests.coordinator.stage import HOLDERS, Stage

TURN = ScanSettings(rows=4, columns=128, angles_deg=range(0, 360, 4), flats=4, darks=2, center=40)
SECOND_HALF = tuple(range(45, 90))


def saved(name, settings, blank=(), missing=()):
    zeros = blank_digest(settings.rows, settings.row_bytes)
    slots = [slot for slot in settings.frame_slots() if slot not in missing]
    records = {slot: Record(zeros if slot in blank else slot.encode().hex(), HOLDERS) for slot in slots}
    return Scan(name, Header(name, "cancelled", 0, "engine"), settings, records)


def projections(numbers):
    return [f"projections/{number}" for number in numbers]


LENDERS = {f"g/{n}": saved(f"g/{n}", replace(TURN, flats=5, skip_flats=(n,), closing_flats=2)) for n in (3, 4)}
REQUESTS = st.fixed_dictionaries(
    {},
    optional={
        "remove_rings": st.booleans(),
        "ring_strength": st.just(3),
        "closing_flats": st.just(1),
        "skip_flats": st.sampled_from([(), (1,)]),
        "skip_projections": st.sampled_from([(), (7,)]),
        "pick_projections": st.sampled_from([(), (1, 2, 3, 7)]),
        "flats_from": st.sampled_from(list(LENDERS)),
        "center": st.sampled_from([41, 42]),
        "deadline_s": st.just(500),
    },
)


@hypothesis(deadline=None, max_examples=300, derandomize=True)
@given(st.lists(REQUESTS, min_size=2, max_size=4))
def test_a_chain_of_reruns_is_each_request_in_turn(requests):
    source = saved("g/a", wanted := replace(TURN, ring_strength=8, closing_flats=2, skip_flats=(0,), turn=0))
    asked, lender = Rerun(), None
    for request in requests:
        asked, changes = asked.then(Rerun(**request)), dict(request)
        if (named := LENDERS.get(changes.pop("flats_from", None))) not in (None, lender):
            lender, wanted = named, replace(wanted, flats=5, skip_flats=named.declared.skip_flats, closing_flats=None)
        wanted = wanted.changed(changes)
    got = plan_rerun(source, asked, lender=lender)[0]
    strengths = [one.remove_rings and (one.ring_strength or 1) for one in (got, wanted)]
    assert strengths[0] == strengths[1]
    assert replace(got, notes=(), ring_strength=None) == replace(wanted, ring_strength=None)


def test_a_given_centre_outlasts_a_sweep_of_centres():
    asked = Rerun(center=45).then(Rerun(sweep=Sweep(row=1, centers=(30, 31)))).then(Rerun(row_range=(0, 2)))
    assert plan_rerun(saved("g/a", TURN), asked)[0].center == 45


def test_a_found_centre_and_its_doubt_pass_down_a_chain_of_reruns():
    source, asked, doubt = saved("g/a", replace(TURN, center=None)), Rerun(tilt_deg=1), f"Faint. {CHECK_THE_CENTER}"
    settings, origin = plan_rerun(source, asked)
    earlier = Scan("g/b", source.header, settings, {}, origin)
    assert not keeps_center(earlier, Rerun())
    earlier = Scan("g/b", source.header, replace(settings, center=41), {}, origin)
    earlier.search = CenterSearch(center=41, spread=0, doubt=doubt)
    for later in Rerun(filter="hann"), Rerun(pick_projections=(1, 2, 3)):
        assert keeps_center(earlier, later)
        settings, origin = plan_rerun(source, asked := asked.then(later), centered=earlier)
        assert (settings.center, settings.notes) == (41, (doubt,))
        earlier = Scan("g/c", source.header, settings, {}, origin)
    for later in Rerun(tilt_deg=2), Rerun(flats_from="g/3"), Rerun(angles_deg=TURN.angles_deg):
        assert not keeps_center(earlier, later)


@pytest.mark.parametrize(("lost", "skipped"), [([41], (40, 41)), (range(60, 90), (10, 40, 42)), ([70], ())])
def test_an_incomplete_rerun_records_the_blanks_that_its_workers_skip(lost, skipped):
    source = saved("g/a", TURN, blank=[*projections([10, 40, 42]), "flats/1"], missing=[*projections(lost), "darks/0"])
    settings, origin = plan_rerun(source, Rerun(incomplete=True))
    zeros = blank_digest(TURN.rows, TURN.row_bytes)
    blanks = [k for k, slot in enumerate(origin.frame_slots(settings)) if source.records[slot].digest == zeros]
    assert (settings.skip_projections, settings.skip_flats) == (skipped, (1,))
    assert skipping_blanks(settings, blanks) == settings
    assert any("40, 42." in note for note in settings.notes) == bool(skipped)


@pytest.mark.parametrize("from_a_file", [False, True])
def test_a_blank_is_skipped_by_the_reruns_own_rule(from_a_file):
    declared = replace(TURN, keep_bad_frames=True, skip_projections=(3,))
    declared = skipping_blanks(declared, [declared.position("projections", 20)] * from_a_file)
    source = saved("g/a", declared, blank=projections([20]))
    assert source.settings.skip_projections == (3, 20)
    assert plan_rerun(source, Rerun(keep_bad_frames=False))[0] == replace(TURN, skip_projections=(3,))


def test_skipped_projections_narrow_a_slice_as_if_they_were_never_taken_but_blank_ones_do_not():
    assert (TURN.slice_columns, replace(TURN, skip_projections=SECOND_HALF).slice_columns) == (176, 128)
    source = saved("g/a", TURN, blank=projections(SECOND_HALF))
    assert (source.settings.skip_projections, source.settings.slice_columns) == (SECOND_HALF, 176)
    assert plan_rerun(source, Rerun(filter="hann"))[0].slice_columns == 176
    assert plan_rerun(source, Rerun(skip_projections=SECOND_HALF))[0].slice_columns == 128


@pytest.mark.parametrize("choice", [{"pick_projections": tuple(range(45))}, {"turn": 1}])
def test_a_pick_stays_a_pick_without_the_frames_that_never_came(choice):
    series = replace(TURN, angles_deg=[*range(0, 180, 4)] * 2) if "turn" in choice else TURN
    got = plan_rerun(saved("g/a", series, missing=projections([80])), Rerun(incomplete=True, **choice))[0]
    assert (got.skip_projections, got.slice_columns) == ((), 128)
    assert {name: getattr(got, name) for name in choice} == choice
    assert got.changed({"pick_projections": ()}).chosen.angles == 89


def test_what_earlier_releases_made_keeps_its_width():
    skipping = replace(TURN, skip_projections=SECOND_HALF)
    stage = Stage()
    old, _ = stage.accept("g/old", skipping), stage.accept("g/new", skipping)
    stage.farm.catalog.change_header(old, recipe_format=2)
    stage.settle()
    stage.fail_over()
    assert [scan.settings.slice_columns for scan in stage.farm.catalog.active()] == [176, 128]
    assert [
        plan_rerun(saved(scan.name, scan.declared), Rerun())[0].slice_columns for scan in stage.farm.catalog.active()
    ] == [176, 128]
    recipes = [Recipe(id="", settings=skipping, engine="", software=f"slicefarm 0.{minor}.0") for minor in (4, 7, 8)]
    assert [recipe.settings.slice_columns for recipe in recipes] == [128, 176, 128]


def test_a_half_acquisition_that_0_8_cut_to_its_limit_stays_cut():
    wide, header = replace(TURN, columns=5000, center=100), Header("a", "complete", 0, "engine")
    old = replace(header, recipe_format=3)
    assert [upgraded_settings(each, wide, None).slice_columns for each in (old, header)] == [8192, 9800]
    assert upgraded_settings(old, centred := replace(wide, center=2500), None) == centred
    recipes = [Recipe(id="", settings=wide, engine="", software=f"slicefarm 0.{minor}.0") for minor in (7, 8, 9)]
    assert [recipe.settings.slice_columns for recipe in recipes] == [8192, 8192, 9800]


@pytest.mark.parametrize("name", ["center", "tilt_deg", "ring_strength", "deadline_s"])
@pytest.mark.parametrize("value", [math.nan, math.inf])
def test_a_rerun_refuses_numbers_that_json_would_drop(name, value):
    with pytest.raises(Problem, match=name):
        Rerun(**{name: value})


@pytest.mark.parametrize("notes", [(), ("A note.", "Incomplete: 3 of 93 projections were lost.")])
def test_the_first_warning_says_that_frames_were_lost(notes):
    warnings = saved("g/a", replace(TURN, lost_frames=3, notes=notes)).status().warnings
    assert [warning.upper().startswith("INCOMPLETE: 3 OF") for warning in warnings] == [True, False][: len(notes) or 1]


@pytest.mark.parametrize("sweep", [Sweep(row=0, centers=(30, 31)), Sweep(row=0, setting="tilt_deg", values=(0, 2))])
def test_a_found_centre_outlasts_sweeps_that_try_others(sweep):
    source, asked, doubt = saved("g/a", replace(TURN, center=None)), Rerun(tilt_deg=1), f"Faint. {CHECK_THE_CENTER}"
    settings, origin = plan_rerun(source, asked)
    earlier = Scan("g/b", source.header, replace(settings, center=41), {}, origin)
    earlier.search = CenterSearch(center=41, spread=0, doubt=doubt)
    for later in Rerun(sweep=sweep), Rerun(filter="hann"), Rerun(row_range=(0, 1)):
        centered = earlier if keeps_center(earlier, later) else None
        settings, origin = plan_rerun(source, asked := asked.then(later), centered=centered)
        assert (settings.center == 41, doubt in settings.notes) == (not asked.sweep,) * 2
        stored = msgspec.json.decode(msgspec.json.encode(origin), type=type(origin))
        earlier = Scan("g/c", source.header, settings, {}, stored)


def test_a_guess_alone_makes_a_rerun_search_again():
    source, guess = saved("g/a", TURN), Rerun(center_guess=45)
    settings, origin = plan_rerun(source, Rerun(center=42))
    assert not keeps_center(Scan("g/b", source.header, settings, {}, origin), guess)
    for asked in guess, origin.then(guess):
        settings, _ = plan_rerun(source, asked)
        assert (settings.center, settings.center_guess) == (None, 45)
    assert plan_rerun(source, Rerun(center=42, center_guess=45))[0].center == 42


def test_a_rerun_takes_no_flats_that_were_flipped_otherwise():
    source = saved("g/a", replace(TURN, notes=(f"The detector is flipped upside down, {FLIPPED_BACK}.",)))
    with pytest.raises(Problem, match="may be mirrored"):
        plan_rerun(source, Rerun(flats_from="g/3"), lender=LENDERS["g/3"])


def test_a_rerun_keeps_the_exposure_of_its_flats_unless_it_takes_unlike_ones():
    source, alike = (saved(name, replace(TURN, notes=(exposure_note(0.3, 0.1),))) for name in ("g/a", "g/b"))
    for lender, share in (None, 1 / 3), (alike, 1 / 3), (LENDERS["g/3"], 1):
        asked = Rerun(beam_hardening=(1, 0.3), flats_from=lender and lender.name)
        assert exposure_share(plan_rerun(source, asked, lender=lender)[0].notes) == pytest.approx(share)


@pytest.mark.parametrize(
    ("own", "share"),
    [((), 1 / 3), ((exposure_note(1, 0.6),), 2), ((lent_flats_note(0.3),), 1), ((lent_flats_note(0.15),), 0.5)],
)
def test_lent_flats_bring_their_exposure(own, share):
    source, lender = (
        saved("g/a", replace(TURN, notes=own)),
        saved("g/b", replace(TURN, notes=(exposure_note(0.3, 0.1),))),
    )
    settings, _ = plan_rerun(source, Rerun(flats_from="g/b"), lender=lender)
    assert exposure_share(settings.notes) == pytest.approx(share) and not set(own) & set(settings.notes)


def test_the_frames_that_an_incomplete_rerun_left_out_have_the_originals_numbers(monkeypatch):
    source = saved("g/a", TURN, missing=projections(range(20, 30)))
    settings, origin = plan_rerun(source, Rerun(incomplete=True))
    monkeypatch.setattr(Scan, "flaws", Flaws(left_out=(LeftOut("projections", "no_beam", ((19, 21),)),)))
    (some,) = Scan("g/b", source.header, settings, {}, origin).recipe().left_out
    assert some.frames == [19, 30, 31]


def test_a_lender_without_darks_does_not_cost_a_scan_its_own():
    with pytest.raises(Problem, match="'g/beam' has no darks"):
        plan_rerun(saved("g/a", TURN), Rerun(), lender=saved("g/beam", replace(TURN, darks=0)))


@pytest.mark.parametrize("how", ["none", "blank", "missing"])
@pytest.mark.parametrize("lent", [0, 2])
def test_a_rerun_says_that_its_dark_level_is_zero_just_if_its_lender_has_no_darks(how, lent):
    zero = "There are no darks, so the dark level is taken as zero."
    if how == "none":
        source = saved("g/a", replace(TURN, darks=0, notes=(zero,)))
    else:
        source = saved("g/a", TURN, **{how: ["darks/0", "darks/1"]})
    settings, _ = plan_rerun(source, Rerun(), lender=saved("g/beam", replace(TURN, darks=lent)))
    assert (settings.darks, settings.notes.count(zero)) == (lent, not lent)
