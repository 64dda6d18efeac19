"""A worker fetches from real stores, whose frames are in memory, on disk, damaged or out of reach."""

import asyncio
import contextlib
import threading
from types import SimpleNamespace

import aiohttp
import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from checker.lab.copies import StoredCopy
from slicefarm.archive.folder import FolderArchive
from slicefarm.blobs.bands import pack_frame, row_shape, unpack_bands
from slicefarm.blobs.client import Stores
from slicefarm.blobs.protocol import BandRequest
from slicefarm.model.messages.workers import Usage
from slicefarm.model.nodes import Node
from slicefarm.model.records import Record, blob_name
from slicefarm.net.accepting import accepting
from slicefarm.net.calls import open_session
from slicefarm.net.front import Front
from slicefarm.net.threads import Threads
from slicefarm.store.archiving.source import ArchiveSource
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.keeping.recent import RecentFrames
from slicefarm.store.measuring.tally import Tally
from slicefarm.store.receiving.urgency import Urgency
from slicefarm.store.serving.bands import BandService
from slicefarm.worker.fetching import Fetcher
from slicefarm.worker.known_scan import KnownScan
from tests.coordinator.stage import config, settings

SETTINGS = settings(rows=11, columns=50, angles=20)
FRAMES = np.random.default_rng(0).poisson(900, (SETTINGS.frames, 11, 50)).astype(np.uint16)
NAMES = [blob_name(slot, "abc") for slot in SETTINGS.frame_slots()]
BLOBS = {name: pack_frame(name, frame.data, row_shape(SETTINGS)) for name, frame in zip(NAMES, FRAMES, strict=True)}
ROWS = range(9, 11)


@pytest.fixture
async def stores(tmp_path, unused_tcp_port_factory):
    """Two stores, each with every frame on its disk."""
    made = {}
    async with contextlib.AsyncExitStack() as stack:
        for name in ("s0", "s1"):
            store = made[name] = SimpleNamespace(recent=RecentFrames(), bad=[], urgency=Urgency())
            Disk(tmp_path / name, print, print).write("5c", BLOBS)
            store.disk, store.pool = Disk(tmp_path / name, print, store.bad.append), stack.enter_context(Threads(1))
            store.archive = ArchiveSource(FolderArchive(tmp_path / "archive"), store.bad.append)
            service = BandService(store.recent, store.disk, store.pool, store.urgency, Tally(), store.archive)
            front = await stack.enter_async_context(contextlib.aclosing(Front(service.routes(), [])))
            store.port = unused_tcp_port_factory()
            node = Node(name=name, port=store.port, data_dir="")
            stack.enter_context(accepting(node, lambda accepted, front=front: front.adopt(accepted, None)))
        yield made


@pytest.fixture
async def fetch(stores):
    async def fetch(holders=("s0",), rows=ROWS, scan_id="5c"):
        """The positions that came, all with the right pixels."""
        scan = KnownScan(scan_id, SETTINGS)
        scan.frames = dict.fromkeys(range(len(FRAMES)), Record("abc", holders))
        got = await fetcher.fetch(scan, rows, list(scan.frames))
        pixels = unpack_bands(list(got.values()), range(len(rows)), SETTINGS)
        assert pixels.tobytes() == FRAMES[list(got), rows.start : rows.stop].tobytes()
        return set(got)

    nodes = [replace(node, host="127.0.0.1", port=stores[node.name].port) for node in config().stores[:2]]
    async with open_session("") as session:
        fetcher = Fetcher(Stores(session, replace(config(), stores=nodes), "tier"), Usage())
        yield fetch


@contextlib.asynccontextmanager
async def hung(pool):
    woken = threading.Event()
    hanging = asyncio.create_task(pool.run(woken.wait))
    await asyncio.sleep(0)
    try:
        yield
    finally:
        woken.set()
        await hanging


EVERY = set(range(len(FRAMES)))


