"""Keeps checking that the holders of running scans' frames and slices have them.

Events cannot be relied on for that: a record may be committed long after its copies were written, and a resend or a
backup mends a frame without any new record. Running scans change all the time, so no digest can stand for them.
"""

import asyncio
import logging
import time
from collections.abc import Container

from slicefarm.blobs.client import Stores
from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.core.farm import Farm
from slicefarm.coordinator.core.fleet import STORE_LOST_S
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.upkeep.repair import lacks_copies
from slicefarm.net.complaints import Complaints

log = logging.getLogger(__name__)

_STEP_S = 0.5
_LEAST_REST_S, _LONGEST_REST_S, _REST_FACTOR = 5.0, 20.0, 50
_ALERT_S, _ALERT_REST_FACTOR = 90.0, 4
"""After a store has started, since a write that waits for a disk may name a copy that it had before."""


class Watcher:
    def __init__(self, farm: Farm, stores: Stores) -> None:
        self._farm, self._stores = farm, stores
        self._complaints, self._broadcast = Complaints(log), Broadcast(farm.fleet)
        self._failing_since: dict[str, float] = {}

    async def run(self) -> None:
        boots, alert_until, ended, took_s = set[str](), 0.0, 0.0, 0.0
        while True:
            await asyncio.sleep(_STEP_S)
            now = time.monotonic()
            before, boots = boots, {store.report.boot for store in self._farm.fleet.stores.values() if store.report}
            alert_until = now + _ALERT_S if before and boots != before else alert_until
            rest_s = _ALERT_REST_FACTOR * took_s if now < alert_until else max(_LEAST_REST_S, _REST_FACTOR * took_s)
            if now - ended > min(rest_s, _LONGEST_REST_S):
                await self.look()
                ended, took_s = time.monotonic(), time.monotonic() - now

    async def look(self) -> None:
        """A store that fails to answer is asked only once."""
        failing, began_s = set[str](), self._farm.fleet.now_s
        for scan in self._farm.catalog.active():
            if scan.records and not self._farm.audits.is_pending(scan.id):
                with self._complaints.noting("Cannot check a running scan's copies", Exception):
                    await self._check(scan, failing)
        self._failing_since = {store: self._failing_since.get(store, began_s) for store in failing}

    async def _check(self, scan: Scan, failing: set[str]) -> None:
        farm, records = self._farm, scan.records.copy()
        listings, silent = await self._broadcast.list_scan(self._stores, scan.id, but=failing)
        failing |= silent
        lacks = await asyncio.to_thread(lacks_copies, records, listings, self._excused(failing))
        if (lacks or scan.name in farm.losses) and scan.id in farm.catalog.open:
            # Reported losses need not hold up those who wait for repairs. An audit finds any other.
            farm.audits.add(scan.id, repair=scan.name not in farm.losses)

    def _excused(self, failing: set[str]) -> Container[str]:
        """One that has just stopped may be back before it is given up on."""
        now_s = self._farm.fleet.now_s
        return {store for store in failing if now_s - self._failing_since.get(store, now_s) < STORE_LOST_S}
