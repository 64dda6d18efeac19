"""Finds the scans that need an audit, without reading their records.

A scan's header has a digest of what each store held when an audit last found it whole. A reconciliation asks the
stores for a summary of each scan, and queues only those that no longer match. That is cheap enough to do every few
seconds, so copies that vanish are missed even if nobody reads them. It also finds the scans that are due for the
archive, and what deleted and archived ones have left behind. The watcher does the same for running scans.
"""

import asyncio
import logging
import math
import re
import time
from collections.abc import Collection

from slicefarm.blobs.client import Stores
from slicefarm.blobs.protocol import SCAN_ID_PATTERN, UNREADABLE
from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.core.fleet import STORE_LOST_S
from slicefarm.coordinator.core.upkeep.draining import is_needed_for_frames
from slicefarm.coordinator.core.upkeep.repair import has_layout
from slicefarm.coordinator.reliance import Reliance
from slicefarm.coordinator.term import Term
from slicefarm.model.errors import Problem
from slicefarm.model.messages.stores import DRAINS_VALID_S
from slicefarm.model.old_formats import (
    has_stale_summary,
)
from slicefarm.model.records import ENDED_PREFIX, Header
from slicefarm.net.complaints import Complaints
from slicefarm.net.loops import run_together

log = logging.getLogger(__name__)

_LEAST_REST_S, _LONGEST_REST_S, _REST_FACTOR = 1.0, 6 * 3600.0, 50
_LONGEST_REST_S_A_SCAN = 0.04
_LEFTOVERS_EVERY_S = 15.0
_SCANS_A_PAGE = 250
_MOST_PASSES_WITHOUT_ARCHIVING = 3
"""Thorough ones leave old scans for later, but a store that keeps failing makes every pass thorough."""
_IDLE_S = 0.1
_LOOK_AT_DRAINS_S = DRAINS_VALID_S
"""From one look to the next, every store comes to know of a drain."""


