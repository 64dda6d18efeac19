"""What a user declares or re-runs, and what then has a place in the queue: a scan or a series."""

import logging
from abc import abstractmethod
from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager
from typing import Self

from msgspec.structs import replace

from slicefarm.coordinator.core.arrival import Arrival
from slicefarm.coordinator.core.leases.failures import Failures
from slicefarm.coordinator.core.measuring.packing import Packing
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.unsaved import Unsaved
from slicefarm.coordinator.core.work import Work
from slicefarm.engine.footprint import Footprint
from slicefarm.model.blanks import blank_digest
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import CenterSearch, Origin, Sweep, incomplete_first, warnings_about
from slicefarm.model.records import Header, Record
from slicefarm.model.report import Report
from slicefarm.model.scan import MAX_DEADLINE_S, ScanSettings
from slicefarm.model.sectors import in_sectors, late_flats
from slicefarm.model.speed import Speed

log = logging.getLogger(__name__)

_DISORDER_S = 2.0
"""Frames can be saved this far out of order, above all a scan's first ones, which wait for new connections."""
_UNTOLD = "This scan's report and warnings cannot be worked out, for an error in slicefarm. Please report it."


class Queued(Stored):
    _footprint: tuple[ScanSettings, Footprint] | None = None
    _work: Work | None = None
    _sectors_of: tuple[ScanSettings | None, bool] = None, False
    """Finding that out looks at every angle."""

    def __init__(
        self, name: str, header: Header, declared: ScanSettings, unsaved: Unsaved, origin: Origin | None = None
    ) -> None:
        super().__init__(name, header, declared, unsaved, origin)
        self.acquired = declared
        """With the measured angles, once all have come. Each volume of a series takes its own."""
        self.blanks: set[int] = set()
        """The positions of its own frames of zeros."""
        self.source: Self | None = None
        """The one whose frames a re-run uses, for as long as it needs them."""
        self.lender: Queued | None = None
        """Likewise, the one whose flats and darks it uses in place of the source's."""
        self.feed: list[tuple[int, Record]] = []
        """Frames by position, in the order heard of. Workers follow it with a cursor."""
        self._has_failed_to_tell = False
        self.failures = Failures()
        self.delayed_s = header.delayed_s
        """What it has lost to later scans, by the forecasts."""
        self.is_off_course = False
        """It has more work than was forecast, or has it at another time, and its place has not been judged since."""
        self.frame_packing, self.slice_packing = Packing(), Packing()
        self.arrival = Arrival(declared.fps, len(unsaved))
        self._whole_s: dict[Speed, float] = {}

    @property
    @abstractmethod
    def volumes_left(self) -> int:
        """Those that are not final."""

    @property
    @abstractmethod
    def volumes_due(self) -> int:
        """About how many of those have all their frames."""

    @property
    @abstractmethod
    def saved_projections(self) -> int:
        """Its own."""

    @property
    @abstractmethod
    def is_cold(self) -> bool:
        """Computing cannot begin before its end."""

    @property
    @abstractmethod
    def blocked(self) -> bool:
        """Its frames cannot be read, so it lets later scans pass."""

    @property
    @abstractmethod
    def _flawed_of(self) -> int:
        """How many slices its `flaws` were counted in."""

    @abstractmethod
    def borrow_frames(self, source: Self, lender: "Queued | None" = None) -> None:
        """For a re-run."""

    @property
    def sources(self) -> list["Queued"]:
        return [scan for scan in (self.source, self.lender) if scan]

    @property
    def paced_by(self) -> "Queued":
        """The one whose detector brings its work."""
        return self

    @property
    def reads_archive(self) -> bool:
        return any(scan.header.archive == "done" for scan in self.sources)

    @property
    def in_sectors(self) -> bool:
        """Its rows are summed without their centre and their closing flats."""
        if self._sectors_of[0] is not (settings := self.volume_settings):
            self._sectors_of = settings, in_sectors(settings) and not self.sweep
        return self._sectors_of[1]

    @property
    def late_flats(self) -> int:
        return 0 if self.sweep else late_flats(self.volume_settings)

    def awaits_references(self, late_flats: int = 0) -> bool:
        """Whether some flat or dark, but for the last so many, comes after the projections."""
        declared = self.declared
        references = declared.position("projections", 0) - late_flats
        overtaking = self.frames - len(self.unsaved) - references - declared.fps * _DISORDER_S
        flats_last = (declared.flats_last and not late_flats) or overtaking > 0
        return flats_last and self.unsaved.first_position < references

    @property
    def last_flats_are_due(self) -> bool:
        """They were declared to follow the projections, and about all of those have come."""
        declared = self.declared
        return bool(declared.flats_last) and self.saved_projections >= declared.angles - declared.fps * _DISORDER_S

    def take_new(self, frames: Mapping[str, Record]) -> Mapping[str, Record]:
        new = {place: record for place, record in frames.items() if place in self.unsaved}
        for place, record in new.items():
            self.remember(place, record)
        return new

    def remember(self, place: str, record: Record) -> None:
        known, position = place in self.records, self.unsaved.position(place)
        self.records[place], self.compacted = record, False
        self.moves += known
        if position is not None:
            self.feed.append((position, record))
            if not known and record.digest == blank_digest(
                (self.origin or self.declared).rows, self.declared.row_bytes
            ):
                self.blanks.add(position)
            self.unsaved.strike(position)

    @property
    def sweep(self) -> Sweep | None:
        return self.origin.asked.sweep if self.origin else None

    def whole_s(self, speed: Speed) -> float:
        """For one volume on one worker. It is kept until the next tick, since a series asks for each volume."""
        if speed not in self._whole_s:
            self._whole_s[speed] = speed.on(self.sweep).whole_scan_s(self.volume_settings)
        return self._whole_s[speed]

    @property
    def whole_footprint(self) -> Footprint:
        """It looks at every angle, and a round of scheduling needs it for each lease."""
        if not self._footprint or self._footprint[0] is not self.volume_settings:
            self._footprint = self.volume_settings, Footprint.of(self.volume_settings, self.origin)
        return self._footprint[1]

    @property
    def work(self) -> Work:
        if not self._work or self._work.settings is not self.volume_settings:
            self._work = Work(self.volume_settings, self.sweep)
        return self._work

    @property
    def has_deadline(self) -> bool:
        """The longest that can be declared stands for none. Such a scan has asked to wait for the others."""
        return self.declared.deadline_s < MAX_DEADLINE_S

    @property
    def footprint(self) -> Footprint:
        return self.whole_footprint

    def time_passed(self, now_s: float) -> None:
        self._whole_s.clear()

    def objection_to(self, search: CenterSearch) -> str | None:
        """Why the scan cannot be reconstructed about this centre."""
        try:
            replace(self.volume_settings, center=search.center)
        except Problem as problem:
            return f"The centre that was found cannot be used: {problem} Re-run it with a centre, or another tilt."
        return None

    def report(self) -> Report:
        return self._told()[0]

    def warnings(self) -> list[str]:
        return self._told()[1]

    @property
    def reason(self) -> str | None:
        """Why it has failed, or will once it has all its frames."""
        return self.header.reason or self.failures.verdict

    def _told(self) -> tuple[Report, list[str]]:
        """The report and the warnings. Headers, lists and orders hold them, so an error here stops none of those."""
        reasons, settings, slices = [self.reason] if self.reason else [], self.volume_settings, self._flawed_of
        reasons += [self.header.doubt] if self.header.doubt else []
        try:
            report = self.checks.report(settings, self.flaws, slices, self.origin)
            found = warnings_about(settings, self.search, self.flaws, slices, self.origin)
        except Exception:
            if not self._has_failed_to_tell:
                log.exception("The report of %r cannot be made.", self.name)
            self._has_failed_to_tell = True
            return Report(notes=[_UNTOLD]), [*reasons, _UNTOLD, *settings.notes]
        return report, reasons + incomplete_first(settings, report.warnings + found)


Containing = Callable[[Queued], AbstractContextManager[None]]
"""An error within it fails that scan, and nothing else."""
