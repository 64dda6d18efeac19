"""Publications keep their numbers through the ledger's loss: the stores learn of them before any reader does.

A manifest has them all. Until there is one, they go into sidecars as readers ask, and a rebuild publishes those again.
Full or bad disks must still be read. The ledger then notes that the stores are owed a sidecar, until one takes it.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import NoReturn
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from slicefarm.blobs.protocol import Listing
from slicefarm.blobs.sidecars import pack_sidecar, read_sidecar
from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.series.volume import Volume
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.repair import sound_copies
from slicefarm.coordinator.series import GONE
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.declarer import declare_at_once
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.messages.stores import StoreReport
from slicefarm.model.placement import Offer, place
from slicefarm.model.records import Record, blob_name, blob_slot
from slicefarm.model.segments import Kind, is_inner, kind_and_number, outer_id
from slicefarm.model.sidecars import Listed, ListedVolume
from slicefarm.net.complaints import Complaints

_RETRY_S = 0.5


@dataclass
class _Saved:
    """What this leader has told the stores of one folder."""

    counts: defaultdict[int, int] = field(default_factory=lambda: defaultdict(int))
    """Of publications, by volume."""
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)


_saved = WeakKeyDictionary[Stored, _Saved]()


async def make_lasting(term: Term, scan: Scan, count: int) -> None:
    """Its first publications. It raises a 503 only if waiting helps."""
    try:
        await _save(term, scan, count)
    except Problem:
        if any(it.free_bytes > 0 for it in _taking_writes(term)) and not scan.queued.header.ended:
            raise
        term.farm.unlisted.add(scan.queued.id, scan.number if isinstance(scan, Volume) else 0, count)


async def keep_saving_unlisted(term: Term) -> NoReturn:
    unlisted, complaints = term.farm.unlisted, Complaints(logging.getLogger(__name__))
    while True:
        await asyncio.sleep(_RETRY_S)
        for (scan_id, number), count in list(unlisted.counts.items()):
            try:
                if _taking_writes(term):
                    await _save_late(term, scan_id, number, count)
                    unlisted.saved(scan_id, number, count)
            except Exception as error:
                complaints.add("Only the ledger has the order of some publications for now", error)
                await asyncio.sleep(_RETRY_S)


def _taking_writes(term: Term) -> list[StoreReport]:
    staying = {*term.running_tier()} - term.farm.catalog.draining
    return [it for store in staying if (it := term.farm.fleet.stores[store].report) and it.takes_writes]


async def _save_late(term: Term, scan_id: str, number: int, count: int) -> None:
    try:
        for name, header in (await term.history.named([scan_id])).items():
            if term.farm.catalog.indexes.may_lack_records(header):
                return  # It may have been deleted since the backup, and a new folder would contradict that.
            whole = await term.scan_or_series(name)
            await _save(term, await term.series.volume(whole, number) if isinstance(whole, Series) else whole, count)
    except Problem as problem:
        if problem.code not in GONE:
            raise


async def _save(term: Term, scan: Scan, count: int) -> None:
    home, number = (scan.home, scan.number) if isinstance(scan, Volume) else (scan, 0)
    assert home
    if home.header.ended:
        await term.manifests.require_first(home)
        if isinstance(scan.queued, Series) and not scan.queued.header.ended:
            await declare_at_once(term, scan.queued)  # A segment is of no use without the centre.
        if not term.manifests.is_only_in_ledger(home):
            return
    if (saved := _saved.setdefault(home, _Saved())).counts[number] >= count:
        return
    async with saved.turn:
        if saved.counts[number] >= count:
            return
        if number not in home.unlisted_inputs:
            inputs = await term.series.inputs_of(scan) if isinstance(scan, Volume) else scan.inputs
            home.unlisted_inputs[number] = inputs or ""
        volumes = [_listed(scan.queued, home, each, saved.counts[each]) for each in home.unlisted_inputs]
        listed = Listed(scan.header.engine, scan.queued.search, [each for each in volumes if each.records])
        await term.manifests.write_sidecar(home, pack_sidecar("listed", listed))
        for volume in volumes:
            saved.counts[volume.number] += len(volume.records)
            if saved.counts[volume.number] == scan.settings.slices:
                del home.unlisted_inputs[volume.number]


def _listed(whole: Stored, home: Stored, number: int, after: int) -> ListedVolume:
    rows = range(whole.volume_settings.slices)
    found = ((row, home.records.get(f"slices/{number * len(rows) + row}")) for row in rows)
    records = dict(sorted(((row, it) for row, it in found if it), key=lambda item: item[1].seq)[after:])
    checks = [check for check in whole.checks.stored if check.row in records and not number]
    return ListedVolume(number, home.unlisted_inputs[number], after, records, checks)


async def stores_know_more(term: Term, scan: Stored) -> bool:
    """Whether they may have publications of this running scan that a restored ledger lacks."""
    broadcast, known = Broadcast(term.farm.fleet), {scan.id: scan.final_slices}
    if isinstance(scan, Series):
        listed, tally = (await broadcast.ask("list its scans", term.stores.list_scans))[0], scan.course.volumes
        numbers = {each: kind_and_number(each)[1] for some in listed.values() for each in with_slices(scan, some)}
        known = {
            each: tally.partial[number].records if number in tally.partial else 0
            for each, number in numbers.items()
            if not tally.is_whole(number)
        }
    for folder, count in known.items():
        listings, _ = await broadcast.list_scan(term.stores, folder)
        slices = {*map(blob_slot, sound_copies(listings, "slices"))}
        if len(slices) > count and sound_copies(listings, ("listed", "manifest")):
            return True
    return False


def with_slices(scan: Stored, folders: Iterable[str]) -> list[str]:
    """Those of these folders in which it keeps slices."""
    own = sorted(folder for folder in folders if outer_id(folder) == scan.id)
    return (
        [it for it in own if is_inner(it) and kind_and_number(it)[0] is Kind.SLICES] if scan.header.is_series else own
    )


async def publish_again(term: Term, scan: Scan | Series, folder: str, listings: Mapping[str, Listing]) -> None:
    """What the folder's sidecars list, once the ledger has the frames. Slices of other frames are passed over."""
    copies, sidecars = sound_copies(listings, "slices"), sound_copies(listings, "listed")
    told = [await read_sidecar(term.stores, folder, blob, holders, Listed) for blob, holders in sidecars.items()]
    runs = [(listed, volume) for listed in told for volume in listed.volumes]
    for listed, run in sorted(runs, key=lambda each: (each[1].number, each[1].after)):
        volume = await _awaiting(term, scan, run)
        if volume and listed.search and not scan.search:
            term.farm.lifecycle.search_ended(scan, listed.search)
            await term.settle()
            term.farm.lifecycle.search_settled(scan)
            volume = await _awaiting(term, scan, run)
        centers = {search and search.center for search in (scan.search, listed.search)}
        if volume and len(centers) == 1 and listed.engine == scan.header.engine:
            records = {
                row: _held_now(term, it, copies.get(blob_name(volume.stored_as(f"slices/{row}")[1], it.digest), []))
                for row, it in run.records.items()
                if row in volume.unpublished
            }
            term.farm.publishing.found_listed(volume, records, run.checks)
    await term.settle()


