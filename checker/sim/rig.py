"""A simulated cluster with disks and an archive, which is kept running and can be inspected as the lab's is."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import aiohttp
from msgspec.structs import replace

from checker.history import Exit, History
from checker.lab.inspection import Inspected
from checker.lab.layout import Layout, Node
from checker.sim import disks
from checker.sim.cluster import STATED, Cluster
from checker.sim.kernel import kernel
from checker.workload.client import Access, Client

_SUPERVISE_EVERY_S = 0.3


class Rig(Cluster, Inspected):
    def __init__(self, layout: Layout, link_mb_s: float | None = None, **settings: Any) -> None:
        """`link_mb_s` is what the cluster is told of its link."""
        self.archive = disks.at("archive/data")
        self.archive_dir = Path(disks.HERE, self.archive.root)
        capacities = replace(STATED, link_mb_s=link_mb_s or STATED.link_mb_s)
        super().__init__(layout, archive_dir=str(self.archive_dir), capacities=capacities, **settings)
        self.disks = {name: disks.at(node.data_dir) for name, node in self.addressed.items()}
        for disk in (self.archive, *self.disks.values()):
            disk.put_back({})
        self.joined = [node for node in self.nodes.values() if not node.is_spare]
        self.held_down: set[str] = set()
        """The nodes that a fault has ended, and will start again."""

    def members(self) -> dict[Node, Path]:
        return {node: Path(node.machine, node.name) for node in self.joined}

    def role(self, role: str) -> list[Node]:
        return [node for node in self.joined if node.role == role]

    def on(self, machine: str) -> list[Node]:
        return [node for node in self.joined if node.machine == machine]

    @contextlib.asynccontextmanager
    async def running(self, history: History) -> AsyncIterator[Client]:
        self.start()
        await self.ready()
        async with self.client() as operator:
            await operator.begin_archive(redundant=True)
        supervisor = asyncio.create_task(self._supervise(history))
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
            yield Client(http, Access(self.access.endpoints, self.access.token), history)
        supervisor.cancel()

    async def _supervise(self, history: History) -> None:
        """Records and restarts nodes that end by themselves."""
        while True:
            await asyncio.sleep(_SUPERVISE_EVERY_S)
            for node in self.joined:
                if not (self.is_running(node.name) or node.name in self.held_down):
                    kernel.note(f"{node.name} is started again")
                    history.add(Exit(node=node.name, at_s=history.now_s(), code=1))
                    self.start(node.name)
