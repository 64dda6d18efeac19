"""Times how soon health names a slow disk or link, with and without scans. It needs what the fault runs need.

unshare --net --mount --pid --fork --mount-proc --kill-child python -m tests.system.measure_slowness
"""

import asyncio
import contextlib
import tempfile
import time
from pathlib import Path

from checker.history import History
from checker.lab.cluster import Cluster
from checker.lab.layout import Layout
from checker.lab.system import call
from checker.workload.mix import Workload

PATIENCE_S = 60


@contextlib.contextmanager
def slow_disks(processes, writes_per_s):
    with contextlib.ExitStack() as stack:
        for process in processes:
            stack.enter_context(process.disk.slow([member.pid for member in process.family()], writes_per_s))
        yield


@contextlib.contextmanager
def slow_link(cluster, machine, rate):
    ends = {machine: [], "eth0": cluster.network.enter(machine)}
    for device, there in ends.items():
        call(*there, *f"tc qdisc add dev {device} root tbf rate {rate} burst 64k latency 50ms".split())
    yield
    for device, there in ends.items():
        call(*there, *f"tc qdisc del dev {device} root".split())


async def time_all(cluster, load):
    async def seconds_until(code, is_raised):
        began = time.monotonic()
        while time.monotonic() - began < PATIENCE_S:
            alarms = {alarm.code: alarm.detail for alarm in (await operator.cluster()).health.alarms}
            if (code in alarms) == is_raised:
                return f"{time.monotonic() - began:.0f} s. {alarms.get(code)}"
            await asyncio.sleep(0.5)
        return f"not named. It has {list(alarms)}"

    faults = [
        ("all ledger disks at 40 writes a second", "slow_ledger_disk", slow_disks(cluster.role("ledger"), 40)),
        ("one ledger disk at 40", "slow_ledger_disk", slow_disks(cluster.role("ledger")[1:2], 40)),
        ("a store's disk at 10", "slow_store", slow_disks(cluster.role("store")[:1], 10)),
        ("a store's link at 20 Mbit/s", "slow_link", slow_link(cluster, "store-1", "20mbit")),
    ]
    async with cluster.operator() as operator:
        for name, code, fault in faults:
            with fault:
                print(f"{load}, {name}: {await seconds_until(code, True)}", flush=True)
            await seconds_until(code, False)
            await asyncio.sleep(10)  # Until little of it is remembered.


async def main(folder):
    async with (cluster := Cluster(Layout(), folder, folder, private=True)).running(History()) as client:
        await time_all(cluster, "Idle")
        await Workload(client, 0).run(lambda: time_all(cluster, "With scans"))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        asyncio.run(main(Path(scratch)))
