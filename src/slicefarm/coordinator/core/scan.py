"""What the coordinator knows of one scan: its records, and what follows from them."""

from collections.abc import Mapping
from dataclasses import dataclass

from slicefarm.model.api import Publication, ScanState, ScanStatus
from slicefarm.model.messages import Preview, Task
from slicefarm.model.records import Header, Record, inputs_digest
from slicefarm.model.scan import BLOCK_ROWS, FRAME_KINDS, ScanSettings, slot


@dataclass
class Pace:
    """How quickly one worker has returned slices, not counting its first."""

    first_s: float
    last_s: float
    slices: int = 0

    @property
    def slice_s(self) -> float:
        return (self.last_s - self.first_s) / self.slices


class Scan:
    def __init__(self, name: str, header: Header, settings: ScanSettings, records: Mapping[str, Record]) -> None:
        self.name, self.header, self.settings = name, header, settings
        self.records: dict[str, Record] = {}
        self.folded = False
        """The ledger holds these very records as a manifest."""
        self.unsaved = {frame: position for position, frame in enumerate(settings.frame_slots())}
        self.feed: list[tuple[int, Record]] = []
        """Frames by position, in the order heard of. Workers follow it with a cursor."""
        self.publications: list[Publication] = []
        self.unpublished = set(range(settings.rows))
        self.inputs: str | None = None
        """Known once every frame is saved."""
        self.last_frame_s = 0.0
        self.paces: dict[str, Pace] = {}
        """By the worker's boot."""
        self.awaited: dict[int, float] = {}
        """Rows that readers wait for, and until when."""
        self.previews: dict[int, tuple[Preview, float]] = {}
        self.to_preview: dict[int, float] = {}
        """Both by row, with the time at which it arrived or was asked for."""
        self._positions = self.unsaved.copy()
        for place, record in sorted(records.items(), key=lambda item: item[1].seq):
            self.remember(place, record)

    @property
    def id(self) -> str:
        return self.header.id

    @property
    def ready_angles(self) -> int:
        """How many projections can be added in order, with no gap before them."""
        first_gap = next(iter(self.unsaved.values()), self.settings.frames)
        return max(0, first_gap - self.settings.position("projections", 0))

    @property
    def remaining_s(self) -> float:
        """Until the last frame is due."""
        return len(self.unsaved) / self.settings.fps

    def remember(self, place: str, record: Record) -> None:
        """Takes in a new record, or new holders for a known one."""
        known = place in self.records
        self.records[place], self.folded = record, False
        if place in self._positions:
            self.feed.append((self._positions[place], record))
            if self.unsaved.pop(place, None) is not None and not self.unsaved:
                self.inputs = inputs_digest(self.records[frame] for frame in self._positions)
        elif not known:
            row = int(place.removeprefix("slices/"))
            self.unpublished.remove(row)
            self.publications.append(Publication(record.seq, row, record.digest))

    def published(self, row: int) -> Record | None:
        return self.records.get(slot("slices", row))

    def task(self, blocks: range) -> Task:
        return Task(self.id, blocks.start * BLOCK_ROWS, min(blocks.stop * BLOCK_ROWS, self.settings.rows))

    def needs(self, task: Task) -> bool:
        return not self.unpublished.isdisjoint(task.rows)

    def status(self) -> ScanStatus:
        phase, settings = self.header.phase, self.settings
        assert phase != "deleted"
        state: ScanState = phase if phase != "active" else "acquiring" if self.unsaved else "reconstructing"
        kinds = FRAME_KINDS if phase in ("stalled", "cancelled") else ()
        missing = {kind: [i for i in range(settings.count(kind)) if slot(kind, i) in self.unsaved] for kind in kinds}
        return ScanStatus(
            state=state,
            rows=settings.rows,
            columns=settings.columns,
            final_slices=len(self.publications),
            frames=settings.frames,
            saved_frames=settings.frames - len(self.unsaved),
            missing_frames={kind: indexes for kind, indexes in missing.items() if indexes},
        )
