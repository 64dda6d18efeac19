"""Every instruction set packs a frame to the bytes that the format describes."""

import numpy as np
import pytest

from slicefarm.blobs import _native
from slicefarm.blobs import format as blob_format
from slicefarm.blobs.bands import pack_frame

NAME, KERNELS = "flats.0.ab", ["portable", "avx2", "avx512"]


@pytest.fixture(params=KERNELS, autouse=True)
def kernels(request):
    if not _native.use(request.param):
        pytest.skip(f"This processor lacks {request.param}")
    yield
    for name in KERNELS:
        _native.use(name)


def crc32c(data, crc=0):
    crc ^= 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (crc & 1) * 0x82F63B78
    return crc ^ 0xFFFFFFFF


def plane_by_the_book(values):
    used = int(np.bitwise_or.reduce(values)) | 0x8000
    shift = (used & -used).bit_length() - 1
    values = values >> shift
    steps = np.diff(values, prepend=values[:1]).astype(np.int16).tolist()
    numbers, widths, bits = [2 * step if step >= 0 else -2 * step - 1 for step in steps], [], b""
    for start in range(0, len(numbers), 32):
        widths.append(width := max(group := numbers[start : start + 32]).bit_length())
        whole = sum(number << place * width for place, number in enumerate(group))
        bits += whole.to_bytes(-(-len(group) // 8) * width, "little")
    return bytes([shift]) + values[:1].tobytes() + bytes(widths) + bits


@pytest.mark.parametrize("columns", [1, 8, 31, 32, 33, 57, 96, 700])
@pytest.mark.parametrize("dtype", ["u1", "u2", "u4"])
def test_rows_of_every_width_and_shift_have_the_described_bytes_and_come_back(dtype, columns):
    rng, bits = np.random.default_rng(columns), 8 * np.dtype(dtype).itemsize
    levels = [(noise, shift) for noise in (*range(min(bits, 17)), bits) for shift in (0, 3)]
    pixels = np.stack([(rng.integers(0, 1 << noise, columns) + 77 << shift).astype(dtype) for noise, shift in levels])
    expected = b""
    for number, row in enumerate(pixels):
        planes = b"".join(map(plane_by_the_book, row.view("u2").reshape(-1, 2).T if bits == 32 else [row.astype("u2")]))
        expected += crc32c(planes, crc32c(NAME.encode()) + number).to_bytes(4, "little") + planes

    blob = bytes(pack_frame(NAME, pixels.data, (columns, pixels.itemsize)))
    assert blob[blob_format.index_bytes(len(pixels)) :] == expected
    index = blob_format.verify(NAME, read_at := blob_format.in_memory(blob))
    assert b"".join(blob_format.unpack(NAME, read_at, index)) == pixels.tobytes()
