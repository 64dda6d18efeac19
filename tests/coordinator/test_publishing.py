import pytest
from msgspec.structs import replace

from slicefarm.coordinator.api.internal import hear_results
from slicefarm.model.changes import Changes, Nodes
from slicefarm.model.errors import Problem
from slicefarm.model.messages.work import Result
from slicefarm.model.old_formats import (
    headers_in,
)
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import HEADERS_PREFIX, Record, ScanKeys
from tests.coordinator.stage import Stage, record_frames, settings, under, worker_report
from tests.coordinator.terms import next_term


@pytest.fixture
def stage():
    return Stage()


def test_the_first_result_wins_and_a_second_writes_nothing(stage):
    stage.save(scan := stage.accept("g/a", settings()))
    stage.result("w0", scan, 5)
    stage.settle()
    stage.result("w1", scan, 5, holders=("s1", "s2"))
    assert not stage.farm.catalog.writes
    assert [(p.seq, p.row) for p in scan.publications] == [(1, 5)]
    assert scan.published(5).holders == ("s0", "s1")
    assert stage.farm.counters["duplicate_results"] == 1


def test_a_worker_with_other_bytes_is_set_aside(stage):
    stage.save(scan := stage.accept("g/a", settings()))
    stage.result("w0", scan, 5)
    stage.result("w1", scan, 5, digest="d2")
    stage.wait(1)
    assert scan.published(5).digest == "d1"
    assert stage.rows("w1") == []
    assert set(stage.rows("w0")) >= scan.unpublished == set(range(64)) - {5}


@pytest.mark.parametrize("flaw", [{"inputs": "other"}, {"engine": "other"}, {"holders": ("s0", "s0")}])
def test_a_result_must_name_the_exact_frames_and_engine_and_two_machines(stage, flaw):
    stage.save(scan := stage.accept("g/a", settings()))
    stage.result("w0", scan, 5, **flaw)
    assert not scan.publications


@pytest.mark.parametrize("has_left", [False, True])
def test_a_result_on_one_machine_or_on_a_store_that_has_left_is_asked_for_again(stage, has_left):
    stage.save(scan := stage.accept("g/a", settings()))
    farm, old = stage.farm, stage.config.stores[1]
    farm.catalog.changes = Changes().replacing([old], Nodes(stores=[] if has_left else [replace(old, machine="m0")]))
    farm.fleet.members_changed(farm.catalog.changes)
    result = Result("w0", scan.id, 5, scan.inputs, scan.header.engine, Record("d1", ("s0", "s1")))
    assert not farm.publishing.must_put_off(scan, result)
    farm.publishing.result_stored(scan, result)
    assert not scan.publications
    stage.result("w0", scan, 5, holders=("s0", "s2"))
    assert scan.published(5)


def test_nothing_is_published_while_a_frame_is_missing(stage):
    scan = stage.accept("g/a", settings())
    stage.save(scan, list(scan.unsaved)[:-1])
    stage.result("w0", scan, 5)
    assert not scan.publications


def test_the_order_of_publications_survives_compaction_and_takeover(stage):
    stage.save(scan := stage.accept("g/a", settings(rows=12)))
    rows = [11, 2, 10, 0, 1, 3, 9, 8, 7, 6, 5, 4]
    for row in rows:
        stage.result("w0", scan, row)
    stage.farm.catalog.compact(scan)
    stage.settle()
    stage.fail_over()
    again = stage.farm.catalog.in_memory(scan.id)
    assert [p.row for p in again.publications] == rows
    assert again.status().state == "complete"
    assert not under(stage.ledger, RecordSet(scan.id).prefix)


def test_a_deleted_name_is_gone_for_ever(stage):
    stage.farm.lifecycle.scan_deleted(scan := stage.accept("g/a", settings()))
    stage.farm.catalog.compact(scan)
    stage.settle()
    stage.fail_over()
    entry = stage.farm.catalog.enter("g/a", headers_in(under(stage.ledger, HEADERS_PREFIX))["g/a"])
    with pytest.raises(Problem) as refusal:
        stage.farm.catalog.header(entry.name)
    assert refusal.value.status == 410
    assert not under(stage.ledger, ScanKeys(scan.id).everything)


def test_a_silent_scan_stalls_and_resumes_behind_later_ones(stage):
    first = stage.accept("g/a", settings())
    stage.save(first, [slot for slot in first.unsaved if slot != "projections/7"])
    stage.wait(15.2)
    assert (first.status().state, first.status().missing_frames) == ("stalled", {"projections": [7]})
    assert stage.rows("w0") == stage.rows("w1") == []
    second = stage.accept("g/b", settings())
    stage.save(first)
    assert stage.farm.catalog.active() == [second, first]


def test_a_stalled_scan_whose_last_frame_came_during_a_takeover_resumes(stage):
    scan = stage.accept("g/a", settings())
    stage.wait(15.2)
    stage.settle()
    for slot in scan.unsaved:
        record_frames(stage.ledger, scan.id, {slot: Record("d", ("s0", "s1"))})
    stage.fail_over()
    stage.wait(1)
    assert stage.farm.catalog.open[scan.id].status().state == "reconstructing"
    assert sorted(stage.rows("w0") + stage.rows("w1")) == list(range(64))


@pytest.mark.parametrize("lapse", ["takeover", "silence"])
def test_a_worker_stays_aside_until_it_restarts_and_its_results_are_dropped(stage, lapse):
    stage.save(scan := stage.accept("g/a", settings()))
    stage.farm.catalog.save_records(scan, scan.records)
    stage.farm.logbook.add("refused", "g/b")  # The logbook has just been written.
    stage.result("w0", scan, 5)
    stage.result("w1", scan, 5, digest="d2")
    stage.settle()
    stage.workers = {"w1": {}}
    stage.fail_over() if lapse == "takeover" else stage.tick(200)
    stage.wait(2)
    stage.result("w1", scan := stage.farm.catalog.open[scan.id], 6)
    assert stage.rows("w1") == [] and not scan.published(6)
    stage.farm.worker_reported(worker_report("w1", boot="again"))
    stage.tick(0.1)
    assert stage.rows("again")


def test_the_worker_of_the_published_slice_is_not_trusted_either_if_another_can_go_on():
    stage = Stage(workers=3)
    stage.save(scan := stage.accept("g/a", settings()))
    stage.result("w0", scan, 5)
    stage.result("w1", scan, 5, digest="d2")
    stage.wait(1)
    assert stage.rows("w0") == stage.rows("w1") == [] != stage.rows("w2")
    assert "slice 5 of 'g/a'" in next(note.text for note in stage.farm.notes if note.event == "wrong_result")


async def test_each_result_of_one_call_is_judged_by_its_own_frames_and_holders():
    stage = Stage()
    stage.accept("g/a", settings(rows=8))
    stage.settle()
    async with next_term(stage) as term:
        stage.save(scan := await term.scan("g/a"))

        def result(row, boot="w0", digest="d", holders=("s0", "s1"), inputs=scan.inputs):
            return Result(boot, scan.id, row, inputs, scan.header.engine, Record(digest, holders))

        elsewhere = [result(row, holders=("s0", "unknown")) for row in (2, 3)]
        differing = [result(0, "w2", "other"), result(6, "w2")]
        results = [result(0), result(1), result(1), *elsewhere, result(4, "w1", inputs="x"), result(5), *differing]
        assert await hear_results(term, results) == [3, 4]
    assert [publication.row for publication in scan.publications] == [0, 1, 5]
    assert [stage.farm.logbook.is_set_aside(boot) for boot in ("w0", "w1", "w2")] == [False, True, True]
