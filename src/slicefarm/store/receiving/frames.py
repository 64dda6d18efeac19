"""From a request's body to packed frames. It holds one or several, plain or packed by the detector."""

from collections.abc import Mapping
from typing import NamedTuple

from slicefarm.blobs.bands import pack_frame, row_shape
from slicefarm.blobs.chunks import MOST_FRAMES_A_REQUEST, MOST_SHARED_REQUEST_BYTES, SIZES_HEADER, unpack_chunk
from slicefarm.blobs.format import Bytes
from slicefarm.model.errors import invalid
from slicefarm.model.records import blob_name, digest_of
from slicefarm.model.scan import ScanSettings
from slicefarm.net.server import parse


class Frame(NamedTuple):
    slot: str
    digest: str
    blob: Bytes


class Layout:
    def __init__(self, settings: ScanSettings, count: int, headers: Mapping[str, str]) -> None:
        self._shape, self._frame_bytes = row_shape(settings), settings.frame_bytes
        self.pixel_bytes = self.most_bytes = count * self._frame_bytes
        if count > MOST_FRAMES_A_REQUEST or (count > 1 and self.pixel_bytes > MOST_SHARED_REQUEST_BYTES):
            raise invalid(
                f"At most {MOST_FRAMES_A_REQUEST} frames, of {MOST_SHARED_REQUEST_BYTES} bytes, share a request."
            )
        self._sizes = [self._frame_bytes] * count
        self._is_plain = headers.get("Content-Encoding", "").lower() != "bslz4"
        self.is_exact = self._is_plain or count > 1
        if not self._is_plain:
            self._sizes = [self._frame_bytes * 9 // 8 + 1024]  # Packing makes pure noise a little larger.
            if count > 1:
                sizes = [parse(text, int, SIZES_HEADER) for text in headers.get(SIZES_HEADER, "").split(",")]
                if len(sizes) != count or not all(0 < size <= self._sizes[0] for size in sizes):
                    raise invalid(f"{SIZES_HEADER} must give {count} sizes, each from 1 to {self._sizes[0]}.")
                self._sizes = sizes
            self.most_bytes = sum(self._sizes)

    def packed(self, slots: list[str], body: Bytes) -> list[Frame]:
        frames, rest = [], memoryview(body)
        for slot, size in zip(slots, self._sizes, strict=True):
            pixels, rest = rest[:size] if self._is_plain else self._unpacked(rest[:size]), rest[size:]
            digest = digest_of(pixels)
            frames.append(Frame(slot, digest, pack_frame(blob_name(slot, digest), pixels, self._shape)))
        return frames

    def _unpacked(self, chunk: memoryview) -> Bytes:
        try:
            return unpack_chunk(chunk, self._frame_bytes, self._shape[1])
        except ValueError as error:
            raise invalid(f"The body is not this scan's frame in bslz4: {error}.") from error
