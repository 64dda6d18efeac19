"""Reading what a dead member left on its disk, without letting it vote."""

import asyncio
import logging

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.etcd.disk import Disk
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.layout import Contents
from slicefarm.ledger.etcd.process import Spawner
from slicefarm.ledger.etcd.revisions import check_database
from slicefarm.model.errors import Problem

log = logging.getLogger(__name__)

_START_TIMEOUT_S = 30.0
_UNSERVED_START_TIMEOUT_S = 5.0
"""For a run that never served. If it died unaware of its promotion, its files never start."""


async def salvage(disk: Disk, spawner: Spawner) -> Contents | None:
    """The disk's copy of the ledger, or None if it cannot be read. Nothing is removed before a copy is synced."""
    try:
        if disk.has_voted():
            try:
                await _extract(disk, spawner)
            except (Problem, DamagedError, OSError) as error:
                # A run that never got as far as serving still has the copy that it started from.
                if not disk.has_salvaged():
                    raise
                log.warning("Falling back on the copy from before the last run: %r", error)
        return await disk.salvaged() if disk.has_salvaged() else Contents()
    except (Problem, DamagedError, OSError) as error:
        log.error("Cannot read this member's copy of the ledger: %s", str(error) or "etcd did not start in time.")
        return None


async def _extract(disk: Disk, spawner: Spawner) -> None:
    await asyncio.to_thread(check_database, disk.database, disk.log)
    async with spawner.salvager() as child:
        async with asyncio.timeout(_UNSERVED_START_TIMEOUT_S if disk.has_salvaged() else _START_TIMEOUT_S):
            await child.answers()
        contents = await Keyspace(child.gateway).dump()
    if contents is None:
        raise DamagedError("etcd's files hold no ledger.")
    await disk.keep_salvaged(contents)
    await disk.clear_etcd_dir()
