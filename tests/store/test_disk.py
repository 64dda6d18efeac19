import contextlib
import errno
import itertools
import os
import random
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

from checker.lab.copies import StoredCopy, copies_in
from slicefarm.blobs import format as blob_format
from slicefarm.model.errors import Problem
from slicefarm.store.disk import Disk
from slicefarm.store.shelf import NoCopyError

NAME = "projections.0.abc"
PIXELS = random.Random(1).randbytes(250)
BLOB = blob_format.pack_blocks(NAME, PIXELS, block_bytes=100, pixel_bytes=2)


def read_blocks(disk, blocks):
    with contextlib.suppress(NoCopyError), disk.reading("5c", NAME) as read_at:
        return blob_format.read_blocks(NAME, read_at, blob_format.read_index(NAME, read_at), blocks)
    return None


@pytest.fixture
def complaints():
    return []


@pytest.fixture
def disk(tmp_path, complaints):
    disk = Disk(tmp_path, on_write=lambda _: None, on_bad_copy=complaints.append)
    disk.write("5c", {NAME: BLOB})
    return disk


def test_a_band_is_read_without_the_rest(disk):
    band = read_blocks(disk, range(1, 3))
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
    assert read_blocks(disk, range(2, 3)) is None
    assert read_blocks(disk, range(2))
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


def restarted(tmp_path):
    return Disk(tmp_path, on_write=lambda _: None, on_bad_copy=lambda _: None)


def blobs_of(rows, size_bytes=250):
    names = (f"slices.{row}.abc" for row in rows)
    return {name: blob_format.pack_blocks(name, random.Random(name).randbytes(size_bytes)) for name in names}


def used_bytes(tmp_path):
    return sum(file.stat().st_blocks * 512 for file in tmp_path.glob("blobs/*/*"))


def test_a_parcel_is_synced_before_it_is_named_in_the_index_and_that_before_it_is_listed(disk, tmp_path, monkeypatch):
    folder, synced = tmp_path / "blobs" / "6d", []

    def sync(descriptor):
        named = {copy.name for copy in copies_in(tmp_path) if copy.folder == folder} - {"pack", "index"}
        synced.append((os.fstat(descriptor).st_ino, (folder / "pack").read_bytes(), named, disk.has("6d", first)))

    monkeypatch.setattr(os, "fsync", sync)
    monkeypatch.setattr(os, "fdatasync", sync)
    first, *_ = blobs = blobs_of(range(5))
    disk.write("6d", blobs)
    inodes = [file.stat().st_ino for file in (folder, folder.parent, folder / "pack", folder / "index")]
    body = b"".join(blobs.values())
    assert synced == [*zip(inodes, [b"", b"", body, body], [set(), set(), set(), set(blobs)], [False] * 4, strict=True)]


@pytest.mark.parametrize("good_syncs", [0, 1])
def test_one_failed_sync_refuses_the_whole_parcel_and_names_none_of_it(disk, tmp_path, monkeypatch, good_syncs):
    before = used_bytes(tmp_path)
    with monkeypatch.context() as patch, pytest.raises(Problem, match="refused a write"):
        patch.setattr(os, "fdatasync", Mock(side_effect=[None] * good_syncs + [OSError(errno.EIO, "Bad"), None]))
        disk.write("5c", blobs_of(range(3), 50_000))
    assert (disk.names("5c"), restarted(tmp_path).names("5c"), used_bytes(tmp_path)) == ({NAME}, {NAME}, before)
    disk.write("5c", blobs := blobs_of(range(3)))
    assert {name: disk.read_whole("5c", name) for name in blobs} == blobs


def test_an_index_torn_or_flipped_anywhere_loses_only_those_lines_and_takes_more(disk, tmp_path):
    disk.write("5c", blobs := blobs_of(range(3)))
    blobs[NAME], late = BLOB, blobs_of([9])
    sound, pack = ((tmp_path / "blobs/5c" / file).read_bytes() for file in ("index", "pack"))
    torn = [(sound[:size], max(0, sound[:size].count(b".abc") - 1)) for size in range(len(sound))]
    flipped = [(sound[:at] + bytes([sound[at] ^ 1 << at % 8]) + sound[at + 1 :], 2) for at in range(len(sound))]
    for index, least in torn + flipped:
        (tmp_path / "blobs/5c/index").write_bytes(index)
        (tmp_path / "blobs/5c/pack").write_bytes(pack)
        restarted(tmp_path).write("5c", late)
        disk = restarted(tmp_path)
        found = {name: disk.read_whole("5c", name) for name in disk.listing("5c").sound}
        assert late.items() <= found.items() <= (blobs | late).items() and len(found) > least


