"""The order of urgency, on a made-up clock and a made-up bottleneck."""

import asyncio
import contextlib
import math
import time
from collections import deque
from types import SimpleNamespace

import pytest

from slicefarm.blobs.protocol import Priority
from slicefarm.model.errors import Problem
from slicefarm.model.records import Header
from slicefarm.model.scan import ScanSettings
from slicefarm.store.measuring.strain import Strain
from slicefarm.store.measuring.tally import Tally
from slicefarm.store.receiving.frames import Layout
from slicefarm.store.receiving.gate import REQUEST_BYTES, Gate, Turn
from slicefarm.store.receiving.ingest import Ingest
from slicefarm.store.receiving.urgency import Timetable, Urgency
from slicefarm.store.receiving.window import Window

STEP_S = 0.005
LIVE, BULK = Priority.LIVE, Priority.BULK


class Bottleneck:
    """It serves what the gate lets in first come, first served, and answers `latency_s` later."""

    def __init__(self, bytes_per_s, latency_s=0.01):
        self.now_s, self.free_at_s, self.bytes_per_s, self.latency_s = 100.0, 0.0, bytes_per_s, latency_s
        self.urgency, self.refused, self.under_way = Urgency(), 0, deque()
        self.strain = Strain()
        self.gate = Gate(self.urgency, Tally(), self.strain, lambda: self.now_s)
        self.urgency.hear(["early", "late"])

    async def send(self, scan_id, size_bytes, is_ahead, waits_s):
        sent_s, turn = self.now_s, Turn(BULK if is_ahead else LIVE, scan_id, size_bytes, "g", True, timeout_s=1)
        try:
            await self.gate.enter(turn)
        except Problem:
            self.refused += 1
            return
        self.free_at_s = max(self.free_at_s, self.now_s) + (size_bytes + REQUEST_BYTES) / self.bytes_per_s
        self.under_way.append((self.free_at_s + self.latency_s, turn, sent_s, waits_s))

    def answer(self, step):
        while self.under_way and self.under_way[0][0] <= self.now_s:
            _, turn, sent_s, waits_s = self.under_way.popleft()
            self.gate.leave(turn)
            waits_s.append(self.now_s - sent_s)
        if step % 20 == 0:
            self.gate.review()

    async def play(self, seconds, size_bytes, loads, ahead=""):
        """`loads` are shares of the bottleneck's rate. Returns the share that each scan got, and its longest wait."""
        frame_s = (size_bytes + REQUEST_BYTES) / self.bytes_per_s
        waits_s, owed, tasks = {scan: [] for scan in loads}, dict.fromkeys(loads, 0.0), []
        for step in range(round(seconds / STEP_S)):
            self.now_s += STEP_S
            for scan, load in loads.items():
                count, owed[scan] = divmod(owed[scan] + load * STEP_S / frame_s, 1)
                sends = (self.send(scan, size_bytes, scan == ahead, waits_s[scan]) for _ in range(int(count)))
                tasks += map(asyncio.create_task, sends)
            self.answer(step)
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
    assert got["late"][0] > 0.45 and got["late"][1] < 1.5 and store.refused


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


async def test_later_scans_live_frames_leave_a_quarter_for_an_earlier_scans_slices_and_none_for_a_later_ones():
    got = await Bottleneck(40e6).play(8, 100_000, {"late": 3, "early": 1}, ahead="early")
    assert 0.2 < got["early"][0] < 0.3 and got["late"][0] > 0.68
    got = await Bottleneck(40e6).play(8, 100_000, {"late": 1, "early": 3}, ahead="late")
    assert got["early"][0] > 0.95


async def first_scans_share(scans):
    disk, connections = Bottleneck(100e6), 8
    saved = {f"scan-{number}": [] for number in range(scans)}
    disk.urgency.hear(list(saved))
    sent, tasks = dict.fromkeys(saved, 0), []
    for step in range(1000):
        disk.now_s += STEP_S
        for scan, waits_s in saved.items():
            while sent[scan] - len(waits_s) < connections:
                sent[scan] += 1
                tasks.append(asyncio.create_task(disk.send(scan, 33_000, False, waits_s)))
        disk.answer(step)
        await asyncio.sleep(0)
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    counts = [len(waits_s) for waits_s in saved.values()]
    assert disk.free_at_s > disk.now_s, "The disk must be the limit."
    return counts[0] / sum(counts)


async def test_the_first_of_eight_scans_of_small_frames_gets_more_than_an_eighth_of_a_slow_disk():
    assert await first_scans_share(8) > 1.2 / 8


