"""Disks that fail to read, turn read-only or vanish."""

import asyncio
import concurrent.futures
import contextlib
import errno
import fcntl
import os
import random
import shutil
import threading
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import msgspec
import pytest

from slicefarm.blobs.format import pack_blocks
from slicefarm.blobs.protocol import UNREADABLE, CopyRequest
from slicefarm.ledger.client import Ledger
from slicefarm.model.errors import Problem
from slicefarm.model.messages.probes import Probe
from slicefarm.model.messages.stores import StoreOrders
from slicefarm.model.nodes import StoreNode
from slicefarm.store import _native
from slicefarm.store.keeping import housekeeping, lines
from slicefarm.store.keeping.blob_source import NoCopyError
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.keeping.pack import Extent
from slicefarm.store.keeping.pulse import Pulse
from slicefarm.store.measuring.heartbeat import Outbox, keep_reporting
from slicefarm.store.measuring.probes import ProbeService
from slicefarm.store.measuring.tally import Tally
from slicefarm.store.serving.peers import PeerService
from tests.store.test_disk import BLOB, NAME, blobs_of, held, restarted
from tests.waiting import eventually


def with_partners():
    """A writer."""
    return MagicMock(partners=Mock(trouble=""))


@pytest.fixture
def reports():
    return []


@pytest.fixture
def disk(tmp_path, reports):
    disk = Disk(tmp_path, on_write=lambda _: None, on_bad_copy=reports.append)
    disk.write("5c", {NAME: BLOB})
    return disk


def failing(code):
    return Mock(side_effect=OSError(code, os.strerror(code)))


def fail_for(monkeypatch, owner, function, code, is_hit):
    real = getattr(owner, function)
    monkeypatch.setattr(owner, function, lambda *how, **more: (failing(code) if is_hit(*how) else real)(*how, **more))


def spoil_the_medium(monkeypatch, code=errno.EIO):
    """The page cache still has sound bytes."""
    fail_for(monkeypatch, os, "preadv", code, lambda file, *_: fcntl.fcntl(file, fcntl.F_GETFL) & os.O_DIRECT)
    monkeypatch.setattr(os, "posix_fadvise", failing(code))  # Where there are no direct reads.


async def scrub_once(disk, monkeypatch):
    async def sleep(seconds):
        if seconds >= housekeeping._SCRUB_REST_S:
            raise StopAsyncIteration

    monkeypatch.setattr(housekeeping, "asyncio", Mock(sleep=sleep, to_thread=asyncio.to_thread))
    with pytest.raises(StopAsyncIteration):
        await housekeeping.keep_scrubbing(disk)


@pytest.mark.parametrize("code", [errno.ENODATA, errno.EILSEQ, errno.EREMOTEIO, errno.ETIMEDOUT, errno.EMFILE])
def test_any_read_error_but_a_shortage_counts_against_the_copy_and_is_reported_once(disk, monkeypatch, reports, code):
    monkeypatch.setattr(os, "pread", failing(code))
    spoil_the_medium(monkeypatch, code)
    for _ in range(2):
        with pytest.raises(NoCopyError):
            disk.read_whole("5c", NAME)
    assert (disk.listing("5c").damaged, reports) == ((set(), []) if code == errno.EMFILE else ({NAME}, ["5c"]))


async def test_every_pass_of_scrubbing_reads_the_medium_and_the_cache_clears_no_mark(disk, monkeypatch):
    await scrub_once(disk, monkeypatch)
    spoil_the_medium(monkeypatch)
    assert disk.read_whole("5c", NAME) == BLOB
    await scrub_once(disk, monkeypatch)
    with pytest.raises(NoCopyError):
        disk.read_whole("5c", NAME)
    assert disk.listing("5c").damaged == {NAME}


def test_a_proof_reads_the_medium(disk, monkeypatch):
    spoil_the_medium(monkeypatch)
    with pytest.raises(NoCopyError):
        disk.read_whole("5c", NAME, prove=True)


def test_a_file_system_that_refuses_direct_reads_has_its_cache_dropped_instead(disk, monkeypatch):
    monkeypatch.setattr(os, "preadv", failing(errno.EINVAL))
    monkeypatch.setattr(os, "posix_fadvise", advise := Mock())
    assert disk.read_whole("5c", NAME, prove=True) == BLOB
    assert advise.call_args.args[1:] == (0, 2 << 20, os.POSIX_FADV_DONTNEED)


