"""The lossless codec of rounded slices. A strip is some whole rows of a slice, and can be unpacked alone.

    strip: the slice's shape, the strip's rows, the step, the weights | one zstd frame of spans and planes

native/strips.h describes the prediction. The ramp filter colours a slice's noise, which is why neighbours tell anything
about it. The weights are fitted to each slice by least squares.
"""

import struct
from collections.abc import Iterator

import numpy as np
import zstandard
from numpy.typing import NDArray

from slicefarm.blobs import _native

Image = NDArray[np.float32]

NPY_HEADER_BYTES = 128
STRIP_PIXELS = 1 << 18

_REACH, _WEIGHTS, _WEIGHT_ONE, _MOST_PLANES = 3, 24, 256, 4
_HEADER = struct.Struct(f"<3Hf{2 * _WEIGHTS}s")
_PIXELS_A_SAMPLE, _LEAST_SAMPLES, _MOST_SAMPLES = 50, 200, 3000
_HUFFMAN = zstandard.ZstdCompressionParameters(strategy=zstandard.STRATEGY_FAST, hash_log=6, min_match=7, window_log=21)
"""Repeats in noise are chance, and cost more than they save. So zstd gets its smallest table for finding them."""


def npy_header(shape: tuple[int, ...]) -> bytes:
    """As numpy writes it. Digests cover it, so it must not follow a change in numpy."""
    text = f"{{'descr': '<f4', 'fortran_order': False, 'shape': {shape}, }}"
    return (b"\x93NUMPY\x01\x00\x76\x00" + text.encode()).ljust(NPY_HEADER_BYTES - 1) + b"\n"


def pack_strips(image: Image, step: float) -> Iterator[bytes]:
    """Raises `ValueError` unless every pixel is a multiple of the step."""
    height, columns = image.shape
    most_rows, weights = min(height, STRIP_PIXELS // columns), _fitted_weights(image)
    room, zstd = np.empty(_MOST_PLANES * most_rows * columns, np.uint8), zstandard.ZstdCompressor(0, None, _HUFFMAN)
    for first in range(0, height, most_rows):
        strip = image[first : first + most_rows]
        spans, planes = np.empty((len(strip), 2), "<u2"), room[: _MOST_PLANES * strip.size].reshape(_MOST_PLANES, -1)
        used, count = _native.to_residuals((len(strip), columns, step, weights), strip, spans, planes)
        frame = zstd.compressobj(spans.nbytes + used * count)
        parts = [_HEADER.pack(height, columns, len(strip), step, weights), frame.compress(spans.tobytes())]
        for plane in planes[:used, :count] if count else ():
            parts += frame.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK), frame.compress(plane.data)  # A code for each.
        yield b"".join([*parts, frame.flush()])


def shapes_of(strip: memoryview) -> tuple[tuple[int, int], tuple[int, int]]:
    """The slice's shape and the strip's own. This and `unpack_strip` raise `ValueError` for what is no strip."""
    height, columns, rows, _, _ = _HEADER.unpack(bytes(strip[: _HEADER.size]).ljust(_HEADER.size, b"\0"))
    if not 0 < rows * columns <= STRIP_PIXELS:
        raise ValueError("No strip has that shape")
    return (height, columns), (rows, columns)


def unpack_strip(strip: memoryview, out: Image) -> None:
    _, (rows, columns) = shapes_of(strip)
    frame = strip[_HEADER.size :]
    try:
        if not 0 < zstandard.frame_content_size(frame) <= rows * (4 + _MOST_PLANES * columns):
            raise ValueError("No strip has that size")
        packed = zstandard.decompress(frame)
    except zstandard.ZstdError as error:
        raise ValueError(str(error)) from error
    *_, step, weights = _HEADER.unpack_from(strip)
    _native.from_residuals((rows, columns, step, weights), packed, out)


def _fitted_weights(image: Image) -> bytes:
    """They add up to one, so a level costs nothing. A small image is not worth the fit, and takes the left pixel."""
    weights, (height, columns) = np.zeros(_WEIGHTS, "<i2"), image.shape
    samples = min(_MOST_SAMPLES, image.size // _PIXELS_A_SAMPLE)
    if samples >= _LEAST_SAMPLES and min(height, columns) > 2 * _REACH:
        windows = np.lib.stride_tricks.sliding_window_view(image, (_REACH + 1, 2 * _REACH + 1))
        order = np.arange(samples)
        picked = windows[order * len(windows) // samples, order * 7919 % windows.shape[1]].reshape(samples, -1)
        picked = picked[(picked[:, 0] != 0) & (picked[:, -1] != 0)].astype(float)  # The circle's edge would mislead.
        rises = np.ascontiguousarray((picked[:, : _WEIGHTS + 1] - picked[:, _WEIGHTS - 1, None]).T)
        moments = np.einsum("ik,jk->ij", rises, rises)  # A matrix product would wake the threads of BLAS.
        if (scale := moments.trace()) > 0:
            fit = np.linalg.solve(moments[:-2, :-2] / scale + 1e-10 * np.eye(_WEIGHTS - 1), moments[:-2, -1] / scale)
            weights[:-1] = np.rint(_WEIGHT_ONE * fit.clip(-4, 4))
    weights[-1] = _WEIGHT_ONE - weights.sum()
    return weights.tobytes()
