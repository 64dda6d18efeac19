"""Reading the catalog for a new term, mostly while the old leader's silence is still being waited out.

Every write of a leader changes the beat. So pages that were read after a beat was seen, and before a claim or commit
that found no other leader's beat since, add up to the whole catalog.
"""

import asyncio
import math
import time

from slicefarm.coordinator.core.catalog import Catalog, Write
from slicefarm.coordinator.leadership import Fence
from slicefarm.ledger.client import Ledger
from slicefarm.model.records import DRAINING_KEY, HEADERS_PREFIX, ScanKeys

_BEAT_S = 0.3


class Loader:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._reading: asyncio.Task[Catalog] | None = None
        self.began_at = -math.inf
        self._ended_at = math.inf

    def begin(self) -> asyncio.Task[Catalog]:
        """Unless a reading is under way, or has succeeded."""
        if not self._reading or (self._reading.done() and self._reading.exception()):
            self.began_at, self._ended_at = time.monotonic(), math.inf
            self._reading = asyncio.create_task(self._read())
        return self._reading

    def abandon(self) -> None:
        if self._reading:
            self._reading.cancel()
        self._reading = None

    async def finish(self, fence: Fence) -> Catalog:
        """Keeps the lead meanwhile, or raises `DeposedError`."""
        reading = self.begin()
        try:
            while fence.proven_at <= self._ended_at:
                await asyncio.wait([reading], timeout=_BEAT_S)
                ended = reading.done()
                await fence.commit(Write({}))
                if ended:  # Also if it failed: that may be another leader's doing, which the commit has ruled out.
                    break
            return reading.result()
        finally:
            self.abandon()

    async def _read(self) -> Catalog:
        ledger = self._ledger
        headers, others = await asyncio.gather(ledger.read_prefix(HEADERS_PREFIX), ledger.transact(read=[DRAINING_KEY]))
        catalog = Catalog(headers, others.values)

        async def read_scan(name: str) -> tuple[str, dict[str, bytes]]:
            return name, await ledger.read_prefix(ScanKeys(catalog.headers[name].id).everything)

        catalog.load_open(dict(await asyncio.gather(*map(read_scan, catalog.needed_at_first()))))
        self._ended_at = time.monotonic()
        return catalog
