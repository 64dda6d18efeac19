"""Stores that keep slices' parts on real disks, and pass them to each other."""

import asyncio
import contextlib
import shutil
from types import SimpleNamespace

import pytest
from yarl import URL

from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.client import Stores
from slicefarm.blobs.parts import joined as joined_parts
from slicefarm.blobs.parts import renamed
from slicefarm.blobs.protocol import Priority
from slicefarm.blobs.slices import pack_slice, unpack_slice
from slicefarm.engine.rounding import rounded
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.threads import Threads
from slicefarm.store import _native
from slicefarm.store.joining import parts
from slicefarm.store.keeping.blob_source import NoCopyError
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.saving.copies import CopyWriter
from tests.blobs.test_layers import joined, packed_layers
from tests.blobs.test_layers import layer as layer_of
from tests.blobs.test_slices import noise
from tests.coordinator.stage import config
from tests.store.test_copies import no_drains
from tests.store.test_disk import blobs_of

SCAN = "5c"
FIRST, SECOND, LAST = LAYERS = packed_layers([rounded(share * noise(300), 1e-4) for share in (0.8, 0.9, 1)])


class Wires(Stores):
    """Takes each request straight to the store's handler."""

    def __init__(self, folder, pool):
        super().__init__(None, config(), "tier")
        self.folder, self.pool, self.disks, self.services, self.sent, self.cut_off = folder, pool, {}, {}, [], set()
        for name in self.members:
            self.restart(name)

    def restart(self, name):
        self.disks[name] = disk = Disk(self.folder / name, on_write=print, on_bad_copy=print)
        writer = CopyWriter(self.members[name], disk, self, no_drains(), self.pool)
        receiver = SimpleNamespace(receiving=lambda request: contextlib.nullcontext((SCAN, request.batch)))
        self.services[name] = parts.PartService(name, disk, writer, receiver, self)

    async def put(self, store, path, blob, priority=None):
        if store in self.cut_off:
            raise unavailable("It is down.")
        self.sent.append((store, len(blob)))
        _, way, _, label = (url := URL(path)).parts
        handler = next(each.handler for each in self.services[store].routes() if each.path.startswith(f"/{way}"))
        return (await handler(SimpleNamespace(batch=BlobBatch.checked(label, b"".join(blob)), query=url.query))).body

    async def send(self, way, *layers, peer="s1"):
        put = self.put_parts if way == "/layers" else self.join_parts
        part = dict([joined_parts([(layer.name, layer.blob) for layer in layers])])
        return sorted(*await put("s0", peer, SCAN, part, Priority.EARLY))

    def pack(self, store):
        return self.folder / store / "blobs" / SCAN / "pack"

    def copies(self):
        held = ((store, disk, name) for store, disk in self.disks.items() for name in disk.names(SCAN, reread=True))
        return {store: (name, bytes(disk.read_whole(SCAN, name))) for store, disk, name in held}

    def damage(self, store):
        with self.pack(store).open("r+b") as pack:
            pack.seek(pack.read().index(FIRST.blob[1000:1100]))
            pack.write(bytes(100))


@pytest.fixture
def stores(tmp_path):
    with Threads(2) as pool:
        yield Wires(tmp_path, pool)


async def assert_joins(stores, holders=("s0", "s1")):
    assert await stores.send("/joins", LAST) == list(holders)
    assert stores.copies() == dict.fromkeys(holders, joined(LAYERS))


async def test_two_stores_keep_each_part_and_join_them(stores):
    for layer in (FIRST, SECOND):
        assert await stores.send("/layers", layer) == ["s0", "s1"]
        assert stores.services["s1"].read(SCAN, layer.name) == layer.blob
    assert not stores.copies()
    await assert_joins(stores)


async def test_the_parts_of_many_rows_share_a_request_and_a_sync(stores, monkeypatch):
    syncs, append, rows = [], _native.append, range(20)
    monkeypatch.setattr(_native, "append", lambda *how: syncs.append(append(*how)))
    tops = [rounded(share * noise(60), 1e-4) for share in (0.8, 1)]
    early = [pack_slice(f"layers/{row}", *tops[0]) for row in rows]
    last = [layer_of(row, tops[1], early[0], tops[0].image) for row in rows]
    await stores.put_parts("s0", "s1", SCAN, {part.name: part.blob for part in early[1:]}, Priority.EARLY)
    assert len(stores.sent) == len(syncs) == 2
    holders = await stores.join_parts("s0", "s1", SCAN, {part.name: part.blob for part in last}, Priority.BULK)
    assert list(map(len, holders)) == [0] + [2] * 19 and len(syncs) == 4
    stores.pack("s1").with_name("index").unlink()
    stores.restart("s1")
    for name in (renamed(part.name, "slices") for part in last[1:]):
        assert (unpack_slice(name, stores.disks["s1"].read_whole(SCAN, name)) == tops[1].image).all()


@pytest.mark.parametrize("sends", ["0 0 1 1 0", "01 1 0", "0 01 01", "0"])
async def test_repeated_and_overlapping_parts_are_kept_once(stores, sends):
    for places in sends.split():
        assert await stores.send("/layers", *(LAYERS[int(place)] for place in places)) == ["s0", "s1"]
    await asyncio.gather(stores.send("/joins", SECOND, LAST), stores.send("/joins", *LAYERS))
    assert stores.pack("s0").read_bytes().count(FIRST.blob[1000:1100]) == 1
    await assert_joins(stores)


