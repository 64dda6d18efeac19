"""Scans that compete for the workers' memory."""

import contextlib

import pytest

from slicefarm.coordinator.core.costs import task_bytes
from slicefarm.model.errors import Problem
from tests.coordinator.busy_stage import BusyStage
from tests.coordinator.stage import Stage, settings
from tests.coordinator.test_admission import refusal
from tests.coordinator.test_heights import PHASE


@pytest.mark.parametrize("store_gb", [4, 8])
def test_huge_slices_are_refused_if_a_store_lacks_the_memory_for_them(store_gb):
    stage, huge = Stage(), settings(2, 10_000)
    stage.stores = {"memory_bytes": store_gb * 1e9}
    stage.wait(0.1)
    assert stage.accept("g/a", huge) if store_gb > 6.4 else refusal(stage, "g/a", huge)["needed"] == 6400


def test_25_s_of_work_is_accepted_beside_a_slow_scan_that_fills_the_memory_for_a_minute():
    stage = BusyStage(6, gups=0.02, memory_gb=0.03)
    stage.stream("g/slow", settings(400, 256, 10, fps=1 / 6, flats_last=False))
    stage.run(1)
    stage.stream("h/quick", settings(60, 256, 600, fps=100, flats_last=False))
    stage.run(100)
    assert stage.tails_s["h/quick"] < 25 and stage.tails_s["g/slow"] < 5


def test_a_scan_that_borrows_memory_is_not_late_for_the_sums_that_its_lender_makes_again():
    stage = BusyStage(3, gups=0.02, memory_gb=0.02)
    stage.stream("g/slow", settings(96, 256, 150, fps=1.5, flats_last=False))  # It fills every worker.
    stage.run(45)
    with contextlib.suppress(Problem):
        stage.stream("h/quick", settings(3, 256, 100, fps=100, deadline_s=3, flats_last=False))
    stage.run(20)
    assert [scan.name for scan in stage.farm.catalog.active()] == ["g/slow"]
    assert stage.tails_s.get("h/quick", 0) <= 3


@pytest.mark.parametrize("room_for_rows", [1, 3, 8])
def test_a_scan_with_margins_waits_for_an_earlier_ones_memory_and_is_not_cut_into_low_tasks(room_for_rows):
    stage, soft = BusyStage(4, gups=0.3), settings(120, 448, 300, fps=25, deadline_s=600, **PHASE | {"paganin": 45})
    earlier = stage.stream("g/hard", settings(400, 448, 60, fps=20, flats_last=False))
    stage.run(1)
    held_bytes = max(task_bytes(earlier, len(stage.rows(name))) for name in stage.workers)
    low_bytes = task_bytes(BusyStage(4, gups=0.3).accept("h/soft", soft), room_for_rows)
    stage.workers = {name: {"gups": 0.3, "memory_bytes": held_bytes + low_bytes} for name in stage.workers}
    stage.run(0.1)
    later, tasks = stage.stream("h/soft", soft), set()
    for _ in range(600):
        tasks.update(task for name in stage.workers for task in stage.tasks(name) if task.scan_id == later.id)
        stage.run(0.1)
    assert len(tasks) <= 5 and stage.tails_s["h/soft"] < 2
