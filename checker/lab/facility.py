"""What a facility meets in a year: lost racks and disks, joins, leaves and upgrades. Each comes under load."""

import asyncio
import itertools
import random
from collections import defaultdict

import msgspec

from checker.history import Audit
from checker.lab.cluster import Cluster, Process
from checker.lab.faults import WARM_UP_S, Saboteur
from checker.lab.inspection import REPAIR_WITHIN_S
from checker.lab.placement import Misplacing
from checker.lab.plan import ON_PLACEMENT, Step
from checker.lab.system import call
from checker.lab.upgrades import Upgrade
from checker.workload.client import Client
from checker.workload.scans import SLICEFARM

RACK_MENDED_WITHIN_S = 120
"""While new scans keep coming."""


class Facility:
    def __init__(self, saboteur: Saboteur, cluster: Cluster, client: Client) -> None:
        self._saboteur, self._cluster, self._client = saboteur, cluster, client
        self._upgrade = Upgrade(saboteur, cluster, self.wait_until_ready)
        self._misplacing = Misplacing(saboteur, cluster, client, self._destroy, self._slicefarm)

    async def take(self, step: Step, settled: Audit) -> None:
        rng = random.Random(step.seed)
        if step.kind == "two_disks":  # At once, since a scan has no third copies until soon after its end.
            await self._destroy(step, self._two_stores(settled, rng))
            return
        await asyncio.sleep(WARM_UP_S + step.at_s)
        if step.kind == "lost_rack":
            rack = (await self._leader()).node.rack
            await self._destroy(step, [process for process in self._cluster.processes if process.node.rack == rack])
            await self.wait_until_ready(RACK_MENDED_WITHIN_S)
        elif step.kind in ON_PLACEMENT:
            await self._misplacing.take(step, rng)
        elif step.kind == "mixed_versions":
            await self._upgrade.take_next_stage(rng)
            await asyncio.sleep(step.for_s)
        else:
            change = self._join(step) if step.kind == "join" else self._leave(step, rng)
            await asyncio.gather(change, self._restart_the_leader(rng) if step.role == "store" else asyncio.sleep(0))
            await asyncio.sleep(step.for_s)

    async def wait_until_ready(self, within_s: float = REPAIR_WITHIN_S) -> None:
        await self._slicefarm("ready", "--config", self._cluster.config_file, "--patience-s", within_s)

    def _two_stores(self, settled: Audit, rng: random.Random) -> list[Process]:
        """The two that share the most, but for those with the only copies of a scan that has not ended."""
        holders = defaultdict[tuple[str, str], set[str]](set)
        for copy in settled.copies:
            holders[copy.folder, copy.file].add(copy.store)
        stores = rng.sample(stores := self._cluster.role("store"), len(stores))
        pairs = {pair: {store.node.name for store in pair} for pair in itertools.combinations(stores, 2)}
        fair = [pair for pair, names in pairs.items() if names not in holders.values()]
        return list(max(fair, key=lambda pair: sum(pairs[pair] <= each for each in holders.values())))

    async def _destroy(self, step: Step, targets: list[Process]) -> None:
        with self._saboteur.recorded(step.kind, targets, ""):
            for process in targets:
                process.kill()
            for process in targets:
                await asyncio.to_thread(process.disk.empty)
            await asyncio.sleep(step.for_s)
            for process in targets:
                process.start()

    async def _join(self, step: Step) -> None:
        new = next(process for process in self._cluster.spares if process.node.role == step.role)
        with self._saboteur.recorded("join", [new], ""):
            new.release = self._cluster.processes[0].release
            new.start()
            await self._slicefarm("join", new.node.name, "--config", self._cluster.grown_file)
            self._cluster.processes.append(new)

    async def _leave(self, step: Step, rng: random.Random) -> None:
        """Its disk goes the moment that the command returns."""
        old = rng.choice(self._cluster.role("store")) if step.role == "store" else await self._leader()
        (file := self._cluster.config_file.with_name("cluster.json")).write_bytes(
            msgspec.json.encode(self._cluster.access)
        )
        with self._saboteur.recorded("leave", [old], ""):
            await self._slicefarm("leave", old.node.name, "--cluster", file)
            self._cluster.processes.remove(old)
            old.kill()

    async def _restart_the_leader(self, rng: random.Random) -> None:
        await asyncio.sleep(rng.uniform(0.5, 4))
        with self._saboteur.recorded("kill", [leader := await self._leader()], ""):
            await asyncio.to_thread(leader.kill)
            await asyncio.sleep(rng.uniform(0, 3))
            leader.start()

    async def _leader(self) -> Process:
        while not (status := await self._client.cluster()):
            await asyncio.sleep(0.1)
        return next(it for it in (*self._cluster.processes, *self._cluster.spares) if it.node.name == status.leader)

    async def _slicefarm(self, *words: object) -> None:
        """A cluster that has been finalised refuses the earlier release, so the operator upgrades too."""
        installed = ["env", f"PYTHONPATH={release}"] if (release := self._upgrade.finalised) else []
        await asyncio.to_thread(call, *installed, *SLICEFARM, *map(str, words))