async def test_a_folder_that_cannot_be_read_says_so_and_holds_up_no_other(disk, tmp_path, monkeypatch):
    disk.write("6d", {NAME: BLOB})
    disk.write("7e", {NAME: BLOB[:-1]})
    fail_for(monkeypatch, os, "scandir", errno.EIO, lambda folder: Path(folder).name == "6d")
    await scrub_once(disk := restarted(tmp_path), monkeypatch)
    assert sorted(disk.scans()) == ["5c", "6d", "7e"] and "Input/output" in disk.complaints.recent
    assert (disk.summary("6d"), disk.listing("7e").damaged) == (UNREADABLE, {NAME})
    with pytest.raises(Problem) as refusal:
        disk.listing("6d")
    assert refusal.value.code == UNREADABLE


def test_a_lack_of_descriptors_does_not_make_a_folder_unreadable(disk, tmp_path, monkeypatch):
    disk = restarted(tmp_path)
    monkeypatch.setattr(os, "scandir", failing(errno.EMFILE))
    with pytest.raises(Problem, match="open files"):
        disk.summary("5c")


@pytest.mark.parametrize("bad_page", [0, 1, 2])
def test_an_index_with_a_bad_sector_is_rebuilt_and_kept_aside(disk, tmp_path, monkeypatch, bad_page):
    disk.write("5c", blobs := blobs_of(range(160)))
    index = tmp_path / "blobs/5c/index"
    content, inode = index.read_bytes(), index.stat().st_ino
    assert 2 * 4096 < len(content) < 3 * 4096
    with monkeypatch.context() as patch:
        fail_for(patch, Path, "read_bytes", errno.EIO, lambda path: path.stat().st_ino == inode)
        fail_for(patch, os, "preadv", errno.EIO, lambda f, _, at: (os.fstat(f).st_ino, at) == (inode, bad_page * 4096))
        (disk := restarted(tmp_path)).write("5c", late := blobs_of([999]))
        disk.drop("5c", [NAME], disk.listing("5c").ticket)
        assert held(disk) == held(restarted(tmp_path)) == blobs | late
    assert [file.read_bytes() for file in index.parent.glob("index.unreadable-*")] == [content]


def test_a_backup_beside_a_scans_folder_is_no_scan(disk, tmp_path):
    shutil.copytree(tmp_path / "blobs/5c", tmp_path / "blobs/5c.bak")
    assert disk.scans() == ["5c"]


@pytest.mark.parametrize("code", [errno.EIO, errno.ENOSPC, errno.EROFS])
def test_a_store_starts_on_a_disk_that_refuses_syncs_and_syncs_its_folders_before_it_saves(disk, monkeypatch, code):
    monkeypatch.setattr(os, "fsync", failing(code))
    again = Disk(disk.folder, Mock(), Mock())
    again.version = lambda: 1
    assert again.names("5c") == {NAME}
    with pytest.raises(Problem, match="refused a write"):
        again.write("6d", {NAME: BLOB})
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    again.write("6d", {NAME: BLOB})
    assert {disk.folder.stat().st_ino, disk.folder.parent.stat().st_ino} <= synced


def test_a_read_only_disk_stops_listing_what_it_cannot_drop_until_it_takes_writes_again(disk, monkeypatch):
    disk.write("6d", {NAME: BLOB})
    with monkeypatch.context() as patch:
        fail_for(patch, os, "open", errno.EROFS, lambda _, flags, *mode: flags & (os.O_WRONLY | os.O_RDWR))
        for function in ("unlink", "utime"):
            patch.setattr(os, function, failing(errno.EROFS))
        with pytest.raises(Problem, match="Read-only"):
            disk.drop("5c", [NAME], disk.listing("5c").ticket)
        with pytest.raises(Problem, match="Read-only"):
            disk.erase("6d")
        disk.recall_given_up()
        assert (disk.summary("5c"), disk.summary("6d")) == ("", "") and "Read-only" in disk.complaints.recent
    disk.recall_given_up()
    assert disk.names("5c") == disk.names("6d") == {NAME}


def test_a_disk_that_is_detached_has_no_room_and_nothing_is_written_in_its_place(disk, tmp_path):
    shutil.rmtree(tmp_path)
    assert (disk.free_bytes(), disk.last_free_bytes) == (0, 0) and disk.complaints.recent
    with pytest.raises(Problem):
        disk.write("6d", {NAME: BLOB})
    assert not tmp_path.exists()


