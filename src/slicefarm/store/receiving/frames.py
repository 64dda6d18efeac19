"""From a request's body to packed frames. It holds one or several, plain or packed by their sender."""

import functools
import itertools
from collections.abc import Mapping, Sequence

from slicefarm.blobs.bands import digest_of_packed, pack_frames, packed_room, row_shape
from slicefarm.blobs.chunks import unpack_chunk
from slicefarm.blobs.format import Bytes, DamagedError
from slicefarm.blobs.sending import (
    AS_STORED,
    DIGESTS_HEADER,
    MOST_FRAMES_A_REQUEST,
    MOST_SHARED_REQUEST_BYTES,
    PACKED_BYTES_PER_S,
    SIZES_HEADER,
    Frame,
)
from slicefarm.model.errors import invalid
from slicefarm.model.records import blob_name, digest_of
from slicefarm.model.scan import ScanSettings
from slicefarm.net.connections import Body
from slicefarm.net.server import parse
from slicefarm.net.threads import Threads

_PACKED, _SMALL_BYTES = ("bslz4", AS_STORED), 1 << 18


class Layout:
    def __init__(self, settings: ScanSettings, count: int, headers: Mapping[str, str]) -> None:
        self._shape, self._frame_bytes = row_shape(settings), settings.frame_bytes
        self.pixel_bytes = self.most_bytes = count * self._frame_bytes
        if count > MOST_FRAMES_A_REQUEST or (count > 1 and self.pixel_bytes > MOST_SHARED_REQUEST_BYTES):
            raise invalid(
                f"At most {MOST_FRAMES_A_REQUEST} frames, of {MOST_SHARED_REQUEST_BYTES} bytes, share a request."
            )
        self._sizes = [self._frame_bytes] * count
        self._rows, self._encoding = settings.rows, headers.get("Content-Encoding", "").lower()
        self._digests = headers.get(DIGESTS_HEADER, "").split(",")
        if self._encoding == AS_STORED and len(self._digests) != count:
            raise invalid(f"{DIGESTS_HEADER} must give {count} digests.")
        self.takes_s = self.pixel_bytes / PACKED_BYTES_PER_S * (3 if self._encoding == "bslz4" else 1)
        is_packed = self._encoding in _PACKED
        self.is_exact = not is_packed or count > 1
        if is_packed:
            chunk_room = self._frame_bytes * 9 // 8 + 1024  # Packing makes pure noise a little larger.
            self._sizes = [packed_room(self._rows, self._shape) if self._encoding == AS_STORED else chunk_room]
            if count > 1:
                sizes = [parse(text, int, SIZES_HEADER) for text in headers.get(SIZES_HEADER, "").split(",")]
                if len(sizes) != count or not all(0 < size <= self._sizes[0] for size in sizes):
                    raise invalid(f"{SIZES_HEADER} must give {count} sizes, each from 1 to {self._sizes[0]}.")
                self._sizes = sizes
            self.most_bytes = sum(self._sizes)

    async def frames(self, slots: list[str], body: Body, threads: Threads) -> list[Frame]:
        """Small frames are hashed here, since a thread would wait for the interpreter's lock after each."""
        if self._encoding in _PACKED or self._frame_bytes > _SMALL_BYTES:
            return await threads.run_briefly(lambda: self.packed(slots, body), self.takes_s)
        digests = list(map(digest_of, pieces := self._pieces(body)))
        pack = functools.partial(pack_frames, list(map(blob_name, slots, digests)), pieces, self._shape)
        return list(map(Frame, slots, digests, await threads.run_briefly(pack, self.takes_s)))

    def packed(self, slots: list[str], body: Body) -> list[Frame]:
        pieces = self._pieces(body)
        if self._encoding == AS_STORED:
            return [self._checked(Frame(*each)) for each in zip(slots, self._digests, pieces, strict=True)]
        unpacked = map(self._unpacked, pieces) if self._encoding == "bslz4" else pieces
        return [Frame.of(slot, pixels, self._shape) for slot, pixels in zip(slots, unpacked, strict=True)]

    def _pieces(self, body: Body) -> Sequence[Bytes]:
        ends = itertools.pairwise(itertools.accumulate(self._sizes, initial=0))
        return body if isinstance(body, list) else [memoryview(body)[start:end] for start, end in ends]

    def _checked(self, frame: Frame) -> Frame:
        try:
            name = blob_name(frame.slot, frame.digest)
            if digest_of_packed(name, memoryview(frame.blob), self._rows, self._shape) != frame.digest:
                raise DamagedError(f"its pixels do not have the digest that {DIGESTS_HEADER} gives")
        except DamagedError as error:
            raise invalid(f"The body is not this scan's {frame.slot} in {AS_STORED}: {error}.") from error
        return frame

    def _unpacked(self, chunk: Bytes) -> Bytes:
        try:
            return unpack_chunk(chunk, self._frame_bytes, self._shape[1])
        except ValueError as error:
            raise invalid(f"The body is not this scan's frame in bslz4: {error}.") from error
