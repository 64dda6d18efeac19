import contextlib
import time

import numpy as np

from slicefarm.model.messages import Task, Usage
from slicefarm.worker.computing import Computer
from slicefarm.worker.conveyor import ComputeChunk, Job, KnownScan
from tests.coordinator.stage import settings


async def test_the_reported_speed_follows_what_small_steps_really_achieve(monkeypatch):
    monkeypatch.setattr("slicefarm.worker.computing._burn_until", lambda _: time.sleep(0.3))  # A crowded machine.
    job = Job(Task("a", 0, 8), KnownScan(settings(rows=8, columns=32, flats=0, flat_value=9)), [])
    with contextlib.ExitStack() as stack:
        computer = Computer(1, gups=0.01, usage=Usage(), stack=stack)
        await computer.calibrate()
        before = computer.speed.updates_per_s
        for _ in range(4):
            await computer.add(ComputeChunk(job, "projections", [np.ones((8, 32), np.uint16)]))
    assert computer.speed.updates_per_s < before / 2
