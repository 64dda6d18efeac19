"""A frame's pixels as the detector packed them. They stay packed while they are held."""

import struct
from collections.abc import Callable
from typing import Any

import imagecodecs
import msgspec
import numpy as np
from numpy.typing import NDArray

from slicefarm.blobs.chunks import unpack_blocks, unpack_chunk
from slicefarm.model.scan import MAX_SIDE, PIXEL_BYTES, PixelType


class UnusableError(Exception):
    """A message or a frame is malformed, or of a sort that cannot be reconstructed. The text says which."""


class Shape(msgspec.Struct, frozen=True, array_like=True):
    rows: int
    columns: int
    dtype: PixelType

    def __post_init__(self) -> None:
        if not (1 <= self.rows <= MAX_SIDE and 2 <= self.columns <= MAX_SIDE):
            raise UnusableError(f"A frame must have 1 to {MAX_SIDE} rows and 2 to {MAX_SIDE} columns.")

    def __str__(self) -> str:
        return f"{self.rows} x {self.columns} {self.dtype}"

    @property
    def size(self) -> int:
        """In bytes."""
        return self.rows * self.columns * PIXEL_BYTES[self.dtype]


class Label(msgspec.Struct, frozen=True, array_like=True):
    """What the detector said of a frame. It is spooled in the same write as the pixels."""

    number: int
    message: bytes = b""
    """A Dectris image's, from which a restart can find its place."""
    place: tuple[int, int] | None = None
    """The number of a pvAccess projection's scan, and its index there, if those were certain when it came."""


class Packed(msgspec.Struct, frozen=True, array_like=True):
    shape: Shape
    codec: str
    data: memoryview
    label: Label | None = None

    def __post_init__(self) -> None:
        if self.codec == "jpeg":
            raise UnusableError("The codec jpeg is lossy, so its pixels are not counts. Choose a lossless one.")
        if self.codec not in _DECODERS:
            raise UnusableError(f"The codec {self.codec[:40]!r} is unknown.")

    def unpack(self) -> NDArray[Any]:
        """(row, column). What it allocates follows from the shape, whatever the data claims."""
        try:
            pixels = _DECODERS[self.codec](self.data, self.shape)
        except (RuntimeError, ValueError, struct.error) as error:
            raise UnusableError(f"The {self.codec} data is damaged: {error}") from error
        if len(pixels) != self.shape.size:
            raise UnusableError(f"A frame of {self.shape} has {self.shape.size} bytes, not {len(pixels)}.")
        little_endian = np.dtype(self.shape.dtype).newbyteorder("<")
        return np.frombuffer(pixels, little_endian).reshape(self.shape.rows, self.shape.columns)


def _blosc(data: Any, shape: Shape) -> bytes | bytearray:
    if struct.unpack_from("<12xI", data) != (len(data),):  # Blosc reads as far as its header says.
        raise ValueError("its header claims another length")
    return imagecodecs.blosc_decode(data, numthreads=1, out=shape.size)


# By areaDetector's names, and with one more for the framing that Dectris puts round bslz4.
_DECODERS: dict[str, Callable[[Any, Shape], Any]] = {
    "": lambda data, _: data,
    "zlib": lambda data, shape: imagecodecs.zlib_decode(data, out=shape.size),
    "blosc": _blosc,
    "lz4": lambda data, shape: imagecodecs.lz4_decode(data, out=shape.size),
    "lz4hdf5": lambda data, shape: unpack_chunk(data, shape.size),
    "bslz4": lambda data, shape: unpack_blocks(data, shape.size, PIXEL_BYTES[shape.dtype]),
    "bslz4hdf5": lambda data, shape: unpack_chunk(data, shape.size, PIXEL_BYTES[shape.dtype]),
}
