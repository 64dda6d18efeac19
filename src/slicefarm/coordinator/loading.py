"""Reading the catalog for a new term, mostly while the old leader's silence is still being waited out.

Every write of a leader changes the beat. So pages that were read after a beat was seen, and before a claim or commit
that found no other leader's beat since, add up to the whole catalog. That is only the active scans
and the totals, however long the history is.
"""

import asyncio
import contextlib
import logging
import math
import time

import msgspec

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.scan_values import build_scan, link_rerun
from slicefarm.coordinator.core.writes import Write
from slicefarm.coordinator.history import read_keys, read_values
from slicefarm.coordinator.leadership import Fence
from slicefarm.coordinator.migration import upgrade
from slicefarm.ledger.client import Ledger
from slicefarm.ledger.protocol import RESCUED_KEY
from slicefarm.model.accounts import COUNTED_KEY, FIRST_EPOCH_KEY, SERVICE_KEY
from slicefarm.model.changes import MEMBERS_KEY, PLACES_KEY, Changes, Nodes
from slicefarm.model.errors import Problem
from slicefarm.model.membership import Membership
from slicefarm.model.old_formats import (
    FORGOTTEN_KEY,
    headers_in,
)
from slicefarm.model.records import (
    ACTIVE_PREFIX,
    ARCHIVE_KEY,
    DRAINING_KEY,
    EPHEMERAL_KEY,
    ERRANDS_PREFIX,
    FORMAT,
    FORMAT_KEY,
    HEADERS_PREFIX,
    INCIDENTS_KEY,
    LOSS_KEY,
    LOST_PREFIX,
    REBUILT_KEY,
    RECENT_DRAINS_KEY,
    RETENTION_KEY,
    ROSTER_KEY,
    SEALED_KEY,
    SILENCES_KEY,
    TOTALS_PREFIX,
    UNKNOWN_PREFIX,
    UNLISTED_PREFIX,
    Header,
    ScanKeys,
    check_format,
)
from slicefarm.model.scan import ScanSettings

log = logging.getLogger(__name__)

_SINGLE_KEYS = [
    ARCHIVE_KEY,
    DRAINING_KEY,
    FORGOTTEN_KEY,
    FORMAT_KEY,
    INCIDENTS_KEY,
    LOSS_KEY,
    MEMBERS_KEY,
    PLACES_KEY,
    REBUILT_KEY,
    RECENT_DRAINS_KEY,
    RESCUED_KEY,
    RETENTION_KEY,
    ROSTER_KEY,
    EPHEMERAL_KEY,
    SEALED_KEY,
    SILENCES_KEY,
    SERVICE_KEY,
    FIRST_EPOCH_KEY,
    COUNTED_KEY,
]
_READ_AHEAD_S, _NEXT_BEAT_S = 1.0, 0.25
"""A read that goes with the leader's beat costs the ledger nothing."""
_LARGE_READS_AT_ONCE = 8
"""Beats would wait behind more, until they timed out."""


class Loader:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._reading: asyncio.Task[Catalog | None] | None = None
        self.began_at = -math.inf
        self._ended_at = math.inf
        self._settings: dict[str, ScanSettings | None] = {}
        self.has_read_ahead = False
        """Until then a takeover could be slow."""
        self._large_reads = asyncio.Semaphore(_LARGE_READS_AT_ONCE)

    async def keep_reading_settings(self, members: Membership | None = None) -> None:
        """For a standby. Those of the active scans can take seconds to decode and never change, so it reads ahead."""
        self.has_read_ahead = False
        while True:
            with contextlib.suppress(Problem):  # A takeover reads whatever is lacking.
                may_wait_s = _NEXT_BEAT_S * self.has_read_ahead
                listed, headers = await asyncio.gather(
                    self._ledger.transact(read=[MEMBERS_KEY, PLACES_KEY], may_wait_s=may_wait_s),
                    self._ledger.read_prefix(ACTIVE_PREFIX, may_wait_s=may_wait_s),
                )
                if members:
                    members.change(Changes.found_in(listed.values), Nodes.places_in(listed.values).all)
                active = headers_in(headers)
                keys = {ScanKeys(header.id).settings for header in active.values()}
                self._settings = {key: self._settings[key] for key in keys & self._settings.keys()}
                for key in keys - self._settings.keys():
                    if value := (await read_keys(self._ledger, [key])).get(key):
                        self._settings[key] = _settings_in(value)
                self.has_read_ahead = True
            await asyncio.sleep(_READ_AHEAD_S)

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
            await upgrade(self._ledger, fence)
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
        """None if the ledger must be upgraded first."""
        ledger = self._ledger
        active, totals, lost, errands, unknown, unlisted, others = await asyncio.gather(
            ledger.read_prefix(ACTIVE_PREFIX),
            ledger.read_prefix(TOTALS_PREFIX),
            ledger.read_prefix(LOST_PREFIX),
            ledger.read_prefix(ERRANDS_PREFIX),
            ledger.read_prefix(UNKNOWN_PREFIX),
            ledger.read_prefix(UNLISTED_PREFIX),
            read_keys(ledger, _SINGLE_KEYS),
        )
        if FORMAT_KEY in others:
            check_format(found := msgspec.msgpack.decode(others[FORMAT_KEY], type=int))
        else:
            found = 2 if await ledger.read_prefix(HEADERS_PREFIX) else FORMAT
        if found < FORMAT or RESCUED_KEY in others:
            return None
        catalog, headers = Catalog(totals | lost | errands | unknown | unlisted | others), headers_in(active)
        sources = {
            HEADERS_PREFIX + name for each in headers.values() for name in (each.rerun_of, each.flats_from) if name
        }
        headers |= headers_in(await read_keys(ledger, list(sources)))
        read = await asyncio.gather(*map(self._values, headers.values()))
        loaded = {}  # The catalog holds a re-run's source only weakly until the two are linked.
        for (name, header), (values, settings) in zip(headers.items(), read, strict=True):
            try:
                built = await asyncio.to_thread(build_scan, name, header, values, settings)  # The beat must go on.
                loaded[name] = catalog.take_in(catalog.enter(name, header), built)
            except Problem as problem:  # It stays as it is in the ledger, where stores go on saving its frames.
                log.exception("ALARM: %s", problem, extra={"event": "scan_unloadable", "scan": name})
        for scan in loaded.values():
            link_rerun(scan, loaded)
            await asyncio.sleep(0)
        self._ended_at = time.monotonic()
        return catalog

    async def _values(self, header: Header) -> tuple[dict[str, bytes], ScanSettings | None]:
        keys = ScanKeys(header.id)
        if not header.ended and (settings := self._settings.get(keys.settings)):
            return await read_values(self._ledger, header.id, with_settings=False), settings
        async with self._large_reads:
            return await read_values(self._ledger, header.id), None


def _settings_in(value: bytes) -> ScanSettings | None:
    """None leaves it to the takeover to say what is wrong with them."""
    with contextlib.suppress(Exception):
        return msgspec.msgpack.decode(value, type=ScanSettings)
    return None
