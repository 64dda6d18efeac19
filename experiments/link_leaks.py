"""What small scans cost a large one on a link that carries four slices a second, in the simulator.

python -m experiments.link_leaks SEEDS [measured]

See journal/one-queue.md.
"""

import asyncio
import contextlib
import sys

from checker.lab.layout import Layout
from checker.sim.cluster import Cluster
from checker.sim.kernel import kernel
from checker.sim.launch import simulate
from checker.sim.network import Fault, network
from checker.sim.smoke import Scan
from slicefarm.model.config import Capacities
from slicefarm.model.errors import Problem

LINK_MB_S, COLUMNS, ANGLES = 3, 768, 16


async def tail_s(later_scans: int, upset: str, is_measured: bool = False) -> float:
    chance = kernel.chance("link leaks")
    workers, upset_after_s = chance.choice([3, 4, 6]), chance.uniform(4, 10)
    stated = None if is_measured else Capacities(link_mb_s=LINK_MB_S, disk_mb_s=500, core_megapixels_s=100)
    cluster = Cluster(Layout(workers=workers, task_rows=10), capacities=stated, link_mb_s=LINK_MB_S)
    far = {name for name in cluster.machines if name.startswith("worker")}
    stores = {name for name in cluster.machines if name.startswith("store")}
    for ends in (far, stores), (stores, far):
        network.add(Fault(*ends, bytes_per_s=LINK_MB_S * 1e6))
    cluster.start()
    await cluster.ready()
    async with cluster.client() as client:

        async def send_later_scans() -> None:
            for number in range(later_scans):
                await asyncio.sleep(0.3)
                with contextlib.suppress(Problem):
                    await Scan(f"g/{number}", 3, COLUMNS, ANGLES).send(client)

        await (large := Scan("g/large", 80, COLUMNS, ANGLES)).send(client)
        began_s, sending = kernel.now, asyncio.create_task(send_later_scans())
        await asyncio.sleep(upset_after_s)
        if upset == "takeover":
            cluster.kill((await client.cluster()).leader or "")
        elif upset == "stall":
            for store in stores:
                cluster.pause(store)
            await asyncio.sleep(3)
            for store in stores:
                cluster.resume(store)
        await client.wait(large.name)
        ended_s = kernel.now
        await sending
        return ended_s - began_s


async def scenario(later_scans: int, upset: str, is_measured: bool) -> None:
    kernel.note(f"tail {await tail_s(later_scans, upset, is_measured):.1f}")


if __name__ == "__main__":
    for upset in "none", "takeover", "stall":
        for later in 0, 12:
            arguments = {"later_scans": later, "upset": upset, "is_measured": "measured" in sys.argv}
            outcomes = simulate(range(int(sys.argv[1])), "experiments.link_leaks:scenario", arguments, jobs=5)
            tails = [it.told() if it.failures else it.story[-1].split()[-1] for it in outcomes]
            print(f"{upset:8}, {later:2} later scans:", *tails, flush=True)
