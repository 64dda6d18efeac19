"""One scan's trouble stays with that scan."""

import math

import msgspec
import pytest

from slicefarm.coordinator.api.internal import hear_results
from slicefarm.coordinator.core.scan_values import build_scan, compacted_values
from slicefarm.coordinator.history import read_values
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.messages.stores import StoreReport
from slicefarm.model.messages.work import Result
from slicefarm.model.recipe import CenterSearch
from slicefarm.model.record_set import encode_manifest
from slicefarm.model.records import Record, ScanKeys
from tests.coordinator.stage import ENGINE, HOLDERS, Stage, settings
from tests.coordinator.terms import listed, next_term


@pytest.fixture
def stage():
    return Stage()


def fail(*_):
    raise invalid("A bug.")


def with_frames_in_the_ledger(stage, name, **fields):
    stage.save(scan := stage.accept(name, settings(**fields)))
    stage.farm.catalog.save_records(scan, scan.records)
    stage.settle()
    return scan


@pytest.mark.parametrize("center", [-3.02, 2047.5, math.nan])
def test_a_centre_beside_the_detector_fails_the_scan_and_never_reaches_the_ledger(stage, center):
    scan = with_frames_in_the_ledger(stage, "g/a", center=None)
    stage.farm.lifecycle.search_ended(scan, CenterSearch(center=center, spread=0))
    stage.farm.lifecycle.search_settled(scan)
    stage.settle()
    assert scan.state == "failed"
    assert f"center is {center}" in scan.status().warnings[0]
    assert ScanKeys(scan.id).search not in stage.ledger


@pytest.mark.parametrize("cancelled", [False, True])
def test_such_a_centre_in_the_ledger_is_not_used(stage, cancelled):
    scan = with_frames_in_the_ledger(stage, "g/a", center=None)
    if cancelled:
        stage.farm.lifecycle.scan_cancelled(scan)
    stage.settle()
    stage.ledger[ScanKeys(scan.id).search] = msgspec.msgpack.encode(CenterSearch(center=-3.02, spread=0))
    stage.fail_over()
    stage.wait(1)
    again = stage.farm.catalog.in_memory(scan.id)
    assert (again.state, again.status().center) == ("cancelled" if cancelled else "failed", None)
    stage.finish(rerun := stage.rerun("g/b", again, center=5))
    assert rerun.state == "complete"


async def test_a_scan_that_cannot_be_loaded_costs_only_itself_and_its_reruns(stage):
    bad, good = with_frames_in_the_ledger(stage, "g/bad"), with_frames_in_the_ledger(stage, "g/good")
    stage.rerun("g/again", bad)
    stage.settle()
    stage.ledger[ScanKeys(bad.id).settings] = b"\xc1"
    async with next_term(stage) as term:
        stage.wait(1)
        assert list(stage.farm.catalog.open) == [good.id]
        assert ScanKeys(bad.id).open in stage.ledger
        with pytest.raises(Problem, match="cannot be loaded"):
            await term.scan("g/bad")
        found = await listed(term)
        assert [found[name]["state"] for name in ("g/good", "g/again")] == ["reconstructing", "failed"]
        assert "cannot be loaded" in found["g/bad"]["warnings"][0]
        stage.farm.lifecycle.scan_deleted(await term.entry("g/bad"))
        await term.settle()
        assert ScanKeys(bad.id).settings not in stage.ledger


def test_an_error_in_one_scans_tick_fails_it_once_it_has_its_frames(stage):
    bad, good = stage.accept("g/bad", settings()), stage.accept("g/good", settings())
    bad.previews.time_passed = fail
    stage.wait(1)
    assert bad.state == "acquiring"
    stage.save(bad)
    stage.wait(0.1)
    stage.finish(good)
    assert (bad.state, good.state) == ("failed", "complete")
    assert "A bug." in bad.status().warnings[0]


