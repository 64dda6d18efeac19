"""Centres that are searched for, re-runs and upgrades, through takeovers and lost workers."""

import msgspec
import pytest

from slicefarm.model.errors import Problem
from slicefarm.model.recipe import CenterSearch, Sweep
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import HEADERS_PREFIX, OPEN, Record, ScanKeys
from tests.coordinator.stage import HOLDERS, Stage, settings


def news(stage, worker):
    return stage.report(worker, [(task, 0) for task in stage.tasks(worker)]).scans[0]


def searchers(stage):
    return [worker for worker in stage.workers if news(stage, worker).to_search]


def test_one_worker_searches_once_every_frame_is_saved_and_another_if_it_is_lost_or_slow():
    stage = Stage(workers=3)
    scan = stage.accept("g/a", settings(center=None))
    stage.save(scan, list(scan.unsaved)[1:])
    assert searchers(stage) == []
    stage.save(scan)
    (first,) = searchers(stage)
    del stage.workers[first]
    stage.wait(2.7)
    assert len(searchers(stage)) == 1
    stage.wait(3.1)
    assert len(searchers(stage)) == 2


def test_no_worker_hears_of_a_centre_that_a_crash_could_lose_and_the_first_one_lasts():
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings(center=None)))
    stage.settle()
    stage.farm.lifecycle.search_ended(scan, CenterSearch(center=7, spread=0))
    stage.farm.lifecycle.search_ended(scan, CenterSearch(center=8, spread=0))
    assert news(stage, "w0").center is None
    stage.settle()
    stage.fail_over()
    stage.wait(1)
    assert (news(stage, "w0").center, searchers(stage)) == (7, [])


def saved_in_ledger(stage, name):
    stage.finish(scan := stage.accept(name, settings()))
    stage.farm.catalog.compact(scan)
    return scan


