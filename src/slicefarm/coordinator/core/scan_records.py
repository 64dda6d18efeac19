"""A scan's records, and what follows from them. A new leader works all of this out again from the ledger."""

import secrets
from collections.abc import Collection, Mapping
from typing import Self

from msgspec.structs import replace

from slicefarm.coordinator.core.borrowing import Borrowed, borrow
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.stored import room_for
from slicefarm.coordinator.core.unsaved import Unsaved
from slicefarm.model.api import Publication
from slicefarm.model.blanks import blank_digest
from slicefarm.model.engines import for_engine
from slicefarm.model.errors import Problem
from slicefarm.model.measured import as_measured
from slicefarm.model.messages.work import NamedFrames
from slicefarm.model.old_formats import (
    skipping_blanks_as,
)
from slicefarm.model.recipe import Origin
from slicefarm.model.records import Header, Record, inputs_digest, inputs_for
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings, slot
from slicefarm.model.sectors import with_found_center
from slicefarm.model.selection import numbers_of


class ScanRecords(Queued):
    _given: tuple[ScanSettings | None, Header | None] = None, None
    """What `settings` last gave, and by which header. A round of scheduling asks several times for each lease."""

    def __init__(
        self,
        name: str,
        header: Header,
        settings: ScanSettings,
        records: Mapping[str, Record],
        origin: Origin | None = None,
    ) -> None:
        unsaved = Unsaved({} if origin else {k: range(settings.count(k)) for k in FRAME_KINDS}, settings.frames)
        super().__init__(name, header, settings, unsaved, origin)
        self._settings = settings
        self._skipping: tuple[int, str] | None = None
        """How many blanks its settings were worked out for, and by which engine's rule."""
        self.feed_id = secrets.token_hex(8)
        """Each loading of a scan puts its frames in another order, so a cursor counts only with this."""
        self.publications: list[Publication] = []
        self.unpublished = set(range(settings.slices))
        self._inputs: str | None = None
        self._borrowed: Borrowed | None = None
        """For each of its `sources`, the positions here by those there."""
        for place, record in sorted(records.items(), key=lambda item: item[1].seq):
            self.remember(place, record)

    @property
    def settings(self) -> ScanSettings:
        """As declared, but with a centre that was searched for and is in the ledger, and skipping frames of zeros."""
        if self._given[0] is self._settings and self._given[1] is self.header and not self.blanks:
            return self._settings
        if self.blanks and self._skipping != (len(self.blanks), self.header.engine):
            centered = with_found_center(self.acquired, self._settings.center)
            self._settings = skipping_blanks_as(self.header.engine, centered, self.blanks)
            self._skipping = len(self.blanks), self.header.engine
        # Its work is planned as its workers do it.
        self._settings = for_engine("" if self.header.ended else self.header.engine, self._settings)
        self._given = self._settings, self.header
        return self._settings

    @property
    def inputs(self) -> str | None:
        """Known once every frame is saved."""
        return self._inputs and inputs_for(self.header.engine, self._inputs)

    def has_frames(self, named: NamedFrames, pending: Mapping[int, Record] = {}) -> bool:
        """Whether these very frames are saved, or else are among those."""
        known, positions = {**pending, **dict(self.frames_after(0)[0])}, numbers_of(named.positions)
        return known.keys() >= {*positions} and inputs_digest(map(known.__getitem__, positions)) == named.digest

    @property
    def volume_settings(self) -> ScanSettings:
        return self.settings

    @property
    def frames(self) -> int:
        return self._settings.frames

    @property
    def _flawed_of(self) -> int:
        return len(self.publications)

    @property
    def lacks_slices(self) -> bool:
        return bool(self.unpublished)

    @property
    def most_records(self) -> int:
        return self._settings.frames + self._settings.slices

    @property
    def saved_frames(self) -> int:
        return self._settings.frames - len(self.unsaved)

    @property
    def final_slices(self) -> int:
        return len(self.publications)

    @property
    def volumes_left(self) -> int:
        return int(bool(self.unpublished))

    @property
    def volumes_due(self) -> int:
        return 0 if self.unsaved else self.volumes_left

    @property
    def size_bytes(self) -> float:
        settings, ended = self.settings, self.header.ended
        if self.header.archive == "done":
            return 0
        frames = 0 if self.origin else settings.frames - len(self.unsaved)
        written_bytes = frames * settings.frame_bytes + len(self.publications) * settings.packed_slice_bytes
        return written_bytes + (not ended) * self.unwritten_bytes

    @property
    def unwritten_bytes(self) -> float:
        frames_bytes = len(self.unsaved) * room_for(self.settings.frame_bytes)
        return frames_bytes + len(self.unpublished) * room_for(self.settings.packed_slice_bytes)

    @property
    def waits(self) -> bool:
        """For frames or for its centre, so that no worker can finish."""
        return bool(self.unsaved) or self.settings.center is None

    @property
    def ready_angles(self) -> int:
        """How many projections can be added in order, with no gap before them."""
        first = self.settings.position("projections", 0)
        if self.awaits_center or self.unsaved.first_position < first - self.late_flats:
            return 0
        return self.unsaved.first_from(first) - first

    @property
    def awaits_center(self) -> bool:
        """Or its angles. No projection can be added until then."""
        return (self.settings.center is None or bool(self.settings.measured_angles)) and not self.in_sectors

    @property
    def saved_projections(self) -> int:
        return self.settings.angles - self.unsaved.count_from(self.settings.position("projections", 0))

    def take_slices(self, records: Mapping[int, Record]) -> dict[int, Record]:
        """New ones, by row. Returns them as it keeps them, each with the next place among its publications."""
        taken = {}
        for seq, (row, record) in enumerate(records.items(), self.final_slices + 1):
            taken[row] = self.records[f"slices/{row}"] = replace(record, seq=seq).counted_in(self._tally)
            self.unpublished.remove(row)
            self.publications.append(Publication(seq, row, record.digest))
            self.compacted = False
        return taken

    def remember(self, place: str, record: Record) -> None:
        if place in self.records:
            super().remember(place, record)
        elif self.unsaved.position(place) is None:
            super().remember(place, record.counted_in(self._tally))
            self.unpublished.remove(row := int(place.removeprefix("slices/")))
            self.publications.append(Publication(record.seq, row, record.digest))
        else:
            super().remember(place, record)
            self._frames_came()

    def remember_new(self, frames: Mapping[int, Record]) -> None:
        """By position. A fast series has too many frames for a call of `remember` each."""
        slots = list(self.declared.frame_slots())
        blank = blank_digest((self.origin or self.declared).rows, self.declared.row_bytes)
        self.records.update(zip(map(slots.__getitem__, frames), frames.values(), strict=True))
        self.feed += frames.items()
        self.blanks.update([position for position, record in frames.items() if record.digest == blank])
        self.unsaved.strike(*frames)
        self.compacted = False
        self._frames_came()

    def _frames_came(self) -> None:
        if self.acquired.measured_angles and len(self.records) >= self.acquired.angles:
            self._take_angles()
        if not self.unsaved:
            self._name_inputs()

    def _take_angles(self) -> None:
        """If all its projections have come."""
        own, records = list(self.acquired.frame_slots())[-self.acquired.angles :], self.records
        if self.acquired.measured_angles and all(map(records.__contains__, own)):
            try:
                self.acquired = as_measured(self.acquired, map(records.__getitem__, own))
            except Problem as problem:
                self._cannot_be_made(f"Its measured angles cannot be used: {problem} Re-run it with angles_deg.")
            self._settings, self._skipping = with_found_center(self.acquired, self._settings.center), None

    def _cannot_be_made(self, reason: str) -> None:
        self.failures.verdict = None if self.header.ended else reason

    def _name_inputs(self) -> None:
        self._inputs = inputs_digest(map(self.records.__getitem__, self.declared.frame_slots()))

    def borrow_frames(self, source: Self, lender: Queued | None = None) -> None:
        assert self.origin
        self.source, self.lender = source, lender
        self.feed_id = secrets.token_hex(8)
        self._borrowed = borrow(self.origin, self.settings, *self.sources)
        self._inputs = self._borrowed.inputs

    def frames_after(self, cursor: int) -> tuple[list[tuple[int, Record]], int]:
        """The feed from this cursor on, and the next cursor.

        A re-run follows its sources' feeds, as repair moves copies. Its cursor has 32 bits for each.
        """
        if not self.source:
            return self.feed[cursor:], len(self.feed)
        frames, next_cursor = list[tuple[int, Record]](), 0
        for shift, scan, here in zip(
            (0, 32), self.sources, self._borrowed.positions if self._borrowed else (), strict=False
        ):
            frames += (
                (here[there], record) for there, record in scan.feed[(cursor >> shift) % 2**32 :] if there in here
            )
            next_cursor += len(scan.feed) << shift
        return frames, next_cursor

    def use_found_center(self) -> None:
        """From the settings as acquired, as its workers do. The scan may yet take another engine."""
        if self.search and self.settings.center is None:
            self._settings, self._skipping = with_found_center(self.acquired, self.search.center), None

    def published(self, row: int) -> Record | None:
        return self.records.get(slot("slices", row))

    def missing_frames(self, lost: Collection[str] = ()) -> dict[FrameKind, list[int]]:
        lacking = {*self.unsaved, *lost}
        indexes = {kind: range(self.settings.count(kind)) for kind in FRAME_KINDS if lacking}
        missing = {kind: [i for i in indexes[kind] if slot(kind, i) in lacking] for kind in indexes}
        return {kind: some for kind, some in missing.items() if some}
