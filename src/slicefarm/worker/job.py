"""How far a worker is with one task. Pure."""

import array
import functools
import heapq
import itertools
from collections.abc import Callable, Collection, Container, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from msgspec.structs import replace

from slicefarm.blobs.batches import slices_per_batch
from slicefarm.engine.sectors.bundle import BUNDLE
from slicefarm.model.bands import Bands
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.model.messages.work import Progress, Task
from slicefarm.model.messages.workers import Part
from slicefarm.model.scan import FRAME_PACKING
from slicefarm.model.sectors import LAST_PART, as_summed, can_go_on, in_sectors
from slicefarm.worker.known_scan import KnownScan

Pixels = TypeVar("Pixels")

LEAST_CHUNK_ANGLES, CHUNKS_AHEAD = 16, 3
_LONGEST_CHUNK_WAIT_S = 1.0
"""A chunk is fetched though it is not full, once the detector has taken so long over it."""
_CATCHING_UP = 12
"""A busy worker may take so many times as long to make up for a wait."""
_ROWS_A_LOT, _ROWS_A_JOIN = 8, 4
"""The rows of a lot send their sectors to the same stores. A batch of last parts waits for all its rows."""
_MOST_CLOSED_BYTES = 1 << 24
"""Whole slices from sectors share a batch, up to so much of their pixels."""


