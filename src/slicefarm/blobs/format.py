"""The bytes of a blob, the same on disk and on the wire.

    header: magic, block count, unpacked size | end of each block | checksum of all that | block | block | ...

The magic names the codec. A frame's blocks are its rows, as native/rows.h describes them. In other blobs a block is a
checksum and a chunk: a strip of a rounded slice (strips.py), or else Blosc's. Each can be read, checked and unpacked
alone. Each checksum is seeded with the blob's name and the block's place, so intact bytes in the wrong place fail too.
"""

import contextlib
import itertools
import struct
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

import numpy as np
import xxhash
from numcodecs import blosc

from slicefarm.blobs import _native, strips
from slicefarm.model.scan import MAX_SIDE

Bytes = bytes | bytearray | memoryview
ReadAt = Callable[[int, int], Bytes]
"""Takes a size and an offset, as `os.pread` does."""
RowShape = tuple[int, int]
"""A frame's columns, and the bytes of one pixel."""

MAX_BLOB_BYTES = 300_000_000
HEADER = struct.Struct("<4sIQ")
ROWS_MAGICS = {1: b"SFR1", 2: b"SFR2", 4: b"SFR4"}
"""By the bytes of one pixel."""
BLOSC_MAGIC, STRIPS_MAGIC = b"SFB1", b"SFS1"

_PIXEL_BYTES = {magic: size for size, magic in ROWS_MAGICS.items()}
_CHECKSUM_BYTES = 8
_MAX_BLOCKS = 1 << 16
_PIECE_BYTES = 1 << 20

blosc.use_threads = False  # Its own threads share one global context.


class DamagedError(Exception):
    """These are not the bytes that were written."""


@dataclass(frozen=True)
class Index:
    magic: bytes
    payload_bytes: int
    offsets: Sequence[int]
    """Where each block starts, and where the last one ends."""
    shape: RowShape | None = None
    """If the blocks are a frame's rows."""

    @property
    def blocks(self) -> int:
        return len(self.offsets) - 1


def pack_blocks(name: str, payload: Bytes, block_bytes: int = _PIECE_BYTES, pixel_bytes: int = 4) -> bytes:
    view = memoryview(payload)
    pieces = (view[start : start + block_bytes] for start in range(0, len(view), block_bytes))
    return join_blocks(name, BLOSC_MAGIC, len(view), [blosc_chunk(piece, pixel_bytes) for piece in pieces])


def blosc_chunk(piece: Bytes, pixel_bytes: int) -> bytes:
    chunk: bytes = blosc.compress(piece, b"lz4", 9, blosc.BITSHUFFLE, 0, pixel_bytes)
    return chunk


def join_blocks(name: str, magic: bytes, payload_bytes: int, chunks: list[bytes]) -> bytes:
    ends = itertools.accumulate(_CHECKSUM_BYTES + len(chunk) for chunk in chunks)
    index = pack_index(name, magic, payload_bytes, struct.pack(f"<{len(chunks)}I", *ends))
    blocks = (part for place, chunk in enumerate(chunks) for part in (_checksum(name, place, chunk), chunk))
    return b"".join([index, *blocks])


