"""Blobs of one scan that travel in one request and are synced together. A large blob is a batch by itself."""

from collections.abc import Mapping
from dataclasses import dataclass

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.format import Bytes, DamagedError

MOST_BLOBS = 64
"""Their names must fit in a request's path."""
_MOST_BLOBS_A_READ = 40
"""The link names them all, and nginx by default takes only 4 kB for the head of a redirect."""
SMALL_BYTES = 1 << 19
"""Below this, a request and its syncs cost more than the bytes do."""
LABEL_HEADER = "Slicefarm-Blobs"
"""Names the blobs of a batch that goes to a reader."""
READ_BYTES = 1 << 23
"""What the blobs of such a batch may unpack to, unless there is only one."""


@dataclass(frozen=True)
class BlobBatch:
    blobs: Mapping[str, Bytes]
    size_bytes: int

    @classmethod
    def of(cls, blobs: Mapping[str, Bytes]) -> "BlobBatch":
        return cls(blobs, sum(map(len, blobs.values())))

    @classmethod
    def checked(cls, label: str, body: Bytes) -> "BlobBatch":
        """Raises `DamagedError` unless the body is exactly the blobs that the label names, all sound."""
        blobs, rest = {}, memoryview(body)
        for name in label.split(","):
            end = blob_format.checked_size(name, rest)
            blobs[name], rest = rest[:end], rest[end:]
        if rest:
            raise DamagedError(f"{len(rest)} bytes follow the last blob")
        return cls(blobs, len(body))

    @property
    def body(self) -> list[Bytes]:
        """The blobs end to end. Each one's index says where it ends."""
        return list(self.blobs.values())

    @property
    def label(self) -> str:
        return ",".join(self.blobs)


def blobs_a_read(unpacked_bytes: int) -> int:
    return min(_MOST_BLOBS_A_READ, max(1, READ_BYTES // unpacked_bytes))


def slices_per_batch(slice_bytes: int) -> int:
    """They pack to about a quarter."""
    return min(MOST_BLOBS, max(1, 4 * SMALL_BYTES // slice_bytes))
