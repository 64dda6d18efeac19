import contextlib
import errno
import itertools
import os
import random
import shutil
import zlib
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

from checker.lab.copies import StoredCopy, copies_in
from slicefarm.blobs import format as blob_format
from slicefarm.blobs.sidecars import pack_sidecar
from slicefarm.ledger.formats import read_stamp
from slicefarm.model.errors import Problem
from slicefarm.store import _native
from slicefarm.store.joining.drafts import Draft
from slicefarm.store.keeping import lines
from slicefarm.store.keeping.blob_source import NoCopyError
from slicefarm.store.keeping.disk import Disk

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


def held(disk):
    return {name: disk.read_whole("5c", name) for name in disk.listing("5c").sound}


def test_a_new_pack_is_synced_into_its_folders_before_a_batch_is_written_and_that_before_it_is_listed(
    disk, tmp_path, monkeypatch
):
    folder, steps, append = tmp_path / "blobs" / "6d", [], _native.append
    first, *_ = blobs = blobs_of(range(5))
    monkeypatch.setattr(os, "fsync", lambda descriptor: steps.append(os.fstat(descriptor).st_ino))
    monkeypatch.setattr(_native, "append", lambda *how: (append(*how), steps.append(("held", disk.has("6d", first)))))
    disk.write("6d", blobs)
    assert steps == [folder.stat().st_ino, folder.parent.stat().st_ino, ("held", False)]
    assert {copy.name: copy.read_bytes() for copy in copies_in(tmp_path) if copy.folder == folder} == blobs


def test_the_index_gets_no_line_unless_the_pack_was_synced(tmp_path):
    (index := tmp_path / "index").touch()
    with pytest.raises(OSError, match="Invalid argument"):  # That device takes every write, and no sync.
        _native.append(os.fsencode(os.devnull), [BLOB], 0, bytes(index), b"line", 0, False)
    assert index.read_bytes() == b""


@pytest.mark.parametrize("index_is_written", [False, True])
def test_a_failed_append_refuses_the_whole_batch_and_names_none_of_it(disk, tmp_path, monkeypatch, index_is_written):
    before, append = used_bytes(tmp_path), _native.append

    def fail(pack, pieces, offset, index, lines, *how):
        append(pack, pieces, offset, index, lines * index_is_written, *how)
        raise OSError(errno.EIO, "Bad")

    with monkeypatch.context() as patch, pytest.raises(Problem, match="refused a write"):
        patch.setattr(_native, "append", fail)
        disk.write("5c", blobs_of(range(3), 50_000))
    assert (disk.names("5c"), restarted(tmp_path).names("5c"), used_bytes(tmp_path)) == ({NAME}, {NAME}, before)
    disk.write("5c", blobs := blobs_of(range(3)))
    assert {name: disk.read_whole("5c", name) for name in blobs} == blobs


def test_blobs_of_any_size_at_any_address_are_written_whole(disk, tmp_path):
    blobs, rng = {NAME: BLOB}, random.Random(2)
    for first in range(0, 40, 4):
        batch = {}
        for row in range(first, first + rng.randint(1, 4)):
            ((name, blob),) = blobs_of([row], rng.choice([4, 4000, 20_000, 600_000, 700_000])).items()
            batch[name] = memoryview(bytes(skip := rng.randrange(4096)) + blob)[skip:]
        disk.write("5c", batch)
        blobs |= batch
    index = (tmp_path / "blobs/5c/index").read_bytes()
    assert held(restarted(tmp_path)) == blobs
    assert (tmp_path / "blobs/5c/index").read_bytes() == index  # Its lines covered the whole pack.
    (tmp_path / "blobs/5c/index").unlink()
    assert held(restarted(tmp_path)) == blobs


def test_an_index_torn_or_flipped_anywhere_loses_nothing_and_takes_more(disk, tmp_path):
    disk.write("5c", blobs := blobs_of(range(2)))
    blobs[NAME], late = BLOB, blobs_of([9])
    sound, pack = ((tmp_path / "blobs/5c" / file).read_bytes() for file in ("index", "pack"))
    torn = [sound[:size] for size in range(len(sound))]
    flipped = [sound[:at] + bytes([sound[at] ^ 1 << at % 8]) + sound[at + 1 :] for at in range(len(sound))]
    for index in [*torn, *flipped, bytes(len(sound))]:
        (tmp_path / "blobs/5c/index").write_bytes(index)
        (tmp_path / "blobs/5c/pack").write_bytes(pack)
        restarted(tmp_path).write("5c", late)
        assert held(restarted(tmp_path)) == blobs | late


