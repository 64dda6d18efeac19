"""Finding a scan's centre, with the engine's own search on frames that are fetched as it asks for them."""

import asyncio
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from slicefarm import engine
from slicefarm.blobs.bands import unpack_bands
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import CenterSearch
from slicefarm.model.scan import FrameKind
from slicefarm.worker.fetching import Fetcher, Pixels
from slicefarm.worker.known_scan import KnownScan

_RETRY_S = 0.2
_TRIES = 10
"""Then other scans get their turn to be searched."""


class _AbandonedError(Exception):
    """Unwinds the search's threads, which cannot be cancelled."""


async def search(scan: KnownScan, fetcher: Fetcher, wanted: Callable[[], bool]) -> CenterSearch | str | None:
    """The centre, or why the scan cannot be reconstructed. None if it was no longer wanted, or frames did not come."""
    loop, running = asyncio.get_running_loop(), True
    # A re-run of a few rows searches them all, and so finds the centre that the original would.
    settings = scan.detector

    async def fetch_all(rows: range, positions: list[int]) -> list[Pixels]:
        frames: dict[int, Pixels] = {}
        for _ in range(_TRIES):
            if not (running and wanted()):
                break
            frames |= await fetcher.fetch(scan, rows, [position for position in positions if position not in frames])
            if len(frames) == len(positions):
                return [frames[position] for position in positions]
            await asyncio.sleep(_RETRY_S)
        raise _AbandonedError

    def read_band(kind: FrameKind, indexes: Sequence[int], rows: range) -> NDArray[np.generic]:
        positions = [settings.position(kind, int(index)) for index in indexes]
        frames = asyncio.run_coroutine_threadsafe(fetch_all(rows, positions), loop).result()
        return unpack_bands(frames, range(len(rows)), settings)

    try:
        return await asyncio.to_thread(engine.find_centers, settings, read_band, scan.sweep)
    except Problem as problem:
        return problem.detail
    except _AbandonedError:
        return None
    finally:
        running = False
