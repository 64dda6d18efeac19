"""Checks scans against what the stores really hold, and carries out the repairs.

The order within a round keeps drops safe: read the records, list the stores, prove leadership, and only then drop.
A later leader's listings come after that proof, and they void this round's tickets.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from msgspec.structs import replace

from slicefarm.blobs.client import Stores
from slicefarm.blobs.manifests import MANIFEST_MISSING
from slicefarm.blobs.protocol import CopyRequest, DropRequest
from slicefarm.coordinator.archiver import Archiver
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.upkeep.audits import Outcome
from slicefarm.coordinator.core.upkeep.repair import Copy, plan_repairs
from slicefarm.coordinator.manifests import ManifestWriter
from slicefarm.coordinator.term import Term
from slicefarm.model.errors import Problem
from slicefarm.model.records import ENDED_PREFIX, MANIFEST_SLOT, Header
from slicefarm.net.loops import run_together

T = TypeVar("T")
log = logging.getLogger(__name__)

_SWEEP_EVERY_S = 6 * 3600.0
"""Only a safety net, and it costs minutes of CPU: every known cause of a lost copy asks for its own audit."""
_RETRY_S = 1.0
_IDLE_S = 0.1
_LOOK_FOR_OLD_SCANS_S = 30.0
_SCANS_AT_ONCE = 4
_AVOID_TARGET_S = 5.0
_COPIES_A_ROUND = 512
_QUEUED_BY_A_SWEEP = 2000


class Auditor:
    def __init__(self, term: Term, stores: Stores) -> None:
        self._term, self._farm, self._stores = term, term.farm, stores
        self._archiver, self._manifests = Archiver(term, stores), ManifestWriter(term, stores)
        self._archiving = asyncio.Semaphore(_SCANS_AT_ONCE // 2)
        """An archive that hangs must leave turns for repairs."""
        self._failed_targets: dict[str, float] = {}

    async def keep_auditing(self) -> None:
        while not self._farm.admitting:  # Stores are still reporting in.
            await asyncio.sleep(_IDLE_S)
        turns = (self._keep_taking_turns() for _ in range(_SCANS_AT_ONCE))
        await run_together(self._keep_sweeping(), self._keep_draining(), self._keep_archiving_old_scans(), *turns)

    async def _keep_sweeping(self) -> None:
        audits, next_sweep = self._farm.audits, 0.0
        while True:
            if audits.sweep_due or time.monotonic() > next_sweep:
                repair, audits.sweep_due, next_sweep = audits.sweep_due, False, time.monotonic() + _SWEEP_EVERY_S
                audits.sweeping = True
                try:
                    await self._sweep(repair)
                except Problem:
                    audits.sweep_due = True
                audits.sweeping = False
                with contextlib.suppress(Problem):
                    await self._sweep_archive()
            await asyncio.sleep(_IDLE_S)

    async def _sweep(self, repair: bool) -> None:
        """Queues every scan: open ones first, then the newest. Deleted and archived ones only if something is left."""
        audits, history = self._farm.audits, self._term.history
        await self._term.settle()
        for scan_id in self._farm.catalog.open:
            audits.add(scan_id, repair)
        async for _, header in history.newest_first():
            if header.on_stores:
                audits.add(header.id, repair, routine=header.ended)
            if audits.pending > _QUEUED_BY_A_SWEEP:
                await asyncio.sleep(_IDLE_S)
        for scan_ids in (await self._ask_stores(self._stores.list_scans))[0].values():
            for header in (await history.named(scan_ids)).values():
                if not header.on_stores:
                    audits.add(header.id)
        async for _, header in history.indexed(ENDED_PREFIX):
            if not header.on_stores:
                audits.add(header.id, routine=True)

    async def _sweep_archive(self) -> None:
        if self._farm.config.archive_dir:
            scan_ids = await self._stores.list_archive(self._term.running_tier()[0])
            for header in (await self._term.history.named(scan_ids)).values():
                if header.phase == "deleted":
                    self._farm.audits.add(header.id)

    async def _keep_draining(self) -> None:
        """Queues whatever a draining store still holds, until that is nothing."""
        while True:
            for name, store in self._farm.fleet.stores.items():
                held = None
                if name in self._farm.fleet.draining and self._farm.fleet.is_up(name):
                    with contextlib.suppress(Problem):
                        held = await self._term.history.named(await self._stores.list_scans(name))
                store.scans_to_move = None if held is None else sorted(held)
                for header in (held or {}).values():
                    self._farm.audits.add(header.id, routine=True)
            await asyncio.sleep(_RETRY_S)

    async def _keep_archiving_old_scans(self) -> None:
        """By the wall clock, which decides only when."""
        after_s = self._farm.config.archive_after_s or math.inf
        while True:
            await asyncio.sleep(min(_LOOK_FOR_OLD_SCANS_S, after_s / 2))
            if after_s == math.inf:
                continue
            with contextlib.suppress(Problem):
                held = (await self._ask_stores(self._stores.list_scans))[0].values()
                for name, header in (await self._term.history.named(set().union(*held))).items():
                    old = time.time() - (header.accepted_at or 0) > after_s
                    if old and header.ended and header.on_stores and not header.archive:
                        with contextlib.suppress(Problem):
                            self._farm.archiving_requested(await self._term.scan(name))

    async def _keep_taking_turns(self) -> None:
        audits, fleet = self._farm.audits, self._farm.fleet
        while True:
            if scan_id := audits.begin_next(fleet.now_s):
                outcome = await self._take_turn(scan_id)
                audits.finished(scan_id, outcome, fleet.now_s)
            else:
                await asyncio.sleep(_IDLE_S)

    async def _take_turn(self, scan_id: str) -> Outcome:
        """Whatever else a store has is not ours to touch."""
        try:
            for name, header in (await self._term.history.named([scan_id])).items():
                if not header.on_stores:
                    return await self._erase(name, header)
                scan = await self._term.scan(name)
                return await (self._archive(scan) if header.archive else self._audit_and_move_out(scan))
        except Problem as problem:
            if problem.code != MANIFEST_MISSING:
                return Outcome(again_in_s=_RETRY_S, at_risk=None)
            log.error("Scan %s cannot be audited, so all its copies stay. %s", scan_id, problem)
            self._farm.counters["blobs_without_a_copy"] += 1
        return Outcome()

    async def _audit_and_move_out(self, scan: Scan) -> Outcome:
        had_blob, outcome = scan.header.manifest, await self._audit(scan)
        if outcome.again_in_s is None and self._farm.catalog.may_move_out(scan):
            if had_blob:
                return Outcome(0)  # That round drops the old one.
            try:
                await self._manifests.move_out(scan)
            except Problem:
                return Outcome(_RETRY_S)
        return outcome

    async def _erase(self, name: str, header: Header) -> Outcome:
        self._archiver.forget(header.id)
        await self._term.settle()
        moved = header.phase == "deleted" or header.manifest or not self._farm.config.archive_dir
        _, all_erased = await self._ask_stores(lambda store: self._stores.erase(store, header.id))
        if not moved:
            if self._archiving.locked():
                return Outcome(_RETRY_S)
            async with self._archiving:
                await self._manifests.move_out(await self._term.scan(name))
            _, all_erased = await self._ask_stores(lambda store: self._stores.erase(store, header.id))
        if header.phase == "deleted" and header.archive and self._farm.config.archive_dir:
            await self._stores.erase_from_archive(self._term.running_tier()[0], header.id)
        return Outcome(again_in_s=None if all_erased else _RETRY_S)

    async def _archive(self, scan: Scan) -> Outcome:
        """Until it is archived, the scan is looked after like any other."""
        await self._term.settle()  # Or a deletion under the next leader would not know to clear the archive.
        audited = None
        if self._farm.audits.is_repair(scan.id) or not scan.folded:
            audited = await self._audit(scan)
        at_risk = audited.at_risk if audited else False
        if self._archiving.locked():
            return Outcome(_RETRY_S, at_risk)
        async with self._archiving:
            if scan.folded and await self._archiver.take_a_round(scan):
                return Outcome(0, at_risk)
        audited = audited or await self._audit(scan)  # Its slices may still have to move to the tier.
        return Outcome(0 if audited.again_in_s == 0 else _RETRY_S, audited.at_risk)

    async def _audit(self, scan: Scan) -> Outcome:
        ended = scan.header.ended
        await self._term.settle()
        await self._term.look_for_frames(scan)
        records = scan.blobs
        await self._term.settle()
        listings, all_listed = await self._ask_stores(lambda store: self._stores.list_blobs(store, scan.id))
        blob_bytes, draining = scan.blob_bytes, set(self._farm.fleet.draining)
        targets = [store for store in listings if self._has_room(store, blob_bytes)]
        repairs = await asyncio.to_thread(plan_repairs, records, listings, self._stores.nodes, targets, ended, draining)
        if self._farm.catalog.in_memory(scan.id) is not scan:
            return Outcome(again_in_s=0, at_risk=None)  # Deleted meanwhile.

        if repairs.holders.pop(MANIFEST_SLOT, None) or MANIFEST_SLOT in repairs.unreachable:
            scan.folded = False  # It returns to the ledger, and is written anew once all else is repaired.
        for slot, holders in repairs.holders.items():
            scan.remember(slot, replace(records[slot], holders=holders))
        if ended:
            self._farm.catalog.fold(scan)
        else:
            self._farm.catalog.save_records(scan, repairs.holders)
        await self._term.settle()

        async def drop(store: str) -> None:
            if blobs := repairs.drops.get(store):
                await self._stores.drop(store, DropRequest(scan.id, blobs, listings[store].ticket))
                self._farm.counters["dropped_copies"] += len(blobs)

        _, all_dropped = await self._ask_stores(drop)
        copied = await self._copy(scan.id, repairs.copies[:_COPIES_A_ROUND], blob_bytes, streams=len(listings))

        if repairs.unreachable and len(listings) == len(self._stores.nodes):
            log.error("No store has a sound copy of %s of %s.", ", ".join(repairs.unreachable[:20]), scan.name)
            self._farm.counters["blobs_without_a_copy"] += len(repairs.unreachable)
        unfinished = repairs.copies or repairs.short or not (all_listed and all_dropped)
        return Outcome(0 if copied else _RETRY_S if unfinished else None, at_risk=repairs.at_risk or not all_listed)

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
