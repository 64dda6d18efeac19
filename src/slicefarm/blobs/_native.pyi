"""The codecs' loops. native/rows.h describes a packed row of a frame, and native/strips.h a strip of a slice."""

from typing import Any, TypeAlias

from numpy.typing import NDArray

_Bytes: TypeAlias = bytes | bytearray | memoryview
_Shape: TypeAlias = tuple[int, int]  # The columns, and the bytes of one pixel.
_Strip: TypeAlias = tuple[int, int, float, int, bytes]  # The fields of a Strip, up to its weights.

def use(kernels: str, /) -> bool:
    """For tests: packs frames with "portable", "avx2" or "avx512" from now on, if this processor can."""

def room(shape: _Shape, /) -> int:
    """What `pack` needs for each row."""

def pack(
    name: str,
    shape: _Shape,
    first_row: int,
    pixels: _Bytes,
    ends: NDArray[Any] | bytearray,
    packed: NDArray[Any] | memoryview,
    /,
) -> int:
    """Fills `ends` with where each row ends, as uint32, and returns the last of them."""

def pack_frames(shape: _Shape, frames: list[tuple[str, _Bytes]], rows: int, blobs: memoryview, /) -> None:
    """Each is a name and its pixels. It lays their blobs end to end. Of each index, it fills in only the ends."""

def is_sound(name: str, shape: _Shape, first_row: int, rows: int, band: _Bytes, /) -> bool: ...
def size_of_rows(shape: _Shape, rows: int, band: _Bytes, /) -> int:
    """Of its first ones, as far as it has them."""

def unpack(
    shape: _Shape, bands: list[_Bytes], skipped_rows: int, rows: int, pixels: NDArray[Any] | bytearray, /
) -> None: ...
def unpack_checked(name: str, shape: _Shape, first_row: int, ends: _Bytes, rows: _Bytes, pixels: memoryview, /) -> bool:
    """Fills `pixels` from some of a frame's `rows`. False unless each is sound, and ends where `ends` says."""

def read_bands(
    path: bytes,
    places: list[tuple[str, int, int]],
    shape: _Shape,
    first_row: int,
    rows: int,
    sizes: NDArray[Any],
    bands: NDArray[Any],
    /,
) -> None:
    """Fills `bands` end to end, and `sizes` as uint32. A place is a blob's name, offset and size in the file."""

def to_residuals(strip: _Strip, pixels: NDArray[Any], spans: NDArray[Any], planes: NDArray[Any], /) -> tuple[int, int]:
    """Returns how many planes are used, and how many bytes of each."""

def from_residuals(
    strip: _Strip, packed: memoryview, swapped: bool, pixels: NDArray[Any], on_estimate: bool, /
) -> None: ...
def inflate(lz4: int, blocks: _Bytes, block_bytes: int, pixel_bytes: int, out: NDArray[Any], /) -> None:
    """Fills `out` from LZ4 blocks as native/lz4.h describes them, or raises `ValueError`."""
