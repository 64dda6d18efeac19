"""What the ledger holds.

leader                        the leading coordinator's latest beat
scans/GROUP/NAME              a scan's `Header`; it stays for ever, so that a deleted name is never used again
data/ID/settings              its `ScanSettings`
data/ID/open                  exists for as long as frames may be saved
data/ID/records/KIND/INDEX    a `Record`, written once: this frame is saved, or this slice is published
data/ID/manifest              all records in one value, which replaces them once the scan has ended
"""

import zlib
from collections.abc import Iterable, Mapping
from typing import Literal

import msgspec
import xxhash

from slicefarm.model.errors import Problem

FORMAT = 1
LEADER_KEY = "leader"
HEADERS_PREFIX = "scans/"
OPEN = b"open"

Phase = Literal["active", "stalled", "complete", "cancelled", "deleted"]


class Header(msgspec.Struct, frozen=True):
    id: str
    """Random, and used wherever the scan's name is not shown to people."""
    phase: Phase
    order: int
    """Lower goes first."""
    engine: str
    format: int = FORMAT

    def __post_init__(self) -> None:
        if self.format > FORMAT:
            raise Problem(500, "newer_format", f"The ledger has format {self.format}. Upgrade slicefarm to open it.")

    @property
    def ended(self) -> bool:
        return self.phase not in ("active", "stalled")


class Record(msgspec.Struct, frozen=True, array_like=True, gc=False):
    digest: str
    holders: tuple[str, ...]
    """Names of stores. Only a hint: repair moves copies."""
    seq: int = 0
    """For a slice, its place among the scan's publications."""


class ScanKeys:
    def __init__(self, scan_id: str) -> None:
        self.everything = f"data/{scan_id}/"
        self.settings = self.everything + "settings"
        self.open = self.everything + "open"
        self.records = self.everything + "records/"
        self.manifest = self.everything + "manifest"

    def records_in(self, values: Mapping[str, bytes]) -> dict[str, Record]:
        """The records among ledger values, by slot, whether or not they were folded."""
        loose = {
            key.removeprefix(self.records): msgspec.msgpack.decode(value, type=Record)
            for key, value in values.items()
            if key.startswith(self.records)
        }
        if self.manifest not in values:
            return loose
        return loose | msgspec.msgpack.decode(zlib.decompress(values[self.manifest]), type=dict[str, Record])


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
