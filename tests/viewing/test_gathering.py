import gc
import tracemalloc
from types import SimpleNamespace

from slicefarm.model.looking import Box, Held, Located, Look
from slicefarm.store.viewing.gathering import Gatherer


async def test_voxels_that_were_served_are_freed_without_a_collection():
    box, held = Box((0, 0, 0), (2, 512, 512)), [Held(row, "id", "blob", (store,)) for row, store in enumerate("ab")]

    async def locate(_):
        return Located("term", 0, held, ["a", "b"], set(), "running", 512)

    async def ask(_, piece):
        return bytes(4 * 512 * 512 * len(piece.slices))

    async def run_briefly(work, _):
        return work()

    cutter = SimpleNamespace(has_plane=lambda _: False, threads=SimpleNamespace(run_briefly=run_briefly))
    gatherer = Gatherer("a", cutter, locate, ask)
    gc.disable()
    tracemalloc.start()
    try:
        for _ in range(30):
            assert len(await gatherer.gather(Look("g/s", "id", None, None, box, None), box)) == 4 * box.voxels
        assert tracemalloc.get_traced_memory()[0] < 5 * 4 * box.voxels
    finally:
        tracemalloc.stop()
        gc.enable()
