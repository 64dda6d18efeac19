"""Checks one scan at a time against what the stores really hold, and carries out the repairs.

The order within a round keeps drops safe: read the records, list the stores, prove leadership, and only then drop.
A later leader's listings come after that proof, and they void this round's tickets.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from msgspec.structs import replace

from slicefarm.blobs.client import Stores
from slicefarm.blobs.protocol import CopyRequest, DropRequest
from slicefarm.coordinator.core.repair import Copy, plan_repairs
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.term import Term
from slicefarm.model.errors import Problem

T = TypeVar("T")
log = logging.getLogger(__name__)

_SWEEP_EVERY_S = 600.0
_RETRY_S = 1.0
_AVOID_TARGET_S = 5.0
_COPIES_A_ROUND = 512


class Auditor:
    def __init__(self, term: Term, stores: Stores) -> None:
        self._term, self._farm, self._stores = term, term.farm, stores
        self._queue: dict[str, float] = {}
        """Scan ids in the order of their turn, each with the earliest time for it."""
        self._busy = False
        self._failed_targets: dict[str, float] = {}

    @property
    def pending(self) -> int:
        return len(self._queue.keys() | self._farm.to_audit) + self._busy + self._farm.sweep_due

    async def keep_auditing(self) -> None:
        farm, next_sweep = self._farm, 0.0
        while True:
            self._busy = True
            if farm.admitting and (farm.sweep_due or time.monotonic() > next_sweep):
                farm.sweep_due, next_sweep = False, time.monotonic() + _SWEEP_EVERY_S
                if not await self._queue_everything():
                    next_sweep = time.monotonic() + _RETRY_S
            self._queue = dict.fromkeys(farm.to_audit - self._queue.keys(), 0.0) | self._queue
            farm.to_audit.clear()
            scan_id = next((scan_id for scan_id, due in self._queue.items() if due <= time.monotonic()), None)
            if scan_id and farm.admitting:
                del self._queue[scan_id]
                if (again_in_s := await self._audit_or_wait(scan_id)) is not None:
                    self._queue[scan_id] = time.monotonic() + again_in_s
            else:
                self._busy = False
                await self._term.audit_due.wait(_RETRY_S / 4)

    async def _queue_everything(self) -> bool:
        """Newest first. Deleted scans are queued only if some store still has them."""
        held, all_answered = await self._ask_stores(self._stores.list_scans)
        on_disk = {scan_id for scan_ids in held.values() for scan_id in scan_ids}
        headers = sorted(self._farm.catalog.headers.values(), key=lambda header: (header.ended, -header.order))
        self._queue = {header.id: 0.0 for header in headers if header.phase != "deleted" or header.id in on_disk}
        return all_answered

    async def _audit_or_wait(self, scan_id: str) -> float | None:
        """Returns how long to wait before another round, or None if the scan is in order."""
        catalog = self._farm.catalog
        if scan_id not in catalog.names:
            return None  # Whatever it is, it is not ours to remove.
        try:
            if catalog.headers[catalog.names[scan_id]].phase != "deleted":
                return await self._audit(await self._term.scan(catalog.names[scan_id]))
            await self._term.settle()
            _, all_erased = await self._ask_stores(lambda store: self._stores.erase(store, scan_id))
        except Problem:
            return _RETRY_S
        return None if all_erased else _RETRY_S

    async def _audit(self, scan: Scan) -> float | None:
        ended = scan.header.ended
        await self._term.settle()
        await self._term.look_for_frames(scan)
        records = scan.records.copy()
        await self._term.settle()
        listings, all_listed = await self._ask_stores(lambda store: self._stores.list_blobs(store, scan.id))
        blob_bytes = max(scan.settings.frame_bytes, scan.settings.slice_bytes)
        targets = [store for store in listings if self._has_room(store, blob_bytes)]
        repairs = await asyncio.to_thread(plan_repairs, records, listings, self._stores.nodes, targets, ended)
        if self._farm.catalog.in_memory(scan.id) is not scan:
            return 0  # Deleted or put out of memory meanwhile.

        for slot, holders in repairs.holders.items():
            scan.remember(slot, replace(records[slot], holders=holders))
        if ended:
            self._farm.catalog.fold(scan)
        await self._term.settle()
        await asyncio.gather(
            *(
                self._stores.drop(store, DropRequest(scan.id, blobs, listings[store].ticket))
                for store, blobs in repairs.drops.items()
            )
        )
        self._farm.counters["dropped_copies"] += sum(map(len, repairs.drops.values()))
        copied = await self._copy(scan.id, repairs.copies[:_COPIES_A_ROUND], blob_bytes, streams=len(listings))

        if repairs.unreachable and len(listings) == len(self._stores.nodes):
            log.error("No store has a sound copy of %s of %s.", ", ".join(repairs.unreachable[:20]), scan.name)
            self._farm.counters["blobs_without_a_copy"] += len(repairs.unreachable)
        return 0 if copied else _RETRY_S if repairs.copies or repairs.short or not all_listed else None

    async def _copy(self, scan_id: str, copies: list[Copy], blob_bytes: int, streams: int) -> int:
        waiting, copied, failed = iter(copies), 0, set[str]()

        async def stream() -> None:
            nonlocal copied
            for copy in waiting:
                if failed.isdisjoint([copy.source, copy.target]):
                    try:
                        await self._stores.copy(copy.source, CopyRequest(scan_id, copy.blob, copy.target), blob_bytes)
                        copied += 1
                    except Problem:
                        failed.add(copy.target)

        await asyncio.gather(*(stream() for _ in range(streams)))
        self._failed_targets |= dict.fromkeys(failed, time.monotonic() + _AVOID_TARGET_S)
        self._farm.counters["repair_copies"] += copied
        return copied

    def _has_room(self, store: str, blob_bytes: int) -> bool:
        report = self._farm.fleet.stores[store].report
        return bool(report and report.free_bytes > blob_bytes) and self._failed_targets.get(store, 0) < time.monotonic()

    async def _ask_stores(self, ask: Callable[[str], Coroutine[Any, Any, T]]) -> tuple[dict[str, T], bool]:
        """Asks every store that has not been given up on. Returns the answers, and whether all answered."""
        asked, answers = [name for name, store in self._farm.fleet.stores.items() if not store.lost], {}

        async def ask_one(store: str) -> None:
            with contextlib.suppress(Problem):
                answers[store] = await ask(store)

        await asyncio.gather(*map(ask_one, asked))
        return answers, len(answers) == len(asked)