def test_copies_beyond_the_end_of_a_pack_are_damaged_and_later_ones_do_not_take_their_place(disk, tmp_path):
    (pack := tmp_path / "blobs/5c/pack").write_bytes(pack.read_bytes()[:-1])
    restarted(tmp_path).write("5c", blobs := blobs_of([1]))
    listing = restarted(tmp_path).listing("5c")
    assert (listing.sound, listing.damaged) == (set(blobs), {NAME})


def test_a_copy_written_twice_stays_dropped_even_if_the_store_died_between_the_two_lines(disk, tmp_path):
    first = (index := tmp_path / "blobs/5c/index").read_bytes()
    disk.write("5c", {NAME: BLOB} | blobs_of([1]))
    index.write_bytes(first + index.read_bytes()[len(first) :])
    (disk := restarted(tmp_path)).drop("5c", [NAME], disk.listing("5c").ticket)
    assert restarted(tmp_path).names("5c") == {"slices.1.abc"}


def test_a_drop_gives_space_back_once_its_line_is_synced_and_its_reader_is_done(disk, tmp_path, monkeypatch):
    before, synced = used_bytes(tmp_path), []
    disk.write("5c", blobs := blobs_of(range(4), 500_000))
    full, (read, *_) = used_bytes(tmp_path), blobs
    with disk.reading("5c", read) as read_at:
        read_at(1, 0)
        ticket = disk.listing("5c").ticket
        monkeypatch.setattr(os, "fdatasync", lambda _: synced.append(used_bytes(tmp_path)))
        disk.drop("5c", list(blobs), ticket)
        assert read_at(10**6, 0) == blobs[read] and synced == [full] and used_bytes(tmp_path) < before + 520_000
    assert disk.names("5c") == {NAME} and used_bytes(tmp_path) < before + 20_000
    disk.drop("5c", [NAME], ticket)
    assert disk.scans() == []


def test_loose_files_of_format_1_are_read_replaced_and_dropped(tmp_path):
    (folder := tmp_path / "blobs" / "5c").mkdir(parents=True)
    for name, blob in (blobs := blobs_of(range(3))).items():
        (folder / name).write_bytes(blob)
    (disk := restarted(tmp_path)).write("5c", blobs_of([0]))
    assert {name: disk.read_whole("5c", name) for name in disk.listing("5c").sound} == blobs
    disk.drop("5c", ["slices.1.abc"], disk.listing("5c").ticket)
    assert {file.name for file in folder.iterdir()} == {"pack", "index", "slices.2.abc"}


def test_a_file_that_is_put_back_mends_a_damaged_copy_in_the_pack(disk, tmp_path):
    StoredCopy(tmp_path / "blobs/5c", NAME).write_bytes(b"rot")
    with pytest.raises(NoCopyError):
        disk.read_whole("5c", NAME)
    (tmp_path / "blobs/5c" / NAME).write_bytes(BLOB)
    assert disk.names("5c", reread=True) == {NAME}
    assert disk.read_whole("5c", NAME) == BLOB and disk.listing("5c").sound == {NAME}


def test_threads_that_write_drop_and_read_one_scan_never_see_damage(disk, tmp_path):
    def work(row):
        disk.write("5c", blobs := blobs_of([row, 1000 + row % 3], 5000))
        assert {name: disk.read_whole("5c", name) for name in blobs} == blobs
        with contextlib.suppress(Problem):
            disk.drop("5c", [f"slices.{row}.abc"] * (row % 2), disk.listing("5c").ticket)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(work, range(120)))
    names, disk = disk.names("5c"), restarted(tmp_path)
    assert disk.listing("5c").sound == names >= set(blobs_of(range(0, 120, 2)))
    assert all(disk.read_whole("5c", name) for name in names)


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
    assert (disk.scans(), [copy.name for copy in copies_in(tmp_path)]) == (["5c"], [NAME])
    assert disk.read_whole("5c", NAME) == BLOB
    pretend_space(monkeypatch, 258)
    assert disk.free_bytes() == 2 << 20
    disk.write("6d", {NAME: bytes(2 << 20)})


def test_damage_is_remembered_through_a_restart_until_the_file_reads_sound(disk, tmp_path):
    file, sound = StoredCopy(tmp_path / "blobs" / "5c", NAME), disk.summary("5c")
    file.write_bytes(BLOB[:-9])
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
