"""Teaches a new or restored ledger the scans that have ended or been deleted, from the stores and the archive.

It only adds what the ledger lacks, so it can be cut short and run again.
"""

import asyncio
import contextlib
import contextvars
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple, TypeVar
from weakref import WeakKeyDictionary

from slicefarm.blobs.protocol import ARCHIVE_DESCRIPTION
from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.upkeep.archiving import how_far
from slicefarm.coordinator.core.upkeep.planner import unknown_among
from slicefarm.coordinator.salvage import is_named, manifests_among
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.archive_claim import claim_archive
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.labels import Label, Rebuilt, Tombstone
from slicefarm.model.records import Header, Record
from slicefarm.model.segments import is_inner, outer_id

T = TypeVar("T")
_ANSWER_WITHIN_S, _STALLS_WITHIN_S = 1.0, 90.0
_running = WeakKeyDictionary[Term, tuple[Rebuilt, asyncio.Task[None]]]()


async def rebuild(term: Term) -> Rebuilt:
    """Begins that unless it is under way, and tells how far it has got."""
    if term not in _running:
        work = _Rebuilder(term, progress := Rebuilt()).run()
        _running[term] = progress, asyncio.create_task(work, context=contextvars.Context())
    progress, task = _running[term]
    if (await asyncio.wait([task], timeout=_ANSWER_WITHIN_S))[0]:
        _running.pop(term, None)
        task.result()
    return progress


class _Found(NamedTuple):
    label: Label
    manifest: Record
    how_far: tuple[int, bool]


