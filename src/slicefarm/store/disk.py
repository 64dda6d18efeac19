"""One file a blob, in a folder a scan. Every method blocks, and any thread may call it."""

import contextlib
import errno
import functools
import logging
import os
import secrets
import shutil
import threading
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.format import Bytes, DamagedError, ReadAt
from slicefarm.blobs.protocol import Band, Listing
from slicefarm.ledger.files import sync_directory
from slicefarm.model.errors import unavailable

log = logging.getLogger(__name__)


class NoCopyError(Exception):
    """This disk has no sound copy. That says nothing about other disks."""


class Disk:
    def __init__(
        self,
        folder: Path,
        on_write: Callable[[str], None],
        on_bad_copy: Callable[[str], None],
        archive: Path | None = None,
    ) -> None:
        """The callbacks get the scan's id after each write, and whenever a read finds a copy missing or damaged.

        A blob that is not here is read from the `archive`.
        """
        self._archive = archive
        self._blobs, self._incoming = folder / "blobs", folder / "incoming"
        self._on_write, self._on_bad_copy = on_write, on_bad_copy
        self._damaged: set[tuple[str, str]] = set()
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

    @contextlib.contextmanager
    def reading(self, scan_id: str, name: str) -> Iterator[ReadAt]:
        """Turns a missing file, or damage found inside the block, into `NoCopyError`."""
        try:
            descriptor = self._open(f"{scan_id}/{name}")
            try:
                yield functools.partial(os.pread, descriptor)
            finally:
                os.close(descriptor)
        except (OSError, DamagedError) as error:
            # The file is kept: its other blocks may be the only sound ones left.
            if isinstance(error, DamagedError) or error.errno == errno.EIO:
                log.warning("Damaged copy in scan %s: %s", scan_id, error)
                self._damaged.add((scan_id, name))
            self._on_bad_copy(scan_id)
            raise NoCopyError(name) from error

    def read_band(self, scan_id: str, name: str, blocks: range) -> Band | None:
        with contextlib.suppress(NoCopyError), self.reading(scan_id, name) as read_at:
            return blob_format.read_blocks(name, read_at, blob_format.read_index(name, read_at), blocks)
        return None

    def read_whole(self, scan_id: str, name: str) -> Bytes:
        with self.reading(scan_id, name) as read_at:
            blob = read_at(blob_format.read_index(name, read_at).offsets[-1], 0)
            blob_format.verify(name, blob_format.in_memory(blob))
            return blob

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

    def _open(self, path: str) -> int:
        try:
            return os.open(f"{self._blobs}/{path}", os.O_RDONLY)
        except FileNotFoundError:
            if not self._archive:
                raise
            return os.open(f"{self._archive}/{path}", os.O_RDONLY)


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