def test_a_disk_that_refuses_or_hangs_is_in_trouble_until_a_write_has_worked(tmp_path, monkeypatch):
    clock, seen = Mock(return_value=0), []
    pulse = Pulse(tmp_path, clock)

    def hang(_):
        for clock.return_value in (1001, 1010):
            seen.append(pulse.trouble)

    monkeypatch.setattr(os, "fdatasync", failing(errno.EIO))
    pulse.try_a_write()
    clock.return_value = 1000
    assert "Input/output" in pulse.trouble
    monkeypatch.setattr(os, "fdatasync", hang)
    pulse.try_a_write()
    assert "Input/output" in seen[0] and "not finished" in seen[1]
    clock.return_value = 2000
    assert not pulse.trouble and not any(tmp_path.iterdir())


@pytest.mark.parametrize("reads_hang", [False, True])
async def test_a_store_falls_silent_while_its_disk_answers_neither_writes_nor_reads(disk, monkeypatch, reads_hang):
    answers, reads, writes = threading.Event(), [], []
    monkeypatch.setattr(os, "fdatasync", lambda _: (writes.append(1), answers.wait(60)))
    for function in ("posix_fadvise", "preadv"):
        monkeypatch.setattr(os, function, lambda *_: (reads.append(1), reads_hang and answers.wait(60), 0)[-1])
    for name in ("keeping.pulse._EVERY_S", "measuring.heartbeat.HEARTBEAT_S", "measuring.heartbeat._LEAST_GAP_S"):
        monkeypatch.setattr(f"slicefarm.store.{name}", 0.001)
    disk.pulse = Pulse(disk.folder, clock := Mock(return_value=0))
    (stamp := disk.folder / "stamp").write_text("5")
    node, leader = StoreNode(name="s", port=1, data_dir=""), MagicMock(call=AsyncMock(return_value=StoreOrders([])))

    async def until(condition):
        async with asyncio.timeout(60):
            while not condition():
                await asyncio.sleep(0.001)

    with ThreadPoolExecutor(2) as threads, contextlib.ExitStack() as stack:
        stack.callback(answers.set)
        reporting = keep_reporting(node, 1, leader, MagicMock(), Outbox(), disk, with_partners(), Tally(), Mock())
        for loop in (reporting, disk.pulse.run(threads, stamp)):
            stack.callback(asyncio.create_task(loop).cancel)
        await until(lambda: writes)
        clock.return_value = 10
        await until(lambda: reads)
        clock.return_value, reports = 20, leader.call.await_count
        if reads_hang:
            await asyncio.sleep(0.1)
            assert leader.call.await_count == reports
            answers.set()
        await until(lambda: leader.call.await_count > reports)


async def test_a_disk_that_takes_writes_and_answers_no_reads_is_dead_after_a_long_while(disk, monkeypatch):
    asked, answers = threading.Event(), threading.Event()
    monkeypatch.setattr(Extent, "read_uncached", lambda _: (asked.set(), answers.wait(60)))
    monkeypatch.setattr("slicefarm.store.keeping.pulse._EVERY_S", 0.001)
    pulse = Pulse(disk.folder, clock := Mock(return_value=0))
    (stamp := disk.folder / "stamp").write_text("5")
    monkeypatch.setattr(pulse, "try_a_write", pulse.note_written)

    def is_read_in_time():
        clock.return_value += 0 if asked.is_set() else 0.5
        return asked.is_set()

    with ThreadPoolExecutor(2) as threads, contextlib.ExitStack() as stack:
        stack.callback(answers.set)
        stack.callback(asyncio.create_task(pulse.run(threads, stamp)).cancel)
        await asyncio.to_thread(eventually, is_read_in_time, 20)
        for more_s, trouble in (10, ""), (30, "The disk answers no reads"):
            clock.return_value += more_s
            assert (pulse.trouble, pulse.is_dead) == (trouble, bool(trouble))
        answers.set()
        await asyncio.to_thread(eventually, lambda: not pulse.is_dead)


