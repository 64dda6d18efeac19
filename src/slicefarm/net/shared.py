"""Small values that a node's processes show each other. There is no lock, so one that is paused holds up no other."""

import mmap
import struct
import zlib
from typing import Generic, TypeVar

import msgspec

T = TypeVar("T")

_SEAT_BYTES = 2 << 20
"""Only as much is touched as the value needs."""
_HEAD = struct.Struct("II")
"""The value's size and checksum."""


class Board(Generic[T]):
    """Make it before forking, and give each process its own `seat`. It is for one thread of each."""

    def __init__(self, kind: type[T], seats: int) -> None:
        self.seat, self._decode = 0, msgspec.msgpack.Decoder(kind).decode
        self._memories = [mmap.mmap(-1, _SEAT_BYTES) for _ in range(seats)]
        self._seen: dict[int, tuple[bytes, T]] = {}

    def post(self, value: T) -> None:
        encoded = msgspec.msgpack.encode(value)
        self._memories[self.seat][: _HEAD.size + len(encoded)] = _HEAD.pack(len(encoded), zlib.crc32(encoded)) + encoded

    def others(self) -> list[T]:
        """What the other seats posted last. For one that is half written, the last that was seen whole."""
        for seat, memory in enumerate(self._memories):
            size, checksum = _HEAD.unpack_from(memory)
            if size and seat != self.seat:
                encoded = memory[_HEAD.size : _HEAD.size + size]
                is_new = seat not in self._seen or self._seen[seat][0] != encoded
                if is_new and zlib.crc32(encoded) == checksum:
                    self._seen[seat] = encoded, self._decode(encoded)
        return [value for _, value in self._seen.values()]