class Reconciler:
    def __init__(self, term: Term, stores: Stores) -> None:
        self._term, self._farm, self._stores = term, term.farm, stores
        self._complaints, self._broadcast = Complaints(log), Broadcast(term.farm.fleet)
        self._failed_last_time, self._all_told, self._leftovers_due_at = False, True, 0.0
        self.left_in_archive: set[str] = set()
        """The ids of deleted scans that were seen there, whatever their headers say."""
        self.ended_in_archive: set[str] = set()
        """Likewise those that were running, by a ledger which must be from a backup."""
        self._passes_without_archiving = 0
        self._excused = term.farm.fleet.excused_stores()
        self._troubled: set[tuple[str, bool]] = set()
        """The stores that report trouble, and whether each takes writes."""
        self._has_listed = False
        self._reliances: dict[str, tuple[tuple[int, float, bool], Reliance]] = {}

    async def run(self) -> None:
        await run_together(self._keep_reconciling(), self._keep_draining(), self._keep_searching_archive())

    async def _keep_reconciling(self) -> None:
        """It is thorough after a takeover, or when a store has come, gone, met trouble or used up its grace."""
        audits = self._farm.audits
        while True:
            began, thorough, self._all_told = time.monotonic(), audits.reconciliation_due, True
            audits.awaits_a_store &= not thorough
            audits.reconciling, audits.reconciliation_due = thorough, False
            try:
                await run_together(self._reconcile(thorough), self._until_due(math.inf))
            except Problem as problem:
                self._complaints.add("A reconciliation failed, and will be tried again", problem)
                await asyncio.sleep(_LEAST_REST_S)
                audits.reconciliation_due |= thorough
                self._all_told = False
            audits.reconciling = False
            # Waiting for a store that does not answer is no work to rest from, and a bad disk may get worse.
            stored = sum(count for _, count in self._farm.catalog.indexes.pages("stored", None))
            await self._until_due(_rest_s(began, stored if self._all_told and not self._troubled else 0, _LEAST_REST_S))

    async def _until_due(self, at_most_s: float) -> None:
        audits, fleet, deadline = self._farm.audits, self._farm.fleet, time.monotonic() + at_most_s
        while not audits.reconciliation_due and time.monotonic() < deadline:
            await asyncio.sleep(_IDLE_S)
            before, self._excused = self._excused, fleet.excused_stores()
            audits.reconciliation_due |= not all(map(fleet.is_up, before - self._excused))
            audits.reconciliation_due |= audits.awaits_a_store and not self._excused
            if not audits.reconciling:  # Or trouble that comes and goes would let none get to its end.
                reports = (store.report for store in fleet.stores.values() if not store.lost)
                known, self._troubled = self._troubled, {(r.name, r.takes_writes) for r in reports if r and r.trouble}
                audits.reconciliation_due |= not self._troubled <= known

    async def _reconcile(self, thorough: bool) -> None:
        """Running scans go first, and then the newest."""
        audits, page = self._farm.audits, dict[str, Header]()
        archives = not thorough or self._passes_without_archiving >= _MOST_PASSES_WITHOUT_ARCHIVING
        self._passes_without_archiving += 1
        if thorough:
            for scan in self._farm.catalog.active():
                for each in (*scan.sources, scan):
                    audits.add_by_size(each.id, each.size_bytes, repair=True)
            await self._term.settle()
        async for name, header in self._term.history.newest_first():
            if header.id not in self._farm.catalog.open:  # An active one is missing there if it cannot be loaded.
                page[name] = header
            if len(page) == _SCANS_A_PAGE:
                await self._compare(page, archives)
                page = {}
                while audits.routine_waiting > _SCANS_A_PAGE:
                    await asyncio.sleep(_IDLE_S)
        if page:
            await self._compare(page, archives)
        if archives:
            self._passes_without_archiving = 0
        if thorough or time.monotonic() > self._leftovers_due_at:
            await self._find_leftovers()

    async def _compare(self, headers: dict[str, Header], archives: bool = True) -> None:
        audits, scan_ids = self._farm.audits, [header.id for header in headers.values()]
        answers, all_told = await self._broadcast.ask("summarise scans", lambda s: self._stores.summarise(s, scan_ids))
        self._all_told &= all_told
        if not all_told and not self._failed_last_time:
            # If that store has just stopped, a thorough reconciliation is about to be due.
            self._failed_last_time = True
            await asyncio.sleep(STORE_LOST_S)
            return await self._compare(headers, archives)
        self._failed_last_time = not all_told
        for name, header in headers.items():
            unchanged = has_layout(header, answers, self._stores.members)
            if not unchanged or self._has_work(name, header):
                # Reported losses need not hold up those who wait for repairs.
                news = bool(header.layout) and not unchanged and name not in self._farm.losses
                audits.add(header.id, repair=audits.reconciling or news, routine=True)
            # The wall clock decides only when.
            is_old = time.time() - (header.accepted_at or 0) > (self._farm.config.archive_after_s or math.inf)
            if is_old and header.ended and not header.archive and archives:
                with self._complaints.noting("Cannot begin to archive an old scan", Exception):
                    self._farm.upkeep.archiving_requested(await self._term.scan(name))
        return None

    async def is_in_order(self, name: str, header: Header) -> bool:
        """Whether an audit of this ended scan would find nothing to do. Asking costs far less than the audit."""
        return not self._farm.fleet.draining and await self._is_whole(name, header)

    async def _is_whole(self, name: str, header: Header) -> bool:
        if not header.layout or self._has_work(name, header):
            return False
        answers, all_told = await self._broadcast.ask(
            "summarise scans", lambda s: self._stores.summarise(s, [header.id])
        )
        return all_told and has_layout(header, answers, self._stores.members)

    def _has_work(self, name: str, header: Header) -> bool:
        unfinished = bool(header.archive) or (header.ended and not header.manifest)
        return unfinished or has_stale_summary(header) or name in self._farm.losses

    async def _find_leftovers(self) -> None:
        """Of scans that are deleted or archived: on the stores and in the ledger."""
        audits, history = self._farm.audits, self._term.history
        for header in (await self._held()).values():
            if not header.on_stores:
                audits.add(header.id)
        async for _, header in history.indexed(ENDED_PREFIX):
            if not header.on_stores:
                audits.add(header.id, routine=True)
        self._leftovers_due_at = time.monotonic() + _LEFTOVERS_EVERY_S

    async def _keep_searching_archive(self) -> None:
        """For deleted scans. A deposed leader may write there at any time, and the archive may hang."""
        while True:
            began, rest_s = time.monotonic(), _LEAST_REST_S
            with self._complaints.noting("Cannot look for deleted scans in the archive"):
                await self._search_archive()
                listed = sum(count for _, count in self._farm.catalog.indexes.pages("list", None))
                rest_s = _rest_s(began, listed, _LEFTOVERS_EVERY_S)
            await asyncio.sleep(rest_s)

    async def _search_archive(self) -> None:
        if self._farm.config.archive_dir:
            scan_ids = await self._stores.list_archive(self._term.running_tier()[0])
            for gone in self._farm.audits.kept_in_archive.keys() - scan_ids:
                del self._farm.audits.kept_in_archive[gone]
            is_shared = sum(name.startswith("identity-") for name in scan_ids) > 1  # With an unrelated cluster.
            headers = await self._term.history.named(scan_ids)
            self._note_unknown(() if is_shared else scan_ids, headers, "the archive")
            if archived := [header for header in headers.values() if header.in_archive]:
                self._farm.audits.archived_id = max(archived, key=lambda header: header.number).id
            for header in headers.values():
                if header.phase == "deleted":
                    self.left_in_archive.add(header.id)
                    self._farm.audits.add(header.id)
                elif not header.ended:
                    self.ended_in_archive.add(header.id)
                    self._farm.audits.add(header.id)

    async def _keep_draining(self) -> None:
        """Queues whatever a draining store still holds, until that is nothing.

        A scan has moved only once its audit is over, since its manifest is written anew after the last copy has left.
        One that is being archived gets no new manifest here, and its audit may wait long for the archive.
        Nor does one whose manifest is missing, and its audits may follow each other without a gap.
        """
        audits, moving = self._farm.audits, dict[str, dict[str, Header]]()
        while True:
            for name, store in self._farm.fleet.stores.items():
                held, drain_changes = None, store.drain_changes
                if name in self._farm.fleet.draining and (store.lost or self._farm.fleet.is_up(name)):
                    with self._complaints.noting(f"Cannot see what {name} still holds"):
                        moving[name] = await self._term.history.headers(list(moving.get(name, ())))
                        held = await self._count(name)
                unsettled = {
                    scan: header
                    for scan, header in moving.get(name, {}).items()
                    if header.on_stores and not header.archive and audits.is_pending(header.id)
                    if not self._farm.losses.lacks_manifest(scan)
                }
                remaining = unsettled | (held or {})
                forgotten = [f"blobs/{each} (unknown to the ledger)" for each in self._farm.forgotten.on(name)]
                store.scans_to_move = (
                    None if held is None or store.drain_changes != drain_changes else sorted(remaining) + forgotten
                )
                moving[name] = remaining
                for header in (held or {}).values():
                    audits.add(header.id, routine=True)
            await asyncio.sleep(_LOOK_AT_DRAINS_S)

    async def _count(self, name: str) -> dict[str, Header] | None:
        """One of the tier is sealed only once it seems empty, so that until then it can stand in for another."""
        fleet = self._farm.fleet

        async def look() -> dict[str, Header]:
            return await (self._relying_on(name) if fleet.stores[name].lost else self._scans_to_move(name))

        may_stand_in = fleet.stores[name].node.zone == "tier" and name not in self._farm.catalog.sealed
        if may_stand_in and ((held := await look()) or is_needed_for_frames(name, fleet)):
            return held or None
        return await look() if await self._seal(name) else None

    async def _seal(self, name: str) -> bool:
        """Whether no new record can name the store from now on, so that a count of its scans stays true.

        The first wait lets writes that began before the drain be committed. After the second, none begins on the store.
        """
        catalog, store = self._farm.catalog, self._farm.fleet.stores[name]
        if name not in catalog.sealed:
            drain_changes = store.drain_changes
            await self._term.settle()
            await asyncio.sleep(_LOOK_AT_DRAINS_S)
            is_still_wanted = name in catalog.draining and store.drain_changes == drain_changes
            if is_still_wanted and not is_needed_for_frames(name, self._farm.fleet):
                self._farm.upkeep.store_emptied(name)
                await self._term.settle()
                await asyncio.sleep(_LOOK_AT_DRAINS_S)
        await self._term.settle()
        return name in catalog.sealed

    async def _relying_on(self, name: str) -> dict[str, Header]:
        if not self._has_listed:  # The others may show that it holds forgotten scans.
            await self._held()
        store = self._farm.fleet.stores[name]
        occasion = store.drain_changes, store.heard_s, name in self._farm.catalog.sealed
        if name not in self._reliances or self._reliances[name][0] != occasion:
            self._reliances[name] = occasion, Reliance(self._term, self._stores, name)
        return await self._reliances[name][1].scans()

    async def _scans_to_move(self, store: str) -> dict[str, Header]:
        """A pack with nothing but bytes that no line describes has no copy to move. It stays until its scan is erased.

        Telling them apart costs the store a read of each index, so that stops at the first page with a copy.
        A folder that cannot be read counts until its scan is whole without it.
        """
        scan_ids, summaries = await self._stores.list_scans(store), dict[str, str]()
        handed = self._farm.audits.handed_over
        for start in range(0, len(scan_ids), _SCANS_A_PAGE):
            page = await self._stores.summarise(store, scan_ids[start : start + _SCANS_A_PAGE])
            summaries |= {each: "" if told == handed.get(each, {}).get(store) else told for each, told in page.items()}
            if set(summaries.values()) - {"", UNREADABLE}:
                break
        held = await self._term.history.named(folders := [each for each in scan_ids if summaries.get(each) != ""])
        self._farm.forgotten.listed({store: _unknown(folders, held)})
        return {
            name: header
            for name, header in held.items()
            if summaries.get(header.id) != UNREADABLE or (header.on_stores and not await self._is_whole(name, header))
        }

    async def _held(self) -> dict[str, Header]:
        """The scans that any store has files of, by name."""
        answers, all_told = await self._broadcast.ask("list its scans", self._stores.list_scans)
        self._all_told &= all_told
        headers = await self._term.history.named(folders := set[str]().union(*answers.values()))
        self._note_unknown(folders, headers, "the stores")
        # A drain keeps its own count, which leaves out folders with no copy.
        unknown, draining = _unknown(folders, headers), self._farm.fleet.draining
        self._farm.forgotten.listed({s: unknown.intersection(ids) for s, ids in answers.items() if s not in draining})
        self._has_listed = True
        return headers

    def _note_unknown(self, folders: Collection[str], headers: dict[str, Header], place: str) -> None:
        """A scan that the ledger lacks is never erased, since these may be its only copies. Health names it."""
        unknown = _unknown(folders, headers)
        if news := sorted(unknown.difference(self._farm.audits.unknown_scans.get(place, ()))):
            text = "The ledger knows no scan for these folders in %s, so they stay until you remove them: %s"
            log.warning(text, place, " ".join(news), extra={"event": "unknown_scans"})
        self._farm.audits.unknown_scans[place] = unknown


def _unknown(folders: Collection[str], headers: dict[str, Header]) -> set[str]:
    others = set(folders) - {header.id for header in headers.values()}
    return {folder for folder in others if re.fullmatch(SCAN_ID_PATTERN, folder)}


def _rest_s(began: float, scans: int, least_s: float) -> float:
    """After a pass over so many scans. Their number bounds it, since a pass may have waited for audits or a pause."""
    longest_s = min(_LONGEST_REST_S, _LEFTOVERS_EVERY_S + _LONGEST_REST_S_A_SCAN * scans)
    return min(longest_s, max(least_s, _REST_FACTOR * (time.monotonic() - began)))
