import errno
import itertools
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


def pretend_space(monkeypatch, *free_mib, free_files=10**6):
    """On a file system of 4 GiB, whose reserve is 256 MiB. Each look gets the next figure, and the last one stays."""
    looks = itertools.chain(free_mib, itertools.repeat(free_mib[-1]))
    space = {"f_frsize": 1 << 20, "f_blocks": 4096, "f_files": 10**6, "f_favail": free_files}
    monkeypatch.setattr(os, "statvfs", lambda _: Mock(f_bavail=next(looks), **space))


@pytest.mark.parametrize(
    ("free_mib", "free_files"),
    [([257], 10**6), ([300, 255], 10**6), ([4000], 10)],
    ids=["too large", "another store wrote meanwhile", "out of inodes"],
)
def test_a_write_that_would_eat_the_reserve_is_refused_until_there_is_room(
    disk, tmp_path, monkeypatch, free_mib, free_files
):
    pretend_space(monkeypatch, *free_mib, free_files=free_files)
    with pytest.raises(Problem, match="reserve"):
        disk.write("6d", {NAME: bytes(2 << 20)})
    assert (disk.scans(), list((tmp_path / "incoming").iterdir())) == (["5c"], [])
    assert disk.read_whole("5c", NAME) == BLOB
    pretend_space(monkeypatch, 258)
    assert disk.free_bytes() == 2 << 20
    disk.write("6d", {NAME: bytes(2 << 20)})


def test_damage_is_remembered_through_a_restart_until_the_file_reads_sound(disk, tmp_path):
    file, sound = tmp_path / "blobs" / "5c" / NAME, disk.summary("5c")
    file.write_bytes(BLOB[:-1])
    with pytest.raises(NoCopyError):
        disk.read_whole("5c", NAME)
    disk = Disk(tmp_path, print, print)
    assert disk.listing("5c").damaged == {NAME} and disk.summary("5c") != sound
    file.write_bytes(BLOB)
    disk.read_whole("5c", NAME)
    assert Disk(tmp_path, print, print).summary("5c") == sound


def test_an_erasure_that_fails_says_so(disk, monkeypatch):
    disk.erase("77")
    monkeypatch.setattr(os, "unlink", Mock(side_effect=OSError(errno.EROFS, "Read-only file system")))
    with pytest.raises(Problem, match="Read-only"):
        disk.erase("5c")
