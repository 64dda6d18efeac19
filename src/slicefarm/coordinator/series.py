"""The shell around series: it loads their segments, looks for their frames, and runs their errands."""

import asyncio
import itertools
import logging
import random
from collections.abc import Awaitable, Callable, Collection, Iterable
from functools import partial
from typing import NoReturn, Protocol
from weakref import WeakKeyDictionary

from slicefarm.blobs.manifests import MANIFEST_MISSING
from slicefarm.coordinator.core.catalog_view import Entry
from slicefarm.coordinator.core.farm import Farm
from slicefarm.coordinator.core.scan_values import UNLOADABLE
from slicefarm.coordinator.core.series.segment import Segment
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.series.volume import Volume
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.audits import RETRY_S
from slicefarm.coordinator.core.upkeep.restoring import SCANS_AT_ONCE
from slicefarm.coordinator.history import History, read_gaps
from slicefarm.ledger.client import Ledger
from slicefarm.model.errors import Problem
from slicefarm.model.old_formats import headers_in
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import NAMES_PREFIX, Header, ScanKeys
from slicefarm.model.scan import FrameKind
from slicefarm.model.segments import (
    Kind,
    inner_id,
    is_inner,
    kind_and_number,
    outer_id,
    outer_name,
    segment_name,
    segment_stem,
)
from slicefarm.net.complaints import Complaints
from slicefarm.net.tasks import all_of

log = logging.getLogger(__name__)

GONE = ("deleted", "unknown_scan", MANIFEST_MISSING, UNLOADABLE)
"""The codes of a scan that was deleted, or cannot be found."""
_SEGMENTS_AT_ONCE = 16


class _Term(Protocol):
    farm: Farm
    ledger: Ledger
    history: History

    def act(self) -> None: ...

    async def settle(self) -> None: ...

    async def entry(self, name: str) -> Entry | None: ...

    async def scan(self, name: str) -> Stored: ...

    async def name_of(self, name: str, scan_id: str) -> str: ...

    async def look_for_frames(self, scan: Stored, lag_s: float = ..., /) -> None: ...


