"""How much memory the kept bands may have. They get what the running jobs leave, and give it back at once."""

import asyncio
from typing import Any

from slicefarm.model.config import WorkerSettings
from slicefarm.model.messages.work import Task
from slicefarm.model.segments import outer_id
from slicefarm.net.event_loop import malloc_trim
from slicefarm.net.memory_limit import free_bytes, total_bytes
from slicefarm.worker.band_cache import BandCache
from slicefarm.worker.conveyor import Conveyor
from slicefarm.worker.seats import planned_bytes

_MB_A_CORE = 1000
"""That is eight Kestrel scans, for a core that has 16 rows of each."""
_LEFT_FREE = 0.25
"""Of the machine's or the container's memory. Other programs may use more than the worker's budget allows for."""
_LOOK_EVERY_S = 1.0
_WORTH_GIVING_BACK_BYTES = 32e6


class CacheRoom:
    """The cache always has the room that staged frames leave. Beyond that it borrows from the memory for sums."""

    def __init__(self, cache: BandCache, conveyor: Conveyor[Any], settings: WorkerSettings, sums_bytes: float) -> None:
        self._cache, self._conveyor, self._sums_bytes = cache, conveyor, sums_bytes
        self._most_bytes = 1e6 * (
            _MB_A_CORE * (settings.cores or 1) if settings.cache_mb is None else settings.cache_mb
        )
        self._tasks: set[Task] = set()
        self._borrowed_bytes: float | None = None
        """None until it is next needed."""

    def size_bytes(self) -> float:
        staging_bytes = max(0, self._conveyor.room_bytes())
        if self._borrowed_bytes is None and self._cache.size_bytes > staging_bytes:
            unused_bytes = self._sums_bytes - planned_bytes(self._conveyor.jobs.values())
            spare_bytes = self._cache.size_bytes - staging_bytes + free_bytes() - _LEFT_FREE * total_bytes()
            self._borrowed_bytes = max(0, min(unused_bytes, spare_bytes))
        return min(self._most_bytes, staging_bytes + (self._borrowed_bytes or 0))

    def orders_received(self, gone: list[str] | None) -> None:
        """Before their new jobs take any memory. A leader that cannot tell of deletions leaves only what is in use."""
        had_bytes, scans = self._cache.size_bytes, self._conveyor.scans.values()
        if gone is None:
            in_use = {outer_id(scan.owner_id(at)) for scan in scans for at in (0, scan.settings.frames - 1)}
            gone = list(self._cache.whole_rows().keys() - in_use)
        if gone:
            self._cache.forget(gone)
        if self._conveyor.jobs.keys() != self._tasks:
            self._tasks, self._borrowed_bytes = set(self._conveyor.jobs), None
        self._give_back(had_bytes)

    async def keep_looking(self) -> None:
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            had_bytes, self._borrowed_bytes = self._cache.size_bytes, None
            self._cache.forget_the_stale()
            self._give_back(had_bytes)

    def _give_back(self, had_bytes: int) -> None:
        """Sums are made in other processes, or outside the heap."""
        self._cache.fit()
        if had_bytes - self._cache.size_bytes > _WORTH_GIVING_BACK_BYTES:
            malloc_trim(0)
