"""Gives a new or restored ledger the scans that had not ended, and the frames of theirs that it lacks.

Frames are recorded as a store would record them, so the first record of a slot still wins. Slices are computed again,
but for those that a reader has seen listed, and those in a series' whole segments.
"""

import asyncio
from collections.abc import Collection, Mapping

from slicefarm.blobs.protocol import Listing
from slicefarm.blobs.sidecars import read_sidecar
from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.series.segment import Segment
from slicefarm.coordinator.core.series.series import Series, new_scan
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.repair import sound_copies
from slicefarm.coordinator.core.upkeep.reviving import (
    frames_among,
    receipts_to_seek,
    rule_out,
    suspects_among,
    versions_among,
)
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.adopter import Adopter, Found
from slicefarm.coordinator.upkeep.binding import Binding, bind_again, find_receipts
from slicefarm.coordinator.upkeep.declarer import end_as_declared, read_declaration
from slicefarm.coordinator.upkeep.holding import hold_back
from slicefarm.coordinator.upkeep.publications import publish_again, with_slices
from slicefarm.model.errors import unavailable
from slicefarm.model.labels import Rebuilt
from slicefarm.model.old_formats import upgraded_settings
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import Record, ScanKeys
from slicefarm.model.scan import name_if_taken
from slicefarm.model.segments import Door, Kind, is_inner, kind_and_number, whole_key
from slicefarm.model.sidecars import SOME_ARE_DROPPED, Declaration, SidecarKind
from slicefarm.net.tasks import all_of

_READS_AT_ONCE, _BLOCKS_A_CALL = 16, 32
_Listings = Mapping[str, Listing]


