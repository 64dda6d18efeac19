"""The stored form of a slice in sectors: some `Sector`s and then a `Closing`, each in MessagePack.

It needs neither the frames nor the recipe, and must give the same pixels in every later release.
native/sectors.h describes the runs, the streams and the arcs.
"""

import functools
from collections.abc import Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from slicefarm.engine import _native
from slicefarm.engine.fourier import twiddles
from slicefarm.engine.threads import instruction_sets
from slicefarm.model.output import MAX_SIDE

PATCH, FIRST_ACROSS, MAX_RUN, NIBBLE_WORDS, FINE, KNOT_CELLS = 16, -32, 16, 64, 16, 8
"""As in native/sectors.h."""
SUMMED_SIDE = 8
"""As in native/engine.h."""
PATCH_FLOATS = 2 * PATCH * PATCH
HUFFMAN = zstandard.ZstdCompressionParameters(strategy=zstandard.STRATEGY_FAST, hash_log=6, min_match=7, window_log=21)
"""Repeats in noise are chance, and cost more than they save. So zstd gets its smallest table for finding them."""
_NO_TABLE = np.empty(0, np.float32)


class Sector(msgspec.Struct, frozen=True, array_like=True, tag=0):
    """Some patches of a slice's spectrum, in whole steps. The spectrum is the sum of all its sectors."""

    step: float
    side: int
    """The slice's shift moves these cells' rays this way: 1, -1, or not at all."""
    runs: bytes
    widths: memoryview
    nibbles: memoryview
    """A zstd frame, unless there are none."""
    lows: memoryview


class Streaks(msgspec.Struct, frozen=True, array_like=True):
    """As in native/sectors.h. The lines are cut into bands that overlap, and each has its own gains."""

    rays: float
    spacing: float
    """Between the bands' peaks, in the square of the distance from the centre."""
    gains: list[bytes]