async def test_the_trial_read_is_of_a_whole_page_that_no_file_system_keeps_with_its_metadata(disk, monkeypatch):
    monkeypatch.setattr("slicefarm.store.keeping.pulse._EVERY_S", 0.001)
    pulse, read = Pulse(disk.folder, Mock(return_value=0)), []
    pulse.note_written()  # A store that is busy from its start needs one too.
    with ThreadPoolExecutor(2) as threads:
        running = asyncio.create_task(pulse.run(threads, stamp := disk.folder / "stamp"))
        await asyncio.to_thread(eventually, lambda: any(f.stat().st_size for f in disk.folder.glob("pulse")), 10)
        running.cancel()
    monkeypatch.setattr(Extent, "read_uncached", lambda extent: read.append(os.pread(extent.descriptor, 1 << 20, 0)))
    pulse._try_a_read(stamp)
    assert len(zlib.compress(read[0])) >= 4096


@pytest.mark.parametrize("first", ["remains", "resend"])
def test_remains_never_replace_a_copy_that_is_sent_again_meanwhile(disk, monkeypatch, first):
    name, append, is_first_in, may_end = "flats.1.ab", _native.append, threading.Event(), threading.Event()
    writes = {
        "remains": lambda: disk.keep_remains("5c", name, bytes(100)),
        "resend": lambda: disk.write("5c", {name: pack_blocks(name, b"sound")}),
    }

    def slow_append(*how):
        if not is_first_in.is_set():
            is_first_in.set()
            may_end.wait(60)
        append(*how)

    monkeypatch.setattr(_native, "append", slow_append)
    with ThreadPoolExecutor(2) as threads:
        one = threads.submit(writes.pop(first))
        assert is_first_in.wait(60)
        other = threads.submit(*writes.values())
        concurrent.futures.wait([other], timeout=0.3)
        may_end.set()
        one.result(), other.result()
    for each in disk, Disk(disk.folder, lambda _: None, lambda _: None):
        assert name in each.listing("5c").sound and each.read_whole("5c", name, prove=True)


async def test_an_idle_store_reports_trouble_for_as_long_as_it_cannot_reach_the_ledger(disk, monkeypatch):
    for name in (
        "ledger.client._PAUSE_S",
        "ledger.client._CHECK_MARK_EVERY_S",
        "store.measuring.heartbeat.HEARTBEAT_S",
    ):
        monkeypatch.setattr(f"slicefarm.{name}", 0.001)
    outbox, leader = Outbox(), MagicMock(call=AsyncMock(return_value=StoreOrders([])))
    ledger = Mock(transact=AsyncMock(side_effect=Problem(503, "unavailable", "Cut off.")))
    node = StoreNode(name="s", port=1, data_dir="")
    with contextlib.ExitStack() as stack:
        reporting = keep_reporting(node, 1, leader, MagicMock(), outbox, disk, with_partners(), Tally(), Mock())
        for loop in reporting, Ledger.keep_checking_mark(ledger, outbox.note_ledger):
            stack.callback(asyncio.create_task(loop).cancel)
        for trouble in "Cut off.", "":
            async with asyncio.timeout(20):
                while not leader.call.await_args or leader.call.await_args.args[1].trouble != trouble:
                    await asyncio.sleep(0.001)
            ledger.transact.side_effect = None


async def test_a_transfer_from_a_disk_that_hangs_ends_and_blames_no_target(disk, monkeypatch):
    monkeypatch.setattr("slicefarm.store.serving.peers._READ_TIMEOUT_S", 0.01)
    answered = threading.Event()
    disk.read_small_frames = lambda *_, **__: answered.wait(10)
    request = Mock(read=AsyncMock(return_value=msgspec.msgpack.encode(CopyRequest("5c", [NAME], "other"))))
    with pytest.raises(Problem, match="does not answer") as refusal:
        await PeerService(disk, None, None, None, None, None)._copy(request)
    answered.set()
    assert refusal.value.code == "unavailable"


async def test_a_probe_that_is_cancelled_closes_its_file_after_its_write(disk, tmp_path, monkeypatch):
    writing, left, was_open = threading.Event(), threading.Event(), asyncio.Queue()
    loop, disk.free_bytes = asyncio.get_running_loop(), lambda: 1 << 40

    def sync(file):
        writing.set()
        left.wait(10)
        loop.call_soon_threadsafe(was_open.put_nowait, not file.closed)

    monkeypatch.setattr(os, "fdatasync", sync)
    request = Mock(read=AsyncMock(return_value=msgspec.msgpack.encode(Probe(1, 1 << 30))))
    handler = asyncio.create_task(ProbeService(tmp_path, disk)._probe_disk(request))
    await asyncio.to_thread(writing.wait, 10)
    handler.cancel()
    await asyncio.wait([handler])
    left.set()
    assert await was_open.get()


