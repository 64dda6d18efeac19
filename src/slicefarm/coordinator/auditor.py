"""Checks scans against what the stores really hold, and carries out the repairs.

The order within a round keeps drops safe: read the records, list the stores, prove leadership, and only then drop.
A later leader's listings come after that proof, and they void this round's tickets.
"""

import asyncio
import logging
import math
import time
from collections.abc import Container, Mapping

from msgspec.structs import replace

from slicefarm.blobs.client import Stores
from slicefarm.blobs.manifests import MANIFEST_MISSING
from slicefarm.blobs.protocol import CopyRequest, DropRequest, Listing, summary_of
from slicefarm.coordinator.archiver import Archiver
from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.core.fleet import STORE_LOST_S
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.upkeep.audits import Outcome
from slicefarm.coordinator.core.upkeep.repair import Copy, Repairs, layout_of, plan_repairs
from slicefarm.coordinator.manifests import ManifestWriter
from slicefarm.coordinator.reconciler import Reconciler
from slicefarm.coordinator.scrubber import Scrubber
from slicefarm.coordinator.term import Term
from slicefarm.model.errors import Problem
from slicefarm.model.records import MANIFEST_SLOT, Header, blob_name
from slicefarm.net.complaints import Complaints
from slicefarm.net.loops import run_together

log = logging.getLogger(__name__)

_RETRY_S = 1.0
_IDLE_S = 0.1
_SCANS_AT_ONCE = 4
_AVOID_TARGET_S = 5.0
_FORGIVE_S = 15.0
_COPIES_A_ROUND = 512
_USUAL_BLOB_BYTES = 20_000_000


