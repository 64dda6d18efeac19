"""Packing a slice or a preview into a blob, and back. Its digest is that of the `.npy` file that readers get."""

from dataclasses import dataclass

import numpy as np

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.format import Bytes
from slicefarm.blobs.strips import NPY_HEADER_BYTES, Estimate, Image, npy_header, npy_shape, pack_strips
from slicefarm.model.records import blob_name, digest_of

_BLOSC_PIXELS = 1 << 18


@dataclass(frozen=True)
class Packed:
    name: str
    digest: str
    blob: bytes


def pack_slice(slot: str, image: Image, step: float = 0, base: Estimate | None = None) -> Packed:
    """Nothing is lost. Give the step to which the image was rounded, if it was. With a base, it packs only a layer."""
    image = np.ascontiguousarray(image, "<f4")
    header, pixels = npy_header(image.shape), image.reshape(-1)
    name = blob_name(slot, digest := digest_of(header, pixels.data))
    if step:
        magic, chunks = blob_format.STRIPS_MAGIC, list(pack_strips(image, step, base))
    else:
        pieces: list[Bytes] = [header]
        pieces += (pixels[first : first + _BLOSC_PIXELS].data for first in range(0, image.size, _BLOSC_PIXELS))
        magic, chunks = blob_format.BLOSC_MAGIC, [blob_format.blosc_chunk(piece, 4) for piece in pieces]
    return Packed(name, digest, blob_format.join_blocks(name, magic, len(header) + image.nbytes, chunks))


def unpack_slice(name: str, blob: Bytes, out: Image | None = None, base: str = "") -> Image:
    """Checks the whole blob, and raises `DamagedError`. `out` must be C-contiguous, and have the slice's shape.

    If `out` holds the estimate whose digest is `base`, the blob may have only the layers that lie on that.
    """
    read_at = blob_format.in_memory(blob)
    index = blob_format.read_index(name, read_at)
    if index.magic != blob_format.BLOSC_MAGIC:
        image = _room(blob_format.read_strip(name, read_at, index, 0).shape, out)
        list(blob_format.unpack_strips(name, read_at, index, image, base))
        return image
    blocks = blob_format.read_blocks(name, read_at, index, range(index.blocks))
    first = memoryview(blob_format.unpack_block(blocks[0]))  # In 0.4.0, pixels follow the header in the first block.
    image = _room(npy_shape(first), out)
    rest = image.reshape(-1).view(np.uint8).data
    for place, block in enumerate(blocks):
        piece = blob_format.unpack_block(block) if place else first[NPY_HEADER_BYTES:]
        np.copyto(np.frombuffer(rest[: len(piece)], np.uint8), np.frombuffer(piece, np.uint8))
        rest = rest[len(piece) :]
    if rest:
        raise blob_format.DamagedError(f"{name} is not a whole slice")
    return image


def _room(shape: tuple[int, int], out: Image | None) -> Image:
    if out is not None and (out.shape != shape or out.dtype != "<f4" or not out.flags.c_contiguous):
        raise ValueError(f"The slice needs a C-contiguous float32 array of shape {shape}.")
    return np.empty(shape, np.float32) if out is None else out
