"""What readers get of a store that is short of CPU, on made-up clocks."""

import asyncio
import contextlib
import socket
from types import SimpleNamespace

import pytest

from slicefarm.store.measuring.strain import Door, SpareTime, Strain
from slicefarm.store.measuring.tally import Tally


class Store:
    def __init__(self, late_s, occupied=0.8):
        self.now_s, self.strain, self.tally, self.readers = 0.0, Strain(), Tally(), []
        self.spare = SpareTime(
            self.strain, self.tally, lambda: self.now_s, lambda: self.now_s / 10, lambda: occupied * self.now_s
        )
        self.now_s += 1
        for _ in range(50):
            self.strain.note(late_s)

    async def read(self):
        await self.spare.begin()
        self.spare.spend(0.005)

    async def play(self, seconds, readers_a_step=0, frames_a_step=1, timely_a_step=0):
        """It has a tenth of a core. Returns what has become of each reader."""
        for _ in range(round(seconds * 10)):
            self.now_s += 0.1
            self.tally.frames += frames_a_step
            self.tally.timely_frames += timely_a_step
            self.readers += [asyncio.create_task(self.read()) for _ in range(readers_a_step)]
            await asyncio.sleep(0)
            self.spare.review()
            await asyncio.sleep(0)
        return "".join("." if not task.done() else "x" if task.exception() else "+" for task in self.readers)


def test_one_stall_is_no_strain_and_a_strain_ends():
    (strain := Strain()).note(60)
    assert not strain.late_s
    for late_s, expected in [(0.02, pytest.approx(0.02, rel=0.1)), (0.005, 0)]:
        for _ in range(30):
            strain.note(late_s)
        assert strain.late_s == expected


@pytest.mark.parametrize(("late_s", "frames_a_step"), [(0.002, 1), (0.03, 0)], ids=["CPU to spare", "no scan"])
async def test_readers_do_not_wait_unless_scans_need_the_cpu(late_s, frames_a_step):
    assert await Store(late_s).play(1, 20, frames_a_step) == "+" * 200


async def test_readers_do_not_wait_for_a_store_that_wakes_late_but_is_mostly_idle():
    assert await Store(late_s=0.03, occupied=0.3).play(1, 20) == "+" * 200


async def test_readers_are_served_on_a_crowded_machine_beside_a_scan_that_keeps_its_pace():
    store = Store(late_s=0.03)
    assert (await store.play(5, 1, timely_a_step=1)).count("+") >= 45
    assert store.spare.is_short  # So scrubbing still rests.


async def test_readers_get_only_half_beside_a_scan_that_keeps_its_pace_and_are_not_left_at_the_door():
    store = Store(late_s=0.03)
    await store.play(0.1, timely_a_step=1)
    store.spare.spend(0.1)  # What the store gets in a second.
    assert await store.play(0.1, 1, timely_a_step=1) == await store.play(0.7, timely_a_step=1) == "."
    assert not store.spare.is_used_up
    assert await store.play(0.4, timely_a_step=1) == "+"


@pytest.mark.parametrize("setback", ["a frame is late", "the gate holds back", "a crowd", "only workers are left"])
async def test_readers_get_the_least_once_scans_do_not_show_that_they_keep_up(setback):
    store = Store(late_s=0.03)
    await store.play(1, timely_a_step=1)
    store.tally.frames += setback == "a frame is late"
    store.tally.held_back.set_running(setback == "the gate holds back")
    if not (frames := int(setback != "only workers are left")):
        store.now_s, store.tally.bands = store.now_s + 4, 1
    assert (await store.play(2, 50 if setback == "a crowd" else 1, frames, frames)).count("+") <= 4


async def test_readers_that_yielded_are_served_once_the_scan_keeps_its_pace_again():
    store = Store(late_s=0.03)
    assert "." in await store.play(1, readers_a_step=2)
    assert await store.play(10, timely_a_step=1) == "+" * 20


async def test_a_reader_that_has_begun_is_never_left_in_silence_for_long():
    store = Store(late_s=0.03)
    await store.play(0.1)
    store.spare.spend(100)
    going_on = asyncio.create_task(store.spare.go_on())
    await store.play(2.5)
    await asyncio.wait_for(going_on, 20)
    assert store.spare.is_used_up


async def test_beside_a_scan_readers_get_three_percent_of_a_strained_store_and_a_late_refusal():
    store = Store(late_s=0.03)
    outcomes = await store.play(10, readers_a_step=5)
    assert 5 <= outcomes.count("+") <= 7 and "x" not in outcomes
    assert outcomes.startswith("....+")  # The newest.
    assert "." not in await store.play(20.2)


async def test_readers_that_waited_are_all_served_once_the_scan_is_over():
    store = Store(late_s=0.03)
    await store.play(1, readers_a_step=5)
    assert await store.play(10, frames_a_step=0) == "+" * 50


@pytest.mark.parametrize("is_used_up", [False, True])
async def test_nothing_is_spent_on_a_reader_who_gives_up_while_their_share_is_used_up(monkeypatch, is_used_up):
    monkeypatch.setattr("slicefarm.store.measuring.strain._AT_THE_DOOR_S", 0)
    taken, requests = asyncio.Queue(), [b"GET /links/left", b"GET /links/stayed", b"PUT /v1/scans/"]
    door = Door(SimpleNamespace(is_used_up=is_used_up, is_short=True), taken.put_nowait)
    with contextlib.ExitStack() as stack:
        stack.callback(asyncio.create_task(door.run()).cancel)
        for request in requests:
            ours, theirs = map(stack.enter_context, socket.socketpair())
            theirs.send(request)
            door.take(ours)
            if request.endswith(b"left"):
                theirs.close()
        expected = requests[:0:-1] if is_used_up else requests
        async with asyncio.timeout(20):
            assert [(await taken.get()).recv(100) for _ in expected] == expected
