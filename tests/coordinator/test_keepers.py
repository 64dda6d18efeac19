"""A re-run's rows go to the workers that have kept their frames."""

from collections import Counter

import pytest

from slicefarm.model.recipe import Sweep
from slicefarm.model.speed import Speed
from tests.coordinator.stage import Stage, kestrel

PHASE = {"paganin": 55, "energy_kev": 20, "distance_mm": 160, "pixel_size_um": 2}


def own_rows(number, height=32):
    """Not in the order in which a scan is dealt."""
    return range(start := number * 5 % (2048 // height) * height, start + height)


def after_a_scan(keepers=64, height=32, **recipe):
    stage = Stage(workers=64, link_mb_s=1000)
    stage.finish(source := stage.accept("g/a", kestrel(**recipe)))
    for number, name in enumerate(stage.workers):
        band = source.settings.with_margins(own_rows(number, height))
        kept = {source.id: [(band.start, band.stop)]} if number < keepers else {}
        stage.workers[name] = {"speed": Speed(4e8), "kept": kept}
    stage.settle()
    stage.wait(0.2)
    return stage, source


def dealt(stage, source, **asked):
    """By worker, once each has done all that it was given."""
    again, rows = stage.rerun("g/b", source, **asked), {name: set() for name in stage.workers}
    stage.settle()
    for _ in range(100):
        for name in stage.workers:
            for row in again.unpublished.intersection(stage.rows(name)):
                rows[name].add(row)
                stage.result(name, again, row)
        stage.wait(0.1)
    assert not again.unpublished
    return list(rows.values())


def test_each_worker_gets_the_rows_that_it_has():
    assert dealt(*after_a_scan(), filter="hann") == [set(own_rows(number)) for number in range(64)]


def test_binned_slices_and_a_range_of_rows_go_by_the_detectors_rows():
    for number, rows in enumerate(dealt(*after_a_scan(), bin=2, row_range=(640, 1280))):
        assert rows == {(row - 640) // 2 for row in own_rows(number) if 640 <= row < 1280}


@pytest.mark.parametrize("asked", [{"filter": "hann"}, {"paganin": 70}])
def test_keepers_that_overlap_by_their_margins_get_their_own_rows(asked):
    rows = dealt(*after_a_scan(keepers=32, height=64, **PHASE), **asked)
    assert all(each <= set(own_rows(number, 64)) for number, each in enumerate(rows[:32]))
    assert sum(map(len, rows[32:])) < 512


def test_a_slow_keeper_and_a_lost_one_leave_their_rows_to_others():
    stage, source = after_a_scan()
    stage.workers["w0"]["speed"] = Speed(4e6)
    stage.workers["w1"]["kept"] = {}
    stage.wait(0.2)
    rows = dealt(stage, source, filter="hann")
    assert len(rows[0]) <= 8
    assert all(rows[number] >= set(own_rows(number)) for number in range(2, 64))


def test_two_keepers_of_everything_leave_most_to_the_link():
    rows = dealt(*after_a_scan(keepers=2, height=1024), filter="hann")
    assert 64 < len(rows[0]) < 700


def test_a_sweep_goes_to_the_worker_that_has_its_row():
    rows = dealt(*after_a_scan(), sweep=Sweep(row=own_rows(7)[3], centers=(1, 2, 3, 4)))
    assert rows[7] == {0, 1, 2, 3}


def test_admission_plans_as_if_nothing_were_kept():
    def forecast_s(keepers):
        stage, source = after_a_scan(keepers)
        return stage.farm.statuses.of(stage.rerun("g/b", source, filter="hann")).time_left_s

    assert forecast_s(64) == pytest.approx(forecast_s(0)) and forecast_s(0) > 15


def test_where_the_cores_are_the_limit_all_end_together_whatever_they_keep_and_however_slow_they_turn_out():
    stage, source = after_a_scan(flats=10)
    for number, fields in enumerate(stage.workers.values()):
        start = number // 2 * 64
        rows = (start, start + 48) if number % 2 else (start + 48, start + 64)
        fields |= {"speed": Speed(7e7), "kept": {source.id: [rows]}}
    stage.wait(0.2)
    again, done, ticks = stage.rerun("g/b", source, filter="hann"), Counter(), 0
    stage.settle()
    while again.unpublished:
        stage.stores_report()
        for number, name in enumerate(stage.workers):
            pace = 0.5 if number % 16 == 1 else 1  # In rows a tick.
            stage.workers[name]["speed"] = Speed(7e7 * pace)
            for task in [task for task in stage.tasks(name) if done[task] < len(task.rows)][:1]:
                done[task] += pace
                for row in task.rows if done[task] == len(task.rows) else ():
                    stage.result(name, again, row)
            stage.report(name, [(task, int(3000 * done[task] / len(task.rows))) for task in stage.tasks(name)])
        stage.tick(0.1)
        ticks += 1
    assert ticks <= 48  # The mean is 33, and the slowest would take 96 over its own.
