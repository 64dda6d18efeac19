"""Moments inside a store."""

import asyncio

from tests.known_issues.expecting import open_bug, the_bug
from tests.store.test_gate import STEP_S, Bottleneck, reads_served


@open_bug
async def test_the_first_of_eight_scans_of_small_frames_gets_more_than_an_eighth_of_a_slow_disk():
    disk, connections = Bottleneck(100e6), 8
    saved = {f"scan-{number}": [] for number in range(8)}
    disk.urgency.hear(list(saved))
    sent, tasks = dict.fromkeys(saved, 0), []
    for step in range(1000):
        disk.now_s += STEP_S
        for scan, waits_s in saved.items():
            while sent[scan] - len(waits_s) < connections:
                sent[scan] += 1
                tasks.append(asyncio.create_task(disk.send(scan, 33_000, False, waits_s)))
        while disk.under_way and disk.under_way[0][0] <= disk.now_s:
            _, turn, sent_s, waits_s = disk.under_way.popleft()
            disk.gate.leave(turn)
            waits_s.append(disk.now_s - sent_s)
        if step % 20 == 0:
            disk.gate.review()
        await asyncio.sleep(0)
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    counts = [len(waits_s) for waits_s in saved.values()]
    assert disk.free_at_s > disk.now_s, "The disk must be the limit."
    with the_bug():
        assert counts[0] > 1.2 * sum(counts) / 8


@open_bug
async def test_readers_are_served_on_a_crowded_machine_beside_a_detector_that_is_slow_by_itself():
    served = await reads_served(late_s=0.03, is_saving=True, readers=6)
    assert min(served) > 0
    with the_bug():
        assert sum(served) >= 90