@pytest.mark.parametrize("restarts", [False, True])
def test_a_lost_index_is_rebuilt_without_what_was_dropped(disk, tmp_path, restarts):
    disk.write("5c", blobs := blobs_of(range(6), 30_000))
    disk.drop("5c", dropped := list(blobs)[1:3], disk.listing("5c").ticket)
    (tmp_path / "blobs/5c/index").unlink()
    (disk := restarted(tmp_path) if restarts else disk).write("5c", late := blobs_of([9]))
    assert held(disk) == {name: blob for name, blob in (blobs | late | {NAME: BLOB}).items() if name not in dropped}
    disk.drop("5c", list(held(disk)), disk.listing("5c").ticket)
    assert disk.scans() == []


@pytest.mark.parametrize("seed", range(30))
def test_whichever_pages_of_an_append_survive_a_power_loss_only_whole_blobs_are_sound(disk, tmp_path, seed):
    pack, index, rng = tmp_path / "blobs/5c/pack", tmp_path / "blobs/5c/index", random.Random(seed)
    synced, lines = pack.read_bytes(), index.read_bytes()
    disk.write("5c", blobs := blobs_of(range(6), 6000))
    pages = [pack.read_bytes()[at : at + 4096] for at in range(len(synced), pack.stat().st_size, 4096)]
    left = b"".join(page if rng.random() < 0.8 else bytes(4096) for page in pages[: rng.randint(1, len(pages))])
    pack.write_bytes(synced + left)
    index.write_bytes(lines)
    whole = {name: blob for name, blob in blobs.items() if blob in left and name.encode() in left}
    for _ in range(2):
        assert restarted(tmp_path).listing("5c").sound == {NAME, *whole}
        shutil.rmtree(tmp_path / "damaged", ignore_errors=True)  # Those marks are not synced.
    assert pack.read_bytes() == synced + left
    restarted(tmp_path).write("5c", blobs)
    assert held(restarted(tmp_path)) == blobs | {NAME: BLOB}


def test_a_torn_copy_does_not_take_the_place_of_a_sound_one(disk, tmp_path):
    pack, index = tmp_path / "blobs/5c/pack", tmp_path / "blobs/5c/index"
    synced, lines = pack.read_bytes(), index.read_bytes()
    disk.write("5c", {NAME: BLOB})
    pack.write_bytes(synced + pack.read_bytes()[len(synced) :][:200])
    index.write_bytes(lines)
    assert held(restarted(tmp_path)) == {NAME: BLOB}


def test_a_pack_of_format_2_is_kept_while_its_index_is_lost_and_is_whole_once_that_is_back(tmp_path):
    (folder := tmp_path / "blobs" / "5c").mkdir(parents=True)
    (folder / "pack").write_bytes(BLOB)
    (disk := restarted(tmp_path)).write("5c", blobs_of([1]))
    disk.drop("5c", ["slices.1.abc"], disk.listing("5c").ticket)
    (disk := restarted(tmp_path)).write("5c", blobs := blobs_of([2]))
    line = b"%s 0 %d" % (NAME.encode(), len(BLOB))
    (folder / "index").write_bytes(b"\n%s %08x\n" % (line, zlib.crc32(line)))
    disk = restarted(tmp_path)
    assert held(disk) == blobs | {NAME: BLOB}
    disk.drop("5c", [NAME, *blobs], disk.listing("5c").ticket)
    assert disk.scans() == []


def test_a_running_store_notices_a_change_inside_its_index(disk, tmp_path):
    assert disk.summary("5c")
    StoredCopy(tmp_path / "blobs/5c", NAME).unlink()
    os.utime(tmp_path / "blobs/5c/index", (0, 0))  # The clock may not have ticked.
    assert not disk.summary("5c")


def test_large_blobs_are_written_directly_only_while_the_disk_is_quick(disk, monkeypatch):
    clock, append, ways = Mock(**{"monotonic.return_value": 0}), _native.append, []

    def timed(*how):
        append(*how)
        ways.append(how[-1])
        clock.monotonic.return_value += 0.5 if len(ways) == 3 else 0.001

    monkeypatch.setattr("slicefarm.store.keeping.disk.time", clock)
    monkeypatch.setattr(_native, "append", timed)
    for row in range(20):
        disk.write("5c", blobs := blobs_of([row], 600_000 if row else 6000))
        assert {name: disk.read_whole("5c", name) for name in blobs} == blobs
    assert ways[:5] == [False, True, True, False, False] and ways[-1]


