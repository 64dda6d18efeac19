"""The lossless codec of rounded slices. A strip is some whole rows of one layer of a slice.

    strip: the slice's shape, the strip's rows, the step, the base, the weights | zstd frames

The spans have a frame, and so has each half of a plane. Up to 0.6.0, all were in one.
The base is zeros. Releases 0.6.0 to 0.10.0 also wrote further layers, whose base is the digest of the estimate that
they lie on. native/strips.h describes the prediction. The ramp filter colours a slice's noise, which is why neighbours
tell anything about it. The weights are fitted by least squares.
"""

import re
import struct
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import zstandard
from numpy.typing import NDArray

from slicefarm.blobs import _native
from slicefarm.engine.sectors.codec import HUFFMAN

Image = NDArray[np.float32]

NPY_HEADER_BYTES = 128
STRIP_PIXELS = 1 << 20

_REACH, _WEIGHTS, _WEIGHT_BITS, _MOST_PLANES = 6, 84, 12, 4
_HEADER = struct.Struct(f"<3Hf16s{4 * _WEIGHTS}s")
STRIP_HEADER_BYTES = _HEADER.size
_OLD_HEADER, _OLD_WEIGHT_BITS = struct.Struct("<3Hf48s"), 8
_OLD_NEIGHBOURS = [13 * row + column for row in (3, 4, 5) for column in range(3, 10)] + [81, 82, 83]
"""Strips of 0.5.0 have no base, and a reach of three."""
_PIXELS_A_SAMPLE, _LEAST_SAMPLES, _MOST_SAMPLES = 50, 300, 4000
_DAMPING = 1e-7
"""Huge weights gain little in the circle, and lose more at its edge."""


class Strip(NamedTuple):
    """Its methods raise `ValueError` for what is no strip."""

    shape: tuple[int, int]
    rows: int
    base: str
    """Empty in a slice's first layer."""
    prediction: tuple[float, int, bytes]
    frames: memoryview

    @classmethod
    def parse(cls, chunk: memoryview, is_old: bool = False) -> "Strip":
        header = _OLD_HEADER if is_old else _HEADER
        height, columns, rows, step, *rest = header.unpack(bytes(chunk[: header.size]).ljust(header.size, b"\0"))
        if not (0 < rows * columns <= STRIP_PIXELS and rows <= height):
            raise ValueError("No strip has that shape")
        if is_old:
            weights = np.zeros(_WEIGHTS, "<i4")
            weights[_OLD_NEIGHBOURS] = np.frombuffer(rest[0], "<i2")
            rest = [b"", weights.tobytes()]
        prediction = step, _OLD_WEIGHT_BITS if is_old else _WEIGHT_BITS, rest[1]
        return cls((height, columns), rows, rest[0].hex() if any(rest[0]) else "", prediction, chunk[header.size :])

    def unpack(self, out: Image) -> None:
        """If the strip has a base, `out` must hold those rows of it."""
        packed = np.empty(self.rows * (4 + _MOST_PLANES * self.shape[1]), np.uint8).data
        zstd = zstandard.ZstdDecompressor(max_window_size=1 << HUFFMAN.window_log)
        try:
            is_swapped = zstandard.frame_content_size(self.frames) == 4 * self.rows
            size = zstd.stream_reader(self.frames, len(self.frames), read_across_frames=True).readinto(packed)
        except zstandard.ZstdError as error:
            raise ValueError(str(error)) from error
        _native.from_residuals(
            (self.rows, self.shape[1], *self.prediction), packed[:size], is_swapped, out, bool(self.base)
        )


def npy_header(shape: tuple[int, ...]) -> bytes:
    """As numpy writes it. Digests cover it, so it must not follow a change in numpy."""
    text = f"{{'descr': '<f4', 'fortran_order': False, 'shape': {shape}, }}"
    return (b"\x93NUMPY\x01\x00\x76\x00" + text.encode()).ljust(NPY_HEADER_BYTES - 1) + b"\n"


def npy_shape(file: bytes | bytearray | memoryview) -> tuple[int, int]:
    """Of a picture with that header. numpy's own parser can raise `SystemError` in threads, on Python 3.11."""
    if not (found := re.search(rb"'<f4', 'fortran_order': False, 'shape': \((\d+), (\d+)\)", file[:NPY_HEADER_BYTES])):
        raise ValueError("This is no .npy file of a picture.")
    return int(found[1]), int(found[2])


def npy_image(file: bytes | bytearray | memoryview) -> Image:
    return np.frombuffer(file, "<f4", offset=NPY_HEADER_BYTES).reshape(npy_shape(file)).copy()


def pack_strips(image: Image, step: float) -> Iterator[bytes]:
    """Raises `ValueError` unless every pixel is a multiple of the step."""
    height, columns = image.shape
    most_rows, weights = min(height, STRIP_PIXELS // columns), _fitted_weights(image, step)
    room, zstd = np.empty(_MOST_PLANES * most_rows * columns, np.uint8), zstandard.ZstdCompressor(0, None, HUFFMAN)
    for first in range(0, height, most_rows):
        strip = image[first : first + most_rows]
        spans, planes = np.empty((len(strip), 2), "<u2"), room[: _MOST_PLANES * strip.size].reshape(_MOST_PLANES, -1)
        fields = len(strip), columns, step, _WEIGHT_BITS, weights
        used, count = _native.to_residuals(fields, strip, spans, planes)
        halves = (half for plane in planes[:used] for half in (plane[: count // 2], plane[count // 2 : count]))
        frames = [zstd.compress(part.data) for part in (spans.reshape(-1), *halves) if part.size]  # A code for each.
        yield b"".join([_HEADER.pack(height, columns, len(strip), step, b"", weights), *frames])


def _fitted_weights(image: Image, step: float) -> bytes:
    """They add up to one, so a level costs nothing. A small image is not worth the fit, and takes the left pixel."""
    weights, samples = np.zeros(_WEIGHTS, "<i4"), min(_MOST_SAMPLES, image.size // _PIXELS_A_SAMPLE)
    if samples >= _LEAST_SAMPLES and min(image.shape) > 2 * _REACH:
        picked = _windows(image, samples) / step
        inside = (picked[:, [0, 2 * _REACH, -1 - 2 * _REACH, -1]] != 0).all(axis=1)  # The circle's edge would mislead.
        picked = picked[inside]
        rises = (picked[:, : _WEIGHTS + 1] - picked[:, _WEIGHTS - 1, None]).astype(float)
        moments = rises.T @ rises
        if (scale := moments.trace() / _WEIGHTS) > 0:
            fit = np.linalg.solve(moments[:-2, :-2] / scale + _DAMPING * np.eye(_WEIGHTS - 1), moments[:-2, -1] / scale)
            weights[:-1] = np.rint(2**_WEIGHT_BITS * fit.clip(-1000, 1000))
    weights[-1] = 2**_WEIGHT_BITS - weights.sum()
    return weights.tobytes()


def _windows(image: Image, count: int) -> Image:
    """The neighbourhoods of scattered pixels."""
    windows, order = np.lib.stride_tricks.sliding_window_view(image, (_REACH + 1, 2 * _REACH + 1)), np.arange(count)
    return np.reshape(windows[order * len(windows) // count, order * 7919 % windows.shape[1]], (count, -1))
