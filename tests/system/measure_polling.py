"""The coordinators' CPU for one request over TLS, while four scans run: `python -m tests.system.measure_polling`."""

import asyncio
import contextlib
import json
import random
import ssl
import tempfile
import time
from pathlib import Path

import aiohttp
import numpy as np
import psutil

from slicefarm.local.cluster import LocalPlan, local_cluster
from tests.system.farm import Farm
from tests.system.scans import random_scan

SECONDS = 4


async def cpu_ms(processes, url, headers, context, pollers):
    """Each poller asks twice a second. Handshakes are left out, and so is what the processes use when nobody asks."""

    async def poll(session, end):
        await asyncio.sleep(random.random() / 2)
        answered = 0
        while time.monotonic() < end:
            async with session.get(url, allow_redirects=False) as reply:
                await reply.read()
                answered += reply.status in (200, 307)
            await asyncio.sleep(0.5)
        return answered

    async def used_s(session, count, seconds):
        before, end = [sum(each.cpu_times()[:2]) for each in processes], time.monotonic() + seconds
        *answered, _ = await asyncio.gather(*(poll(session, end) for _ in range(count)), asyncio.sleep(seconds + 0.5))
        return np.subtract([sum(each.cpu_times()[:2]) for each in processes], before), sum(answered)

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context, limit=50), headers=headers) as session:
        await used_s(session, 1000, 0.5)
        (idle_s, _), (busy_s, answered) = await used_s(session, 0, SECONDS), await used_s(session, pollers, SECONDS)
    leader_ms, standby_ms = 1e3 * (busy_s - idle_s) / answered
    return f"{leader_ms:.2f} and {standby_ms:.2f} ms, {answered / SECONDS:.0f} a second"


def measure(file):
    authority = json.loads(file.read_text())["authority"]
    with contextlib.closing(Farm(file)) as farm:
        (trusted := file.with_name("authority.pem")).write_text(authority)
        farm.http.verify, context = str(trusted), ssl.create_default_context(cadata=authority)
        farm.run(random_scan("g/done"))
        for index in range(4):
            farm.open(random_scan(f"g/live{index}", rows=64, columns=64, angles=3000, fps=0.01))
        headers = {"Authorization": f"Bearer {farm.ask('PUT', '/v1/tokens/g/t').json()['token']}"}
        order = [leader := int(farm.cluster()["leader"][-1]), 1 - leader]
        processes = [psutil.Process(farm.nodes[f"coordinator-{index}"]["pid"]) for index in order]
        print("The leader's and the standby's CPU for each")
        for what, path in (("status", "live3"), ("redirect", "done/slices/1")):
            for through, index, pollers in (
                ("leader", leader, 100),
                ("leader", leader, 500),
                ("standby", 1 - leader, 500),
            ):
                url = f"{farm.endpoints[index]}/v1/scans/g/{path}"
                print(f"{what} at the {through}:", asyncio.run(cpu_ms(processes, url, headers, context, pollers)))


if __name__ == "__main__":
    plan = LocalPlan(coordinators=2, workers=4, worker_cores=1, tls=True)
    with tempfile.TemporaryDirectory() as folder, local_cluster(Path(folder, "farm"), plan) as file:
        measure(file)
