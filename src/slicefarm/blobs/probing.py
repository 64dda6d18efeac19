"""Timing a short stream of bytes, to a disk or over the link."""

import functools
import os
import time
from collections.abc import Awaitable, Callable

from slicefarm.model.messages.probes import Probe, Probed

MOST_PIECE_BYTES = 4 << 20
_FIRST_PIECE_BYTES = 16 << 10
_GROWTH = 4
_PIECE_SHARE = 0.5


@functools.cache
def noise() -> memoryview:
    """Nothing on the way can compress it."""
    return memoryview(os.urandom(MOST_PIECE_BYTES // 16) * 16)


async def timed(
    probe: Probe, move: Callable[[int], Awaitable[object]], clock: Callable[[], float] = time.monotonic
) -> Probed:
    """`move` takes a number of bytes. Pieces grow until one takes a good part of the time.

    Those before that are not counted, since they show only the latency, or a burst that a throttle allows.
    """
    await move(1)  # It may have to connect, or to make a file.
    began = counted_from = now = clock()
    moved, counted, size, last_size = 0, 0, _FIRST_PIECE_BYTES, 0
    while now - began < probe.seconds and moved < probe.most_bytes:
        if size >= _GROWTH * last_size:
            counted, counted_from = 0, now
        await move(size)
        before, now = now, clock()
        moved, counted, last_size = moved + size, counted + size, size
        growth = min(_GROWTH, _PIECE_SHARE * probe.seconds / (now - before))
        size = min(max(int(growth * size), _FIRST_PIECE_BYTES), MOST_PIECE_BYTES)
    return Probed(counted, now - counted_from)
