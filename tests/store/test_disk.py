import errno
import os
import random
from unittest.mock import Mock

import pytest

from slicefarm.blobs import format as blob_format
from slicefarm.model.errors import Problem
from slicefarm.store.disk import Disk
from slicefarm.store.shelf import NoCopyError

NAME = "projections.0.abc"
PIXELS = random.Random(1).randbytes(250)
BLOB = blob_format.pack_frame(NAME, PIXELS, block_bytes=100, pixel_bytes=2)


@pytest.fixture
def complaints():
    return []


@pytest.fixture
def disk(tmp_path, complaints):
    disk = Disk(tmp_path, on_write=lambda _: None, on_bad_copy=complaints.append)
    disk.write("5c", {NAME: BLOB})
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
    disk.write("5c", {"projections.1.abc": BLOB})
    with pytest.raises(NoCopyError):
        disk.read_whole("5c", "projections.1.abc")


def test_a_damaged_copy_is_reported_and_still_serves_its_sound_blocks_until_rewritten(disk, complaints):
    disk.write("5c", {NAME: BLOB[:-1] + bytes([BLOB[-1] ^ 1])})
    assert disk.read_band("5c", NAME, range(2, 3)) is None
    assert disk.read_band("5c", NAME, range(2))
    assert (complaints, disk.listing("5c").sound, disk.listing("5c").damaged) == (["5c"], set(), {NAME})
    disk.write("5c", {NAME: BLOB})
    assert disk.listing("5c").sound == {NAME}


def test_a_drop_is_refused_once_someone_else_has_listed_the_scan(disk):
    stale, current = disk.listing("5c"), disk.listing("5c")
    with pytest.raises(Problem):
        disk.drop("5c", [NAME], stale.ticket)
    assert disk.names("5c") == {NAME}
    disk.drop("5c", [NAME], current.ticket)
    assert disk.names("5c") == set()


def test_every_blob_of_a_parcel_is_synced_before_it_gets_its_name_and_the_folder_after(disk, tmp_path, monkeypatch):
    folder, synced = tmp_path / "blobs" / "5c", []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append((os.fstat(descriptor), disk.names("5c"))))
    blobs = {f"slices.{row}.abc": bytes(row + 1) for row in range(5)}
    disk.write("5c", blobs)
    files = [((folder / name).stat().st_ino, len(blob), {NAME}) for name, blob in blobs.items()]
    assert [(status.st_ino, status.st_size, names) for status, names in synced[:-1]] == files
    assert (synced[-1][0].st_ino, synced[-1][1]) == (folder.stat().st_ino, {NAME, *blobs})


def test_one_failed_sync_refuses_the_whole_parcel_and_leaves_nothing(disk, tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fsync", Mock(side_effect=[None, OSError(errno.EIO, "Input/output error")]))
    with pytest.raises(Problem, match="refused a write"):
        disk.write("5c", {f"slices.{row}.abc": BLOB for row in range(3)})
    assert (disk.names("5c"), list((tmp_path / "incoming").iterdir())) == ({NAME}, [])
