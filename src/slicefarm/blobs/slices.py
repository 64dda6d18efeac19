"""Packing a slice or a preview into a blob, and back. Its digest is that of the `.npy` file that readers get."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.format import Bytes
from slicefarm.blobs.forms import BASE_BYTES, BLOSC_MAGIC, FORMS, SECTORS_MAGIC, STRIPS_MAGIC, Blocks, Form
from slicefarm.blobs.strips import NPY_HEADER_BYTES, Image, npy_header, pack_strips
from slicefarm.engine.sums_memory import aligned
from slicefarm.model.records import blob_name, digest_of

Parts = Sequence[tuple[str, Bytes]]
"""Consecutive ones of a slice, each with its name."""

_BLOSC_PIXELS = 1 << 18


@dataclass(frozen=True)
class Packed:
    name: str
    digest: str
    blob: bytes


def slice_digest(image: Image) -> str:
    """What the publication of this slice must say."""
    return digest_of(npy_header(image.shape), np.ascontiguousarray(image).reshape(-1).data)


def pack_slice(slot: str, image: Image, step: float = 0) -> Packed:
    """Nothing is lost. Give the step to which the image was rounded, if it was."""
    image = np.ascontiguousarray(image, "<f4")
    header, pixels = npy_header(image.shape), image.reshape(-1)
    name = blob_name(slot, digest := slice_digest(image))
    if step:
        magic, chunks = STRIPS_MAGIC, list(pack_strips(image, step))
    else:
        pieces: list[Bytes] = [header]
        pieces += (pixels[first : first + _BLOSC_PIXELS].data for first in range(0, image.size, _BLOSC_PIXELS))
        magic, chunks = BLOSC_MAGIC, [blob_format.blosc_chunk(piece, 4) for piece in pieces]
    return Packed(name, digest, blob_format.join_blocks(name, magic, len(header) + image.nbytes, chunks))


def pack_sectors(slot: str, chunks: Sequence[bytes], columns: int, base: str, digest: str = "") -> Packed:
    """One part, to follow that whose digest is `base`. With the slice's `digest`, the chunks are its last."""
    blocks = []
    for chunk in chunks:
        blocks.append(bytes.fromhex(base).ljust(BASE_BYTES, b"\0") + chunk)
        base = digest_of(blocks[-1])
    name = blob_name(slot, digest := digest or base)
    return Packed(name, digest, blob_format.join_blocks(name, SECTORS_MAGIC, NPY_HEADER_BYTES + 4 * columns**2, blocks))


def unpack_slice(name: str, blob: Bytes, out: Image | None = None, earlier: Parts = ()) -> Image:
    """Checks the whole blob, and raises `DamagedError`. `out` must be C-contiguous, and have the slice's shape.

    The blob may lack the slice's `earlier` parts, which were checked when they came.
    """
    form, blocks = _opened(name, blob)
    if earlier:  # Joining them would copy megabytes under the interpreter's lock.
        chunks = [chunk for part in earlier for chunk in blob_format.unchecked_chunks(*part)]
        chunks += map(blocks.at, range(blocks.length))
        blocks = Blocks(len(chunks), chunks.__getitem__)
    with blob_format.decoding(name):
        shape = form.shape(blocks)
    image = _room(shape, out)
    with blob_format.decoding(name):
        form.unpack(blocks, image)
    return image


def describe_slice(name: str, blob: Bytes) -> tuple[tuple[int, int], float]:
    """Its shape, and the step that its pixels are rounded to. Raises `DamagedError`."""
    form, blocks = _opened(name, blob)
    with blob_format.decoding(name):
        return form.shape(blocks), form.step(blocks)


def block_sums(name: str, blob: Bytes) -> np.ndarray | None:
    """As `Form.block_sums`. Raises `DamagedError`."""
    form, blocks = _opened(name, blob)
    with blob_format.decoding(name):
        return form.block_sums(blocks)


def _opened(name: str, blob: Bytes) -> tuple[Form, Blocks]:
    index = blob_format.read_index(name, read_at := blob_format.in_memory(blob))
    if not (form := FORMS.get(index.magic)):
        raise blob_format.DamagedError(f"{name} is no slice")
    return form, blob_format.blocks_of(name, read_at, index)


def _room(shape: tuple[int, int], out: Image | None) -> Image:
    if out is not None and (out.shape != shape or out.dtype != "<f4" or not out.flags.c_contiguous):
        raise ValueError(f"The slice needs a C-contiguous float32 array of shape {shape}.")
    return aligned(*shape) if out is None else out
