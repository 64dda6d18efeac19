"""The bytes of a blob, the same on disk and on the wire.

    header: magic, block count, unpacked size | end of each block | checksum of all that | block | block | ...

The magic names the codec. A frame's blocks are its rows, as native/rows.h describes them. In other blobs a block is a
checksum and a chunk, which is Blosc's or that of a slice's form (forms.py). Each can be read and checked alone.
Each checksum is seeded with the blob's name and the block's place, so intact bytes in the wrong place fail too.

A slice that can travel in parts has its blocks' checksums seeded with its row alone. So parts are joined into one blob,
or taken from it, by writing another index.
"""

import bisect
import contextlib
import functools
import itertools
import struct
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

import numpy as np
import xxhash
from numcodecs import blosc

from slicefarm.blobs import _native
from slicefarm.blobs.forms import BLOSC_MAGIC, FORMS, PARTED_MAGICS, Blocks
from slicefarm.model.scan import MAX_SIDE

Bytes = bytes | bytearray | memoryview
ReadAt = Callable[[int, int], Bytes]
"""Takes a size and an offset, as `os.pread` does."""
RowShape = tuple[int, int]
"""A frame's columns, and the bytes of one pixel."""

MAX_BLOB_BYTES = 2_000_000_000
HUGE_BYTES = 64 << 20
"""A larger frame or slice takes so long, and so much memory, that it is kept out of the way of others."""
CHECKSUM_BYTES = 8
HEADER = struct.Struct("<4sIQ")
ROWS_MAGICS = {1: b"SFR1", 2: b"SFR2", 4: b"SFR4"}
"""By the bytes of one pixel."""

_PIXEL_BYTES = {magic: size for size, magic in ROWS_MAGICS.items()}
_MAX_BLOCKS = 1 << 16
_PIECE_BYTES, _CHECKED_BYTES = 1 << 20, 4 << 20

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
    ends = itertools.accumulate(CHECKSUM_BYTES + len(chunk) for chunk in chunks)
    index = pack_index(name, magic, payload_bytes, struct.pack(f"<{len(chunks)}I", *ends))
    blocks = (part for place, chunk in enumerate(chunks) for part in (_seal(name, magic, place, chunk), chunk))
    return b"".join([index, *blocks])


def pack_index(name: str, magic: bytes, payload_bytes: int, ends: bytes) -> bytes:
    index = HEADER.pack(magic, len(ends) // 4, payload_bytes) + ends
    return index + _checksum(name, -1, index)


def index_bytes(blocks: int) -> int:
    return HEADER.size + 4 * blocks + CHECKSUM_BYTES


def read_index(name: str, read_at: ReadAt) -> Index:
    header = bytes(read_at(HEADER.size, 0))
    magic, blocks, payload_bytes = HEADER.unpack(header.ljust(HEADER.size))
    if magic not in (*FORMS, *_PIXEL_BYTES) or not 0 < blocks <= _MAX_BLOCKS:
        raise DamagedError(f"{name} has no valid header")
    rest = bytes(read_at(4 * blocks + CHECKSUM_BYTES, HEADER.size))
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
        if block[:CHECKSUM_BYTES] != _seal(name, index.magic, place, block[CHECKSUM_BYTES:]):
            raise DamagedError(f"{name} is damaged in block {place}")
    return found


def read_rows(name: str, read_at: ReadAt, index: Index, shape: RowShape, rows: range) -> Bytes:
    """Still packed, and checked."""
    start = index.offsets[rows.start]
    band = read_at(index.offsets[rows.stop] - start, start)
    if not _native.is_sound(name, shape, rows.start, len(rows), band):
        raise DamagedError(f"{name} is damaged in rows {rows.start} to {rows.stop - 1}")
    return band


def verify(name: str, read_at: ReadAt) -> Index:
    for _ in checked_pieces(name, read_at, index := read_index(name, read_at)):
        pass
    return index


def checked_pieces(name: str, read_at: ReadAt, index: Index, first: int = 0) -> Iterator[Bytes]:
    """The stored bytes from that block on, a few megabytes at a time."""
    while first < index.blocks:
        start = index.offsets[first]
        blocks = range(first, bisect.bisect_left(index.offsets, start + _CHECKED_BYTES, first + 1, index.blocks))
        piece = read_at(index.offsets[blocks.stop] - start, start)
        if index.shape:
            read_rows(name, in_memory(piece, start), index, index.shape, blocks)
        else:
            read_blocks(name, in_memory(piece, start), index, blocks)
        yield piece
        first = blocks.stop


def checked_size(name: str, data: memoryview) -> int:
    """Of the blob that these bytes begin with. Making an `Index` would cost a small frame more than its check."""
    magic, rows, payload_bytes = HEADER.unpack_from(data) if len(data) > HEADER.size else (b"", 0, 0)
    if (pixel_bytes := _PIXEL_BYTES.get(magic)) and 0 < rows <= MAX_SIDE:
        index, columns = data[: (first := index_bytes(rows)) - CHECKSUM_BYTES], payload_bytes // (rows * pixel_bytes)
        end = first + int.from_bytes(index[-4:], "little")
        is_whole = (
            end <= len(data) and 0 < columns <= MAX_SIDE and data[len(index) : first] == _checksum(name, -1, index)
        )
        if is_whole and _native.is_sound(name, (columns, pixel_bytes), 0, rows, data[first:end]):
            return end
    return verify(name, in_memory(data)).offsets[-1]


def unpack_block(block: memoryview) -> Bytes:
    """Only for a block of Blosc's that was checked."""
    unpacked: Bytes = blosc.decompress(block[CHECKSUM_BYTES:])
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
    return _as_file(name, read_at, index)


def blocks_of(name: str, read_at: ReadAt, index: Index) -> Blocks:
    @functools.lru_cache(1)
    def at(place: int) -> memoryview:
        return read_blocks(name, read_at, index, range(place, place + 1))[0][CHECKSUM_BYTES:]

    return Blocks(index.blocks, at)


def unchecked_chunks(name: str, blob: Bytes) -> list[memoryview]:
    ends = itertools.pairwise(read_index(name, in_memory(blob)).offsets)
    return [memoryview(blob)[start + CHECKSUM_BYTES : stop] for start, stop in ends]


def in_memory(blob: Bytes, start: int = 0) -> ReadAt:
    """`start` is where these bytes begin in the blob."""
    return lambda size, offset: memoryview(blob)[offset - start : offset - start + size]


def _unpack_rows(name: str, read_at: ReadAt, index: Index, shape: RowShape) -> Iterator[Bytes]:
    row_bytes = shape[0] * shape[1]
    for first in range(0, index.blocks, step := _PIECE_BYTES // row_bytes):
        rows = range(first, min(first + step, index.blocks))
        pixels = bytearray(len(rows) * row_bytes)
        _native.unpack(shape, [read_rows(name, read_at, index, shape, rows)], 0, len(rows), pixels)
        yield pixels


def _as_file(name: str, read_at: ReadAt, index: Index) -> Iterator[Bytes]:
    with decoding(name):
        yield from FORMS[index.magic].as_file(blocks_of(name, read_at, index))


def _seal(name: str, magic: bytes, place: int, chunk: Bytes) -> bytes:
    return (
        _checksum("".join(name.split(".")[1:2]), 0, chunk) if magic in PARTED_MAGICS else _checksum(name, place, chunk)
    )


def _checksum(name: str, place: int, data: Bytes) -> bytes:
    return xxhash.xxh3_64_digest(data, seed=xxhash.xxh3_64_intdigest(f"{name} {place}".encode()))
