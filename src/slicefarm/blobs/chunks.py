"""Frames as detectors pack them: like a chunk of HDF5's bitshuffle-LZ4 or LZ4 filter.

    unpacked size, size of a block | size of a packed block, its bytes | ...

Each function raises `ValueError` unless the blocks make `size_bytes`, and allocates by that size alone. Like other
readers of this format, it ignores any padding after the last block.
"""

import ctypes
import functools
import struct

import numpy as np
from numcodecs import lz4

from slicefarm.blobs import _native
from slicefarm.blobs.format import Bytes

_HEADER = struct.Struct(">QI")


def unpack_chunk(chunk: Bytes, size_bytes: int, shuffled_pixel_bytes: int = 0) -> Bytes:
    """Without the size of a pixel, the bits are taken as not shuffled."""
    claimed_bytes, block_bytes = _HEADER.unpack(bytes(chunk[: _HEADER.size]).ljust(_HEADER.size, b"\0"))
    if claimed_bytes != size_bytes:
        raise ValueError(f"its header claims {claimed_bytes} bytes, and a frame has {size_bytes}")
    return unpack_blocks(memoryview(chunk)[_HEADER.size :], size_bytes, shuffled_pixel_bytes, block_bytes)


def unpack_blocks(blocks: Bytes, size_bytes: int, shuffled_pixel_bytes: int, block_bytes: int = 8192) -> Bytes:
    """A chunk without its header, as areaDetector sends it."""
    pixels = np.empty(size_bytes, np.uint8)
    _native.inflate(_liblz4(), blocks, block_bytes, shuffled_pixel_bytes, pixels)
    return pixels.data


@functools.cache
def _liblz4() -> int:
    """The address of the decoder that numcodecs brings, so that building needs no headers."""
    return ctypes.cast(ctypes.CDLL(lz4.__file__).LZ4_decompress_safe, ctypes.c_void_p).value or 0
