"""Keeps what the stores know of a scan that has not ended up to date. They too write its first declaration.

Receipts do not last. So frames are listed as winners when their scan stalls or has run for long, and when they move.

Release 0.9.0 writes no sidecars and repairs none, and 0.10.0 leaves some out. So until the upgrade is final, only the
leader that has prepared a scan for `rebuild` counts on that.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Mapping
from typing import NoReturn
from weakref import WeakKeyDictionary, WeakSet

from msgspec.structs import replace

from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.protocol import Listing
from slicefarm.blobs.sidecars import latest_declaration, pack_declaration, pack_records, read_sidecar
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.repair import sound_copies, spares
from slicefarm.coordinator.term import Term
from slicefarm.model.acquisitions import later
from slicefarm.model.errors import Problem
from slicefarm.model.records import Record
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.model.segments import is_inner, outer_id
from slicefarm.model.sidecars import LEAST_KEPT_RECEIPTS, Declaration, takes_frames
from slicefarm.model.versions import SIDECARS
from slicefarm.net.hedging import Hedger

_declared = WeakKeyDictionary[Stored, object]()
_publications_owed, _receipts_ageing = WeakSet[Stored](), WeakSet[Stored]()
_listed = WeakKeyDictionary[Stored, set[str]]()
"""The slots that this leader has put into lists of winners."""
_DECLARE_WITHIN_S = 1.0
_COUNT_EVERY_S, _ROUNDS_A_RECEIPT_LASTS = 1.0, 3


async def declare(term: Term, scan: Stored, listings: Mapping[str, Listing]) -> None:
    """What none of these listings has, one gets. The audit that asks then makes the other copies."""
    if (header := scan.header).ended:
        return
    if term.farm.catalog.indexes.may_lack_records(header) and not sound_copies(listings):
        return  # It may have been deleted since the backup, and a new folder would contradict that.
    lacking, is_final = list[BlobBatch](), term.stores.handshake.version >= SIDECARS
    is_unprepared = takes_frames(header) and not header.is_prepared
    if is_unprepared and not (is_final and header.software):
        _owe_publications(term, scan)
    may_lack_angles = is_unprepared and scan.declared.measured_angles
    is_due = takes_frames(header) and (header.phase == "stalled" or may_lack_angles or scan in _receipts_ageing)
    term.farm.findings.prepared.discard(scan.id)
    if not is_inner(scan.id):
        latest = latest_declaration(sound_copies(listings, "declaration"))
        try:
            if isinstance(scan, Series):
                told = await read_declaration(term, scan.id, listings)
                if (declaration := _brought_up_to_date(told, scan)).gist != (told and told.gist):
                    lacking.append(pack_declaration(declaration, latest))
            elif f"declaration/{(plain := _plain(scan)).least_number}" not in spares(listings, "declaration"):
                lacking.append(pack_declaration(plain))
        except Problem:  # The repairs of frames must not wait for it.
            is_due = False
    saved_frames, unlisted = scan.saved_frames, set[str]()
    if is_due and (is_unprepared or header.listed_frames != saved_frames):
        unlisted = scan.records.keys() - _listed.get(scan, set())
    if frames := _frames_among({slot: scan.records[slot] for slot in unlisted}):
        batch = pack_records("winners", frames)
        lacking += [batch] * sound_copies(listings, "winners").keys().isdisjoint(batch.blobs)
    with contextlib.suppress(Problem):  # The stores may be full.
        for batch in lacking:
            await _write(term, scan, batch, listings)
        if is_due:
            _listed.setdefault(scan, set()).update(frames)
            _receipts_ageing.discard(scan)
        if is_due and scan.header.phase == header.phase:
            term.farm.upkeep.scan_prepared(scan, saved_frames, for_good=is_final)


async def keep_listing_winners(term: Term) -> NoReturn:
    """Has the frames of running scans listed well before the stores drop their receipts. Short scans need no list."""
    counted, new_frames, older = dict[str, int](), 0, WeakSet[Stored]()
    while True:
        await asyncio.sleep(_COUNT_EVERY_S)
        reports = [store.report for store in term.farm.fleet.stores.values() if store.report]
        new_frames += sum(it.frames - counted.get(it.boot, it.frames) for it in reports)
        counted = {it.boot: it.frames for it in reports}
        if new_frames >= LEAST_KEPT_RECEIPTS // _ROUNDS_A_RECEIPT_LASTS:
            for scan in (it for it in older if it.header.phase == "active"):
                _receipts_ageing.add(scan)
                term.farm.audits.add(scan.id)
            new_frames, older = 0, WeakSet(it for it in term.farm.catalog.running.values() if takes_frames(it.header))


async def describe_moved(term: Term, scan: Stored, moved: Mapping[str, Record]) -> None:
    """Their receipts stay behind on the stores that they are leaving, or have gone with a disk."""
    if takes_frames(scan.header) and (frames := _frames_among(moved)):
        with contextlib.suppress(Problem):  # Their own copies come first.
            await term.manifests.write_sidecar(scan, pack_records("winners", frames))
            term.farm.audits.add(scan.id)  # That looks after its copies.


def _frames_among(records: Mapping[str, Record]) -> dict[str, Record]:
    return {slot: records[slot] for slot in sorted(records) if slot.startswith(FRAME_KINDS)}


def _owe_publications(term: Term, scan: Stored) -> None:
    """A leader of an earlier release may have given them to a reader."""
    if scan not in _publications_owed:
        _publications_owed.add(scan)
        slices = (int(slot.removeprefix("slices/")) for slot in scan.records if slot.startswith("slices/"))
        rows = scan.volume_settings.slices
        for number, count in Counter(each // rows for each in slices).items():
            term.farm.unlisted.add(outer_id(scan.id), number, count)


async def declare_at_once(term: Term, scan: Stored) -> None:
    """Before an answer that no rebuilt ledger may undo. Raises a 503 if no store takes it."""
    await term.manifests.require_first(scan)
    if not scan.header.ended or term.manifests.is_only_in_ledger(scan):
        declaration = _brought_up_to_date(None, scan) if isinstance(scan, Series) else _plain(scan)
        if _declared.get(scan) != declaration.gist:
            await term.manifests.write_sidecar(scan, pack_declaration(declaration))
            _declared[scan] = declaration.gist


async def declare_soon(term: Term, scan: Stored) -> None:
    """A new scan has nothing to lose but its name, so busy stores must not keep its sender waiting."""
    try:
        async with asyncio.timeout(_DECLARE_WITHIN_S):
            await declare_at_once(term, scan)
    except (Problem, TimeoutError):
        term.farm.audits.add(scan.id)


async def read_declaration(term: Term, scan_id: str, listings: Mapping[str, Listing]) -> Declaration | None:
    latest = latest_declaration(copies := sound_copies(listings, "declaration"))
    return await read_sidecar(term.stores, scan_id, latest, copies[latest], Declaration) if latest else None


async def end_as_declared(term: Term, series: Series, declaration: Declaration | None) -> None:
    """A restored ledger may lack its end. If it has gone past that since, the declaration is replaced."""
    if declaration and declaration.end is not None and not series.origin:
        try:
            await term.series.finish(series, declaration.end)
        except Problem as problem:
            if problem.status != 409:
                raise
            term.farm.audits.add(series.id)


def _plain(scan: Stored) -> Declaration:
    declaration = Declaration.of(scan.name, scan.header, scan.declared)
    return replace(declaration, is_mixed=scan.header.is_mixed, acquisition=scan.acquisition, origin=scan.origin)


def _brought_up_to_date(told: Declaration | None, series: Series) -> Declaration:
    """What a restored ledger merely lacks is kept for the rebuild. What it contradicts is not."""
    plain, course = _plain(series), series.course
    told = told or plain
    checks = series.checks.stored if course.volumes.is_whole(0) else []
    may_end_there = course.end is None and course.projections.stop <= (told.end or 0)
    end = told.end if may_end_there else course.end
    search, is_mixed = series.search or told.search, plain.is_mixed or told.is_mixed
    plain = replace(plain, acquisition=later(told.acquisition, plain.acquisition))
    return replace(plain, search=search, end=end, checks=checks or told.checks, is_mixed=is_mixed)


async def _write(term: Term, scan: Stored, batch: BlobBatch, listings: Mapping[str, Listing]) -> None:
    await term.settle()  # No store may tell of a centre or an end that the ledger will not have.
    stores = [*listings.keys() & term.farm.upkeep.spaces()]
    (store,) = await Hedger().ask(stores, lambda it: term.stores.put_copy(it, scan.id, batch), batch.size_bytes)
    term.farm.fleet.note_writes(scan.id, [store])
    listings[store].sound.update(batch.blobs)