async def _awaiting(term: Term, scan: Scan | Series, run: ListedVolume) -> Scan | None:
    """The scan or its volume, if that lacks any of these slices, and has the frames that they were made from."""
    await term.look_for_frames(scan.source or scan)
    if isinstance(scan, Series) and run.number >= scan.course.volumes.limit:
        return None
    volume = await term.series.volume(scan, run.number) if isinstance(scan, Series) else scan
    if volume.unpublished.isdisjoint(run.records):
        return None
    inputs = await term.series.inputs_of(volume) if isinstance(volume, Volume) else volume.inputs
    if inputs != run.inputs or scan.header.ended or volume.unpublished.isdisjoint(run.records):
        return None
    term.farm.upkeep.scan_resumed(scan)
    if isinstance(scan, Scan):
        return scan
    if not (opened := term.farm.volumes.open(scan, run.number)):
        raise unavailable(f"The segments of {scan.name!r} are still being loaded.")
    return opened


def _held_now(term: Term, record: Record, found: list[str]) -> Record:
    """It names two machines even if copies have been lost. An audit makes those again."""
    members, sealed = term.farm.fleet.members, term.farm.catalog.sealed
    offers = (Offer(it, (it not in found, it not in record.holders)) for it in members if it not in sealed)
    return replace(record, holders=tuple(place(members, 2, offers)))
