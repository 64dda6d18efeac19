"""The JSON answers of the public HTTP interface."""

from typing import Literal

import msgspec

from slicefarm.model.health import Health
from slicefarm.model.metadata import ScanMetadata
from slicefarm.model.report import Finding
from slicefarm.model.scan import FrameKind

VOLUME_HEADER, FIRST_SLICE_HEADER = "Slicefarm-Volume", "Slicefarm-First-Slice"
"""With a volume's pixels: its number, and that under which its row 0 is stored."""

PREVIEW_WAIT_S = 1.5
"""How long a request for a preview may be held while a worker makes one."""

MAX_LISTED_SCANS = 1000
WAITS_FOR_FRAMES = "It waits for frames of"
"""So begins the warning of a re-run that follows a stalled series."""
OVERVIEW_SIZE, MAX_OVERVIEW_SIZE = 128, 256

ScanState = Literal["acquiring", "reconstructing", "complete", "stalled", "cancelled", "failed"]
Resource = Literal["compute", "memory", "link", "disk", "stores", "ledger"]
ArchiveState = Literal["asked", "done"]


class Accepted(msgspec.Struct, frozen=True, omit_defaults=True):
    ingest: list[str]
    expected_tail_s: float | None = None
    """Admission's forecast, in a dry run for a scan that does not exist yet."""
    preferred: int | None = None
    """So many of the first URLs are enough for its rate. The others stand in when those fail."""
    acquisition: str | None = None
    """The one that the URLs name. None for a scan that takes any sender's frames."""


