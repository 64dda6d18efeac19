"""Has stores copy blobs to each other, and drop them. A failure holds up only what must fail in the same way."""

import asyncio
import logging
import time
from collections.abc import Mapping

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
from slicefarm.coordinator.core.upkeep.targets import Copy
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.complaints import Complaints

log = logging.getLogger(__name__)

_COPIES_A_ROUND = 512
_SHUN_TARGET_S = 60.0
_USUAL_S, _USUAL_BYTES_PER_S = 5.0, 2e6
_PATIENCE_FACTOR, _MOST_PATIENCE, _PATIENCE_KEPT = 4, 256, 0.9


class Copier:
    def __init__(self, stores: Stores, farm: Farm) -> None:
        self._stores, self._farm, self._complaints = stores, farm, Complaints(log)
        self._broadcast = Broadcast(farm.fleet)
        self._failed_at: dict[str, float] = {}
        self._patience = 1.0
        """How many times its usual time a copy gets. Those that share a slow link would all be cut off together."""

    @property
    def shunned(self) -> dict[str, float]:
        """The targets that have failed lately, and when."""
        return {store: at for store, at in self._failed_at.items() if time.monotonic() - at < _SHUN_TARGET_S}

    async def take_a_round(self, scan_id: str, copies: list[Copy], streams: int) -> int:
        """Returns how many were made."""
        waiting, copied, bad_sources, bad_targets = iter(copies[:_COPIES_A_ROUND]), 0, set[str](), set[str]()

        async def stream() -> None:
            nonlocal copied
            for copy in waiting:
                if copy.source not in bad_sources and copy.target not in bad_targets and self._fits(copy):
                    try:
                        with self._farm.fleet.stores[copy.target].taking_a_copy(copy.size_bytes):
                            await self._copy(scan_id, copy)
                        copied += 1
                    except Problem as problem:
                        self._complaints.add(f"Cannot copy from {copy.source} to {copy.target}", problem)
                        if problem.code == TARGET_FAILED:
                            bad_targets.add(copy.target)
                        elif problem.code != NO_COPY:
                            bad_sources.add(copy.source)

        await asyncio.gather(*(stream() for _ in range(streams)))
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

    def _fits(self, copy: Copy) -> bool:
        """Other scans' copies, or a new scan, may have taken the room since it was planned."""
        space = self._farm.upkeep.spaces().get(copy.target)
        return bool(space and space.room_bytes[copy.purpose] >= copy.size_bytes)

    async def _copy(self, scan_id: str, copy: Copy) -> None:
        usual_s, patience, began = _USUAL_S + copy.size_bytes / _USUAL_BYTES_PER_S, self._patience, time.monotonic()
        try:
            async with asyncio.timeout(patience * usual_s):
                if copy.is_damaged:
                    await self._stores.rescue(copy.target, RescueRequest(BlobRequest(scan_id, copy.blob), copy.source))
                else:
                    await self._stores.copy(copy.source, CopyRequest(scan_id, copy.blob, copy.target))
        except TimeoutError:
            self._patience = max(self._patience, min(_MOST_PATIENCE, _PATIENCE_FACTOR * patience))
            raise Problem(503, TARGET_FAILED, f"It took over {patience * usual_s:.0f} s.") from None
        needed = _PATIENCE_FACTOR * (time.monotonic() - began) / usual_s
        self._patience = min(_MOST_PATIENCE, max(1, _PATIENCE_KEPT * self._patience, needed))
