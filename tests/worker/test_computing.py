import asyncio
import contextlib
import itertools
import threading
import time
import types
from types import SimpleNamespace

import numpy as np
import pytest

from slicefarm.blobs.bands import pack_frame
from slicefarm.model.messages.work import Task
from slicefarm.model.messages.workers import Usage
from slicefarm.worker.computing import Computer
from slicefarm.worker.conveyor import ComputeChunk
from slicefarm.worker.job import Job
from slicefarm.worker.known_scan import KnownScan
from slicefarm.worker.pieces import LocalSums
from tests.bands import cut_band
from tests.coordinator.stage import settings
from tests.worker.workshop import Acquisition, Workshop, declared, pixels_of

BAND = cut_band(pack_frame("a", np.ones((8, 32), np.uint16).tobytes(), (32, 2)), range(8))


async def test_the_reported_speed_follows_what_small_steps_really_achieve(monkeypatch):
    monkeypatch.setattr("slicefarm.worker.computing._burn_until", lambda _: time.sleep(0.3))  # A crowded machine.
    job = Job(Task("a", 0, 8), KnownScan("a", settings(rows=8, columns=32, flats=0, flat_value=9)), 64)
    with contextlib.ExitStack() as stack:
        computer = Computer(1, gups=0.01, usage=Usage(), stack=stack)
        await computer.calibrate()
        before = computer.speed.updates_per_s
        for _ in range(4):
            await computer.add(ComputeChunk(job, "projections", [BAND]))
    assert computer.speed.updates_per_s < before / 2


async def test_a_probe_that_the_clock_does_not_see_is_no_error(monkeypatch):
    monkeypatch.setattr("slicefarm.worker.computing.time", SimpleNamespace(**vars(time) | {"monotonic": lambda: 1.0}))
    with contextlib.ExitStack() as stack:
        computer = Computer(1, gups=None, usage=Usage(), stack=stack)
        assert 0 < computer._probe_samples_per_s() < float("inf")


async def test_adding_does_not_wait_for_the_reserve(monkeypatch):
    added, waits = threading.Event(), []
    monkeypatch.setattr("slicefarm.engine.sums_memory.SumsMemory.reserve", lambda *_: waits.append(added.wait(30)))
    job = Job(Task("a", 0, 8), KnownScan("a", settings(rows=8, columns=32, flats=0, flat_value=9)), 64)
    with contextlib.ExitStack() as stack:
        computer = Computer(1, gups=None, usage=Usage(), stack=stack)
        reserving = asyncio.create_task(computer.reserve(1))
        await computer.calibrate()
        await computer.add(ComputeChunk(job, "projections", [BAND]))
        added.set()
        await reserving
    assert waits == [True]


async def speeds_after_steps(monkeypatch, steps_s, frames=1):
    """The calibrated speed, and the speed after steps that took this long on the worker's clock."""
    job = Job(Task("a", 0, 8), KnownScan("a", settings(rows=8, columns=32, angles=9999, flats=0, flat_value=9)), 64)
    with contextlib.ExitStack() as stack:
        computer, clock = Computer(1, gups=None, usage=Usage(), stack=stack), types.SimpleNamespace()
        await computer.calibrate()
        before = computer.speed.samples_per_s
        monkeypatch.setattr("slicefarm.worker.computing.time", clock)
        for step_s in steps_s:
            clock.monotonic = itertools.chain([0], itertools.repeat(step_s)).__next__
            await computer.add(ComputeChunk(job, "projections", [BAND] * frames))
    return before, computer.speed.samples_per_s


async def test_one_pause_does_not_make_a_worker_report_almost_no_speed(monkeypatch):
    before, after = await speeds_after_steps(monkeypatch, [5.0])
    assert before / 3 < after < before


async def test_large_steps_raise_the_speed_however_quick_they_are(monkeypatch):
    before, after = await speeds_after_steps(monkeypatch, [1e-5] * 8, frames=1000)
    assert after > before


async def test_a_step_that_is_too_short_for_the_clock_leaves_the_speed_alone(monkeypatch):
    before, after = await speeds_after_steps(monkeypatch, [0], frames=1000)
    assert after == before


@pytest.mark.parametrize(("awaited", "corrected"), [({5}, [5]), ({5, 6}, list(range(8))), (set(), list(range(8)))])
async def test_a_lone_awaited_row_closes_ahead_of_its_bundle(monkeypatch, awaited, corrected):
    made = Acquisition(declared(8, remove_rings=True))
    with Workshop(made) as shop:
        monkeypatch.setattr(shop, "_close", lambda: False)
        await shop.take(range(made.settings.frames))
        (job,), computer = shop.conveyor.jobs.values(), shop.computer
        job.scan.awaited, before = awaited, len(computer.sectors(job, 0))
        assert pixels_of(computer.final_slice(job, 5)) == made.reconstructed()[5]
        assert [row for row in range(8) if len(computer.sectors(job, row)) > before] == corrected


@pytest.mark.parametrize("fails", [False, True])
async def test_an_awaited_row_does_not_wait_for_the_closing_flats_of_other_bundles(monkeypatch, fails):
    made, real_add, may_go_on = Acquisition(declared(20, closing_flats=2)), LocalSums.add, threading.Event()

    def add(sums, kind, frames, measured_deg):
        if kind == "flats" and sums.shown and frames.shape[1] == 16:
            assert may_go_on.wait(60)
            if fails:
                raise MemoryError
        real_add(sums, kind, frames, measured_deg)

    def closed(row):
        with shop.computer.closing(job, row):
            return pixels_of(shop.computer.final_slice(job, row))

    monkeypatch.setattr(LocalSums, "add", add)
    with Workshop(made, task_rows=20) as shop:
        monkeypatch.setattr(shop, "_close", lambda: False)
        await shop.take([])
        (job,), expected = shop.conveyor.jobs.values(), made.reconstructed()
        job.scan.awaited_earlier = {17}
        await shop.take(range(made.settings.frames))
        assert job.summed and closed(17) == expected[17]
        may_go_on.set()
        with pytest.raises(MemoryError) if fails else contextlib.nullcontext():
            assert closed(3) == expected[3]
