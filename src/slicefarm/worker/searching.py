"""Finding a scan's centre, with the engine's own search on frames that are fetched as it asks for them.

It may begin before the scan ends. It then waits for the frames that are still to come.
"""

import asyncio
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from slicefarm import engine
from slicefarm.blobs.bands import unpack_bands
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import CenterSearch
from slicefarm.model.scan import FrameKind
from slicefarm.net.loops import Bell
from slicefarm.worker.fetching import Fetcher, Pixels
from slicefarm.worker.known_scan import KnownScan

_RETRY_S = 0.2
_TRIES = 10
"""Then other scans get their turn to be searched."""


class _AbandonedError(Exception):
    """Unwinds the search's threads, which cannot be cancelled."""


async def search(
    scan: KnownScan, fetcher: Fetcher, wanted: Callable[[], bool], news: Bell
) -> CenterSearch | str | None:
    """The centre, or why the scan cannot be reconstructed.

    None if it was no longer wanted, if frames did not come, or if later ones have changed the settings.
    """
    loop, running, read = asyncio.get_running_loop(), True, [0]
    # A re-run of a few rows searches them all, and so finds the centre that the original would.
    settings, began_with = scan.as_searched, scan.settings

    def goes_on() -> bool:
        return running and wanted() and scan.settings is began_with

    async def fetch_all(rows: range, positions: list[int]) -> list[Pixels]:
        frames, failures = dict[int, Pixels](), 0
        while lacking := [position for position in positions if position not in frames]:
            if failures == _TRIES or not goes_on():
                raise _AbandonedError
            if not (saved := [position for position in lacking if position in scan.frames]):
                await news.wait(_RETRY_S)
                continue
            frames |= (fetched := await fetcher.fetch(scan, rows, saved))
            if len(fetched) < len(saved):
                failures += 1
                await asyncio.sleep(_RETRY_S)
        return [frames[position] for position in positions]

    def read_band(kind: FrameKind, indexes: Sequence[int], rows: range) -> NDArray[np.generic]:
        positions = [settings.position(kind, int(index)) for index in indexes]
        read.extend(indexes[-1:] if kind == "projections" else ())
        frames = asyncio.run_coroutine_threadsafe(fetch_all(rows, positions), loop).result()
        return unpack_bands(frames, range(len(rows)), settings)

    try:
        try:
            outcome: CenterSearch | str = await asyncio.to_thread(engine.find_centers, settings, read_band, scan.sweep)
        except Problem as problem:
            outcome = problem.detail
        while goes_on() and not scan.settles_search(max(read)):
            await news.wait(_RETRY_S)
        return outcome if goes_on() else None
    except _AbandonedError:
        return None
    finally:
        running = False
