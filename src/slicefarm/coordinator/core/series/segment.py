"""Some consecutive projections of a series, or the slices of some consecutive volumes. See `model.segments`."""

from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.unsaved import Unsaved
from slicefarm.model.records import Header, Record
from slicefarm.model.report import Report
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.model.segments import Kind, kind_and_number


class Segment(Stored):
    """It only holds records."""

    def __init__(
        self, name: str, header: Header, settings: ScanSettings, records: Mapping[str, Record], extent: range
    ) -> None:
        self.extent = extent
        """The numbers of its projections, or of its volumes."""
        self.kind, self.number = kind_and_number(header.id)
        self._rows, has_frames = settings.slices, self.kind is Kind.FRAMES
        super().__init__(name, header, settings, Unsaved({"projections": extent} if has_frames else {}))
        self.unpublished = set(() if has_frames else range(extent.start * self._rows, extent.stop * self._rows))
        self.lacking = self.unsaved.lacking if has_frames else bytearray([1]) * len(extent)
        """A byte for each of its extent, which is 0 once that is saved or final."""
        self._rows_left = [] if has_frames else [self._rows] * len(extent)
        for place, record in records.items():
            self.remember(place, record)

    def take_new(self, frames: Mapping[str, Record]) -> Mapping[str, Record]:
        if not self.records.keys().isdisjoint(frames):
            frames = {place: record for place, record in frames.items() if place not in self.records}
        start = self.extent.start
        self.unsaved.strike(*[int(place.removeprefix("projections/")) - start for place in frames])
        self.records.update(frames)
        self.compacted &= not frames
        return frames

    def take_slices(self, records: Mapping[int, Record]) -> dict[int, Record]:
        taken = {
            number: replace(it, seq=seq) for seq, (number, it) in enumerate(records.items(), self.final_slices + 1)
        }
        self._strike_slices(taken)
        self.records.update({f"slices/{number}": record for number, record in taken.items()})
        self.compacted = False
        return taken

    def remember(self, place: str, record: Record) -> None:
        is_known, number = place in self.records, int(place.partition("/")[2])
        if is_known:
            self.moves += 1
        elif self.kind is Kind.FRAMES:
            self.unsaved.strike(number - self.extent.start)
        else:
            self._strike_slices([number])
        self.records[place], self.compacted = record, False

    def _strike_slices(self, numbers: Iterable[int]) -> None:
        for number in numbers:
            self.unpublished.remove(number)
            self._rows_left[volume := number // self._rows - self.extent.start] -= 1
            self.lacking[volume] = self._rows_left[volume] > 0

    def shorten(self, extent: range) -> None:
        """The series has turned out to end within it."""
        if len(extent) < len(self.extent):
            self.extent = extent
            self.unsaved.shorten(len(extent))
            del self.lacking[len(extent) :]
            self.unpublished = {number for number in self.unpublished if number < extent.stop * self._rows}

    @property
    def volume_settings(self) -> ScanSettings:
        return self.declared.first_volume

    @property
    def frames(self) -> int:
        return self.saved_frames + len(self.unsaved)

    @property
    def course(self) -> tuple[int, int]:
        return self.extent.start, self.extent.stop

    @property
    def lacks_slices(self) -> bool:
        return bool(self.unpublished)

    @property
    def most_records(self) -> int:
        return len(self.records) + len(self.unpublished)

    @property
    def final_slices(self) -> int:
        return len(self.records) * (self.kind is Kind.SLICES)

    @property
    def saved_frames(self) -> int:
        return len(self.records) * (self.kind is Kind.FRAMES)

    @property
    def size_bytes(self) -> float:
        each_bytes = (
            self.volume_settings.frame_bytes if self.kind is Kind.FRAMES else self.volume_settings.packed_slice_bytes
        )
        return 0 if self.header.in_archive else len(self.records) * each_bytes

    @property
    def unwritten_bytes(self) -> float:
        """Its series keeps that room."""
        return 0

    def missing_frames(self, lost: Collection[str] = ()) -> dict[FrameKind, list[int]]:
        return {}

    def _told(self) -> tuple[Report, list[str]]:
        return Report(), []

    def use_found_center(self) -> None:
        """Only its series has one."""
