"""A store's drafts of layered slices, on a real disk. Its peers keep no layers, and take any copy."""

import asyncio
import contextlib
from types import SimpleNamespace

import msgspec
import pytest

from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.client import Stores
from slicefarm.engine.rounding import rounded
from slicefarm.model.errors import Problem, unavailable
from slicefarm.store.joining import parts
from slicefarm.store.keeping.blob_source import NoCopyError
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.saving.copies import CopyWriter
from slicefarm.store.threads import Threads
from tests.blobs.test_layers import joined, packed_layers
from tests.blobs.test_slices import noise
from tests.coordinator.stage import config
from tests.store.test_copies import no_drains

SCAN = "5c"
FIRST, SECOND, LAST = LAYERS = packed_layers([rounded(share * noise(300), 1e-4) for share in (0.8, 0.9, 1)])


class Peers(Stores):
    async def put(self, store, path, body):
        raise unavailable("No layers here.")

    async def put_copy(self, store, scan_id, batch):
        self.copies[store] = bytes(batch.body)


@pytest.fixture
def store(tmp_path):
    async def put(route, layer, peer="s1"):
        handler = next(each.handler for each in service.routes() if each.path.startswith(route))
        request = SimpleNamespace(batch=BlobBatch.of({layer.name: layer.blob}), query={"peer": peer}, path="")
        return sorted(msgspec.msgpack.decode((await handler(request)).body))

    cluster, disk = config(), Disk(tmp_path, on_write=print, on_bad_copy=print)
    (peers := Peers(None, cluster, "tier")).copies = {}
    receiver = SimpleNamespace(receiving=lambda request: contextlib.nullcontext((SCAN, request.batch)))
    with Threads(2) as pool:
        writer = CopyWriter(cluster.stores[0], disk, peers, no_drains(), pool)
        service = parts.PartService("s0", disk, writer, receiver, peers)
        pack = tmp_path / "blobs" / SCAN / "pack"
        yield SimpleNamespace(put=put, service=service, disk=disk, copies=peers.copies, pack=pack)


async def test_a_peer_that_lacks_the_layers_gets_the_joined_slice(store):
    for layer in (FIRST, SECOND):
        assert await store.put("/layers", layer) == ["s0"]
        with store.service.reading(SCAN, layer.name) as read_at:
            assert read_at(len(layer.blob), 0) == layer.blob
    assert not store.disk.names(SCAN)
    assert await store.put("/joins", LAST) == ["s0", "s1"]
    name, blob = joined(LAYERS)
    assert store.disk.names(SCAN) == {name}
    assert bytes(store.disk.read_whole(SCAN, name)) == store.copies["s1"] == blob


async def test_a_layer_without_its_base_or_with_a_wrong_peer_is_refused(store):
    await store.put("/layers", FIRST)
    for route, layer, peer, status in [
        ("/layers", LAST, "s1", 503),
        ("/joins", LAST, "s1", 503),
        ("/joins", FIRST, "s1", 422),
        ("/joins", SECOND, "s0", 422),
        ("/layers", SECOND, "nobody", 422),
    ]:
        with pytest.raises(Problem) as refusal:
            await store.put(route, layer, peer)
        assert refusal.value.status == status
    assert not store.disk.names(SCAN) and not store.copies


async def test_a_draft_that_was_damaged_is_never_passed_on_or_served(store):
    await store.put("/layers", FIRST)
    content = store.pack.read_bytes()
    with store.pack.open("r+b") as pack:
        pack.seek(content.index(FIRST.blob[1000:1100]))
        pack.write(bytes(100))
    with pytest.raises(Problem) as refusal:
        await store.put("/joins", SECOND)
    assert refusal.value.status == 503 and not store.copies
    with pytest.raises(NoCopyError):
        store.disk.read_whole(SCAN, joined([FIRST, SECOND])[0])


async def test_unused_layers_give_their_room_back_once_their_scan_is_over(store, monkeypatch):
    monkeypatch.setattr(parts, "_UNUSED_S", 0)
    await store.put("/layers", FIRST)
    expiring = asyncio.create_task(store.service.keep_expiring(lambda _: False))
    async with asyncio.timeout(30):
        while store.pack.exists() and FIRST.blob[-100:] in store.pack.read_bytes():
            await asyncio.sleep(0.05)
    expiring.cancel()
    with pytest.raises(NoCopyError), store.service.reading(SCAN, FIRST.name):
        pass


async def test_a_nearly_full_disk_takes_no_layers(store):
    store.disk.last_free_bytes = 5 * len(FIRST.blob)
    with pytest.raises(Problem, match="no room"):
        await store.put("/layers", FIRST)
