"""A scan that the previous release left half published is finished, or fails. It never mixes two engines' slices."""

import pytest

from slicefarm.engine.probe import OLDER, PREVIOUS
from tests.coordinator.stage import ENGINE, Stage, settings


def after_an_upgrade(engine, **fields):
    stage = Stage()
    stage.save(scan := stage.accept("g/old", settings(rows=16, **fields)))
    stage.result("w0", scan, 3)
    stage.farm.catalog.change_header(scan, engine=engine)
    stage.wait(2)
    return stage, scan


@pytest.mark.parametrize(("engine", "remove_rings"), [(OLDER, False), (PREVIOUS, False), (PREVIOUS, True)])
def test_it_is_finished_if_the_new_engine_makes_the_same_bytes(engine, remove_rings):
    stage, scan = after_an_upgrade(engine, remove_rings=remove_rings)
    for row in set(stage.rows("w0") + stage.rows("w1")) - {3}:
        stage.result("w0", scan, row)
    assert (scan.state, scan.header.engine) == ("complete", ENGINE)


def test_it_fails_with_the_reason_if_a_fix_changes_its_slices():
    stage, scan = after_an_upgrade(OLDER, remove_rings=True)
    assert (scan.state, scan.header.engine, len(scan.publications)) == ("failed", OLDER, 1)
    assert all(words in stage.farm.statuses.of(scan).warnings[0] for words in (OLDER, "re-run"))
    assert not stage.rows("w0") + stage.rows("w1")
    assert stage.rerun("g/again", scan).header.engine == ENGINE
