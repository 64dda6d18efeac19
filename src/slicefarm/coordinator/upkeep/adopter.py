"""Puts the scans that a rebuild has found into the ledger, in place of any beginning of them that its backup had.

A series goes before its segments. From that one write on it has ended, with its true length, so no leader makes
anything else of the segments that follow.
"""

import contextlib
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from slicefarm.coordinator.core.series.segment import Segment
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.archiving import how_far
from slicefarm.coordinator.term import Term
from slicefarm.model.errors import unavailable
from slicefarm.model.labels import Label, Rebuilt
from slicefarm.model.records import STALLED_PREFIX, Record
from slicefarm.model.scan import name_if_taken
from slicefarm.model.segments import Kind, inner_id, segment_name


class Found(NamedTuple):
    label: Label
    manifest: Record
    how_far: tuple[int, ...]


class Adopter:
    def __init__(self, term: Term, progress: Rebuilt, found: Mapping[str, Found]) -> None:
        self._term, self._farm, self._progress, self._found = term, term.farm, progress, found

    @contextlib.contextmanager
    def halting(self, scans: Iterable[Stored]) -> Iterator[None]:
        """So that workers do not publish anew what is about to come back. Any that is not adopted then goes on."""
        for scan in (halted := list(scans)):
            self._farm.upkeep.scan_halted(scan)
        try:
            yield
        finally:
            for scan in halted:
                self._farm.upkeep.scan_resumed(scan)

    async def adopt(self, found: Found, series: Series | None = None) -> None:
        """A segment needs its `series`."""
        scan_id = found.label.header.id
        name = segment_name(series.name, scan_id) if series else await self._name_for(found.label)
        known = rival = None
        if entry := await self._term.entry(name):
            if entry.header.id != scan_id or entry.header.phase == "deleted":
                self._progress.lack(scan_id, f"Another scan has taken its name, {name!r}, or it has just been deleted.")
                return
            await self._term.look_for_frames(known := await self._term.scan(name))
            if not (series and isinstance(known, Segment) and series.is_ahead_of(known)):
                if known.header.ended and how_far(known) >= found.how_far:
                    return  # An audit may have dropped that manifest by now.
                rival = known
        scan = await self.read(found)
        scan.name = name
        if rival and (await self._has_other_projections(rival, scan) or not _is_beginning(rival, scan)):
            self._progress.doubt(scan_id, f"{name!r} has gone on since the ledger was restored.")
            return
        if any(each and each.header.phase == "deleted" for each in (known, series)):
            return
        self._farm.upkeep.scan_found(scan, found.manifest)
        if series and isinstance(scan, Segment):
            self._farm.segments.changed(series, scan)
        if series and series.header.archive:
            self._farm.upkeep.archiving_requested(scan)
        if not series and name != found.label.name:
            self._farm.upkeep.scan_renamed(scan)
            self._progress.renamed[name] = found.label.name
            if scan.header.in_archive:  # No audit would come to it for a long time.
                await self._term.manifests.relabel(scan)
        await self._term.settle()
        self._progress.returned += not series

    async def _name_for(self, label: Label) -> str:
        """A group that found its scan gone may have taken the name again."""
        for name in await self._term.history.named([label.header.id]):
            return name
        return name_if_taken(label.name, label.header.id) if await self._term.entry(label.name) else label.name

    async def wind_up(self, series: Series) -> None:
        """Once its segments have had their turns. Raises a 503 if it lacks any."""
        for name, header in (await self._term.series.segments_under(STALLED_PREFIX, series)).items():
            if not series.has_segment(header.id) and isinstance(begun_since := await self._term.scan(name), Segment):
                self._farm.segments.end(series, begun_since)
        ids = [inner_id(series.id, kind, n) for kind in (Kind.FRAMES, Kind.SLICES) for n in series.tally_of(kind).begun]
        headers = await self._term.history.headers([segment_name(series.name, each) for each in ids])
        if lacking := {*ids} - {header.id for header in headers.values() if header.ended}:
            raise unavailable(
                f"{series.name!r} lacks the manifests of {len(lacking):,} of its folders, such as {min(lacking)}."
            )

    async def read(self, found: Found) -> Stored:
        if not (labelled := await self._term.salvage.labelled(found.label.header.id, found.manifest)):
            raise unavailable("Its manifest has just been replaced.")
        return labelled[1]

    async def _has_other_projections(self, known: Stored, ended: Stored) -> bool:
        """Whether a series has been sent any since the restore that it did not have when it ended."""
        if not (isinstance(known, Series) and isinstance(ended, Series)):
            return False
        saved = known.course.projections
        for number in list(saved.partial):
            found = self._found.get(inner_id(known.id, Kind.FRAMES, number))
            segment = await self._term.series.segment(known, Kind.FRAMES, number)
            if found and segment and not _is_beginning(segment, await self.read(found)):
                return True
        return any(saved.done_in(number) > ended.course.projections.done_in(number) for number in saved.begun)


def _is_beginning(known: Stored, ended: Stored) -> bool:
    return known.agrees_with(ended) and known.records.keys() <= ended.records.keys()
