"""A scan that the previous release left half published is finished, or fails. It never mixes two engines' slices."""

import pytest
from msgspec import UNSET

from slicefarm.coordinator.core.health.verdict import judge
from slicefarm.engine.probe import OLDER, PREVIOUS
from slicefarm.model.recipe import CenterSearch
from slicefarm.model.sectors import with_found_center
from tests.coordinator.busy_stage import BusyStage
from tests.coordinator.stage import ENGINE, Stage, settings

OF_0_9 = "fourier-8:0136f608dbdcb70e"
WIDE = {"columns": 512, "angles": 128, "flats": 2}


def upgraded():
    stage = Stage()
    for worker in stage.workers.values():
        worker["other_engines"] = OLDER, PREVIOUS, OF_0_9
    stage.wait(1)
    return stage


def after_an_upgrade(engine, **fields):
    stage = upgraded()
    stage.save(scan := stage.accept("g/old", settings(rows=16, **fields)))
    stage.result("w0", scan, 3)
    stage.farm.catalog.change_header(scan, engine=engine)
    stage.wait(2)
    return stage, scan


@pytest.mark.parametrize("shape", [{"columns": 500}, WIDE])
@pytest.mark.parametrize(("engine", "rings"), [(OLDER, False), (PREVIOUS, False), (PREVIOUS, True), (OF_0_9, True)])
def test_it_is_finished_with_its_own_engine(engine, rings, shape):
    stage, scan = after_an_upgrade(engine, remove_rings=rings, **shape)
    told = {news.engine for worker in stage.farm.fleet.workers.values() for news in stage.farm.orders_for(worker).scans}
    assert told == {engine.partition(":")[0]} and scan.in_sectors == ((engine, shape) == (OF_0_9, WIDE))
    for row in set(stage.rows("w0") + stage.rows("w1")) - {3}:
        stage.result("w0", scan, row, engine=engine)
    assert (scan.state, scan.header.engine) == ("complete", engine)
    assert (again := stage.rerun("g/again", scan)).header.engine == ENGINE and again.in_sectors == (shape == WIDE)


@pytest.mark.parametrize(("engine", "tolerance"), [(OF_0_9, 1e-4), (ENGINE, UNSET)])
def test_only_the_new_engine_leaves_a_scan_without_a_tolerance_and_its_reruns_keep_what_it_has(engine, tolerance):
    stage = upgraded()
    stage.farm.staffing.engine = engine
    stage.save(scan := stage.accept("g/a", settings(rows=16, **WIDE)))
    stage.farm.staffing.engine = ENGINE
    assert scan.declared.tolerance == stage.rerun("g/again", scan, filter="hann").declared.tolerance == tolerance


def test_a_wide_one_with_no_slice_yet_goes_on_in_sectors():
    stage = upgraded()
    stage.save(scan := stage.accept("g/old", settings(rows=16, **WIDE)))
    stage.farm.catalog.change_header(scan, engine=PREVIOUS)
    stage.wait(2)
    assert scan.header.engine == ENGINE and scan.in_sectors and stage.rows("w0") + stage.rows("w1")


@pytest.mark.parametrize("engine", [OLDER, PREVIOUS])
def test_its_recipe_has_the_guess_of_its_workers_if_the_centre_came_before_the_new_engine(engine):
    stage = upgraded()
    stage.save(scan := stage.accept("g/old", settings(rows=16, center=None, **WIDE)))
    stage.farm.catalog.change_header(scan, engine=engine)
    stage.farm.lifecycle.search_ended(scan, CenterSearch(center=257, spread=0))
    stage.farm.lifecycle.search_settled(scan)
    assert (scan.header.engine, scan.settings.center, scan.in_sectors) == (engine, 257, False)
    stage.wait(2)
    assert scan.header.engine == ENGINE and scan.recipe().settings == with_found_center(scan.declared, 257)


@pytest.mark.parametrize(("engine", "fields"), [(OLDER, {"columns": 500, "remove_rings": True}), ("fourier-5:0", WIDE)])
def test_it_fails_with_the_reason_if_the_new_engine_changes_its_slices(engine, fields):
    stage, scan = after_an_upgrade(engine, **fields)
    assert (scan.state, scan.header.engine, len(scan.publications)) == ("failed", engine, 1)
    assert all(words in stage.farm.statuses.of(scan).warnings[0] for words in (engine, "re-run"))
    assert not stage.rows("w0") + stage.rows("w1")
    assert stage.rerun("g/again", scan).header.engine == ENGINE


NEXT = {"other_engines": ("engine-2",), "release": "slicefarm next"}


def restart(stage, name, **fields):
    del stage.workers[name]
    stage.workers[f"{name} again"], stage.names[f"{name} again"] = fields, name
    stage.wait(3)


def test_new_scans_keep_to_the_engine_that_both_releases_run():
    stage = Stage(workers=3)
    restart(stage, "w0", **NEXT)
    restart(stage, "w1", **NEXT)
    stage.save(scan := stage.accept("g/new", settings(rows=96, columns=500)))
    stage.wait(0.5)
    assert scan.header.engine == ENGINE and all(map(stage.rows, stage.workers))
    assert "other_version" not in [it.code for it in judge(stage.farm, "c").alarms]


@pytest.mark.parametrize("fields", [NEXT, {"engine": "engine-2", "other_engines": (ENGINE,)}])
def test_an_upgrade_of_half_the_workers_makes_no_scan_late(fields):
    stage = BusyStage(6, gups=0.01)
    scan = stage.stream("g/old", settings(30, 256, 1200, fps=600))
    for name in "w0", "w1", "w2":
        stage.workers[f"{name}-upgraded"] = stage.workers.pop(name) | fields
        stage.names[f"{name}-upgraded"] = name
    stage.run(200)
    assert scan.state == "complete" and stage.tails_s["g/old"] < 60


@pytest.mark.parametrize("fields", [{"engine": "engine-2"}, NEXT | {"engine": f"{ENGINE}:other bytes"}])
def test_machines_that_compute_wrongly_do_not_outvote_the_leader(fields):
    stage = Stage(workers=3)
    restart(stage, "w0", **fields)
    restart(stage, "w1", **fields)
    assert stage.accept("g/new", settings(rows=16, columns=500)).header.engine == ENGINE


def test_a_scan_with_slices_outlasts_the_last_worker_of_its_release():
    stage = Stage(workers=2)
    stage.save(scan := stage.accept("g/old", settings(rows=16, columns=500)))
    stage.result("w0", scan, 3)
    restart(stage, "w0", **NEXT)
    del stage.workers["w1"]
    stage.wait(125)
    assert not scan.header.ended and scan.header.engine == ENGINE and stage.rows("w0 again")