def test_a_start_erases_nothing(tmp_path):
    (notes := tmp_path / "incoming/notes.txt").parent.mkdir()
    notes.touch()
    restarted(tmp_path)
    assert notes.exists()


def test_stray_files_are_neither_listed_nor_removed(disk, tmp_path):
    (stray := tmp_path / "blobs/5c/index.bak").touch()
    disk.drop("5c", [NAME], (listing := disk.listing("5c")).ticket)
    assert (listing.sound, disk.scans(), stray.exists()) == ({NAME}, [], True)


def test_copies_beyond_the_end_of_a_pack_are_damaged_and_later_ones_do_not_take_their_place(disk, tmp_path):
    (pack := tmp_path / "blobs/5c/pack").write_bytes(pack.read_bytes().rstrip(b"\0")[:-1])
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
    pretend_space(monkeypatch, free_mib[0], *free_mib, free_files=free_files)
    disk.free_bytes()
    with pytest.raises(Problem, match="reserve"):
        disk.write("6d", {NAME: bytes(2 << 20)})
    assert (disk.scans(), [copy.name for copy in copies_in(tmp_path)]) == (["5c"], [NAME])
    assert disk.read_whole("5c", NAME) == BLOB
    pretend_space(monkeypatch, 258)
    assert disk.free_bytes() == 2 << 20
    disk.write("6d", {NAME: bytes(2 << 20)})


def test_only_a_sidecar_of_a_scan_that_is_here_may_have_a_little_of_the_reserve(disk, monkeypatch):
    sidecar = pack_sidecar("listed", None).blobs
    pretend_space(monkeypatch, 250)
    disk.write("5c", sidecar)
    assert disk.listing("5c").sound == {NAME, *sidecar}
    with pytest.raises(Problem, match="reserve"):
        disk.write("6d", sidecar)
    pretend_space(monkeypatch, 240)
    with pytest.raises(Problem, match="reserve"):
        disk.write("5c", pack_sidecar("listed", 1).blobs)


@pytest.mark.parametrize("write", [lambda disk: disk.write("6d", {NAME: BLOB}), lambda disk: Draft(disk, "6d", 100)])
def test_a_store_that_is_out_of_inodes_takes_none_for_a_scan_that_it_refuses(disk, tmp_path, monkeypatch, write):
    pretend_space(monkeypatch, 4000, free_files=10)
    disk.free_bytes()
    with pytest.raises(Problem, match="reserve"):
        write(disk)
    assert [folder.name for folder in (tmp_path / "blobs").iterdir()] == ["5c"]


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


def test_a_scan_at_rest_is_summarised_from_its_index_again_only_once_its_files_change(tmp_path, monkeypatch):
    monkeypatch.setattr("slicefarm.store.keeping.pack._SETTLED_S", -1)
    monkeypatch.setattr(lines, "parse", parse := Mock(wraps=lines.parse))
    Disk(tmp_path, print, print).write("5c", {"slices.0.a": b"one"})
    disk = Disk(tmp_path, print, print)
    first, parsed = disk.summary("5c"), parse.call_count
    assert (disk.summary("5c"), parse.call_count) == (first, parsed)
    Disk(tmp_path, print, print).write("5c", {"slices.1.a": b"two"})
    assert first != disk.summary("5c") == disk.listing("5c").summary


@pytest.mark.parametrize(("queued_bytes", "is_direct"), [(0, False), (100 << 20, True)])
def test_a_write_that_only_waits_behind_others_does_not_make_its_disk_slow(disk, monkeypatch, queued_bytes, is_direct):
    monkeypatch.setattr(_native, "append", append := Mock(wraps=_native.append))
    monkeypatch.setattr("slicefarm.store.keeping.disk.time", Mock(monotonic=lambda: 0.1 * append.call_count))
    with disk.taking_room(queued_bytes)():
        for number in range(8):
            disk.write("5c", {f"projections.{number}.cd": bytes(1 << 20)})
    assert append.call_args.args[-1] == is_direct


def test_a_folder_has_the_stamp_of_the_cluster_version_before_it_takes_a_blob_or_a_draft(disk):
    for version, write in enumerate([lambda: disk.write("5c", {NAME: BLOB}), lambda: Draft(disk, "5c", 9999)], 6):
        disk.version = lambda version=version: version
        write()
        assert read_stamp(disk.folder) == version


def test_a_draft_is_no_copy_for_a_drain_to_wait_for(disk):
    Draft.append({(draft := Draft(disk, "6d", 9999)): b"early"})
    assert disk.summary("6d") == "" and draft.read_at(5, 0) == b"early"
