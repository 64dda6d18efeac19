"""One file a blob, in a folder a scan. Every method blocks, and any thread may call it.

A ledger may live on the same file system, and without it nothing can be read or deleted. So no write may eat into a
reserve, whoever asks for it.
"""

import contextlib
import errno
import os
import secrets
import shutil
import threading
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

from slicefarm.blobs.format import Bytes
from slicefarm.blobs.protocol import Listing, summary_of
from slicefarm.ledger.files import sync_directory
from slicefarm.model.errors import unavailable
from slicefarm.model.paths import exists
from slicefarm.store.shelf import Shelf

_USUAL_RESERVE_BYTES, _MOST_RESERVE_BYTES = 256 << 20, 8 << 30
_RESERVE_FILES = 1000


def reserve_bytes(total_bytes: int) -> int:
    """On a file system of 1 GiB, that is room for etcd's next log file."""
    return min(max(total_bytes // 100, _USUAL_RESERVE_BYTES), total_bytes // 16, _MOST_RESERVE_BYTES)


class Disk(Shelf):
    def __init__(self, folder: Path, on_write: Callable[[str], None], on_bad_copy: Callable[[str], None]) -> None:
        """The callbacks get the scan's id after each write, and whenever a read finds a copy missing or damaged."""
        super().__init__(folder / "blobs", on_bad_copy)
        self._incoming, self._on_write = folder / "incoming", on_write
        self._synced_folders: set[str] = set()
        self._tickets: dict[str, str] = {}
        self._listing_lock, self._space_lock, self._promised_bytes = threading.Lock(), threading.Lock(), 0
        self._marks = folder / "damaged"
        """An empty file for each damaged copy, or a restart would call it sound again."""
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._incoming.mkdir(exist_ok=True)
        self._blobs.mkdir(exist_ok=True)
        for draft in self._incoming.iterdir():
            draft.unlink()
        self._damaged = {(mark.parent.name, mark.name) for mark in self._marks.glob("*/*")}
        sync_directory(folder)
        sync_directory(folder.parent)

    @property
    def total_bytes(self) -> int:
        return shutil.disk_usage(self._blobs).total

    def free_bytes(self) -> int:
        """What may still be written."""
        return max(0, self._above_reserve_bytes())

    def write(self, scan_id: str, blobs: Mapping[str, Bytes]) -> None:
        """Returns once all the blobs would survive a power loss. A reader sees each whole or not at all."""
        drafts, folder = {name: self._incoming / secrets.token_hex(8) for name in blobs}, self._blobs / scan_id
        try:
            with self._taking_room(sum(map(len, blobs.values()))):
                _write_synced({drafts[name]: blob for name, blob in blobs.items()})
            if scan_id not in self._synced_folders:
                folder.mkdir(exist_ok=True)
                sync_directory(self._blobs)
                self._synced_folders.add(scan_id)
            for name, draft in drafts.items():
                draft.replace(folder / name)
                self._note_sound(scan_id, name)
            sync_directory(folder)
        except OSError as error:
            self._synced_folders.discard(scan_id)
            self._complaints.add("The disk refused a write", error.strerror)
            for draft in drafts.values():
                with self._complaints.noting("Cannot remove a draft until the next start", OSError):
                    draft.unlink(missing_ok=True)
            raise unavailable(f"The disk refused a write: {error.strerror}.") from error
        self._on_write(scan_id)

    def scans(self) -> list[str]:
        """Those that it has any copy of."""
        return [folder.name for folder in self._blobs.iterdir() if _has_files(folder)]

    def names(self, scan_id: str) -> set[str]:
        try:
            return {entry.name for entry in os.scandir(self._blobs / scan_id)}
        except FileNotFoundError:
            return set()

    def listing(self, scan_id: str) -> Listing:
        with self._listing_lock:
            ticket = self._tickets[scan_id] = secrets.token_hex(8)
            names = self.names(scan_id)
        if names:  # A writer may have died between its rename and its sync.
            with contextlib.suppress(FileNotFoundError):
                sync_directory(self._blobs / scan_id)
        damaged = {name for name in names if (scan_id, name) in self._damaged}
        return Listing(names - damaged, damaged, ticket)

    def summary(self, scan_id: str) -> str:
        """Stands for a listing, but gives no right to drop anything."""
        names = self.names(scan_id)
        return summary_of({f"{name} damaged" if (scan_id, name) in self._damaged else name for name in names})

    def drop(self, scan_id: str, names: list[str], ticket: str) -> None:
        for name in names:
            with self._listing_lock:
                if self._tickets.get(scan_id) != ticket:
                    raise unavailable("The scan was listed again since, so its copies may be counted on.")
                (self._blobs / scan_id / name).unlink(missing_ok=True)
                self._note_sound(scan_id, name)

    def erase(self, scan_id: str) -> None:
        self._synced_folders.discard(scan_id)
        self._tickets.pop(scan_id, None)
        self._damaged.difference_update([key for key in self._damaged.copy() if key[0] == scan_id])
        try:
            remove_folder(self._blobs / scan_id)
            remove_folder(self._marks / scan_id)
        except OSError as error:
            raise unavailable(f"Cannot erase {self._blobs / scan_id}: {error.strerror}.") from error

    def _note_damaged(self, scan_id: str, name: str) -> None:
        super()._note_damaged(scan_id, name)
        with self._complaints.noting("Cannot mark a copy as damaged", OSError):
            (self._marks / scan_id).mkdir(parents=True, exist_ok=True)
            (self._marks / scan_id / name).touch()

    def _note_sound(self, scan_id: str, name: str) -> None:
        if (scan_id, name) in self._damaged:
            (self._marks / scan_id / name).unlink(missing_ok=True)
            super()._note_sound(scan_id, name)

    def _above_reserve_bytes(self) -> int:
        space = os.statvfs(self._blobs)
        if space.f_files and space.f_favail < _RESERVE_FILES:  # Some file systems have no limit, and give 0.
            return -1
        return space.f_bavail * space.f_frsize - reserve_bytes(space.f_blocks * space.f_frsize)

    @contextlib.contextmanager
    def _taking_room(self, size_bytes: int) -> Iterator[None]:
        """Counts the writes that are under way here. It looks again afterwards, since other stores may be writing."""
        full = OSError(
            errno.ENOSPC, "It is full, but for the ledger's reserve. Delete or archive scans, or add a store"
        )
        with self._space_lock:
            self._promised_bytes += size_bytes
            promised_bytes = self._promised_bytes
        try:
            if self._above_reserve_bytes() < promised_bytes:
                raise full
            yield
            if self._above_reserve_bytes() < 0:
                raise full
        finally:
            with self._space_lock:
                self._promised_bytes -= size_bytes


def remove_folder(folder: Path) -> None:
    """It need not exist."""
    try:
        shutil.rmtree(folder)
    except FileNotFoundError:
        if exists(folder, follow_symlinks=False):  # Someone else is removing its files too, and may not finish.
            raise


def _write_synced(contents: Mapping[Path, Bytes]) -> None:
    """All files set out for the disk before the first is waited for, so they share its trip and its journal entry."""
    with contextlib.ExitStack() as stack:
        descriptors = []
        for path, content in contents.items():
            descriptors.append(descriptor := os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666))
            stack.callback(os.close, descriptor)
            rest = memoryview(content)
            while rest:
                rest = rest[os.write(descriptor, rest) :]
            if len(contents) > 1:  # On Linux this advice starts the writing.
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        for descriptor in descriptors:
            os.fsync(descriptor)


def _has_files(folder: Path) -> bool:
    with contextlib.suppress(FileNotFoundError, NotADirectoryError), os.scandir(folder) as entries:
        return any(entries)
    return False
