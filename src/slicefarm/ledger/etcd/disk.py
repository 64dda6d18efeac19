"""A member's data_dir.

etcd/        etcd's own files, for one run of one process
etcd/votes   written before the member may vote. Without it, nothing acknowledged depends on these files
salvaged     what the run before left, kept until the next one serves
"""

import asyncio
import shutil
from pathlib import Path

from slicefarm.ledger.etcd.layout import Contents
from slicefarm.ledger.files import read_file, sync_directory, write_file
from slicefarm.ledger.protocol import ACCEPT_LOSS_FILE
from slicefarm.model.paths import exists


class Disk:
    def __init__(self, data_dir: Path) -> None:
        self._data_dir = data_dir.absolute()
        self.etcd_dir = self._data_dir / "etcd"
        self.database = self.etcd_dir / "member" / "snap" / "db"
        self.log = self.etcd_dir / "member" / "wal"
        self.accept_loss = self._data_dir / ACCEPT_LOSS_FILE
        self._votes = self.etcd_dir / "votes"
        self._salvaged = self._data_dir / "salvaged"

    def written_off(self) -> list[str] | None:
        """The words in the operator's file, if there is one."""
        return self.accept_loss.read_text(errors="replace").split() if exists(self.accept_loss) else None

    def copy_bytes(self) -> int:
        """The size of this member's copy, in whichever form it has it."""
        return max((path.stat().st_size for path in (self.database, self._salvaged) if exists(path)), default=0)

    def has_voted(self) -> bool:
        return exists(self._votes)

    async def note_voting(self) -> None:
        await asyncio.to_thread(write_file, self._votes, None)

    def has_salvaged(self) -> bool:
        return exists(self._salvaged)

    async def salvaged(self) -> Contents:
        return await asyncio.to_thread(read_file, self._salvaged, Contents)

    async def keep_salvaged(self, contents: Contents) -> None:
        await asyncio.to_thread(write_file, self._salvaged, contents)

    async def drop_salvaged(self) -> None:
        await asyncio.to_thread(_unlink, self._salvaged)

    async def clear_etcd_dir(self) -> None:
        def clear() -> None:
            _unlink(self._votes)  # First, so that half-removed files are never taken for a copy.
            if exists(self.etcd_dir):
                shutil.rmtree(self.etcd_dir)
            self.etcd_dir.mkdir(mode=0o700, parents=True)
            sync_directory(self._data_dir)
            sync_directory(self._data_dir.parent)

        await asyncio.to_thread(clear)


def _unlink(path: Path) -> None:
    if exists(path):
        path.unlink()
        sync_directory(path.parent)
