"""A member's data_dir.

etcd/        etcd's own files, for one run of one process
etcd/votes   names the cluster, before the member may vote. Without it, nothing acknowledged depends on these files
salvaged     what the run before left, kept until the next one serves
following    the clusters that the member has agreed to be in since it last served
receipt      shows, with `touched-*`, that these files were not put back from a copy
set-aside/   copies that may hold what the ledger lacks, each in a folder that is a data_dir itself. Never removed
reserve/     room for the day when the disk is full
"""

import asyncio
import contextlib
import math
import os
import shutil
import time
from pathlib import Path

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.etcd.layout import Contents
from slicefarm.ledger.files import file_bytes, place_aside, read_file, sync_directory, write_file
from slicefarm.ledger.formats import STAMP_FILE
from slicefarm.ledger.protocol import ACCEPT_LOSS_FILE, UNNAMED
from slicefarm.ledger.receipts import Receipt, is_put_back, next_receipt
from slicefarm.ledger.reserve import PIECE_BYTES, Reserve
from slicefarm.model.errors import invalid
from slicefarm.model.paths import exists

SEGMENT_BYTES, KEPT_SEGMENTS = 64 << 20, 2
"""etcd allocates its log in such pieces, always one ahead."""
_NEW_ETCD_BYTES = 2 * SEGMENT_BYTES + 2 * PIECE_BYTES
_SMALL_FILES_BYTES = 1 << 20
_HUNG_S = 5.0
_TIMED_WRITES = 3


