"""A series in the queue. It keeps its own flats, darks and centre, and a tally of its segments."""

import itertools
import math
from collections import deque
from collections.abc import Collection, Mapping
from typing import Self
from weakref import WeakValueDictionary

from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.segment import Segment
from slicefarm.coordinator.core.series.tally import Course, Tally
from slicefarm.coordinator.core.series.volume import Volume
from slicefarm.coordinator.core.stored import room_for
from slicefarm.coordinator.core.unsaved import Unsaved
from slicefarm.model.api import ScanStatus
from slicefarm.model.recipe import Origin, Recipe
from slicefarm.model.records import Header, Record
from slicefarm.model.report import Report
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings, slot
from slicefarm.model.segments import SEGMENT_RECORDS, Kind, kind_and_number, volumes_a_segment

_MOST_LISTED, _LISTED_SEGMENTS = 1000, 8
_HURRIED_S = 0.6
_MOST_RECENT, _RECENT_RECORDS = 256, 20_000


class _UnsavedOfSeries(Unsaved):
    """It has slots for the flats and darks, and only counts the projections."""

    def __init__(self, settings: ScanSettings, projections: Tally) -> None:
        super().__init__({kind: range(settings.count(kind)) for kind in FRAME_KINDS[:2]})
        self._projections = projections

    def __len__(self) -> int:
        return super().__len__() + self._projections.limit - self._projections.done


