"""A wait for one store, one disk or the archive holds up no other view, and ends."""

import asyncio
import os
import time

import pytest
from msgspec.structs import replace

from slicefarm.model.errors import unavailable
from slicefarm.model.looking import Box, Look
from slicefarm.store.viewing import gathering
from tests.viewing.test_planes import HOME, Stores

OTHER = next(name for name in "abc" if name != HOME)


class Troubled(Stores):
    """They also have `g/old`, in an archive that hangs."""

    def __init__(self):
        super().__init__()
        self.down, self.silent_s = set(), {}

    def _cutter(self, store, cache_bytes):
        async def fetch(held):
            if not held.holders or (store not in held.holders and OTHER in self.silent_s and OTHER in held.holders):
                await asyncio.sleep(5)
                raise unavailable("No answer.")
            return await sound(held)

        cutter = super()._cutter(store, cache_bytes)
        sound, cutter._fetch = cutter._fetch, fetch
        return cutter

    async def _locate(self, asked):
        told = replace(await super()._locate(asked), down=set(self.down))
        old = [replace(each, blob=f"old{each.row}", holders=()) for each in told.slices]
        return replace(told, slices=old) if asked.scan == "g/old" else told

    async def _ask(self, store, piece):
        if store in self.silent_s:
            await asyncio.sleep(self.silent_s[store])
            raise unavailable("No answer.")
        return await super()._ask(store, piece)


async def within(work, seconds):
    async with asyncio.timeout(seconds):
        return await work


@pytest.fixture(autouse=True)
def all_bands_are_large(monkeypatch):
    monkeypatch.setattr(gathering, "_SMALL_VOXELS", 0)


async def test_viewers_of_a_hung_archive_hold_up_no_others_and_are_all_refused_after_one_wait_at_each_store():
    stores, boxes = Troubled(), [Box((row, 0, 0), (5, 9, 9)) for row in range(0, 70, 5)]
    looks = (stores.gatherer.gather(Look("g/old", "cd", None, None, box, None), box) for box in boxes)
    refusals = asyncio.gather(*looks, return_exceptions=True)
    await asyncio.sleep(1)
    await within(stores.check(), 1)
    assert {each.status for each in await within(refusals, 25)} == {503}


async def test_a_piece_is_asked_of_the_other_holder_once_its_store_is_called_down():
    (stores := Troubled()).silent_s[OTHER] = 120
    asyncio.get_running_loop().call_later(6, stores.down.add, OTHER)
    await within(asyncio.gather(*(stores.check() for _ in range(20))), 9)


async def test_a_store_that_is_silent_only_to_this_one_costs_one_wait():
    (stores := Troubled()).silent_s[OTHER], began_at = 5, time.monotonic()
    for _ in range(5):
        await stores.check()
    assert time.monotonic() - began_at < 6


async def test_a_home_adopts_its_slices_from_the_stores_that_are_up():
    stores, box = Troubled(), Box((0, 0, 0), (2, 9, 9))
    stores.state, stores.down, stores.silent_s = "complete", {OTHER}, {OTHER: 5}
    await stores.gatherer.gather(Look("g/s", "ab", None, None, box, box.shape), box)
    await asyncio.sleep(4)
    assert all(map(stores.cutters[HOME].has_plane, stores.held))


async def test_a_file_that_hangs_is_given_up_for_the_other_copies(tmp_path):
    async def find(slices):
        return [(str(pipe), 0, 100)] * len(slices)

    os.mkfifo(pipe := tmp_path / "pack")
    (stores := Troubled()).cutters[HOME]._find = find
    try:
        await within(stores.check(), 12)
    finally:
        with pipe.open("r+b", 0):
            pipe.unlink()
