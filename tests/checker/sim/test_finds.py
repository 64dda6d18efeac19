"""Faults that seeds have found, each by its shortest story. See journal/simulator-finds.md."""

import asyncio
import random

import pytest

from checker.history import History
from checker.lab.layout import Layout
from checker.sim.rig import Rig
from checker.workload.detector import Detector
from checker.workload.readers import wait_until
from checker.workload.scans import noisy_scan
from tests.simulated import simulated


async def complete_scan(client, name="g/scan"):
    detector = Detector(client, noisy_scan(name, 0, (12, 3, 17), seconds=0.1), random.Random(0))
    await detector.send_in_order()
    return detector.scan


@pytest.mark.parametrize("away_s", [0, 20])
@simulated()
async def test_bytes_that_nothing_describes_leave_a_store_that_missed_their_scan_s_archiving(away_s):
    async with (rig := Rig(Layout(workers=1))).running(History()) as client:
        scan = await complete_scan(client)
        store = next(name for name, disk in rig.disks.items() if any(disk.root.glob("blobs/*/pack")))
        rig.held_down.add(store)
        rig.kill(store)
        [pack] = rig.disks[store].root.glob("blobs/*/pack")
        pack.write_bytes(pack.read_bytes() + b"?" * 4096)
        await client.insist(client.archive, scan.name)
        await wait_until(client, scan.name, lambda status: status.archive == "done")
        await asyncio.sleep(away_s)
        rig.start(store)
        async with asyncio.timeout(60):
            while pack.exists():
                await asyncio.sleep(1)