def test_an_error_in_a_report_leaves_the_scan_readable_and_its_header_written(stage, monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.core.checks.report_of", fail)
    stage.finish(scan := stage.accept("g/a", settings(notes=("Mind this.",))))
    stage.farm.catalog.compact(scan)
    stage.settle()
    stage.fail_over()
    again = stage.farm.catalog.in_memory(scan.id)
    assert "cannot be worked out" in again.header.summary.warnings[0]
    assert again.recipe().warnings[1] == "Mind this."


def test_a_refusal_that_the_scheduler_raises_is_survived_like_any_error(stage, monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.core.leases.leasing.schedule", fail)
    stage.save(stage.accept("g/a", settings()))
    stage.farm.time_passed(0.1)
    assert stage.rows("w0")


@pytest.mark.parametrize("was_moved_out", [False, True])
async def test_records_that_no_transaction_could_hold_are_saved_in_several(stage, monkeypatch, was_moved_out):
    stage.finish(scan := stage.accept("g/a", settings()))
    if was_moved_out:
        stage.farm.catalog.moved_out(scan, Record("d", HOLDERS))
    stage.settle()
    most_bytes = sum(map(len, compacted_values(scan).values())) - len(encode_manifest(scan.records)) // 2
    monkeypatch.setattr("slicefarm.coordinator.core.catalog._MOST_COMPACTED_BYTES", most_bytes)
    stage.farm.catalog.mark_archived(scan)
    for write in stage.farm.catalog.writes:
        assert sum(len(value) for key, value in write.put.items() if key.startswith("data/")) <= most_bytes
    stage.settle()
    async with next_term(stage) as term:
        loaded = await term.scan("g/a")
        assert loaded.compacted and loaded.header.in_archive and loaded.records == scan.records
        del (rescued := await read_values(term.ledger, scan.id))[f"data/{scan.id}/records/slices/0"]
        if was_moved_out:
            with pytest.raises(Problem, match="missing"):
                build_scan("g/a", loaded.header, rescued)


async def test_a_slice_on_a_store_that_the_leader_does_not_know_waits_and_blames_nobody(stage):
    scan = with_frames_in_the_ledger(stage, "g/a")
    results = [
        Result("w0", scan.id, row, scan.inputs, ENGINE, Record("d", holders))
        for row, holders in enumerate([("s0", "new"), HOLDERS])
    ]
    async with next_term(stage) as term:
        stage.wait(1)
        assert await hear_results(term, results) == [0]
        assert [each.row for each in (await term.scan("g/a")).publications] == [1]
        assert not stage.farm.fleet.workers["w0"].set_aside
        assert "s0 and new wait" in stage.farm.statuses.of(await term.scan("g/a")).warnings[0]


def test_a_store_that_the_leader_does_not_know_is_avoided(stage):
    with pytest.raises(Problem, match="no store named"):
        stage.farm.store_reported(StoreReport(name="new", boot="1", free_bytes=1))
    assert stage.report("w0", []).stores_down == stage.farm.store_orders().stores_down == ["new"]


@pytest.mark.parametrize("trouble", ["silent", "draining", None])
def test_a_slice_on_a_store_that_has_gone_meanwhile_is_repaired(trouble):
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings()))
    if trouble == "silent":
        stage.farm.fleet.stores["s1"].heard_s -= 100
    elif trouble:
        stage.farm.upkeep.draining_requested("s1", True)
    stage.result("w0", scan, 5)
    assert stage.farm.audits.is_pending(scan.id) == bool(trouble)


@pytest.mark.parametrize("step", ["orders", "arrival"])
def test_an_error_in_one_scans_orders_or_grants_holds_up_no_other(stage, step):
    bad, good = stage.accept("g/bad", settings()), stage.accept("g/good", settings())
    stage.save(bad)
    if step == "orders":
        bad.frames_after = fail
    else:
        bad.arrival.observe = fail
    stage.wait(1)
    assert bad.state == "failed"
    assert [news.scan_id for news in stage.report("w0", []).scans] == [good.id]
