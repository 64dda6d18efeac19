"""Reading the catalog for a new term, mostly while the old leader's silence is still being waited out.

Every write of a leader changes the beat. So pages that were read after a beat was seen, and before a claim or commit
that found no other leader's beat since, add up to the whole catalog. That is only the active scans
and the totals, however long the history is.
"""

import asyncio
import contextlib
import math
import time

import msgspec

from slicefarm.coordinator.core.catalog import Catalog, Write
from slicefarm.coordinator.history import read_keys
from slicefarm.coordinator.leadership import Fence
from slicefarm.coordinator.migration import build_indexes
from slicefarm.ledger.client import Ledger
from slicefarm.model.errors import Problem
from slicefarm.model.records import (
    ACTIVE_PREFIX,
    ARCHIVE_KEY,
    DRAINING_KEY,
    FORMAT_KEY,
    HEADERS_PREFIX,
    INCIDENTS_KEY,
    LOST_PREFIX,
    ROSTER_KEY,
    TOTALS_PREFIX,
    Header,
    ScanKeys,
    check_format,
    headers_in,
)

_READ_AHEAD_S = 1.0
_LARGE_READS_AT_ONCE = 8
"""Beats would wait behind more, until they timed out."""


class Loader:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._reading: asyncio.Task[Catalog | None] | None = None
        self.began_at = -math.inf
        self._ended_at = math.inf
        self._settings: dict[str, bytes] = {}
        self._large_reads = asyncio.Semaphore(_LARGE_READS_AT_ONCE)

    async def keep_reading_settings(self) -> None:
        """For a standby. Those of the active scans can be 50 MB, and they never change, so they are read ahead."""
        while True:
            await asyncio.sleep(_READ_AHEAD_S)
            with contextlib.suppress(Problem):  # A takeover reads whatever is lacking.
                active = headers_in(await self._ledger.read_prefix(ACTIVE_PREFIX))
                keys = {ScanKeys(header.id).settings for header in active.values()}
                self._settings = {key: self._settings[key] for key in keys & self._settings.keys()}
                for key in keys - self._settings.keys():
                    self._settings.update(await read_keys(self._ledger, [key]))

    def begin(self) -> asyncio.Task[Catalog | None]:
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
        if not (catalog := await self._proven(fence)):
            await build_indexes(self._ledger, fence)
            catalog = await self._proven(fence)
        assert catalog
        return catalog

    async def _proven(self, fence: Fence) -> Catalog | None:
        try:
            catalog = await fence.keep_during(self.begin())
            if fence.proven_at <= self._ended_at:
                await fence.commit(Write({}))
            return catalog
        finally:
            self.abandon()

    async def _read(self) -> Catalog | None:
        """None if the ledger has scans and no indexes."""
        ledger = self._ledger
        active, totals, lost, others = await asyncio.gather(
            ledger.read_prefix(ACTIVE_PREFIX),
            ledger.read_prefix(TOTALS_PREFIX),
            ledger.read_prefix(LOST_PREFIX),
            read_keys(ledger, [ARCHIVE_KEY, DRAINING_KEY, FORMAT_KEY, INCIDENTS_KEY, ROSTER_KEY]),
        )
        if FORMAT_KEY in others:
            check_format(msgspec.msgpack.decode(others[FORMAT_KEY], type=int))
        elif await ledger.read_prefix(HEADERS_PREFIX):
            return None
        catalog, headers = Catalog(totals | lost | others), headers_in(active)
        sources = {
            HEADERS_PREFIX + name for each in headers.values() for name in (each.rerun_of, each.flats_from) if name
        }
        headers |= headers_in(await read_keys(ledger, list(sources)))
        values = await asyncio.gather(*map(self._values, headers.values()))
        loaded = []  # The catalog holds a re-run's source only weakly until the two are linked.
        for name, each in zip(headers, values, strict=True):
            loaded.append(catalog.load(catalog.enter(name, headers[name]), each))
            await asyncio.sleep(0)  # Or a long catalog would cost the lead.
        catalog.load_open(headers, dict(zip(headers, values, strict=True)))
        self._ended_at = time.monotonic()
        return catalog

    async def _values(self, header: Header) -> dict[str, bytes]:
        keys, ledger = ScanKeys(header.id), self._ledger
        if header.ended or not (settings := self._settings.get(keys.settings)):
            async with self._large_reads:
                return await ledger.read_prefix(keys.everything)
        others = read_keys(ledger, [keys.origin, keys.search, keys.checks])
        found = await asyncio.gather(others, ledger.read_prefix(keys.records))
        return {keys.settings: settings} | found[0] | found[1]
