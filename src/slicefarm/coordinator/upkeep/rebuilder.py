"""Teaches a new or restored ledger its scans and deletions, from the stores and the archive.

It only adds what the ledger lacks, so it can be cut short and run again. What cannot be read is named as lacking, and
holds up nothing else.
"""

import asyncio
import contextlib
import contextvars
import functools
import itertools
import logging
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

from slicefarm.blobs.protocol import ARCHIVE_DESCRIPTION
from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.upkeep.archiving import how_far
from slicefarm.coordinator.core.upkeep.planner import unknown_among
from slicefarm.coordinator.salvage import is_named, manifests_among
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.adopter import Adopter, Found
from slicefarm.coordinator.upkeep.archive_claim import claim_archive
from slicefarm.coordinator.upkeep.canvass import ask_all
from slicefarm.coordinator.upkeep.holding import is_held_back, is_in_the_epoch, let_go
from slicefarm.coordinator.upkeep.rejoiner import Rejoiner
from slicefarm.coordinator.upkeep.reviver import Reviver
from slicefarm.coordinator.upkeep.revocations import share_revocations
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.labels import Rebuilt, Tombstone
from slicefarm.model.records import Header
from slicefarm.model.segments import is_inner, outer_id
from slicefarm.model.sidecars import Declaration

T = TypeVar("T")
log = logging.getLogger(__name__)

_ANSWER_WITHIN_S, _KEEP_OUTCOME_S = 1.0, 2.0
"""Whoever asks later than that is not the one who began it, and wants a new one."""
_ARCHIVE, _ARCHIVE_PAUSES_S = "the archive", (0.5, 2.0)
_running = WeakKeyDictionary[Term, tuple[Rebuilt, asyncio.Task[None]]]()
_catching_up = WeakKeyDictionary[Term, dict[str, asyncio.Task[str]]]()
_turns = WeakKeyDictionary[Term, asyncio.Lock]()


async def rebuild(term: Term) -> Rebuilt:
    """Begins that unless it is under way, and tells how far it has got."""
    if term not in _running:
        work = _Rebuilder(term, progress := Rebuilt()).run()
        _running[term] = progress, (task := asyncio.create_task(work, context=contextvars.Context()))
        task.add_done_callback(lambda it: it.get_loop().call_later(_KEEP_OUTCOME_S, _forget, term, it))
    progress, task = _running[term]
    if (await asyncio.wait([task], timeout=_ANSWER_WITHIN_S))[0]:
        _forget(term, task)
        task.result()
    return progress


async def catch_up_to_send(term: Term, scan: Queued) -> None:
    """Rebuilds one scan, if the stores would otherwise hold back its frames."""
    if await is_held_back(term, scan.header):
        await _catch_up(term, scan)


async def catch_up(term: Term, scan: Queued) -> None:
    """Rebuilds one scan, if it needs that, before it is made to end. Frames without records would then be dropped."""
    if not scan.header.ended and term.farm.catalog.indexes.may_lack_records(scan.header):
        await _catch_up(term, scan)
    else:
        await catch_up_to_send(term, scan)


async def _catch_up(term: Term, scan: Queued) -> None:
    header = scan.header
    tasks = _catching_up.setdefault(term, {})
    if not (task := tasks.get(header.id)) or (task.done() and (task.exception() or task.result())):
        work = _Rebuilder(term, Rebuilt()).run_for(header.id, bool(scan.saved_frames and not scan.origin))
        task = tasks[header.id] = asyncio.create_task(work, context=contextvars.Context())
    if hindrance := await asyncio.shield(task):
        raise unavailable(f"The restored ledger may lack part of this scan. Run `slicefarm rebuild`. {hindrance}")


def _forget(term: Term, task: asyncio.Task[None]) -> None:
    if term in _running and _running[term][1] is task:
        del _running[term]


