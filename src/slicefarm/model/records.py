"""What the ledger holds.

format                        the record format, from 3 on
version                       the cluster version
leader                        the leading coordinator's latest beat
appeal                        a standby's latest `Appeal` to the leader
members                       the `Changes`: who has joined, moved or left
places                        every entry of a node that a leader's or a store's file has had
draining                      the names of the workers and stores that are being emptied
sealed                        those of these stores that no new record of a frame or a slice may name
archive                       the name of the file by which the archive is known
silences                      for how many seconds each store that is given up on has been silent
unknown/ID/                   the stores that may hold a folder of this scan, which the ledger lacks
roster, incidents             the workers that are not retired, and what went wrong lately: see `Logbook`
service                       the `ServiceTime`
retention                     the `Retention` that each coordinator last told of, if there are several
usage/DAY/TERM, counted       what groups have `Used`, and the workers' counters that those sums have: see `Accounts`
lost/GROUP/NAME/              what is `Absent` from a scan for good
errands/ID/                   the name of a series whose segments are still to be deleted or archived
unlisted/ID/VOLUME/           how many of its publications a reader was given, while no store has saved those
scans/GROUP/NAME              a scan's `Header`; it stays for ever, so that a deleted name is never used again
data/ID/settings              its `ScanSettings`
data/ID/origin                for a re-run, the `Origin` of its frames
data/ID/search                the `CenterSearch`, written once, if it was declared without a centre
data/ID/checks                the latest `RowCheck` of each row that is checked
data/ID/open                  exists for as long as frames may be saved
data/ID/acquisition           the name that its first frame has bound it to
data/ID/course                for a series, its `Course`; for one of its segments, the numbers that it covers
data/ID/whole/SEGMENT         exists once a series has all the projections of that segment
data/ID/records/              its `RecordSet`, which says that a frame is saved or that a slice is published
data/ID/manifest              all records in one value, which replaces them once the scan has ended
spares/ID/                    a copy of its manifest's values, if a backup of its blobs may lack that

Soon after a scan has ended, its values under data/ID/ move to one blob, which its header names.

The indexes follow from the headers, and change in the same transactions:

ids/ID                        the scan's name
list/PAGE/GROUP/NUMBER        the name of a scan that is not deleted
segments/PAGE/GROUP/NUMBER    the same for a segment of a series, which users do not see
stored/PAGE/GROUP/NUMBER      the name of one of either kind that is not archived
once/PAGE/GROUP/NUMBER        the name of one that the archive is not known to hold twice
active/GROUP/NAME/            the header of an active scan
stalled/GROUP/NAME/           the header of a stalled one
ended/GROUP/NAME/             the header of an ended one, until its values have moved to a blob
totals/GROUP                  the group's `Totals`
events/PAGE/GROUP/SEQ         a `StoredEvent`
"""

import itertools
import struct
from collections.abc import Iterable
from typing import Literal

import msgspec
import xxhash

from slicefarm.model.api import ArchiveState, ScanStatus
from slicefarm.model.clocks import Moment
from slicefarm.model.engines import is_earlier
from slicefarm.model.errors import Problem
from slicefarm.model.flaws import FlawTally
from slicefarm.model.moments import LedgerMoment
from slicefarm.model.recipe import Flaws

FORMAT, RECIPE_FORMAT = 5, 4
"""`old_formats` lists the earlier ones."""
FORMAT_KEY = "format"
LEADER_KEY = "leader"
LOSS_KEY = "loss"
"""The ledger itself writes this key, with the Unix time at which a loss was last accepted."""
REBUILT_KEY = "rebuilt"
"""The start of the feed at the last rebuild that lacked nothing. A later loss moves that on."""
DRAINING_KEY, SEALED_KEY = "draining", "sealed"
RECENT_DRAINS_KEY = "recent-drains"
"""The start of the feed, and the nodes whose drain was asked for since that loss."""
ARCHIVE_KEY, RETENTION_KEY = "archive", "retention"
SILENCES_KEY, UNKNOWN_PREFIX = "silences", "unknown/"
ROSTER_KEY, EPHEMERAL_KEY, INCIDENTS_KEY = "roster", "ephemeral", "incidents"
LOST_PREFIX, ERRANDS_PREFIX, UNLISTED_PREFIX = "lost/", "errands/", "unlisted/"
HEADERS_PREFIX = "scans/"
NAMES_PREFIX = "ids/"
ACTIVE_PREFIX, STALLED_PREFIX, ENDED_PREFIX = "active/", "stalled/", "ended/"
TOTALS_PREFIX = "totals/"
OPEN, UNFOLDED = b"blocks", b"open"
"""With the second, some frames may have records outside their blocks. Stores wait for a leader to fold those in."""
MANIFEST_SLOT = "manifest/0"
NUMBERS_A_PAGE = 900
"""The ledger gives that many keys in one answer."""