class Reviver:
    def __init__(self, term: Term, progress: Rebuilt, found: Mapping[str, Found]) -> None:
        self._term, self._farm, self._progress, self._found = term, term.farm, progress, found
        self._adopter, self._broadcast = Adopter(term, progress, found), Broadcast(term.farm.fleet)
        self._readers = asyncio.Semaphore(_READS_AT_ONCE)

    async def declaration_of(self, scan_id: str) -> Declaration | None:
        return await read_declaration(self._term, scan_id, await self._list(scan_id))

    async def revive(self, scan_id: str, folders: Collection[str]) -> None:
        """`folders` are its own and its segments'. It does nothing if neither the ledger nor a sidecar names it."""
        declaration, left = await self.declaration_of(scan_id), self._progress.left
        name = next(iter(await self._term.history.named([scan_id])), None)
        if not (name := name or (await self.accept(declaration) if declaration else None)):
            return
        scan = await self._term.scan(name)
        for folder in folders:
            left.pop(folder, None)
        if scan.header.ended:
            return
        if declaration and declaration.is_mixed:
            self._farm.upkeep.found_mixed(scan)
        # Senders may be at work. An offer is saved before its frames, so the later listings have those of the earlier.
        views = {} if scan.origin else {folder: await self._list(folder) for folder in sorted(folders)}
        binding: Binding | None = Binding()
        if scan.header.binds:
            binding = await bind_again(self._term, scan, declaration, {it: await self._list(it) for it in folders})
        if binding is None:
            why = f"{name!r} has had another acquisition since the restore, so it gets no earlier frames."
            self._progress.doubt(scan_id, why)
            return
        if isinstance(scan, Series):
            await self._catch_up(scan, declaration, [*filter(is_inner, folders)])
        for folder, listings in views.items():
            if doubted := await self._record_frames(scan, folder, listings, binding):
                self._progress.doubt(
                    folder,
                    f"{name!r} is back without {len(doubted):,} of these frames, such as {min(doubted)}. They are "
                    "damaged, or it cannot be told whether they were acknowledged. Send them again, or cancel the "
                    "scan. Until then they stay on the stores.",
                )

    async def publish_again(self, scan_id: str, folders: Collection[str]) -> None:
        """Once all scans have their frames, since a re-run needs another's."""
        for name, header in (await self._term.history.named([scan_id])).items():
            if not header.ended:
                for folder in with_slices(scan := await self._term.scan_or_series(name), folders):
                    await publish_again(self._term, scan, folder, await self._list(folder))

    async def accept(self, declaration: Declaration) -> str | None:
        """Returns its name. A sender that found its scan gone may have taken the old one again.

        A re-run stays out unless its sources are back with their frames.
        """
        header, term = declaration.header, self._term
        if header.rerun_of and not declaration.origin:
            return None
        is_taken, settings = await term.entry(declaration.name), upgraded_settings(header, declaration.settings, None)
        name = name_if_taken(declaration.name, header.id) if is_taken else declaration.name
        scan = new_scan(name, header, settings, declaration.origin)
        if scan.origin and not await self._borrow_frames(scan, declaration.end):
            return None
        if not (scan.origin or await hold_back(term, header.id)) or await term.entry(name):
            raise unavailable(f"Another scan has the name {name!r}.")
        self._farm.upkeep.declaration_found(scan)
        await term.settle()
        self._progress.returned += 1
        if is_taken:
            self._progress.renamed[name] = declaration.name
        return name

    async def _borrow_frames(self, rerun: Queued, end: int | None) -> bool:
        source, lender = await self._term.sources_of(rerun)
        if not isinstance(source, Queued) or not isinstance(lender, Queued | None):
            return False
        for each in filter(None, (source, lender)):
            if self._progress.lacks_part_of(each.id):
                raise unavailable(f"It is a re-run, and {each.name!r} is not whole yet.")
            await self._term.look_for_frames(each)
        if isinstance(source, Series) and rerun.origin and rerun.origin.asked.incomplete:
            await self._term.series.learn_all_gaps(source)
        rerun.borrow_frames(source, lender)
        if isinstance(rerun, Series) and (length := rerun.borrowed_length if end is None else end) is not None:
            rerun.end_at(length)
        return True

    async def _catch_up(self, series: Series, declaration: Declaration | None, segments: list[str]) -> None:
        """Its centre, its end and its whole segments. Those with slices come first, so that no worker begins them."""
        term = self._term
        if declaration and declaration.search:
            self._farm.lifecycle.search_ended(series, declaration.search)
            await term.settle()
            self._farm.lifecycle.search_settled(series)
        self._farm.upkeep.checks_found(series, declaration.checks if declaration else ())
        await end_as_declared(term, series, declaration)
        found = [self._found[each] for each in sorted(segments, reverse=True) if each in self._found]
        with self._adopter.halting([series] if found else []):
            for each in found:
                if _is_whole_in(series, await self._adopter.read(each)):
                    await self._adopter.adopt(each, series)
            for name, header in (await term.history.named(segments)).items():
                kind, number = kind_and_number(header.id)
                is_news = header.phase == "complete" and not series.tally_of(kind).is_whole(number)
                if is_news and isinstance(segment := await term.scan(name), Segment):
                    self._farm.segments.changed(series, segment)

    async def _record_frames(self, scan: Stored, folder: str, listings: _Listings, binding: Binding) -> set[str]:
        """Returns the slots that stay unsaved, although the folder has something of them."""
        expect: dict[str, bytes | None] = {}
        if isinstance(scan, Series) and is_inner(folder):
            kind, number = kind_and_number(folder)
            if kind is not Kind.FRAMES or scan.course.projections.is_whole(number):
                return set()
            expect[whole_key(folder)] = None
        if not (lacking := await self._lacking(scan, folder)):
            return set()
        records, doubted = await self._frames_in(scan, folder, listings, binding)
        claim = {ScanKeys(scan.id).acquisition: binding.name.encode()} if binding.name else {}
        if scan.header.binds and not claim:
            expect[ScanKeys(scan.id).acquisition] = None
        expect[ScanKeys(scan.id).open] = Door(scan.course.end if isinstance(scan, Series) else None).encode()
        lacking &= await self._lacking(scan, folder)  # It may have been finished meanwhile.
        blocks = [*RecordSet(folder).entries_of({slot: records[slot] for slot in lacking & records.keys()}).items()]
        for first in range(0, len(blocks), _BLOCKS_A_CALL):
            if await self._term.ledger.add(dict(blocks[first : first + _BLOCKS_A_CALL]), expect, claim=claim) is None:
                raise unavailable(f"{scan.name!r} has changed meanwhile.")
        return doubted & await self._lacking(scan, folder)

    async def _lacking(self, scan: Stored, folder: str) -> set[str]:
        """The slots of that folder which have no record in the ledger."""
        home: Stored | None = scan
        if isinstance(scan, Series) and is_inner(folder):
            extent = scan.course.projections.extent(kind_and_number(folder)[1])
            if not extent or not (home := await self._term.series.look_for_projection(scan, extent.start)):
                return {f"projections/{index}" for index in extent}
        assert home
        await self._term.look_for_frames(home)
        return set(home.unsaved)

    async def _frames_in(
        self, scan: Stored, folder: str, listings: _Listings, binding: Binding
    ) -> tuple[dict[str, Record], set[str]]:
        async def read(blob: str, holders: list[str]) -> dict[str, Record]:
            async with self._readers:
                return await read_sidecar(self._term.stores, folder, blob, holders, dict[str, Record])

        async def read_all(kind: SidecarKind) -> list[dict[str, Record]]:
            return await all_of(read(*each) for each in sound_copies(listings, kind).items())

        angles, winners = await read_all("angles") if scan.declared.measured_angles else None, await read_all("winners")
        if manifest := self._found.get(folder):
            winners.append((await self._adopter.read(manifest)).records)
        damaged = set[str]().union(*(listing.damaged for listing in listings.values()))
        holders = sound_copies(listings)
        versions = await asyncio.to_thread(versions_among, holders, damaged, angles, winners)
        suspects = await asyncio.to_thread(suspects_among, folder, versions, winners, binding.may_be_refused)
        sought = receipts_to_seek(folder, versions).union(suspects, [SOME_ARE_DROPPED] if suspects else [])
        receipts = await find_receipts(self._term, sought)
        unproven = rule_out(versions, suspects, receipts)
        records, doubted = await asyncio.to_thread(frames_among, folder, holders, damaged, versions, receipts)
        return records, doubted | unproven

    async def _list(self, folder: str) -> dict[str, Listing]:
        listings, _ = await self._broadcast.list_scan(self._term.stores, folder)
        needed = {*self._farm.fleet.members.in_zone("tier")} - self._farm.catalog.surely_draining
        if unheard := needed - listings.keys():
            raise unavailable(f"{min(unheard)} does not list the folder {folder}.")
        return listings


def _is_whole_in(series: Series, segment: Stored) -> bool:
    """Slices are of no use without the centre that the later volumes must share with them."""
    assert isinstance(segment, Segment)
    fits = segment.header.phase == "complete" and segment.extent == series.tally_of(segment.kind).extent(segment.number)
    return fits and (segment.kind is Kind.FRAMES or series.centered.center is not None)
