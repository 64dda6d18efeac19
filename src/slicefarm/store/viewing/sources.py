"""Where slices come from: this store's disk, the stores, or the archive. Any of them may hang.

Each has places of its own, so a wait for one holds nothing that reads from another need.
"""

import asyncio
import contextlib
import math
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from concurrent.futures import Executor
from pathlib import Path

import numpy as np

from slicefarm.blobs.format import Bytes
from slicefarm.model.errors import Problem
from slicefarm.net.pool import SILENCE_S

Place = tuple[str, int, int]
"""A file, and a blob's offset and size in it. The size is 0 if the store knows of no such place."""

SLOW_FAILURE_S = 0.8 * SILENCE_S
"""What fails only after so long has met silence. Damage shows at once."""
_DISK_S, _PIECE_BYTES = 10.0, 8 << 20


class SilentError(Problem):
    """It holds for all slices of a source, so asking for the next one would only cost the same wait."""

    def __init__(self, detail: str) -> None:
        super().__init__(503, "unavailable", detail)


class Source:
    def __init__(self, places: int) -> None:
        self._places, self._silent_at, self._why = asyncio.Semaphore(places), -math.inf, ""

    @contextlib.asynccontextmanager
    async def blob(self, read: Callable[[], Awaitable[Bytes]]) -> AsyncIterator[Bytes]:
        """It keeps its place until the block ends. A read that meets silence fails those in the queue too."""
        came_at = time.monotonic()
        async with self._places:
            if came_at < self._silent_at:
                raise SilentError(self._why)
            began_at = time.monotonic()
            try:
                blob = await read()
            except (Problem, TimeoutError) as error:
                if time.monotonic() - began_at < SLOW_FAILURE_S:
                    raise
                self._silent_at, self._why = time.monotonic(), str(error) or "Its disk does not answer."
                raise SilentError(self._why) from error
            yield blob


async def read_place(threads: Executor, path: str, offset: int, size: int) -> Bytes:
    """In pieces, each with a time limit of its own. What a short file leaves unread fails the blob's checks."""

    def read(start: int) -> None:
        with Path(path).open("rb", buffering=0) as pack:
            os.preadv(pack.fileno(), [blob[start : start + _PIECE_BYTES]], offset + start)

    blob = np.empty(size, np.uint8).data
    for start in range(0, size, _PIECE_BYTES):
        async with asyncio.timeout(_DISK_S):
            await asyncio.wrap_future(threads.submit(read, start))
    return blob
