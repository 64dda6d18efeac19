"""A series' work that comes at another time than was forecast gives way, and so does that of its followers."""

import contextlib
import math
from unittest import mock

import pytest

from slicefarm.model.errors import Problem
from slicefarm.model.messages.stores import SavedFrames
from slicefarm.model.records import Record
from slicefarm.model.segments import frame_home
from tests.coordinator.stage import HOLDERS, Stage, settings
from tests.coordinator.test_series_admission import series


@pytest.fixture
def stage():
    stage = Stage(workers=3)
    stage.workers = {name: {"gups": 0.01} for name in stage.workers}
    stage.wait(0.1)
    return stage


def send(stage, scan, projections, fps):
    """The next so many."""
    for first in range(scan.saved_projections, scan.saved_projections + projections, fps):
        for index in range(first, first + fps):
            records = {(slot := f"projections/{index}"): Record(f"{index:x}", HOLDERS)}
            stage.farm.frames.reported(SavedFrames(frame_home(scan.id, slot), records, {"store": 1.0}))
        stage.wait(1)


@contextlib.contextmanager
def judged_again(stage):
    """Gives the names of the accepted scans whose places are judged meanwhile."""
    names, place_of = set(), stage.farm.admission.place_of

    def noting(scan, queue):
        names.update([scan.name] * (scan in queue))
        return place_of(scan, queue)

    with mock.patch.object(stage.farm.admission, "place_of", noting):
        yield names


def queue(stage):
    return [scan.name for scan in stage.farm.catalog.active()]


def accept_last(stage, name, asked):
    for scan in stage.farm.catalog.active():
        scan.delayed_s = math.inf
    stage.farm.accepting.scan_requested(name, asked, scan_id := "b" * 16, stage.farm.unix_s)
    assert queue(stage)[-1] == name
    return stage.farm.catalog.open[scan_id]


def follow(stage, source):
    follower = stage.rerun("g/fine", source, stride=90)
    stage.settle()
    stage.wait(0.2)
    return follower


@pytest.mark.parametrize("declared", [{"deadline_s": 12}, {"flats_last": True, "deadline_s": 3000}], ids=str)
def test_the_backlog_that_a_late_flat_frees_gives_way_to_a_scan_that_was_accepted_meanwhile(stage, declared):
    held = stage.accept("g/held", series(600, 12, 256, fps=15, window=90, **declared))
    send(stage, held, 600, fps=15)
    other = accept_last(stage, "h/other", settings(12, 256, 200, fps=100, deadline_s=18))
    stage.save(held, ["flats/0"])
    stage.wait(0.5)
    stage.save(other)
    send(stage, held, 90, fps=15)
    assert queue(stage) == ["h/other", "g/held"]


def test_a_series_whose_flats_come_last_as_declared_has_not_overrun(stage):
    cold = stage.accept("g/cold", series(12, 12, 256, fps=15, window=90, flats_last=True))
    send(stage, cold, 180, fps=15)
    accept_last(stage, "h/other", settings(12, 256, 20, fps=1))
    with judged_again(stage) as names:
        stage.save(cold, ["flats/0"])
        stage.wait(0.5)
    assert cold.open and not names


def followed(stage):
    source = stage.accept("g/source", series(300, 12, 256, fps=10, window=90, stride=1800, deadline_s=8))
    stage.save(source, ["flats/0"])
    send(stage, source, 20, fps=10)
    follow(stage, source)
    accept_last(stage, "h/other", settings(12, 256, 250, fps=20, deadline_s=30, flats_last=True))
    return source


def test_the_surplus_of_a_fast_series_waits_for_a_later_scan_in_its_follower_too(stage):
    send(stage, followed(stage), 2000, fps=500)
    assert queue(stage).index("h/other") < queue(stage).index("g/fine")


