"""A store's reports show only that it can call out. So the leader calls each one back, and asks what it can read."""

import asyncio
import contextlib
import math
import time
from typing import NoReturn

from slicefarm.blobs.client import Stores
from slicefarm.coordinator.core.farm import Farm
from slicefarm.model.errors import Problem

_EVERY_S, _AGAIN_S, _LIST_A_SCAN_EVERY_S = 1.0, 0.2, 60.0
_CALLS_PER_S = 25
_EXCUSED_S = 5.0
"""After its last answer. One that has never answered is not excused."""


async def keep_calling_back(farm: Farm, stores: Stores, store: str) -> NoReturn:
    """Also while it is down, so that it does not pass for a spare the moment it starts."""
    uncallable, answered_at = farm.findings.uncallable, -math.inf
    while True:
        try:
            await stores.summarise(store, [])
            answered_at = time.monotonic()
            uncallable.pop(store, None)
        except Problem as problem:
            if time.monotonic() - answered_at > _EXCUSED_S:
                uncallable[store] = f"The leader cannot call it. {problem.detail}"
        every_s = min(_EXCUSED_S - _EVERY_S, max(_EVERY_S, len(farm.fleet.stores) / _CALLS_PER_S))
        await asyncio.sleep(_AGAIN_S if store in uncallable else every_s)


async def keep_asking_for_archive(farm: Farm, stores: Stores, store: str) -> NoReturn:
    """Readers of archived scans are sent to any store of the tier, and one may have started without the mount.

    Or under an account that may not open the scans' folders. Those are long, so it lists one only now and then.
    It does so at once when another store fails to, since the folder may be at fault.
    """
    blind, shut_out, indexes, passed = farm.findings.without_archive, farm.findings.shut_out, farm.catalog.indexes, None

    async def try_listing(scan_id: str, failures: dict[str, str]) -> bool:
        try:
            await stores.list_archived_blobs(store, scan_id)
        except Problem as problem:
            with contextlib.suppress(Problem):  # Then it is not the archive that fails.
                await stores.summarise(store, [])
                failures[store] = f"It cannot read the archive. {problem.detail}"
            return False
        failures.pop(store, None)
        return True

    while True:
        report, scan_id = farm.fleet.stores[store].report, farm.findings.archived_id
        trial = report and report.boot, scan_id, farm.fleet.now_s // _LIST_A_SCAN_EVERY_S, shut_out.keys() - {store}
        if not farm.catalog.archive_identity or not indexes.archived:
            blind.pop(store, None)
            shut_out.pop(store, None)
            passed = None
        elif await try_listing("0", blind) and trial != passed:
            passed = trial if await try_listing(scan_id, shut_out) else None
        await asyncio.sleep(_EVERY_S)