ListName = Literal["list", "segments", "stored", "once"]
Phase = Literal["active", "stalled", "complete", "cancelled", "failed", "deleted"]


TIMED_ORDER = 1 << 50
"""A scan's order is this and its time, in Unix milliseconds. Leaders up to release 0.10.0 keep the sequence of orders
that are so high, and count their own from 1."""


class Header(msgspec.Struct, frozen=True):
    id: str
    """Random, and used wherever the scan's name is not shown to people."""
    phase: Phase
    order: int
    """Lower goes first."""
    engine: str
    format: int = FORMAT
    accepted_at: float | None = None
    """Unix time. Only shown to people."""
    tail_s: float | None = None
    """It is never too short."""
    least_tail_s: float | None = None
    """This is never too long."""
    tail_from: Moment | None = None
    """Until `tail_s` is settled: its start, or {} if the frames' blocks say that. A scan gets it by its last slice."""
    is_series: bool = False
    rerun_of: str | None = None
    flats_from: str | None = None
    reason: str | None = None
    """Why it failed."""
    doubt: str | None = None
    """Why its published slices may be wrong."""
    size_bytes: float = 0
    """About how much one copy of it takes on the stores, or will take. It counts against its group's share."""
    reserved_bytes: int = 0
    """While it is stalled, what it has still to write of one copy. A leader need not load it to keep that room."""
    archive: ArchiveState | None = None
    number: int = 0
    """It counts the accepted scans, and is its place in lists."""
    manifest: "Record | None" = None
    """The blob that its values have moved to."""
    summary: ScanStatus | None = None
    """Its status, `shortened` for lists, while it is stalled and once it is compacted."""
    archived_twice: bool = False
    """The archive was seen to hold two copies of it."""
    layout: str | None = None
    """A digest of what each store held of it, when an audit last found it whole."""
    contents: dict[str, str] = {}
    """Its `contents_of`, once it is compacted. They tell its own blobs from any others, should its manifest be lost."""
    recipe_format: int = RECIPE_FORMAT
    """What its settings meant when it was accepted. `old_formats` turns older ones into today's."""
    is_labelled: bool = False
    """Its manifest has a `Label`. It means nothing while there is no manifest."""
    is_prepared: bool = False
    """Its sidecars lack nothing that the releases before cluster version 8 left out."""
    listed_frames: int = 0
    """Its saved frames when they were last all listed as winners on the stores."""
    deleted_at: LedgerMoment | None = None
    """Releases up to 0.8.0 noted none."""
    software: str = ""
    """The release that accepted it, or gave it its engine. See `software_of`."""
    segment_volumes: int = 0
    """Set for a re-run of a series with measured angles, whose segments must have room for those."""
    delayed_s: float = 0
    """What it has lost to later scans, at most."""
    awaits_place: bool = False
    """It has resumed while its group or the cluster ran all the scans that it may. Its computing is put off."""
    joined: tuple[int, bool] | None = None
    """Up to release 0.10.0: its projections when a sender last joined it, and whether that one had other pixels."""
    binds: bool = False
    """It takes the frames of only one acquisition. Scans from before cluster version 8 take any."""
    gaps: bytes | None = None
    """Its missing frames, by `pack_gaps`, once it is compacted. So its status needs no manifest."""
    token: str | None = None
    """That of the last request to declare, cancel, archive or delete it. None for an earlier release's, or a repair."""
    kept: bool = False
    ended_s: float = 0
    epoch: int = 0
    """These two are by `ServiceTime`: when it ended, and the epoch in which `kept` is known to be right."""

    def __post_init__(self) -> None:
        check_format(self.format)

    def has_missed(self, deadline_s: float) -> bool | None:
        """None if that cannot be known."""
        least_s = self.tail_s if self.least_tail_s is None else self.least_tail_s
        if least_s and least_s > deadline_s:
            return True
        return False if self.tail_s is not None and self.tail_s <= deadline_s else None

    @property
    def is_mixed(self) -> bool:
        """A leader up to release 0.10.0 found signs of two acquisitions in it."""
        return bool(self.joined and self.joined[1])

    @property
    def ended(self) -> bool:
        return self.phase not in ("active", "stalled")

    @property
    def in_archive(self) -> bool:
        return self.phase != "deleted" and self.archive == "done"

    @property
    def on_stores(self) -> bool:
        return self.phase != "deleted" and self.archive != "done"


