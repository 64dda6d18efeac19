"""The messages that a store takes from other nodes, and the links that it takes from readers."""

import base64
import enum
import hashlib
import itertools
import struct
from collections.abc import Iterable, Sequence
from typing import Annotated, Literal

import msgspec

from slicefarm.blobs.format import ROWS_MAGICS, Bytes
from slicefarm.model.credentials import LinkKey
from slicefarm.model.moments import LedgerMoment
from slicefarm.model.records import digest_of
from slicefarm.model.scan import MAX_SIDE

SCAN_ID_PATTERN = "[0-9a-f]+"
BLOB_PATTERN = r"[a-z]+\.[0-9]+\.[0-9a-f]+"

ScanId = Annotated[str, msgspec.Meta(pattern=rf"\A{SCAN_ID_PATTERN}\Z")]
BlobName = Annotated[str, msgspec.Meta(pattern=rf"\A{BLOB_PATTERN}\Z")]

PRIORITY_HEADER = "Slicefarm-Priority"
ALSO_AT_HEADER = "Slicefarm-Also-At"
"""Beside a link: the other stores at which its path opens the same."""
DRAWS_HEADER = "Slicefarm-Draws"
DRAWS_STREAKS = {DRAWS_HEADER: "streaks"}
"""Whoever unpacks slices says so. A reader that does not, as a client of 0.10.0, gets those with streaks as pixels."""


class Priority(enum.IntEnum):
    """What a store takes first. Within each, scans go in the leader's order."""

    LIVE = 0
    """Frames that are not ahead of their scan's declared rate."""
    AWAITED = 1
    """Slices that a reader waits for."""
    BULK = 2
    """Other slices, and frames that are ahead."""
    EARLY = 3
    """Parts of slices, sent before their scan has ended."""
    READING = 4
    """The rest of an answer that has begun."""
    NEW_READ = 5
    EARLY_READ = 6
    """Of early parts, which nobody waits for."""


class BandRequest(msgspec.Struct, frozen=True, omit_defaults=True):
    """So many rows of each of several frames."""

    scan_id: ScanId
    blobs: list[str]
    """Checking a name takes longer than serving its band, so that waits until it may become a path."""
    shape: tuple[Annotated[int, msgspec.Meta(ge=1, le=MAX_SIDE)], int]
    first_row: Annotated[int, msgspec.Meta(ge=0)]
    row_count: Annotated[int, msgspec.Meta(ge=1)]
    offsets: list[Annotated[int, msgspec.Meta(ge=0)]] = []
    """For a helix: how far each frame's band begins after the first row."""

    def __post_init__(self) -> None:
        if self.shape[1] not in ROWS_MAGICS:
            raise ValueError(f"No pixel has {self.shape[1]} bytes")
        if (stop := self.rows.stop + max(self.offsets, default=0)) > MAX_SIDE:
            raise ValueError(f"No frame has {stop} rows")
        if len(self.offsets) not in (0, len(self.blobs)):
            raise ValueError("Each frame needs one offset")

    @property
    def rows(self) -> range:
        return range(self.first_row, self.first_row + self.row_count)

    def level_parts(self) -> list["BandRequest"]:
        """Requests without offsets, which together ask for the same."""
        runs = itertools.groupby(zip(self.offsets, self.blobs, strict=False), lambda pair: pair[0])
        return [
            BandRequest(self.scan_id, [name for _, name in run], self.shape, self.first_row + offset, self.row_count)
            for offset, run in runs
        ]


def join_bands(bands: Sequence[Bytes | None]) -> bytes:
    """The size of each, and then their bytes. A size of 0 says that the store has no sound copy."""
    found = [band or b"" for band in bands]
    return b"".join([struct.pack(f"<{len(found)}I", *map(len, found)), *found])


def split_bands(body: Bytes, count: int) -> list[memoryview]:
    view, sizes = memoryview(body), struct.unpack(f"<{count}I", bytes(body[: 4 * count]).ljust(4 * count, b"\0"))
    return [view[start:stop] for start, stop in itertools.pairwise(itertools.accumulate(sizes, initial=4 * count))]


class BlobRequest(msgspec.Struct, frozen=True):
    scan_id: ScanId
    blob: BlobName


class ScanRequest(msgspec.Struct, frozen=True):
    scan_id: ScanId


class Erasure(msgspec.Struct, frozen=True):
    """The answer says whether the store attended that moment. If not, and it has the scan, it refuses."""

    scan_id: ScanId
    deleted_at: LedgerMoment | None
    may_inherit: bool = False
    """Having inherited the deletion counts as attending it."""


