"""Work that no forecast had gives way to the accepted scans that it would make late."""

import math

import pytest

from slicefarm.model.errors import Problem
from slicefarm.model.messages.workers import Part
from slicefarm.model.recipe import CenterSearch
from tests.coordinator.busy_stage import BusyStage
from tests.coordinator.stage import HOLDERS, Stage, settings


def test_sums_that_begin_again_make_no_other_scan_late():
    stage = BusyStage(3, gups=0.01)
    long = stage.stream("g/long", settings(12, 256, 1500, fps=18))
    stage.stream("h/small", settings(6, 256, 100, fps=3, deadline_s=8))
    stage.run(30)
    stage.begin_sums_again(long)
    stage.run(100)
    assert stage.tails_s["h/small"] < 8 and stage.tails_s["g/long"] < 2 and not stage.backups


def test_a_second_pass_gives_way_to_several_scans_even_if_that_costs_its_own_deadline():
    stage = BusyStage(3, gups=0.01)
    twice = stage.stream("g/twice", settings(12, 256, 1500, fps=25, deadline_s=42))
    stage.run(55)
    for number in range(2):
        stage.stream(f"h{number}/small", settings(12, 256, 215, fps=43, deadline_s=45))
    stage.run(4.8)
    stage.begin_sums_again(twice)
    stage.run(100)
    assert twice.state == "complete" and max(stage.tails_s[f"h{number}/small"] for number in range(2)) < 45


def test_a_scan_whose_computing_comes_later_than_it_declared_makes_no_other_late():
    stage = BusyStage(3, gups=0.01, stall_after_s=600)
    cold = stage.accept("g/cold", settings(12, 256, 800, fps=200, flats_last=True))
    stage.stream("h/small", settings(6, 256, 100, fps=2.7, deadline_s=5))
    stage.begin(cold, fps=27, flats_last=True)
    stage.run(100)
    assert stage.tails_s["h/small"] < 5 and stage.tails_s["g/cold"] < 60


def test_a_detector_that_slows_down_gives_up_the_memory_that_a_later_scan_was_to_have_by_then():
    stage = BusyStage(3, gups=0.01, memory_gb=0.002)
    slow = stage.accept("g/slow", settings(24, 256, 200, fps=40))
    stage.stream("h/small", settings(6, 256, 100, fps=10, deadline_s=30))
    stage.begin(slow, fps=2)
    stage.run(200)
    assert stage.tails_s["h/small"] < 30 and stage.tails_s["g/slow"] < 60


def test_a_slow_detector_gives_up_that_memory_even_if_it_has_no_time_to_lend_it():
    stage = BusyStage(3, gups=0.01, memory_gb=0.003)
    slow = stage.accept("g/slow", settings(24, 256, 600, fps=40))
    stage.stream("h/small", settings(6, 256, 100, fps=2, deadline_s=15))
    stage.begin(slow, fps=7)
    stage.run(200)
    assert stage.tails_s["h/small"] < 15 and stage.tails_s["g/slow"] < 60


def test_a_centre_far_from_its_guess_makes_no_other_scan_late():
    stage, turn = BusyStage(3, gups=0.01), tuple(0.6 * k for k in range(600))
    wide = stage.stream("g/wide", settings(12, 256, angles_deg=turn, fps=200, center=None, center_guess=128))
    stage.stream("h/small", settings(12, 256, 300, fps=60))
    stage.run(3.5)
    stage.farm.lifecycle.search_ended(wide, CenterSearch(center=250, spread=0))
    stage.farm.lifecycle.search_settled(wide)
    stage.run(100)
    assert stage.tails_s["h/small"] < 60 and wide.state == "complete"


def test_early_parts_leave_the_link_to_a_scan_that_was_accepted_to_end_before_them():
    stage = Stage(workers=3, link_mb_s=4)
    wide = stage.accept("g/wide", settings(120, 1024, 400, fps=8, center=512, flats=2, deadline_s=200))
    stage.save(wide, list(wide.unsaved)[:10])
    wide.parts.add(Part(wide.id, 0, "d", "", HOLDERS, 1))
    stage.save(small := stage.accept("h/small", settings(9, 1024, 100, deadline_s=18)))
    waiting = {"early_bytes": {wide.id: 10**8}, "waiting_bytes": {wide.id: (0, 0), small.id: (0, 5e6)}}
    stage.workers = dict.fromkeys(stage.workers, waiting)
    stage.wait(1)
    assert stage.farm.fleet.windows_of(small).returning > 1e5 and not stage.farm.fleet.windows_of(wide).early