class FromFrames(msgspec.Struct, frozen=True, array_like=True):
    """What a volume's recipe owes to the records of its frames."""

    blanks: tuple[tuple[int, int], ...]
    """The first and the last position of each run of frames of zeros."""
    angles_deg: tuple[float, ...]


class Record(msgspec.Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    digest: str
    holders: tuple[str, ...]
    """Names of stores. Only a hint: repair moves copies. None at all means that it is in the archive."""
    seq: int = 0
    """For a slice, its place among the scan's publications."""
    flaws: Flaws | None = None
    """For a slice. Once it is published, frames that other records of the scan name may be missing from `left_out`."""
    angle_deg: float | None = None
    """For a projection, if its scan has measured angles."""
    from_frames: FromFrames | None = None
    """For the first slice of a re-run's volume, which may outlast its frames."""

    def is_same_frame(self, other: "Record") -> bool:
        return (self.digest, self.angle_deg) == (other.digest, other.angle_deg)

    def counted_in(self, tally: FlawTally) -> "Record":
        """Without the frames that the tally knew of."""
        return msgspec.structs.replace(self, flaws=tally.add(self.flaws)) if self.flaws else self


class Totals(msgspec.Struct):
    """Sums over a group's headers. No count is kept at zero."""

    size_bytes: int = 0
    phases: dict[Phase, int] = {}
    pages: dict[ListName, dict[int, int]] = {}
    """How many scans it has on each page of each list."""
    last_order: int = 0
    last_event: int = 0
    reserved_bytes: int = 0


class ScanKeys:
    def __init__(self, scan_id: str) -> None:
        self.everything = f"data/{scan_id}/"
        self.settings = self.everything + "settings"
        self.origin = self.everything + "origin"
        self.search = self.everything + "search"
        self.checks = self.everything + "checks"
        self.course = self.everything + "course"
        self.open = self.everything + "open"
        self.acquisition = self.everything + "acquisition"
        self.manifest = self.everything + "manifest"
        self.spare = f"spares/{scan_id}/"
        """It outlasts `everything`."""


def check_format(found: int) -> None:
    if found > FORMAT:
        raise Problem(500, "newer_format", f"The ledger has format {found}. Upgrade slicefarm to open it.")


def list_prefix(name: ListName, page: int, group: str | None) -> str:
    """etcd walks over every key of a range, however few are asked for. Pages keep the ranges short."""
    return f"{name}/{page:08x}/" + ("" if group is None else f"{group}/")


def digest_of(*parts: bytes | bytearray | memoryview) -> str:
    """Of the parts end to end."""
    return digest_of_all(parts)


def digest_of_all(parts: Iterable[bytes | bytearray | memoryview]) -> str:
    digest = xxhash.xxh3_128()
    for part in parts:
        digest.update(part)
    return digest.hexdigest()


def inputs_digest(frames: Iterable[Record]) -> str:
    """Names exact frames: their pixels and any measured angles. Give them in order of position."""
    frames = list(frames)
    pixels = digest_of("".join(frame.digest for frame in frames).encode())
    angles = [frame.angle_deg for frame in frames if frame.angle_deg is not None]
    return f"{pixels}+{digest_of(struct.pack(f'<{len(angles)}d', *angles))}" if angles else pixels


def inputs_for(engine: str, inputs: str) -> str:
    """As results and sidecars have them. The releases with the earlier engines left the angles out."""
    return inputs.partition("+")[0] if is_earlier(engine) else inputs


def contents_of(blobs: Iterable[str]) -> dict[str, str]:
    """For each kind of blob, a digest of all these names."""
    by_kind = itertools.groupby(sorted(blobs), lambda blob: blob.partition(".")[0])
    return {kind: digest_of(" ".join(names).encode())[:12] for kind, names in by_kind}


def blob_name(slot: str, digest: str) -> str:
    return f"{slot.replace('/', '.')}.{digest}"


def blob_slot(blob: str) -> str:
    return blob.rpartition(".")[0].replace(".", "/")
