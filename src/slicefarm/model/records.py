"""What the ledger holds.

leader                        the leading coordinator's latest beat
draining                      the names of the workers and stores that are being emptied
scans/GROUP/NAME              a scan's `Header`; it stays for ever, so that a deleted name is never used again
data/ID/settings              its `ScanSettings`
data/ID/origin                for a re-run, the `Origin` of its frames
data/ID/search                the `CenterSearch`, written once, if it was declared without a centre
data/ID/open                  exists for as long as frames may be saved
data/ID/records/KIND/INDEX    a `Record`, written once: this frame is saved, or this slice is published
data/ID/manifest              all records in one value, which replaces them once the scan has ended
data/ID/summary               its `ScanStatus` for lists, written with the manifest
"""

import zlib
from collections.abc import Container, Iterable, Mapping
from typing import Literal

import msgspec
import xxhash

from slicefarm.model.api import ArchiveState
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Flaws

FORMAT = 2
"""Format 1 lacks only fields that have defaults."""
LEADER_KEY = "leader"
DRAINING_KEY = "draining"
HEADERS_PREFIX = "scans/"
OPEN = b"open"

Phase = Literal["active", "stalled", "complete", "cancelled", "failed", "deleted"]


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
    rerun_of: str | None = None
    reason: str | None = None
    """Why it failed. Earlier releases called such a scan cancelled."""
    size_bytes: float = 0
    """About how much one copy of it takes on the stores, or will take. It counts against its group's share."""
    archive: ArchiveState | None = None

    def __post_init__(self) -> None:
        if self.format > FORMAT:
            raise Problem(500, "newer_format", f"The ledger has format {self.format}. Upgrade slicefarm to open it.")

    @property
    def ended(self) -> bool:
        return self.phase not in ("active", "stalled")

    @property
    def on_stores(self) -> bool:
        return self.phase != "deleted" and self.archive != "done"


class Record(msgspec.Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    digest: str
    holders: tuple[str, ...]
    """Names of stores. Only a hint: repair moves copies. None at all means that it is in the archive."""
    seq: int = 0
    """For a slice, its place among the scan's publications."""
    flaws: Flaws | None = None


class ScanKeys:
    def __init__(self, scan_id: str) -> None:
        self.everything = f"data/{scan_id}/"
        self.settings = self.everything + "settings"
        self.origin = self.everything + "origin"
        self.search = self.everything + "search"
        self.open = self.everything + "open"
        self.records = self.everything + "records/"
        self.manifest = self.everything + "manifest"
        self.summary = self.everything + "summary"

    def records_in(self, values: Mapping[str, bytes], only: Container[str] | None = None) -> dict[str, Record]:
        """The records among ledger values, by slot, whether or not they were folded. `only` saves decoding."""
        loose = {
            slot: msgspec.msgpack.decode(value, type=Record)
            for key, value in values.items()
            if (slot := key.removeprefix(self.records)) != key and (only is None or slot in only)
        }
        if self.manifest not in values:
            return loose
        return loose | msgspec.msgpack.decode(zlib.decompress(values[self.manifest]), type=dict[str, Record])


def headers_in(values: Mapping[str, bytes]) -> dict[str, Header]:
    """What was read under `HEADERS_PREFIX`, by the scan's name."""
    return {key.removeprefix(HEADERS_PREFIX): msgspec.msgpack.decode(values[key], type=Header) for key in values}


def encode_manifest(records: Mapping[str, Record]) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(records), 1)


def digest_of(payload: bytes | bytearray | memoryview) -> str:
    return xxhash.xxh3_128_hexdigest(payload)


def inputs_digest(frames: Iterable[Record]) -> str:
    """Names the exact frames that a slice was computed from. Give them in order of position."""
    return digest_of("".join(frame.digest for frame in frames).encode())


def blob_name(slot: str, digest: str) -> str:
    return f"{slot.replace('/', '.')}.{digest}"


def blob_slot(blob: str) -> str:
    return blob.rpartition(".")[0].replace(".", "/")
