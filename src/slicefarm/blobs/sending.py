"""How frames travel from a sender to a store: one or several in a request, and plain or packed."""

from typing import NamedTuple

from slicefarm.blobs.bands import pack_frame
from slicefarm.blobs.format import Bytes, RowShape
from slicefarm.model.records import blob_name, digest_of

MOST_FRAMES_A_REQUEST, MOST_SHARED_REQUEST_BYTES = 64, 16 << 20
PACKED_BYTES_PER_S = 3e9
"""Roughly the pixels that a core hashes and packs, or else checks."""
SIZES_HEADER = "Slicefarm-Sizes"
"""Gives the size of each packed frame, if a request holds several."""
AS_STORED = "slicefarm-rows"
"""The `Content-Encoding` of frames that are blobs already. The store checks each against the digest that is claimed."""
DIGESTS_HEADER = "Slicefarm-Digests"


class Frame(NamedTuple):
    slot: str
    digest: str
    blob: Bytes
    angle_deg: float | None = None

    @classmethod
    def of(cls, slot: str, pixels: Bytes, shape: RowShape) -> "Frame":
        digest = digest_of(pixels)
        return cls(slot, digest, pack_frame(blob_name(slot, digest), pixels, shape))
