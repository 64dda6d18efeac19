"""Frames as detectors pack them: like a chunk of HDF5's bitshuffle-LZ4 or LZ4 filter.

    unpacked size, size of a block | size of a packed block, its bytes | ...

Each function raises `ValueError` unless the data unpacks to exactly `size_bytes`, and allocates by that size alone.
"""

import struct

import imagecodecs
import numpy as np

from slicefarm.blobs import _native
from slicefarm.blobs.format import Bytes

_HEADER = struct.Struct(">QI")


def unpack_lz4(chunk: Bytes, size_bytes: int) -> Bytes:
    pixels = np.empty(size_bytes, np.uint8)
    _native.inflate(memoryview(chunk)[_HEADER.size :], _block_bytes(chunk, size_bytes), True, pixels)
    return pixels.data


def unpack_bslz4(chunk: Bytes, size_bytes: int, pixel_bytes: int) -> Bytes:
    return unpack_bare_bslz4(
        memoryview(chunk)[_HEADER.size :], size_bytes, pixel_bytes, _block_bytes(chunk, size_bytes)
    )


def unpack_bare_bslz4(blocks: memoryview, size_bytes: int, pixel_bytes: int, block_bytes: int = 8192) -> Bytes:
    """Without the header. Pixels are shuffled in eights, and any that are left over follow as they are."""
    if block_bytes % (8 * pixel_bytes):
        raise ValueError(f"blocks of {block_bytes} bytes do not hold whole eights of pixels")
    shuffled_bytes = size_bytes - (plain_bytes := size_bytes % (8 * pixel_bytes))
    end = max(0, len(blocks) - plain_bytes)
    shuffled = bytearray(shuffled_bytes)
    _native.inflate(blocks[:end], block_bytes, False, shuffled)
    if len(blocks) < plain_bytes:
        raise ValueError("its last pixels are missing")
    block_pixels = min(block_bytes, shuffled_bytes) // pixel_bytes
    pixels = imagecodecs.bitshuffle_decode(shuffled, itemsize=pixel_bytes, blocksize=block_pixels) if end else b""
    return b"".join([pixels, blocks[end:]]) if plain_bytes else bytes(pixels)


def _block_bytes(chunk: Bytes, size_bytes: int) -> int:
    claimed_bytes, block_bytes = _HEADER.unpack(bytes(chunk[: _HEADER.size]).ljust(_HEADER.size, b"\0"))
    if claimed_bytes != size_bytes or not block_bytes:
        raise ValueError(f"its header claims {claimed_bytes} bytes in blocks of {block_bytes}, for {size_bytes}")
    return int(block_bytes)
