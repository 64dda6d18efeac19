"""A scan that the previous release left half published is finished, or fails. It never mixes two engines' slices."""

import pytest

from slicefarm.coordinator.core.health.verdict import judge
from slicefarm.engine.probe import OLDER, PREVIOUS
from tests.coordinator.stage import ENGINE, Stage, settings

WIDE = {"columns": 512, "angles": 128}


def after_an_upgrade(engine, **fields):
    stage = Stage()
    stage.save(scan := stage.accept("g/old", settings(rows=16, **fields)))
    stage.result("w0", scan, 3)
    stage.farm.catalog.change_header(scan, engine=engine)
    stage.wait(2)
    return stage, scan


@pytest.mark.parametrize(("engine", "remove_rings"), [(OLDER, False), (PREVIOUS, False), (PREVIOUS, True)])
def test_it_is_finished_if_the_new_engine_makes_the_same_bytes(engine, remove_rings):
    stage, scan = after_an_upgrade(engine, columns=500, remove_rings=remove_rings)
    for row in set(stage.rows("w0") + stage.rows("w1")) - {3}:
        stage.result("w0", scan, row)
    assert (scan.state, scan.header.engine) == ("complete", ENGINE)


def test_a_wide_one_with_no_slice_yet_goes_on_in_sectors():
    stage = Stage()
    stage.save(scan := stage.accept("g/old", settings(rows=16, **WIDE)))
    stage.farm.catalog.change_header(scan, engine=PREVIOUS)
    stage.wait(2)
    assert scan.header.engine == ENGINE and scan.in_sectors and stage.rows("w0") + stage.rows("w1")


@pytest.mark.parametrize(("engine", "fields"), [(OLDER, {"columns": 500, "remove_rings": True}), (PREVIOUS, WIDE)])
def test_it_fails_with_the_reason_if_the_new_engine_changes_its_slices(engine, fields):
    stage, scan = after_an_upgrade(engine, **fields)
    assert (scan.state, scan.header.engine, len(scan.publications)) == ("failed", engine, 1)
    assert all(words in stage.farm.statuses.of(scan).warnings[0] for words in (engine, "re-run"))
    assert not stage.rows("w0") + stage.rows("w1")
    assert stage.rerun("g/again", scan).header.engine == ENGINE


NEXT = {"engine": "engine-2", "release": "slicefarm next"}


def restart(stage, name, **fields):
    del stage.workers[name]
    stage.workers[f"{name} again"], stage.names[f"{name} again"] = fields, name
    stage.wait(3)


def test_new_scans_get_the_engine_of_most_workers_and_health_names_those_that_need_the_rest():
    stage = Stage(workers=3)
    restart(stage, "w0", **NEXT)
    stage.save(old := stage.accept("g/old", settings(rows=16, columns=500)))
    restart(stage, "w1", **NEXT)
    new = stage.accept("g/new", settings(rows=16, columns=500))
    assert (old.header.engine, new.header.engine) == (ENGINE, "engine-2")
    assert ["(g/old)" in it.detail for it in judge(stage.farm, "c").alarms if it.code == "other_engine"] == [True]


@pytest.mark.parametrize("fields", [{"engine": "engine-2"}, NEXT | {"engine": f"{ENGINE}:other bytes"}])
def test_machines_that_compute_wrongly_do_not_outvote_the_leader(fields):
    stage = Stage(workers=3)
    restart(stage, "w0", **fields)
    restart(stage, "w1", **fields)
    assert stage.accept("g/new", settings(rows=16, columns=500)).header.engine == ENGINE


def test_a_scan_with_slices_waits_a_while_for_the_last_worker_of_its_engine():
    stage = Stage(workers=2)
    stage.save(scan := stage.accept("g/old", settings(rows=16, columns=500)))
    stage.result("w0", scan, 3)
    restart(stage, "w0", **NEXT)
    del stage.workers["w1"]
    stage.wait(100)
    assert not scan.header.ended and scan.header.engine == ENGINE
    stage.wait(25)
    assert scan.state == "failed"
