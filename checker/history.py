"""The record of a run: one JSON line for each thing that a client saw or the lab did. Times share one clock."""

import time
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from slicefarm.model.api import Publication, ScanStatus
from slicefarm.model.recipe import Rerun

ScanAction = Literal[
    "open",
    "reopen",
    "put",
    "frame",
    "status",
    "recipe",
    "slice",
    "preview",
    "publications",
    "cancel",
    "archive",
    "delete",
]
"""`open` also asks for a re-run. `reopen` asks for an accepted name with other settings. `frame` reads one back."""
Action = Literal[ScanAction, "list", "issue", "revoke", "trespass", "follow", "drain", "undrain", "cluster", "finish"]
"""`trespass` asks for what the token must not reach. `follow` opens a link that a token was given earlier."""
NOBODY = "nobody/forged"
"""A token that the cluster never issued."""


class Entry(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, tag=True):
    pass


class Declared(Entry, frozen=True, kw_only=True):
    """A scan that a detector set out to send. Frames are named as in their URLs: `projections/7`."""

    scan: str
    rows: int
    frames: list[str]
    updates: float = 0
    abandoned: bool = False
    """Its detector falls silent until the scan is reported as stalled."""
    optional: bool = False
    """Whoever asks for it takes no for an answer."""
    hoarded: bool = False
    """It only takes up a place: it never gets a frame, and is too slow to stall."""
    searched: bool = False
    """It has no centre."""
    has_steps: bool = False
    source: str = ""
    """The scan of which it is a re-run. It then has no frames of its own."""
    asked: Rerun | None = None
    lacks: list[str] = []
    """The frames of its source that were never sent."""


class Call(Entry, frozen=True, kw_only=True):
    """One HTTP request, its redirects included."""

    action: Action
    scan: str
    start_s: float
    end_s: float
    status: int | None
    """None if no whole answer came. The request may then take effect at any later time, or never."""
    url: str = ""
    token: str = ""
    """As GROUP/ID, or empty for the operator's."""
    subject: str = ""
    """The token, node, group or request that it is about, where that is no scan."""
    frame: str = ""
    row: int = -1
    after: int = 0
    wait_s: int = 0
    """For how long a status was to be held."""
    pixels: str = ""
    """The digest of the pixels sent or received."""
    file: str = ""
    """The digest of the whole `.npy` file received."""
    code: str = ""
    holders: list[str] = []
    """The stores on which a manifest was said to be missing. None, if that was the archive."""
    is_probe: bool = False
    """It was sent only to time the cluster."""
    retry_after: bool = False
    resource: str = ""
    partial: bool | None = None
    projections: int = 0
    report: ScanStatus | None = None
    publications: list[Publication] = []
    center: float | None = None
    lacks: list[str] = []
    """These two are from a recipe."""
    listed: list[str] = []
    refused: list[str] = []
    more: bool = False
    draining: dict[str, bool] = {}
    leases: dict[str, list[str]] = {}
    """The scans of which each worker holds rows."""
    health: str = ""
    """The level of the cluster's health."""
    alarms: list[str] = []
    """What that says is wrong."""
    malformed: str = ""
    """Why the answer could not be read."""

    @property
    def ok(self) -> bool:
        return self.status is not None and 200 <= self.status < 300 and not self.malformed

    @property
    def acquisition(self) -> str:
        """As an ingest URL has it. Empty if that names none."""
        return self.url.partition("/acquisitions/")[2]

    @property
    def unknown(self) -> bool:
        return self.status is None or self.status >= 500


class Fetch(Entry, frozen=True, kw_only=True):
    """How long a reader who tries one endpoint after another needed for a published slice."""

    start_s: float
    end_s: float


class Reference(Entry, frozen=True, kw_only=True):
    """The digest of each row that `slicefarm reconstruct` made of the frames that won."""

    scan: str
    rows: list[str]
    center: float | None = None
    """The one that it used, except in a sweep."""


