"""A caller's memory, kept outside the ledger, of how far the ledger had come."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.files import read_file, write_file
from slicefarm.ledger.lineage import LEGACY
from slicefarm.model.paths import exists
from slicefarm.net.complaints import Complaints
from slicefarm.net.loops import wait_until_set

log = logging.getLogger(__name__)

_SAVE_EVERY_S = 1.0


@dataclass
class Watermark:
    stamp: int = 0
    token: str = LEGACY


@contextlib.asynccontextmanager
async def kept_watermark(path: Path, caller: str) -> AsyncIterator[Watermark]:
    """A watermark that is saved in the background. A missing or damaged one proves nothing, nor does another node's."""
    watermark = Watermark()
    try:
        if exists(path):
            found = read_file(path, dict[str, tuple[int, str] | int]).get(caller, 0)  # Up to 0.7.0, a stamp alone.
            watermark = Watermark(found) if isinstance(found, int) else Watermark(*found)
    except (OSError, DamagedError) as error:
        log.warning("Cannot read %s, so this node cannot tell if the ledger went backwards meanwhile: %s", path, error)
    closed, complaints = asyncio.Event(), Complaints(log)

    async def save_until_closed(saved: int) -> None:
        is_last = False
        while not is_last:
            await wait_until_set(closed, _SAVE_EVERY_S)
            is_last, stamp, token = closed.is_set(), watermark.stamp, watermark.token
            with complaints.noting(f"Cannot save {path}, so a restart would miss the ledger going backwards", OSError):
                if stamp != saved:
                    await asyncio.to_thread(write_file, path, {caller: (stamp, token)})
                    saved = stamp

    saver = asyncio.create_task(save_until_closed(watermark.stamp))
    try:
        yield watermark
    finally:
        closed.set()
        await saver
