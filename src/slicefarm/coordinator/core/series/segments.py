"""Beginning and ending a series' segments, and keeping its course true to them.

A segment's header is always written before the course that tells of it. So a course can only trail its segments, and
catches up whenever one of them is in memory. Only a rebuild writes them the other way round.
"""

from dataclasses import dataclass, field

from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.series.segment import Segment
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.audits import Audits
from slicefarm.model.errors import Problem, deleted_scan, invalid
from slicefarm.model.records import MANIFEST_SLOT, Header, Phase
from slicefarm.model.segments import Door, Kind, inner_id, kind_and_number, segment_name


@dataclass
class Segments:
    _catalog: Catalog
    _fleet: Fleet
    _audits: Audits
    wanted: dict[str, Series] = field(default_factory=dict)
    """The ids of segments that the shell should load, with the series that they belong to."""

    def in_memory(self, series: Series, kind: Kind, number: int) -> Segment | None:
        """Of one that has begun. If it is not, it is asked for."""
        segment = self._catalog.in_memory(segment_id := inner_id(series.id, kind, number))
        if isinstance(segment, Segment) and not series.is_ahead_of(segment):
            return segment
        if kind is Kind.FRAMES and self.is_lost(series, number):
            self.wanted.pop(segment_id, None)
        else:
            self.wanted[segment_id] = series
        return None

    def is_lost(self, series: Series, number: int) -> bool:
        """Whether this segment of projections has lost its manifest for good, and so cannot be loaded."""
        lost = self._catalog.lost.get(segment_name(series.name, inner_id(series.id, Kind.FRAMES, number)))
        return bool(lost and MANIFEST_SLOT in lost.some)

    def begin(self, series: Series, kind: Kind, number: int) -> Segment:
        segment = self._new(series, inner_id(series.id, kind, number))
        self.changed(series, segment)
        self._catalog.record_course(series)
        return segment

    def begin_if_new(self, series: Series, segment_id: str) -> Segment | None:
        """A frame has been saved in it. Stores do that without asking."""
        kind, number = kind_and_number(segment_id)
        tally, is_over = series.course.projections, not series.may_have_unseen_frames
        is_new = kind is Kind.FRAMES and tally.extent(number) and not tally.has_begun(number)
        return self.begin(series, kind, number) if is_new and not is_over else None

    def adopt_leftovers(self, series: Series, segment_id: str) -> None:
        """Stores have copies that were refused at their commit. An empty segment lets an audit drop them."""
        self._set_phase(segment := self._new(series, segment_id), "cancelled")
        if series.header.archive:  # Its errand may be over.
            self._catalog.change_header(segment, archive="asked")

    def bury_leftovers(self, name: str, deleted: Header, segment_id: str) -> None:
        """The same for a deleted series. Its tombstone lets them be erased."""
        self._catalog.bury(segment_name(name, segment_id), replace(deleted, id=segment_id, is_series=False))
        self._audits.add(segment_id)

    def errand_done(self, series: Header) -> None:
        self._catalog.end_errand(series)

    def wound_up(self, series: Series) -> None:
        series.has_ended_segments = True

    def changed(self, series: Series, segment: Segment) -> None:
        """It has come into memory, or has got records or another phase."""
        tally, number = series.tally_of(segment.kind), segment.number
        if not tally.has_begun(number) and (series.is_wound_up or (segment.header.ended and not segment.records)):
            return  # It only holds leftovers.
        if series.is_ahead_of(segment):
            return
        segment.shorten(tally.extent(number))
        if segment.kind is Kind.FRAMES and (len(segment.records) > tally.done_in(number) or number in tally.unseen):
            for each in (series, *self._catalog.users_of(series)):
                if isinstance(each, Series):
                    each.look_again_from(segment.extent.start)
        if not segment.extent:
            tally.forget(number)
            self.end(series, segment)
        elif 1 in segment.lacking:
            tally.note(number, segment.lacking, len(segment.records))
        elif not tally.is_whole(number):
            if not (segment.header.ended and series.header.ended):
                self._catalog.close_segment(segment)
            self._audits.scan_left(segment.id, segment.size_bytes)
            tally.note_whole(number)
            if (segment.kind, number) == (Kind.SLICES, 0):
                self._audits.add(series.id)  # That tells the stores of its report.
            if segment.kind is Kind.FRAMES and not series.header.ended:
                series.last_frame.not_before(*segment.last_frame.moments)
                series.course.saved_at = series.last_frame.moments
            self._catalog.record_course(series)
        if segment.header.phase == "active":
            series.segments[segment.id] = segment
        else:
            series.segments.pop(segment.id, None)
        told = series.header.summary
        if series.header.phase == "stalled" and told and series.saved_frames > told.saved_frames:
            series.silent_since_s = self._fleet.now_s
            self._catalog.change_phase(series, "active")

    def scan_loaded(self, scan: Stored) -> None:
        if not (series := self._catalog.series_of(scan.id)):
            return
        saved = series.saved_projections
        for segment in [scan] if isinstance(scan, Segment) else self._catalog.segments_in_memory(series):
            self.changed(series, segment)
        if series.saved_projections > saved:
            series.last_frame.heard_at = scan.last_frame.heard_at
        if scan is series and not (series.header.ended or series.origin):
            self._catalog.set_door(series, Door(series.course.end))  # The last leader may have been finishing it.

    def wake(self, series: Series, segment: Segment) -> None:
        segment.silent_since_s = self._fleet.now_s
        if segment.header.phase == "stalled":
            self._catalog.change_phase(segment, "active")
            self.changed(series, segment)

    def rest(self, series: Series, after_s: float) -> None:
        """Those that have got nothing for so long may leave the memory, and a takeover does not wait for them."""
        in_use = {each for volume in series.open.values() for each in (volume.home, *volume.keepers)}
        for segment in list(series.segments.values()):
            if self._fleet.now_s - segment.silent_since_s >= after_s and segment not in in_use:
                self.end(series, segment, "stalled")

    def end(self, series: Series, segment: Segment, phase: Phase = "cancelled") -> None:
        if not segment.header.ended and series.header.phase != "deleted":
            self._set_phase(segment, phase)
            self.changed(series, segment)
            self._catalog.record_course(series)

    def finish_requested(self, series: Series, projections: int) -> bool:
        """Keeps stores from saving later projections, until `finish_judged`. False for a repeat."""
        if series.header.phase == "deleted":
            raise deleted_scan(series.name)
        if not 0 <= projections <= series.declared.angles:
            raise invalid(f"projections is {projections}, but the series can have 0 to {series.declared.angles}.")
        if (end := series.course.end) is not None and end != projections:
            raise Problem(409, "conflict", f"The series {series.name!r} has been finished with {end} projections.")
        if end is None and series.header.ended:
            raise Problem(409, "cancelled", f"The series {series.name!r} is {series.state}, and cannot be finished.")
        if end is None:
            _require_none_from(series, projections)
            self._catalog.set_door(series, Door(projections, is_final=False))
        return end is None

    def finish_judged(self, series: Series, projections: int | None) -> None:
        """The shell has looked for later projections since. None if it could not."""
        try:
            if projections is not None and self.finish_requested(series, projections):
                self.end_at(series, projections)
        finally:
            if not series.header.ended:
                self._catalog.set_door(series, Door(series.course.end))

    def end_at(self, series: Series, projections: int) -> None:
        series.end_at(projections)
        series.silent_since_s = self._fleet.now_s
        if series.header.phase == "stalled":
            self._catalog.change_phase(series, "active")
        self._catalog.record_course(series)
        self._catalog.change_header(series)  # It needs less room now.
        self._audits.add(series.id)  # That tells the stores of its end.
        self.trim(series)

    def trim(self, series: Series) -> None:
        """Shortens the segments that the series has turned out to end in, or before."""
        for kind in (Kind.FRAMES, Kind.SLICES):
            tally = series.tally_of(kind)
            for number in [number for number, mask in tally.masks.items() if len(mask) > len(tally.extent(number))]:
                if segment := self.in_memory(series, kind, number):
                    self.changed(series, segment)

    def _new(self, series: Series, segment_id: str) -> Segment:
        (kind, number), own = kind_and_number(segment_id), series.header
        header = Header(segment_id, "active", 0, own.engine, accepted_at=own.accepted_at, epoch=own.epoch)
        settings = replace(series.centered, notes=(), metadata=UNSET)
        segment = Segment(
            segment_name(series.name, segment_id), header, settings, {}, series.tally_of(kind).extent(number)
        )
        segment.silent_since_s = self._fleet.now_s
        self._catalog.accept(segment)
        return segment

    def _set_phase(self, segment: Segment, phase: Phase) -> None:
        self._catalog.change_phase(segment, phase)
        self._audits.scan_left(segment.id, segment.size_bytes)


def _require_none_from(series: Series, projections: int) -> None:
    if (stop := series.course.projections.stop) > projections:
        raise Problem(409, "conflict", f"Projection {stop - 1} is saved, so the series has more than {projections}.")
