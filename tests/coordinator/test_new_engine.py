"""A scan that the previous release left half published is finished, or fails. It never mixes two engines' slices."""

import pytest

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
