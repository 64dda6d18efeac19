"""What the ledger and upkeep know of a scan, a series or a segment. Each kind works out its own totals."""

import math
from abc import ABC, abstractmethod
from collections.abc import Collection, Mapping, Sequence
from typing import Any, Self

from msgspec.structs import replace

from slicefarm.coordinator.core.checks import Checks
from slicefarm.coordinator.core.last_frame import LastFrame
from slicefarm.coordinator.core.unsaved import Unsaved
from slicefarm.model.acquisitions import later, latest
from slicefarm.model.api import ScanState, ScanStatus
from slicefarm.model.errors import deleted_scan
from slicefarm.model.flaws import FlawTally
from slicefarm.model.old_formats import software_of
from slicefarm.model.recipe import CenterSearch, Flaws, Origin, Recipe
from slicefarm.model.records import MANIFEST_SLOT, Header, Record
from slicefarm.model.report import Report
from slicefarm.model.scan import FrameKind, ScanSettings, group_of

_PAGE_BYTES, _HEADS_BYTES, _INDEX_LINE_BYTES = 4096, 256, 128


def room_for(size_bytes: float) -> int:
    """What a frame or slice takes on a store if it comes alone, and so gets pages of its own."""
    return math.ceil((size_bytes + _HEADS_BYTES) / _PAGE_BYTES) * _PAGE_BYTES + _INDEX_LINE_BYTES


class Stored(ABC):
    """It has no `settings`. Code that needs those must first find out that it has a `Scan`."""

    def __init__(
        self, name: str, header: Header, declared: ScanSettings, unsaved: Unsaved, origin: Origin | None = None
    ) -> None:
        self.name, self.header, self.declared, self.unsaved, self.origin = name, header, declared, unsaved, origin
        self.search: CenterSearch | None = None
        self.acquisition: str | None = None
        """As the ledger has it. Stores write it there, with the first frame."""
        self.checks, self._tally = Checks(), FlawTally()
        self.records: dict[str, Record] = {}
        """Of the blobs under its own id. A series has only its flats and darks there."""
        self.unlisted_inputs: dict[int, str] = {}
        """Of the volumes that this leader has published slices of, until the stores have all those publications."""
        self.compacted = False
        """These very records are in its manifest."""
        self.manifest_holders: tuple[str, ...] = ()
        """At its last audit. The next goes there too, or a backup of one store after another could miss both."""
        self.moves = 0
        """How often a record has got other holders."""
        self.silent_since_s = 0.0
        self.last_frame = LastFrame()
        self.has_resumed = False
        """It had stalled, and its new place in the queue has not been judged yet."""
        self.is_held = False
        """A re-run of a series, while a rebuild replaces it or its segments. Stalling would cost it its source."""
        self.has_stopped = False
        """A series whose frames, or whose source's, no longer come. It does not stall while it has work or a source."""

    @property
    @abstractmethod
    def volume_settings(self) -> ScanSettings:
        """Those of one volume, which for a series is volume 0. They give sizes and shapes, and never a total."""

    @property
    @abstractmethod
    def frames(self) -> int:
        """How many it has in all, or at most."""

    @property
    @abstractmethod
    def saved_frames(self) -> int:
        """For a re-run, those of its source."""

    @property
    @abstractmethod
    def final_slices(self) -> int:
        """Of all its volumes."""

    @property
    @abstractmethod
    def lacks_slices(self) -> bool:
        """Among its own `records`."""

    @property
    @abstractmethod
    def most_records(self) -> int:
        """About how many it keeps in memory, at most."""

    @property
    @abstractmethod
    def size_bytes(self) -> float:
        """About how much one copy takes. Until it has ended, that includes what is still to come."""

    @property
    @abstractmethod
    def unwritten_bytes(self) -> float:
        """At most, of one copy."""

    @abstractmethod
    def missing_frames(self, lost: Collection[str] = ()) -> dict[FrameKind, list[int]]:
        """With those in the `lost` slots."""

    @abstractmethod
    def take_new(self, frames: Mapping[str, Record]) -> Mapping[str, Record]:
        """Remembers those that it lacks, and returns them."""

    @abstractmethod
    def remember(self, place: str, record: Record) -> None:
        """Takes in a new record, or new holders for a known one."""

    @abstractmethod
    def use_found_center(self) -> None:
        """Its `search` is in the ledger."""

    @abstractmethod
    def _told(self) -> tuple[Report, list[str]]:
        """The report and the warnings."""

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
    def may_have_unseen_frames(self) -> bool:
        return bool(self.unsaved) and not self.compacted

    @property
    def knows_gaps(self) -> bool:
        """Whether `missing_frames` has all that a status lists."""
        return True

    @property
    def blobs(self) -> dict[str, Record]:
        """A copy of its records, with that of its manifest if that is a blob."""
        return self.records | ({MANIFEST_SLOT: self.header.manifest} if self.header.manifest else {})

    @property
    def sources(self) -> Sequence["Stored"]:
        """Those whose frames it is using."""
        return []

    def agrees_with(self, other: Self) -> bool:
        """Whether two histories of one scan have the same acquisition, bytes and centre, wherever both have any."""
        if len(latest([self.acquisition, other.acquisition])) > 1:
            return False
        centers = {scan.search.center for scan in (self, other) if scan.search}
        shared = self.records.keys() & other.records.keys()
        return len(centers) < 2 and all(self.records[place].digest == other.records[place].digest for place in shared)

    def catch_up_with(self, other: Self) -> None:
        """Takes in what it lacks of a history that it agrees with. Its own publications keep their places."""
        self.search, self.checks = other.search or self.search, other.checks
        self.acquisition = later(other.acquisition, self.acquisition)
        self.use_found_center()
        for place, record in sorted(other.records.items(), key=lambda item: item[1].seq):
            if place not in self.records:
                self.remember(place, replace(record, seq=self.final_slices + 1) if record.seq else record)
        self.header = replace(self.header, contents={}, gaps=None)

    @property
    def state(self) -> ScanState:
        phase = self.header.phase
        if phase == "deleted":  # While a request waited for something else.
            raise deleted_scan(self.name)
        return phase if phase != "active" else "acquiring" if self.unsaved else "reconstructing"

    def status(self, listing_frames: bool = True) -> ScanStatus:
        settings, origin, (report, warnings) = self.volume_settings, self.origin, self._told()
        is_quiet = self.has_stopped or self.header.phase != "active"
        return ScanStatus(
            state=self.state,
            rows=settings.slices,
            columns=settings.columns,
            final_slices=self.final_slices,
            frames=self.frames,
            saved_frames=self.saved_frames,
            missing_frames=self.missing_frames() if listing_frames and is_quiet else {},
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
            acquisition=self.acquisition,
        )

    @property
    def flaws(self) -> Flaws:
        """Of all its published slices."""
        return self._tally.total

    def recipe(self) -> Recipe:
        report, warnings = self._told()
        return Recipe(
            id=self.id,
            settings=self.volume_settings,
            engine=self.header.engine,
            software=software_of(self.header),
            search=self.search,
            origin=self.origin,
            flaws=self.flaws.of_pixels,
            left_out=tuple(some.as_in_the_original(self.origin) for some in self.flaws.left_out),
            report=report,
            warnings=warnings,
        )
