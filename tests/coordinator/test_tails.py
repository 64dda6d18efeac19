"""What people are told of a scan's tail: before it is accepted, and once it is complete."""

import pytest

from slicefarm.model.errors import Problem
from slicefarm.model.messages.stores import Moment, SavedFrames, StoreReport
from slicefarm.model.records import Record
from tests.coordinator.stage import HOLDERS, Stage, kestrel, record_frames, settings
from tests.coordinator.terms import listed, next_term


def events(stage, name):
    return [note.fields for note in stage.farm.notes if note.event == name]


@pytest.mark.parametrize(("tail_s", "missed"), [(2, False), (6, True)])
def test_the_tail_runs_from_the_last_frame_and_is_logged_and_counted(tail_s, missed):
    stage = Stage()
    scan = stage.accept("g/a", settings(rows=2, deadline_s=5))
    stage.wait(3)
    stage.save(scan)
    stage.wait(tail_s)
    stage.finish(scan)
    stage.settle()
    told = {"scan": "g/a", "tail_s": tail_s}
    assert (events(stage, "scan_complete"), events(stage, "deadline_missed")) == ([told], [told] * missed)
    assert (stage.farm.counters["missed_deadlines"], stage.farm.tails.sum_s) == (missed, tail_s)


def told_of(stage, scan):
    status = stage.farm.statuses.of(stage.farm.catalog.in_memory(scan.id))
    assert status.state == "complete" and not stage.farm.tails.ending
    return status.tail_s, status.missed_deadline


@pytest.mark.parametrize("ahead_s", [120, 0, -120])
@pytest.mark.parametrize(("after_s", "missed"), [(1, None), (4, None), (11, True)])
def test_a_tail_that_spans_a_takeover_is_unknown_whatever_the_wall_clocks_say(ahead_s, after_s, missed):
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings(rows=2, deadline_s=10)))
    stage.wait(8)
    stage.settle()
    stage.farm.catalog.save_records(scan, scan.records)
    stage.settle()
    stage.fail_over(ahead_s)
    stage.wait(after_s)
    assert stage.farm.tails.overdue_scans() == ["g/a"] * bool(missed)
    stage.finish(stage.farm.catalog.open[scan.id])
    stage.settle()
    assert (stage.farm.counters["missed_deadlines"], stage.farm.tails.count) == (bool(missed), 0)
    stage.fail_over()
    assert told_of(stage, scan) == (None, missed)


@pytest.mark.parametrize(("term", "tail_s"), [("first", None), ("second", 2)])
def test_a_new_leader_times_a_tail_only_if_the_last_frame_came_in_its_own_term(term, tail_s):
    stage = Stage()
    scan = stage.accept("g/a", settings(rows=2))
    stage.settle()
    stage.fail_over(ahead_s=-120)
    stage.wait(1)
    report_saved(stage, scan, scan.unsaved, stage.farm.unix_s, term)
    stage.wait(2)
    stage.finish(stage.farm.catalog.open[scan.id])
    stage.settle()
    assert told_of(stage, scan)[0] == tail_s


def report_saved(stage, scan, slots, at_s, term="first"):
    saved = SavedFrames(scan.id, {slot: Record("00", HOLDERS) for slot in slots}, Moment(term, at_s - 0.01, at_s))
    stage.farm.store_reported(StoreReport(name="s0", boot="1", free_bytes=10**12, saved=[saved]))


@pytest.mark.parametrize(("before_s", "write_s", "tail_s"), [(1, 0.05, 1.05), (1, 2, 3), (1, 15, 16), (6, 15, 21)])
def test_a_tail_runs_until_the_last_slice_is_in_the_ledger(before_s, write_s, tail_s):
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings(rows=2, deadline_s=5)))
    stage.wait(before_s)
    stage.finish(scan)
    stage.farm.clock_advanced(write_s)
    stage.farm.tails.endings_settled(stage.farm.tails.ending.copy())
    counters = stage.farm.counters
    assert (counters["completed_scans"], counters["missed_deadlines"], stage.farm.tails.sum_s) == (
        1,
        tail_s > 5,
        tail_s,
    )
    stage.settle()
    stage.fail_over()
    status = stage.farm.statuses.of(stage.farm.catalog.in_memory(scan.id))
    assert (status.tail_s, status.missed_deadline) == (tail_s, tail_s > 5)


@pytest.mark.parametrize("has_a_rerun", [False, True])
@pytest.mark.parametrize(("dies", "told"), [("during that write", (None, None)), ("after the next", (1, False))])
async def test_no_deadline_is_called_kept_or_missed_if_nobody_saw_the_last_write_land(dies, told, has_a_rerun):
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings(rows=2, deadline_s=5)))
    stage.wait(1)
    stage.finish(scan)
    if has_a_rerun:  # The takeover itself then loads the scan.
        stage.rerun("g/b", scan, center=2)
    (stage.land_writes if dies == "during that write" else stage.settle)()
    for _ in range(2):
        async with next_term(stage) as term:
            stage.farm.clock_advanced(100)
            status = await term.status("g/a")
            await term.settle()
        assert (status.state, status.tail_s, status.missed_deadline) == ("complete", *told)


