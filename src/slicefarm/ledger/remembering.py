"""A node's own note of who has joined, moved or left. It needs that to find the ledger after a restart."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator
from pathlib import Path

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.files import read_file, write_file
from slicefarm.model.changes import Changes
from slicefarm.model.membership import Membership
from slicefarm.net.complaints import Complaints
from slicefarm.net.following import keep_up_with


@contextlib.asynccontextmanager
async def remembering(members: Membership, data_dir: Path) -> AsyncIterator[None]:
    path, complaints = data_dir / "members", Complaints(logging.getLogger(__name__))
    with contextlib.suppress(OSError, DamagedError):
        members.change(read_file(path, Changes))
    saved = members.digest

    async def save() -> None:
        nonlocal saved
        if saved != (saved := members.digest):
            with complaints.noting(f"Cannot save {path}", OSError):
                await asyncio.to_thread(write_file, path, members.changes)

    saver = asyncio.create_task(keep_up_with(members, save))
    try:
        yield
    finally:
        saver.cancel()
        await asyncio.gather(saver, return_exceptions=True)
