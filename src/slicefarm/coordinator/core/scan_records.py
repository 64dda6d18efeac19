"""A scan's records, and what follows from them. A new leader works all of this out again from the ledger."""

import logging
import secrets
from collections.abc import Collection, Mapping
from typing import Any, Self

from msgspec.structs import replace

from slicefarm.coordinator.core.checks import Checks
from slicefarm.coordinator.core.unsaved import Unsaved
from slicefarm.model.api import Publication, ScanState, ScanStatus
from slicefarm.model.blanks import blank_digest
from slicefarm.model.errors import Problem
from slicefarm.model.flaws import FlawTally
from slicefarm.model.measured import as_measured
from slicefarm.model.old_formats import (
    skipping_blanks_as,
)
from slicefarm.model.recipe import SOFTWARE, CenterSearch, Flaws, Origin, Recipe, incomplete_first, warnings_about
from slicefarm.model.records import MANIFEST_SLOT, Header, Record, inputs_digest
from slicefarm.model.report import Report
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings, group_of, slot
from slicefarm.model.sectors import in_sectors, late_flats, with_found_center

log = logging.getLogger(__name__)

_UNTOLD = "This scan's report and warnings cannot be worked out, for an error in slicefarm. Please report it."


class ScanRecords:
    _sectors_of: tuple[ScanSettings | None, bool] = None, False
    """Finding that out looks at every angle."""

    def __init__(
        self,
        name: str,
        header: Header,
        settings: ScanSettings,
        records: Mapping[str, Record],
        origin: Origin | None = None,
    ) -> None:
        self.name, self.header, self.origin = name, header, origin
        self.declared = self.acquired = self._settings = settings
        """The second has the measured angles, once all have come."""
        self.blanks: set[int] = set()
        """The positions of its own frames of zeros."""
        self._skipping: tuple[int, str] | None = None
        """How many blanks its settings were worked out for, and by which engine's rule."""
        self.search: CenterSearch | None = None
        self.source: Self | None = None
        """The scan whose frames a re-run uses, for as long as it needs them."""
        self.lender: Self | None = None
        """Likewise, the scan whose flats and darks it uses in place of the source's."""
        self._tally = FlawTally()
        self._has_failed_to_tell = False
        self.checks = Checks()
        self.records: dict[str, Record] = {}
        self.compacted = False
        """These very records are in its manifest."""
        self.unsaved = Unsaved({} if origin else {k: range(settings.count(k)) for k in FRAME_KINDS}, settings.frames)
        self.moves = 0
        """How often a record has got other holders."""
        self.feed: list[tuple[int, Record]] = []
        """Frames by position, in the order heard of. Workers follow it with a cursor."""
        self.feed_id = secrets.token_hex(8)
        """Each loading of a scan puts its frames in another order, so a cursor counts only with this."""
        self.publications: list[Publication] = []
        self.unpublished = set(range(settings.slices))
        self.inputs: str | None = None
        """Known once every frame is saved."""
        self._borrowed: list[dict[int | None, int]] = []
        """For each of its `sources`, the positions here by those there."""
        for place, record in sorted(records.items(), key=lambda item: item[1].seq):
            self.remember(place, record)

    @property
    def settings(self) -> ScanSettings:
        """As declared, but with a centre that was searched for and is in the ledger, and skipping frames of zeros."""
        if self.blanks and self._skipping != (len(self.blanks), self.header.engine):
            centered = with_found_center(self.acquired, self._settings.center)
            self._settings = skipping_blanks_as(self.header.engine, centered, self.blanks)
            self._skipping = len(self.blanks), self.header.engine
        return self._settings

    @property
    def flaws(self) -> Flaws:
        """Of all its published slices."""
        return self._tally.total

    @property
    def id(self) -> str:
        return self.header.id

    @property
    def group(self) -> str:
        return group_of(self.name)

    @property
    def course(self) -> Any:
        """What else the ledger keeps of a series or a segment."""
        return None

    @property
    def home_id(self) -> str:
        """Its slices are stored under this id, and known to upkeep by the `home_name`."""
        return self.id

    @property
    def home_name(self) -> str:
        return self.name

    def stored_as(self, place: str) -> tuple[str, str]:
        """The id and the slot under which stores keep one of its slots."""
        return self.id, place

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
        """Those that are not final."""
        return int(bool(self.unpublished))

    @property
    def volumes_due(self) -> int:
        """About how many of those have all their frames."""
        return 0 if self.unsaved else self.volumes_left

    @property
    def may_have_unseen_frames(self) -> bool:
        return bool(self.unsaved) and not self.compacted

    @property
    def size_bytes(self) -> float:
        """About how much one copy takes. Until the scan has ended, that includes what is still to come."""
        settings, ended = self.settings, self.header.ended
        if self.header.archive == "done":
            return 0
        frames = 0 if self.origin else settings.frames - ended * len(self.unsaved)
        slices = len(self.publications) if ended else settings.slices
        return frames * settings.frame_bytes + slices * settings.packed_slice_bytes

    @property
    def unwritten_bytes(self) -> float:
        """At most, of one copy."""
        return len(self.unsaved) * self.settings.frame_bytes + len(self.unpublished) * self.settings.packed_slice_bytes

    @property
    def blobs(self) -> dict[str, Record]:
        """A copy of its records, with that of its manifest if that is a blob."""
        return self.records | ({MANIFEST_SLOT: self.header.manifest} if self.header.manifest else {})

    @property
    def sources(self) -> list[Self]:
        return [scan for scan in (self.source, self.lender) if scan]

    @property
    def reads_archive(self) -> bool:
        return any(scan.header.archive == "done" for scan in self.sources)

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
    def in_sectors(self) -> bool:
        """Its rows are summed without their centre and their closing flats."""
        if self._sectors_of[0] is not (settings := self.settings):
            self._sectors_of = settings, in_sectors(settings) and not (self.origin and self.origin.asked.sweep)
        return self._sectors_of[1]

    @property
    def late_flats(self) -> int:
        return 0 if self.origin and self.origin.asked.sweep else late_flats(self.settings)

    @property
    def awaits_center(self) -> bool:
        """Or its angles. No projection can be added until then."""
        return (self.settings.center is None or bool(self.settings.measured_angles)) and not self.in_sectors

    @property
    def saved_projections(self) -> int:
        return self.settings.angles - self.unsaved.count_from(self.settings.position("projections", 0))

    def take_new(self, frames: Mapping[str, Record]) -> Mapping[str, Record]:
        """Remembers those that it lacks, and returns them."""
        new = {place: record for place, record in frames.items() if place in self.unsaved}
        for place, record in new.items():
            self.remember(place, record)
        return new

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
        """Takes in a new record, or new holders for a known one."""
        known, position = place in self.records, self.unsaved.position(place)
        if position is None and not known:
            record = record.counted_in(self._tally)
        self.records[place], self.compacted = record, False
        self.moves += known
        if position is not None:
            self.feed.append((position, record))
            if not known and record.digest == blank_digest(
                (self.origin or self.declared).rows, self.declared.row_bytes
            ):
                self.blanks.add(position)
            self.unsaved.strike(position)
            if self.acquired.measured_angles and not known and len(self.records) >= self.acquired.angles:
                self._take_angles()
            if not known and not self.unsaved:
                self.inputs = self._inputs()
        elif not known:
            row = int(place.removeprefix("slices/"))
            self.unpublished.remove(row)
            self.publications.append(Publication(record.seq, row, record.digest))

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
        """`Scan` fails it."""

    def _inputs(self) -> str | None:
        return inputs_digest(self.records[frame] for frame in self.declared.frame_slots())

    def agrees_with(self, other: Self) -> bool:
        """Whether two histories of one scan have the same bytes and centre, wherever both have any."""
        centers = {scan.search.center for scan in (self, other) if scan.search}
        shared = self.records.keys() & other.records.keys()
        return len(centers) < 2 and all(self.records[place].digest == other.records[place].digest for place in shared)

    def catch_up_with(self, other: Self) -> None:
        """Takes in what it lacks of a history that it agrees with. Its own publications keep their places."""
        self.search, self.checks = other.search or self.search, other.checks
        self.use_found_center()
        for place, record in sorted(other.records.items(), key=lambda item: item[1].seq):
            if place not in self.records:
                self.remember(place, replace(record, seq=self.final_slices + 1) if record.seq else record)
        self.header = replace(self.header, contents={})

    def borrow_frames(self, source: Self, lender: Self | None = None) -> None:
        assert self.origin
        self.source, self.lender, first = source, lender, self.settings.position("projections", 0)
        self.feed_id = secrets.token_hex(8)
        slots = self.origin.frame_slots(self.settings)
        frames = [(lender if lender and here < first else source, place) for here, place in enumerate(slots)]
        self._borrowed = [
            {scan.unsaved.position(place): here for here, (owner, place) in enumerate(frames) if owner is scan}
            for scan in self.sources
        ]
        self.inputs = inputs_digest(owner.records[place] for owner, place in frames)

    def frames_after(self, cursor: int) -> tuple[list[tuple[int, Record]], int]:
        """The feed from this cursor on, and the next cursor.

        A re-run follows its sources' feeds, as repair moves copies. Its cursor has 32 bits for each.
        """
        if not self.source:
            return self.feed[cursor:], len(self.feed)
        frames, next_cursor = list[tuple[int, Record]](), 0
        for shift, scan, here in zip((0, 32), self.sources, self._borrowed, strict=False):
            frames += (
                (here[there], record) for there, record in scan.feed[(cursor >> shift) % 2**32 :] if there in here
            )
            next_cursor += len(scan.feed) << shift
        return frames, next_cursor

    def objection_to(self, search: CenterSearch) -> str | None:
        """Why the scan cannot be reconstructed about this centre."""
        try:
            replace(self.settings, center=search.center)
        except Problem as problem:
            return f"The centre that was found cannot be used: {problem} Re-run it with a centre, or another tilt."
        return None

    def use_found_center(self) -> None:
        if self.search and self.settings.center is None:
            self._settings = with_found_center(self.settings, self.search.center)

    def published(self, row: int) -> Record | None:
        return self.records.get(slot("slices", row))

    @property
    def state(self) -> ScanState:
        phase = self.header.phase
        assert phase != "deleted"
        return phase if phase != "active" else "acquiring" if self.unsaved else "reconstructing"

    def missing_frames(self, lost: Collection[str] = ()) -> dict[FrameKind, list[int]]:
        lacking = {*self.unsaved, *lost}
        indexes = {kind: range(self.settings.count(kind)) for kind in FRAME_KINDS if lacking}
        missing = {kind: [i for i in indexes[kind] if slot(kind, i) in lacking] for kind in indexes}
        return {kind: some for kind, some in missing.items() if some}

    def report(self) -> Report:
        return self._told()[0]

    @property
    def reason(self) -> str | None:
        """Why it has failed."""
        return self.header.reason

    def warnings(self) -> list[str]:
        return self._told()[1]

    def _told(self) -> tuple[Report, list[str]]:
        """The report and the warnings. Headers, lists and orders hold them, so an error here stops none of those."""
        reasons, settings, slices = [self.reason] if self.reason else [], self.settings, len(self.publications)
        try:
            report = self.checks.report(settings, self.flaws, slices, self.origin)
            found = warnings_about(settings, self.search, self.flaws, slices, self.origin)
        except Exception:
            if not self._has_failed_to_tell:
                log.exception("The report of %r cannot be made.", self.name)
            self._has_failed_to_tell = True
            return Report(notes=[_UNTOLD]), [*reasons, _UNTOLD, *settings.notes]
        return report, reasons + incomplete_first(settings, report.warnings + found)

    def status(self, listing_frames: bool = True) -> ScanStatus:
        settings, origin, (report, warnings) = self.settings, self.origin, self._told()
        return ScanStatus(
            state=self.state,
            rows=settings.slices,
            columns=settings.columns,
            final_slices=self.final_slices,
            frames=settings.frames,
            saved_frames=self.saved_frames,
            missing_frames=self.missing_frames() if listing_frames and self.header.phase != "active" else {},
            name=self.name,
            accepted_at=self.header.accepted_at,
            center=settings.center,
            slice_columns=settings.slice_columns if settings.knows_slice_columns else None,
            rerun_of=self.header.rerun_of,
            flats_from=self.header.flats_from,
            is_sweep=bool(origin and origin.asked.sweep),
            incomplete=settings.lost_frames > 0,
            tail_s=self.header.tail_s,
            missed_deadline=self.header.has_missed(settings.deadline_s),
            warnings=warnings,
            findings=report.findings,
            archive=self.header.archive,
            metadata=settings.metadata or {},
        )

    def recipe(self) -> Recipe:
        report, warnings = self._told()
        return Recipe(
            id=self.id,
            settings=self.settings,
            engine=self.header.engine,
            software=SOFTWARE,
            search=self.search,
            origin=self.origin,
            flaws=self.flaws.of_pixels,
            left_out=tuple(some.as_in_the_original(self.origin) for some in self.flaws.left_out),
            report=report,
            warnings=warnings,
        )
