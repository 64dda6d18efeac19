"""The simplest scenario, and the made-up scans that tests of a simulated cluster use."""

import asyncio

import numpy as np
from numpy.typing import NDArray

from checker.lab.layout import Layout
from checker.sim.cluster import Cluster
from checker.sim.kernel import kernel
from slicefarm.client.asynchronous import AsyncClient
from slicefarm.engine import Threads, reconstruct
from slicefarm.model.scan import ScanSettings
from slicefarm.net.tasks import together


class Scan:
    """Projections of noise, with a given centre and no flats."""

    def __init__(self, name: str, rows: int = 8, columns: int = 32, angles: int = 24, fps: float = 100) -> None:
        angles_deg = tuple(180 * index / angles for index in range(angles))
        self.name, noise = name, np.random.default_rng(kernel.chance(f"frames of {name}").getrandbits(64))
        self.settings = ScanSettings(
            rows=rows, columns=columns, angles_deg=angles_deg, center=columns / 2, flats=0, flat_value=4000, fps=fps
        )
        self.frames = noise.integers(1000, 4000, (angles, rows, columns), np.uint16)

    async def send(self, client: AsyncClient, every_s: float = 0) -> None:
        await client.open(self.name, self.settings)
        async with together() as senders:
            for index, frame in enumerate(self.frames):
                senders.create_task(client.put_frame(self.name, "projections", index, frame))
                await asyncio.sleep(every_s)

    async def check(self, client: AsyncClient) -> None:
        """Waits until it is complete."""
        assert (status := await client.wait(self.name)).state == "complete", status
        assert np.array_equal(await client.volume(self.name), self.reference()), f"{self.name} has wrong slices."

    def reference(self) -> NDArray[np.float32]:
        def read_band(kind: str, frames: range, rows: range) -> NDArray[np.uint16]:
            return self.frames[frames.start : frames.stop, rows.start : rows.stop]

        return np.stack(list(reconstruct(self.settings, read_band, Threads(1))))


async def one_scan() -> None:
    cluster, scan = Cluster(), Scan("g/one")
    cluster.start()
    await cluster.ready()
    async with cluster.client() as client:
        await scan.send(client)
        await scan.check(client)


async def a_minute(scans: int = 30) -> None:
    """Of twelve nodes, and small scans one after the other. It is the measure of the simulator's speed."""
    cluster = Cluster(Layout(workers=4))
    cluster.start()
    await cluster.ready()
    async with cluster.client() as client:
        for number in range(scans):
            await (scan := Scan(f"g/{number}")).send(client, every_s=0.04)
            await scan.check(client)
            await asyncio.sleep(60 * (number + 1) / scans - kernel.now)
    await asyncio.sleep(60 - kernel.now)
