"""What stores and workers say to the leading coordinator, and hear back.

Reports and orders state what *is*, not what changed. So any of them may be lost or repeated, and a new coordinator
learns everything from the next report.
"""

import math

import msgspec

from slicefarm.model.recipe import CenterSearch, Origin
from slicefarm.model.records import Record
from slicefarm.model.report import RowCheck
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.model.speed import Speed

HEARTBEAT_S = 0.25
DRAINS_VALID_S = 1.0
"""A store begins no write by older knowledge of the drains, unless the ledger is slow."""
WINDOW_S = 0.35
"""So much of the link's time may be under way. More only lengthens its queues, until they drop packets."""


def results_gap_s(hold_s: float) -> float:
    """In a crowd, a worker lets its next results gather for this long."""
    return hold_s - HEARTBEAT_S


Cursor = tuple[str, int]
"""The id of a feed of frames, and a place in it."""


class Task(msgspec.Struct, frozen=True, array_like=True):
    """A range of one scan's rows."""

    scan_id: str
    start: int
    stop: int

    @property
    def rows(self) -> range:
        return range(self.start, self.stop)


class Progress(msgspec.Struct, frozen=True, array_like=True):
    """How far a worker is with a task."""

    task: Task
    projections: int = 0
    """Those that are added."""
    fetched: int = 0
    """Frames of any kind that have come, whether they are staged or added."""
    failing_s: float = 0
    """For how long it has tried in vain to fetch frames or to return slices. Waiting for a turn does not count."""
    hanging_s: float = 0
    """For how much longer it has waited for the archive, with no answer either way."""


class Failure(msgspec.Struct, frozen=True):
    """A task raised an error on a worker that is otherwise well, or killed it.

    A death, like a search for the centre, counts as all the rows.
    """

    task: Task
    error: str
    id: str
    """Tells a second try from a repeated report."""
    killed_for_memory: bool = False


class Usage(msgspec.Struct, array_like=True):
    """Totals since the worker started. `WorkerStatus` explains them."""

    updates: float = 0
    compute_s: float = 0
    starved_s: float = 0
    fetched_bytes: int = 0
    returned_bytes: int = 0


class Probe(msgspec.Struct, frozen=True):
    """A node moves bytes as fast as it can, until it reaches either limit."""

    seconds: float
    most_bytes: int


class Probed(msgspec.Struct, frozen=True):
    size_bytes: int
    seconds: float


class LinkProbe(msgspec.Struct, frozen=True):
    id: str
    probe: Probe
    fetching: bool
    returning: bool
    stores: dict[str, str]
    """Which store to use, by the boots of the workers that take part."""


class Rates(msgspec.Struct, frozen=True, array_like=True):
    """What a leader has measured. Stores keep it for the next one, who may find the cluster too busy to probe."""

    measured: tuple[float | None, ...]
    link_is_shared: bool
    stated_link_mb_s: float | None


class Layer(msgspec.Struct, frozen=True, array_like=True):
    """These stores keep an early layer of a slice."""

    scan_id: str
    row: int
    digest: str
    base: str
    holders: tuple[str, ...]


