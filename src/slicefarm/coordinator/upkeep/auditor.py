"""Checks scans against what the stores really hold, and carries out the repairs.

The order within a round keeps drops safe: read the records, list the stores, prove leadership, and only then drop.
A later leader's listings come after that proof, and they void this round's tickets.
"""

import asyncio
import logging
import random
import time
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from slicefarm.blobs.manifests import MANIFEST_MISSING
from slicefarm.blobs.protocol import (
    ARCHIVE_DESCRIPTION,
    Listing,
    summary_of,
)
from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.core.scan_values import UNLOADABLE
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.absences import Absences
from slicefarm.coordinator.core.upkeep.archiving import size_in
from slicefarm.coordinator.core.upkeep.audits import RETRY_S, Impasse, Outcome
from slicefarm.coordinator.core.upkeep.draining import plan_hand_over
from slicefarm.coordinator.core.upkeep.layouts import layout_of
from slicefarm.coordinator.core.upkeep.repair import (
    Repairs,
    holders_lacking,
    holders_of,
    plan_repairs,
    sound_copies,
    spare_manifest,
    spares,
)
from slicefarm.coordinator.core.upkeep.room import Purpose, openings
from slicefarm.coordinator.core.upkeep.targets import Copy, Targets
from slicefarm.coordinator.manifests import Written
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.copier import Copier
from slicefarm.coordinator.upkeep.declarer import declare, describe_moved
from slicefarm.coordinator.upkeep.restored import Restored
from slicefarm.coordinator.upkeep.scrubber import Scrubber
from slicefarm.model.errors import Problem
from slicefarm.model.records import MANIFEST_SLOT, Header, Record, blob_name, blob_slot
from slicefarm.model.segments import is_inner, outer_name
from slicefarm.model.sidecars import SIDECAR_KINDS
from slicefarm.net.complaints import Complaints

log = logging.getLogger(__name__)

_REREAD_S, _REREAD_FACTOR = 3.0, 20
"""Damaged copies of lost data are read again with rests, since a bad sector can keep a drive busy for long."""
_USUAL_BLOB_BYTES = 20_000_000


@dataclass
class _Found:
    kept: dict[str, set[str]] = field(default_factory=dict)
    """If the scan is whole, what each store holds after the drops."""
    has_manifest: bool = True
    """On the stores, whether or not its header names that one."""
    has_sidecars: bool = False
    first_manifest: Written | None = None


