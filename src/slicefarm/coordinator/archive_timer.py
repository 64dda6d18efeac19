"""Times the archive on a scan's own frames, before a re-run of that scan is promised a deadline."""

import asyncio
import contextvars
import logging
import random
import time

from slicefarm.blobs.bands import row_shape
from slicefarm.blobs.client import Stores
from slicefarm.blobs.protocol import BandRequest
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.measuring.archive import reading_bytes
from slicefarm.coordinator.core.stored import Stored
from slicefarm.model.errors import unavailable
from slicefarm.model.records import blob_name
from slicefarm.model.scan import FRAME_KINDS

log = logging.getLogger(__name__)

_ANSWER_WITHIN_S = 0.7
_KEPT_S = 10.0
"""For the caller that was told to ask again, and for a burst of re-runs."""
_SAMPLED_FRAMES, _SAMPLED_ROWS = 1000, 16


class ArchiveTimer:
    def __init__(self, fleet: Fleet, stores: Stores) -> None:
        self._fleet, self._stores = fleet, stores
        self._rates: dict[str, asyncio.Task[float]] = {}

    async def require_rate(self, source: Stored) -> None:
        """Gives admission a fresh reading, or raises a 503 while that is still being taken."""
        if not (task := self._rates.get(scan_id := source.id)):
            task = self._rates[scan_id] = asyncio.create_task(self._settled_rate(source), context=contextvars.Context())
            task.add_done_callback(lambda done: done.get_loop().call_later(_KEPT_S, self._rates.pop, scan_id))
        if not (await asyncio.wait([task], timeout=_ANSWER_WITHIN_S))[0]:
            raise unavailable("The archive is slow to answer, and is still being timed.")
        self._fleet.meters.archive.probed(task.result())

    async def _settled_rate(self, source: Stored) -> float:
        """A slow first reading may only have woken the archive. It is 0 if no read ended, which admits nothing."""
        began = time.monotonic()
        if (rate := await self._rate(source)) and time.monotonic() - began > _ANSWER_WITHIN_S:
            rate = max(rate, await self._rate(source))
        if rate:
            log.info("The archive gives %.0f MB/s of %r.", rate / 1e6, source.name, extra={"event": "archive_measured"})
        return rate

    async def _rate(self, source: Stored) -> float:
        """All stores read at once, as for workers. Frames are drawn at random, so a cache counts for what it has."""
        settings, tier = source.declared, self._fleet.running_tier()
        saved = [place for place in source.records if place.startswith(FRAME_KINDS)]
        drawn = random.sample(saved, min(len(saved), _SAMPLED_FRAMES))
        blobs = [blob_name(place, source.records[place].digest) for place in drawn]
        rows = min(settings.rows, _SAMPLED_ROWS)
        band = row_shape(settings), random.randint(0, settings.rows - rows), rows
        calls = (
            self._stores.probe_bands(store, BandRequest(source.id, blobs[turn :: len(tier)], *band))
            for turn, store in enumerate(tier)
        )
        answers = await asyncio.gather(*calls, return_exceptions=True)
        return reading_bytes(sum(each for each in answers if isinstance(each, float)), rows * settings.row_bytes)
