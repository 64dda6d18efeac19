"""A series' work that comes at another time than was forecast gives way, and so does that of its followers."""

import pytest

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


def follow(stage, source):
    follower = stage.rerun("g/fine", source, stride=90)
    stage.settle()
    stage.wait(0.2)
    return follower


@pytest.mark.parametrize("declared", [{"deadline_s": 12}, {"flats_last": True, "deadline_s": 3000}], ids=str)
def test_the_backlog_that_a_late_flat_frees_gives_way_to_a_scan_that_was_accepted_meanwhile(stage, declared):
    held = stage.accept("g/held", series(600, 12, 256, fps=15, window=90, **declared))
    send(stage, held, 600, fps=15)
    other = stage.accept("h/other", settings(12, 256, 200, fps=100, deadline_s=18))
    stage.save(held, ["flats/0"])
    stage.wait(0.5)
    stage.save(other)
    send(stage, held, 90, fps=15)
    assert other.rescue < held.rescue and held.has_overrun


def test_a_series_whose_flats_come_last_as_declared_has_not_overrun(stage):
    cold = stage.accept("g/cold", series(12, 12, 256, fps=15, window=90, flats_last=True))
    send(stage, cold, 180, fps=15)
    stage.save(cold, ["flats/0"])
    stage.wait(0.5)
    assert cold.open and max(cold.overran_s, cold.freed_s) < cold.arrival.began_s


def followed(stage):
    source = stage.accept("g/source", series(300, 12, 256, fps=10, window=90, stride=1800, deadline_s=8))
    stage.save(source, ["flats/0"])
    send(stage, source, 20, fps=10)
    follower = follow(stage, source)
    other = stage.accept("h/other", settings(12, 256, 250, fps=20, deadline_s=30, flats_last=True))
    assert follower.header.order < other.header.order
    return source, follower, other


def test_the_surplus_of_a_fast_series_waits_for_a_later_scan_in_its_follower_too(stage):
    source, follower, other = followed(stage)
    send(stage, source, 2000, fps=500)
    scans = stage.farm.catalog.open
    assert follower.header.order < other.header.order
    assert follower.open[0].order_of((), scans) < other.order_of((), scans) < follower.open[2].order_of((), scans)


@pytest.mark.parametrize(("fps", "overruns"), [(10, False), (2, True)])
def test_a_follower_loses_time_with_its_source(stage, fps, overruns):
    source, follower, other = followed(stage)
    send(stage, source, 6 * fps, fps)
    assert (follower.overran_s > other.arrival.began_s) == overruns and not follower.gives_way_to


@pytest.mark.parametrize(("fps", "gives_way"), [(10, False), (500, True)])
def test_a_new_leader_knows_whether_a_series_is_ahead_of_its_rate(stage, fps, gives_way):
    asked = {"a" * 16: series(900, 12, 256, fps=10, window=90), "b" * 16: settings(12, 256, 210, fps=7, deadline_s=20)}
    for scan_id, each in asked.items():
        stage.farm.accepting.scan_requested(f"{scan_id}/scan", each, scan_id, stage.farm.unix_s)
    stage.save(fast := stage.farm.catalog.open["a" * 16], ["flats/0"])
    send(stage, fast, 4 * fps, fps)
    stage.settle()
    stage.fail_over()
    stage.save(fast := stage.farm.catalog.open[fast.id], ["flats/0"])
    send(stage, fast, 4 * fps, 4 * fps)  # It learns of them all before its first tick.
    stage.wait(1)
    assert bool(fast.gives_way_to) == gives_way and fast.arrival.due < 90


@pytest.mark.parametrize("is_seen_before", [True, False])
def test_a_late_flats_backlog_still_gives_way_after_a_takeover(stage, is_seen_before):
    request, scan_ids = stage.farm.accepting.scan_requested, ("a" * 16, "b" * 16)
    request("g/held", series(600, 12, 256, fps=15, window=90, deadline_s=12), scan_ids[0], stage.farm.unix_s)
    send(stage, held := stage.farm.catalog.open[scan_ids[0]], 600, fps=15)
    request("h/other", settings(12, 256, 200, fps=100, deadline_s=18), scan_ids[1], stage.farm.unix_s)
    if is_seen_before:
        stage.save(held, ["flats/0"])
    stage.settle()
    stage.fail_over()
    held, other = (stage.farm.catalog.open[scan_id] for scan_id in scan_ids)
    stage.save(held, ["flats/0"])
    stage.save(other)
    send(stage, held, 600, fps=600)
    send(stage, held, 90, fps=15)
    assert other.rescue < held.rescue


@pytest.mark.parametrize(("fps_before", "fps_after", "overruns"), [(10, 10, False), (2, 10, False), (10, 2, True)])
def test_a_new_leader_knows_whether_a_series_lost_time_since_a_scan_was_accepted(
    stage, fps_before, fps_after, overruns
):
    slow = stage.accept("g/slow", series(300, 12, 256, fps=10, window=90))
    stage.save(slow, ["flats/0"])
    send(stage, slow, 5 * fps_before, fps_before)
    stage.accept("h/other", settings(12, 256, 20, fps=1, deadline_s=20))
    send(stage, slow, 6 * fps_after, fps_after)
    stage.settle()
    stage.fail_over()
    stage.wait(2)
    assert stage.farm.catalog.open[slow.id].has_overrun == overruns


def test_a_series_whose_flat_came_late_has_overrun_only_until_it_has_caught_up(stage):
    held = stage.accept("g/held", series(600, 12, 256, fps=15, window=90, deadline_s=12))
    send(stage, held, 120, fps=15)
    stage.accept("h/other", settings(12, 256, 20, fps=0.1))
    stage.save(held, ["flats/0"])
    send(stage, held, 15, fps=15)
    assert held.has_overrun
    for row in range(12):
        stage.result("w0", held.open[0], row)
    stage.settle()
    send(stage, held, 15, fps=15)
    assert not held.has_overrun and not held.header.overran_after