class Queue:
    """A gate whose window takes two turns, and those that try to enter."""

    def __init__(self):
        self.store, self.tasks = Bottleneck(1), {}
        self.gate = self.store.gate

    async def add(self, priority=LIVE, scan_id="early", group="g", size_bytes=1 << 30, **options):
        turn = Turn(priority, scan_id, size_bytes, group, timeout_s=1 if group else math.inf, **options)
        self.tasks[turn] = asyncio.create_task(self.gate.enter(turn))
        await asyncio.sleep(0)
        return turn

    async def after(self, seconds):
        """What has become of each so far."""
        self.store.now_s += seconds
        self.gate.review()
        await asyncio.sleep(0)
        return "".join("." if not task.done() else "x" if task.exception() else "+" for task in self.tasks.values())


async def test_turns_go_by_priority_and_then_by_scan_and_no_frame_waits_for_a_slice():
    queue, order = Queue(), []
    serving = [await queue.add(Priority.AWAITED, group=None) for _ in range(2)]
    wanted = [(Priority.AWAITED, "early"), (Priority.AWAITED, "late"), (BULK, "early"), (Priority.EARLY, "early")]
    waiting = [await queue.add(*key, group=None) for key in reversed(wanted)]
    frame = await queue.add(LIVE, "late")
    assert await queue.after(0) == "++....+"
    queue.gate.leave(frame)
    while waiting:
        queue.gate.leave(serving.pop(0))
        await asyncio.sleep(0)
        (turn,) = (turn for turn in waiting if queue.tasks[turn].done())
        waiting.remove(turn), serving.append(turn), order.append((turn.priority, turn.scan_id))
    assert order == wanted


async def test_a_frame_is_refused_after_a_second_and_a_slice_only_once_the_store_is_stuck():
    queue = Queue()
    serving = [await queue.add(BULK, group=None, has_arrived=True) for _ in range(2)]
    await queue.add(BULK), await queue.add(BULK, group=None, has_arrived=True)
    assert [await queue.after(seconds) for seconds in (0.9, 0.2, 1.8)] == ["++..", "++x.", "++x."]
    await queue.gate.arrived(serving[0])
    assert [await queue.after(seconds) for seconds in (2.9, 0.2)] == ["++x.", "++xx"]


async def test_slow_bodies_hold_the_window_only_once_and_queue_again_when_they_have_come():
    queue = Queue()
    slow = [await queue.add() for _ in range(5)]
    others = [await queue.add(LIVE, "late", has_arrived=True) for _ in range(2)]
    assert [await queue.after(seconds) for seconds in (0.4, 0.2)] == ["++.....", "+++++++"]
    queue.tasks[slow[0]] = asyncio.create_task(queue.gate.arrived(slow[0]))
    assert (await queue.after(0))[0] == (await queue.after(2))[0] == "."
    queue.gate.leave(others[0])
    assert (await queue.after(0))[0] == "+"


@pytest.mark.parametrize("priority", [LIVE, BULK])
@pytest.mark.parametrize("gives_up", [False, True])
@pytest.mark.parametrize("body_s", [0.03, 0.15, 0.3, 0.45, 0.7])
async def test_one_groups_bodies_never_keep_another_out_of_an_idle_store(body_s, gives_up, priority):
    store, waits_s = Bottleneck(1), []

    async def sleep(seconds):
        until_s = store.now_s + seconds
        while store.now_s < until_s:
            await asyncio.sleep(0)

    async def send(scan_id, body_s, gives_up=False):
        turn = Turn(priority, scan_id, 1 << 20, scan_id, timeout_s=1)
        with contextlib.suppress(Problem), contextlib.ExitStack() as leaving:
            leaving.callback(store.gate.leave, turn)
            await store.gate.enter(turn)
            await sleep(body_s)
            if not gives_up:
                await store.gate.arrived(turn)
                await sleep(STEP_S)

    async def keep_sending(delay_s):
        await sleep(delay_s)
        while True:
            await send("early", body_s, gives_up)

    async def send_later():
        sent_s = store.now_s
        await send("late", 0)
        waits_s.append(store.now_s - sent_s)

    count = math.ceil(100 * body_s) + 4 * gives_up  # Under a half of what the store can take.
    tasks = [asyncio.create_task(keep_sending(body_s * k / count)) for k in range(count)]
    for step in range(1200):
        store.now_s += STEP_S
        if step % 20 == 0:
            store.gate.review()
            tasks.append(asyncio.create_task(send_later()))
        for _ in range(3):
            await asyncio.sleep(0)
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    assert len(waits_s) > 55 and max(waits_s) < 0.6