async def test_drafts_outlast_restarts(stores):
    for layer in (FIRST, SECOND):
        assert await stores.send("/layers", layer) == ["s0", "s1"]
        for store in ("s0", "s1", "s0"):
            stores.restart(store)
            stores.disks[store].write(SCAN, frames := blobs_of([1]))
            stores.disks[store].drop(SCAN, list(frames), stores.disks[store].listing(SCAN).ticket)
    await assert_joins(stores)
    assert len(stores.sent) == 2 * len(LAYERS)


async def test_notes_whose_pack_is_gone_are_no_fault_of_the_disk(stores):
    await stores.send("/layers", FIRST)
    shutil.rmtree(stores.pack("s0").parent)  # As when its scan is erased just before a restart.
    stores.restart("s0")
    assert not stores.disks["s0"].complaints.recent
    await stores.send("/layers", SECOND)
    await assert_joins(stores)


async def test_old_notes_claim_no_room_that_has_become_a_slice_and_leave_no_stray_bytes(stores, caplog):
    await stores.send("/layers", FIRST)
    old = (notes := stores.folder / "s0" / "drafts" / SCAN).read_bytes()
    await stores.send("/layers", SECOND)
    other = packed_layers([rounded(share * noise(300), 1e-4) for share in (0.8, 0.80001)])
    for _ in range(2):
        notes.write_bytes(old)
        stores.restart("s0")
        await stores.send("/joins", *other)
        assert stores.copies() == dict.fromkeys(["s0", "s1"], joined(other))
    notes.write_bytes(old)
    stores.restart("s0")
    with pytest.raises(Problem):
        await stores.send("/layers", SECOND, peer="")
    assert stores.copies()["s0"] == joined(other) and "nothing describes" not in caplog.text


@pytest.mark.parametrize("victim", ["s0", "s1"])
@pytest.mark.parametrize("loss", ["disk", "notes", "bytes"])
@pytest.mark.parametrize("after", [1, 2])
async def test_a_store_that_lost_its_draft_gets_it_from_the_other(stores, victim, loss, after):
    for count, layer in enumerate((FIRST, SECOND), 1):
        assert await stores.send("/layers", layer)
        if count == after:
            notes = stores.folder / victim / "drafts" / SCAN
            {
                "disk": lambda: shutil.rmtree(stores.folder / victim),
                "notes": lambda notes=notes: notes.write_bytes(notes.read_bytes().replace(b"360128", b"360129")),
                "bytes": lambda: stores.damage(victim),
            }[loss]()
            stores.restart(victim)
    await assert_joins(stores)
    assert len(stores.sent) > 2 * len(LAYERS)


async def test_a_store_that_was_away_gets_only_what_it_missed(stores):
    await stores.send("/layers", FIRST)
    stores.cut_off = {"s1"}
    assert await stores.send("/layers", SECOND) == ["s0"]
    stores.cut_off, stores.sent = set(), []
    await assert_joins(stores)
    assert max(size for _, size in stores.sent) <= len(SECOND.blob) + len(LAST.blob)


async def test_a_third_store_gets_all_of_a_slice_whose_second_is_lost(stores):
    await stores.send("/layers", FIRST, SECOND)
    stores.cut_off = set(stores.members) - {"s0", "s2"}
    await assert_joins(stores, ("s0", "s2"))


async def test_a_layer_without_its_base_or_with_a_wrong_peer_is_refused(stores):
    await stores.send("/layers", FIRST)
    for route, layer, peer, status in [
        ("/layers", LAST, "s1", 503),
        ("/joins", LAST, "s1", 503),
        ("/joins", pack_slice("layers/7", noise(30)), "s1", 422),
        ("/joins", SECOND, "s0", 422),
    ]:
        with pytest.raises(Problem) as refusal:
            await stores.send(route, layer, peer=peer)
        assert refusal.value.status == status
    assert not stores.copies()


async def test_a_draft_that_was_damaged_is_never_passed_on_or_served(stores):
    await stores.send("/layers", FIRST, peer="")
    stores.damage("s0")
    with pytest.raises(Problem) as refusal:
        await stores.send("/joins", SECOND)
    assert refusal.value.status == 503 and not any(stores.disks[store].names(SCAN) for store in ("s1", "s2"))
    with pytest.raises(NoCopyError):
        stores.disks["s0"].read_whole(SCAN, joined([FIRST, SECOND])[0])


async def test_unused_layers_give_their_room_back_once_their_scan_is_over(stores, monkeypatch):
    monkeypatch.setattr(parts, "_UNUSED_S", 0)
    await stores.send("/layers", FIRST)
    expiring = asyncio.create_task(stores.services["s0"].keep_expiring(lambda _: False))
    async with asyncio.timeout(30):
        while stores.pack("s0").exists() and FIRST.blob[-100:] in stores.pack("s0").read_bytes():
            await asyncio.sleep(0.05)
    expiring.cancel()
    with pytest.raises(NoCopyError):
        stores.services["s0"].read(SCAN, FIRST.name)


async def test_a_nearly_full_disk_takes_no_layers(stores):
    stores.disks["s0"].last_free_bytes = 5 * len(FIRST.blob)
    with pytest.raises(Problem, match="no room"):
        await stores.send("/layers", FIRST, peer="")
    assert await stores.send("/layers", FIRST) == ["s1"]


async def test_a_part_whose_peer_has_left_is_kept_by_one_store(stores):
    await stores.send("/layers", FIRST, peer="nobody")
    await stores.send("/layers", SECOND, peer="nobody")
    await stores.send("/joins", LAST, peer="nobody")
    assert len(stores.copies()) == 2