def pack_index(name: str, magic: bytes, payload_bytes: int, ends: bytes) -> bytes:
    index = HEADER.pack(magic, len(ends) // 4, payload_bytes) + ends
    return index + _checksum(name, -1, index)


def index_bytes(blocks: int) -> int:
    return HEADER.size + 4 * blocks + _CHECKSUM_BYTES


def read_index(name: str, read_at: ReadAt) -> Index:
    header = bytes(read_at(HEADER.size, 0))
    magic, blocks, payload_bytes = HEADER.unpack(header.ljust(HEADER.size))
    if magic not in (BLOSC_MAGIC, STRIPS_MAGIC, *_PIXEL_BYTES) or not 0 < blocks <= _MAX_BLOCKS:
        raise DamagedError(f"{name} has no valid header")
    rest = bytes(read_at(4 * blocks + _CHECKSUM_BYTES, HEADER.size))
    ends, checksum = rest[: 4 * blocks], rest[4 * blocks :]
    if checksum != _checksum(name, -1, header + ends):
        raise DamagedError(f"{name} has a damaged index")
    first = HEADER.size + len(rest)
    offsets = (np.frombuffer(bytes(4) + ends, "<u4").astype(np.int64) + first).data
    if not (pixel_bytes := _PIXEL_BYTES.get(magic)):
        return Index(magic, payload_bytes, offsets)
    if not 0 < (columns := payload_bytes // (blocks * pixel_bytes)) <= MAX_SIDE:
        raise DamagedError(f"{name} has no valid header")
    return Index(magic, payload_bytes, offsets, (columns, pixel_bytes))


def read_blocks(name: str, read_at: ReadAt, index: Index, blocks: range) -> list[memoryview]:
    """Still packed, and checked."""
    offsets = index.offsets[blocks.start : blocks.stop + 1]
    data = memoryview(read_at(offsets[-1] - offsets[0], offsets[0]))
    found = [data[start - offsets[0] : stop - offsets[0]] for start, stop in itertools.pairwise(offsets)]
    for place, block in zip(blocks, found, strict=True):
        check_block(name, place, block)
    return found


def read_rows(name: str, read_at: ReadAt, index: Index, shape: RowShape, rows: range) -> Bytes:
    """Still packed, and checked."""
    start = index.offsets[rows.start]
    band = read_at(index.offsets[rows.stop] - start, start)
    if not _native.is_sound(name, shape, rows.start, len(rows), band):
        raise DamagedError(f"{name} is damaged in rows {rows.start} to {rows.stop - 1}")
    return band


def verify(name: str, read_at: ReadAt) -> Index:
    index = read_index(name, read_at)
    if index.shape:
        read_rows(name, read_at, index, index.shape, range(index.blocks))
    else:
        read_blocks(name, read_at, index, range(index.blocks))
    return index


def check_block(name: str, place: int, block: memoryview) -> None:
    if block[:_CHECKSUM_BYTES] != _checksum(name, place, block[_CHECKSUM_BYTES:]):
        raise DamagedError(f"{name} is damaged in block {place}")


def chunk_of(block: memoryview) -> memoryview:
    return block[_CHECKSUM_BYTES:]


def unpack_block(block: memoryview) -> Bytes:
    """Only for a block of Blosc's that was checked."""
    unpacked: Bytes = blosc.decompress(chunk_of(block))
    return unpacked


@contextlib.contextmanager
def decoding(name: str) -> Iterator[None]:
    try:
        yield
    except ValueError as error:
        raise DamagedError(f"{name} cannot be unpacked: {error}") from error


def unpack(name: str, read_at: ReadAt, index: Index) -> Iterator[Bytes]:
    if index.shape:
        return _unpack_rows(name, read_at, index, index.shape)
    places = range(index.blocks)
    blocks = (read_blocks(name, read_at, index, places[place : place + 1])[0] for place in places)
    return _unpack_strips(name, blocks) if index.magic == STRIPS_MAGIC else map(unpack_block, blocks)


def in_memory(blob: Bytes) -> ReadAt:
    return lambda size, offset: memoryview(blob)[offset : offset + size]


def _unpack_rows(name: str, read_at: ReadAt, index: Index, shape: RowShape) -> Iterator[Bytes]:
    row_bytes = shape[0] * shape[1]
    for first in range(0, index.blocks, step := _PIECE_BYTES // row_bytes):
        rows = range(first, min(first + step, index.blocks))
        pixels = bytearray(len(rows) * row_bytes)
        _native.unpack(shape, [read_rows(name, read_at, index, shape, rows)], 0, len(rows), pixels)
        yield pixels


def _unpack_strips(name: str, blocks: Iterator[memoryview]) -> Iterator[Bytes]:
    """Yields the `.npy` file."""
    for place, strip in enumerate(map(chunk_of, blocks)):
        with decoding(name):
            shape, own_shape = strips.shapes_of(strip)
            strips.unpack_strip(strip, pixels := np.empty(own_shape, np.float32))
        piece = pixels.data.cast("B")
        yield piece if place else strips.npy_header(shape) + piece


def _checksum(name: str, place: int, data: Bytes) -> bytes:
    return xxhash.xxh3_64_digest(data, seed=xxhash.xxh3_64_intdigest(f"{name} {place}".encode()))
