"""The archive: a folder on the facility's file system that every store of the tier has mounted.

It has a folder for each scan's id, with the scan's blobs as stores keep them and a `scan.json` that says what they are.
A second tree of such folders holds a copy of every file. Checking a blob makes a bad or missing copy from the other, so
one step serves to archive, to scrub, and to protect what was archived with a single copy.
"""

import asyncio
import contextlib
import errno
import itertools
import logging
import os
import secrets
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from aiohttp import web

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.format import Bytes, DamagedError
from slicefarm.blobs.protocol import (
    ARCHIVE_DESCRIPTION,
    ARCHIVE_SECOND_COPIES,
    ArchiveCheck,
    ArchiveRequest,
    ScanRequest,
)
from slicefarm.ledger.files import sync_directory, write_synced
from slicefarm.model.errors import unavailable
from slicefarm.model.paths import exists
from slicefarm.net.server import message_response, read_message
from slicefarm.store.disk import Disk, remove_folder
from slicefarm.store.shelf import BAD_MEDIA, NoCopyError

log = logging.getLogger(__name__)

_BATCH_S = 3.0


class ArchiveService:
    """It has one thread, so that neither a large scan nor a hanging file system holds up the store."""

    def __init__(self, folder: Path, disk: Disk) -> None:
        self._folder, self._disk, self._thread = folder, disk, ThreadPoolExecutor(1)

    def routes(self) -> list[web.RouteDef]:
        return [
            web.post("/archive/writes", self._write),
            web.post("/archive/checks", self._check),
            web.post("/archive/scans", self._list_scans),
            web.post("/archive/listings", self._list_blobs),
            web.post("/archive/erasures", self._erase),
        ]

    async def _write(self, request: web.Request) -> web.Response:
        asked = await read_message(request, ArchiveRequest)
        folders = self._folders(asked.scan_id)

        def write() -> None:
            for name in for_a_while(self._disk.held(asked.scan_id, asked.blobs)):
                self._make(first := folders[0])
                if _read_sound(first / name) is None:
                    with contextlib.suppress(NoCopyError):  # The disk has reported it, and the check will not find it.
                        _write_whole(first / name, self._disk.read_whole(asked.scan_id, name))
            if asked.description:
                for folder in folders:
                    self._make(folder)
                    _write_whole(folder / ARCHIVE_DESCRIPTION, asked.description)
                    for draft in folder.glob("draft-*"):  # Of stores that died while writing.
                        draft.unlink(missing_ok=True)
            self._sync(folders)

        return await self._answer(write)

    async def _check(self, request: web.Request) -> web.Response:
        asked = await read_message(request, ArchiveRequest)
        return await self._answer(lambda: self._mend(self._folders(asked.scan_id), asked.blobs))

    def _mend(self, folders: list[Path], blobs: list[str]) -> ArchiveCheck:
        copies, mended, trouble = dict[str, int](), 0, ""
        for name in itertools.chain([ARCHIVE_DESCRIPTION], for_a_while(blobs)):
            contents = {folder / name: _read_sound(folder / name) for folder in folders}
            sound = [content for content in contents.values() if content is not None]
            copies[name] = len(sound)
            for file in (file for file, content in contents.items() if sound and content is None):
                try:
                    if file.parent == folders[0] or exists(file):
                        log.warning("Mending %s from its other copy.", file, extra={"event": "archive_damaged"})
                    self._make(file.parent)
                    _write_whole(file, sound[0])
                    if _read_sound(file) is None:
                        raise OSError(errno.EIO, "It reads back damaged")
                    copies[name], mended = 2, mended + 1
                except OSError as error:
                    trouble = f"Cannot write {file}, so it has one copy: {error.strerror}."
        del copies[ARCHIVE_DESCRIPTION]
        if not all(copies.values()):
            with os.scandir(self._folder) as entries:
                if not any(entry.name != "lost+found" for entry in entries):
                    raise unavailable(f"The archive {self._folder} is empty. Is it mounted?")
        self._sync(folders)  # Also for what was there already: its writer may have died before its own sync.
        return ArchiveCheck(copies, mended, trouble)

    async def _list_scans(self, _: web.Request) -> web.Response:
        def names() -> set[str]:
            folders = [*self._folder.iterdir(), *self._folder.glob(f"{ARCHIVE_SECOND_COPIES}/*")]
            return {folder.name for folder in folders}

        return await self._answer(names)

    async def _list_blobs(self, request: web.Request) -> web.Response:
        folder = self._folder / (await read_message(request, ScanRequest)).scan_id
        return await self._answer(lambda: [file.name for file in folder.glob("*")])

    async def _erase(self, request: web.Request) -> web.Response:
        folders = self._folders((await read_message(request, ScanRequest)).scan_id)

        def erase() -> None:
            for folder in reversed(folders):
                remove_folder(folder)
            with contextlib.suppress(OSError):  # It goes with its last scan, unless it is a mount point.
                folders[1].parent.rmdir()

        return await self._answer(erase)

    def _folders(self, scan_id: str) -> list[Path]:
        return [self._folder / scan_id, self._folder / ARCHIVE_SECOND_COPIES / scan_id]

    def _make(self, folder: Path) -> None:
        """But never the archive itself, which may just not be mounted."""
        if folder.parent != self._folder:
            folder.parent.mkdir(exist_ok=True)
        folder.mkdir(mode=0o700, exist_ok=True)

    def _sync(self, folders: list[Path]) -> None:
        for folder in (*folders, folders[1].parent, self._folder):
            with contextlib.suppress(FileNotFoundError):  # Nothing was written there.
                sync_directory(folder)

    async def _answer(self, work: Callable[[], object]) -> web.Response:
        try:
            return message_response(await asyncio.get_running_loop().run_in_executor(self._thread, work))
        except OSError as error:
            raise unavailable(f"The archive {self._folder} cannot be used: {error.strerror}.") from error


def for_a_while(names: list[str]) -> Iterator[str]:
    """The first, and as many more as fit. On a slow file system a whole batch would outlast its request."""
    deadline = time.monotonic() + _BATCH_S
    for name in names:
        yield name
        if time.monotonic() > deadline:
            return


def _write_whole(path: Path, content: Bytes) -> None:
    draft = path.with_name(f"draft-{secrets.token_hex(8)}")
    try:
        write_synced(draft, content)
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)


def _read_sound(path: Path) -> bytes | None:
    """None if the file is missing or damaged. An error that says nothing about the file is raised."""
    try:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # Read the file system, and not our cache.
            content = file.read()
        if path.name == ARCHIVE_DESCRIPTION:
            msgspec.json.decode(content)
        else:
            blob_format.verify(path.name, blob_format.in_memory(content))
    except (FileNotFoundError, DamagedError, msgspec.DecodeError, UnicodeError):
        return None
    except OSError as error:
        if error.errno not in BAD_MEDIA:
            raise
        return None
    return content
