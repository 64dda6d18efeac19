"""Has stores copy blobs to each other, and drop them. A failure holds up only what must fail in the same way."""

import asyncio
import logging
import time
from collections import Counter, defaultdict, deque
from collections.abc import Mapping

from cachetools import LRUCache

from slicefarm.blobs.client import Stores
from slicefarm.blobs.protocol import (
    NO_COPY,
    TARGET_FAILED,
    BlobRequest,
    CopyRequest,
    DropRequest,
    Listing,
    RescueRequest,
)
from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.core.farm import Farm
from slicefarm.coordinator.core.upkeep.audits import RETRY_S
from slicefarm.coordinator.core.upkeep.pacing import STREAMS, batches_of, rest_s, round_s, streams_at
from slicefarm.coordinator.core.upkeep.targets import Copy
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.complaints import Complaints
from slicefarm.net.loops import Bell

log = logging.getLogger(__name__)

_SHUN_TARGET_S = 60.0
_USUAL_S, _USUAL_BYTES_PER_S = 5.0, 2e6
_PATIENCE_FACTOR, _MOST_PATIENCE, _PATIENCE_KEPT = 4, 256, 0.9


class Copier:
    def __init__(self, stores: Stores, farm: Farm) -> None:
        self._stores, self._farm, self._complaints = stores, farm, Complaints(log)
        self._broadcast = Broadcast(farm.fleet)
        self._failed_at: dict[str, float] = {}
        self._under_way, self._ended = Counter[str](), Bell()
        self.slices_copied = LRUCache[str, set[tuple[str, str]]](256)
        """By scan, their targets and names, until its next audit. A source proves a slice's digest as it reads it."""
        self._patience = 1.0
        """How many times its usual time a copy gets. Those that share a slow link would all be cut off together."""

    @property
    def shunned(self) -> dict[str, float]:
        """The targets that have failed lately, and when."""
        return {store: at for store, at in self._failed_at.items() if time.monotonic() - at < _SHUN_TARGET_S}

    async def take_a_round(self, scan_id: str, copies: list[Copy], planning_s: float = 0) -> int:
        """Returns how many were made. It ends in time for other scans to have their turns."""
        began, copied, bad_targets = time.monotonic(), 0, set[str]()
        routes = defaultdict[str, dict[str, deque[list[Copy]]]](dict)
        for batch in batches_of(copies):
            routes[batch[0].source].setdefault(batch[0].target, deque()).append(batch)

        def queues_of(source: str) -> list[deque[list[Copy]]]:
            if copied and time.monotonic() - began > round_s(planning_s, self._farm.audits.has_repairs_waiting):
                return []
            return [queue for target, queue in routes[source].items() if queue and target not in bad_targets]

        async def stream(source: str) -> None:
            nonlocal copied
            while queues := queues_of(source):
                queues.sort(key=lambda it: (it[0][0].purpose.can_wait, self._under_way[it[0][0].target]))
                if not (queue := next((it for it in queues if self._is_free_for(it[0][0])), None)):
                    await self._ended.wait(RETRY_S)
                elif batch := self._fitting(queue.popleft()):
                    try:
                        made = await self._copy_and_rest(scan_id, batch)
                        copied += made
                    except Problem as problem:
                        self._complaints.add(f"Cannot copy from {source} to {batch[0].target}", problem)
                        if problem.code == TARGET_FAILED:
                            bad_targets.add(batch[0].target)
                        elif problem.code != NO_COPY:
                            routes[source].clear()
                    await asyncio.sleep(0)  # Those who have waited go first.

        await asyncio.gather(*(stream(source) for _ in range(STREAMS) for source in routes))
        self._failed_at |= dict.fromkeys(bad_targets, time.monotonic())
        self._farm.counters["repair_copies"] += copied
        return copied

    async def drop(self, scan_id: str, drops: Mapping[str, list[str]], listings: Mapping[str, Listing]) -> bool:
        """Returns whether all were dropped."""

        async def drop(store: str) -> None:
            if blobs := drops.get(store):
                if not self._farm.fleet.stores[store].report:  # It may be the original's, and this cluster a copy.
                    raise unavailable("It has not reported to this leader.")
                await self._stores.drop(store, DropRequest(scan_id, blobs, listings[store].ticket))
                self._farm.counters["dropped_copies"] += len(blobs)

        return (await self._broadcast.ask("drop needless copies", drop))[1]

    def _is_free_for(self, copy: Copy) -> bool:
        ends = copy.source, copy.target
        return all(self._under_way[store] < streams_at(store, copy.purpose, self._farm.fleet) for store in ends)

    def _fitting(self, batch: list[Copy]) -> list[Copy]:
        """Other scans' copies, or a new scan, may have taken the room since they were planned."""
        space, copy = self._farm.upkeep.spaces().get(batch[0].target), batch[0]
        return batch[: max(0, int(space.room_bytes[copy.purpose] // max(1, copy.size_bytes)))] if space else []

    async def _copy_and_rest(self, scan_id: str, batch: list[Copy]) -> int:
        fleet, copy, began = self._farm.fleet, batch[0], time.monotonic()
        fleet.note_writes(scan_id, [copy.target])
        self._under_way.update(ends := [copy.source, copy.target])
        try:
            with fleet.stores[copy.target].taking_a_copy(len(batch) * copy.size_bytes):
                copied = await self._copy(scan_id, batch)
            if copied == len(batch) and not copy.is_damaged:
                slices = ((it.target, it.blob) for it in batch if it.blob.startswith("slices."))
                self.slices_copied.setdefault(scan_id, set()).update(slices)
            await self._rest(scan_id, copy, time.monotonic() - began)
            return copied
        finally:
            self._under_way.subtract(ends)
            self._ended.ring()

    async def _rest(self, scan_id: str, copy: Copy, took_s: float) -> None:
        farm, rested_s = self._farm, 0.0

        def is_urgent() -> bool:
            if farm.audits.is_overdue(scan_id, farm.fleet.now_s) and not farm.balancing.is_moving(scan_id):
                return True
            return bool(farm.audits.repairs_pending) or any(it.scans_to_move for it in farm.fleet.stores.values())

        while (due_s := rest_s(copy, took_s, farm.fleet, farm.placing.closing, is_urgent())) > rested_s:
            await asyncio.sleep(min(RETRY_S, due_s - rested_s))
            rested_s = min(due_s, rested_s + RETRY_S)

    async def _copy(self, scan_id: str, batch: list[Copy]) -> int:
        copy, copied, patience, began = batch[0], 1, self._patience, time.monotonic()
        usual_s = _USUAL_S + len(batch) * copy.size_bytes / _USUAL_BYTES_PER_S
        try:
            async with asyncio.timeout(patience * usual_s):
                if copy.is_damaged:
                    await self._stores.rescue(copy.target, RescueRequest(BlobRequest(scan_id, copy.blob), copy.source))
                else:
                    request = CopyRequest(
                        scan_id, [each.blob for each in batch], copy.target, len(batch) * copy.size_bytes
                    )
                    copied = await self._stores.copy(copy.source, request)
        except TimeoutError:
            self._patience = max(self._patience, min(_MOST_PATIENCE, _PATIENCE_FACTOR * patience))
            raise Problem(503, TARGET_FAILED, f"It took over {patience * usual_s:.0f} s.") from None
        needed = _PATIENCE_FACTOR * (time.monotonic() - began) / usual_s
        self._patience = min(_MOST_PATIENCE, max(1, _PATIENCE_KEPT * self._patience, needed))
        return copied
