"""Chunks on their way from the viewing process to its store."""

import asyncio
import os
import socket

import pytest

from slicefarm.model.errors import Problem, deleted_scan
from slicefarm.model.looking import Box, Look
from slicefarm.store.viewing.trays import Filler, Trays


class Both:
    """A chunk is its scan's name many times over, and takes as many seconds as its first row."""

    def __init__(self):
        self.fillers, self.made, self.trays = [], [], Trays(self._hand_over)

    def _hand_over(self, descriptors):
        self.fillers.append(Filler(*map(os.dup, descriptors), self._gather))

    async def _gather(self, look, box):
        await asyncio.sleep(box.start[0])
        if look.scan == "gone":
            raise deleted_scan(look.scan)
        self.made.append(look.scan)
        return look.scan.encode() * 100_000

    async def check(self, scan, takes_s=0, era=0):
        look = Look(scan, "ab", None, None, Box((takes_s, 0, 0), (1, 1, 1)), (1, 1, 1))
        assert await self.trays.chunk(look, era) == scan.encode() * 100_000


@pytest.fixture
async def both():
    yield (both := Both())
    for near, _, _ in both.trays._idle:
        near.close()
    await asyncio.sleep(0.1)


async def test_each_gets_its_own_chunk_however_long_that_takes_and_trays_are_used_again(both):
    for _ in range(2):
        await asyncio.gather(*(both.check(str(number), 30 - number) for number in range(20)))
    with pytest.raises(Problem, match="was deleted") as refusal:
        await both.check("gone")
    assert (refusal.value.status, len(both.fillers)) == (410, 20)
    await both.check("new", era=1)
    assert len(both.fillers) == 21


async def test_a_viewer_who_leaves_ends_the_work_and_nobody_else_gets_that_chunk(both):
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(both.check("left", 2), 1)
    await both.check("next", 3)
    assert both.made == ["next"]


async def test_a_process_that_ends_fails_only_the_chunks_under_way(both):
    await both.check("a")
    both.fillers[-1]._far.shutdown(socket.SHUT_RDWR)
    await both.check("b")
    asyncio.get_running_loop().call_later(1, both.fillers[-1]._far.shutdown, socket.SHUT_RDWR)
    with pytest.raises(Problem, match="No answer") as refusal:
        await both.check("c", 3)
    assert refusal.value.status == 503
