"""People and programs that read slices while a benchmark runs."""

import asyncio
import random
import time
from collections.abc import Callable

import xxhash

from slicefarm.client import AsyncClient, Problem
from slicefarm.model.api import Publication

_STREAMS = 12
_POLL_S = 0.1
_THINKING_S = 0.5


async def read_slices(client: AsyncClient, scan: str, rows: range) -> dict[int, str]:
    """Reads each of `rows` as soon as it is published. Returns the digests of the bytes that came, by row.

    Raises if they are not what the publication says.
    """
    published: asyncio.Queue[Publication | None] = asyncio.Queue()
    digests: dict[int, str] = {}

    async def follow_feed() -> None:
        after, expected = 0, len(rows)
        while expected > 0:
            for publication in await client.publications(scan, after):
                after = publication.seq
                if publication.row in rows:
                    published.put_nowait(publication)
                    expected -= 1
            await client.wait(scan, _POLL_S)
        for _ in range(_STREAMS):
            published.put_nowait(None)

    async def read() -> None:
        while publication := await published.get():
            digest = xxhash.xxh3_128_hexdigest(await client.slice_file(scan, publication.row))
            if digest != publication.digest or publication.row in digests:
                raise Problem(500, "wrong_slice", f"Slice {publication.row} of {scan} contradicts its publication.")
            digests[publication.row] = digest

    await asyncio.gather(follow_feed(), *(read() for _ in range(_STREAMS)))
    return digests


async def browse(
    client: AsyncClient, newest_scan: Callable[[], str], rows: int, seed: int, durations_s: list[float]
) -> None:
    """Looks at picture after picture until cancelled. A row's popularity is 1 / its distance from the middle."""
    dice = random.Random(seed)
    popularity = [1 / (1 + abs(row - rows // 2)) for row in range(rows)]
    while True:
        await asyncio.sleep(dice.expovariate(1 / _THINKING_S))
        began = time.monotonic()
        try:
            await client.preview(newest_scan(), dice.choices(range(rows), popularity)[0])  # Or the final slice.
        except Problem as problem:
            if problem.code not in ("no_preview", "unknown_scan", "deleted"):
                raise
        else:
            durations_s.append(time.monotonic() - began)
