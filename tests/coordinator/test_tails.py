"""What people are told of a scan's tail: before it is accepted, and once it is complete."""

import time
from unittest.mock import Mock

import pytest

from slicefarm.model.errors import Problem
from slicefarm.model.messages.stores import StoreReport
from slicefarm.model.records import Record
from tests.coordinator.stage import HOLDERS, Stage, kestrel, settings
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
    told = {"scan": "g/a", "tail_s": tail_s}
    assert (events(stage, "scan_complete"), events(stage, "deadline_missed")) == ([told], [told] * missed)
    assert (stage.farm.counters["missed_deadlines"], stage.farm.tails_s) == (missed, tail_s)


def test_a_tail_includes_a_takeover_and_lasts_through_the_next():
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings(rows=2, deadline_s=5)))
    stage.wait(2)
    stage.settle()
    stage.farm.unix_s += 3
    stage.fail_over()
    stage.wait(1)
    stage.finish(stage.farm.catalog.open[scan.id])
    stage.settle()
    stage.fail_over()
    status = stage.farm.status(stage.farm.catalog.in_memory(scan.id))
    assert (status.tail_s, status.missed_deadline) == (6, True)


@pytest.mark.parametrize(("before_s", "write_s", "tail_s"), [(1, 0.05, 1), (1, 2, 3), (1, 15, 16), (6, 15, 21)])
def test_a_tail_runs_until_the_last_slice_is_in_the_ledger(before_s, write_s, tail_s):
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings(rows=2, deadline_s=5)))
    stage.wait(before_s)
    stage.finish(scan)
    stage.farm.clock_advanced(write_s)
    stage.farm.endings_settled(stage.farm.ending.copy())
    counters = stage.farm.counters
    assert (counters["completed_scans"], counters["missed_deadlines"], stage.farm.tails_s) == (1, tail_s > 5, tail_s)
    stage.settle()
    stage.fail_over()
    status = stage.farm.status(stage.farm.catalog.in_memory(scan.id))
    assert (status.tail_s, status.missed_deadline) == (tail_s, tail_s > 5)


@pytest.mark.parametrize("has_a_rerun", [False, True])
@pytest.mark.parametrize(("dies", "tail_s"), [("during that write", 16), ("after the next", 1)])
async def test_a_tail_counts_a_slow_last_write_although_its_leader_then_dies(monkeypatch, dies, tail_s, has_a_rerun):
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings(rows=2, deadline_s=5)))
    stage.wait(1)
    stage.finish(scan)
    if has_a_rerun:  # The takeover itself then loads the scan.
        stage.rerun("g/b", scan, center=2)
    (stage.land_writes if dies == "during that write" else stage.settle)()
    for later_s in 15, 1000:
        clock = Mock(time=Mock(return_value=scan.header.saved_at + 1 + later_s), monotonic=time.monotonic)
        monkeypatch.setattr("slicefarm.coordinator.term.time", clock)
        async with next_term(stage) as term:
            stage.farm.clock_advanced(100)
            status = await term.status("g/a")
            await term.settle()
        assert (status.state, status.tail_s, status.missed_deadline) == ("complete", tail_s, tail_s > 5)


async def test_no_reader_gets_the_tail_from_before_a_slow_last_write():
    stage = Stage()
    stage.accept("g/a", settings(rows=2))
    stage.settle()
    async with next_term(stage) as term:
        commit = term.fence.commit

        async def slow_commit(write):
            term.fence.commit = commit
            stage.farm.clock_advanced(15)
            await commit(write)

        stage.finish(await term.scan("g/a"))
        term.fence.commit = slow_commit
        assert (await term.status("g/a")).tail_s >= 15
        assert (await listed(term))["g/a"]["tail_s"] >= 15


@pytest.mark.parametrize("before_the_report", ["nothing", "save", "finish"])
@pytest.mark.parametrize(
    ("pause_s", "stores_clock_s", "tail_s"), [(15, 2, 14), (15, -1000, 16), (15, 1000, 1), (0.3, -1000, 1)]
)
def test_a_tail_starts_while_the_leader_is_paused(before_the_report, pause_s, stores_clock_s, tail_s):
    stage = Stage()
    scan = stage.accept("g/a", settings(rows=2))
    *earlier, last = scan.unsaved
    stage.save(scan, earlier)
    saved = {
        "saved": [(scan.id, last, Record("00", HOLDERS))],
        "saved_at": {scan.id: stage.farm.unix_s + stores_clock_s},
    }
    stage.farm.clock_advanced(pause_s)
    if before_the_report != "nothing":
        stage.save(scan)  # A look at the ledger finds the frame.
    if before_the_report == "finish":
        stage.wait(1)
        stage.finish(scan)
    stage.farm.store_reported(StoreReport(name="s0", boot="1", free_bytes=10**12, **saved))
    stage.wait(1)
    stage.finish(scan)
    assert scan.header.tail_s == tail_s


def test_a_reruns_tail_runs_from_its_acceptance():
    stage = Stage()
    stage.finish(source := stage.accept("g/a", settings(rows=2)))
    stage.wait(5)
    rerun = stage.rerun("g/b", source, center=2)
    stage.settle()
    stage.wait(1)
    stage.finish(rerun)
    assert rerun.header.tail_s == 1


def test_a_dry_run_forecasts_behind_the_accepted_scans_and_leaves_nothing():
    stage = Stage(workers=16)
    alone_s = stage.farm.dry_run_requested("g/b", kestrel(deadline_s=600))
    stage.accept("g/a", kestrel(deadline_s=600))
    stage.settle()
    assert stage.farm.dry_run_requested("g/b", kestrel(deadline_s=600)) > alone_s + 30
    assert (len(stage.farm.catalog.open), list(stage.farm.catalog.writes)) == (1, [])


def test_a_dry_run_gets_the_real_refusal_and_does_not_count_as_one():
    stage = Stage()
    with pytest.raises(Problem) as dry:
        stage.farm.dry_run_requested("g/a", kestrel())
    assert (stage.farm.admission.waiting, stage.farm.counters["refused_scans"]) == ({}, 0)
    with pytest.raises(Problem) as real:
        stage.accept("g/a", kestrel())
    assert (dry.value.status, dry.value.detail, dry.value.extra) == (429, real.value.detail, real.value.extra)
