"""A node's own note of who has joined, moved or left. It needs that to find the ledger after a restart."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.files import read_file, write_file
from slicefarm.model.changes import Changes, Nodes
from slicefarm.model.membership import Membership
from slicefarm.net.complaints import Complaints
from slicefarm.net.following import keep_up_with


class _Note(Changes, frozen=True):
    among: Nodes = msgspec.field(default_factory=Nodes)
    """All members at the time. 0.9.0 noted none."""


@contextlib.asynccontextmanager
async def remembering(members: Membership, data_dir: Path) -> AsyncIterator[None]:
    path, complaints = data_dir / "members", Complaints(logging.getLogger(__name__))
    saved = members.digest
    with contextlib.suppress(OSError, DamagedError):
        note = read_file(path, _Note)
        members.change(Changes(note.joined, note.former), note.among.all)

    async def save() -> None:
        nonlocal saved
        if saved != (saved := members.digest) and (changes := members.changes):
            with complaints.noting(f"Cannot save {path}", OSError):
                note = _Note(changes.joined, changes.former, Nodes.of(members.nodes))
                await asyncio.to_thread(write_file, path, note)

    saver = asyncio.create_task(keep_up_with(members, save))
    try:
        yield
    finally:
        saver.cancel()
        await asyncio.gather(saver, return_exceptions=True)