@pytest.mark.parametrize(("group", "later_s", "expected"), [("g", 1.2, ".+"), ("other", 1.2, "+."), ("g", 11, "+.")])
async def test_no_frame_is_begun_that_its_sender_is_about_to_give_up(group, later_s, expected):
    queue = Queue()
    serving = [await queue.add(has_arrived=True) for _ in range(2)]
    leaving = await queue.add(group=group, has_arrived=True)
    queue.store.now_s += 2
    queue.tasks.pop(leaving).cancel()
    queue.gate.leave(leaving)
    (await queue.add(has_arrived=True)).timeout_s = 20
    queue.store.now_s += later_s
    await queue.add(has_arrived=True)
    queue.gate.leave(serving[0])
    assert (await queue.after(0))[2:] == expected


@pytest.mark.parametrize(("patience_s", "waited_s"), [(2, 1.2), (2, 1.9), (15, 8), (15, 14)])
async def test_a_small_frame_is_neither_refused_nor_long_put_off_because_another_sender_hung_up(patience_s, waited_s):
    queue = Queue()
    serving = [await queue.add(has_arrived=True) for _ in range(2)]
    leaving = await queue.add(has_arrived=True)
    queue.store.now_s += patience_s - min(waited_s, patience_s - 1)
    (await queue.add(has_arrived=True)).timeout_s = 20
    queue.store.now_s = leaving.since_s + patience_s
    queue.tasks.pop(leaving).cancel()
    queue.gate.leave(leaving)
    queue.store.now_s += waited_s - min(waited_s, patience_s - 1)
    queue.gate.leave(serving[0])
    assert (await queue.after(0))[2] != "x"
    assert (await queue.after(2))[2] == "+"


@pytest.mark.parametrize(("late_s", "comes_back", "expected"), [(0, 0, "++"), (1, 0, "..++"), (1, 1, "....")])
async def test_a_strained_store_keeps_a_frames_room_from_later_scans_for_a_second(late_s, comes_back, expected):
    queue, size_bytes = Queue(), (1 << 20) - REQUEST_BYTES
    for _ in range(50):
        queue.store.strain.note(late_s)
    early = [await queue.add(size_bytes=size_bytes, has_arrived=True) for _ in range(4)]
    for _ in range(2):
        (await queue.add(scan_id="late", size_bytes=size_bytes, has_arrived=True)).timeout_s = 20
    for turn in early[:2]:
        queue.gate.leave(turn)
    got = (await queue.after(0.9))[4:6]
    for _ in range(2 * comes_back):
        await queue.add(size_bytes=size_bytes, has_arrived=True)
    got += (await queue.after(0.2))[4:6] * late_s
    assert got == expected and set((await queue.after(0))[6:]) <= {"+"}


async def test_an_earlier_detector_that_paused_once_takes_no_room_from_a_later_scan():
    async def hang_up(*_):
        raise ConnectionResetError

    queue, frame = Queue(), {"size_bytes": (1 << 19) - REQUEST_BYTES, "has_arrived": True}
    settings = ScanSettings(rows=1, columns=2, angles_deg=tuple(range(101)), darks=0, flats=1, fps=20)
    scan = Header("early", "active", 1, "engine"), settings, (pace := Timetable(settings)), Layout(settings, 1, {})
    pace.priority("projections", 0, time.monotonic() - 5.6)  # So frame 100 is 0.6 s late.
    path = {"group": "g", "kind": "projections", "index": "100"}
    request = SimpleNamespace(match_info=path, headers={}, check_size=max, has_arrived=True, read_body=hang_up)
    lanes = SimpleNamespace(of=lambda _: queue)
    with pytest.raises(ConnectionResetError):
        await Ingest(None, None, lanes, None, Tally(), None, None)._save(request, "g/early", scan)
    serving = [await queue.add(scan_id="late", **frame) for _ in range(10)]
    assert await queue.after(0) == "++++++++.."
    for turn in serving[:2]:
        queue.gate.leave(turn)
    assert (await queue.after(0))[8:] == "++"


def test_a_strained_store_does_not_take_its_own_slowness_for_a_long_path():
    def limit_bytes(is_strained):
        window = Window()
        for now_s in range(20):
            window.begin(now_s)
            window.end(2 << 20, now_s, now_s + 1, is_strained)
        return window.limit_bytes

    assert limit_bytes(is_strained=True) < 1 << 20 < limit_bytes(is_strained=False)


async def test_a_sender_that_leaves_as_its_turn_comes_gives_it_to_the_next():
    queue = Queue()
    first, _, leaving, staying = [await queue.add() for _ in range(4)]
    queue.gate.leave(first)
    queue.gate.leave(leaving)
    await asyncio.sleep(0)
    assert queue.tasks[staying].done()