class Rings(msgspec.Struct, frozen=True, array_like=True):
    """Two lines of p, which are added to every projection in amounts that change slowly with its direction."""

    center: float
    differences: bytes
    """Between neighbouring columns, as float16. The centre is in their coordinates."""
    gains: bytes
    arcs: bytes
    streaks: Streaks | None = None

    def table(self, size: int, instruction_set: str) -> NDArray[np.float32]:
        def tabulated(lines: np.ndarray, gains: bytes) -> NDArray[np.float32]:
            table = np.empty((size // 2 + 1) * FINE * 4, np.float32)
            _native.tabulate_rings(
                instruction_set, _twiddles(size), lines.astype(np.float32), self.center, gains, table
            )
            return table

        table = tabulated(lines := np.frombuffer(self.differences, "<f2"), self.gains)
        if not (streaks := self.streaks):
            return table
        places = np.tile(np.square(np.arange(len(lines) // 2) - self.center), 2) / max(1, streaks.spacing)
        bands = (tabulated(lines * (1 - abs(places - k)).clip(0), gains) for k, gains in enumerate(streaks.gains))
        radius = np.argmax((total := sum(bands, np.zeros_like(table))) != 0) // (FINE * 4) - 1
        return np.concatenate([table, np.array([streaks.rays, max(0, radius)], np.float32), total])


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


class Streams(NamedTuple):
    """One row's patches, as the native code leaves them."""

    step: float
    widths: np.ndarray
    room: np.ndarray
    nibble_words: int
    low_words: int


def usable(steps: np.ndarray) -> np.ndarray:
    return np.asarray(np.fmin(np.fmax(steps, 2.0**-100), 2.0**100), np.float32)


def sectors_of(rows: Sequence[Streams], runs: bytes, side: int, threads: int = 1) -> list[bytes]:
    """A packed `Sector` for each. zstd takes them all in one call, since threads queue for the lock after each."""
    nibbles: list[Any] = [row.room[: row.nibble_words].data for row in rows if row.nibble_words]
    frames: Any = (
        zstandard.ZstdCompressor(0, None, HUFFMAN).multi_compress_to_buffer(nibbles, threads) if nibbles else ()
    )
    frames, sectors = iter(frames), []
    for step, widths, room, nibble_words, low_words in rows:
        frame, lows = next(frames) if nibble_words else b"", room[len(widths) * NIBBLE_WORDS :][:low_words]
        sectors.append(packed(Sector(step, side, runs, widths.data, memoryview(frame), lows.data)))
    return sectors


def encoded(cells: np.ndarray, runs: bytes, step: float, side: int, instruction_set: str) -> tuple[bytes, float]:
    """A packed `Sector`, and the sum of its cells' squared changes."""
    step, widths = float(usable(np.array(step))), np.empty(cells.size // PATCH_FLOATS, np.uint8)
    nibbles, lows, squares = _native.encode_cells(
        instruction_set, cells, step, widths, room := np.empty(cells.size, "f")
    )
    return sectors_of([Streams(step, widths, room, nibbles, lows)], runs, side)[0], squares * step * step


def closing_of(chunk: bytes | memoryview) -> Closing:
    closing = _decoder.decode(chunk)
    if not (isinstance(closing, Closing) and 0 < closing.columns <= MAX_SIDE and 0 < closing.size <= 2 * MAX_SIDE):
        raise ValueError("It is not a whole slice")
    return closing


def decode(
    sectors: Sequence[bytes | memoryview], closing: Closing, image: NDArray[np.float32], instruction_set: str = ""
) -> float:
    """Returns the sum of the pixels' squares. Raises `ValueError` for what is not of this form."""
    return _decoded(sectors, closing, image, False, instruction_set)


def block_sums(sectors: Sequence[bytes | memoryview], closing: Closing, instruction_set: str = "") -> np.ndarray:
    """Of the pixels in each whole square of `SUMMED_SIDE`. This spares the memory a third of its traffic."""
    _decoded(sectors, closing, sums := np.empty((closing.columns // SUMMED_SIDE,) * 2), True, instruction_set)
    return sums


def _decoded(
    sectors: Sequence[bytes | memoryview], closing: Closing, out: np.ndarray, is_summed: bool, instruction_set: str
) -> float:
    name, rings = instruction_set or instruction_sets()[0], closing.rings
    opened = _opened(sectors, closing)
    table, arcs = (rings.table(closing.size, name), rings.arcs) if rings else (_NO_TABLE, b"")
    tables = closing.columns, _twiddles(closing.size), closing.unblur
    return _native.decode_sectors(name, *tables, closing.scale, closing.step, opened, table, arcs, out, is_summed)


def _opened(chunks: Sequence[bytes | memoryview], closing: Closing) -> tuple["_native.Sector", ...]:
    sectors = [sector for sector in map(_decoder.decode, chunks) if isinstance(sector, Sector)]
    if len(sectors) < len(chunks):
        raise ValueError("It is closed twice")
    frames: list[Any] = [sector.nibbles for sector in sectors if sector.nibbles]
    try:
        for sector in sectors:
            most_bytes = min(len(sector.widths) * 4 * NIBBLE_WORDS, closing.size**2)
            if sector.nibbles and not 0 < zstandard.frame_content_size(sector.nibbles) <= most_bytes:
                raise ValueError("A stream is longer than its patches")
        nibbles: Any = zstandard.ZstdDecompressor().multi_decompress_to_buffer(frames) if frames else ()
    except zstandard.ZstdError as error:
        raise ValueError(str(error)) from error
    nibbles, turns = iter(nibbles), closing.shift / closing.size
    return tuple(
        (each.step, each.side * turns, each.runs, each.widths, next(nibbles) if each.nibbles else b"", each.lows)
        for each in sectors
    )


@functools.lru_cache(16)
def _twiddles(size: int) -> bytes:
    return twiddles(size).astype(np.float32).tobytes()