@pytest.mark.parametrize(("fps", "overruns"), [(10, False), (2, True)])
def test_a_follower_loses_time_with_its_source(stage, fps, overruns):
    source = followed(stage)
    with judged_again(stage) as names:
        send(stage, source, 6 * fps, fps)
    assert ("g/fine" in names) == overruns


@pytest.mark.parametrize(("fps", "first"), [(10, "g/fast"), (500, "h/other")])
def test_a_new_leader_knows_whether_a_series_is_ahead_of_its_rate(stage, fps, first):
    stage.farm.accepting.scan_requested("g/fast", series(900, 12, 256, fps=10, window=90), "a" * 16, stage.farm.unix_s)
    accept_last(stage, "h/other", settings(12, 256, 210, fps=7, deadline_s=20))
    stage.save(fast := stage.farm.catalog.open["a" * 16], ["flats/0"])
    stage.settle()
    stage.fail_over()
    stage.save(fast := stage.farm.catalog.open[fast.id], ["flats/0"])
    send(stage, fast, 4 * fps, 4 * fps)  # It learns of them all before its first tick.
    stage.wait(1)
    assert queue(stage)[0] == first


@pytest.mark.parametrize("is_seen_before", [True, False])
def test_a_late_flats_backlog_still_gives_way_after_a_takeover(stage, is_seen_before):
    asked = series(600, 12, 256, fps=15, window=90, deadline_s=12)
    stage.farm.accepting.scan_requested("g/held", asked, "a" * 16, stage.farm.unix_s)
    send(stage, held := stage.farm.catalog.open["a" * 16], 600, fps=15)
    other = accept_last(stage, "h/other", settings(12, 256, 200, fps=100, deadline_s=18))
    if is_seen_before:
        stage.save(held, ["flats/0"])
    stage.settle()
    stage.fail_over()
    held, other = (stage.farm.catalog.open[scan.id] for scan in (held, other))
    stage.save(held, ["flats/0"])
    stage.save(other)
    send(stage, held, 600, fps=600)
    send(stage, held, 90, fps=15)
    assert queue(stage) == ["h/other", "g/held"]


@pytest.mark.parametrize(("fps_before", "fps_after", "overruns"), [(10, 10, False), (2, 10, False), (10, 2, True)])
def test_a_new_leader_sees_whether_a_series_loses_time(stage, fps_before, fps_after, overruns):
    slow = stage.accept("g/slow", series(300, 12, 256, fps=10, window=90))
    stage.save(slow, ["flats/0"])
    send(stage, slow, 5 * fps_before, fps_before)
    accept_last(stage, "h/other", settings(12, 256, 20, fps=1, deadline_s=20))
    stage.settle()
    stage.fail_over()
    stage.save(slow := stage.farm.catalog.open[slow.id], ["flats/0"])
    send(stage, slow, 2 * fps_after, fps_after)
    with judged_again(stage) as names:
        send(stage, slow, 6 * fps_after, fps_after)
    assert ("g/slow" in names) == overruns


def test_a_series_whose_flat_came_late_keeps_its_place_if_nobody_would_be_late(stage):
    held = stage.accept("g/held", series(600, 12, 256, fps=15, window=90, deadline_s=12))
    send(stage, held, 120, fps=15)
    accept_last(stage, "h/other", settings(12, 256, 20, fps=0.1))
    with judged_again(stage) as names:
        stage.save(held, ["flats/0"])
        send(stage, held, 15, fps=15)
    assert names == {"g/held"} and queue(stage) == ["g/held", "h/other"]


def test_a_series_that_has_caught_up_lets_small_scans_pass_again(stage):
    gaps = stage.accept("g/gaps", series(400, 30, 256, fps=100, window=400, stride=10_000))
    small = settings(3, 256, 130, fps=33, deadline_s=8)
    passing = stage.accept("h/first", small)
    with pytest.raises(Problem, match="Behind the scans"):
        stage.accept("h/second", small)
    stage.finish(passing)
    stage.wait(0.1)
    assert stage.farm.catalog.active() == [gaps] and stage.accept("h/second", small)
