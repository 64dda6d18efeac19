"""Joining a slice's layers into one blob, and taking the upper ones from it. No pixel is unpacked for either.

A layer travels as a blob named `layers.ROW.DIGEST`. The digest is that of the pixels which it gives together with the
layers below it. So a slice's last layer has the slice's digest, and each layer names its base by content.
"""

import itertools
import struct
from collections.abc import Sequence
from dataclasses import replace

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.format import CHECKSUM_BYTES, STRIPS_MAGIC, Bytes, DamagedError, Index, ReadAt
from slicefarm.blobs.strips import STRIP_HEADER_BYTES, Strip

BASE_HEADER = "Slicefarm-Base"
"""With it, a reader of a packed slice names the estimate that it has, and may get only the layers above that."""


def renamed(name: str, kind: str, digest: str = "") -> str:
    """The name of another blob of the same row."""
    _, row, own_digest = name.split(".")
    return f"{kind}.{row}.{digest or own_digest}"


def base_of(name: str, blob: Bytes) -> str | None:
    """The name of the layer that this one lies on, if any. Raises `DamagedError` unless it is a layer."""
    read_at = blob_format.in_memory(blob)
    if (index := blob_format.read_index(name, read_at)).magic != STRIPS_MAGIC:
        raise DamagedError(f"{name} is no layer")
    digest = _base(name, read_at, index, 0)
    return renamed(name, "layers", digest) if digest else None


def joint_index(name: str, layers: Sequence[Index]) -> bytes:
    """For a blob of these layers' blocks end to end, the lowest first."""
    sizes = (stop - start for layer in layers for start, stop in itertools.pairwise(layer.offsets))
    ends = list(itertools.accumulate(sizes))
    return blob_format.pack_index(name, STRIPS_MAGIC, layers[0].payload_bytes, struct.pack(f"<{len(ends)}I", *ends))


def above(name: str, read_at: ReadAt, index: Index, base: str) -> tuple[bytes, int] | None:
    """For the layers that lie on the estimate with this digest: an index of their own, and where they start."""
    for place in range(index.blocks) if index.magic == STRIPS_MAGIC else ():
        if _base(name, read_at, index, place) == base:
            upper = replace(index, offsets=index.offsets[place:])
            return joint_index(renamed(name, "layers"), [upper]), upper.offsets[0]
    return None


def _base(name: str, read_at: ReadAt, index: Index, place: int) -> str:
    """It reads only the strip's header, and so checks nothing."""
    with blob_format.decoding(name):
        return Strip.parse(memoryview(read_at(STRIP_HEADER_BYTES, index.offsets[place] + CHECKSUM_BYTES))).base