class WorkerReport(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    boot: str
    """Differs with every start of a process."""
    engine: str
    behind_link: bool = True
    cores: int
    memory_bytes: float
    staging_bytes: float = math.inf
    speed: Speed
    cpu_s: float = 0
    tasks: list[Progress] = []
    failures: list[Failure] = []
    """Repeated until a report with them is answered."""
    waiting_bytes: dict[str, tuple[float, float]] = {}
    """By scan: about how much is ready to be fetched, and to be returned, with what is on its way."""
    paces: dict[str, tuple[float, float]] = {}
    """By scan: the seconds of its path that fetching a byte of pixels and returning a slice lately took, or else 0."""
    layers: list[Layer] = []
    """Those sent since its last report, for readers who follow a scan."""
    leaving: bool = False
    """This is its last report."""
    term: str = ""
    cursors: dict[str, Cursor] = {}
    """How much of each scan's frame feed it has heard."""
    usage: Usage = msgspec.field(default_factory=Usage)
    fails_own_test: bool = False
    reaches: frozenset[str] | None = None
    answering: frozenset[str] | None = None
    """Both as in `StoreReport`."""


class Windows(msgspec.Struct, frozen=True, array_like=True):
    """A worker may start a transfer for a scan while it has fewer bytes of that scan under way."""

    fetching: float = math.inf
    returning: float = math.inf
    early: float = 0
    """For early layers of slices, which get what no scan needs."""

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
    """Sent with the settings."""
    center: float | None = None
    """None until it is found and in the ledger, if the settings have none."""
    centers_by_value: tuple[float, ...] = ()
    """Sent with the centre of a sweep whose values each have their own."""
    to_search: bool = False
    """This worker should find the centre."""
    from_archive: bool = False
    """Its frames may come at any speed."""
    windows: Windows = Windows()
    stand_ins: StandIns | None = None
    """Sent with previews that may be sketched."""
    sketching_bytes_per_s: float = math.inf
    """This worker's part of the link for the frames of sketches."""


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


class Result(msgspec.Struct, frozen=True):
    """A slice is synced on two stores."""

    boot: str
    scan_id: str
    row: int
    inputs: str
    engine: str
    record: Record
    check: RowCheck | None = None
    """If the row is one of those that are checked."""


class Preview(msgspec.Struct, frozen=True):
    """A slice so far is in one store's memory."""

    scan_id: str
    row: int
    projections: int
    digest: str
    store: str
    size: int
    columns: int
    """The side of the slice before it was reduced. It can depend on a centre that was assumed."""
    assumed: list[str] = []


class Searched(msgspec.Struct, frozen=True):
    scan_id: str
    outcome: CenterSearch | str
    """A text says why the scan cannot be reconstructed."""


class StoreReport(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    boot: str
    release: str = ""
    """Stores up to 0.7.0 name none."""
    free_bytes: int
    total_bytes: int = 0
    cores: int = 1
    """How many it can use."""
    cpu_s: float = 0
    """Of all its processes. This and the figures down to `held_back_s` are totals since it started."""
    runnable_s: float = 0
    """For how long its event loop had a core or waited for one."""
    bands: int = 0
    band_bytes: int = 0
    """What it gave to workers."""
    slice_bytes: int = 0
    """What it took from workers."""
    reads: int = 0
    """Readers' requests."""
    disk_bytes: int = 0
    disk_busy_s: float = 0
    """For all writes. A disk can be busy all the time and still take more, in larger appends."""
    frames: int = 0
    frame_bytes: int = 0
    """What it took from detectors, before packing."""
    held_back_s: float = 0
    """For how long frames or slices had to wait for their turn. Meanwhile the stores were the limit."""
    under_way_bytes: int = 0
    """Of the frames, copies and slices that it is receiving or saving just now."""
    packed: list[tuple[str, bool, int, int]] = []
    """A sample of what it has just saved: the scan's id, whether they are slices, how many, and their bytes."""
    rates: Rates | None = None
    saved: list[tuple[str, str, Record]] = []
    """Scan id, slot and record of frames just seen in the ledger."""
    saved_at: dict[str, float] = {}
    """By the scan's id, the Unix time of the last of those."""
    takes_writes: bool = True
    """Its disk's latest write has neither failed nor hung."""
    trouble: str = ""
    """How its disk, or the ledger, has lately failed it."""
    reaches: frozenset[str] | None = None
    """The stores and coordinators of its configuration, but for those that it cannot call."""
    answering: frozenset[str] | None = None
    """Those of them that have answered it since either last started or failed."""
    to_repair: list[str] = []
    """Scans with a copy that turned out damaged or missing here."""
    to_tidy: list[str] = []
    """Scans that were written to, and so may have a needless copy here."""


class StoreOrders(msgspec.Struct, frozen=True):
    stores_down: list[str]
    order: list[str] = []
    """The ids of the active scans, the most urgent first."""
    rates: Rates | None = None
    crowding: dict[str, float] = {}
    """As in `WorkerOrders`."""
    unhurried: frozenset[str] = frozenset()
    """The ids of scans that are far from their end. Their frames can wait for the next heartbeat to be reported."""
    draining: frozenset[str] = frozenset()
    sealed: frozenset[str] = frozenset()
    asked_s: float = -math.inf
    """The store fills this in: when it sent its report, by the monotonic clock that its processes share."""
