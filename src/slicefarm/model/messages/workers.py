"""A worker's report, and the orders that answer it."""

import math

import msgspec

from slicefarm.model.changes import Changes
from slicefarm.model.messages import BUSY_HOLD_S, HEARTBEAT_S
from slicefarm.model.messages.probes import LinkProbe
from slicefarm.model.messages.work import Failure, Progress, Task
from slicefarm.model.recipe import SOFTWARE, Origin
from slicefarm.model.records import Record
from slicefarm.model.scan import FrameKind, ScanSettings, slot
from slicefarm.model.speed import Speed
from slicefarm.model.steps import Step, Trial
from slicefarm.model.versions import KNOWN

WINDOW_S = 0.35
"""So much of the link's time may be under way. More only lengthens its queues, until they drop packets."""


def results_gap_s(hold_s: float) -> float:
    """In a crowd, a worker lets its next results gather for this long."""
    return min(hold_s, BUSY_HOLD_S) - HEARTBEAT_S


Cursor = tuple[str, int]
"""The id of a feed of frames, and a place in it."""


class Usage(msgspec.Struct, array_like=True):
    """Totals since the worker started. `WorkerStatus` explains them."""

    updates: float = 0
    compute_s: float = 0
    starved_s: float = 0
    fetched_bytes: int = 0
    returned_bytes: int = 0
    by_group: dict[str, float] = {}
    """Of `compute_s`. The group that it worked for last comes last."""

    def computed(self, group: str, seconds: float) -> None:
        self.compute_s += seconds
        if group:
            self.by_group[group] = self.by_group.pop(group, 0) + seconds


class Part(msgspec.Struct, frozen=True, array_like=True):
    """These stores keep an early part of a slice."""

    scan_id: str
    row: int
    digest: str
    base: str
    holders: tuple[str, ...]
    sectors: int = 0
    """How many the row has with this part, if it is in sectors."""