async def test_no_reader_gets_the_tail_from_before_a_slow_last_write():
    stage = Stage()
    stage.accept("g/a", settings(rows=2))
    stage.settle()
    async with next_term(stage) as term:
        await term.look_for_frames(await term.scan("g/a"))
        commit = term.fence.commit

        async def slow_commit(write):
            term.fence.commit = commit
            stage.farm.clock_advanced(15)
            await commit(write)

        stage.finish(await term.scan("g/a"))
        term.fence.commit = slow_commit
        assert (await term.status("g/a")).tail_s >= 15
        assert (await listed(term))["g/a"]["tail_s"] >= 15


@pytest.mark.parametrize(
    ("heard_by", "told"),
    [
        (["report"], (14, True)),
        (["look", "report"], (14, True)),
        (["look", "late report"], (14, True)),
        (["look"], (None, None)),
    ],
)
def test_a_tail_starts_while_the_leader_is_paused(heard_by, told):
    stage = Stage()
    scan = stage.accept("g/a", settings(rows=2, deadline_s=10))
    *earlier, last = scan.unsaved
    stage.save(scan, earlier)
    saved_s = stage.farm.unix_s + 2
    stage.farm.clock_advanced(15)
    if "look" in heard_by:
        stage.farm.frames.looked_for(scan, {last: Record("00", HOLDERS)}, 0.01)
    if "report" in heard_by:
        report_saved(stage, scan, [last], saved_s)
    stage.wait(1)
    stage.finish(scan)
    stage.settle()
    stage.wait(0.5)
    if "late report" in heard_by:
        report_saved(stage, scan, [last], saved_s)
    stage.wait(1)
    stage.settle()
    assert told_of(stage, scan) == told


def test_two_looks_time_a_last_frame_that_no_store_reports():
    stage = Stage()
    scan = stage.accept("g/a", settings(rows=2))
    stage.wait(5)
    stage.farm.frames.looked_for(scan, {}, 0.01)
    stage.wait(0.3)
    stage.farm.frames.looked_for(scan, {slot: Record("00", HOLDERS) for slot in scan.unsaved}, 0.01)
    stage.wait(1)
    stage.finish(scan)
    stage.settle()
    assert told_of(stage, scan) == (1, False)


def test_a_reruns_tail_runs_from_its_acceptance():
    stage = Stage()
    stage.finish(source := stage.accept("g/a", settings(rows=2)))
    stage.wait(5)
    rerun = stage.rerun("g/b", source, center=2)
    stage.settle()
    stage.wait(1)
    stage.finish(rerun)
    stage.settle()
    assert rerun.header.tail_s == 1


def test_a_dry_run_forecasts_behind_the_accepted_scans_and_leaves_nothing():
    stage = Stage(workers=16)
    alone_s = stage.farm.accepting.dry_run_requested("g/b", kestrel(deadline_s=600))
    stage.accept("g/a", kestrel(deadline_s=600))
    stage.settle()
    assert stage.farm.accepting.dry_run_requested("g/b", kestrel(deadline_s=600)) > alone_s + 30
    assert (len(stage.farm.catalog.open), list(stage.farm.catalog.writes)) == (1, [])


def test_a_dry_run_gets_the_real_refusal_and_does_not_count_as_one():
    stage = Stage()
    with pytest.raises(Problem) as dry:
        stage.farm.accepting.dry_run_requested("g/a", kestrel())
    assert (stage.farm.admission.waiting, stage.farm.counters["refused_scans"]) == ({}, 0)
    with pytest.raises(Problem) as real:
        stage.accept("g/a", kestrel())
    assert (dry.value.status, dry.value.detail, dry.value.extra) == (429, real.value.detail, real.value.extra)


@pytest.mark.parametrize(("unreported", "loading_s", "tail_s"), [(0, 3, 4), (1, 0.5, 1), (1, 3, None)])
async def test_a_stalled_scan_that_gets_its_last_frames_while_not_in_memory_has_a_tail(unreported, loading_s, tail_s):
    stage = Stage(stall_after_s=1)
    scan = stage.accept("g/a", settings(rows=2))
    stage.wait(2)
    stage.settle()
    async with next_term(stage) as term:
        stage.wait(5)
        record_frames(stage.ledger, scan.id, {slot: Record("00", HOLDERS) for slot in scan.unsaved})
        report_saved(stage, scan, list(scan.unsaved)[unreported:], stage.farm.unix_s, term.fence.term)
        assert not stage.farm.catalog.in_memory(scan.id)
        stage.wait(loading_s)
        scan = await term.scan("g/a")
        stage.wait(1)
        stage.finish(scan)
        assert (await term.status("g/a")).tail_s == pytest.approx(tail_s, abs=0.1)
