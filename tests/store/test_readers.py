"""A store's reader service, on a real disk."""

import asyncio
import contextlib
import errno
import io
import shutil
import threading
from pathlib import Path
from unittest.mock import AsyncMock

import aiohttp
import numpy as np
import pytest
from aiohttp.test_utils import make_mocked_request

from checker.lab.copies import StoredCopy
from slicefarm.archive.folder import FolderArchive
from slicefarm.blobs.batches import LABEL_HEADER, BlobBatch
from slicefarm.blobs.format import pack_blocks
from slicefarm.blobs.forms import BLOSC_MAGIC
from slicefarm.blobs.pictures import reduced
from slicefarm.blobs.protocol import DRAWS_STREAKS, Link, Priority
from slicefarm.blobs.slices import pack_sectors, slice_digest, unpack_slice
from slicefarm.engine.sectors import codec
from slicefarm.model.config import ClusterConfig
from slicefarm.model.credentials import Credentials
from slicefarm.model.nodes import LedgerNode, Node, StoreNode
from slicefarm.net.accepting import accepting
from slicefarm.net.front import Front, Streamed
from slicefarm.net.threads import Threads
from slicefarm.store.archiving.source import ArchiveSource
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.keeping.pack import Extent
from slicefarm.store.serving.readers import Previews, ReaderService
from tests.engine.test_sector_codec import decoded, golden, with_streaks

SCAN, BLOB = "ab", "slices.0.cd"
IMAGE = np.random.default_rng(0).random((1100, 1100), np.float32)
CONFIG = ClusterConfig(
    secret="s" * 32,
    ledgers=[LedgerNode(name="ledger", port=1, data_dir="")],
    coordinators=[Node(name="coordinator", port=2, data_dir="")],
    stores=[StoreNode(name=name, machine=name, port=3, data_dir="") for name in ("here", "there")],
)


@pytest.fixture
def disk(tmp_path):
    disk, file = Disk(tmp_path, lambda _: None, lambda _: None), io.BytesIO()
    np.save(file, IMAGE)
    disk.write(SCAN, {BLOB: pack_blocks(BLOB, file.getvalue())})
    return disk


@contextlib.asynccontextmanager
async def served(service, port):
    node, front = Node(name="here", port=port, data_dir=""), Front(service.routes(), [])
    with accepting(node, lambda accepted: front.adopt(accepted, None)):
        async with contextlib.aclosing(front), aiohttp.ClientSession(node.url) as client:
            yield client


@pytest.fixture
async def read(disk, tmp_path, unused_tcp_port):
    """The picture at this size, or None if the reader is sent to the other store."""

    async def read(size, holders=("here", "there"), archived=False):
        path = Link(SCAN, BLOB, list(holders), {}, size, archived).path(Credentials(CONFIG.secret).links)
        reply = await client.get(path, allow_redirects=False)
        return None if reply.status == 307 else np.load(io.BytesIO(await reply.read()))

    with Threads(2) as pool:
        archive = ArchiveSource(FolderArchive(tmp_path / "archive"), lambda _: None)
        async with served(
            ReaderService(CONFIG, disk, Previews(), pool, AsyncMock(), archive), unused_tcp_port
        ) as client:
            yield read


async def test_each_size_gets_its_own_picture_also_from_the_cache(read):
    for size in (1, 256, 1099, 1100, 5000, None) * 2:
        np.testing.assert_array_equal(await read(size), reduced(IMAGE, size or 1100))


async def test_both_a_new_reader_and_the_rest_of_a_large_slice_wait_for_their_turns(disk, unused_tcp_port):
    asked = asyncio.Queue()

    @contextlib.asynccontextmanager
    async def step(priority):
        asked.put_nowait((priority, granted := asyncio.Event()))
        await granted.wait()
        yield

    path = Link(SCAN, BLOB, ["here"], {}).path(Credentials(CONFIG.secret).links)
    with Threads(2) as pool:
        service = ReaderService(CONFIG, disk, Previews(), pool, AsyncMock(), step=step)
        async with served(service, unused_tcp_port) as client:
            beginning = asyncio.ensure_future(client.get(path))
            priority, granted = await asked.get()
            assert priority is Priority.NEW_READ and not beginning.done()
            granted.set()
            with contextlib.closing(await beginning) as reply:
                assert (await asked.get())[0] is Priority.READING
                assert reply.content.total_bytes < reply.content_length


async def test_an_erased_slice_is_not_served_from_the_cache(read, disk):
    assert await read(256) is not None
    disk.erase(SCAN)
    assert await read(256) is None


async def test_a_damaged_slice_is_never_reduced(read, tmp_path):
    file = StoredCopy(tmp_path / "blobs" / SCAN, BLOB)
    file.write_bytes(file.read_bytes()[:-9] + bytes(9))
    assert await read(256) is None


async def test_a_store_that_lost_its_copy_tries_the_other_store_before_the_archive(read, tmp_path, disk):
    (folder := tmp_path / "archive" / SCAN).mkdir(parents=True)
    (folder / BLOB).write_bytes(disk.read_whole(SCAN, BLOB))
    shutil.rmtree(tmp_path / "blobs")
    assert await read(None) is None
    np.testing.assert_array_equal(await read(None, holders=["here"]), IMAGE)
    np.testing.assert_array_equal(await read(None, archived=True), IMAGE)


