"""Packing a frame, cutting a band of rows out of it, and turning bands back into pixels."""

import itertools
import os
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from slicefarm.blobs import _native
from slicefarm.blobs import format as blob_format
from slicefarm.blobs.format import Bytes, DamagedError, Index, ReadAt, RowShape
from slicefarm.model.records import digest_of_all
from slicefarm.model.scan import PIXEL_BYTES, ScanSettings

Band = Bytes
"""Consecutive rows of one frame, packed."""
Place = tuple[str, int, int]
"""A blob's name, and its offset and size in a file."""

_ROWS_IN_AN_OLD_BLOCK = 8
_CACHED_BYTES = 2 << 20
"""So many pixels are unpacked and then hashed. Each step waits for the interpreter's lock, so they are few."""


def row_shape(settings: ScanSettings) -> RowShape:
    return settings.columns, PIXEL_BYTES[settings.dtype]


def pack_frame(name: str, pixels: Bytes, shape: RowShape) -> memoryview:
    return pack_frames([name], [pixels], shape)[0]


def pack_frames(names: Sequence[str], pixels: Sequence[Bytes], shape: RowShape) -> list[memoryview]:
    """They have one size. It leaves Python only once, and the blobs share a buffer."""
    rows = (size_bytes := memoryview(pixels[0]).nbytes) // (shape[0] * shape[1])
    rest, first = np.empty(len(names) * packed_room(rows, shape), np.uint8).data, blob_format.index_bytes(rows)
    _native.pack_frames(shape, list(zip(names, pixels, strict=True)), rows, rest)
    blobs = []
    for name in names:
        ends = bytes(rest[blob_format.HEADER.size : first - blob_format.CHECKSUM_BYTES])
        rest[:first] = blob_format.pack_index(name, blob_format.ROWS_MAGICS[shape[1]], size_bytes, ends)
        blobs.append(rest[: (end := first + int.from_bytes(ends[-4:], "little"))])
        rest = rest[end:]
    return blobs


def packed_room(rows: int, shape: RowShape) -> int:
    """No packed frame is larger."""
    return blob_format.index_bytes(rows) + rows * _native.room(shape)


def digest_of_packed(name: str, blob: memoryview, rows: int, shape: RowShape) -> str:
    """Of its pixels. Nothing in the blob is trusted: it raises `DamagedError` unless that is just such a frame."""
    row_bytes, first = shape[0] * shape[1], blob_format.index_bytes(rows)
    ends = bytes(blob[blob_format.HEADER.size :][: 4 * rows])
    index = blob_format.pack_index(name, blob_format.ROWS_MAGICS[shape[1]], rows * row_bytes, ends)
    if bytes(blob[:first]) != index or first + int.from_bytes(ends[-4:], "little") != len(blob):
        raise DamagedError("its index is damaged, or is that of another frame")

    def pieces(step: int) -> Iterator[memoryview]:
        room = np.empty(min(rows, step) * row_bytes, np.uint8).data
        for top in range(0, rows, step):
            if not _native.unpack_checked(name, shape, top, ends, blob[first:], room[: (rows - top) * row_bytes]):
                raise DamagedError("its rows are damaged")
            yield room[: (rows - top) * row_bytes]

    return digest_of_all(pieces(_CACHED_BYTES // row_bytes))


def read_band(name: str, read_at: ReadAt, shape: RowShape, rows: range) -> Band | None:
    """Raises `DamagedError`. None if the blob is not a frame that has those rows."""
    index = blob_format.read_index(name, read_at)
    if rows.stop * shape[0] * shape[1] > index.payload_bytes or index.shape not in (shape, None):
        return None
    if index.shape is None:
        return _repacked(name, read_at, index, shape, rows)
    return blob_format.read_rows(name, read_at, index, shape, rows)


def read_bands(path: str, places: list[Place], shape: RowShape, rows: range) -> list[Band | None]:
    """From blobs in one file. It leaves Python only once, and checks every row.

    None stands for any trouble at all. `read_band` can then tell what it was.
    """
    sizes, bands = np.empty(len(places), "<u4"), np.empty(len(places) * len(rows) * _native.room(shape), np.uint8)
    _native.read_bands(os.fsencode(path), places, shape, rows.start, len(rows), sizes, bands)
    view, ends = bands.data, itertools.accumulate(sizes.tolist(), initial=0)
    return [view[start:stop] or None for start, stop in itertools.pairwise(ends)]


def is_sound(name: str, shape: RowShape, rows: range, band: Band) -> bool:
    return _native.is_sound(name, shape, rows.start, len(rows), band)


def some_rows(band: Band, shape: RowShape, skipped: int, rows: int) -> Band:
    """Without a copy, and not checked."""
    rest = memoryview(band)[_native.size_of_rows(shape, skipped, band) :]
    return rest[: _native.size_of_rows(shape, rows, rest)]


def unpack_bands(
    bands: Sequence[Band], rows: range, settings: ScanSettings, room: memoryview | None = None
) -> NDArray[np.generic]:
    """(frame, row, column), with rows counted from the start of each band. Only for bands that were checked."""
    pixels: NDArray[np.generic] = np.ndarray((len(bands), len(rows), settings.columns), settings.dtype, room)
    _native.unpack(row_shape(settings), list(bands), rows.start, len(rows), pixels)
    return pixels


def unpack_from(
    bands: Sequence[Band], firsts: Sequence[int | None], rows: int, settings: ScanSettings, room: memoryview | None
) -> NDArray[np.generic]:
    """Likewise, so many rows of each from its own first one. A frame that has none is left undefined."""
    pixels: NDArray[np.generic] = np.ndarray((len(bands), rows, settings.columns), settings.dtype, room)
    stop = 0
    for first, run in itertools.groupby(firsts):
        some = slice(stop, stop := stop + len(list(run)))
        if first is not None:
            _native.unpack(row_shape(settings), list(bands[some]), first, rows, pixels[some])
    return pixels


def _repacked(name: str, read_at: ReadAt, index: Index, shape: RowShape, rows: range) -> Band | None:
    """Up to 0.4.0, a frame was packed by Blosc in blocks of eight rows."""
    row_bytes = shape[0] * shape[1]
    if index.blocks != -(-index.payload_bytes // (_ROWS_IN_AN_OLD_BLOCK * row_bytes)):
        return None
    blocks = range(rows.start // _ROWS_IN_AN_OLD_BLOCK, -(-rows.stop // _ROWS_IN_AN_OLD_BLOCK))
    pixels = b"".join(map(blob_format.unpack_block, blob_format.read_blocks(name, read_at, index, blocks)))
    wanted = memoryview(pixels)[rows.start % _ROWS_IN_AN_OLD_BLOCK * row_bytes :][: len(rows) * row_bytes]
    if len(wanted) < len(rows) * row_bytes:
        return None
    band = np.empty(len(rows) * _native.room(shape), np.uint8)
    return band[: _native.pack(name, shape, rows.start, wanted, np.empty(len(rows), "<u4"), band)].data
