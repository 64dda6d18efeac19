import asyncio
import itertools
import math
import types

import numpy as np
import pytest

from slicefarm.blobs.bands import pack_frame
from slicefarm.model.config import WorkerSettings
from slicefarm.model.messages.work import Task
from slicefarm.model.messages.workers import ScanNews, StandIns, WorkerOrders
from slicefarm.model.records import Record
from slicefarm.net.loops import Bell
from slicefarm.worker import previewing
from slicefarm.worker.conveyor import Conveyor
from slicefarm.worker.previewing import Previewer
from slicefarm.worker.witness import Witness
from tests.bands import cut_band
from tests.coordinator.stage import settings

SCAN = settings(rows=64, columns=128, angles=200, center=63.5, tilt_deg=10)
FRAME = pack_frame("a", np.full((64, 128), 1000, np.uint16).tobytes(), (128, 2))
ROWS = range(24, 40)


class Surroundings:
    """A fetcher, a returner and a leader, which count the frames that sketches hold."""

    def __init__(self, memory_bytes, bytes_per_s=math.inf, earlier_frames=0, cores=64):
        self.held_bytes = self.most_bytes = 0
        self.previews, self.news, conveyor = [], Bell(), Conveyor(WorkerSettings())
        frames, wanted = [(position, Record("d", ())) for position in range(150)], [(row, 32) for row in ROWS]
        news = ScanNews(
            "a", SCAN, frames, 0, [], [], wanted, stand_ins=StandIns(1, "", {}), sketching_bytes_per_s=bytes_per_s
        )
        earlier = ScanNews("e", SCAN, [(n, Record("d", ())) for n in range(earlier_frames)], 0, [], [], [])
        conveyor.orders_received(WorkerOrders("term", [task := Task("e", 0, 1)], [earlier, news], []))
        self.conveyor, self.earlier = conveyor, conveyor.jobs[task]
        computer = types.SimpleNamespace(witness=Witness())
        self.previewer = Previewer(conveyor, self, computer, self, self, cores, memory_bytes, lambda *_: None)

    async def fetch_bands(self, scan, bands, positions):
        return await self.fetch(scan, bands.rows, positions)

    async def fetch(self, scan, rows, positions):
        self.held_bytes += len(positions) * len(rows) * SCAN.row_bytes
        self.most_bytes = max(self.most_bytes, self.held_bytes)
        return {position: cut_band(FRAME, rows) for position in positions}

    async def store_preview(self, scan_id, packed):
        return "store"

    async def call(self, path, preview, answer):
        self.held_bytes -= (preview.projections + 1) * len(SCAN.with_margins(range(30, 31))) * SCAN.row_bytes
        self.previews.append(preview)
        self.news.ring()

    async def run_until(self, count):
        running = asyncio.create_task(self.previewer.keep_previewing(self.news))
        async with asyncio.timeout(60):
            await self.news.until(lambda: len(self.previews) >= count or None)
        await asyncio.sleep(0.3)
        running.cancel()
        await asyncio.gather(running, return_exceptions=True)


@pytest.mark.parametrize("memory_bytes", [3e6, 10e6])
async def test_sketches_take_turns_and_fewer_frames_to_stay_within_their_memory(memory_bytes):
    await (around := Surroundings(memory_bytes)).run_until(len(ROWS))
    assert sorted(preview.row for preview in around.previews) == list(ROWS)
    assert 0 < around.most_bytes < memory_bytes / 2


async def test_a_sketch_that_cannot_fit_is_not_begun():
    await (around := Surroundings(1e5)).run_until(0)
    assert (around.previews, around.most_bytes) == ([], 0)


async def test_a_sketch_waits_until_the_one_before_has_paid_for_the_link():
    await (around := Surroundings(1e9, bytes_per_s=100)).run_until(1)
    assert len(around.previews) == 1


@pytest.mark.parametrize(("frames", "computing", "made"), [(SCAN.frames, 1, 2), (SCAN.frames, 0, 3), (100, 1, 3)])
async def test_previews_take_the_cores_from_an_earlier_scans_tail_for_only_a_moment(
    monkeypatch, frames, computing, made
):
    monkeypatch.setattr(previewing, "thread_time", itertools.count(step=0.3).__next__)
    around = Surroundings(1e9, earlier_frames=frames, cores=1)
    later = around.conveyor.scans["a"]
    around.earlier.computing, later.to_preview = computing, dict.fromkeys(ROWS[:3], 32)
    await around.run_until(made)
    assert len(around.previews) == made
    around.conveyor.task_failed(around.earlier.task)
    later.to_preview[ROWS[-1]] = 32
    await around.run_until(made + 1)
    assert around.previews[-1].row == ROWS[-1]