class _Rebuilder:
    def __init__(self, term: Term, progress: Rebuilt) -> None:
        self._term, self._farm, self._stores, self._progress = term, term.farm, term.stores, progress
        self._broadcast = Broadcast(term.farm.fleet)
        self._archived: set[str] = set()

    async def run(self) -> None:
        term = self._term
        graves = {
            it.scan_id: it for some in (await self._ask_all(self._stores.list_tombstones)).values() for it in some
        }
        for tombstone in graves.values():
            await self._bury(tombstone)
        await term.settle()
        if self._farm.config.archive_dir and not self._farm.catalog.archive_identity:
            try:
                await claim_archive(term)
            except Problem as problem:
                self._progress.left["the archive"] = problem.detail
        if self._farm.config.archive_dir and self._farm.catalog.archive_identity:
            self._archived = set(await self._stores.list_archive(term.running_tier()[0]))
        folders = self._archived.union(*(await self._ask_all(self._stores.list_scans)).values())
        headers = await term.history.named(folders)
        ended = {header.id: header for header in headers.values() if header.ended}
        unknown = unknown_among(
            folders, {name: it for name, it in headers.items() if it.phase in ("complete", "deleted")}
        )
        unknown = {each for each in unknown if outer_id(each) not in graves}
        found = {each: it for each in unknown if (it := await self._find(each, ended.get(each)))}
        running = self._farm.catalog.open  # A backup may have caught them on their way.
        await self._cancel([scan for scan in running.values() if scan.id in found and scan.origin])
        await asyncio.gather(*map(self._until_at_rest, found.keys() & running))
        for each in sorted(found.values(), key=lambda it: (it.label.header.accepted_at or 0, -len(it.label.header.id))):
            if is_inner(scan_id := each.label.header.id) and not await self._will_have_ended(outer_id(scan_id), found):
                self._progress.left[scan_id] = "It is part of a series that had not ended, or whose name is taken."
                continue
            if obstacle := await self._adopt(each):
                self._progress.left[each.label.header.id] = obstacle
        await self._archive_again()
        self._farm.audits.survey_due = self._progress.done = True

    async def _archive_again(self) -> None:
        """Workers may have completed a scan anew since the restore, although it had ended and been archived."""
        term = self._term
        await term.settle()
        for name, header in (await term.history.named(self._archived)).items():
            if header.phase == "complete" and not header.archive and not is_inner(header.id):
                found = await self._find(header.id, header)
                if found and not found.manifest.holders:
                    with contextlib.suppress(Problem):  # It is deleted, or no longer on the stores: see `Restored`.
                        self._farm.upkeep.archiving_requested(await term.scan(name))
        await term.settle()

    async def _ask_all(self, ask: Callable[[str], Coroutine[Any, Any, T]]) -> dict[str, T]:
        """A store that is away may be the only one to know of a deletion."""
        fleet, (answers, _) = self._farm.fleet, await self._broadcast.ask("help to rebuild the ledger", ask)
        if silent := {*fleet.members.in_zone("tier")} - answers.keys() - fleet.draining:
            raise unavailable(f"There is no answer from {min(silent)}. Start it, or drain it if it is gone for good.")
        return answers

    async def _bury(self, tombstone: Tombstone) -> None:
        entry = await self._term.entry(tombstone.name)
        if not entry:
            self._farm.upkeep.tombstone_found(tombstone)
        elif entry.header.id == tombstone.scan_id and entry.header.phase != "deleted":
            if scan := self._farm.catalog.in_memory(tombstone.scan_id):
                await self._cancel(self._farm.catalog.users_of(scan))
            self._farm.lifecycle.scan_deleted(scan or entry, tombstone.deleted_at)
        else:
            return
        self._progress.deleted += 1

    async def _cancel(self, reruns: list[Scan]) -> None:
        for rerun in reruns:
            self._farm.lifecycle.scan_cancelled(rerun)
            await self._term.manifests.require_first(rerun)

    async def _until_at_rest(self, scan_id: str) -> None:
        await self._term.until(scan_id, lambda: scan_id not in self._farm.catalog.open, _STALLS_WITHIN_S)

    async def _find(self, scan_id: str, ended: Header | None) -> _Found | None:
        """The fullest manifest. The archive's wins a tie, since the copies on the stores may be half erased."""
        archived, found = set[str](), list[_Found]()
        if scan_id in self._archived:
            archived = await self._stores.find_in_archive(self._term.running_tier()[0], scan_id)
        listings = await self._ask_all(lambda store: self._stores.list_blobs(store, scan_id))
        for manifest in manifests_among(listings, archived if ARCHIVE_DESCRIPTION in archived else ()):
            if not (ended and is_named(manifest, ended)) and (
                it := await self._term.salvage.labelled(scan_id, manifest)
            ):
                found.append(_Found(it[0], manifest, how_far(it[1])))
        if not (found or ended):
            self._progress.left[scan_id] = "It has no sound manifest that names it, as when a scan had not ended."
        return max(found, key=lambda each: each.how_far, default=None)

    async def _adopt(self, found: _Found) -> str | None:
        """Returns why not."""
        name, header = found.label.name, found.label.header
        if found.label.cluster in self._archived - {self._stores.archive_identity}:
            return "It belongs to another cluster that shares the archive."
        if not (labelled := await self._term.salvage.labelled(header.id, found.manifest)):
            return "Its manifest has just been replaced. Run this again."
        scan = labelled[1]
        if entry := await self._term.entry(name):
            if entry.header.id != header.id or entry.header.phase == "deleted":
                return f"Another scan has taken its name, {name!r}, or it has just been deleted."
            if (known := await self._term.scan(name)).header.ended and how_far(known) >= found.how_far:
                return None
            if (
                known.header.phase == "active"
                or not known.agrees_with(scan)
                or known.records.keys() - scan.records.keys()
            ):
                return f"{name!r} has gone on since the ledger was restored."
        self._farm.upkeep.scan_found(scan, found.manifest)
        await self._term.settle()
        self._progress.returned += not is_inner(header.id)
        return None

    async def _will_have_ended(self, series_id: str, found: dict[str, _Found]) -> bool:
        if series_id in found:
            entry = await self._term.entry(found[series_id].label.name)
            return not entry or entry.header.id == series_id
        return any(header.ended for header in (await self._term.history.named([series_id])).values())