class Disk:
    def __init__(self, data_dir: Path) -> None:
        self._data_dir = data_dir.absolute()
        self.etcd_dir = self._data_dir / "etcd"
        self.database = self.etcd_dir / "member" / "snap" / "db"
        self.log = self.etcd_dir / "member" / "wal"
        self.accept_loss = self._data_dir / ACCEPT_LOSS_FILE
        self._votes = self.etcd_dir / "votes"
        self._salvaged = self._data_dir / "salvaged"
        self._following = self._data_dir / "following"
        self._receipt = self._data_dir / "receipt"
        self._reserve = Reserve(self._data_dir)
        self._trying_since = math.inf

    @property
    def hangs(self) -> bool:
        return time.monotonic() - self._trying_since > _HUNG_S

    async def try_a_write(self) -> None:
        """It needs no room. An error is no hang, and etcd meets it too."""

        def write() -> None:
            self._trying_since = time.monotonic()
            self._timed_write_s()
            self._trying_since = math.inf

        await asyncio.to_thread(write)

    async def is_slower_than(self, sync_s: float) -> bool:
        return await asyncio.to_thread(lambda: all(self._timed_write_s() > sync_s for _ in range(_TIMED_WRITES)))

    def _timed_write_s(self) -> float:
        began = time.monotonic()
        with contextlib.suppress(OSError):
            os.utime(self._data_dir)
            sync_directory(self._data_dir)
        return time.monotonic() - began

    def refuse_if_not_ours(self) -> None:
        """etcd's files are cleared, but those from before a member's first start are somebody else's."""
        was_used = exists(self._data_dir / STAMP_FILE) or self.has_voted() or self.has_salvaged()
        if not was_used and exists(self.etcd_dir) and any(self.etcd_dir.iterdir()):
            raise invalid(f"{self.etcd_dir} is not slicefarm's. Give this node a folder of its own.")

    async def keep_room(self, serving: bool) -> None:
        """Holds back what a salvage and a new etcd would need, and keeps a running one from meeting a full disk.

        That includes the room that a young log will grow into.
        """

        def keep() -> None:
            most = max(shutil.disk_usage(self._data_dir).total // 32, 2 * PIECE_BYTES)
            wanted = min(SEGMENT_BYTES + 2 * self.copy_bytes() + PIECE_BYTES, most)
            if serving:
                self._reserve.make_room(_SMALL_FILES_BYTES, keeping_bytes=wanted - PIECE_BYTES)
                to_come = max(0, KEPT_SEGMENTS - len(list(self.log.glob("*.wal"))))
                self._reserve.trim(wanted := min(wanted + to_come * SEGMENT_BYTES, most))
                self._reserve.keep(wanted, growing=self.database)
            else:
                self._reserve.keep(wanted + _NEW_ETCD_BYTES)

        await self._reserve.tend(keep)

    async def make_room(self, copy_bytes: int) -> None:
        """For etcd to start, and to write a copy once in its log and once in its database."""

        def make() -> None:
            for unused_segment in self.log.glob("*.tmp"):
                unused_segment.unlink()
            self._reserve.make_room(_NEW_ETCD_BYTES + 3 * copy_bytes)

        await asyncio.to_thread(make)

    def written_off(self) -> list[str] | None:
        """The words in the operator's file, if there is one."""
        return self.accept_loss.read_text(errors="replace").split() if exists(self.accept_loss) else None

    def accepted_at(self) -> float:
        """When that file was made, or 0. No copy of it has the same time."""
        return self.accept_loss.stat().st_ctime if exists(self.accept_loss) else 0

    def copy_bytes(self) -> int:
        """The size of this member's copy, in whichever form it has it."""
        return max((path.stat().st_size for path in (self.database, self._salvaged) if exists(path)), default=0)

    def received_bytes(self) -> int:
        """The size of etcd's database file, or of one that it is still being sent."""
        sizes = [0]
        with contextlib.suppress(OSError):
            for path in self.database.parent.iterdir():
                with contextlib.suppress(OSError):  # etcd renames them.
                    sizes.append(path.stat().st_size)
        return max(sizes)

    def database_inode(self) -> int | None:
        with contextlib.suppress(OSError):
            return self.database.stat().st_ino
        return None

    def has_snapshot(self) -> bool:
        return any(self.database.parent.glob("*.snap"))

    def has_voted(self) -> bool:
        return exists(self._votes)

    def voted_in(self, cluster: str | None) -> bool:
        with contextlib.suppress(OSError, DamagedError):
            return bool(cluster) and read_file(self._votes, object) == cluster
        return False

    async def note_voting(self, cluster: str) -> None:
        await asyncio.to_thread(write_file, self._votes, cluster)

    def is_full(self) -> bool:
        return shutil.disk_usage(self._data_dir).free < _NEW_ETCD_BYTES

    def has_salvaged(self) -> bool:
        return exists(self._salvaged)

    async def salvaged(self) -> Contents:
        return await asyncio.to_thread(read_file, self._salvaged, Contents)

    async def keep_salvaged(self, contents: Contents) -> None:
        await asyncio.to_thread(write_file, self._salvaged, contents)

    def files_with(self, contents: Contents) -> dict[str, bytes]:
        """Those of a disk that has this copy, and knows that it was put back."""
        return {self._salvaged.name: file_bytes(self._salvaged.name, contents), self._receipt.name: b""}

    def followed(self) -> list[str]:
        try:
            return read_file(self._following, list[str]) if exists(self._following) else []
        except DamagedError:
            return [UNNAMED]

    async def note_following(self, cluster: str) -> None:
        """A disk that cannot take the note is a bad one anyway, and must hold nobody up."""

        def note() -> None:
            with contextlib.suppress(OSError):
                if cluster not in (followed := self.followed()):
                    self._reserve.make_room(_SMALL_FILES_BYTES)
                    write_file(self._following, [*followed, cluster])

        await asyncio.to_thread(note)

    async def note_serving(self) -> None:
        for path in (self._salvaged, self._following):
            await asyncio.to_thread(_unlink, path)

    async def is_put_back(self) -> bool:
        """A disk with no receipt cannot tell, and gets its first. One that is void or damaged proves nothing."""
        if await asyncio.to_thread(exists, self._receipt):
            saved = await asyncio.to_thread(self._saved_receipt)
            return not saved or await asyncio.to_thread(is_put_back, self._data_dir, saved)
        await self.renew_receipt()
        return False

    async def renew_receipt(self) -> None:
        with contextlib.suppress(OSError):  # The last one stands.
            await asyncio.to_thread(
                lambda: write_file(self._receipt, next_receipt(self._data_dir, self._saved_receipt()))
            )

    def _saved_receipt(self) -> Receipt | None:
        with contextlib.suppress(OSError, DamagedError):
            return read_file(self._receipt, Receipt)
        return None

    async def set_aside(self) -> Path | None:
        """Leaves the disk blank. Returns where its copy went, if it had one."""

        def move() -> Path | None:
            if not (parts := [self.etcd_dir] * self.has_voted() + [self._salvaged] * self.has_salvaged()):
                return None
            place = self._place_aside()
            for part in parts:
                part.rename(place / part.name)
            for directory in (place, self._data_dir):
                sync_directory(directory)
            return place

        return await asyncio.to_thread(move)

    async def link_aside(self) -> Path | None:
        """Keeps the salvaged copy for good, while it still counts as this disk's. Returns where, the first time."""

        def link() -> Path | None:
            if any(map(self._salvaged.samefile, self._data_dir.glob("set-aside/*/salvaged"))):
                return None
            place = self._place_aside()
            (place / self._salvaged.name).hardlink_to(self._salvaged)
            sync_directory(place)
            return place

        return await asyncio.to_thread(link)

    def _place_aside(self) -> Path:
        """With a void receipt, since its copy can only ever be put back."""
        place = place_aside(self._data_dir)
        (place / self._receipt.name).touch()
        return place

    async def clear_etcd_dir(self) -> None:
        def clear() -> None:
            _unlink(self._votes)  # First, so that half-removed files are never taken for a copy.
            if exists(member := self.etcd_dir / "member"):
                shutil.rmtree(member)
            self.etcd_dir.mkdir(mode=0o700, parents=True, exist_ok=True)
            sync_directory(self.etcd_dir)
            sync_directory(self._data_dir)
            sync_directory(self._data_dir.parent)

        await asyncio.to_thread(clear)


def _unlink(path: Path) -> None:
    if exists(path):
        path.unlink()
        sync_directory(path.parent)