async def test_one_answer_takes_frames_from_memory_and_from_disk(stores, fetch):
    stores["s0"].recent.keep("5c", {name: BLOBS[name] for name in NAMES[::3]})
    assert await fetch() == await fetch(rows=range(1)) == await fetch(rows=range(11)) == EVERY
    assert not stores["s0"].bad


async def test_a_hung_disk_holds_up_neither_recent_frames_nor_those_with_another_copy(stores, fetch):
    async with hung(stores["s0"].pool):
        for _ in range(4):
            assert await fetch(("s0", "s1")) == EVERY
        stores["s0"].recent.keep("5c", BLOBS)
        assert await fetch() == EVERY


async def test_a_damaged_copy_is_reported_and_the_other_is_used(stores, fetch, tmp_path):
    copy = StoredCopy(tmp_path / "s0/blobs/5c", NAMES[4])
    copy.write_bytes(copy.read_bytes()[:-3] + b"rot")
    assert await fetch(rows=range(9)) == EVERY and not stores["s0"].bad
    assert await fetch() == EVERY - {4}
    assert stores["s0"].bad and stores["s0"].disk.listing("5c").damaged == {NAMES[4]}
    assert await fetch(("s0", "s1")) == EVERY


async def test_the_worker_refuses_what_was_damaged_in_a_stores_memory(stores, fetch):
    stores["s0"].recent.keep("5c", {NAMES[4]: bytes(BLOBS[NAMES[4]][:-3]) + b"rot", NAMES[5]: BLOBS[NAMES[6]]})
    assert await fetch() == EVERY - {4, 5}
    assert await fetch(("s0", "s1")) == EVERY


async def test_rows_that_a_frame_lacks_are_no_sign_of_damage(stores, fetch):
    stores["s0"].recent.keep("5c", {NAMES[0]: BLOBS[NAMES[0]]})
    assert await fetch(rows=range(9, 12)) == set() and not stores["s0"].bad


async def test_a_busy_disk_reads_for_the_earlier_scan_first(stores, fetch, monkeypatch):
    store, read = stores["s0"], []
    store.disk.write("6d", BLOBS)
    store.urgency.hear(["6d", "5c"])
    read_bands = store.disk.read_bands
    monkeypatch.setattr(store.disk, "read_bands", lambda *asked: read.append(asked[0]) or read_bands(*asked))
    async with hung(store.pool):
        fetches = []
        for scan_id in ("5c", "5c", "6d"):
            fetches.append(asyncio.create_task(fetch(scan_id=scan_id)))
            while len(store.pool._waiting) < len(fetches):
                await asyncio.sleep(0.001)
    assert await asyncio.gather(*fetches) == [EVERY] * 3 and read == ["6d", "5c", "5c"]


async def test_stores_share_the_reading_of_archived_frames_and_use_either_copy(stores, fetch, tmp_path, monkeypatch):
    for folder in ("archive/7e", "archive/second-copies/7e"):
        (tmp_path / folder).mkdir(parents=True)
        for name, blob in BLOBS.items():
            (tmp_path / folder / name).write_bytes(blob)
    asked = []
    read_bands = ArchiveSource.read_bands
    monkeypatch.setattr(ArchiveSource, "read_bands", lambda *some: asked.append(some[0]) or read_bands(*some))
    assert await fetch((), scan_id="7e") == EVERY and set(asked) == {store.archive for store in stores.values()}
    (tmp_path / "archive/7e" / NAMES[2]).unlink()
    assert await fetch((), scan_id="7e") == EVERY and any(store.bad for store in stores.values())


async def test_a_name_that_is_no_blobs_never_becomes_a_path(stores):
    asked = BandRequest("7e", ["../../s0/blobs/5c/pack"], row_shape(SETTINGS), 0, 1)
    url = f"http://127.0.0.1:{stores['s0'].port}/bands"
    async with aiohttp.request("POST", url, data=msgspec.msgpack.encode(asked)) as reply:
        assert not reply.ok and not stores["s0"].bad
