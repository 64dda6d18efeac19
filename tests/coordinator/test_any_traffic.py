"""The pure core under random scans, workers and faults, and with a broken scheduler."""

import contextlib
import math
import random

import pytest

from slicefarm.coordinator.core.admitting.forecast import Forecast
from slicefarm.coordinator.core.costs import task_bytes
from slicefarm.coordinator.core.leases import leasing
from slicefarm.model.errors import Problem
from tests.coordinator.busy_stage import BusyStage
from tests.coordinator.stage import Stage, settings
from tests.coordinator.test_heights import PHASE


def play(seed):
    rng = random.Random(seed)

    def spread(least, most):
        return math.exp(rng.uniform(math.log(least), math.log(most)))

    def draw_worker():
        return {"gups": spread(1, 200), "memory_gb": spread(0.03, 4), "cores": rng.randint(1, 4)}

    options = rng.choice([{}, {"link_mb_s": spread(50, 2000)}, {"task_rows": rng.randint(1, 40)}])
    stage = BusyStage(rng.choice([1, 2, 3, 8, 20]), gups=1, **options)
    stage.workers, scans = {name: draw_worker() for name in stage.workers}, []
    stage.wait(0.1)
    for step in range(14):
        name, action = rng.choice(sorted(stage.workers)), rng.random()
        with contextlib.suppress(Problem):
            if action < 0.5:
                shape = round(spread(1, 200)), round(spread(16, 1024)), round(spread(2, 200))
                fields = {"fps": spread(5, 1000), "deadline_s": 600} | (PHASE if rng.random() < 0.15 else {})
                scans.append(stage.stream(f"g{step % 3}/{step}", settings(*shape, **fields), flats_last=step % 4 == 0))
            elif action < 0.6 and (saved := [scan for scan in scans if not scan.unsaved]):
                stage.again(f"g0/again{step}", rng.choice(saved), deadline_s=600)
            elif action < 0.8:
                rng.choice([stage.computing, stage.returning])[name] = rng.choice([0, 0.05])
            else:
                del stage.workers[name]
                stage.workers[f"new{step}"] = draw_worker() | {"memory_gb": 4}
        (stage.run if stage.farm.catalog.active() else stage.wait)(rng.choice([0.1, 0.5, 3]))
        for worker in stage.farm.fleet.workers.values():
            held = [task_bytes(stage.farm.catalog.open[task.scan_id], len(task.rows)) for task in worker.leases]
            assert sum(held) <= worker.report.memory_bytes
    stage.computing, stage.returning = {}, {}
    stage.run(600)
    assert not stage.farm.catalog.active()


@pytest.mark.parametrize("seed", range(60))
def test_every_accepted_scan_ends_and_no_worker_gets_more_than_its_memory(seed):
    play(seed)


def test_a_leader_whose_scheduler_and_forecast_fail_raises_an_alarm_and_serves_scans_in_turn(monkeypatch):
    monkeypatch.setattr(leasing, "schedule", lambda *_: 1 / 0)
    monkeypatch.setattr(Stage, "tick", lambda stage, seconds: stage.farm.time_passed(seconds))
    stage = BusyStage(3, gups=50)
    scans = [stage.stream(f"g/{n}", settings(rows=50)) for n in range(2)]
    monkeypatch.setattr(Forecast, "then", lambda *_: 1 / 0)
    stage.wait(0.1)
    assert stage.farm.statuses.of(scans[0]).time_left_s is None
    stage.run(30)
    assert stage.tails_s["g/0"] < stage.tails_s["g/1"]
    assert "scheduling_failed" in {note.event for note in stage.farm.notes}