def make_read_only(monkeypatch):
    fail_for(monkeypatch, os, "open", errno.EROFS, lambda _, flags, *mode: flags & (os.O_WRONLY | os.O_RDWR))
    for function in ("unlink", "utime", "rename"):
        monkeypatch.setattr(os, function, failing(errno.EROFS))


def test_a_pack_whose_index_can_be_neither_read_nor_written_is_examined_once(disk, tmp_path, monkeypatch):
    disk.write("5c", blobs := blobs_of(range(3)))
    disk, inode = restarted(tmp_path), (tmp_path / "blobs/5c/index").stat().st_ino
    monkeypatch.setattr(lines, "examine", examine := Mock(wraps=lines.examine))
    monkeypatch.setattr("slicefarm.store.keeping.disk._KEEP_INDEX_S", -1)
    fail_for(monkeypatch, Path, "read_bytes", errno.EIO, lambda path: path.stat().st_ino == inode)
    fail_for(monkeypatch, os, "preadv", errno.EIO, lambda file, *_: os.fstat(file).st_ino == inode)
    make_read_only(monkeypatch)
    for _ in range(2):
        assert disk.summary("5c") not in ("", UNREADABLE)
        disk.forget_idle_indexes()
    with pytest.raises(Problem, match="Read-only"):
        disk.drop("5c", [NAME], disk.listing("5c").ticket)
    assert set(disk.in_order("5c")) == set(held(disk)) == set(blobs) and examine.call_count == 1


def long_blob(name):
    return bytes(pack_blocks(name, random.Random(0).randbytes(10_000), 10_000, 1))


def test_a_pack_that_fails_through_the_cache_is_examined_on_the_medium(disk, tmp_path, monkeypatch):
    (tmp_path / "blobs/5c/index").unlink()
    monkeypatch.setattr(os, "pread", failing(errno.EIO))
    monkeypatch.setattr(fcntl, "fcntl", Mock())  # The tests' file system may have no direct reads.
    assert restarted(tmp_path).listing("5c").sound == {NAME}


def test_a_pack_of_which_nothing_can_be_read_does_not_pass_for_empty(disk, tmp_path, monkeypatch):
    (tmp_path / "blobs/5c/index").unlink()
    for function in ("pread", "preadv"):
        monkeypatch.setattr(os, function, failing(errno.EIO))
    assert restarted(tmp_path).summary("5c") == UNREADABLE