class Auditor:
    def __init__(self, term: Term, scrubber: Scrubber) -> None:
        self._term, self._farm, self._stores, self._manifests = term, term.farm, term.stores, term.manifests
        self._complaints, self._broadcast = Complaints(log), Broadcast(term.farm.fleet)
        self._copier, self._restored = Copier(term.stores, term.farm), Restored(term, scrubber)
        self._reread_at: dict[str, float] = {}
        self._planned: dict[str, Counter[str]] = {}
        """By scan, the copies that each store is to get in a round that is under way."""
        self._planning = asyncio.Lock()
        """Several threads would be no quicker, and would leave the event loop too little of the interpreter."""

    async def audit(self, name: str) -> Outcome:
        """One round, for a scan that is on the stores."""
        scan = await self._load(name)
        return scan if isinstance(scan, Outcome) else await self._audit_and_move_out(scan)

    async def _load(self, name: str) -> Stored | Outcome:
        """If its records cannot be had, the round ends here. All its copies stay, and single ones get a second."""
        entry = await self._term.entry(name)
        unasked = {name for name, store in self._farm.fleet.stores.items() if store.lost}
        try:
            return await self._term.scan(name)
        except Problem as problem:
            if problem.code not in (MANIFEST_MISSING, UNLOADABLE) or not entry:
                raise
            failure = problem
        header, salvage, draining = entry.header, self._term.salvage, self._farm.fleet.draining
        records = await salvage.records(header, "")
        listings, _ = await self._broadcast.list_scan(self._stores, header.id)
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
            is_lost = not is_back and unasked.isdisjoint(could_have_it)
            if is_lost and self._farm.config.archive_dir:
                is_lost = not await salvage.archive_may_have_manifest(header)
            self._farm.losses.manifest_missing(name, is_lost, records)
        else:
            self._farm.losses.unreadable(name, False, MANIFEST_SLOT, failure.detail)
        self._term.act()
        targets = self._targets()
        plan = plan_repairs(records, listings, targets, True, draining)
        held = set[str]().union(*(listing.sound | listing.damaged for listing in listings.values()))
        copies = plan.copies or self._hand_over(header.id, held, listings, targets)
        copied = await self._copier.take_a_round(header.id, copies)
        return Outcome(0 if copied else RETRY_S if copies or plan.short else None, plan.at_risk)

    def _hand_over(self, scan_id: str, blobs: set[str], listings: Mapping[str, Listing], to: Targets) -> list[Copy]:
        draining, noted = self._farm.fleet.draining, self._farm.findings.handed_over
        copies, noted[scan_id] = plan_hand_over(blobs, listings, to, draining)
        if not noted[scan_id]:
            del noted[scan_id]
        return copies

    async def hand_over_folder(self, scan_id: str, every_blob: bool = False) -> bool:
        """Of a scan that the ledger lacks, or that the archive cannot vouch for. Returns whether others had it twice.

        A store that is down cannot say what it has, so then `every_blob` must be on two others.
        """
        listings, silent = await self._broadcast.list_scan(self._stores, scan_id)
        leaving = [listing for store, listing in listings.items() if every_blob or store in self._farm.fleet.draining]
        held = set[str]().union(*(listing.sound | listing.damaged for listing in leaving))
        await self._copier.take_a_round(scan_id, self._hand_over(scan_id, held, listings, self._targets()))
        staying = ({*holders} - self._farm.fleet.draining for holders in sound_copies(listings).values())
        return not silent and min(map(self._stores.members.machines, staying), default=0) >= 2

    async def _audit_and_move_out(self, scan: Stored) -> Outcome:
        try:
            outcome = await self._audit(scan, found := _Found())
        finally:
            self._planned.pop(scan.id, None)
        if outcome.again_in_s is None and await self._manifests.relabel(scan):
            return Outcome(0)
        if outcome.again_in_s is not None or not self._farm.catalog.may_move_out(scan) or not scan.header.on_stores:
            if not found.has_manifest:
                await self._manifests.write_spare(scan)
            return outcome
        if not await self._move_out(scan.name, first := found.first_manifest):
            return Outcome(RETRY_S)
        if found.has_sidecars or (found.has_manifest and not (first and scan.header.manifest == first.record)):
            return Outcome(0)  # That round drops what the new manifest replaces.
        if found.kept and (manifest := scan.header.manifest):
            for store in manifest.holders:
                found.kept.setdefault(store, set()).add(blob_name(MANIFEST_SLOT, manifest.digest))
            self._farm.upkeep.layout_found(scan, self._layout(found.kept, ended=True))
        return outcome

    async def _move_out(self, name: str, first: Written | None) -> bool:
        with self._complaints.noting("A manifest stays in the ledger for now"):
            await self._manifests.move_out(await self._term.scan(name), first)
            return True
        return False

    async def _unproven(self, scan: Stored, staying: Mapping[str, set[str]]) -> set[str]:
        """A listing knows only of damage that was noticed. So the copies that stay are read first."""
        sound = await self._read(scan.id, {store: sorted(held) for store, held in staying.items()}, size_in(scan))
        return set[str]().union(*(held.difference(sound.get(store, ())) for store, held in staying.items()))

    async def _read(
        self, scan_id: str, blobs: Mapping[str, list[str]], size_of: Callable[[str], float] = lambda _: 0
    ) -> dict[str, list[str]]:
        """By store, those that its medium has sound, among as many of the first as it had time for."""

        async def read(store: str) -> list[str]:
            own = blobs.get(store)
            return await self._stores.verify(store, scan_id, own, max(map(size_of, own))) if own else []

        return (await self._broadcast.ask("read its copies", read))[0]

    async def _were_sound_after_all(self, scan: Stored, blobs: set[str], listings: Mapping[str, Listing]) -> bool:
        """Of those that are listed as damaged. The error may have passed, or the folder been restored since."""
        began, doubted = time.monotonic(), {store: list(listed.damaged & blobs) for store, listed in listings.items()}
        self._reread_at = {scan_id: at for scan_id, at in self._reread_at.items() if began < at}
        if not any(doubted.values()) or scan.id in self._reread_at:
            return False
        shuffled = {store: random.sample(each, len(each)) for store, each in doubted.items()}
        sound = await self._read(scan.id, shuffled, size_in(scan))
        if not (has_found_some := any(sound.values())):
            self._reread_at[scan.id] = began + max(_REREAD_S, _REREAD_FACTOR * (time.monotonic() - began))
        return has_found_some

    async def _list(self, scan_id: str, records: Mapping[str, Record]) -> tuple[dict[str, Listing], set[str]]:
        """All stores are asked for a repair, and before anything is missed."""
        self._farm.fleet.note_writes(scan_id, holders_of(records))
        if (empty := self._farm.fleet.unlikely_to_hold(scan_id)) and not self._farm.audits.awaits_repair(scan_id):
            listings, silent = await self._broadcast.list_scan(self._stores, scan_id, empty=empty)
            if not await asyncio.to_thread(holders_lacking, records, listings):
                return listings, silent
        return await self._broadcast.list_scan(self._stores, scan_id)

    async def _audit(self, scan: Stored, found: _Found) -> Outcome:
        began, began_s = scan.header, time.monotonic()
        if began.ended and not scan.compacted:
            await self._manifests.require_first(scan)
        await self._term.look_for_frames(scan)
        records = scan.blobs
        listings, silent = await self._list(scan.id, records)
        is_named = MANIFEST_SLOT in records
        if began.ended and not is_named and (spare := spare_manifest(listings)):
            records[MANIFEST_SLOT] = spare
        scan.manifest_holders = records[MANIFEST_SLOT].holders if MANIFEST_SLOT in records else ()
        await declare(self._term, scan, listings)
        if began.ended and self._farm.config.archive_dir and sound_copies(listings, "archiving"):
            self._farm.upkeep.archiving_requested(scan)  # A rebuilt ledger has forgotten that.
        sidecars = spares(listings, "archiving" if MANIFEST_SLOT in records else SIDECAR_KINDS)
        records, found.has_sidecars = records | sidecars, bool(sidecars)
        targets, draining = self._targets(scan), set(self._farm.fleet.draining)
        whole = await self._term.entry(outer_name(scan.name)) if is_inner(scan.id) else None
        is_in_use = self._farm.planner.is_in_use(owner := whole.header if whole else began)
        awaited = self._awaited(silent) if began.ended else set()
        # A damaged ledger may have lost a record of a complete scan. Its blob is then no orphan.
        knows_all = began.ended and not (began.phase == "complete" and _lacks_records(scan))
        running, balancing = owner.phase == "active", self._farm.balancing.is_moving(scan.id) and not is_in_use
        async with self._planning:
            for others in self._planned.values():
                targets.planned.update(others)
            state = knows_all, draining, awaited, running, balancing, is_in_use, began.is_series
            repairs = await asyncio.to_thread(plan_repairs, records, listings, targets, *state)
            self._planned[scan.id] = Counter(copy.target for copy in repairs.copies)
        if repairs.at_risk:
            self._farm.audits.found_at_risk(scan.id)
        absent = {blob_name(slot, records[slot].digest) for slot in (*repairs.lost, *repairs.unreachable)}
        if await self._were_sound_after_all(scan, absent, listings):
            return Outcome(again_in_s=0, at_risk=None)
        relied_on = repairs.relied_on(records, listings, self._copier.slices_copied.pop(scan.id, ()))
        repairs.put_off(await self._unproven(scan, relied_on))
        await describe_moved(self._term, scan, {slot: records[slot] for slot in repairs.holders})
        spared = await self._restored.spare_for_rebuild(scan, repairs, listings) if began.ended else set()
        repairs.copies += self._hand_over(scan.id, repairs.only_damaged(listings) | spared, listings, targets)
        absences = Absences.in_plan(repairs, was_lost=scan.name in self._farm.losses.lost)
        was_seen = scan.id in self._farm.findings.ended_in_archive
        archived = await self._restored.archived(began) if absences.missing or was_seen else set()
        if archived and ARCHIVE_DESCRIPTION in archived and (was_seen or archived & absent):
            stored = {blob_name(slot, it.digest) for slot, it in records.items() if slot in scan.records} - absent
            if await self._restored.adopt_from_archive(scan, archived, stored - archived, began.ended):
                return Outcome(again_in_s=0)
            self._complaints.add("The archive has a scan, but cannot be brought to agree with the ledger", scan.name)
            absences, archived = absences.with_some_archived({*map(blob_slot, archived & absent)}), None
        source, lender = await self._term.sources_of(scan) if absences.missing else (scan, None)
        if (volumes := await self._term.series.to_recompute(scan, absences.missing)) is None:
            source = None
        if self._farm.catalog.in_memory(scan.id) is not scan:
            return Outcome(again_in_s=0, at_risk=None)  # Deleted meanwhile.
        if not self._farm.catalog.sealed <= draining:
            return Outcome(again_in_s=0, at_risk=None)  # The plan may count on a store whose drain has ended since.
        if archived is None and scan.name not in self._farm.losses.lost:
            absences = absences.with_archive_unread()

        is_absent = MANIFEST_SLOT in repairs.lost + repairs.unreachable
        found.has_manifest = MANIFEST_SLOT in records and not is_absent
        manifest_too = (bool(repairs.holders.pop(MANIFEST_SLOT, None)) or is_absent) and is_named
        repairs.holders = {slot: holders for slot, holders in repairs.holders.items() if slot not in sidecars}
        moved = {slot: replace(records[slot], holders=holders) for slot, holders in repairs.holders.items()}
        self._farm.upkeep.copies_moved(
            scan, moved, manifest_too, awaits_a_store=bool(repairs.waiting and awaited - silent)
        )
        if began.ended:
            found.first_manifest = self._manifests.take_first(scan.id, records.get(MANIFEST_SLOT))
        if found.first_manifest and repairs.whole and not silent:
            self._manifests.name_if_current(scan, found.first_manifest)
        self._farm.upkeep.holders_found(scan, repairs.holders, knows_all=began.ended)
        if repairs.whole:
            found.kept = {s: listed.sound.difference(repairs.drops.get(s, ())) for s, listed in listings.items()}
        self._note_layout(scan, began, repairs, found.kept)
        lost, unreachable, unfound = absences
        recomputing = self._farm.restoring.audited(scan, source, lost, unreachable, lender, unfound, volumes or {})
        self._term.act()
        if repairs.copies or any(repairs.drops.values()):
            await self._term.settle()
        all_dropped = await self._copier.drop(scan.id, repairs.drops, listings) and not repairs.unproven
        copied = await self._copier.take_a_round(scan.id, repairs.copies, time.monotonic() - began_s)
        if copied and not began.ended:  # A new disk under an old name changes no record.
            made = ((slot, it.target) for it in repairs.copies if (slot := blob_slot(it.blob)) in records)
            await describe_moved(self._term, scan, {it: records[it] for it, to in made if to in records[it].holders})

        self._farm.findings.lacks_no_copy(scan.name)
        if not copied:
            self._farm.findings.got_no_further(scan.name, scan.id, repairs)
        if repairs.short:
            self._complaints.add("No running store has room for a second copy", f"{repairs.short} in {scan.name!r}")
        unfinished = repairs.copies or repairs.short or recomputing or silent or not all_dropped
        at_risk = repairs.at_risk or recomputing or bool(silent)
        if not (unfinished or repairs.waiting) and (repairs.in_one_rack or repairs.only_twice):
            layout = self._layout({store: it.sound for store, it in listings.items()}, began.ended)
            sizes = {targets.size_of(slot) for slot in (*records, "projections", "slices")}
            holders = {frozenset(record.holders) for record in records.values()}
            spaces = {store: space for store, space in targets.spaces.items() if store in listings}
            return Outcome(impasse=Impasse(layout, holders, sizes, openings(spaces, sizes)))
        return Outcome(0 if copied else RETRY_S if unfinished else None, at_risk)

    def _awaited(self, silent: set[str]) -> set[str]:
        """A store that has just stopped still counts as up."""
        fleet = self._farm.fleet
        return fleet.excused_stores() | self._farm.planner.just_stopped(filter(fleet.is_up, silent))

    def _note_layout(self, scan: Stored, began: Header, repairs: Repairs, kept: dict[str, set[str]]) -> None:
        """The old layout stays for as long as the records name the same holders, so a store's return costs nothing."""
        layout = None if repairs.holders else scan.header.layout
        if began.phase == "active" or (began.ended and not scan.header.manifest):
            layout = None
        elif repairs.whole:
            layout = self._layout(kept, began.ended)
        if layout != scan.header.layout:
            self._farm.upkeep.layout_found(scan, layout)

    def _layout(self, kept: dict[str, set[str]], ended: bool) -> str:
        summaries = {store: summary_of(blobs) for store, blobs in kept.items()}
        return layout_of(summaries, self._stores.members, ended, self._farm.fleet.draining)

    def _targets(self, scan: Stored | None = None) -> Targets:
        """Without the scan, the sizes of its blobs are unknown."""
        size_of = size_in(scan) if scan else lambda _: _USUAL_BLOB_BYTES
        spreading = Purpose.SPREAD if scan and scan.id in self._farm.findings.may_pass_mark else Purpose.MOVE
        return Targets(self._stores.members, self._farm.upkeep.spaces(), size_of, self._copier.shunned, spreading)


def _lacks_records(scan: Stored) -> bool:
    return bool(scan.lacks_slices or (scan.unsaved and not scan.origin))