class _Rebuilder:
    def __init__(self, term: Term, progress: Rebuilt) -> None:
        self._term, self._farm, self._stores, self._progress = term, term.farm, term.stores, progress
        self._broadcast = Broadcast(term.farm.fleet)
        self._archived: set[str] = set()
        self._folders: set[str] = set()

    async def run(self) -> None:
        term = self._term
        term.running_tier()  # The archive is reached through a store that has reported.
        await (rejoiner := Rejoiner(term, self._progress)).run()
        tombstones = await self._ask_all(self._stores.list_tombstones)
        await share_revocations(term)
        told = {it for some in (rejoiner.tombstones, *tombstones.values()) for it in some}
        graves = {it.scan_id: it for it in told if it.deleted_at}
        in_use = [it for it in graves.values() if self._users_of(it.scan_id)]  # Those re-runs may have completed.
        in_ledger = {it.id for it in (await term.history.named({it.scan_id for it in told})).values()}
        await self._bury_all(it for it in graves.values() if it.scan_id in in_ledger and it not in in_use)
        forgotten = [it for it in graves.values() if it.scan_id not in in_ledger]
        folders = set[str]().union(*(await self._ask_all(self._stores.list_scans)).values())
        if self._farm.config.archive_dir:
            async with self._containing(_ARCHIVE):
                self._archived = await self._ask_archive(self._list_archive)
                await self._forget_empty_folders({it.scan_id for it in told} - graves.keys())
        buried = {each for each in folders | self._archived if outer_id(each) in graves}
        folders = (folders | self._archived) - buried
        if _ARCHIVE not in self._progress.lacking:  # A tombstone with no moment counts only if nothing contradicts it.
            spoken_for = graves.keys() | map(outer_id, folders)
            undated = [it for it in told if it.scan_id not in spoken_for]
            await self._bury_all(it for it in undated if it.scan_id in in_ledger)
            forgotten += [it for it in undated if it.scan_id not in in_ledger]
        await self._adopt_in_turn(folders)
        await self._bury_all(forgotten)  # Only now, since a name may have been used again after an earlier loss.
        await self._bury_all(it for it in in_use if not self._may_lack_a_user_of(it.scan_id))
        await term.series.claim_folders(buried)  # So that a deleted series' segments are erased too.
        await self._archive_again()
        known = await term.history.named(folders)
        self._farm.findings.now_known(buried | {it.id for it in known.values()})
        await self._follow_renamed(known)
        if self._farm.config.archive_dir and _ARCHIVE not in self._progress.lacking:
            async with self._containing(_ARCHIVE):
                if absence := await self._ask_archive(self._stores.why_second_tree_is_absent):
                    raise unavailable(absence)
        await self._pass_over_the_deleted()
        if not await is_in_the_epoch(term):
            raise unavailable("The ledger has accepted another loss meanwhile.")
        if not self._progress.lacking:
            self._farm.upkeep.all_rebuilt()
            await term.settle()
        self._progress.lacking += [it for it in self._progress.doubted if it not in self._progress.lacking]
        self._farm.audits.survey_due = self._progress.done = True

    async def run_for(self, scan_id: str, has_frames: bool) -> str:
        """Returns what may still be missing, and why."""
        try:
            await Rejoiner(self._term, outsiders := Rebuilt()).run(takes_back=False)
            for name in outsiders.lacking:
                return f"{name}: {outsiders.left[name]}"
            tombstones = (await self._ask_all(self._stores.list_tombstones)).values()
            if any(it.scan_id == scan_id and it.deleted_at for some in tombstones for it in some):
                return "It was deleted after the backup."
            listed = (await self._ask_all(self._stores.list_scans)).values()
            folders = {each for some in listed for each in some if outer_id(each) == scan_id}
            try:
                self._archived = await self._ask_archive(self._list_archive) if self._farm.config.archive_dir else set()
            except Problem:  # It may never have been begun.
                if self._farm.catalog.archive_identity or (has_frames and scan_id not in folders):
                    raise
            await self._adopt_in_turn(folders | {each for each in self._archived if outer_id(each) == scan_id})
            if not folders and not self._progress.left:
                await let_go(self._term, scan_id)
        except Problem as problem:
            return problem.detail
        return next(iter(self._progress.left.values()), "")

    async def _follow_renamed(self, headers: dict[str, Header]) -> None:
        """A re-run's status must not speak of the scan that has taken its source's name."""
        term = self._term
        stems = tuple(name.rpartition("~")[0] for name, it in headers.items() if name.endswith(f"~{it.id}"))
        for name, header in headers.items():
            sources = filter(None, (header.rerun_of, header.flats_from))
            if not is_inner(header.id) and any(each.startswith(stems) for each in sources):
                with contextlib.suppress(Problem):  # An audit reports a scan that cannot be loaded.
                    if origin := (rerun := await term.scan(name)).origin:
                        source = await term.name_of(origin.scan, origin.scan_id)
                        lender = origin.lender and await term.name_of(origin.lender, origin.lender_id)
                        self._farm.upkeep.sources_renamed(rerun, source, lender)

    async def _pass_over_the_deleted(self) -> None:
        """A scan may be deleted while it is being rebuilt."""
        progress = self._progress
        headers = await self._term.history.named({*map(outer_id, progress.left)})
        deleted = {header.id for header in headers.values() if header.phase == "deleted"}
        progress.left = {item: why for item, why in progress.left.items() if outer_id(item) not in deleted}
        progress.doubted = [item for item in progress.doubted if outer_id(item) not in deleted]
        progress.lacking = [item for item in progress.lacking if outer_id(item) not in deleted]

    async def _adopt_in_turn(self, folders: set[str]) -> None:
        self._folders = folders
        async with _turns.setdefault(self._term, asyncio.Lock()):
            await self._adopt_among(folders)

    async def _forget_empty_folders(self, scan_ids: set[str]) -> None:
        """A bucket that keeps versions goes on listing a scan that has been erased."""
        for folder in [each for each in self._archived if outer_id(each) in scan_ids]:
            async with self._containing(folder):
                if not await self._ask_archive(functools.partial(self._stores.find_in_archive, scan_id=folder)):
                    self._archived.remove(folder)

    async def _bury_all(self, tombstones: Iterable[Tombstone]) -> None:
        for tombstone in tombstones:
            async with self._containing(tombstone.scan_id):
                await self._bury(tombstone)
        await self._term.settle()

    @contextlib.asynccontextmanager
    async def _containing(self, item: str) -> AsyncIterator[None]:
        try:
            yield
        except Exception as error:
            await self._term.settle()  # Trouble with the ledger or the lead is not that item's, and ends this run.
            if not isinstance(error, Problem):
                log.exception("Cannot rebuild %s.", item)
            why = error.detail if isinstance(error, Problem) else f"{error!r:.300}. Please report this."
            self._progress.lack(item, why)

    async def _adopt_among(self, folders: set[str]) -> None:
        headers, found = await self._term.history.named({*folders, *map(outer_id, folders)}), dict[str, Found]()
        ended = {header.id: header for header in headers.values() if header.ended}
        settled = {name: it for name, it in headers.items() if it.phase in ("complete", "deleted")}
        for scan_id in sorted(unknown_among(folders, settled)):
            async with self._containing(scan_id):
                if it := await self._find(scan_id, ended.get(scan_id)):
                    found[scan_id] = it
        segments = defaultdict[str, list[Found]](list)
        for scan_id in filter(is_inner, found):
            segments[outer_id(scan_id)].append(found[scan_id])
        scans = {each: it for each, it in ended.items() if it.is_series}  # An earlier run may have been cut short.
        scans |= {each: it.label.header for each, it in found.items() if not is_inner(each)}
        adopter, running = Adopter(self._term, self._progress, found), self._farm.catalog.open.values()
        over, reviver = scans.keys() | ended.keys(), Reviver(self._term, self._progress, found)
        unfinished = {each for each in unknown_among(folders, {}) if outer_id(each) not in over}
        declared = dict[str, Declaration]()
        for scan_id in sorted({*map(outer_id, unfinished)} - {it.id for it in headers.values()}):
            async with self._containing(scan_id):
                if not self._progress.lacks_part_of(scan_id) and (declaration := await reviver.declaration_of(scan_id)):
                    declared[scan_id] = declaration
        scans |= {each: it.header for each, it in declared.items() if not it.header.rerun_of}
        with adopter.halting(scan for scan in running if scan.id in found):  # A backup caught them on their way.
            for header in sorted(scans.values(), key=lambda it: it.accepted_at or 0):  # It is the order of lists.
                async with self._containing(header.id):
                    if header.id in declared:
                        await reviver.accept(declared[header.id])
                    if header.id in found:
                        await adopter.adopt(found[header.id])
                    if header.is_series and (series := await self._ended_series(header.id)):
                        for segment in segments.pop(header.id, ()):
                            async with self._containing(segment.label.header.id):
                                await adopter.adopt(segment, series)
                        await adopter.wind_up(series)
        for segment in (each for some in segments.values() for each in some):
            self._progress.left[segment.label.header.id] = "It is part of a series that had not ended, or is not back."
        await self._revive_among(unfinished, reviver, reruns=declared.keys() - scans.keys())

    async def _revive_among(self, folders: set[str], reviver: Reviver, reruns: set[str]) -> None:
        by_scan = defaultdict[str, set[str]](set)
        for folder in sorted(folders, key=lambda it: outer_id(it) in reruns):  # They need their sources' frames.
            by_scan[outer_id(folder)].add(folder)
        steps: list[Callable[[str, set[str]], Awaitable[None]]] = [reviver.revive, reviver.publish_again]
        if {*self._progress.lacking} <= self._folders:  # Otherwise the archive or a store may have more of any.
            steps.append(lambda scan_id, _: let_go(self._term, scan_id))
        else:
            for scan_id in reruns:
                self._progress.lack(scan_id, "It is a re-run, and waits for all that may hold its frames.")
        for step, (scan_id, own) in itertools.product(steps, by_scan.items()):
            if {scan_id, *own}.isdisjoint(self._progress.lacking):
                async with self._containing(scan_id):
                    await step(scan_id, own)

    async def _ended_series(self, series_id: str) -> Series | None:
        for name, header in (await self._term.history.named([series_id])).items():
            if header.ended and header.phase != "deleted" and isinstance(series := await self._term.scan(name), Series):
                await self._term.manifests.require_first(series)
                return series
        return None

    async def _archive_again(self) -> None:
        """The ledger may know all of a scan except that it was archived, as when workers have completed it anew."""
        term = self._term
        await term.settle()
        for name, header in (await term.history.named(self._archived - self._progress.left.keys())).items():
            if header.ended and header.phase != "deleted" and not header.archive and not is_inner(header.id):
                async with self._containing(header.id):
                    if (found := await self._find(header.id, header)) and not found.manifest.holders:
                        await self._return_to_archive(name, found)
        for series_id, name in list(self._farm.catalog.errands.items()):  # Until then, its archiving is only "asked".
            if series_id in self._archived:
                with contextlib.suppress(Problem):
                    await term.series.run_errand(name)
        await term.settle()

    async def _return_to_archive(self, name: str, found: Found) -> None:
        with contextlib.suppress(Problem):  # It is deleted, or no longer on the stores: see `Restored`.
            if how_far(scan := await self._term.scan(name)) >= found.how_far:
                self._farm.upkeep.archiving_requested(scan)

    async def _ask_all(self, ask: Callable[[str], Coroutine[Any, Any, T]]) -> dict[str, T]:
        return await ask_all(self._term, ask)

    async def _bury(self, tombstone: Tombstone) -> None:
        entry = await self._term.entry(tombstone.name)
        if not entry:
            self._farm.upkeep.tombstone_found(tombstone)
        elif entry.header.id == tombstone.scan_id and entry.header.phase != "deleted":
            await self._cancel(self._users_of(tombstone.scan_id))
            scan = self._farm.catalog.in_memory(tombstone.scan_id)
            self._farm.lifecycle.scan_deleted(scan or entry, tombstone.deleted_at)
        else:
            return
        self._progress.deleted += 1

    def _users_of(self, scan_id: str) -> list[Queued]:
        return self._farm.catalog.users_of(scan) if (scan := self._farm.catalog.in_memory(scan_id)) else []

    def _may_lack_a_user_of(self, scan_id: str) -> bool:
        return any({_ARCHIVE, user.id} & {*self._progress.lacking} for user in self._users_of(scan_id))

    async def _cancel(self, reruns: list[Queued]) -> None:
        for rerun in reruns:
            self._farm.lifecycle.scan_cancelled(rerun)
            await self._term.manifests.require_first(rerun)

    async def _list_archive(self, store: str) -> set[str]:
        if not self._farm.catalog.archive_identity:
            await claim_archive(self._term)
        return set(await self._stores.list_archive(store))

    async def _ask_archive(self, ask: Callable[[str], Awaitable[T]]) -> T:
        """Through one store after another, since the trouble may pass, or be with one mount."""
        stores = self._term.running_tier()
        for turn, pause_s in enumerate(_ARCHIVE_PAUSES_S):
            with contextlib.suppress(Problem):
                return await ask(stores[turn % len(stores)])
            await asyncio.sleep(pause_s)
        return await ask(stores[-1])

    async def _archived_files(self, scan_id: str) -> set[str]:
        """None count unless its archiving got to its end. An archive that has failed as a whole is not asked again."""
        if scan_id not in self._archived or _ARCHIVE in self._progress.left:
            return set()
        try:
            files = await self._ask_archive(lambda store: self._stores.find_in_archive(store, scan_id))
        except Problem:
            async with self._containing(_ARCHIVE):
                await self._ask_archive(self._list_archive)
            raise
        return files if ARCHIVE_DESCRIPTION in files else set()

    async def _find(self, scan_id: str, ended: Header | None) -> Found | None:
        """The fullest manifest. The archive's wins a tie, since the copies on the stores may be half erased."""
        fleet, archived, found, doubt = self._farm.fleet, set[str](), list[Found](), ""
        try:
            archived = await self._archived_files(scan_id)
        except Problem as problem:
            doubt = problem.detail
        listings, silent = await self._broadcast.list_scan(self._stores, scan_id)
        for store in {*fleet.members.in_zone("tier")} - listings.keys() - self._farm.catalog.surely_draining:
            is_away = store in silent or not fleet.is_up(store)
            doubt = f"There is no answer from {store}." if is_away else f"{store} cannot read this folder."
        for manifest in (it for it in manifests_among(listings, archived) if not (ended and is_named(it, ended))):
            try:
                if labelled := await self._term.salvage.labelled(scan_id, manifest):
                    found.append(Found(labelled[0], manifest, how_far(labelled[1])))
            except Problem as problem:
                doubt = problem.detail
        fullest = max(found, key=lambda it: (it.how_far, it.label.name.endswith(f"~{scan_id}")), default=None)
        if fullest and fullest.label.cluster in self._archived - {self._stores.archive_identity}:
            self._progress.left[scan_id] = "It belongs to another cluster that shares the archive."
            return None
        header = fullest.label.header if fullest else ended
        if doubt and not (header and header.phase == "complete"):  # No manifest can be fuller than that.
            self._progress.lack(scan_id, doubt)
        elif not header:
            self._progress.left[scan_id] = "Nothing sound in it names its scan, or it is a re-run of one that is gone."
        return fullest
