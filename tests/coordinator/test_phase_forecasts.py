"""What margins cost."""

import pytest

from slicefarm.model.recipe import Sweep
from slicefarm.model.speed import Speed
from tests.coordinator.stage import Stage, settings

OPTICS = {"energy_kev": 20, "distance_mm": 200, "pixel_size_um": 1}


def test_each_value_of_a_sweep_filters_margins_of_its_own():
    stage = Stage(workers=0)
    stage.workers = {"w0": {"speed": Speed(1e7)}}
    stage.wait(0.2)
    stage.finish(source := stage.accept("g/a", settings(400, 1024, 900, deadline_s=9000, **OPTICS)))

    def forecast_s(name, **asked):
        left_s = stage.farm.statuses.of(rerun := stage.rerun(name, source, deadline_s=9000, **asked)).time_left_s
        stage.farm.lifecycle.scan_cancelled(rerun)
        return left_s

    one_s = forecast_s("g/one", paganin=1000, row_range=(200, 201))
    sweep = Sweep(row=200, setting="paganin", values=tuple(range(981, 1001)))
    assert forecast_s("g/sweep", sweep=sweep) == pytest.approx(20 * one_s, rel=0.15)
    assert forecast_s("g/rows", paganin=1000, row_range=(200, 220)) < 2 * one_s
