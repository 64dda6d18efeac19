"""Reading what a dead member left on its disk, without letting it vote."""

import asyncio
import errno
import logging
import os
import shutil

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.etcd.disk import SEGMENT_BYTES, Disk
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.layout import Contents
from slicefarm.ledger.etcd.process import Spawner
from slicefarm.ledger.etcd.removal import leave_removed_seat
from slicefarm.ledger.etcd.revisions import check_database, find_anchor, fit_to_log
from slicefarm.ledger.protocol import DiskReport
from slicefarm.model.errors import Problem

log = logging.getLogger(__name__)

_START_TIMEOUT_S = 30.0
_UNSERVED_START_TIMEOUT_S = 5.0
"""For a run that never served. If it died unaware of its promotion, its files never start."""
_START_BYTES_PER_S = 5e6


class _NoStartError(Exception):
    """etcd does not start on these files, although their disk has room."""


async def salvage(disk: Disk, spawner: Spawner) -> DiskReport:
    """Reads the disk's copy of the ledger into `Disk.salvaged`. Nothing is removed before that is synced.

    Only a failed check proves damage. Whatever else goes wrong, the copy may still be sound.
    """
    try:
        if disk.has_voted():
            try:
                await _extract(disk, spawner)
            except (DamagedError, _NoStartError) as error:
                # A run that never got as far as serving still has the copy that it started from.
                if not disk.has_salvaged():
                    raise
                log.warning("Falling back on the copy from before the last run: %s", error)
        contents = await disk.salvaged() if disk.has_salvaged() else Contents()
        followed = disk.followed()
    except DamagedError as error:
        log.error("This member's copy of the ledger is damaged: %s", error)
        return DiskReport(damaged=True)
    except (Problem, OSError, _NoStartError) as error:
        log.error("Cannot read this member's copy of the ledger for now: %s", error)
        return DiskReport(obstacle=str(error), unopenable=isinstance(error, _NoStartError))
    return DiskReport(
        contents.rank, len(contents.records), contents.voters, contents.lineage, followed, majority=contents.majority
    )


async def _extract(disk: Disk, spawner: Spawner) -> None:
    await asyncio.to_thread(check_database, disk.database, disk.log)
    anchor = await asyncio.to_thread(find_anchor, disk.log)
    timeout_s = _UNSERVED_START_TIMEOUT_S if disk.has_salvaged() else _START_TIMEOUT_S
    await disk.make_room(disk.copy_bytes())
    await asyncio.to_thread(fit_to_log, disk.database, disk.log)
    await asyncio.to_thread(leave_removed_seat, disk.database, disk.log)
    async with spawner.salvager() as child:
        try:
            async with asyncio.timeout(timeout_s + disk.copy_bytes() / _START_BYTES_PER_S):
                await child.answers()
        except (Problem, TimeoutError) as error:
            if shutil.disk_usage(disk.etcd_dir).free < SEGMENT_BYTES:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC)) from error
            raise _NoStartError(str(error) or "etcd did not start in time.") from error
        contents = await Keyspace(child.gateway).dump(anchor)
    if contents is None:
        raise DamagedError("etcd's files hold no ledger.")
    await disk.keep_salvaged(contents)
    await disk.clear_etcd_dir()
