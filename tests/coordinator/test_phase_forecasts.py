"""What margins cost."""

import pytest

from slicefarm.coordinator.core.admitting.outlook import Holdings, Outlook
from slicefarm.model.recipe import Sweep
from slicefarm.model.speed import Speed
from tests.coordinator.stage import Stage, kestrel, settings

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


@pytest.mark.parametrize("rows", [None, (0, 60), (30, 90), "sweep"], ids=str)
def test_the_link_is_forecast_to_carry_only_the_rows_that_tasks_read(rows):
    stage = Stage(workers=0, link_mb_s=2)
    stage.workers = {f"w{n}": {"gups": 0.01} for n in range(2)}
    stage.wait(0.2)
    scan = stage.accept("g/a", whole := settings(120, 256, 600, paganin=25, deadline_s=9000, **OPTICS))
    shares = range(60), range(60, 120)
    if rows:
        stage.finish(scan)
        asked = {"sweep": Sweep(row=60, centers=tuple(range(100)))} if rows == "sweep" else {"row_range": rows}
        scan = stage.rerun("g/b", scan, **asked)
        shares = [range(60, 61)] * 2 if rows == "sweep" else [range(*rows)[:30], range(*rows)[30:]]
    fleet = stage.farm.fleet
    outlook = Outlook(
        fleet, stage.config, [it.report for it in fleet.workers_in_use()], [scan], Holdings(fleet), "bad_data"
    )
    read_bytes = sum(len(whole.with_margins(share)) for share in shares) * whole.row_bytes * whole.frames
    assert outlook.demand(scan).fetching["fetching"] * fleet.meters.fetching.rate == pytest.approx(read_bytes)


def test_a_sweep_of_very_short_lines_costs_as_much_as_one_of_64_columns():
    def forecast_s(columns):
        stage = Stage(workers=0)
        stage.workers = {"w0": {"speed": Speed(1e6)}}
        stage.wait(0.2)
        stage.finish(source := stage.accept("g/a", settings(1, columns, 2000)))
        sweep = Sweep(row=0, centers=tuple(columns / 2 + step / 1000 for step in range(100)))
        return stage.farm.statuses.of(stage.rerun("g/sweep", source, sweep=sweep)).time_left_s

    assert forecast_s(16) == pytest.approx(forecast_s(64), rel=0.1) == forecast_s(128) / 2


@pytest.mark.parametrize("usual", [6e7, 1.2e8, 2.4e8])
def test_a_live_scan_gets_the_quickest_workers_and_as_many_as_the_link_can_feed(usual):
    stage = Stage(workers=64, link_mb_s=1000)
    speeds = {name: usual * 4 ** (number * 5 % 64 / 63 - 0.5) for number, name in enumerate(stage.workers)}
    stage.workers = {name: {"speed": Speed(speed), "memory_gb": 3.4} for name, speed in speeds.items()}
    stage.wait(0.2)
    ordinary = {"center": None, "remove_rings": True, "darks": 10, "flats": 20, "closing_flats": 10, "deadline_s": 600}
    stage.accept("g/a", kestrel(**ordinary, paganin=55, energy_kev=20, distance_mm=160, pixel_size_um=2))
    assert [len(stage.rows(name)) for name in sorted(speeds, key=speeds.get)] == [0] * 32 + [64] * 32
