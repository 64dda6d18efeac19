"""One window of a series, as the ordinary scan that workers compute and readers read. It lives only in memory."""

import math
import secrets
from collections.abc import Iterable, Mapping
from typing import Literal

from msgspec.structs import replace

from slicefarm.coordinator.core.pending import Pending
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.segment import Segment
from slicefarm.coordinator.core.stored import Stored
from slicefarm.model.errors import Problem
from slicefarm.model.incomplete import origin_of_volume, volume_without
from slicefarm.model.measured import with_angles
from slicefarm.model.messages.workers import Placing
from slicefarm.model.records import FromFrames, Record
from slicefarm.model.report import Report
from slicefarm.model.scan import ScanSettings, slot, volume_name
from slicefarm.model.segments import SEGMENT_ANGLES, Kind, inner_id, segment_name, slice_home
from slicefarm.model.selection import numbers_of, runs_of

_ANGLES_GONE = "It has only the planned angles, since the measured ones are with frames that cannot be found."
_FRAMES_AWAY = "Its frames are out of reach, so any warnings about frames of zeros or measured angles are left out."


class Volume(Scan):
    """Its rows and projections count from 0. It has frames only once workers or its recipe have needed them."""

    placing: Placing

    def __init__(self, series: Queued, settings: ScanSettings, number: int) -> None:
        """`settings` are those of the series, with its centre if that is known."""
        header = replace(
            series.header, id=inner_id(series.id, Kind.VOLUME, number), is_series=False, tail_s=None, reason=None
        )
        own, hindrance = _settings_of(series, settings, number)
        super().__init__(volume_name(series.name, number), header, own, {})
        self.series, self.number = series, number
        self.reaches_workers = True
        """False if it is known without them that it cannot be made."""
        if hindrance:
            self._cannot_be_made(hindrance)
        self.search, self.checks = series.search, self.checks if number else series.checks
        self.frame_packing, self.slice_packing = series.frame_packing, series.slice_packing
        self.projections = settings.windowing.projections_of(number)
        """Their numbers in the series."""
        self.origin = series.origin and origin_of_volume(series.origin, range(0) if hindrance else self.projections)
        self.placing = Placing(
            series.origin.scan_id if series.origin else series.id,
            self.projections.start,
            slice_home(series.id, series.course.volumes.size, number),
            number * settings.slices,
        )
        self.home: Segment | None = None
        """The segment of its slices, if that has begun."""
        self.keepers: dict[Stored, int] = {}
        """While it is open: those that have its frames, and their `moves` when it last looked."""
        self.dealt_s = -math.inf
        self.lacks_records: Literal["away", "gone"] | None = None
        """Those of its frames were wanted, and are out of reach or gone for good."""
        self._reads_archive, self._home_moves = False, 0

    @property
    def may_have_unseen_frames(self) -> bool:
        """Its series looks for them."""
        return False

    @property
    def queued(self) -> Queued:
        return self.series

    @property
    def reads_archive(self) -> bool:
        return self._reads_archive

    @property
    def has_center(self) -> bool:
        """Until then it is only searched and previewed."""
        return self.settings.center is not None

    @property
    def is_cut_off(self) -> bool:
        """Its series has turned out to end before it."""
        return bool(self.number >= self.series.course.volumes.limit)

    @property
    def reason(self) -> str | None:
        """Workers' errors go with the leader that heard of them. The series keeps the first."""
        inherits = self.header.phase == "failed" and self.series.reason
        return super().reason or (f"Its series has failed. {self.series.reason}" if inherits else None)

    def _cannot_be_made(self, reason: str) -> None:
        self.reaches_workers = False
        self.failures.verdict = reason if self.header.phase not in ("complete", "cancelled") else None

    def _told(self) -> tuple[Report, list[str]]:
        report, warnings = super()._told()
        if self.lacks_records == "away":
            return report, [*warnings, _FRAMES_AWAY]
        return report, warnings + [_ANGLES_GONE] * bool(self.lacks_records and self.acquired.measured_angles)

    @property
    def home_id(self) -> str:
        return self.placing.home_id

    @property
    def home_name(self) -> str:
        return segment_name(self.series.name, self.home_id)

    def stored_as(self, place: str) -> tuple[str, str]:
        kind, _, row = place.partition("/")
        return (self.home_id, self.placing.slice_slot(int(row))) if kind == "slices" else (self.id, place)

    def own_slot(self, place: str) -> str | None:
        """Of one of its series' projections, if that is in its window."""
        kind, _, index = place.partition("/")
        is_own = kind == "projections" and int(index) in self.projections
        return slot("projections", int(index) - self.projections.start) if is_own else None

    def follow(self, settings: ScanSettings) -> None:
        """Takes on its series' phase, place in the queue and centre, and its slices' new holders."""
        if self.home and self.home.moves != self._home_moves:
            self._home_moves = self.home.moves
            for each in self.publications:
                place, stored = slot("slices", each.row), self.home.records[self.placing.slice_slot(each.row)]
                self.remember(place, replace(self.records[place], holders=stored.holders))
        header, phase = self.header, "failed" if self.failures.verdict else self.series.header.phase
        phase = "complete" if not self.unpublished else "cancelled" if self.is_cut_off else phase
        if (header.phase, header.order, header.engine) != (phase, (its := self.series.header).order, its.engine):
            self.header = replace(header, phase=phase, order=its.order, engine=its.engine)
        if self.declared.center is None and settings.center is not None:
            self.declared = self.acquired = self._settings = _settings_of(self.series, settings, self.number)[0]
            self._take_angles()
            self.search, self._skipping, self.feed_id = self.series.search, None, secrets.token_hex(8)

    def move_into(self, home: Segment) -> None:
        self.home, self._home_moves, first = home, home.moves, self.placing.first_slice
        rows = [row for row in self.unpublished if first + row not in home.unpublished]
        found = {row: home.records[slot("slices", first + row)] for row in rows}
        self.take_slices(dict(sorted(found.items(), key=lambda item: item[1].seq)))

    def take_slices(self, records: Mapping[int, Record]) -> dict[int, Record]:
        if records and self.origin and not self.publications:
            row, first = next(iter(records.items()))
            if first.from_frames:
                self._recall(first.from_frames)
            elif not self.unsaved:
                records = {**records, row: replace(first, from_frames=self._from_frames())}
        taken = super().take_slices(records)
        if not self.unpublished:
            self.header = replace(self.header, phase="complete")
        return taken

    def _from_frames(self) -> FromFrames | None:
        place = self.number % self.series.course.volumes.size  # A segment as 0.9.0 made them can run out of room.
        has_room = (place + 1) * self.declared.angles <= SEGMENT_ANGLES
        angles_deg = self.acquired.angles_deg if self.declared.measured_angles and has_room else ()
        return FromFrames(runs_of(sorted(self.blanks)), angles_deg) if self.blanks or angles_deg else None

    def _recall(self, kept: FromFrames) -> None:
        self.blanks.update(numbers_of(kept.blanks))
        if kept.angles_deg:
            self.acquired = self._settings = with_angles(self.declared, kept.angles_deg)
            self._skipping = None

    def take_frames(self, references: Stored, segments: Iterable[Segment]) -> bool:
        """Those that it lacks, and any that have moved. Returns whether it has got a new one."""
        keepers, lacked = {each: each.moves for each in (references, *segments)}, len(self.unsaved)
        has_moved = not self.keepers or any(keepers.get(each, moves) != moves for each, moves in self.keepers.items())
        slots, first = self.declared.frame_slots, self.declared.position("projections", 0)
        self.keepers |= keepers
        if not (lacked or has_moved):
            return False
        own, found = list(slots()), dict[int, Record | None]()
        if self.origin and self.origin.missing_frames:
            sources = list(enumerate(self.source_slots()))
            for keeper in keepers:
                some = sources[:first] if keeper is references else sources[first:]
                found |= {at: keeper.records[there] for at, there in some if there in keeper.records}
        else:
            found = {at: references.records.get(own[at]) for at in self._to_look_up(range(first), has_moved)}
            for segment in (each for each in keepers if isinstance(each, Segment)):
                start, shift = segment.extent.start, self.projections.start - first
                there = range(max(start, self.projections.start), min(segment.extent.stop, self.projections.stop))
                stop = start + segment.lacking.rfind(0, there.start - start, there.stop - start) + 1
                wanted = self._to_look_up(range(there.start - shift, stop - shift), has_moved)
                found |= {at: segment.records.get(f"projections/{at + shift}") for at in wanted}
        self._take(own, {at: record for at, record in found.items() if record is not None})
        if not (self.unsaved or self.inputs):
            self._name_inputs()
        return len(self.unsaved) < lacked

    def source_slots(self) -> list[str]:
        """By position, the slots that its frames have in their keepers."""
        settings, origin, own = self.declared, self.origin, range(self.declared.angles)
        references = list(origin.frame_slots(settings) if origin else settings.frame_slots())[: -len(own)]
        numbers = origin.numbers("projections", own) if origin else own
        return references + [slot("projections", self.projections[number]) for number in numbers]

    def _to_look_up(self, positions: range, has_moved: bool) -> Iterable[int]:
        return positions if has_moved else filter(self.unsaved.lacking.__getitem__, positions)

    def _take(self, slots: list[str], found: dict[int, Record]) -> None:
        """Both are by position."""
        self._reads_archive |= not all(record.holders for record in found.values())
        for position in [position for position in found if not self.unsaved.lacking[position]]:
            if (record := found.pop(position)) != self.records[slots[position]]:
                self.remember(slots[position], record)
        if found:
            self.remember_new(found)

    def close(self) -> None:
        """Without its inputs, no result is published or blamed."""
        self.keepers, self._inputs, self.dealt_s, self.pending = {}, None, -math.inf, Pending()


def _settings_of(series: Queued, settings: ScanSettings, number: int) -> tuple[ScanSettings, str | None]:
    """With the reason, if too few of its projections came."""
    try:
        return volume_without(settings, series.origin, number), None
    except Problem as problem:
        return settings.volume(number), str(problem)
