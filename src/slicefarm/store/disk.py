"""One file a blob, in a folder a scan. Every method blocks, and any thread may call it."""

import contextlib
import os
import secrets
import shutil
import threading
from collections.abc import Callable, Mapping
from pathlib import Path

from slicefarm.blobs.format import Bytes
from slicefarm.blobs.protocol import Listing
from slicefarm.ledger.files import sync_directory
from slicefarm.model.errors import unavailable
from slicefarm.store.shelf import Shelf


class Disk(Shelf):
    def __init__(self, folder: Path, on_write: Callable[[str], None], on_bad_copy: Callable[[str], None]) -> None:
        """The callbacks get the scan's id after each write, and whenever a read finds a copy missing or damaged."""
        super().__init__(folder / "blobs", on_bad_copy)
        self._incoming, self._on_write = folder / "incoming", on_write
        self._synced_folders: set[str] = set()
        self._tickets: dict[str, str] = {}
        self._listing_lock = threading.Lock()
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        shutil.rmtree(self._incoming, ignore_errors=True)
        self._incoming.mkdir()
        self._blobs.mkdir(exist_ok=True)
        sync_directory(folder)
        sync_directory(folder.parent)
        self.total_bytes = shutil.disk_usage(folder).total

    def free_bytes(self) -> int:
        return shutil.disk_usage(self._blobs).free

    def write(self, scan_id: str, blobs: Mapping[str, Bytes]) -> None:
        """Returns once all the blobs would survive a power loss. A reader sees each whole or not at all."""
        drafts, folder = {name: self._incoming / secrets.token_hex(8) for name in blobs}, self._blobs / scan_id
        try:
            _write_synced({drafts[name]: blob for name, blob in blobs.items()})
            if scan_id not in self._synced_folders:
                folder.mkdir(exist_ok=True)
                sync_directory(self._blobs)
                self._synced_folders.add(scan_id)
            for name, draft in drafts.items():
                draft.replace(folder / name)
            sync_directory(folder)
        except OSError as error:
            self._synced_folders.discard(scan_id)
            for draft in drafts.values():
                with contextlib.suppress(OSError):
                    draft.unlink()
            raise unavailable(f"The disk refused a write: {error.strerror}.") from error
        self._damaged.difference_update([(scan_id, name) for name in blobs])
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

    def drop(self, scan_id: str, names: list[str], ticket: str) -> None:
        for name in names:
            with self._listing_lock:
                if self._tickets.get(scan_id) != ticket:
                    raise unavailable("The scan was listed again since, so its copies may be counted on.")
                (self._blobs / scan_id / name).unlink(missing_ok=True)
                self._damaged.discard((scan_id, name))

    def erase(self, scan_id: str) -> None:
        self._synced_folders.discard(scan_id)
        self._tickets.pop(scan_id, None)
        shutil.rmtree(self._blobs / scan_id, ignore_errors=True)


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
    with contextlib.suppress(FileNotFoundError), os.scandir(folder) as entries:
        return any(entries)
    return False