@dataclass(eq=False)
class Job(Generic[Pixels]):
    """A leased task on its way through the worker."""

    task: Task
    scan: KnownScan
    chunk_angles: int
    least_angles: int = LEAST_CHUNK_ANGLES
    inherited: Sequence[Part] = ()
    """The last parts that other workers had saved of its rows."""
    fetching: set[int] = field(default_factory=set)
    crossed: set[int] = field(default_factory=set)
    """Those of them that are here, and wait for the rest of their chunks."""
    staged: dict[int, Pixels] = field(default_factory=dict)
    position: int = 0
    """So many frames of its `order` are in the running sum."""
    computing: int = 0
    """How many frames from there on have been handed out to be added."""
    fetched_at_s: float = float("-inf")
    rests_until_s: float = 0
    failing_s: float = 0
    """The time that its transfers have spent in vain since one last succeeded."""
    transferred_at_s: float = float("-inf")
    fetching_since_s: float = 0
    started_rows: set[int] = field(default_factory=set)
    """Rows whose return has begun."""
    told_rows: set[int] = field(default_factory=set)
    """Those of them whose results are ready for the coordinator, or have gone to it."""
    cut_rows: set[int] = field(default_factory=set)
    cutting: set[int] = field(default_factory=set)
    """Rows that have early parts, and rows with one on its way to the stores."""
    pixel_bytes: int = 0
    last_part_bytes: int = 0
    """Of its latest slice that went as pixels, and of the latest that followed early parts."""
    unclosed_rows: set[int] = field(default_factory=set)
    """Rows that its sums have turned out not to give."""
    exact_rows: frozenset[int] = frozenset()
    """If there are any, it is summing only these, in the exact pass."""
    later_rows: frozenset[int] = frozenset()
    """Rows that need a further exact pass, since its memory cannot hold them in this one. They count as started."""
    has_memory: bool = False
    has_strayed: bool = False
    has_begun_again: bool = False
    seats: dict[range, int] = field(default_factory=dict)
    """If there are any, each of these runs of its rows is summed by itself, on the core that has that seat."""

    def __post_init__(self) -> None:
        self.choose_method()

    def choose_method(self) -> None:
        """By what is known now. Once a frame is added, the choice stays."""
        self.settings = self.scan.settings
        self.in_sectors = in_sectors(self.scan.settings) and not self.exact_rows
        self.as_summed = self.settings if self.exact_rows else as_summed(self.settings)
        self.order = self.scan.frame_order(not (self.exact_rows or self.scan.sweep))
        self._places = array.array("i", sorted(range(len(self.order)), key=lambda place: self.order[place][1]))
        """By position, each frame's place in that order."""
        self.unfetched: list[int] = []
        """A heap of the places of the frames that are saved and not yet asked for."""
        self.want(self.scan.frames.keys() - self.staged.keys() - self.fetching)

    def want(self, positions: Iterable[int]) -> None:
        for position in positions:
            heapq.heappush(self.unfetched, self._places[position])

    def take_unfetched(self) -> list[int]:
        """The positions of the chunk that its sums need soonest."""
        count = min(self.fetch_angles, len(self.unfetched))
        return [self.order[heapq.heappop(self.unfetched)][1] for _ in range(count)]

    def take_while(self, is_kept: Callable[[int], bool]) -> list[int]:
        """Likewise, of the frames that need not cross the link."""
        positions = list[int]()
        while self.unfetched and len(positions) < self.chunk_angles and is_kept(self.order[self.unfetched[0]][1]):
            positions.append(self.order[heapq.heappop(self.unfetched)][1])
        return positions

    @property
    def can_finish(self) -> bool:
        """Whether sums that were begun with its settings give the slices of the scan as that is known now."""
        begun, known = self.settings, self.scan.settings
        if begun is known:
            return True
        if (begun.skip_flats, begun.skip_projections) != (known.skip_flats, known.skip_projections):
            return False
        return not self.in_sectors or bool(self.scan.sweep) or can_go_on(begun, known)

    @property
    def can_be_split(self) -> bool:
        """Steps need a lane of their own. Sums that spill have no memory to hold their margins more than once."""
        lacks_room = self.scan.spills and self.settings.margin_rows
        return self.in_sectors and not (self.scan.sweep or self.settings.steps or lacks_room)

    def seat_of(self, row: int) -> object:
        """Rows with the same one may have to wait for each other when they are closed."""
        seats = (seat for rows, seat in self.seats.items() if row in rows)
        return next(seats, (self, (row - self.task.start) // BUNDLE))

    def coming(self, count: int) -> list[int]:
        """The positions of the next frames to be added."""
        return [position for _, position in self.order[self.position : self.position + count]]

    def begin_again(self) -> None:
        """For the unclosed rows. Those of an exact pass had been returned and were lost, and so need sectors.

        Sums that could not follow measured angles are first made again as those of a scan that declares them.
        """
        self.started_rows -= self.unclosed_rows | self.later_rows
        is_exact = not (self.unclosed_rows and (self.exact_rows or self.has_strayed))
        self.exact_rows = frozenset((self.unclosed_rows or self.later_rows) if is_exact else ())
        self.unclosed_rows, self.later_rows = set(), frozenset()
        self.has_begun_again, self.has_strayed, self.has_memory = True, False, False
        self.position, self.staged = 0, {}
        self.choose_method()

    @property
    def awaits_memory(self) -> bool:
        """It needs whole grids, which stay in memory, but was given its rows for sums on a disk."""
        return self.scan.spills and not (self.in_sectors or self.has_memory or self.position or self.computing)

    @property
    def summed_rows(self) -> Collection[int]:
        return self.exact_rows or self.task.rows

    def take_memory(self, rows: int) -> None:
        """For so many whole grids."""
        self.has_memory = True
        if rows < len(self.summed_rows):
            done = self.started_rows | self.scan.published
            wanted = sorted(self.summed_rows, key=lambda row: (row in done, row not in self.scan.awaited, row))
            self.exact_rows, self.later_rows = frozenset(wanted[:rows]), frozenset(wanted[rows:]) - done
            self.started_rows |= self.later_rows
            self.choose_method()

    @property
    def first_slice(self) -> int:
        """Its number in the whole volume."""
        return self.scan.whole_slices(self.task).start

    @functools.cached_property
    def bands(self) -> Bands:
        return self.scan.bands(self.task)

    @property
    def band(self) -> range:
        """Of every frame, unless the scan is helical."""
        return self.bands.rows

    def band_at(self, position: int) -> range:
        return self.bands.at(self.settings, position)

    @property
    def computable(self) -> bool:
        """Without its centre and its angles it can only be staged, unless it is summed in sectors."""
        return (self.scan.is_settled and not self.awaits_memory) or (self.in_sectors and not self.scan.sweep)

    @property
    def can_add_more(self) -> bool:
        """A job with steps has one chunk under way. One with seats has two, since other jobs can use other cores."""
        if (self.settings.steps and self.computing) or (self.seats and self.computing > self.chunk_angles):
            return False
        coming = self.order[self.position + self.computing : self.position + self.computing + 1]
        return any(position in self.staged for _, position in coming) and self.computable

    @property
    def projections(self) -> int:
        (kind, position), settings = self.order[self.position - 1], self.scan.settings
        if self.position and kind == "projections":
            return position + 1 - settings.position(kind, 0)
        return settings.angles if 0 < self.position != position + 1 else 0

    @property
    def progress(self) -> Progress:
        return Progress(self.task, self.projections, self.position + len(self.staged), self.failing_s)

    def progress_at(self, now_s: float) -> Progress:
        """The stores keep a fetch waiting for its turn, but nothing goes before one from the archive."""
        waited_s = now_s - max(self.fetching_since_s, self.transferred_at_s)
        return replace(self.progress, hanging_s=waited_s if self.fetching and self.scan.from_archive else 0)

    @property
    def summed(self) -> bool:
        return self.position == self.scan.settings.frames and self.scan.settings.center is not None

    @property
    def band_bytes(self) -> int:
        return self.bands.height * self.scan.settings.row_bytes

    @property
    def crossing_bytes(self) -> float:
        return (len(self.fetching) - len(self.crossed)) * self.band_bytes * FRAME_PACKING

    @property
    def fetch_angles(self) -> int:
        """A chunk that has set out cannot give way to a more urgent one, so a small window gets small chunks.

        Shares with margins are few, and keep their cores so busy that a wait for a chunk is never made up.
        """
        fitting = self.scan.windows.fetching / self.scan.windows.lag / 2 / FRAME_PACKING / self.band_bytes
        return int(min(self.chunk_angles, max(self.least_angles, fitting) / (1 + bool(self.settings.margin_rows))))

    def transfer_ended(self, began_s: float, now_s: float, in_vain: bool) -> None:
        """Transfers overlap. A short rest between two failures counts too, but no long wait for a turn."""
        since_s = max(began_s - _LONGEST_CHUNK_WAIT_S * bool(self.failing_s), self.transferred_at_s)
        self.failing_s, self.transferred_at_s = self.failing_s + max(0, now_s - since_s) if in_vain else 0, now_s

    def rows_to_return(self) -> list[int]:
        rows = self.task.rows if self.summed else ()
        return [row for row in rows if row not in self.started_rows and row not in self.scan.published]

    def unsent_bytes(self, rows: Iterable[int]) -> float:
        """Of rows that are still to be packed. They are taken to be like those that have been."""
        pixel_bytes = self.pixel_bytes or self.scan.settings.packed_slice_bytes
        last_part_bytes = self.last_part_bytes or LAST_PART * pixel_bytes
        return sum(last_part_bytes if row in self.cut_rows else pixel_bytes for row in rows)

    def lot_of(self, row: int) -> int:
        return (row - self.task.start) // _ROWS_A_LOT

    def fill_batch(self, first: int) -> list[int]:
        """Small slices go with their nearest neighbours. One that is awaited takes only others that are."""
        awaited, lot = self.scan.awaited, self.lot_of(first)
        alike = (row for row in self.rows_to_return() if row != first and (first not in awaited or row in awaited))
        is_cut, slice_bytes = first in self.cut_rows, self.scan.settings.slice_bytes
        alike = (row for row in alike if (row in self.cut_rows) == is_cut)
        if self.in_sectors:
            most = _ROWS_A_JOIN if is_cut else min(_ROWS_A_JOIN, _MOST_CLOSED_BYTES // slice_bytes)
            alike = (row for row in alike if self.lot_of(row) == lot)
        else:
            most = slices_per_batch(slice_bytes)
        others = heapq.nsmallest(most - 1, alike, key=lambda row: abs(row - first))
        self.started_rows.update([first, *others])
        return [first, *others]

    def has_a_chunk(self, now_s: float) -> bool:
        """Towards the scan's end it waits ever less for a whole one, since what is left then is part of the tail.

        It hardly waits for the first projections either, which give the first preview and set the cores going.
        """
        to_an_end_s = min(self.scan.left_s, (self.position + len(self.staged)) / self.scan.settings.fps)
        waited_s = max(0, now_s - self.fetched_at_s) + HEARTBEAT_S / 2
        is_time = waited_s >= min(_LONGEST_CHUNK_WAIT_S, to_an_end_s / _CATCHING_UP)
        return is_time or len(self.unfetched) >= self.fetch_angles

    @property
    def is_behind(self) -> bool:
        """More frames are ready to be added than come at once."""
        return len(self.staged) > (CHUNKS_AHEAD + 1) * self.chunk_angles and self.is_next_in(self.staged)

    def is_next_in(self, positions: Container[int]) -> bool:
        return any(position in positions for position in self.coming(1))

    def lined_up(self, most: int) -> int:
        """How many frames from the next one on are staged or on their way, without a gap."""
        coming = (p in self.staged or p in self.fetching for p in self.coming(most))
        return sum(itertools.takewhile(bool, coming))
