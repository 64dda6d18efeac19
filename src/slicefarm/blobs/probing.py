"""Timing a short stream of bytes, to a disk or over the link."""

import functools
import os
import time
from collections.abc import Awaitable, Callable

from slicefarm.model.messages import Probe, Probed

MOST_PIECE_BYTES = 4 << 20
_FIRST_PIECE_BYTES = 16 << 10
_GROWTH = 4


@functools.cache
def noise() -> memoryview:
    """Nothing on the way can compress it."""
    return memoryview(os.urandom(MOST_PIECE_BYTES // 16) * 16)


async def timed(probe: Probe, move: Callable[[int], Awaitable[object]]) -> Probed:
    """`move` takes a number of bytes. Pieces grow as far as the time allows, so a slow path is soon free again."""
    await move(1)  # It may have to connect, or to make a file.
    began, moved, size, took_s = time.monotonic(), 0, _FIRST_PIECE_BYTES, 0.0
    while took_s < probe.seconds and moved < probe.most_bytes:
        await move(size)
        moved, took_s = moved + size, time.monotonic() - began
        size = max(_FIRST_PIECE_BYTES, min(_GROWTH * size, MOST_PIECE_BYTES, int(moved / took_s * probe.seconds / 3)))
    return Probed(moved, took_s)
