import random

import pytest

from slicefarm.blobs import format as blob_format
from slicefarm.model.errors import Problem
from slicefarm.store.disk import Disk, NoCopyError

NAME = "projections.0.abc"
PIXELS = random.Random(1).randbytes(250)
BLOB = blob_format.pack_frame(NAME, PIXELS, block_bytes=100, pixel_bytes=2)


@pytest.fixture
def complaints():
    return []


@pytest.fixture
def disk(tmp_path, complaints):
    disk = Disk(tmp_path, on_write=lambda _: None, on_bad_copy=complaints.append)
    disk.write("5c", NAME, BLOB)
    return disk


def test_a_band_is_read_without_the_rest(disk):
    band = disk.read_band("5c", NAME, range(1, 3))
    assert b"".join(map(blob_format.unpack_block, band)) == PIXELS[100:]


def test_every_flipped_bit_and_every_truncation_is_noticed():
    flipped = (BLOB[:at] + bytes([BLOB[at] ^ 1 << bit]) + BLOB[at + 1 :] for at in range(len(BLOB)) for bit in range(8))
    for blob in [*flipped, *(BLOB[:length] for length in range(len(BLOB)))]:
        with pytest.raises(blob_format.DamagedError):
            blob_format.verify(NAME, blob_format.in_memory(blob))


def test_sound_bytes_under_another_name_are_damage(disk):
    disk.write("5c", "projections.1.abc", BLOB)
    with pytest.raises(NoCopyError):
        disk.read_whole("5c", "projections.1.abc")


def test_a_damaged_copy_is_reported_and_still_serves_its_sound_blocks_until_rewritten(disk, complaints):
    disk.write("5c", NAME, BLOB[:-1] + bytes([BLOB[-1] ^ 1]))
    assert disk.read_band("5c", NAME, range(2, 3)) is None
    assert disk.read_band("5c", NAME, range(2))
    assert (complaints, disk.listing("5c").sound, disk.listing("5c").damaged) == (["5c"], set(), {NAME})
    disk.write("5c", NAME, BLOB)
    assert disk.listing("5c").sound == {NAME}


def test_a_drop_is_refused_once_someone_else_has_listed_the_scan(disk):
    stale, current = disk.listing("5c"), disk.listing("5c")
    with pytest.raises(Problem):
        disk.drop("5c", [NAME], stale.ticket)
    assert disk.names("5c") == {NAME}
    disk.drop("5c", [NAME], current.ticket)
    assert disk.names("5c") == set()
