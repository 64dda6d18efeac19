"""The forms in which a slice is stored. The magic of its blob names the form, and nothing else tells them apart.

Every form gives the slice's exact pixels. Some can travel in *parts*, each of which is some of the blob's blocks, and
names the part before it as its *base*. parts.py joins those.
"""

import abc
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
from numcodecs import blosc

from slicefarm.blobs.strips import NPY_HEADER_BYTES, STRIP_HEADER_BYTES, Image, Strip, npy_header, npy_shape
from slicefarm.engine.sectors import codec
from slicefarm.engine.sums_memory import aligned

BLOSC_MAGIC, STRIPS_MAGIC, OLD_STRIPS_MAGIC, SECTORS_MAGIC = b"SFB1", b"SFS2", b"SFS1", b"SFC1"
PARTED_MAGICS = {STRIPS_MAGIC, SECTORS_MAGIC}
BASE_BYTES = 16
HEAD_BYTES = STRIP_HEADER_BYTES
"""So much of a block is enough to tell its base."""
_LAYERS_ROOM, _PIECE_BYTES = 4, 1 << 20


class Blocks(NamedTuple):
    length: int
    at: Callable[[int], memoryview]
    """Reads one and checks it. It comes without its checksum."""


class Form(abc.ABC):
    """Its methods raise `ValueError` for blocks that are not of this form."""

    streams = True
    """Whether `as_file` holds only a piece at a time."""

    @abc.abstractmethod
    def shape(self, blocks: Blocks) -> tuple[int, int]: ...

    @abc.abstractmethod
    def unpack(self, blocks: Blocks, image: Image) -> None: ...

    @abc.abstractmethod
    def as_file(self, blocks: Blocks) -> Iterator[bytes | memoryview]:
        """The `.npy` file, piece by piece."""

    def step(self, blocks: Blocks) -> float:
        """Of which each pixel is a whole multiple. It is 0 if they are not rounded."""
        return 0

    def block_sums(self, blocks: Blocks) -> np.ndarray | None:
        """Of each whole square of 8 x 8 pixels, if this form gives them sooner than the pixels."""
        return None

    def has_streaks(self, blocks: Blocks) -> bool:
        """Whether it leaves streaks for the reader to draw."""
        return False

    def base(self, head: memoryview) -> str | None:
        """Of the part whose first block begins so. It is empty for a slice's first part, and None for no part."""
        return None

    def room_bytes(self, first_part_bytes: int, file_bytes: int) -> int:
        """The most that all the parts of a slice may take."""
        return first_part_bytes


class _Floats(Form):
    """The file itself, in Blosc's chunks. It is for slices that are not rounded."""

    def shape(self, blocks: Blocks) -> tuple[int, int]:
        return npy_shape(blosc.decompress(blocks.at(0)))

    def unpack(self, blocks: Blocks, image: Image) -> None:
        rest = image.reshape(-1).view(np.uint8)
        for place, piece in enumerate(self.as_file(blocks)):  # In 0.4.0, pixels follow the header in the first block.
            pixels = np.frombuffer(piece, np.uint8, offset=0 if place else NPY_HEADER_BYTES)
            np.copyto(rest[: len(pixels)], pixels)
            rest = rest[len(pixels) :]
        if len(rest):
            raise ValueError("It is not a whole slice")

    def as_file(self, blocks: Blocks) -> Iterator[bytes | memoryview]:
        return (blosc.decompress(blocks.at(place)) for place in range(blocks.length))


class _Layers(Form):
    """Rounded pixels, in one layer of strips. Up to release 0.10.0, further layers added what those before them missed.

    Each of those is a part, and workers of that release still send them while a cluster is upgraded.
    """

    def __init__(self, is_old: bool) -> None:
        self._is_old = is_old

    def shape(self, blocks: Blocks) -> tuple[int, int]:
        return Strip.parse(blocks.at(0), self._is_old).shape

    def step(self, blocks: Blocks) -> float:
        return Strip.parse(blocks.at(blocks.length - 1), self._is_old).prediction[0]

    def unpack(self, blocks: Blocks, image: Image) -> None:
        list(self._strips(blocks, image))

    def as_file(self, blocks: Blocks) -> Iterator[bytes | memoryview]:
        header = npy_header(self.shape(blocks))
        for place, rows in enumerate(self._strips(blocks, None)):
            yield rows.data.cast("B") if place else header + rows.data.cast("B")

    def base(self, head: memoryview) -> str | None:
        return None if self._is_old else Strip.parse(head).base

    def room_bytes(self, first_part_bytes: int, file_bytes: int) -> int:
        return _LAYERS_ROOM * first_part_bytes

    def _strips(self, blocks: Blocks, out: Image | None) -> Iterator[Image]:
        """Yields the rows of each strip, with all their layers added."""
        top = Strip.parse(blocks.at(0), self._is_old)
        firsts = range(0, top.shape[0], top.rows)
        if blocks.length % len(firsts) or top.base:
            raise ValueError("It is not a whole slice")
        for place, first in enumerate(firsts):
            shape = min(top.rows, top.shape[0] - first), top.shape[1]
            rows = np.empty(shape, np.float32) if out is None else out[first : first + top.rows]
            for block in range(place, blocks.length, len(firsts)):
                strip = Strip.parse(blocks.at(block), self._is_old) if block else top
                if block == place and strip.base != top.base:
                    raise ValueError("Its first layer has two bases")
                strip.unpack(rows)
            yield rows


class _Sectors(Form):
    """Cells of the slice's spectrum. A block has the digest of the one before it, and a chunk of their codec."""

    streams = False

    def shape(self, blocks: Blocks) -> tuple[int, int]:
        return (codec.closing_of(blocks.at(blocks.length - 1)[BASE_BYTES:]).columns,) * 2

    def step(self, blocks: Blocks) -> float:
        return codec.closing_of(blocks.at(blocks.length - 1)[BASE_BYTES:]).step

    def unpack(self, blocks: Blocks, image: Image) -> None:
        codec.decode(*self._whole(blocks), image)

    def block_sums(self, blocks: Blocks) -> np.ndarray:
        return codec.block_sums(*self._whole(blocks))

    def has_streaks(self, blocks: Blocks) -> bool:
        rings = codec.closing_of(blocks.at(blocks.length - 1)[BASE_BYTES:]).rings
        return bool(rings and rings.streaks)

    def _whole(self, blocks: Blocks) -> tuple[list[memoryview], codec.Closing]:
        if self.base(blocks.at(0)):
            raise ValueError("It is not a whole slice")
        *sectors, closing = (blocks.at(place)[BASE_BYTES:] for place in range(blocks.length))
        return sectors, codec.closing_of(closing)

    def as_file(self, blocks: Blocks) -> Iterator[bytes | memoryview]:
        self.unpack(blocks, image := aligned(*self.shape(blocks)))
        pixels = image.data.cast("B")
        yield npy_header(image.shape)
        yield from (pixels[start : start + _PIECE_BYTES] for start in range(0, len(pixels), _PIECE_BYTES))

    def base(self, head: memoryview) -> str | None:
        return head[:BASE_BYTES].hex() if any(head[:BASE_BYTES]) else ""

    def room_bytes(self, first_part_bytes: int, file_bytes: int) -> int:
        return file_bytes


FORMS: dict[bytes, Form] = {
    BLOSC_MAGIC: _Floats(),
    STRIPS_MAGIC: _Layers(is_old=False),
    SECTORS_MAGIC: _Sectors(),
    OLD_STRIPS_MAGIC: _Layers(is_old=True),
}