class WorkerReport(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    boot: str
    """Differs with every start of a process."""
    engine: str
    """The fingerprint of the one that the release before it runs too."""
    other_engines: tuple[str, ...] = ()
    tried: dict[str, tuple[Step, ...] | str] = {}
    """By a trial's id: its steps as they are installed here, or why they cannot be used."""
    trials: list[str] | None = None
    """The ids of all that it holds. A worker of 0.11.0 cannot tell."""
    release: str = SOFTWARE
    newest_version: int = KNOWN.newest
    behind_link: bool = True
    cores: int
    memory_bytes: float
    staging_bytes: float = math.inf
    scratch_bytes: float = 0
    """On its disk, for sums that its memory cannot hold."""
    spare_bytes: float = math.inf
    """Of its memory, for what such sums need only while a core works on them."""
    speed: Speed
    cpu_s: float = 0
    tasks: list[Progress] = []
    failures: list[Failure] = []
    """Repeated until a report with them is answered."""
    waiting_bytes: dict[str, tuple[float, float]] = {}
    """By scan: about how much is ready to be fetched, and to be returned, with what is on its way."""
    early_bytes: dict[str, int] = {}
    """By scan: its finished sectors that are not saved yet."""
    parts: list[Part] = []
    """Those sent since its last report, or all of them for a new leader."""
    kept: dict[str, list[tuple[int, int]]] = {}
    """By the id of each scan in its cache: the ranges of the detector's rows that it has of nearly every frame."""
    is_ephemeral: bool = False
    last_tasks: frozenset[Task] | None = None
    """Set once it is told to stop. It keeps only these, and takes no others."""
    leaving: bool = False
    """This is its last report."""
    has_crashed: bool = False
    """Its witness says so, and cannot tell which scan caused that."""
    term: str = ""
    cursors: dict[str, Cursor] = {}
    """How much of each scan's frame feed it has heard."""
    usage: Usage = msgspec.field(default_factory=Usage)
    fails_own_test: bool = False
    reaches: frozenset[str] | None = None
    answering: frozenset[str] | None = None
    is_abridged: bool = False
    lagging: frozenset[str] = frozenset()
    members: str = ""
    cpus: tuple[str, int] | None = None
    """These six are as in `StoreReport`."""
    rack: str | None = None

    def runs(self, engine: str) -> bool:
        return engine == self.engine or engine in self.other_engines


class Windows(msgspec.Struct, frozen=True, array_like=True):
    """A worker may start a transfer for a scan while it has fewer bytes of that scan under way."""

    fetching: float = math.inf
    returning: float = math.inf
    early: float = 0
    """For early parts of slices, which mostly get what no scan needs."""
    lag: float = 1
    """`fetching` is so many times that of its team. A link is shared by requests, so it sends more, not larger ones."""

    def opens_after(self, before: "Windows") -> bool:
        return bool((self.fetching and not before.fetching) or (self.returning and not before.returning))


class Lent(msgspec.Struct, frozen=True):
    """Some frames of another scan, by slot."""

    scan: str
    scan_id: str
    records: dict[str, Record]


class StandIns(msgspec.Struct, frozen=True):
    """What previews use in place of a centre, flats or darks that are still to come."""

    center: float
    center_source: str
    references: dict[FrameKind, Lent]


class Placing(msgspec.Struct, frozen=True, array_like=True):
    """Where the stores keep a volume of a series."""

    frames_of: str
    """The id of the series that has its frames."""
    first_projection: int
    home_id: str
    """Of the segment that has its slices."""
    first_slice: int

    def slice_slot(self, row: int) -> str:
        return slot("slices", self.first_slice + row)


class ScanNews(msgspec.Struct, frozen=True):
    scan_id: str
    settings: ScanSettings | None
    """Sent until the worker reports a cursor into the scan's present feed."""
    frames: list[tuple[int, Record]]
    """By position. A frame comes again when its holders change."""
    cursor: Cursor
    published: list[int]
    awaited: list[int]
    to_preview: list[tuple[int, int]]
    """Rows of the worker's own tasks, and previews of rows that nobody holds. Each has the most pixels a side."""
    origin: Origin | None = None
    placing: Placing | None = None
    """Both are sent with the settings."""
    center: float | None = None
    """None until it is found and in the ledger, if the settings have none."""
    centers_by_value: tuple[float, ...] = ()
    """Sent with the centre of a sweep whose values each have their own."""
    to_search: bool = False
    """This worker should find the centre."""
    spills: bool = False
    """Its sums should be in files."""
    from_archive: bool = False
    """Its frames may come at any speed."""
    windows: Windows = Windows()
    stand_ins: StandIns | None = None
    """Sent with previews that may be sketched."""
    sketching_bytes_per_s: float = math.inf
    """This worker's part of the link for the frames of sketches."""
    parts: list[Part] = []
    """The last saved one of each row, for the tasks that the worker has not yet reported."""
    engine: str = "fourier-8"
    """Its version. A leader of 0.9.0 names none."""
    pending: list[tuple[int, Record]] = []
    """By position, frames that a store has, and the ledger does not. Others may yet win their slots."""
    pending_center: float | None = None
    """It is not in the ledger yet, and may have been found from such frames."""
    group: str = ""
    """Whose usage it is."""
    keeps_windows: bool = False
    """A new leader has yet to share out the link, so any that the worker has still hold."""


class WorkerOrders(msgspec.Struct, frozen=True):
    term: str
    tasks: list[Task]
    """All that the worker should hold, the most urgent first."""
    scans: list[ScanNews]
    stores_down: list[str]
    """To be tried last: the silent ones, and those being drained."""
    hold_s: float = HEARTBEAT_S
    """How long its next report will be held if there is no news."""
    probe: LinkProbe | None = None
    crowding: dict[str, float] = {}
    """By store: how many times the usual amount it has under way. Those that have no more are left out."""
    homes: dict[str, list[str]] = {}
    """By scan or series, the stores that should get its slices."""
    members: Changes | None = None
    """Unless the worker knows them."""
    gone: list[str] | None = None
    """Those of its `kept` scans that are deleted. A leader of 0.10.0 cannot tell."""
    trials: list[Trial] = []
