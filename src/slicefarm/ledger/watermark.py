"""A caller's memory, kept outside the ledger, of how far the ledger had come."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.files import read_file, write_file
from slicefarm.model.paths import exists
from slicefarm.net.loops import wait_until_set

log = logging.getLogger(__name__)

_SAVE_EVERY_S = 1.0


@dataclass
class Watermark:
    stamp: int = 0


@contextlib.asynccontextmanager
async def kept_watermark(path: Path, caller: str) -> AsyncIterator[Watermark]:
    """A watermark that is saved in the background. A missing, damaged or foreign one proves nothing."""
    watermark = Watermark()
    try:
        if exists(path):
            watermark.stamp = read_file(path, dict[str, int]).get(caller, 0)
    except (OSError, DamagedError) as error:
        log.warning("Cannot read %s, so this node cannot tell if the ledger went backwards meanwhile: %s", path, error)
    saved, failing = watermark.stamp, False
    closed = asyncio.Event()

    async def save() -> None:
        nonlocal saved, failing
        if (stamp := watermark.stamp) == saved:
            return
        try:
            await asyncio.to_thread(write_file, path, {caller: stamp})
            saved, failing = stamp, False
        except OSError as error:
            if not failing:
                log.warning("Cannot save %s, so a restart would not notice the ledger going backwards: %s", path, error)
            failing = True

    async def save_until_closed() -> None:
        while not closed.is_set():
            await wait_until_set(closed, _SAVE_EVERY_S)
            await save()
        await save()

    saver = asyncio.create_task(save_until_closed())
    try:
        yield watermark
    finally:
        closed.set()
        await saver
