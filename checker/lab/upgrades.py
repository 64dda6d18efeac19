"""Mixed versions: some nodes are upgraded, some of those go back, then all go forward and the operator finalises."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from pathlib import Path

from checker.lab.cluster import Cluster, Process
from checker.lab.faults import Saboteur
from checker.lab.next_release import NAME, write_next_release


class Upgrade:
    def __init__(self, saboteur: Saboteur, cluster: Cluster, wait_until_ready: Callable[[], Awaitable[None]]) -> None:
        self._saboteur, self._cluster, self._wait_until_ready = saboteur, cluster, wait_until_ready
        self._nodes, self._release = cluster.processes, cluster.scratch / "next"
        self._stages = iter([self._go_forward, self._go_back, self._finish])
        self.finalised: Path | None = None
        """The next release's folder, once there is no way back."""

    async def take_next_stage(self, rng: random.Random) -> None:
        await next(self._stages)(rng)

    async def _go_forward(self, rng: random.Random) -> None:
        await asyncio.to_thread(write_next_release, self._release, other_bytes=False)
        await self._roll(rng.sample(self._nodes, rng.randint(3, len(self._nodes))), self._release, rng)

    async def _go_back(self, rng: random.Random) -> None:
        ahead = [process for process in self._nodes if process.release]
        await self._roll(rng.sample(ahead, rng.randint(1, len(ahead))), None, rng)

    async def _finish(self, rng: random.Random) -> None:
        behind = [process for process in self._nodes if not process.release]
        await self._roll(rng.sample(behind, len(behind)), self._release, rng)
        async with self._cluster.operator() as operator:
            before, after = await operator.versions(), await operator.finalize()
        if after.version != before.version + 1:
            raise RuntimeError(f"Finalising took the cluster from version {before.version} to {after.version}.")
        self.finalised = self._release

    async def _roll(self, nodes: list[Process], release: Path | None, rng: random.Random) -> None:
        for process in nodes:
            with self._saboteur.recorded("mixed_versions", [process], "forward" if release else "back"):
                await asyncio.to_thread(process.stop if rng.random() < 0.5 else process.kill)
                process.release = release
                process.start()
                while not await self._has_arrived(process):
                    await asyncio.sleep(0.2)
                await self._wait_until_ready()

    async def _has_arrived(self, process: Process) -> bool:
        async with self._cluster.operator() as operator:
            found = [it.release for it in (await operator.versions()).nodes if it.name == process.node.name]
        return [each == NAME for each in found if each] == [bool(process.release)]
