"""Teaches a new or restored ledger the scans that have ended or been deleted, from the stores and the archive.

It only adds what the ledger lacks, so it can be cut short and run again.
"""

import asyncio
import contextvars
from collections import defaultdict
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple, TypeVar
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from slicefarm.blobs.manifests import MANIFEST_MISSING, ManifestReader
from slicefarm.blobs.protocol import ARCHIVE_DESCRIPTION
from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.core.scan_values import build_scan
from slicefarm.coordinator.core.upkeep.planner import unknown_among
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.archive_claim import claim_archive
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.labels import Label, Rebuilt, Tombstone
from slicefarm.model.records import MANIFEST_SLOT, Record, blob_slot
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


class _Rebuilder:
    def __init__(self, term: Term, progress: Rebuilt) -> None:
        self._term, self._farm, self._stores, self._progress = term, term.farm, term.stores, progress
        self._broadcast, self._reader = Broadcast(term.farm.fleet), ManifestReader(term.stores)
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
        unknown = unknown_among(folders, {name: header for name, header in headers.items() if header.ended})
        found = {each: it for each in unknown if outer_id(each) not in graves and (it := await self._find(each))}
        for each in sorted(found.values(), key=lambda it: (it.label.header.accepted_at or 0, -len(it.label.header.id))):
            if is_inner(scan_id := each.label.header.id) and not await self._will_have_ended(outer_id(scan_id), found):
                self._progress.left[scan_id] = "It is part of a series that had not ended, or whose name is taken."
                continue
            if obstacle := await self._adopt(each):
                self._progress.left[each.label.header.id] = obstacle
        self._farm.audits.survey_due = self._progress.done = True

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
            scan = self._farm.catalog.in_memory(tombstone.scan_id)
            for user in self._farm.catalog.users_of(scan) if scan else ():
                self._farm.lifecycle.scan_cancelled(user)
            self._farm.lifecycle.scan_deleted(scan or entry, tombstone.deleted_at)
        else:
            return
        self._progress.deleted += 1

    async def _find(self, scan_id: str) -> _Found | None:
        """A scan that the archive has all of counts as archived. Its copies on the stores may be half erased."""
        archived, holders = set[str](), defaultdict[str, list[str]](list)
        if scan_id in self._archived:
            archived = await self._stores.find_in_archive(self._term.running_tier()[0], scan_id)
        for store, listing in (await self._ask_all(lambda store: self._stores.list_blobs(store, scan_id))).items():
            for blob in listing.sound:
                holders[blob].append(store)
        places = [(blob, list[str]()) for blob in archived if ARCHIVE_DESCRIPTION in archived] + [*holders.items()]
        for manifest in (Record(b.rpartition(".")[2], tuple(on)) for b, on in places if blob_slot(b) == MANIFEST_SLOT):
            try:
                if label := Label.found_in(await self._read(scan_id, manifest)):
                    return _Found(label, manifest)
            except Problem as problem:
                if problem.code != MANIFEST_MISSING:
                    raise
        self._progress.left[scan_id] = "It has no manifest that names it, as when a scan had not ended."
        return None

    async def _read(self, scan_id: str, manifest: Record) -> dict[str, bytes]:
        return await self._reader.read(scan_id, manifest, list(manifest.holders) or self._term.running_tier())

    async def _adopt(self, found: _Found) -> str | None:
        """Returns why not."""
        name, header = found.label.name, replace(found.label.header, archive=None if found.manifest.holders else "done")
        if found.label.cluster in self._archived - {self._stores.archive_identity}:
            return "It belongs to another cluster that shares the archive."
        running, outer = self._farm.catalog.open, outer_id(header.id)  # A backup may have caught it on its way.
        await self._term.until(outer, lambda: outer not in running, _STALLS_WITHIN_S)
        values = await self._read(header.id, found.manifest)
        try:
            scan = await asyncio.to_thread(build_scan, name, header, values)
        except Problem as problem:
            return problem.detail
        if entry := await self._term.entry(name):
            if entry.header.id != header.id or entry.header.phase == "deleted":
                return f"Another scan has taken its name, {name!r}, or it has just been deleted."
            if (known := await self._term.scan(name)).header.ended:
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
