"""Checks scans against what the stores really hold, and carries out the repairs.

The order within a round keeps drops safe: read the records, list the stores, prove leadership, and only then drop.
A later leader's listings come after that proof, and they void this round's tickets.
"""

import asyncio
import logging
import math
import random
import time
import traceback
from collections.abc import Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from slicefarm.blobs.client import Stores
from slicefarm.blobs.manifests import MANIFEST_MISSING
from slicefarm.blobs.protocol import (
    ARCHIVE_DESCRIPTION,
    NOT_SOLE_OWNER,
    ArchiveErasure,
    DropRequest,
    Listing,
    summary_of,
)
from slicefarm.coordinator.archiver import Archiver
from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.copier import Copier
from slicefarm.coordinator.core.fleet import STORE_LOST_S
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.scan_values import UNLOADABLE, build_scan
from slicefarm.coordinator.core.upkeep.archiving import has_more_of
from slicefarm.coordinator.core.upkeep.audits import Outcome
from slicefarm.coordinator.core.upkeep.draining import plan_hand_over
from slicefarm.coordinator.core.upkeep.repair import Copy, Repairs, Targets, layout_of, plan_repairs, spare_manifest
from slicefarm.coordinator.manifests import Written
from slicefarm.coordinator.reconciler import Reconciler
from slicefarm.coordinator.scrubber import Scrubber
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.watcher import Watcher
from slicefarm.model.errors import Problem
from slicefarm.model.old_formats import (
    predates_archive_owners,
)
from slicefarm.model.records import MANIFEST_SLOT, Header, blob_name, blob_slot
from slicefarm.net.complaints import Complaints
from slicefarm.net.loops import run_together

log = logging.getLogger(__name__)

_RETRY_S, _RETRY_AN_ERROR_S = 1.0, 10.0
_IDLE_S = 0.1
_GIVE_WAY_S, _FREEING_WAITS_S = 3 * _RETRY_S, 10.0
_SCANS_AT_ONCE, _TINY_SCANS_AT_ONCE = 4, 64
_REREAD_S, _REREAD_FACTOR = 3.0, 20
"""Damaged copies of lost data are read again with rests, since a bad sector can keep a drive busy for long."""
_FORGIVE_S = 15.0
_ERASURE_OVERDUE_S = 30.0
"""Health tells of one that has failed for so long. A restart or a takeover fails some in passing."""
_WAITING_REST_S, _WAITING_REST_S_A_SCAN = 5.0, 0.2
"""Between the audits of a scan that waits for the archive. Thousands may wait."""
_USUAL_BLOB_BYTES = 20_000_000


@dataclass
class _Found:
    kept: dict[str, set[str]] = field(default_factory=dict)
    """If the scan is whole, what each store holds after the drops."""
    has_manifest: bool = True
    """On the stores, whether or not its header names that one."""
    first_manifest: Written | None = None


