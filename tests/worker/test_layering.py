"""Whatever goes wrong with a slice's layers only makes it go whole."""

from types import SimpleNamespace

from slicefarm.blobs.protocol import Priority
from slicefarm.model.errors import invalid
from slicefarm.worker.pairs import Pairs


class StoresWithoutTheirPeer:
    def is_down(self, store):
        return False

    def crowding(self, store):
        return 1

    async def join_parts(self, store, peer, scan_id, parts, priority):
        raise invalid("'b' is no peer of this store.")


async def test_a_slice_whose_last_layer_is_refused_for_good_goes_whole():
    layer = SimpleNamespace(name="layers.0.0", digest="0", blob=b"")
    assert await Pairs(StoresWithoutTheirPeer(), None).join("0a", [layer], ("a", "b"), Priority.BULK) is None
