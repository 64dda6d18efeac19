"""A scan as the leader schedules it: its records, and what is known only in memory and goes with a takeover."""

from collections.abc import Mapping

from slicefarm.coordinator.core.arrival import Arrival
from slicefarm.coordinator.core.leases.pacing import Pacing
from slicefarm.coordinator.core.parts import Parts
from slicefarm.coordinator.core.pending import Pending
from slicefarm.coordinator.core.previews import Previews
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan_records import ScanRecords
from slicefarm.engine.footprint import Footprint
from slicefarm.model.messages.work import Task
from slicefarm.model.messages.workers import Placing
from slicefarm.model.recipe import CenterSearch, Origin
from slicefarm.model.records import Header, Record
from slicefarm.model.scan import ScanSettings

ENDING_S = 1.5
_MOST_PENDING = 1024
"""Frames. All that are pending go into each of its workers' orders."""


class Scan(ScanRecords):
    placing: Placing | None = None
    """If it is a volume of a series."""

    def __init__(
        self,
        name: str,
        header: Header,
        settings: ScanSettings,
        records: Mapping[str, Record],
        origin: Origin | None = None,
    ) -> None:
        self.pending = Pending()
        super().__init__(name, header, settings, records, origin)
        self.searchers: dict[str, float] = {}
        """When each worker, by its boot, was asked to find the centre."""
        self.pacing = Pacing()
        self.leased_as_cold = False
        self.ever_leased: set[int] = set()
        """The rows that any worker has had under this leader."""
        self.spills, self.stretch = False, 0.0
        """If its sums are in files, workers take so many times the rows that their memory would hold."""
        self.awaited: dict[int, float] = {}
        """Rows that readers wait for, and until when."""
        self.rows_to_pass: set[int] | None = None
        """The awaited rows that may go before earlier scans' slices. None while it would pass no scan."""
        self.put_off: dict[int, tuple[str, ...]] = {}
        """Rows whose slices were returned to stores that this leader cannot count as two machines, and those stores."""
        self.publishers: dict[int, str] = {}
        """By row: the boot of the worker whose slice this leader published."""
        self.previews, self.parts = Previews(), Parts()
        self.arrival = Arrival(settings.fps, len(self.unsaved))

    @property
    def footprint(self) -> Footprint:
        return self.whole_footprint.spilled(self.stretch) if self.spills else self.whole_footprint

    @property
    def is_ending(self) -> bool:
        """Its workers should hear of frames that are pending. Earlier ones gain nothing, and one that loses is dear."""
        return self.header.binds and 0 < len(self.unsaved) <= min(_MOST_PENDING, 1 + self.declared.fps * ENDING_S)

    @property
    def unheard(self) -> int:
        """How many of its frames are neither saved nor pending."""
        return len(self.unsaved) - len(self.pending.frames)

    @property
    def pending_center(self) -> float | None:
        """It waits for the records of its frames, or for its own."""
        found = self.search or (self.pending.search and self.pending.search.outcome)
        if self.settings.center is None and isinstance(found, CenterSearch) and self.header.binds and not self.placing:
            return None if self.objection_to(found) else found.center
        return None

    @property
    def blocked(self) -> bool:
        return self.pacing.blocked_at == len(self.publications)

    @property
    def is_suspect(self) -> bool:
        """Its work may be killing workers, so it shares none with other scans."""
        return self.failures.is_suspect and not self.blocked

    @property
    def queued(self) -> Queued:
        """The one that was admitted, and has the place in the queue."""
        return self

    @property
    def first_projection(self) -> int:
        """Its number among those of `queued`."""
        return self.placing.first_projection if self.placing else 0

    @property
    def place(self) -> tuple[int, bool]:
        """Volumes share their series' place. Those that wait for frames go last, and give the others their memory."""
        return self.queued.header.order, self.waits

    @property
    def can_be_sketched(self) -> bool:
        """A worker can preview its rows without their running sums."""
        return self.saved_projections > 1 and not self.reads_archive and not (self.origin and self.origin.asked.sweep)

    @property
    def is_cold(self) -> bool:
        """Computing cannot begin before its end: it lacks a centre, or its projections come before its flats."""
        return self.awaits_center or self.awaits_references(self.late_flats)

    def remember(self, place: str, record: Record) -> None:
        super().remember(place, record)
        if self.pending.frames and (position := self.unsaved.position(place)) is not None:
            self.pending.saved(position, record)

    def remember_new(self, frames: Mapping[int, Record]) -> None:
        super().remember_new(frames)
        for position in self.pending.frames.keys() & frames.keys():
            self.pending.saved(position, frames[position])

    def may_pass(self, row: int) -> bool:
        return self.rows_to_pass is None or row in self.rows_to_pass

    def time_passed(self, now_s: float) -> None:
        self.awaited = {row: until_s for row, until_s in self.awaited.items() if now_s < until_s}
        self.previews.time_passed(now_s)
        super().time_passed(now_s)

    def needs(self, task: Task) -> bool:
        return not self.unpublished.isdisjoint(task.rows)