class Auditor:
    def __init__(self, term: Term, stores: Stores) -> None:
        self._term, self._farm, self._stores = term, term.farm, stores
        self._archiver, self._scrubber = Archiver(term, stores), Scrubber(term, stores)
        self._manifests, self._reconciler = ManifestWriter(term, stores), Reconciler(term, stores)
        self._complaints, self._broadcast = Complaints(log), Broadcast(term.farm.fleet)
        self._archiving = asyncio.Semaphore(_SCANS_AT_ONCE // 2)
        """An archive that hangs must leave turns for repairs."""
        self._failed_targets: dict[str, float] = {}
        self._failing_since: dict[str, float] = {}

    async def keep_auditing(self) -> None:
        while not self._farm.admitting:  # Stores are still reporting in.
            await asyncio.sleep(_IDLE_S)
        turns = (self._keep_taking_turns() for _ in range(_SCANS_AT_ONCE))
        await run_together(self._reconciler.run(), self._scrubber.run(), *turns)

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
                if header.in_archive and self._farm.audits.is_repair(scan_id):
                    self._scrubber.suspect(name)
                if header.in_archive and name in self._farm.losses.lost:
                    return Outcome()  # The stores may hold recomputed slices that the archive still needs.
                if not header.on_stores:
                    await self._term.settle()
                    return await (self._free_stores(name, header) if header.in_archive else self._delete(header))
                if header.ended and await self._reconciler.is_in_order(name, header):
                    return Outcome()
                if scan := await self._load(name):
                    return await (self._archive(scan) if header.archive else self._audit_and_move_out(scan))
        except Problem as problem:
            if problem.code != "deleted":
                self._complaints.add("An audit failed, and will be tried again", f"{scan_id}: {problem}")
            return Outcome(again_in_s=_RETRY_S, at_risk=None)
        return Outcome()

    async def _load(self, name: str) -> Scan | None:
        """None if no running store has its manifest. Then all its copies stay, and single ones get a second."""
        entry = await self._term.entry(name)
        unasked = {name for name, store in self._farm.fleet.stores.items() if store.lost}
        try:
            return await self._term.scan(name)
        except Problem as problem:
            if problem.code != MANIFEST_MISSING or not entry or not (manifest := entry.header.manifest):
                raise
        header, salvage, draining = entry.header, self._term.salvage, self._farm.fleet.draining
        records, listings = await salvage.records(header, ""), await salvage.listings(header)
        self._farm.losses.manifest_missing(name, unasked.isdisjoint(manifest.holders), records)
        self._term.act()
        targets = [store for store in listings if self._has_room(store, _USUAL_BLOB_BYTES)]
        copies = plan_repairs(records, listings, self._stores.nodes, targets, True, draining).copies
        await self._copy(header.id, copies[:_COPIES_A_ROUND], _USUAL_BLOB_BYTES, streams=len(listings))
        return None

    async def _audit_and_move_out(self, scan: Scan) -> Outcome:
        had_blob, kept = scan.header.manifest, dict[str, set[str]]()
        outcome = await self._audit(scan, kept)
        if outcome.again_in_s is None and self._farm.catalog.may_move_out(scan):
            if had_blob:
                return Outcome(0)  # That round drops the old one.
            if not await self._move_out(scan.name):
                return Outcome(_RETRY_S)
            if kept and (manifest := scan.header.manifest):
                for store in manifest.holders:
                    kept.setdefault(store, set()).add(blob_name(MANIFEST_SLOT, manifest.digest))
                self._farm.catalog.change_header(scan, layout=self._layout(kept, ended=True))
        return outcome

    async def _move_out(self, name: str) -> bool:
        with self._complaints.noting("A manifest stays in the ledger for now"):
            await self._manifests.move_out(await self._term.scan(name))
            return True
        return False

    async def _erase(self, header: Header) -> bool:
        return (await self._broadcast.ask("erase a scan", lambda store: self._stores.erase(store, header.id)))[1]

    async def _delete(self, header: Header) -> Outcome:
        self._archiver.forget(header)
        all_erased = await self._erase(header)
        if header.archive and self._farm.config.archive_dir:
            await self._stores.erase_from_archive(self._term.running_tier()[0], header.id)
        return Outcome(None if all_erased else _RETRY_S)

    async def _free_stores(self, name: str, header: Header) -> Outcome:
        """Of an archived scan. Copies that turn up later may be its last sound ones, so the archive is read first."""
        if just_checked := self._archiver.has_checked(header):
            await self._erase(header)
        if not self._farm.config.archive_dir:
            return Outcome()
        if self._archiving.locked():
            return Outcome(_RETRY_S)
        self._archiver.forget(header)
        async with self._archiving:
            if not header.manifest and not await self._move_out(name):
                return Outcome(_RETRY_S)
            if just_checked:
                return Outcome(None if await self._erase(header) else _RETRY_S)
            listings, all_listed = await self._list(header.id)
            held = {store: sorted(listing.sound | listing.damaged) for store, listing in listings.items()}
            if any(held.values()) and not await self._scrubber.vouches_for(name, list(set().union(*held.values()))):
                return Outcome(_RETRY_S)
        await self._term.settle()
        return Outcome(None if await self._drop(header.id, held, listings) and all_listed else _RETRY_S)

    async def _list(self, scan_id: str) -> tuple[dict[str, Listing], bool]:
        return await self._broadcast.ask("list a scan", lambda store: self._stores.list_blobs(store, scan_id))

    async def _unproven(
        self, scan_id: str, blobs: set[str], listings: Mapping[str, Listing], repairs: Repairs
    ) -> set[str]:
        """A listing knows only of damage that was noticed. So the copies that stay are read first."""
        staying = {s: (listed.sound & blobs).difference(repairs.drops.get(s, ())) for s, listed in listings.items()}

        async def read(store: str) -> list[str]:
            return await self._stores.verify(store, scan_id, sorted(staying[store])) if staying.get(store) else []

        sound, _ = await self._broadcast.ask("read the copies that stay", read)
        return set[str]().union(*(held.difference(sound.get(store, ())) for store, held in staying.items()))

    async def _drop(self, scan_id: str, drops: Mapping[str, list[str]], listings: Mapping[str, Listing]) -> bool:
        async def drop(store: str) -> None:
            if blobs := drops.get(store):
                await self._stores.drop(store, DropRequest(scan_id, blobs, listings[store].ticket))
                self._farm.counters["dropped_copies"] += len(blobs)

        return (await self._broadcast.ask("drop needless copies", drop))[1]

    async def _archive(self, scan: Scan) -> Outcome:
        """Until it is archived, the scan is looked after like any other."""
        await self._term.settle()  # Or a deletion under the next leader would not know to clear the archive.
        audited = None
        if self._farm.audits.is_repair(scan.id) or not scan.compacted:
            audited = await self._audit(scan)
        at_risk = audited.at_risk if audited else False
        if self._archiving.locked():
            return Outcome(_RETRY_S, at_risk)
        async with self._archiving:
            if scan.compacted and await self._archiver.take_a_round(scan):
                return Outcome(0, at_risk)
        audited = audited or await self._audit(scan)  # Its slices may still have to move to the tier.
        return Outcome(0 if audited.again_in_s == 0 else _RETRY_S, audited.at_risk)

    async def _audit(self, scan: Scan, kept: dict[str, set[str]] | None = None) -> Outcome:
        """If the scan is whole, `kept` is filled with what each store holds after the drops."""
        began, kept = scan.header, {} if kept is None else kept
        if began.ended and not scan.compacted:
            await self._term.settle()  # After that no store can add a frame.
        await self._term.look_for_frames(scan)
        records = scan.blobs
        listings, all_listed = await self._list(scan.id)
        fleet, blob_bytes, nodes = self._farm.fleet, scan.blob_bytes, self._stores.nodes
        running = not began.ended or self._farm.catalog.users_of(scan)
        # Old scans leave the room that running ones were promised.
        needed_bytes = blob_bytes + (0 if running else self._promised_bytes() / max(1, len(listings)))
        targets = [store for store in listings if self._has_room(store, needed_bytes)]
        awaited = set() if running else self._awaited(listings)
        repairs = await asyncio.to_thread(
            plan_repairs, records, listings, nodes, targets, began.ended, set(fleet.draining), awaited
        )
        repairs.put_off(await self._unproven(scan.id, repairs.relied_on(records), listings, repairs))
        source, lender = await self._term.sources_of(scan) if repairs.lost else (scan, None)
        if self._farm.catalog.in_memory(scan.id) is not scan:
            return Outcome(again_in_s=0, at_risk=None)  # Deleted meanwhile.

        lost, unreachable = ([s for s in slots if s != MANIFEST_SLOT] for slots in (repairs.lost, repairs.unreachable))
        manifest_too = (
            bool(repairs.holders.pop(MANIFEST_SLOT, None)) or MANIFEST_SLOT in repairs.lost + repairs.unreachable
        )
        moved = {slot: replace(records[slot], holders=holders) for slot, holders in repairs.holders.items()}
        self._farm.copies_moved(scan, moved, manifest_too, awaits_a_store=bool(repairs.waiting))
        if began.ended:
            self._farm.catalog.compact(scan)
        else:
            self._farm.catalog.save_records(scan, repairs.holders)
        if repairs.whole:
            kept |= {store: listed.sound.difference(repairs.drops.get(store, ())) for store, listed in listings.items()}
        self._note_layout(scan, began, repairs, kept)
        recomputing = self._farm.restoring.audited(scan, source, lost, unreachable, lender)
        self._term.act()
        if repairs.copies or any(repairs.drops.values()):
            await self._term.settle()
        all_dropped = await self._drop(scan.id, repairs.drops, listings) and not repairs.unproven
        copied = await self._copy(scan.id, repairs.copies[:_COPIES_A_ROUND], blob_bytes, streams=len(listings))

        if repairs.short:
            self._complaints.add("No running store has room for a second copy", f"{repairs.short} in {scan.name!r}")
        unfinished = repairs.copies or repairs.short or recomputing or not (all_listed and all_dropped)
        at_risk = repairs.at_risk or recomputing or not all_listed
        return Outcome(0 if copied else _RETRY_S if unfinished else None, at_risk)

    def _awaited(self, listed: Container[str]) -> set[str]:
        """A store that has just stopped still counts as up. One that keeps reporting but cannot list gets no grace."""
        fleet, since = self._farm.fleet, self._failing_since
        failing = [name for name in fleet.stores if name not in listed and fleet.is_up(name)]
        for name in failing:
            if fleet.now_s - since.get(name, -math.inf) > _FORGIVE_S:
                since[name] = fleet.now_s
        return fleet.excused_stores() | {name for name in failing if fleet.now_s - since[name] < STORE_LOST_S}

    def _note_layout(self, scan: Scan, began: Header, repairs: Repairs, kept: dict[str, set[str]]) -> None:
        """The old layout stays for as long as the records name the same holders, so a store's return costs nothing."""
        layout = None if repairs.holders else scan.header.layout
        if began.phase == "active" or (began.ended and not scan.header.manifest):
            layout = None
        elif repairs.whole:
            layout = self._layout(kept, began.ended)
        if layout != scan.header.layout:
            self._farm.catalog.change_header(scan, layout=layout)

    def _layout(self, kept: dict[str, set[str]], ended: bool) -> str:
        return layout_of({store: summary_of(blobs) for store, blobs in kept.items()}, self._stores.nodes, ended)

    async def _copy(self, scan_id: str, copies: list[Copy], blob_bytes: int, streams: int) -> int:
        waiting, copied, failed = iter(copies), 0, set[str]()

        async def stream() -> None:
            nonlocal copied
            for copy in waiting:
                if failed.isdisjoint([copy.source, copy.target]):
                    try:
                        await self._stores.copy(copy.source, CopyRequest(scan_id, copy.blob, copy.target), blob_bytes)
                        copied += 1
                    except Problem as problem:
                        self._complaints.add(f"Cannot copy from {copy.source} to {copy.target}", problem)
                        failed.add(copy.target)

        await asyncio.gather(*(stream() for _ in range(streams)))
        self._failed_targets |= dict.fromkeys(failed, time.monotonic() + _AVOID_TARGET_S)
        self._farm.counters["repair_copies"] += copied
        return copied

    def _promised_bytes(self) -> float:
        """For both copies of all that running scans have still to save."""
        return 2 * sum(
            len(scan.unsaved) * scan.settings.frame_bytes + len(scan.unpublished) * scan.settings.packed_slice_bytes
            for scan in self._farm.catalog.active()
        )

    def _has_room(self, store: str, size_bytes: float) -> bool:
        report = self._farm.fleet.stores[store].report
        return bool(report and report.free_bytes > size_bytes) and self._failed_targets.get(store, 0) < time.monotonic()