class Finish(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The body of `POST S/finish`."""

    projections: int


class Absent(msgspec.Struct, frozen=True):
    """Saved frames and published slices that cannot be read."""

    frames: int
    slices: int
    some: list[str]
    """Up to ten of them, like `projections/7`."""
    note: str = ""
    """Why lost slices are not being recomputed, or why the whole scan cannot be read."""


class ScanStatus(msgspec.Struct, frozen=True):
    state: ScanState
    rows: int
    columns: int
    final_slices: int
    frames: int
    saved_frames: int
    missing_frames: dict[FrameKind, list[int]]
    """Listed while the scan is stalled, cancelled or failed, and empty otherwise."""
    name: str = ""
    accepted_at: float | None = None
    """Unix time, by the clock of the coordinator that accepted it."""
    center: float | None = None
    """None until it is found."""
    slice_columns: int | None = None
    """A slice's side, which exceeds `columns` for a half acquisition. For a full turn, None until `center` is found."""
    rerun_of: str | None = None
    flats_from: str | None = None
    """The other scan whose flats and darks a re-run uses."""
    is_sweep: bool = False
    incomplete: bool = False
    """It does without frames that were lost."""
    time_left_s: float | None = None
    """A forecast of the time until it is complete, while it runs."""
    tail_s: float | None = None
    """Once it is complete: the seconds from its last frame being saved to its last final slice.

    It stays None if no one leader saw both. So does `missed_deadline`, unless the scan was surely late.
    """
    missed_deadline: bool | None = None
    waiting_for_workers: bool = False
    """It runs, but no worker can take its rows."""
    warnings: list[str] = []
    findings: list[Finding] = []
    """Those of its report. Each is among the warnings too."""
    archive: ArchiveState | None = None
    lost: Absent | None = None
    """What has no sound copy left."""
    unreachable: Absent | None = None
    """What has its only copies on stores that are down, or in an archive that cannot be read."""
    metadata: ScanMetadata = {}
    volumes: int | None = None
    """How many a series has, or until it is finished the most that it can have. None for an ordinary scan."""
    final_volumes: int | None = None
    latest_volume: int | None = None
    """The highest that is final."""
    projections: int | None = None
    """How many a series has, once it is finished."""
    volume: int | None = None
    """Its number, in the status of one volume of a series."""
    acquisition: str | None = None
    """The one that its first frame has bound it to. A sender that resumes the scan must name it."""
    kept: bool = False
    """It does not expire."""
    expires_at: float | None = None
    """The Unix time from which it may be deleted for its age. Time without a leader puts that off."""


class Refusal(msgspec.Struct, frozen=True):
    name: str
    at: float
    detail: str
    code: str = "overloaded"
    waiting_may_help: bool | None = None
    retry_after_s: int | None = None
    """Both are as in the 429, and None for other refusals."""
    measuring: bool = False
    """Waiting may help only because the resource is to be measured again."""


class ScanList(msgspec.Struct, frozen=True):
    """The answer to `GET /v1/scans` and `GET /v1/scans/{group}`."""

    scans: list[ScanStatus]
    """The newest first, without `missing_frames`."""
    more: bool
    refusals: list[Refusal]
    """Scans that were refused in the last hour and not accepted since, the latest first."""
    size_bytes: dict[str, int] = {}
    """By name, what each scan counts against its group's share."""
    more_refusals: int = 0
    """How many were left out. Those for overload are the last to be."""


class Publication(msgspec.Struct, frozen=True):
    seq: int
    row: int
    digest: str
    """XXH3-128 of the slice's `.npy` file, in hex."""


class Publications(msgspec.Struct, frozen=True):
    publications: list[Publication]


PARTS_A_PAGE = 512


class PartLink(msgspec.Struct, frozen=True):
    row: int
    digest: str
    """It stands for this part of a slice and all before it. No slice is published with it, unless by chance."""
    base: str
    """The digest of the part before it, or empty."""
    url: str
    """It works until the slice is published."""


class PartLinks(msgspec.Struct, frozen=True):
    parts: list[PartLink] = msgspec.field(name="layers")


class OverviewRow(msgspec.Struct, frozen=True):
    row: int
    partial: bool
    projections: int
    url: str
    """Of the reduced picture, as a `.npy` file. A partial one lasts for some seconds."""


class Overview(msgspec.Struct, frozen=True):
    """The answer to `GET S/overview`."""

    rows: list[OverviewRow]
    missing_rows: list[int]
    """They belong to it too, and were not ready in time."""
    assumed: list[str]
    """What the partial ones make do with, as sentences."""


class LeaseStatus(msgspec.Struct, frozen=True):
    scan: str
    start: int
    stop: int
    """The row after its last."""
    projections: int
    """Added so far."""


class WorkerStatus(msgspec.Struct, frozen=True):
    name: str
    healthy: bool
    cores: int
    gups: float
    """Its measured speed, as 10^9 updates a second on a scan of 2,048 columns."""
    leased_rows: int
    updates: float
    """Done since the worker started, wasted ones included. So are the figures below."""
    compute_s: float
    """Seconds for which its cores were computing."""
    starved_s: float
    """Seconds for which its cores stood idle while the frames that they needed next were being fetched."""
    fetched_bytes: int
    returned_bytes: int
    draining: bool = False
    """It gets no new rows, and can be stopped at no cost once it has none."""
    leases: list[LeaseStatus] = []
    """The most urgent first."""
    heard_s: float = 0
    """When these figures came, in seconds since the leader took over. They trail the worker by up to a report."""


class StoreStatus(msgspec.Struct, frozen=True):
    name: str
    healthy: bool
    free_bytes: int
    draining: bool = False
    scans_to_move: int | None = None
    """While it is draining and answers: the scans that it still has copies of. At 0 it can be removed."""
    total_bytes: int = 0
    some_to_move: list[str] = []
    """The names of up to three of those scans."""
    trouble: str = ""
    """How it fails at its work, although it reports."""
    writing_s: float = 0
    """Seconds for which it has been writing copies since it started, including a write that has yet to end."""
    heard_s: float = 0
    """As for a worker."""


class ResourceStatus(msgspec.Struct, frozen=True):
    share: float
    """Of the capacity, from 0 to 1. Rates are those of the last few seconds."""
    used: float
    capacity: float
    unit: str
    measured: bool
    """Otherwise the capacity is stated or assumed."""


class ClusterStatus(msgspec.Struct, frozen=True):
    """The answer to `GET /v1/cluster`."""

    leader: str
    admitting: bool
    """False for a moment after a takeover, while nodes report in."""
    workers: list[WorkerStatus]
    """One for each name that has reported and was not retired. Its figures are 0 once it is long silent."""
    stores: list[StoreStatus]
    repairs_pending: int
    """Scans that a fault may have cost a copy, plus one while some wait for a silent store. At 0, everything saved is
    on two machines, or is listed as lost or unreachable."""
    audits_pending: int
    """Those, and scans whose copies are still to be moved to the tier or tidied up."""
    counters: dict[str, int]
    """Since this leader took over: `duplicate_results`, `mismatched_results`, `expired_leases` and so on."""
    link_mb_s: float | None = None
    """The link's capacity as admission takes it: measured, or else stated, or else assumed."""
    lost_scans: int = 0
    """Scans with a frame or slice that has no sound copy left."""
    unreachable_scans: int = 0
    """Scans with one whose holders are all down, or whose archive cannot be read."""
    some_lost: list[str] = []
    some_unreachable: list[str] = []
    """The names of up to 100 of each."""
    resources: dict[Resource, ResourceStatus] = {}
    limit: Resource | None = None
    """The resource of which the largest share is in use. None while the cluster is idle."""
    measuring: bool = False
    """The disks or the link are being probed, or are about to be."""
    health: Health = msgspec.field(default_factory=Health)