class Auditor:
    def __init__(self, term: Term, stores: Stores) -> None:
        self._term, self._farm, self._stores = term, term.farm, stores
        self._archiver, self._scrubber = Archiver(term, stores), Scrubber(term, stores)
        self._manifests, self._reconciler = term.manifests, Reconciler(term, stores)
        self._complaints, self._broadcast = Complaints(log), Broadcast(term.farm.fleet)
        self._archiving = asyncio.Semaphore(_SCANS_AT_ONCE // 2)
        """An archive that hangs must leave turns for repairs."""
        self._giving_way_until = 0.0
        self._freeing_waits_since: dict[str, float] = {}
        self._waiting_audit_at: dict[str, float] = {}
        self._gone_from_archive: set[str] = set()
        """Deleted scans that only some store still holds. Their retries must not keep archiving from its turn."""
        self._copier, self._watcher = Copier(stores, term.farm), Watcher(term.farm, stores)
        self._reread_at: dict[str, float] = {}
        self._failing_since: dict[str, float] = {}
        self._erasing_since: dict[str, float] = {}

    async def keep_auditing(self) -> None:
        while not self._farm.staffing.admitting:  # Stores are still reporting in.
            await asyncio.sleep(_IDLE_S)
        turns = [self._keep_taking_turns() for _ in range(_SCANS_AT_ONCE)] + [self._keep_taking_tiny_turns()]
        await run_together(self._reconciler.run(), self._watcher.run(), self._scrubber.run(), *turns)

    async def _keep_taking_turns(self) -> None:
        audits, fleet = self._farm.audits, self._farm.fleet
        while True:
            if scan_id := audits.begin_next(fleet.now_s):
                outcome = await self._take_turn(scan_id)
                audits.finished(scan_id, outcome, fleet.now_s)
            else:
                await asyncio.sleep(_IDLE_S)

    async def _keep_taking_tiny_turns(self) -> None:
        audits, fleet, free = self._farm.audits, self._farm.fleet, asyncio.Semaphore(_TINY_SCANS_AT_ONCE)

        async def take(scan_id: str) -> None:
            outcome = await self._take_turn(scan_id)
            audits.finished(scan_id, outcome, fleet.now_s)
            free.release()

        async with asyncio.TaskGroup() as turns:
            while await free.acquire():
                while not (scan_id := audits.begin_tiny(fleet.now_s)):
                    await asyncio.sleep(_IDLE_S)
                turns.create_task(take(scan_id))

    async def _take_turn(self, scan_id: str) -> Outcome:
        """Whatever else a store has is not ours to touch."""
        try:
            for name, header in (await self._term.history.named([scan_id])).items():
                if header.in_archive and self._farm.audits.is_repair(scan_id):
                    self._scrubber.suspect(name)
                if header.in_archive and name in self._farm.losses and self._farm.fleet.draining:
                    await self._hand_over_leftovers(header)
                if header.in_archive and name in self._farm.losses.lost:
                    return Outcome()  # The stores may hold recomputed slices that the archive still needs.
                if not header.on_stores:
                    self._waiting_audit_at.pop(scan_id, None)
                    await self._term.settle()
                    return await (self._free_stores(name, header) if header.in_archive else self._delete(header))
                if header.ended and await self._reconciler.is_in_order(name, header):
                    return Outcome()
                if scan := await self._load(name):
                    return await (self._archive(scan) if header.archive else self._audit_and_move_out(scan))
        except Problem as problem:
            if problem.code != "deleted":
                self._complaints.add("An audit failed, and will be tried again", f"{scan_id}: {problem}")
            return Outcome(again_in_s=_RETRY_S if problem.status != 500 else _RETRY_AN_ERROR_S, at_risk=None)
        except Exception:  # It would end this leader, and then each of the next.
            self._complaints.add("An audit met an error. Please report it", f"{scan_id}: {traceback.format_exc()}")
            return Outcome(again_in_s=_RETRY_AN_ERROR_S, at_risk=None)
        return Outcome()

    async def _load(self, name: str) -> Scan | None:
        """None if its records cannot be had. Then all its copies stay, and single ones get a second."""
        entry = await self._term.entry(name)
        unasked = {name for name, store in self._farm.fleet.stores.items() if store.lost}
        try:
            return await self._term.scan(name)
        except Problem as problem:
            if problem.code not in (MANIFEST_MISSING, UNLOADABLE) or not entry:
                raise
            failure = problem
        header, salvage, draining = entry.header, self._term.salvage, self._farm.fleet.draining
        records, listings = await salvage.records(header, ""), await salvage.listings(header)
        if failure.code == MANIFEST_MISSING and (manifest := header.manifest):
            could_have_it = {*manifest.holders, *self._stores.members.in_zone("tier")} - (
                draining - {*manifest.holders}
            )
            # It is read again, since a store may have got its files back between the first read and the listing.
            blob = blob_name(MANIFEST_SLOT, manifest.digest)
            sound = await self._read(
                header.id, {s: [blob] for s, it in listings.items() if blob in it.sound | it.damaged}
            )
            # Such as one that cannot read the scan's folder.
            unasked |= self._farm.fleet.stores.keys() - (listings.keys() & sound)
            is_back = any(sound.values())
            is_lost = not is_back and unasked.isdisjoint(could_have_it) and await self._archived(header) is not None
            self._farm.losses.manifest_missing(name, is_lost, records)
        else:
            self._farm.losses.unreadable(name, False, MANIFEST_SLOT, failure.detail)
        self._term.act()
        targets = self._targets()
        plan = plan_repairs(records, listings, targets, True, draining)
        held = set[str]().union(*(listing.sound | listing.damaged for listing in listings.values()))
        copies = plan.copies or self._hand_over(header.id, held, listings, targets)
        await self._copier.take_a_round(header.id, copies, streams=len(listings))
        return None

    def _hand_over(self, scan_id: str, blobs: set[str], listings: Mapping[str, Listing], to: Targets) -> list[Copy]:
        draining, noted = self._farm.fleet.draining, self._farm.audits.handed_over
        copies, noted[scan_id] = plan_hand_over(blobs, listings, to, draining)
        if not noted[scan_id]:
            del noted[scan_id]
        return copies

    async def _hand_over_leftovers(self, header: Header) -> None:
        """The stores keep their copies of an archived scan for as long as the archive cannot vouch for it."""
        listings, _ = await self._broadcast.list_scan(self._stores, header.id)
        leaving = [listings[store] for store in self._farm.fleet.draining if store in listings]
        held = set[str]().union(*(listing.sound | listing.damaged for listing in leaving))
        targets = self._targets()
        copies = self._hand_over(header.id, held, listings, targets)
        await self._copier.take_a_round(header.id, copies, streams=len(listings))

    async def _archived(self, header: Header) -> set[str] | None:
        return await self._term.salvage.archived(header) if self._farm.config.archive_dir else set()

    async def _audit_and_move_out(self, scan: Scan) -> Outcome:
        outcome = await self._audit(scan, found := _Found())
        if outcome.again_in_s is not None or not self._farm.catalog.may_move_out(scan) or not scan.header.on_stores:
            await self._keep_a_spare(scan, found)
            return outcome
        if not await self._move_out(scan.name, first := found.first_manifest):
            return Outcome(_RETRY_S)
        if found.has_manifest and not (first and scan.header.manifest == first.record):
            return Outcome(0)  # That round drops the earlier one.
        if found.kept and (manifest := scan.header.manifest):
            for store in manifest.holders:
                found.kept.setdefault(store, set()).add(blob_name(MANIFEST_SLOT, manifest.digest))
            self._farm.upkeep.layout_found(scan, self._layout(found.kept, ended=True))
        return outcome

    async def _keep_a_spare(self, scan: Scan, found: _Found) -> None:
        if not found.has_manifest:
            with self._complaints.noting("A scan has its manifest only in the ledger for now"):
                await self._manifests.write_spare(scan)

    async def _move_out(self, name: str, first: Written | None = None) -> bool:
        with self._complaints.noting("A manifest stays in the ledger for now"):
            await self._manifests.move_out(await self._term.scan(name), first)
            return True
        return False

    async def _erase(self, header: Header) -> bool:
        return (await self._broadcast.ask("erase a scan", lambda store: self._stores.erase(store, header.id)))[1]

    async def _delete(self, header: Header) -> Outcome:
        self._archiver.forget(header)
        self._manifests.take_first(header.id)
        self._freeing_waits_since.pop(header.id, None)
        self._farm.audits.handed_over.pop(header.id, None)
        all_erased = await self._erase(header)
        may_be_there = header.archive and header.id not in self._gone_from_archive
        if self._farm.config.archive_dir and (may_be_there or header.id in self._reconciler.left_in_archive):
            if self._archiving.locked():
                self._giving_way_until = time.monotonic() + _GIVE_WAY_S
                return Outcome(_RETRY_S)
            async with self._archiving:
                await self._erase_from_archive(header)
            self._reconciler.left_in_archive.discard(header.id)
            self._gone_from_archive.add(header.id)
        if all_erased:
            self._gone_from_archive.discard(header.id)
        return Outcome(None if all_erased else _RETRY_S)

    async def _erase_from_archive(self, header: Header) -> None:
        """If it must stay, the next search of the archive brings it up again."""
        erasure, kept = ArchiveErasure(header.id, predates_archive_owners(header)), self._farm.audits.kept_in_archive
        since_s = self._erasing_since.setdefault(header.id, self._farm.fleet.now_s)
        try:
            await self._stores.erase_from_archive(self._term.running_tier()[0], erasure)
            kept.pop(header.id, None)
        except Problem as problem:
            if problem.code != NOT_SOLE_OWNER:
                if self._farm.fleet.now_s - since_s >= _ERASURE_OVERDUE_S:
                    kept[header.id] = f"The stores cannot erase the folders named {header.id}. {problem.detail}"
                raise
            self._complaints.add("A deleted scan stays in the archive", problem)
            kept[header.id] = problem.detail
        self._erasing_since.pop(header.id, None)

    def _archive_is_taken(self) -> bool:
        """Archiving takes round after round, so it gives way to a deletion that was turned back."""
        return self._archiving.locked() or time.monotonic() < self._giving_way_until

    def _freeing_must_wait(self, scan_id: str) -> bool:
        """Archiving gives way to that too, but not at once, or it would pause after every scan."""
        now = time.monotonic()
        is_overdue = now - (since := self._freeing_waits_since.pop(scan_id, now)) >= _FREEING_WAITS_S
        if must_wait := self._archiving.locked() if is_overdue else self._archive_is_taken():
            self._freeing_waits_since[scan_id] = since
            self._giving_way_until = now + _GIVE_WAY_S if is_overdue else self._giving_way_until
        return must_wait

    async def _free_stores(self, name: str, header: Header) -> Outcome:
        """Of an archived scan. Copies that turn up later may be its last sound ones, so the archive is read first."""
        if just_checked := self._archiver.has_checked(header):
            await self._erase(header)
        if not self._farm.config.archive_dir:
            return Outcome()
        if self._freeing_must_wait(header.id):
            return Outcome(_RETRY_S)
        self._archiver.forget(header)
        async with self._archiving:
            # Room comes first, since the manifest goes to the archive by way of a store's disk.
            had_copies, is_done = (True, True) if just_checked else await self._drop_vouched_for(name, header)
            if not header.manifest:
                if not await self._move_out(name):
                    return Outcome(_RETRY_S)
                scan = await self._term.scan(name)  # A re-run may be keeping its values in the ledger.
                await self._keep_a_spare(scan, _Found(has_manifest=not had_copies))
                if not just_checked and (had_copies or scan.header.manifest):
                    return Outcome(0 if is_done else _RETRY_S)  # That round drops the manifest's passing copy.
        if just_checked:
            is_done = await self._erase(header)
        return Outcome(None if is_done else _RETRY_S)

    async def _drop_vouched_for(self, name: str, header: Header) -> tuple[bool, bool]:
        """Returns whether frames or slices were to be dropped, and whether nothing is left."""
        listings, silent = await self._broadcast.list_scan(self._stores, header.id)
        held = {store: sorted(listing.sound | listing.damaged) for store, listing in listings.items()}
        if (blobs := list(set[str]().union(*held.values()))) and not await self._scrubber.vouches_for(name, blobs):
            return False, False
        await self._term.settle()
        all_dropped = await self._drop(header.id, held, listings)
        return any(blob_slot(blob) != MANIFEST_SLOT for blob in blobs), all_dropped and not silent

    async def _unproven(
        self, scan_id: str, blobs: set[str], listings: Mapping[str, Listing], repairs: Repairs
    ) -> set[str]:
        """A listing knows only of damage that was noticed. So the copies that stay are read first."""
        staying = {s: (listed.sound & blobs).difference(repairs.drops.get(s, ())) for s, listed in listings.items()}
        sound = await self._read(scan_id, {store: sorted(held) for store, held in staying.items()})
        return set[str]().union(*(held.difference(sound.get(store, ())) for store, held in staying.items()))

    async def _read(self, scan_id: str, blobs: Mapping[str, list[str]]) -> dict[str, list[str]]:
        """By store, those that its medium has sound, among as many of the first as it had time for."""

        async def read(store: str) -> list[str]:
            return await self._stores.verify(store, scan_id, blobs[store]) if blobs.get(store) else []

        return (await self._broadcast.ask("read its copies", read))[0]

    async def _were_sound_after_all(self, scan: Scan, blobs: set[str], listings: Mapping[str, Listing]) -> bool:
        """Of those that are listed as damaged. The error may have passed, or the folder been restored since."""
        began, doubted = time.monotonic(), {store: list(listed.damaged & blobs) for store, listed in listings.items()}
        self._reread_at = {scan_id: at for scan_id, at in self._reread_at.items() if began < at}
        if not any(doubted.values()) or scan.id in self._reread_at:
            return False
        sound = await self._read(scan.id, {store: random.sample(each, len(each)) for store, each in doubted.items()})
        if not (has_found_some := any(sound.values())):
            self._reread_at[scan.id] = began + max(_REREAD_S, _REREAD_FACTOR * (time.monotonic() - began))
        return has_found_some

    async def _adopt_from_archive(self, scan: Scan, archived: set[str], unarchived: set[str], had_ended: bool) -> bool:
        """It was archived after the ledger's backup was taken. No store's copy goes before the archive is read.

        Returns False, with nothing changed, if the archive has more of it and no manifest that agrees with the ledger.
        So it does if the archive does not take what the stores have got since, which is `unarchived`.
        """
        ended: Scan | None = scan
        if has_more_of(scan, archived):
            values = await self._term.salvage.archived_manifest(scan.header, archived)
            ended = await asyncio.to_thread(build_scan, scan.name, scan.header, values) if values else None
        if self._farm.catalog.in_memory(scan.id) is not scan:
            return True  # Deleted meanwhile.
        if not ended or not scan.agrees_with(ended):
            return False
        if had_ended or not (scan.header.ended or ended.unpublished):
            if unarchived:
                await self._scrubber.collect_from_stores(scan, sorted(unarchived))
                return not unarchived.isdisjoint(await self._archived(scan.header) or ())
            self._archiver.forget(scan.header)
            self._reconciler.ended_in_archive.discard(scan.id)
            self._farm.upkeep.scan_found_in_archive(scan, ended)
            self._scrubber.suspect(scan.name)
        else:
            self._farm.lifecycle.scan_cancelled(scan)  # The next round knows of every frame that was saved meanwhile.
        self._term.act()
        return True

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
        if self._farm.audits.is_repair(scan.id) or not scan.compacted or self._has_waited_long(scan.id):
            audited = await self._audit(scan, found := _Found())
            if audited.again_in_s != 0:
                self._waiting_audit_at.pop(scan.id, None)
            await self._keep_a_spare(scan, found)
            if not scan.header.on_stores:
                return audited
        at_risk = audited.at_risk if audited else False
        if self._archive_is_taken():
            return Outcome(_RETRY_S, at_risk)
        async with self._archiving:
            if scan.compacted and await self._archiver.take_a_round(scan):
                return Outcome(0, at_risk)
        if not audited:
            audited = await self._audit(scan, found := _Found())  # Its slices may still have to move to the tier.
            await self._keep_a_spare(scan, found)
        return Outcome(0 if audited.again_in_s == 0 else _RETRY_S, audited.at_risk)

    def _has_waited_long(self, scan_id: str) -> bool:
        """For the archive, since it was last audited. A drain or a vanished copy must not wait for that too."""
        now, rest_s = self._farm.fleet.now_s, _WAITING_REST_S + _WAITING_REST_S_A_SCAN * len(self._waiting_audit_at)
        return self._archive_is_taken() and now >= self._waiting_audit_at.setdefault(scan_id, now + rest_s)

    async def _audit(self, scan: Scan, found: _Found) -> Outcome:
        began = scan.header
        if began.ended and not scan.compacted:
            await self._manifests.require_first(scan)
        await self._term.look_for_frames(scan)
        records = scan.blobs
        listings, silent = await self._broadcast.list_scan(self._stores, scan.id)
        is_named = MANIFEST_SLOT in records
        if began.ended and not is_named and (spare := spare_manifest(listings)):
            records[MANIFEST_SLOT] = spare
        targets, draining = self._targets(scan), set(self._farm.fleet.draining)
        awaited = set() if not began.ended or self._farm.catalog.users_of(scan) else self._awaited(silent)
        # A damaged ledger may have lost a record of a complete scan. Its blob is then no orphan.
        knows_all = began.ended and not (began.phase == "complete" and _lacks_records(scan))
        repairs = await asyncio.to_thread(
            plan_repairs, records, listings, targets, knows_all, draining, awaited, running=began.phase == "active"
        )
        if repairs.at_risk:
            self._farm.audits.found_at_risk(scan.id)
        absent = {blob_name(slot, records[slot].digest) for slot in (*repairs.lost, *repairs.unreachable)}
        if await self._were_sound_after_all(scan, absent, listings):
            return Outcome(again_in_s=0, at_risk=None)
        repairs.put_off(await self._unproven(scan.id, repairs.relied_on(records), listings, repairs))
        repairs.copies += self._hand_over(scan.id, repairs.only_damaged(listings), listings, targets)
        lost, unreachable, unfound = (
            [slot for slot in slots if slot != MANIFEST_SLOT]
            for slots in (repairs.lost, repairs.unreachable, repairs.unfound)
        )
        if scan.name in self._farm.losses.lost:  # A store that has gone silent since brings nothing back.
            lost, unreachable, unfound = lost + unfound, list({*unreachable} - {*unfound}), []
        was_seen = scan.id in self._reconciler.ended_in_archive
        archived = await self._archived(began) if lost or unfound or was_seen else set()
        if archived and ARCHIVE_DESCRIPTION in archived and (was_seen or archived & absent):
            stored = {blob_name(slot, it.digest) for slot, it in records.items() if slot != MANIFEST_SLOT} - absent
            if await self._adopt_from_archive(scan, archived, stored - archived, began.ended):
                return Outcome(again_in_s=0)
            self._complaints.add("The archive has a scan, but cannot be brought to agree with the ledger", scan.name)
            archived = None
        source, lender = await self._term.sources_of(scan) if lost or unfound else (scan, None)
        if self._farm.catalog.in_memory(scan.id) is not scan:
            return Outcome(again_in_s=0, at_risk=None)  # Deleted meanwhile.
        if not self._farm.catalog.sealed <= draining:
            return Outcome(again_in_s=0, at_risk=None)  # The plan may count on a store whose drain has ended since.
        if archived is None and scan.name not in self._farm.losses.lost and any(map(_is_a_frame, lost)):
            lost, unreachable = [], unreachable + lost  # The archive may have them.

        is_absent = MANIFEST_SLOT in repairs.lost + repairs.unreachable
        found.has_manifest = MANIFEST_SLOT in records and not is_absent
        manifest_too = (bool(repairs.holders.pop(MANIFEST_SLOT, None)) or is_absent) and is_named
        moved = {slot: replace(records[slot], holders=holders) for slot, holders in repairs.holders.items()}
        self._farm.upkeep.copies_moved(
            scan, moved, manifest_too, awaits_a_store=bool(repairs.waiting and awaited - silent)
        )
        self._farm.upkeep.holders_found(scan, repairs.holders, knows_all=began.ended)
        if began.ended:
            found.first_manifest = self._manifests.take_first(scan.id, records.get(MANIFEST_SLOT))
        if repairs.whole:
            found.kept = {s: listed.sound.difference(repairs.drops.get(s, ())) for s, listed in listings.items()}
        self._note_layout(scan, began, repairs, found.kept)
        recomputing = self._farm.restoring.audited(scan, source, lost, unreachable, lender, unfound)
        self._term.act()
        if repairs.copies or any(repairs.drops.values()):
            await self._term.settle()
        all_dropped = await self._drop(scan.id, repairs.drops, listings) and not repairs.unproven
        copied = await self._copier.take_a_round(scan.id, repairs.copies, streams=len(listings))

        if repairs.short:
            self._complaints.add("No running store has room for a second copy", f"{repairs.short} in {scan.name!r}")
        unfinished = repairs.copies or repairs.short or recomputing or silent or not all_dropped
        at_risk = repairs.at_risk or recomputing or bool(silent)
        return Outcome(0 if copied else _RETRY_S if unfinished else None, at_risk)

    def _awaited(self, silent: set[str]) -> set[str]:
        """A store that has just stopped still counts as up. One that keeps reporting but cannot list gets no grace."""
        fleet, since = self._farm.fleet, self._failing_since
        failing = list(filter(fleet.is_up, silent))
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
            self._farm.upkeep.layout_found(scan, layout)

    def _layout(self, kept: dict[str, set[str]], ended: bool) -> str:
        return layout_of({store: summary_of(blobs) for store, blobs in kept.items()}, self._stores.members, ended)

    def _targets(self, scan: Scan | None = None) -> Targets:
        """Without the scan, the sizes of its blobs are unknown."""

        def size_of(slot: str) -> float:
            if not scan:
                return _USUAL_BLOB_BYTES
            return scan.settings.frame_bytes if _is_a_frame(slot) else scan.settings.packed_slice_bytes

        return Targets(self._stores.members, self._farm.upkeep.spaces(), size_of, self._copier.shunned)


def _lacks_records(scan: Scan) -> bool:
    return bool(scan.unpublished or (scan.unsaved and not scan.origin))


def _is_a_frame(slot: str) -> bool:
    return not slot.startswith("slices/")