@pytest.mark.parametrize("part", ["line", "end"])
def test_a_bad_sector_in_a_pack_that_lacks_its_index_costs_one_blob_and_erases_nothing(tmp_path, monkeypatch, part):
    disk, blobs = restarted(tmp_path), {name: long_blob(name) for name in blobs_of(range(8))}
    for name, blob in blobs.items():
        disk.write("5c", {name: blob})
    pack, index = tmp_path / "blobs/5c/pack", tmp_path / "blobs/5c/index"
    hit, inode = list(lines.parse(index.read_bytes()))[2], pack.stat().st_ino
    bad, content, pread = hit.start if part == "line" else hit.offset + hit.size - 1, pack.read_bytes(), os.pread
    index.unlink()

    def read_up_to_it(file, size, at):
        if os.fstat(file).st_ino != inode or not at <= bad < at + size:
            return pread(file, size, at)
        return pread(file, bad // 4096 * 4096 - at, at) if at < bad // 4096 * 4096 else failing(errno.EIO)()

    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", read_up_to_it)
        fail_for(patch, os, "preadv", errno.EIO, lambda _, into, at: at <= bad < at + len(into[0]))
        disk = restarted(tmp_path)
        assert disk.listing("5c").sound == blobs.keys() - {hit.name}
        disk.drop("5c", [next(iter(blobs))], disk.listing("5c").ticket)
    assert pack.read_bytes()[hit.start :] == content[hit.start :]
    listing = restarted(tmp_path).listing("5c")
    assert hit.name in (listing.sound if part == "line" else listing.damaged)


def test_a_disk_that_hangs_gives_copies_up_and_a_drop_that_is_stuck_holds_up_no_other_scan(disk, monkeypatch):
    for scan_id in ("6d", "7e"):
        disk.write(scan_id, {NAME: BLOB})
    stuck, thawed, sync = threading.Event(), threading.Event(), os.fdatasync
    disk.pulse = Pulse(disk.pulse._folder, clock := Mock(return_value=0))
    monkeypatch.setattr(os, "fdatasync", lambda file: (stuck.set(), thawed.wait(20), sync(file)))
    with ThreadPoolExecutor() as threads:
        for work in (disk.pulse.try_a_write, lambda: disk.drop("5c", [NAME], disk.listing("5c").ticket)):
            stuck.clear()
            threads.submit(work)
            stuck.wait()
        clock.return_value = 10
        try:
            assert disk.summary("5c") == UNREADABLE
            with pytest.raises(Problem, match="not finished a write"):
                disk.drop("6d", [NAME], disk.listing("6d").ticket)
            with pytest.raises(Problem, match="not finished a write"):
                disk.erase("7e")
            disk.recall_given_up()
            assert (disk.summary("6d"), disk.summary("7e")) == ("", "")
        finally:
            thawed.set()
    disk.recall_given_up()
    assert (disk.names("5c"), disk.names("6d"), disk.names("7e")) == (set(), {NAME}, {NAME})


def test_a_disk_that_fails_a_drop_stops_listing_the_copy_and_tries_again_later(disk, monkeypatch):
    monkeypatch.setattr("slicefarm.store.keeping.disk.time", clock := SimpleNamespace(monotonic=lambda: 0))
    with monkeypatch.context() as patch:
        patch.setattr(os, "pwrite", failing(errno.EIO))
        with pytest.raises(Problem, match="Input/output"):
            disk.drop("5c", [NAME], disk.listing("5c").ticket)
    disk.recall_given_up()
    assert disk.summary("5c") == ""
    clock.monotonic = lambda: 60
    disk.recall_given_up()
    assert disk.names("5c") == {NAME}


def test_the_remains_of_a_copy_have_zeros_for_a_bad_page_and_replace_no_copy(disk, monkeypatch):
    name, content = "flats.1.ab", b"\1" * 20_000
    disk.write("6d", {name: content})
    with monkeypatch.context() as patch:
        fail_for(patch, os, "pread", errno.EIO, lambda _, size, offset: offset <= 8192 < offset + size)
        patch.setattr(os, "preadv", failing(errno.EIO))
        remains = disk.remains("6d", name)
    assert (len(remains), remains.count(0)) == (len(content), 4096)
    for each in (name, NAME):
        disk.keep_remains("5c", each, remains)
    listing = disk.listing("5c")
    assert (listing.sound, listing.damaged, disk.remains("5c", name)) == ({NAME}, {name}, remains)


@pytest.mark.parametrize("reads_fail", [True, False])
async def test_a_disk_that_fails_writes_and_reads_lists_nothing_from_memory(disk, monkeypatch, reads_fail):
    monkeypatch.setattr("slicefarm.store.keeping.pulse._EVERY_S", 0.001)
    disk.write("ab", {NAME: BLOB})
    (stamp := disk.folder / "stamp").write_text("5")
    sound, failing = disk.summary("ab"), Mock(side_effect=OSError(errno.EIO, "Input/output error"))
    with ThreadPoolExecutor(2) as threads, contextlib.ExitStack() as stack:
        stack.callback(asyncio.create_task(disk.pulse.run(threads, stamp)).cancel)
        with monkeypatch.context() as dead:
            for function in ["preadv"] * reads_fail + ["fdatasync"]:
                dead.setattr(os, function, failing)
            await asyncio.to_thread(eventually, lambda: disk.pulse.trouble)
            assert disk.summary("ab") == (UNREADABLE if reads_fail else sound)
        await asyncio.to_thread(eventually, lambda: not disk.pulse.trouble)
    assert disk.summary("ab") == sound


def test_many_drops_that_fail_in_one_outage_put_the_next_try_off_no_further_than_one(disk, monkeypatch):
    monkeypatch.setattr("slicefarm.store.keeping.disk.time", clock := SimpleNamespace(monotonic=lambda: 0))
    for scan_id in (scan_ids := [f"{number}a" for number in range(8)]):
        disk.write(scan_id, {NAME: BLOB})
    with monkeypatch.context() as patch:
        patch.setattr(os, "pwrite", failing(errno.EIO))
        for scan_id in scan_ids:
            with pytest.raises(Problem, match="Input/output"):
                disk.drop(scan_id, [NAME], disk.listing(scan_id).ticket)
    clock.monotonic = lambda: 5
    disk.recall_given_up()
    assert all(disk.names(scan_id) == {NAME} for scan_id in scan_ids)
