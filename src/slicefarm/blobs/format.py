"""The bytes of a blob, the same on disk and on the wire.

    header: magic, block count, unpacked size | end of each block | checksum of all that | block | block | ...

A block is a checksum and a Blosc chunk, so a band of rows can be read, checked and unpacked alone. Each checksum is
seeded with the blob's name and the block's place, so intact bytes in the wrong place fail too.
"""

import itertools
import struct
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import xxhash
from numcodecs import blosc

Bytes = bytes | bytearray | memoryview
ReadAt = Callable[[int, int], Bytes]
"""Takes a size and an offset, as `os.pread` does."""

MAX_BLOB_BYTES = 300_000_000

_MAGIC = b"SFB1"
_HEADER = struct.Struct("<4sIQ")
_CHECKSUM_BYTES = 8
_MAX_BLOCKS = 1 << 16
_SLICE_BLOCK_BYTES = 1 << 20

blosc.use_threads = False  # Its own threads share one global context.


class DamagedError(Exception):
    """These are not the bytes that were written."""


@dataclass(frozen=True)
class Index:
    payload_bytes: int
    offsets: list[int]
    """Where each block starts, and where the last one ends."""

    @property
    def blocks(self) -> int:
        return len(self.offsets) - 1


def pack_frame(name: str, payload: Bytes, block_bytes: int, pixel_bytes: int) -> bytes:
    view = memoryview(payload)
    pieces = (view[start : start + block_bytes] for start in range(0, len(view), block_bytes))
    chunks = [blosc.compress(piece, b"lz4", 9, blosc.BITSHUFFLE, 0, pixel_bytes) for piece in pieces]
    ends = itertools.accumulate(_CHECKSUM_BYTES + len(chunk) for chunk in chunks)
    index = _HEADER.pack(_MAGIC, len(chunks), len(view)) + struct.pack(f"<{len(chunks)}I", *ends)
    blocks = (part for place, chunk in enumerate(chunks) for part in (_checksum(name, place, chunk), chunk))
    return b"".join([index, _checksum(name, -1, index), *blocks])


def pack_slice(name: str, npy: Bytes) -> bytes:
    return pack_frame(name, npy, _SLICE_BLOCK_BYTES, pixel_bytes=4)


def read_index(name: str, read_at: ReadAt) -> Index:
    header = bytes(read_at(_HEADER.size, 0))
    magic, blocks, payload_bytes = _HEADER.unpack(header.ljust(_HEADER.size))
    if magic != _MAGIC or blocks > _MAX_BLOCKS:
        raise DamagedError(f"{name} has no valid header")
    rest = bytes(read_at(4 * blocks + _CHECKSUM_BYTES, _HEADER.size))
    ends, checksum = rest[: 4 * blocks], rest[4 * blocks :]
    if checksum != _checksum(name, -1, header + ends):
        raise DamagedError(f"{name} has a damaged index")
    first = _HEADER.size + len(rest)
    return Index(payload_bytes, [first, *(first + end for end in struct.unpack(f"<{blocks}I", ends))])


def read_blocks(name: str, read_at: ReadAt, index: Index, blocks: range) -> list[memoryview]:
    """Still packed, and checked."""
    offsets = index.offsets[blocks.start : blocks.stop + 1]
    data = memoryview(read_at(offsets[-1] - offsets[0], offsets[0]))
    found = [data[start - offsets[0] : stop - offsets[0]] for start, stop in itertools.pairwise(offsets)]
    for place, block in zip(blocks, found, strict=True):
        check_block(name, place, block)
    return found


def verify(name: str, read_at: ReadAt) -> Index:
    index = read_index(name, read_at)
    read_blocks(name, read_at, index, range(index.blocks))
    return index


def check_block(name: str, place: int, block: memoryview) -> None:
    if block[:_CHECKSUM_BYTES] != _checksum(name, place, block[_CHECKSUM_BYTES:]):
        raise DamagedError(f"{name} is damaged in block {place}")


def unpack_block(block: memoryview, into: memoryview | None = None) -> Bytes:
    """Only for a block that was checked."""
    unpacked: Bytes = blosc.decompress(block[_CHECKSUM_BYTES:], into)
    return unpacked


def unpack(name: str, read_at: ReadAt, index: Index) -> Iterator[Bytes]:
    for place in range(index.blocks):
        yield unpack_block(read_blocks(name, read_at, index, range(place, place + 1))[0])


def in_memory(blob: Bytes) -> ReadAt:
    return lambda size, offset: memoryview(blob)[offset : offset + size]


def _checksum(name: str, place: int, data: Bytes) -> bytes:
    return xxhash.xxh3_64_digest(data, seed=xxhash.xxh3_64_intdigest(f"{name} {place}".encode()))