async def test_an_empty_folder_does_not_hide_the_archive_while_its_index_is_not_in_memory(read, tmp_path, disk):
    (folder := tmp_path / "archive" / SCAN).mkdir(parents=True)
    (folder / BLOB).write_bytes(disk.read_whole(SCAN, BLOB))
    disk.drop(SCAN, [BLOB], disk.listing(SCAN).ticket)
    disk._in_use.clear()
    np.testing.assert_array_equal(await read(None, archived=True), IMAGE)


def test_the_pictures_used_last_are_kept_within_the_limit():
    pictures = Previews(limit_bytes=25)
    for name in "abc":
        pictures.keep(SCAN, name, bytes(10))
        pictures.get(SCAN, "a")
    assert [name for name in "abc" if pictures.get(SCAN, name)] == ["a", "c"]


def test_pictures_go_once_their_scan_has_ended_and_nobody_looks():
    now_s, scans = 0.0, ("active", "watched", "ended")
    pictures = Previews(clock=lambda: now_s)
    for scan in scans:
        pictures.keep(scan, "a", bytes(10))
    now_s = 20.0
    pictures.expire(lambda scan: scan == "active")
    assert pictures.get("watched", "a")
    now_s = 40.0
    pictures.expire(lambda scan: scan == "active")
    assert [scan for scan in scans if pictures.get(scan, "a")] == ["active", "watched"]


@pytest.mark.parametrize("cancellations", [1, 3])
async def test_a_reader_who_leaves_closes_no_descriptor_under_a_thread(disk, monkeypatch, cancellations):
    reading, left, outcomes, read_at = threading.Event(), threading.Event(), [], Extent.read_at

    def slowly(extent, *where, **how):
        reading.set()
        left.wait(10)
        outcomes.append(Path(f"/proc/self/fd/{extent.descriptor}").resolve().name)
        return read_at(extent, *where, **how)

    monkeypatch.setattr(Extent, "read_at", slowly)
    link = Link(SCAN, BLOB, ["here"], {}, packed_with=[]).path(Credentials(CONFIG.secret).links).split("/")[2]
    with Threads(1) as pool:
        request = make_mocked_request("GET", "/", match_info={"link": link})
        handler = asyncio.create_task(ReaderService(CONFIG, disk, Previews(), pool, AsyncMock())._get(request))
        await asyncio.to_thread(reading.wait, 10)
        for _ in range(cancellations):
            handler.cancel()
            await asyncio.sleep(0.01)
        left.set()
        await asyncio.wait([handler])
    assert handler.cancelled() and set(outcomes) == {"pack"}


async def test_a_failure_of_the_readers_connection_is_no_damage(disk, monkeypatch):
    monkeypatch.setattr(Streamed, "prepare", AsyncMock(side_effect=OSError(errno.EIO, "On the wire")))
    link = Link(SCAN, BLOB, ["here"], {}).path(Credentials(CONFIG.secret).links).split("/")[2]
    with Threads(1) as pool, pytest.raises(OSError, match="On the wire"):
        request = make_mocked_request("GET", "/", match_info={"link": link})
        await ReaderService(CONFIG, disk, Previews(), pool, AsyncMock())._get(request)
    assert disk.listing(SCAN).sound == {BLOB}


@pytest.mark.parametrize("size", [None, 256])
async def test_an_archive_may_take_any_time_over_a_slice_while_it_answers(read, disk, tmp_path, monkeypatch, size):
    def get_range(_, key, size_bytes, offset):
        asyncio.run_coroutine_threadsafe(asyncio.sleep(0.4), loop).result(60)
        return blob[offset : offset + size_bytes]

    monkeypatch.setattr("slicefarm.store.archiving.source._TIMEOUT_S", 0.6)
    blob, loop = bytes(disk.read_whole(SCAN, BLOB)), asyncio.get_running_loop()
    monkeypatch.setattr(disk, "has", lambda *_: False)
    monkeypatch.setattr(FolderArchive, "get_range", get_range)
    np.testing.assert_array_equal(await read(size, archived=True), reduced(IMAGE, size or 1100))


@pytest.mark.parametrize("headers", [{}, DRAWS_STREAKS], ids=["0.10.0", "draws"])
async def test_only_a_reader_that_cannot_draw_streaks_gets_such_slices_as_pixels(disk, unused_tcp_port, headers):
    def stored(row, closing):
        digest = slice_digest(decoded(sectors, closing))
        packed = pack_sectors(f"slices/{row}", [*sectors, codec.packed(closing)], closing.columns, "", digest)
        disk.write(SCAN, {packed.name: packed.blob})
        return packed

    async def read(first, *others):
        link = Link(SCAN, first.name, ["here"], {}, packed_with=[other.name for other in others])
        reply = await client.get(link.path(Credentials(CONFIG.secret).links), headers=headers)
        blobs = BlobBatch.checked(reply.headers[LABEL_HEADER], await reply.read()).blobs
        return {name: bytes(blob) for name, blob in blobs.items()}

    sectors, closing = golden()
    plain, streaked, other = stored(1, closing), stored(2, with_streaks(closing)), stored(3, closing)
    with Threads(2) as pool:
        async with served(ReaderService(CONFIG, disk, Previews(), pool, AsyncMock()), unused_tcp_port) as client:
            together, alone = await read(plain, streaked, other), (await read(streaked))[streaked.name]
    assert together == {each.name: each.blob for each in (plain, streaked, other) if headers or each != streaked}
    assert alone == streaked.blob if headers else alone.startswith(BLOSC_MAGIC)
    assert slice_digest(unpack_slice(streaked.name, alone)) == streaked.digest
