"""Any rows of a packed frame give back their pixels, and no other bytes pass for them."""

import struct

import numpy as np
import pytest

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.bands import is_sound, pack_frame, read_band, unpack_bands
from slicefarm.blobs.format import DamagedError, in_memory
from slicefarm.model.scan import PIXEL_BYTES
from tests.bands import cut_band
from tests.coordinator.stage import settings

NAME = "projections.7.abc"


def every_width(dtype, columns):
    """Row k has noise of k bits over a level of its own. The last rows have low bits of zero."""
    rng, size = np.random.default_rng(columns), PIXEL_BYTES[dtype]
    top = 1 << 8 * size
    rows = [rng.integers(top - (1 << k) + 1) + rng.integers(1 << k, size=columns) for k in range(8 * size + 1)]
    rows += [rng.integers(top, size=columns) >> k << k for k in range(1, 8 * size + 1)]
    return np.array(rows).astype(f"<u{size}").view(dtype)


def unpacked(band, rows, frame):
    return unpack_bands([band], rows, settings(columns=frame.shape[1], dtype=frame.dtype.name, center=0.5))[0]


@pytest.mark.parametrize("dtype", PIXEL_BYTES)
@pytest.mark.parametrize("columns", [2, 7, 8, 31, 32, 33, 100, 8192, 16384])
def test_every_band_has_the_frames_own_bytes(dtype, columns):
    frame, shape = every_width(dtype, columns), (columns, PIXEL_BYTES[dtype])
    blob = pack_frame(NAME, frame.tobytes(), shape)
    index = blob_format.verify(NAME, in_memory(blob))
    assert index.offsets[-1] == len(blob)
    assert b"".join(blob_format.unpack(NAME, in_memory(blob), index)) == frame.tobytes()
    for rows in (range(1), range(3, 4), range(5, 14), range(len(frame) - 1, len(frame))):
        band = cut_band(blob, rows)
        assert is_sound(NAME, shape, rows, band) and read_band(NAME, in_memory(blob), shape, rows) == band
        assert unpacked(band, range(len(rows)), frame).tobytes() == frame[rows].tobytes()
    assert unpacked(cut_band(blob, range(2, 9)), range(3, 5), frame).tobytes() == frame[5:7].tobytes()


def crc32c(data, crc=0):
    crc ^= 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (crc & 1) * 0x82F63B78
    return crc ^ 0xFFFFFFFF


def test_the_stored_layout_is_as_described():
    """Frames on disk must open in every later release, so this writes one row from the description alone."""
    assert crc32c(b"123456789") == 0xE3069283
    steps = [k * 5 % 7 for k in range(32)]
    row = [1000 + 4 * step for step in steps] + [1008, 1004]
    numbers = [0, *(2 * d if d >= 0 else -2 * d - 1 for d in np.diff(steps).tolist())]
    bits = sum(number << 4 * k for k, number in enumerate(numbers)).to_bytes(16, "little") + b"\x06\0"
    plane = struct.pack("<BH2B", 2, 250, 4, 2) + bits
    blob = pack_frame(NAME, np.array([row, row], "<u2").tobytes(), (34, 2))
    assert blob[:24] == b"SFR2" + struct.pack("<IQ2I", 2, 136, 27, 54)
    assert blob[32 + 27 :] == struct.pack("<I", crc32c(plane, crc32c(NAME.encode()) + 1)) + plane


def test_noisy_counts_take_little_more_than_their_noise():
    frame = np.random.default_rng(0).poisson(10_000, (64, 1024)).astype("<u2")  # Its entropy is 8.7 bits a pixel.
    assert len(pack_frame(NAME, frame.tobytes(), (1024, 2))) * 8 / frame.size < 10.3


def test_no_changed_bit_and_no_other_length_or_place_passes():
    frame, shape, rows = every_width("uint16", 45), (45, 2), range(6, 9)
    band = bytes(cut_band(pack_frame(NAME, frame.tobytes(), shape), rows))
    for bit in range(8 * len(band)):
        changed = bytearray(band)
        changed[bit // 8] ^= 1 << bit % 8
        assert not is_sound(NAME, shape, rows, changed)
    assert not any(is_sound(NAME, shape, rows, (band + b"\0")[:size]) for size in [*range(len(band)), len(band) + 1])
    assert not is_sound("projections.8.abc", shape, rows, band) and not is_sound(NAME, shape, range(7, 10), band)
    with pytest.raises(ValueError, match="lacks"):
        unpacked(band[:-1], range(3), frame)


def test_damage_in_one_row_leaves_the_others_readable():
    frame, shape = every_width("uint16", 45), (45, 2)
    blob = bytearray(pack_frame(NAME, frame.tobytes(), shape))
    blob[-1] ^= 1
    assert read_band(NAME, in_memory(blob), shape, range(len(frame) - 1))
    with pytest.raises(DamagedError):
        read_band(NAME, in_memory(blob), shape, range(len(frame)))
    with pytest.raises(DamagedError):
        blob_format.verify(NAME, in_memory(blob))


@pytest.mark.parametrize("rows", [range(1), range(7, 9), range(3, 33), range(32, 33)])
def test_a_frame_of_0_4_0_gives_the_same_bands(rows):
    frame, shape = every_width("uint16", 45), (45, 2)
    old = in_memory(blob_format.pack_blocks(NAME, frame.tobytes(), 8 * 90, 2))
    assert read_band(NAME, old, shape, rows) == cut_band(pack_frame(NAME, frame.tobytes(), shape), rows)
    assert read_band(NAME, old, shape, range(rows.start, 34)) is None
