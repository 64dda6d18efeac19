"""Faults that tempt the cluster to misplace a copy. Each then destroys what it has promised that it can lose."""

import asyncio
import random
import signal
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace

from checker.lab.cluster import Cluster, Process
from checker.lab.faults import Saboteur
from checker.lab.plan import Step
from checker.workload.client import Client
from checker.workload.readers import read_frames
from checker.workload.short_series import cancel_amid_flats

_SHORT_SILENCE_S = 1.5, 2.5
"""Writers give up on a store after 1 s, and the leader after 3."""
_CANCELLED_SERIES = 20


@dataclass
class Misplacing:
    _saboteur: Saboteur
    _cluster: Cluster
    _client: Client
    _destroy: Callable[[Step, list[Process]], Awaitable[None]]
    _slicefarm: Callable[..., Awaitable[None]]

    async def take(self, step: Step, rng: random.Random) -> None:
        await getattr(self, f"_{step.kind}")(step, rng)

    async def _silent_rack(self, step: Step, rng: random.Random) -> None:
        silent, lost = rng.sample(sorted({store.node.rack or "" for store in self._stores}), 2)
        with self._paused(step.kind, [store for store in self._stores if store.node.rack == silent]):
            await asyncio.sleep(rng.uniform(*_SHORT_SILENCE_S))
        if await self._cluster.wait_for_repair(self._client, damaged={}):
            await self._destroy(replace(step, kind="lost_rack"), [it for it in self._stores if it.node.rack == lost])

    async def _shared_machine(self, step: Step, rng: random.Random) -> None:
        sharing = max(map(self._beside, rng.sample(self._stores, len(self._stores))), key=len)
        with self._paused("pause", [store for store in self._stores if store.node.rack != sharing[0].node.rack]):
            await asyncio.sleep(rng.uniform(*_SHORT_SILENCE_S))
            await self._destroy(step, sharing)

    async def _moved_store(self, step: Step, rng: random.Random) -> None:
        cluster, old = self._cluster, rng.choice(self._stores)
        with self._paused(step.kind, [old]):
            new = cluster.processes[cluster.processes.index(old)] = cluster.successor_of(old)
            cluster.spares.append(old)
            new.release = old.release
            new.start()
            await self._slicefarm("join", new.node.name, "--config", cluster.grown_file)
            is_repaired = await cluster.wait_for_repair(self._client, damaged={})
        await asyncio.sleep(rng.uniform(*_SHORT_SILENCE_S))
        await asyncio.to_thread(old.kill)
        if is_repaired:
            partner = rng.choice([store for store in self._stores if store.node.rack != old.node.rack])
            await self._destroy(replace(step, kind="empty"), self._beside(partner))

    async def _cancelled_series(self, step: Step, rng: random.Random) -> None:
        with self._saboteur.recorded(step.kind, [], ""):
            names = (f"cancelled/series-{number}" for number in range(_CANCELLED_SERIES))
            cancelled = [await cancel_amid_flats(self._client, name, rng) for name in names]
        await asyncio.sleep(step.for_s)  # Audits drop what they take for orphans.
        await asyncio.gather(*(read_frames(self._client, series) for series in cancelled))

    @property
    def _stores(self) -> list[Process]:
        return self._cluster.role("store")

    def _beside(self, store: Process) -> list[Process]:
        """All the stores of its machine."""
        return [each for each in self._stores if each.node.machine == store.node.machine]

    @contextmanager
    def _paused(self, kind: str, stores: list[Process]) -> Iterator[None]:
        with self._saboteur.recorded(kind, stores, ""):
            for store in stores:
                store.signal(signal.SIGSTOP)
            yield
            for store in stores:
                store.signal(signal.SIGCONT)
