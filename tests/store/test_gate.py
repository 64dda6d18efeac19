"""The order of urgency, on a made-up clock and a made-up bottleneck."""

import asyncio
from collections import deque

import pytest

from slicefarm.model.errors import Problem
from slicefarm.model.scan import ScanSettings
from slicefarm.store.gate import REQUEST_BYTES, Gate
from slicefarm.store.tally import Tally
from slicefarm.store.urgency import Pace, Urgency

STEP_S = 0.005


class Bottleneck:
    """It serves what the gate lets in first come, first served, and answers `latency_s` later."""

    def __init__(self, bytes_per_s, latency_s=0.01):
        self.now_s, self.free_at_s, self.bytes_per_s, self.latency_s = 100.0, 0.0, bytes_per_s, latency_s
        self.urgency, self.tally, self.under_way = Urgency(), Tally(), deque()
        self.gate = Gate(self.urgency, self.tally, lambda: self.now_s)
        self.urgency.hear(["early", "late"])

    async def send(self, scan_id, size_bytes, due_s, waits_s):
        sent_s = self.now_s
        try:
            turn = await self.gate.enter(scan_id, size_bytes, due_s, patience_s=1)
        except Problem:
            return
        self.free_at_s = max(self.free_at_s, self.now_s) + (size_bytes + REQUEST_BYTES) / self.bytes_per_s
        self.under_way.append((self.free_at_s + self.latency_s, turn, sent_s, waits_s))

    async def play(self, seconds, size_bytes, loads, ahead=""):
        """`loads` are shares of the bottleneck's rate. Returns the share that each scan got, and its longest wait."""
        frame_s = (size_bytes + REQUEST_BYTES) / self.bytes_per_s
        waits_s, owed, tasks = {scan: [] for scan in loads}, dict.fromkeys(loads, 0.0), []
        for step in range(round(seconds / STEP_S)):
            self.now_s += STEP_S
            for scan, load in loads.items():
                count, owed[scan] = divmod(owed[scan] + load * STEP_S / frame_s, 1)
                sends = (self.send(scan, size_bytes, 1e9 * (scan == ahead), waits_s[scan]) for _ in range(int(count)))
                tasks += map(asyncio.create_task, sends)
            while self.under_way and self.under_way[0][0] <= self.now_s:
                _, turn, sent_s, waits = self.under_way.popleft()
                self.gate.leave(turn)
                waits.append(self.now_s - sent_s)
            if step % 20 == 0:
                self.gate.review()
            await asyncio.sleep(0)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        return {scan: (len(waits) * frame_s / seconds, max(waits, default=0)) for scan, waits in waits_s.items()}


@pytest.mark.parametrize(("bytes_per_s", "size_bytes"), [(40e6, 10_000), (20e6, 500_000), (400e6, 8 << 20)])
async def test_an_earlier_scan_hardly_waits_in_a_flood_and_the_later_one_gets_all_the_rest(bytes_per_s, size_bytes):
    store = Bottleneck(bytes_per_s)
    got = await store.play(8, size_bytes, {"late": 3, "early": 0.5})
    assert got["early"][0] > 0.47 and got["early"][1] < 0.4
    assert got["late"][0] > 0.45 and got["late"][1] < 1.5 and store.tally.deferred


@pytest.mark.parametrize("latency_s", [0.01, 0.2, 0.6])
async def test_a_slow_path_is_not_mistaken_for_a_full_one(latency_s):
    store = Bottleneck(400e6, latency_s)
    await store.play(0.1, 8 << 20, {"early": 0.5})
    got = await store.play(40, 8 << 20, {"early": 0.4, "late": 0.4})
    assert got["early"][0] > 0.35 and got["late"][0] > 0.3


async def test_a_stall_at_the_start_of_a_flood_leaves_no_long_queue_behind():
    store = Bottleneck(40e6)
    store.free_at_s = store.now_s + 2
    await store.play(3, 100_000, {"late": 2})
    assert (await store.play(3, 100_000, {"late": 3, "early": 0.5}))["early"][1] < 0.4


async def test_frames_ahead_of_their_declared_rate_go_last_even_if_their_scan_is_first():
    got = await Bottleneck(40e6).play(5, 100_000, {"early": 3, "late": 0.5}, ahead="early")
    assert got["late"][0] > 0.46 and got["late"][1] < 0.4 and got["early"][0] > 0.45


@pytest.mark.parametrize(("frames", "late_by_s", "yields"), [(20, 5, True), (20, 0, False), (3, 5, False)])
async def test_later_scans_yield_to_one_that_is_behind_with_many_frames_under_way(frames, late_by_s, yields):
    """With few under way, it is the detector that is slow."""
    store = Bottleneck(1)
    for _ in range(frames):
        await store.gate.enter("early", (2 << 20) // frames, due_s=store.now_s - 1 - late_by_s)
    later = asyncio.create_task(store.gate.enter("late", 1))
    await asyncio.sleep(0)
    assert later.done() != yields
    store.now_s += 2
    store.gate.review()
    await asyncio.sleep(0)
    assert later.done()


async def test_a_sender_that_leaves_as_its_turn_comes_gives_it_to_the_next():
    gate = Bottleneck(1).gate
    first, _ = [await gate.enter("early", 1 << 30) for _ in range(2)]
    leaving, staying = (asyncio.create_task(gate.enter("early", 1 << 30)) for _ in range(2))
    await asyncio.sleep(0)
    gate.leave(first)
    leaving.cancel()
    await asyncio.wait([leaving])
    await asyncio.sleep(0)
    assert staying.done()


def test_the_leaders_order_wins_and_headers_decide_without_one():
    urgency = Urgency()
    for scan_id, order in [("c", 9), ("a", 4), ("b", 7)]:
        urgency.meet(scan_id, order)
    assert sorted("xcba", key=urgency.rank) == list("abcx")
    urgency.hear(["b", "a"])
    assert sorted("xcba", key=urgency.rank) == list("bacx")


def test_a_frame_is_ahead_only_if_it_comes_over_a_second_before_its_time():
    pace = Pace(ScanSettings(rows=1, columns=2, angles_deg=(0.0,), darks=0, flats=1, fps=100))
    assert pace.due_s(500, now_s=50) < 50  # This store may have started in the middle of the scan.
    assert pace.due_s(790, now_s=52) < 52 < pace.due_s(810, now_s=52)