def test_a_scan_that_has_not_overrun_is_not_made_late_to_save_a_later_one():
    stage = BusyStage(3, gups=0.01)
    stage.stream("g/first", settings(12, 256, 600, fps=600, deadline_s=60))
    stage.stream("h/later", settings(12, 256, 400, fps=600, deadline_s=50))
    stage.workers = {name: {"gups": 0.003} for name in stage.workers}
    stage.run(200)
    assert stage.tails_s["g/first"] < 60


def test_no_scan_is_passed_while_the_forecasts_hold():
    stage = BusyStage(3, gups=0.01)
    scans = [stage.stream(f"g{s}/a", settings(12, 256, 250, fps=200, deadline_s=s)) for s in (60, 50, 37)]
    while stage.farm.catalog.active():
        stage.run(0.5)
        assert stage.farm.catalog.active() == [scan for scan in scans if not scan.header.ended]


def test_a_later_scans_readers_pass_an_earlier_scans_slices_for_only_a_moment():
    stage = Stage(workers=1, link_mb_s=10)
    stage.save(first := stage.accept("g/first", settings(30, 1024, 30)))
    stage.save(later := stage.accept("h/later", settings(30, 1024, 30)))
    stage.workers["w0"] = {"waiting_bytes": {first.id: (0, 5e7), later.id: (0, 5e7)}}
    later.awaited[3] = math.inf

    def awaited_after(seconds):
        stage.wait(seconds)
        return next(news.awaited for news in stage.report("w0", []).scans if news.scan_id == later.id)

    assert [awaited_after(seconds) for seconds in (0.3, 1, 1)] == [[3], [], []]
    stage.finish(first)
    assert awaited_after(0.2) == [3]


def test_a_rerun_that_is_likely_to_be_summed_twice_must_have_the_time_for_that():
    stage = BusyStage(4, gups=0.12)  # One pass takes 21 s.
    stage.finish(source := stage.accept("g/scan", settings(192, 512, 200, center=256, flats=8, closing_flats=4)))
    phase = {"paganin": 10, "energy_kev": 20.0, "distance_mm": 20.0, "pixel_size_um": 2.0}
    with pytest.raises(Problem, match="lack of compute"):
        stage.rerun("g/phase", source, deadline_s=40, **phase)
    stage.farm.lifecycle.scan_cancelled(stage.rerun("g/plain", source, deadline_s=40))
    assert stage.rerun("g/phase", source, deadline_s=48, **phase)


def test_sums_that_begin_again_delay_no_scan_that_is_sending_as_it_declared():
    stage = BusyStage(3, gups=0.01)
    long = stage.stream("g/long", settings(12, 256, 1500, fps=18))
    stage.stream("i/steady", settings(3, 256, 200, fps=3))
    stage.stream("h/small", settings(6, 256, 100, fps=3, deadline_s=10))
    stage.run(30)
    stage.begin_sums_again(long)
    stage.run(100)
    assert stage.tails_s["h/small"] < 10 and max(stage.tails_s["i/steady"], stage.tails_s["g/long"]) < 2


@pytest.mark.parametrize(("deadline_s", "first"), [(30, "h/later"), (600, "g/twice")])
def test_a_second_pass_gives_way_only_to_save_a_deadline_and_a_new_leader_keeps_that_order(deadline_s, first):
    stage = BusyStage(3, gups=0.01)
    twice = stage.begin(stage.accept_first("g/twice", settings(12, 256, 1500, fps=25, deadline_s=600)))
    stage.run(55)
    stage.stream("h/later", settings(12, 256, 150, fps=15, deadline_s=deadline_s))
    stage.run(4.8)
    assert stage.farm.catalog.active()[0] is twice
    stage.begin_sums_again(twice)
    stage.run(1)
    stage.settle()
    stage.fail_over()
    stage.wait(2)
    assert stage.farm.catalog.active()[0].name == first
