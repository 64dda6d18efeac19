"""One more fault, on a cluster that has settled. During it and after it, the cluster is taken at its word."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator, Awaitable, Callable

from checker.history import Repair, Spared
from checker.lab.cluster import Cluster, Process
from checker.lab.copies import UNREADABLE, choose_sectors, flip_lines
from checker.lab.disks import Volume
from checker.lab.faults import Saboteur
from checker.lab.inspection import REPAIR_WITHIN_S
from checker.lab.plan import Sequel
from checker.lab.system import call
from checker.workload.client import Client
from checker.workload.scans import SLICEFARM


class SequelRun:
    def __init__(
        self,
        sequel: Sequel,
        saboteur: Saboteur,
        cluster: Cluster,
        client: Client,
        is_served: Callable[[], Awaitable[bool]],
    ) -> None:
        self._sequel, self._saboteur, self._cluster, self._client = sequel, saboteur, cluster, client
        self._is_served, self._rng = is_served, random.Random(sequel.seed)
        self._target = self._rng.choice([p for p in cluster.role(sequel.role) if p.node.zone == "tier"])

    async def run(self) -> None:
        if not await self._is_ready():  # A ledger member that lost its disk earlier must have caught up.
            return
        async with self._fault():
            await asyncio.sleep(self._sequel.for_s)  # Longer than the cluster may take to notice.
            if "can_lose" in self._sequel.claims and (spare := await self._what_it_can_lose()):
                await self._stop("can_lose", spare)
        if await self._is_ready() and "ready" in self._sequel.claims:
            await self._stop("ready", [self._rng.choice(self._others(self._sequel.role))])

    @contextlib.asynccontextmanager
    async def _fault(self) -> AsyncIterator[None]:
        kind, target, disk = self._sequel.kind, self._target, self._target.disk
        leading = [process.node.machine for process in self._cluster.role("coordinator") if kind == "unheard"]
        links = [link for other in leading for link in ((target.node.machine, other), (other, target.node.machine))]
        with self._saboteur.recorded(kind, [target], "", links=links):
            if kind == "unheard":
                async with self._saboteur.cut(self._sequel.seed, links):
                    yield
            elif kind == "foreign":
                await self._restart_after(disk.swap)
                yield
                if target.node.role != "ledger":  # A member sets such a disk aside by itself.
                    await self._restart_after(disk.swap)
            elif kind == "flip_lines":
                await self._restart_after(lambda: flip_lines(disk.data_dir, self._rng, at_most=40))
                yield
            elif kind == "bad_sector":
                async with self._bad_sectors():
                    yield
            else:
                await asyncio.to_thread(target.kill)
                yield
                target.start()

    @contextlib.asynccontextmanager
    async def _bad_sectors(self) -> AsyncIterator[None]:
        """It yields only once their copies are mended, since no claim can allow for damage that nobody has met."""
        target, disk = self._target, self._target.disk
        assert isinstance(disk, Volume)
        await asyncio.to_thread(target.kill)
        places = await asyncio.to_thread(choose_sectors, disk.data_dir, self._rng, at_most=10)
        with contextlib.ExitStack() as failing:
            await asyncio.to_thread(failing.enter_context, disk.bad_sectors(places.values()))
            target.start()
            await self._cluster.wait_for_repair(self._client, dict.fromkeys(places, UNREADABLE))
            yield
            await self._restart_after(failing.close)

    async def _restart_after(self, change: Callable[[], object]) -> None:
        await asyncio.to_thread(self._target.kill)
        await asyncio.to_thread(change)
        self._target.start()

    async def _is_ready(self) -> bool:
        history, obstacle = self._client.history, ""
        start_s, options = history.now_s(), ["--config", str(self._cluster.config_file)]
        try:
            await asyncio.to_thread(call, *SLICEFARM, "ready", *options, "--patience-s", str(REPAIR_WITHIN_S))
        except RuntimeError as error:
            obstacle = str(error).partition(" failed: ")[2] or str(error)
        history.add(Repair(start_s=start_s, end_s=history.now_s(), done=not obstacle, obstacle=obstacle))
        return not obstacle

    async def _what_it_can_lose(self) -> list[Process]:
        """Another node of the hurt role, if the cluster allows that, or else of any that it does allow."""
        deadline_s = self._client.history.now_s() + REPAIR_WITHIN_S
        while self._client.history.now_s() < deadline_s:
            status = await self._client.cluster()
            if status and (roles := [each.role for each in status.health.roles if each.can_lose]):
                role = self._sequel.role if self._sequel.role in roles else self._rng.choice(roles)
                chosen = self._rng.choice(self._others(role))
                chosen = next((process for process in self._others(role) if process.node.name == status.leader), chosen)
                return [process for process in self._others(role) if process.node.machine == chosen.node.machine]
            await asyncio.sleep(0.1)
        return []

    def _others(self, role: str) -> list[Process]:
        return [process for process in self._cluster.role(role) if process is not self._target]

    async def _stop(self, claim: str, processes: list[Process]) -> None:
        history, names = self._client.history, [process.node.name for process in processes]
        with self._saboteur.recorded(claim, processes, ""):
            for process in processes:
                await asyncio.to_thread(process.kill)
            history.add(Spared(claim=claim, nodes=names, at_s=history.now_s(), served=await self._is_served()))
            for process in processes:
                process.start()