class SeriesShell:
    def __init__(self, term: _Term) -> None:
        self._term, self._farm, self._complaints = term, term.farm, Complaints(log)
        self._finishing: WeakKeyDictionary[Series, asyncio.Lock] = WeakKeyDictionary()
        self._under_way: set[str] = set()
        self._is_due = asyncio.Event()

    async def segment(self, series: Series, kind: Kind, number: int) -> Segment | None:
        """None if it has not begun. Its series is then up to date with it."""
        if not series.tally_of(kind).has_begun(number):
            return None
        folder = inner_id(series.id, kind, number)
        if not (entry := await self._term.entry(segment_name(series.name, folder))):
            raise Problem(
                503, MANIFEST_MISSING, f"The ledger lacks the series' folder {folder}. Run 'slicefarm rebuild'."
            )
        segment = await self._term.scan(entry.name)
        assert isinstance(segment, Segment)
        return segment

    async def segments_under(self, index: str, series: Stored) -> dict[str, Header]:
        """Those in one of the ledger's indexes of headers, by name."""
        await self._term.settle()
        headers = headers_in(await self._term.ledger.read_prefix(index + segment_stem(series.name)))
        return {name: header for name, header in headers.items() if outer_id(header.id) == series.id}

    async def volume(self, series: Series, number: int) -> Volume:
        home = await self.segment(series, Kind.SLICES, number // series.course.volumes.size)
        self._farm.catalog.header(series.name)  # It may have been deleted meanwhile.
        return series.volume(number, home)

    async def recall_frames(self, volume: Volume, must_know: bool = False) -> None:
        """An ended volume's measured angles and frames of zeros are known only from its frames' records.

        A caller that `must_know` gets a 503 while those are only out of reach.
        """
        if volume.header.ended and volume.unsaved:
            try:
                volume.take_frames(*await self._keepers_of(volume))
                volume.close()
                volume.lacks_records = None
            except Problem as problem:
                sources = {volume.header.rerun_of or volume.series.name, volume.header.flats_from}
                is_away = problem.code == MANIFEST_MISSING and sources.isdisjoint(
                    map(outer_name, self._farm.losses.lost)
                )
                if problem.code not in GONE or (must_know and is_away):
                    raise
                volume.lacks_records = "away" if is_away else "gone"

    async def inputs_of(self, volume: Volume) -> str | None:
        """None if it lacks frames, or their records are gone."""
        assert isinstance(volume.series, Series)
        twin = Volume(volume.series, volume.series.centered, volume.number)
        try:
            twin.take_frames(*await self._keepers_of(twin))
        except Problem as problem:
            if problem.code not in GONE:
                raise
        return twin.inputs

    async def _keepers_of(self, volume: Volume) -> tuple[Stored, list[Segment]]:
        """Of its flats and darks, and of its projections."""
        source, references = await self._sources_of(volume.series)
        return references, await self.frames_of(source, source.course.projections.segments_of(volume.projections))

    async def _sources_of(self, series: Stored) -> tuple[Series, Stored]:
        """The scan with its projections, and that with its flats and darks."""
        origin, name_of = series.origin, self._term.name_of
        source = await self._named(await name_of(origin.scan, origin.scan_id) if origin else series.name)
        lender = await name_of(origin.lender, origin.lender_id) if origin and origin.lender else source.name
        return source, await self._term.scan(lender)

    async def missing_from(self, series: Series, volume: Volume, lag_s: float) -> dict[FrameKind, list[int]]:
        """Its projections have their numbers in the series. Those of a scan that is gone are all missing."""
        if series.does_without or not volume.unpublished:
            return {}
        try:
            source, references = await self._sources_of(series)
        except Problem as problem:
            if problem.code not in GONE:
                raise
            return {"projections": list(volume.projections)}
        await self._term.look_for_frames(source, lag_s)
        saved = source.course.projections
        await self.frames_of(source, set(saved.unseen).intersection(saved.segments_of(volume.projections)))
        missing = references.missing_frames()
        beyond = range(max(saved.limit, volume.projections.start), volume.projections.stop)
        missing["projections"] = [*itertools.chain(*saved.gaps(volume.projections), beyond)]
        return {kind: some for kind, some in missing.items() if some}

    async def frames_of(self, series: Series, segments: Iterable[int]) -> list[Segment]:
        return [found for number in segments if (found := await self.segment(series, Kind.FRAMES, number))]

    async def with_projections(self, scan: Stored) -> Stored:
        """The scan, or the first segment of a series."""
        if not isinstance(scan, Series):
            return scan
        tally = scan.course.projections
        return await self.segment(scan, Kind.FRAMES, min([*tally.edges, *tally.partial], default=0)) or scan

    async def learn_gaps(self, scan: Stored) -> None:
        """The first of a series, if its status lists them."""
        if isinstance(scan, Series) and scan.header.phase != "active":
            await self.frames_of(scan, scan.unseen_gaps)
            self._farm.upkeep.gaps_found(scan)

    async def learn_all_gaps(self, series: Series) -> None:
        await self._look_from(series, 0)

    async def look_for_projections(self, series: Series) -> None:
        """In the active segments, and in one that rests. An ended series is then wound up."""
        if series.header.ended:
            await self._term.settle()  # After that no store can add a frame.
            await self._look_from(series, 0)
            for kind in (Kind.FRAMES, Kind.SLICES):
                await _for_each(partial(self._end, series, kind), list(series.tally_of(kind).partial))
            self._farm.segments.wound_up(series)
            return
        await self._find_new_segments(series)
        active = {each.number for each in series.segments.values() if each.kind is Kind.FRAMES}
        resting = list(series.course.projections.partial.keys() - active)
        for segment in await self.frames_of(series, [*active, *random.sample(resting, min(1, len(resting)))]):
            await self._term.look_for_frames(segment)

    async def look_for_projection(self, series: Series, index: int) -> Segment | None:
        """The segment that would have it."""
        if not series.course.projections.has_begun(number := index // series.course.projections.size):
            await self._term.look_for_frames(series)
        return await self.segment(series, Kind.FRAMES, number)

    async def finish(self, series: Series, projections: int) -> None:
        """Later projections get 503 until it is known whether one is saved, so a refusal leaves nothing changed."""
        async with self._finishing.setdefault(series, asyncio.Lock()):
            if self._farm.segments.finish_requested(series, projections):
                judged = None
                try:
                    await self._term.settle()
                    await self._look_from(series, projections)
                    judged = projections
                finally:
                    self._farm.segments.finish_judged(series, judged)
                    self._farm.volumes.series_changed(series)
                    self._term.act()

    async def _look_from(self, series: Series, projection: int) -> None:
        await self._find_new_segments(series)
        tally = series.course.projections
        await _for_each(partial(self._look_in, series), [n for n in tally.partial if n >= projection // tally.size])

    async def _look_in(self, series: Series, number: int) -> None:
        """Thousands of segments may have gaps. So one whose gaps are known is loaded only if a frame has filled any."""
        tally, folder = series.course.projections, inner_id(series.id, Kind.FRAMES, number)
        if (mask := bytes(tally.masks.get(number, b""))) and not self._farm.catalog.in_memory(folder):
            stored, first = RecordSet(folder), tally.extent(number).start
            blocks = await read_gaps(self._term.ledger, stored, {"projections": mask}, first)
            places = (int(each.partition("/")[2]) - first for each in stored.records_in(blocks))
            if not any(mask[place] for place in places if place < len(mask)):
                return
        for segment in await self.frames_of(series, [number]):
            await self._term.look_for_frames(segment)

    async def _end(self, series: Series, kind: Kind, number: int) -> None:
        """An earlier attempt may have got this far before its caller gave up."""
        entry = await self._term.entry(segment_name(series.name, inner_id(series.id, kind, number)))
        is_done = entry and entry.header.ended and number in series.tally_of(kind).masks
        if not is_done and (segment := await self.segment(series, kind, number)):
            self._farm.segments.end(series, segment)

    async def _find_new_segments(self, series: Series) -> None:
        """Their blocks sort by number, so one read tells of each stretch that has not begun."""
        tally, number = series.course.projections, 0
        prefix = ScanKeys(f"{series.id}{Kind.FRAMES:x}").everything.removesuffix("/")
        while tally.extent(number := tally.next_unbegun(number)):
            start = ScanKeys(inner_id(series.id, Kind.FRAMES, number)).everything
            if not (key := await self._term.ledger.first_key(prefix, start)):
                return
            self._farm.segments.begin_if_new(series, segment_id := key.split("/")[1])
            number = kind_and_number(segment_id)[1] + 1

    async def to_recompute(self, scan: Stored, slots: Collection[str]) -> dict[Volume, Volume] | None:
        """Some volumes with any of these slices, each with a twin that has its frames. None if those are gone."""
        try:
            return await self._twins(scan, slots) if slots and isinstance(scan, Segment) and scan.final_slices else {}
        except Problem as problem:
            if problem.code not in GONE:
                raise
            return None

    async def _twins(self, home: Segment, slots: Collection[str]) -> dict[Volume, Volume]:
        series, twins = await self._named(outer_name(home.name)), {}
        numbers = {int(place.partition("/")[2]) // series.declared.slices for place in slots}
        for number in sorted(numbers)[:SCANS_AT_ONCE]:
            twin = twins[series.volume(number, home)] = Volume(series, series.centered, number)
            twin.take_frames(*await self._keepers_of(twin))
        return twins

    async def claim_folders(self, unknown: Iterable[str]) -> set[str]:
        """Those of these ids that belong to a series, although the ledger has no such segment."""
        inner, claimed = list(filter(is_inner, unknown)), set[str]()
        for name, header in (await self._term.history.named({outer_id(each) for each in inner})).items():
            own = {each for each in inner if outer_id(each) == header.id}
            if header.phase == "deleted":
                for each in own:
                    if not await self._term.entry(segment_name(name, each)):
                        self._farm.segments.bury_leftovers(name, header, each)
            elif not header.is_series:
                continue
            elif header.ended and own and (series := await self._named(name)).is_wound_up:
                own = {each for each in own if not series.has_segment(each)}  # A damaged ledger may have lost those.
                for each in own:
                    if not await self._term.entry(segment_name(name, each)):
                        self._farm.segments.adopt_leftovers(series, each)
            claimed |= own
        return claimed

    def act(self) -> None:
        if not self._under_way.issuperset([*self._farm.segments.wanted, *self._farm.catalog.errands]):
            self._is_due.set()

    async def run(self) -> NoReturn:
        async def attempt(key: str, work: Callable[[], Awaitable[bool]]) -> None:
            is_done = False
            with self._complaints.noting("Cannot see to a series' segments just now", Exception):
                is_done = await work()
            await asyncio.sleep(0 if is_done else RETRY_S)
            self._under_way.remove(key)
            self._term.act()

        async with asyncio.TaskGroup() as tasks:
            while True:
                due = {key: partial(self._load, key, series) for key, series in self._farm.segments.wanted.items()}
                due |= {key: partial(self.run_errand, name) for key, name in self._farm.catalog.errands.items()}
                for key in due.keys() - self._under_way:
                    self._under_way.add(key)
                    tasks.create_task(attempt(key, due[key]))
                del due
                await self._is_due.wait()
                self._is_due.clear()

    async def _load(self, segment_id: str, series: Series) -> bool:
        is_needed = series.header.phase != "deleted"
        segment = await self.segment(series, *kind_and_number(segment_id)) if is_needed else None
        if segment and series.is_ahead_of(segment):
            return False
        self._farm.volumes.segment_loaded(series, segment_id, segment)
        return True

    async def run_errand(self, name: str) -> bool:
        """Deletes all of a deleted series' segments, or sees an archived one's into the archive."""
        term, farm = self._term, self._farm
        await term.settle()
        if not (own := await term.entry(name)) or not ((header := own.header).phase == "deleted" or header.summary):
            return False  # It has yet to be wound up.
        names = [each.decode() for each in (await term.ledger.read_prefix(NAMES_PREFIX + header.id)).values()]
        left = await term.history.headers([each for each in names if each != name])
        if header.phase == "deleted":
            for entry in await asyncio.gather(*(term.entry(n) for n, it in left.items() if it.phase != "deleted")):
                if entry and entry.header.phase != "deleted":
                    farm.lifecycle.scan_deleted(entry, header.deleted_at)
        elif left := {each: it for each, it in left.items() if it.on_stores}:
            for each in (each for each, it in left.items() if not it.archive):
                farm.upkeep.archiving_requested(await term.scan(each))
            return False
        is_done = own.header.phase == header.phase and (header.phase == "deleted" or own.header.in_archive)
        if is_done and header.id in farm.catalog.errands:  # A rebuild may have run it too.
            farm.segments.errand_done(header)
        return True

    async def _named(self, name: str) -> Series:
        series = await self._term.scan(name)
        assert isinstance(series, Series)
        return series


async def _for_each(see_to: Callable[[int], Awaitable[None]], segments: list[int]) -> None:
    async def work() -> None:
        for number in left:
            await see_to(number)

    left = iter(segments)
    await all_of(work() for _ in segments[:_SEGMENTS_AT_ONCE])
