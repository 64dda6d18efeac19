"""The stored form of a slice in sectors: some `Sector`s and then a `Closing`, each in MessagePack.

It needs neither the frames nor the recipe, and must give the same pixels in every later release.
native/sectors.h describes the runs, the streams and the arcs.
"""

import functools
from collections.abc import Sequence

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from slicefarm.engine import _native
from slicefarm.engine.fourier import twiddles
from slicefarm.engine.threads import instruction_sets
from slicefarm.model.output import MAX_SIDE

PATCH, FIRST_ACROSS, MAX_RUN, BLOCK, FINE, KNOT_CELLS = 16, -32, 16, 128, 16, 8
"""As in native/sectors.h."""
PATCH_FLOATS = 2 * PATCH * PATCH
HUFFMAN = zstandard.ZstdCompressionParameters(strategy=zstandard.STRATEGY_FAST, hash_log=6, min_match=7, window_log=21)
"""Repeats in noise are chance, and cost more than they save. So zstd gets its smallest table for finding them."""
_RUN_BYTES = 6
_NO_TABLE = np.empty(0, np.float32)


class Sector(msgspec.Struct, frozen=True, array_like=True, tag=0):
    """Some patches of a slice's spectrum, in whole steps. The spectrum is the sum of all its sectors."""

    step: float
    side: int
    """The slice's shift moves these cells' rays this way: 1, -1, or not at all."""
    runs: bytes
    widths: memoryview
    nibbles: memoryview
    """These two are zstd frames."""
    lows: memoryview


class Rings(msgspec.Struct, frozen=True, array_like=True):
    """Two lines of p, which are added to every projection in amounts that change slowly with its direction."""

    center: float
    differences: bytes
    """Between neighbouring columns, as float16. The centre is in their coordinates."""
    gains: bytes
    arcs: bytes

    def table(self, size: int, instruction_set: str) -> NDArray[np.float32]:
        table = np.empty((size // 2 + 1) * FINE * 4, np.float32)
        lines = np.frombuffer(self.differences, "<f2").astype(np.float32)
        _native.tabulate_rings(instruction_set, _twiddles(size), lines, self.center, self.gains, table)
        return table


class Closing(msgspec.Struct, frozen=True, array_like=True, tag=1):
    columns: int
    size: int
    """The sides of the slice and of the grid."""
    unblur: bytes
    """A factor for each distance from the axis, along a row and along a column."""
    scale: float
    shift: float
    """Of the centre, in columns."""
    rings: Rings | None
    step: float = 0
    """The pixels are rounded to it."""


_decoder = msgspec.msgpack.Decoder(Sector | Closing)
packed = msgspec.msgpack.encode


def encoded(cells: np.ndarray, runs: bytes, step: float, side: int, instruction_set: str) -> tuple[bytes, float]:
    """A packed `Sector`, and the sum of its cells' squared changes."""
    step, blocks = float(np.float32(min(max(step, 2.0**-100), 2.0**100))), cells.size // BLOCK
    widths, nibbles = np.empty(blocks, np.uint8), np.empty(blocks * PATCH, "<u4")
    lows = np.empty(cells.size + 2 * PATCH, "<u4")
    nibble_words, low_words, squares = _native.encode_cells(instruction_set, cells, step, widths, nibbles, lows)
    zstd = zstandard.ZstdCompressor(0, None, HUFFMAN)
    frames = [memoryview(zstd.compress(stream.data)) for stream in (widths, nibbles[:nibble_words])]
    return packed(Sector(step, side, runs, frames[0], frames[1], lows[:low_words].data)), squares * step * step


def closing_of(chunk: bytes | memoryview) -> Closing:
    closing = _decoder.decode(chunk)
    if not (isinstance(closing, Closing) and 0 < closing.columns <= MAX_SIDE and 0 < closing.size <= 2 * MAX_SIDE):
        raise ValueError("It is not a whole slice")
    return closing


def decode(
    sectors: Sequence[bytes | memoryview], closing: Closing, image: NDArray[np.float32], instruction_set: str = ""
) -> float:
    """Returns the sum of the pixels' squares. Raises `ValueError` for what is not of this form."""
    name, rings = instruction_set or instruction_sets()[0], closing.rings
    opened = tuple(_opened(chunk, closing) for chunk in sectors)
    table, arcs = (rings.table(closing.size, name), rings.arcs) if rings else (_NO_TABLE, b"")
    tables = closing.columns, _twiddles(closing.size), closing.unblur
    return _native.decode_sectors(name, *tables, closing.scale, closing.step, opened, table, arcs, image)


def _opened(chunk: bytes | memoryview, closing: Closing) -> tuple[float, float, bytes, bytes, bytes, memoryview]:
    if not isinstance(sector := _decoder.decode(chunk), Sector):
        raise ValueError("It is closed twice")
    frames, most_bytes = (sector.widths, sector.nibbles), len(sector.runs) // _RUN_BYTES * MAX_RUN * PATCH_FLOATS // 2
    try:
        if not all(0 <= zstandard.frame_content_size(frame) <= min(most_bytes, closing.size**2) for frame in frames):
            raise ValueError("A stream is longer than its patches")
        widths, nibbles = map(zstandard.ZstdDecompressor().decompress, frames)
    except zstandard.ZstdError as error:
        raise ValueError(str(error)) from error
    return sector.step, sector.side * closing.shift / closing.size, sector.runs, widths, nibbles, sector.lows


@functools.lru_cache(16)
def _twiddles(size: int) -> bytes:
    return twiddles(size).astype(np.float32).tobytes()