class Fault(Entry, frozen=True, kw_only=True):
    kind: str
    roles: list[str]
    nodes: list[str]
    start_s: float
    end_s: float
    one_machine_down: bool = False
    """It took out at most one machine, cleanly, so the time limits apply while no other fault is near."""
    detail: str = ""
    unheard: list[str] = []
    """The stores that it cut off from a coordinator."""


class Repair(Entry, frozen=True, kw_only=True):
    """A wait for the cluster to report that everything has its two copies."""

    start_s: float
    end_s: float
    done: bool
    obstacle: str = ""
    """The last thing that it waited for."""


class Spared(Entry, frozen=True, kw_only=True):
    """Nodes were stopped because `claim` said that they could be, and the cluster was then asked to serve."""

    claim: str
    nodes: list[str]
    at_s: float
    served: bool


class Exit(Entry, frozen=True, kw_only=True):
    """A node ended although nobody killed it."""

    node: str
    at_s: float
    code: int


class Copy(msgspec.Struct, frozen=True, array_like=True):
    machine: str
    folder: str
    file: str
    content: str
    is_its_slice: bool = False
    """Every checksum holds, and it unpacks to the digest in its name. Such copies may differ in their form."""
    is_undescribed: bool = False
    """It is the pack or index of a folder with no blob, whose index marks bytes that nothing describes."""
    store: str = ""
    rack: str | None = None


class Archived(msgspec.Struct, frozen=True):
    """A folder of the archive."""

    scan: str
    """As its description says, or empty without one."""
    files: dict[str, str]
    """The digest of each blob."""


class Audit(Entry, frozen=True, kw_only=True):
    """Every blob on every store's disk, once the cluster has settled."""

    at_s: float
    copies: list[Copy]
    archive: list[Archived] = []
    ended_copies: int = 2
    """How many the cluster promises of a scan that has ended."""
    series: list[str] = []
    """If the stores should hold a series, its frames and slices. They may lie in any of its folders."""
    series_id: str = ""
    """So begin the names of those folders."""


class Remains(Entry, frozen=True, kw_only=True):
    """Every blob on every store's disk, some time after the audit and a rollback of the ledger."""

    copies: list[Copy]
    archive: list[Archived] = []


class Drained(Entry, frozen=True, kw_only=True):
    """Every blob on the other stores' disks, as soon as a draining store was said to have nothing left to move."""

    store: str
    at_s: float
    done: bool
    copies: list[Copy]


class Usage(Entry, frozen=True, kw_only=True):
    """What a node and its children take, as the operating system counts it."""

    node: str
    at_s: float
    memory_mb: float
    open_files: int
    disk_mb: float
    post: str = ""
    """For a coordinator, "the leader" or "the standby", by its log."""


class Restart(Entry, frozen=True, kw_only=True):
    """A node was asked to stop, and started again."""

    node: str
    start_s: float
    end_s: float
    trouble: str = ""


class Period(Entry, frozen=True, kw_only=True):
    """A part of a day. All get the same bursts of scans, so their figures can be compared."""

    start_s: float
    end_s: float


class Due(Entry, frozen=True, kw_only=True):
    """When a scan's last frame was due on the detector's clock."""

    scan: str
    at_s: float


AnyEntry = (
    Declared
    | Call
    | Fetch
    | Reference
    | Fault
    | Repair
    | Spared
    | Exit
    | Audit
    | Remains
    | Drained
    | Usage
    | Restart
    | Period
    | Due
)
Kind = TypeVar("Kind", bound=Entry)


class History:
    def __init__(self, entries: Iterable[AnyEntry] = ()) -> None:
        self.entries = list(entries)
        self._origin_s = time.monotonic()

    def now_s(self) -> float:
        return time.monotonic() - self._origin_s

    def add(self, entry: AnyEntry) -> None:
        self.entries.append(entry)

    def all(self, kind: type[Kind]) -> list[Kind]:
        return [entry for entry in self.entries if isinstance(entry, kind)]

    def save(self, path: Path) -> None:
        path.write_bytes(msgspec.json.Encoder().encode_lines(self.entries))

    @classmethod
    def load(cls, path: Path) -> "History":
        return cls(msgspec.json.Decoder(AnyEntry).decode_lines(path.read_bytes()))