class SummaryRequest(msgspec.Struct, frozen=True):
    scan_ids: list[ScanId]


UNREADABLE = "unreadable"
"""The summary of a scan whose folder a store cannot read, and the code with which it refuses to list it."""


class Listing(msgspec.Struct, frozen=True):
    sound: set[str]
    damaged: set[str]
    ticket: str
    """Lets its bearer drop blobs of this scan until anyone else lists it, and so may be counting on them."""

    @property
    def summary(self) -> str:
        return summary_of({*self.sound, *(f"{name} damaged" for name in self.damaged)})


def summary_of(blobs: Iterable[str]) -> str:
    """A short text that stands for these names. It is empty if there are none."""
    names = " ".join(sorted(blobs))
    return names and digest_of(names.encode())


class DropRequest(msgspec.Struct, frozen=True):
    scan_id: ScanId
    blobs: list[BlobName]
    ticket: str


NO_COPY, TARGET_FAILED = "no_copy", "target_failed"
SLOWEST_DISK_BYTES_PER_S = 5e6
"""A read for upkeep gets the time that this takes, besides a fixed one."""


class CopyRequest(msgspec.Struct, frozen=True):
    """The answer counts those that the source had sound. If the target does not take them, the 503 has that code."""

    scan_id: ScanId
    blobs: list[BlobName]
    to: str
    size_bytes: float = 0
    """At most."""


class RescueRequest(msgspec.Struct, frozen=True):
    """Has a store fetch what is left of another's damaged copy, and keep it as a damaged copy of its own."""

    blob: BlobRequest
    source: str


ARCHIVE_DESCRIPTION = "scan.json"
ARCHIVE_SECOND_COPIES = "second-copies"
"""A folder in the archive that is laid out like the archive itself."""


def archive_identity(secret: str) -> str:
    """The name that a cluster gives the file by which it knows its archive. The ledger keeps the first one."""
    return "identity-" + hashlib.sha256(f"archive {secret}".encode()).hexdigest()[:16]


NOT_SOLE_OWNER = "not_sole_owner"


class ArchiveProbe(msgspec.Struct, frozen=True):
    """A throwaway file shows whether stores see the same archive. The answer says whether it is there afterwards."""

    name: Annotated[str, msgspec.Meta(pattern=r"\A\.probe-[0-9a-f]+\Z")]
    step: Literal["put", "find", "delete"]


class ArchiveDisks(msgspec.Struct, frozen=True):
    """As one store sees them."""

    is_on_one: bool
    """Both trees are on one file system of its own machine."""
    own: int
    """The device of its data."""


class ArchiveErasure(msgspec.Struct, frozen=True):
    """It gets a 409 with that code if a copy of this cluster may need the scan."""

    scan_id: ScanId
    is_of_earlier_release: bool
    deleted_at: LedgerMoment | None


class ArchiveRequest(msgspec.Struct, frozen=True):
    scan_id: ScanId
    blobs: list[BlobName]
    description: bytes | None = None
    """The scan's `scan.json`, once all its blobs are there. A check rewrites a copy that differs from it."""
    largest_bytes: float = 0
    """Of any one blob. The caller waits longer for a large one."""


class ArchiveCheck(msgspec.Struct, frozen=True):
    copies: dict[str, int]
    """How many sound copies each blob has now. It covers as many of the first blobs as there was time for."""
    mended: int = 0
    trouble: str = ""
    """Why a copy could not be made or read."""
    forbidden: dict[str, str] = {}
    """The blobs with no sound copy, but one that the store may not read, and why. They are not known to be lost."""
    replaceable: list[str] = []
    """Those of them that can be written anew with no harm to the copies that cannot be read."""


class Link(msgspec.Struct, frozen=True, array_like=True):
    """What a reader is redirected to. It is signed, so it needs no token."""

    scan_id: ScanId
    blob: BlobName
    holders: list[str]
    """The store that the link points at, then the others to try."""
    headers: dict[str, str]
    size: int | None = None
    """Asks for the picture reduced to at most this many pixels a side."""
    archived: bool = False
    """When the link was made. Otherwise only the last store looks in the archive, which may be slow."""
    packed_with: list[BlobName] | None = None
    """Asks for the blob as it is stored, in one batch with as many of these as the store has."""

    def path(self, key: LinkKey) -> str:
        text = base64.urlsafe_b64encode(msgspec.msgpack.encode(self)).decode()
        return f"/links/{text}/{key.sign(text)}"

    @classmethod
    def from_text(cls, text: str) -> "Link":
        return msgspec.msgpack.decode(base64.urlsafe_b64decode(text), type=cls)