async def reads_served(late_s, is_saving, readers, priority=Priority.NEW_READ, frame_s=0.09, has_spare=False):
    """By each reader in 10 s, if a read takes 20 ms. A store that is saving gets ten frames a second."""
    now_s, strain, served = 0.0, Strain(lambda: has_spare), [0] * readers
    gate = Gate(Urgency(), Tally(), strain, lambda: now_s)
    for _ in range(50):
        strain.note(late_s)

    async def keep_reading(number):
        while True:
            async with gate.step(priority if number == 0 else Priority.NEW_READ):
                until_s = now_s + 0.019
                while now_s < until_s:
                    await asyncio.sleep(0)
            served[number] += 1

    tasks = [asyncio.create_task(keep_reading(number)) for number in range(readers)]
    for step in range(2000):
        now_s = 100 + step * STEP_S
        if is_saving and step % 20 == 0:
            await gate.enter(frame := Turn(LIVE, "scan", 1000, has_arrived=True))
        if is_saving and step % 20 == round(frame_s / STEP_S):
            gate.leave(frame)
        gate.review()
        for _ in range(3):
            await asyncio.sleep(0)
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    return served


async def test_readers_do_not_wait_on_a_crowded_machine_that_has_nothing_to_save():
    assert sum(await reads_served(late_s=0.03, is_saving=False, readers=4)) > 1900


async def test_readers_take_little_from_a_strained_store_that_is_saving_and_none_of_them_starves():
    served = await reads_served(late_s=0.03, is_saving=True, readers=20)
    assert min(served) >= 2 and 0.02 * sum(served) < 1.25


@pytest.mark.parametrize("frame_s", [0, 0.03])
async def test_readers_are_served_on_a_crowded_machine_beside_a_detector_that_is_slow_by_itself(frame_s):
    served = await reads_served(late_s=0.03, is_saving=True, readers=6, frame_s=frame_s)
    assert min(served) > 0 and sum(served) >= 90


async def test_readers_go_one_at_a_time_on_a_strained_store_with_a_spare_core():
    assert 450 < sum(await reads_served(late_s=0.03, is_saving=True, readers=4, has_spare=True)) <= 500


async def test_readers_do_not_wait_for_a_strain_to_be_forgotten_once_the_scan_is_saved():
    now_s, strain = 100.0, Strain()
    gate = Gate(Urgency(), Tally(), strain, lambda: now_s)
    for _ in range(50):
        strain.note(0.03)
    await gate.enter(frame := Turn(LIVE, "scan", 1000, has_arrived=True))
    gate.leave(frame)
    now_s += 0.6
    async with asyncio.timeout(5), gate.step(Priority.NEW_READ), gate.step(Priority.NEW_READ):
        assert gate.is_short_of_cpu()


async def test_readers_do_not_wait_for_frames_on_a_store_with_time_to_spare():
    assert sum(await reads_served(late_s=0, is_saving=True, readers=4)) > 1900


async def test_an_answer_that_has_begun_is_not_held_up_by_new_readers():
    assert (await reads_served(late_s=0.03, is_saving=True, readers=20, priority=Priority.READING))[0] >= 25


@pytest.mark.parametrize("as_its_turn_comes", [False, True])
async def test_readers_who_leave_take_no_turns_with_them(as_its_turn_comes):
    gate, entered = Queue().gate, []

    async def read():
        async with gate.step(Priority.NEW_READ):
            entered.append(asyncio.current_task())
            await asyncio.Event().wait()

    tasks = [asyncio.create_task(read()) for _ in range(16)]
    await asyncio.sleep(0)
    for task in tasks[:4]:
        task.cancel()
    if as_its_turn_comes:
        await asyncio.sleep(0)
    for task in tasks[4:8]:
        task.cancel()
    await asyncio.wait(tasks[:8])
    assert entered[4:] == tasks[8:12]
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)


def test_the_leaders_order_wins_and_headers_decide_without_one():
    urgency = Urgency()
    for scan_id, order in [("c", 9), ("a", 4), ("b", 7)]:
        urgency.meet(scan_id, order)
    assert sorted("xcba", key=urgency.rank) == list("abcx")
    urgency.hear(["b", "a"])
    assert sorted("xcba", key=urgency.rank) == list("bacx")


def test_a_frame_is_ahead_only_if_it_comes_over_a_second_before_its_time():
    pace = Timetable(ScanSettings(rows=1, columns=2, angles_deg=(0.0,), darks=0, flats=1, fps=100))
    assert pace.priority("flats", 0, now_s=10) is LIVE  # It says nothing about when projections are due.
    assert pace.priority("projections", 500, now_s=50) is LIVE  # This store may have started in the middle.
    assert [pace.priority("projections", index, now_s=52) for index in (790, 810)] == [LIVE, BULK]