def test_a_rerun_keeps_its_source_and_follows_its_repairs_across_a_takeover(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.core.catalog._IDLE_SCANS_IN_MEMORY", 10)
    stage = Stage()
    source = saved_in_ledger(stage, "g/a")
    inputs = stage.rerun("g/b", source, center=5).inputs
    for number in range(40):  # More than stay in memory for their own sake.
        saved_in_ledger(stage, f"g/{number}")
    stage.settle()
    stage.fail_over()
    stage.wait(1)
    (again,) = stage.farm.catalog.active()
    source = stage.farm.catalog.in_memory(source.id)
    source.remember("projections/3", Record(source.records["projections/3"].digest, ("s1", "s2")))
    assert dict(news(stage, "w0").frames)[4].holders == ("s1", "s2")
    assert again.inputs == inputs == source.inputs

    with pytest.raises(Problem, match="in use by g/b"):
        stage.farm.lifecycle.scan_deleted(source)
    stage.finish(again)
    stage.farm.lifecycle.scan_deleted(source)


def test_frames_that_come_late_do_not_enter_an_incomplete_rerun():
    stage = Stage()
    source = stage.accept("g/a", settings(angles=4))
    stage.save(source, ["flats/0", "projections/0", "projections/2", "projections/3"])
    stage.wait(15.2)
    again = stage.rerun("g/b", source, incomplete=True)
    before = again.inputs, again.frames_after(0)[0]
    stage.save(source)
    assert (again.inputs, again.frames_after(0)[0]) == before
    assert again.settings.angles_deg == (0, 90, 135)
    assert again.inputs != source.inputs


def test_a_rerun_passes_admission():
    stage = Stage(workers=2)
    stage.finish(source := stage.accept("g/a", settings(rows=256, angles=3000, deadline_s=1000)))
    with pytest.raises(Problem) as refusal:
        stage.rerun("g/b", source, deadline_s=30)
    assert refusal.value.status == 429
    assert stage.rerun("g/b", source, deadline_s=30, row_range=(0, 64))


@pytest.mark.parametrize("published", [False, True])
def test_an_unfinished_scan_of_format_1_opens_and_takes_the_new_engine_unless_it_has_a_slice(published):
    stage, keys = Stage(), ScanKeys("0a")
    old_settings = {"rows": 16, "columns": 64, "angles_deg": [0.0, 90.0], "center": 31.5, "flats": 1, "darks": 0}
    header = {"id": "0a", "phase": "active", "order": 1, "engine": "engine-0", "format": 1}
    values = {HEADERS_PREFIX + "g/old": header, keys.settings: old_settings}
    slots = ["flats/0", "projections/0", "projections/1", *["slices/3"] * published]
    values |= {RecordSet("0a").prefix + slot: ["d", HOLDERS, int(slot == "slices/3")] for slot in slots}
    stage.ledger = {key: msgspec.msgpack.encode(value) for key, value in values.items()} | {keys.open: OPEN}
    stage.fail_over()
    scan = stage.farm.catalog.open["0a"]
    stage.wait(1.2)
    status = stage.farm.statuses.of(scan)
    assert (status.state == "failed") == published
    assert (status.saved_frames, status.final_slices) == (3, published)
    assert bool(stage.rows("w0")) != published
    assert any("re-run" in warning for warning in status.warnings) == published


@pytest.mark.parametrize(("angles", "passes"), [(3000, False), (100, True)])
def test_a_rerun_from_the_archive_only_keeps_its_like_waiting(angles, passes):
    stage = Stage()
    stage.finish(source := stage.accept("g/a", settings(angles=3000, deadline_s=600)))
    stage.farm.upkeep.scan_archived(source)
    first, _ = (stage.rerun(name, source, deadline_s=600) for name in ("g/b", "g/c"))
    stage.settle()
    stage.finish(other := stage.accept("g/d", settings(angles=angles, deadline_s=600)))
    later = stage.rerun("g/e", other, deadline_s=600)
    stage.settle()
    stage.wait(0.2)
    orders = stage.report("w0", [])
    in_turn = [(first.id, True), (later.id, False)]
    assert [(news.scan_id, news.from_archive) for news in orders.scans] == (in_turn[::-1] if passes else in_turn)


def test_a_rerun_gets_no_work_until_its_acceptance_is_in_the_ledger():
    stage = Stage()
    stage.rerun("g/b", saved_in_ledger(stage, "g/a"))
    stage.wait(1)
    assert stage.rows("w0") == stage.rows("w1") == []
    stage.settle()
    assert len(stage.rows("w0") + stage.rows("w1")) == 64


def test_slices_that_crawl_over_the_link_are_no_blockage():
    stage = Stage()
    stage.save(first := stage.accept("g/a", settings()))
    stage.save(second := stage.accept("g/b", settings()))
    stage.progress = dict.fromkeys(stage.workers, 100)
    stage.wait(20)
    assert stage.farm.catalog.active() == [first, second]


def test_a_scan_that_no_worker_can_finish_after_an_upgrade_keeps_nobody_out():
    stage = Stage()
    stage.save(old := stage.accept("g/old", settings(rows=2048, angles=3000, deadline_s=3000)))
    stage.result("w0", old, 0)
    stage.farm.catalog.change_header(old, engine="engine-0")
    stage.settle()
    stage.fail_over()
    stage.wait(1)
    tiny = stage.accept("g/tiny", settings(rows=8, columns=64))
    assert {task.scan_id for task in stage.tasks("w0") + stage.tasks("w1")} == {tiny.id}


def test_a_part_of_a_tilted_scan_is_judged_by_the_detectors_height():
    stage, turn = Stage(), tuple(3.6 * k for k in range(100))
    stage.finish(source := stage.accept("g/a", settings(200, 128, center=14, angles_deg=turn)))
    with pytest.raises(Problem, match="tilt takes it to the edge"):
        stage.rerun("g/few", source, tilt_deg=8, row_range=(100, 104))
    assert stage.rerun("g/sweep", source, tilt_deg=2, sweep=Sweep(row=100, centers=(14.0,) * 1000))
