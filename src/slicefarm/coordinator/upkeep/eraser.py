"""Erases deleted scans, and the stores' copies of archived ones. The ledger has the reason before anything goes."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from slicefarm.blobs.protocol import NOT_SOLE_OWNER, ArchiveErasure, Erasure
from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.core.upkeep.audits import RETRY_S, Outcome
from slicefarm.coordinator.core.upkeep.deletions import speak_for_a_machine, speak_for_the_archive
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.copier import Copier
from slicefarm.coordinator.upkeep.scrubber import Scrubber
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.labels import Tombstone
from slicefarm.model.moments import UNATTENDED, LedgerMoment
from slicefarm.model.old_formats import predates_archive_owners
from slicefarm.model.records import MANIFEST_SLOT, Header, blob_slot
from slicefarm.model.segments import is_inner, outer_id, outer_name
from slicefarm.net.complaints import Complaints
from slicefarm.net.hedging import Hedger

log = logging.getLogger(__name__)

_BURY_WITHIN_S, _BURY_AGAIN_S = 5.0, 0.1
_ERASURE_OVERDUE_S = 30.0
"""Health tells of one that has failed for so long. A restart or a takeover fails some in passing."""


@dataclass
class _Answers:
    attended: set[str]
    kept: set[str]
    """The stores that have the scan, and did not attend."""
    answered: set[str]
    are_all: bool


async def confirm_deletions(term: Term) -> None:
    """Deletes those in doubt once more, with all that run now taking part."""
    await term.settle()
    for name in list(term.farm.findings.unconfirmed):
        if entry := await term.entry(name):
            term.farm.upkeep.deletion_confirmed(entry, term.ledger.last_call)


async def delete(term: Term, name: str, token: str, only_if: Callable[[Header], bool] = lambda _: True) -> None:
    await term.settle()  # Every store that has been served so far can then tell that it took part.
    if (entry := await term.entry(name)) and entry.header.phase == "deleted":  # The first request may have got a 503.
        await bury(term, name, entry.header, is_repeat=True)
    if only_if(header := term.farm.catalog.header(name)):
        assert entry
        term.farm.lifecycle.scan_deleted(term.farm.catalog.in_memory(header.id) or entry, term.ledger.last_call, token)
        await term.outlast_viewers(name)
        await bury(term, name, entry.header)


async def bury(term: Term, name: str, header: Header, is_repeat: bool = False) -> None:
    """Before a deletion is answered, so that no rebuilt ledger undoes it. Raises a 503 if no store takes note.

    Full stores do once the erasure has made room. A deletion from another run of the ledger is left to that erasure,
    which knows whether they took part in it.
    """
    await term.settle()
    tombstone, hedger = Tombstone(header.id, name, header.deleted_at), Hedger(machine_of=term.stores.members.machine_of)
    deadline, stores = time.monotonic() + _BURY_WITHIN_S, term.running_tier()
    if not header.deleted_at or (header.deleted_at[0] != term.ledger.last_call[0] and is_repeat):
        return
    while time.monotonic() < deadline:
        for need in (2, 1):
            with contextlib.suppress(Problem, TimeoutError):
                async with asyncio.timeout(RETRY_S):
                    await hedger.ask(stores, lambda store: term.stores.bury(store, tombstone), 0, need=need)
                    return
        await asyncio.sleep(_BURY_AGAIN_S)
    raise unavailable(f"No store has taken note of the deletion of {name!r} yet, so a restore could undo it.")


class Eraser:
    def __init__(self, term: Term, scrubber: Scrubber) -> None:
        self._term, self._farm, self._stores, self._scrubber = term, term.farm, term.stores, scrubber
        self._complaints, self._broadcast = Complaints(log), Broadcast(term.farm.fleet)
        self._copier = Copier(term.stores, term.farm)
        self._being_erased: set[str] = set()
        """Deleted scans that some store still holds. Their retries must not keep archiving from its turns."""
        self._failing_since: dict[str, float] = {}

    async def erase_deleted(self, name: str, header: Header) -> Outcome:
        self._term.manifests.take_first(header.id)
        self._farm.findings.handed_over.pop(header.id, None)
        if header.archive and self._farm.config.archive_dir and header.id not in self._being_erased:
            self._farm.audits.add_in_archive(header.id, erasing=True)
        self._being_erased.add(header.id)
        await self._term.settle()
        answers = await self._ask_stores(header.id, header.deleted_at)
        attended = answers.attended
        if answers.kept:
            answers = await self._ask_stores(header.id, header.deleted_at, may_inherit=True)
        is_proven = answers.kept and speak_for_a_machine(self._stores.members, answers.attended)
        if is_proven and await self._mark(answers.kept, Tombstone(outer_id(header.id), outer_name(name), None)):
            answers = await self._ask_stores(header.id, self._term.ledger.last_call)
            if answers.kept:  # It was first served only after that call.
                return Outcome(RETRY_S)
        self._farm.upkeep.deletion_answered(name, answers.answered, answers.kept)
        self._term.act()
        if not is_inner(header.id):  # A trial's deletion must leave no tombstone on the stores that did not attend it.
            tombstone, others = (
                Tombstone(header.id, name, header.deleted_at),
                self._stores.members.keys() - attended,
            )
            await self._broadcast.ask(
                "note a deletion", lambda it: self._stores.bury(it, tombstone), dict.fromkeys(others)
            )
        if not answers.are_all:
            return Outcome(RETRY_S)
        self._being_erased.discard(header.id)
        return Outcome()

    async def _mark(self, stores: set[str], tombstone: Tombstone) -> bool:
        """Before they erase on others' word: see `inherited`. If one cannot be marked, the deletion is in doubt."""
        with self._complaints.noting("Cannot leave a tombstone"):
            for store in stores:
                await self._stores.bury(store, tombstone)
            return True
        return False

    async def erase_from_archive(self, name: str, header: Header) -> Outcome:
        """Of a deleted scan. If it must stay, the next look at the archive brings it up again."""
        await self._term.settle()
        kept = self._farm.findings.kept_in_archive
        since_s = self._failing_since.setdefault(header.id, self._farm.fleet.now_s)
        try:
            is_erased = await self._ask_archive(header, header.deleted_at)
            if not is_erased:
                attended = (await self._ask_stores(header.id, header.deleted_at)).attended
                if speak_for_the_archive(self._stores.members, attended):
                    is_erased = await self._ask_archive(header, self._term.ledger.last_call)
            self._farm.upkeep.deletion_answered(name, ["the archive"], ["the archive"] * (not is_erased))
            self._term.act()
            kept.pop(header.id, None)
        except Problem as problem:
            if problem.code != NOT_SOLE_OWNER:
                if self._farm.fleet.now_s - since_s >= _ERASURE_OVERDUE_S:
                    kept[header.id] = f"The stores cannot erase the folders named {header.id}. {problem.detail}"
                raise
            self._complaints.add("A deleted scan stays in the archive", problem)
            kept[header.id] = problem.detail
        del self._failing_since[header.id]
        return Outcome()

    async def free_stores(self, name: str, header: Header, just_checked: bool) -> Outcome:
        """Of an archived scan. Copies that turn up later may be its last sound ones, so the archive is read first."""
        if name in self._farm.losses.lost:
            return Outcome()  # The stores may hold recomputed slices that the archive still needs.
        await self._term.settle()
        # Room comes first, since the manifest goes to the archive by way of a store's disk.
        if just_checked:
            had_copies, is_done = True, await self._erase(header)
        else:
            had_copies, is_done = await self._drop_vouched_for(name, header)
        if not header.manifest:
            await self._term.manifests.move_out(scan := await self._term.scan(name))
            if had_copies:
                await self._term.manifests.write_spare(scan)  # A re-run may be keeping its values in the ledger.
            if just_checked:
                is_done = await self._erase(header)
            elif had_copies or scan.header.manifest:
                return Outcome(0 if is_done else RETRY_S)  # That round drops the manifest's passing copy.
        return Outcome(None if is_done else RETRY_S)

    async def _drop_vouched_for(self, name: str, header: Header) -> tuple[bool, bool]:
        """Returns whether frames or slices were to be dropped, and whether nothing is left."""
        listings, silent = await self._broadcast.list_scan(self._stores, header.id)
        held = {store: sorted(listing.sound | listing.damaged) for store, listing in listings.items()}
        if (blobs := list(set[str]().union(*held.values()))) and not await self._scrubber.vouches_for(name, blobs):
            return False, False
        if not (blobs or silent):
            await self._sweep(name, header, listings)
        await self._term.settle()
        all_dropped = await self._copier.drop(header.id, held, listings)
        return any(blob_slot(blob) != MANIFEST_SLOT for blob in blobs), all_dropped and not silent

    async def _sweep(self, name: str, header: Header, stores: Iterable[str]) -> None:
        """Erases folders that have no copy. Their bytes may be of any blob, so the archive must vouch for all.

        That is a long read, and is not repeated for a store that cannot erase.
        """
        findings = self._farm.findings
        due = [(header.id, store) for store in stores if findings.leftovers.get((header.id, store)) is False]
        if due and await self._scrubber.vouches_for(name, None):
            if await self._erase(header):
                findings.leftovers = {each: failed for each, failed in findings.leftovers.items() if each not in due}
            else:
                findings.leftovers |= dict.fromkeys(due, True)

    async def _erase(self, header: Header) -> bool:
        answers = await self._ask_stores(header.id, self._term.ledger.last_call)
        return answers.are_all and not answers.kept

    async def _ask_stores(self, scan_id: str, deleted_at: LedgerMoment | None, may_inherit: bool = False) -> _Answers:
        kept = set[str]()

        async def erase(store: str) -> bool:
            try:
                return await self._stores.erase(store, Erasure(scan_id, deleted_at, may_inherit))
            except Problem as problem:
                if problem.code != UNATTENDED:
                    raise
                kept.add(store)
                return False

        answers, are_all = await self._broadcast.ask("erase a scan", erase)
        return _Answers(set(filter(answers.get, answers)), kept, set(answers), are_all)

    async def _ask_archive(self, header: Header, deleted_at: LedgerMoment | None) -> bool:
        erasure = ArchiveErasure(header.id, predates_archive_owners(header), deleted_at)
        try:
            await self._stores.erase_from_archive(self._term.running_tier()[0], erasure)
        except Problem as problem:
            if problem.code != UNATTENDED:
                raise
            return False
        return True
