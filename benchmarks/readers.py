"""People and programs that read slices while a benchmark runs."""

import asyncio
import contextlib
import functools
import random
import time
from collections.abc import Callable

from slicefarm.blobs.format import Bytes
from slicefarm.client import AsyncClient, Problem
from slicefarm.client.packed import checked_slice
from slicefarm.client.volumes import require_hope

_THINKING_S = 0.5


async def read_slices(
    client: AsyncClient, scan: str, rows: range, weigh: Callable[[int], object] = int
) -> dict[int, str]:
    """Reads each of `rows` as soon as it is published, and keeps none. Returns the digests of the slices, by row.

    Raises if they are not what the publication says. `weigh` is told each one's packed size.
    """
    settings, digests = (await client.recipe(scan)).settings, {}

    def note(row: int, name: str, blob: Bytes) -> None:
        checked_slice(name, blob)
        weigh(len(blob))
        digests[row] = name.rpartition(".")[2]

    with contextlib.closing(client.slice_reader(scan, settings.slice_bytes)) as reader:
        async for news in reader.follow(rows, functools.partial(require_hope, scan)):
            await reader.fetcher.fetch(news, note)
    feed = [(publication.row, publication.digest) for publication in await client.publications(scan)]
    if sorted(entry for entry in feed if entry[0] in rows) != sorted(digests.items()):
        raise Problem(500, "wrong_slice", f"The slices of {scan} contradict their publications.")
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