class Series(Queued):
    """It has no rows of its own. Workers and readers deal with its volumes."""

    def __init__(
        self,
        name: str,
        header: Header,
        settings: ScanSettings,
        records: Mapping[str, Record],
        origin: Origin | None = None,
        course: Course | None = None,
    ) -> None:
        self._course = course or Course(
            Tally(SEGMENT_RECORDS, 0 if origin else settings.angles),
            Tally(header.segment_volumes or volumes_a_segment(settings.slices), settings.windowing.count),
        )
        unsaved = Unsaved({}) if origin else _UnsavedOfSeries(settings, self._course.projections)
        super().__init__(name, replace(header, is_series=True), settings, unsaved, origin)
        self.last_frame.not_before(*self._course.saved_at or ())
        self.centered = settings
        """As declared, but with a centre that was searched for, once that is in the ledger."""
        self.segments: dict[str, Segment] = {}
        """Those that are active, by id."""
        self.open: dict[int, Volume] = {}
        """The volumes that workers may have."""
        self.volumes: WeakValueDictionary[int, Volume] = WeakValueDictionary()
        """All that anybody holds."""
        records_a_volume = settings.first_volume.frames + settings.slices
        self._recent = deque[Volume](maxlen=min(_MOST_RECENT, 2 + _RECENT_RECORDS // records_a_volume))
        self.failed: dict[int, str] = {}
        """Why each of these volumes cannot be made. The next leader tries them again."""
        self.failed_in_a_row = 0
        """On workers, with no final volume between them."""
        self.failed_s, self.last_failed = 0.0, -math.inf
        """When the last of those did, and its number."""
        self.failed_at_rest = 0
        """Those of them that were tried one by one, when no more frames were coming."""
        self.put_off: dict[int, float] = {}
        """Volumes that were closed since their frames could not be read, and when. The oldest is first."""
        self.look_from = 0
        """No earlier volume is ready to be opened."""
        self.unfed = 0.0
        """The frames that have come since its volumes were last given any between two ticks."""
        self.has_ended_segments = False
        self.was_cold, self.volumes_saved = False, math.inf
        """At the last tick. The second counts a re-run's volumes that its source has the projections for."""
        for place, record in records.items():
            self.remember(place, record)

    @property
    def course(self) -> Course:
        return self._course

    @property
    def tallies(self) -> tuple[Tally, Tally]:
        return self._course.projections, self._course.volumes

    @property
    def latest_topic(self) -> tuple[str, int]:
        """Those who wait for any final volume are woken by this."""
        return self.id, -1

    def tally_of(self, kind: Kind) -> Tally:
        return self._course.projections if kind is Kind.FRAMES else self._course.volumes

    def has_segment(self, segment_id: str) -> bool:
        kind, number = kind_and_number(segment_id)
        return self.tally_of(kind).has_begun(number)

    def is_ahead_of(self, segment: Segment) -> bool:
        """A rebuild has brought the series back, and this segment is still as the ledger's backup had it."""
        tally, number = self.tally_of(segment.kind), segment.number
        if not (self.is_wound_up and tally.has_begun(number)):
            return False
        has_less = (
            1 in segment.lacking if tally.is_whole(number) else len(segment.records) < tally.partial[number].records
        )
        return has_less or not segment.header.ended

    @property
    def is_wound_up(self) -> bool:
        """It has ended, and so have all its segments."""
        return self.has_ended_segments or self.compacted or self.header.phase == "complete"

    @property
    def reach(self) -> int:
        """Its length if it is finished, and else the number after its highest projection."""
        return self._course.projections.stop if self._course.end is None else self._course.end

    @property
    def length(self) -> int | None:
        """In projections, once it is finished or can get no more."""
        return self.reach if self.is_wound_up else self._course.end

    @property
    def does_without(self) -> bool:
        """It is an incomplete re-run, and so waits for no frame."""
        return bool(self.origin and self.origin.missing_frames)

    @property
    def borrowed_length(self) -> int | None:
        """That of a re-run, once its source shows it."""
        if not self.source:
            return None
        return self.source.reach if self.does_without else self.source.length

    @property
    def may_have_unseen_frames(self) -> bool:
        return not self.is_wound_up and (self.header.ended or bool(self.unsaved)) and self.header.phase != "deleted"

    @property
    def lacks_slices(self) -> bool:
        return False

    @property
    def most_records(self) -> int:
        return len(self.records) + _RECENT_RECORDS

    def look_again_from(self, projection: int) -> None:
        """Volumes with this one or later ones may have become ready."""
        self.look_from = min(self.look_from, self.declared.windowing.volumes_with(projection).start)

    def end_at(self, projections: int) -> None:
        course = self._course
        course.end, course.volumes.limit = projections, self.declared.windowing.within(projections).count
        course.projections.limit = 0 if self.origin else projections

    def volume(self, number: int, home: Segment | None) -> Volume:
        """`home` is the segment of its slices, if that has begun."""
        if not (volume := self.volumes.get(number)):
            volume = self.volumes[number] = Volume(self, self.centered, number)
            self._recent.append(volume)
        if home and volume.home is not home:
            volume.move_into(home)
        volume.failures.verdict = volume.failures.verdict or self.failed.get(number)
        volume.follow(self.centered)
        return volume

    def use_found_center(self) -> None:
        if self.search and self.centered.center is None:
            self.centered = replace(self.declared, center=self.search.center)

    @property
    def volume_settings(self) -> ScanSettings:
        return self.centered.first_volume

    @property
    def is_cold(self) -> bool:
        """No volume is opened before all the flats and darks have come."""
        return (self.lender or self.source or self).awaits_references()

    @property
    def blocked(self) -> bool:
        """Only its volumes can be."""
        return False

    @property
    def has_unreadable_frames(self) -> bool:
        return bool(self.put_off) or any(each.blocked for each in self.open.values())

    @property
    def _flawed_of(self) -> int:
        return 0

    def borrow_frames(self, source: Self, lender: Queued | None = None) -> None:
        self.source, self.lender = source, lender

    @property
    def paced_by(self) -> Queued:
        return self if self.does_without else self.source or self

    @property
    def volumes_left(self) -> int:
        return self._course.volumes.limit - self._course.volumes.done

    @property
    def keeps_up(self) -> bool:
        """Its frames still come, and no volume has had its own for over about a second."""
        return self.awaits_frames and self.volumes_due * self.declared.windowing.stride < self.declared.fps

    @property
    def awaits_frames(self) -> bool:
        """Its own, or those of the series that it follows."""
        owner = self.source or self
        return bool(owner.unsaved) and not (owner.header.ended or self.does_without)

    @property
    def volumes_due(self) -> int:
        if self.does_without:
            return self.volumes_left
        if self.has_stopped and all(volume.unsaved for volume in self.open.values()):
            return 0  # Each lacks some frame.
        saved = (self.source or self).course.projections.done
        return max(0, self.declared.windowing.within(saved).count - self._course.volumes.done)

    @property
    def is_unhurried(self) -> bool:
        """No window is about to get its last projection, so stores need not report each at once."""
        windowing, first_gap = self.declared.windowing, self._course.projections.next_lacking(0)
        end = windowing.projections_of(windowing.within(first_gap).count).stop
        return end - self._course.projections.stop > _HURRIED_S * self.declared.fps

    @property
    def saved_projections(self) -> int:
        return self._course.projections.done

    @property
    def frames(self) -> int:
        end = self._course.end
        left_out = len(self.origin.missing_frames.get("projections", ())) if self.origin else 0
        return self.declared.position("projections", self.declared.angles if end is None else end) - left_out

    @property
    def saved_frames(self) -> int:
        if self.source:
            has_all = self.lender or self.does_without
            references = self.declared.position("projections", 0) if has_all else len(self.source.records)
            return min(self.frames, references + self.source.saved_projections)
        borrowed = self._course.borrowed_frames
        return self.frames - len(self.unsaved) if borrowed is UNSET else borrowed

    @property
    def final_slices(self) -> int:
        tally = self._course.volumes
        whole = tally.done - sum(each.done for each in tally.partial.values())
        return whole * self.declared.slices + sum(each.records for each in tally.partial.values())

    @property
    def size_bytes(self) -> float:
        """With its segments."""
        frames_bytes = 0 if self.origin else self.saved_frames * self.declared.frame_bytes
        written_bytes = frames_bytes + self.final_slices * self.volume_settings.packed_slice_bytes
        return 0 if self.header.in_archive else written_bytes + (not self.header.ended) * self.unwritten_bytes

    @property
    def unwritten_bytes(self) -> float:
        slices = self._course.volumes.limit * self.declared.slices - self.final_slices
        frames_bytes = len(self.unsaved) * room_for(self.declared.frame_bytes)
        return frames_bytes + slices * room_for(self.volume_settings.packed_slice_bytes)

    @property
    def knows_gaps(self) -> bool:
        return not self.unseen_gaps

    @property
    def unseen_gaps(self) -> set[int]:
        """The segments that must be loaded before a status lists its missing frames."""
        tally = self._course.projections
        return set(sorted(tally.partial)[:_LISTED_SEGMENTS]).intersection(tally.unseen)

    def missing_frames(self, lost: Collection[str] = ()) -> dict[FrameKind, list[int]]:
        """Of the projections, only the first few. Until the series is finished, none after the last that came."""
        tally, lacking = self._course.projections, {*self.unsaved, *lost}
        gaps = tally.gaps(range(tally.stop if self._course.end is None else tally.limit))
        missing = {k: [i for i in range(self.declared.count(k)) if slot(k, i) in lacking] for k in FRAME_KINDS[:2]}
        missing["projections"] = list(itertools.islice(itertools.chain.from_iterable(gaps), _MOST_LISTED))
        return {kind: some for kind, some in missing.items() if some}

    @property
    def failures_told(self) -> str | None:
        if not self.failed:
            return None
        first, reason = next(iter(self.failed.items()))
        return f"Volume {first} cannot be made. {reason}" + f" Nor can {len(self.failed) - 1:,} more." * (
            len(self.failed) > 1
        )

    def _told(self) -> tuple[Report, list[str]]:
        (report, warnings), failures = super()._told(), self.failures_told
        return report, [failures, *warnings] if failures and failures not in warnings else warnings

    def status(self, listing_frames: bool = True) -> ScanStatus:
        volumes = self._course.volumes
        return replace(
            super().status(listing_frames),
            volumes=volumes.limit,
            final_volumes=volumes.done,
            latest_volume=volumes.stop - 1 if volumes.stop else None,
            projections=self._course.end,
        )

    def recipe(self) -> Recipe:
        return replace(super().recipe(), settings=self.centered)


def volumes_of(scan: Queued) -> list[Scan]:
    """Those that workers may have."""
    return [*scan.open.values()] if isinstance(scan, Series) else [scan] if isinstance(scan, Scan) else []


def new_scan(name: str, header: Header, settings: ScanSettings, origin: Origin | None = None) -> Queued:
    return (Series if settings.is_series else Scan)(name, header, settings, {}, origin)
