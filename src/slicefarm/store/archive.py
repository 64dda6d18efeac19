"""The archive: a folder on the facility's file system that every store of the tier has mounted.

It has a folder for each scan's id, with the scan's blobs as stores keep them and a `scan.json` that says what they are.
"""

import asyncio
import contextlib
import os
import secrets
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from aiohttp import web

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.format import Bytes, DamagedError
from slicefarm.blobs.protocol import ARCHIVE_DESCRIPTION, ArchiveRequest, ScanRequest
from slicefarm.ledger.files import sync_directory, write_synced
from slicefarm.model.errors import unavailable
from slicefarm.model.paths import exists
from slicefarm.net.server import message_response, read_message
from slicefarm.store.disk import Disk
from slicefarm.store.shelf import NoCopyError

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
        folder = self._folder / asked.scan_id

        def write() -> None:
            folder.mkdir(mode=0o700, exist_ok=True)  # But never the archive itself, which may just not be mounted.
            for name in _for_a_while(asked.blobs):
                if not _is_sound(folder / name):
                    with contextlib.suppress(NoCopyError):
                        _write_whole(folder / name, self._disk.read_whole(asked.scan_id, name))
            if asked.description:
                _write_whole(folder / ARCHIVE_DESCRIPTION, asked.description)
                for draft in folder.glob("draft-*"):  # Of stores that died while writing.
                    draft.unlink(missing_ok=True)
            sync_directory(folder)
            sync_directory(self._folder)

        return await self._answer(write)

    async def _check(self, request: web.Request) -> web.Response:
        """Answers with the blobs that are sound there."""
        asked = await read_message(request, ArchiveRequest)
        folder = self._folder / asked.scan_id
        return await self._answer(lambda: [name for name in _for_a_while(asked.blobs) if _is_sound(folder / name)])

    async def _list_scans(self, _: web.Request) -> web.Response:
        return await self._answer(lambda: [folder.name for folder in self._folder.iterdir()])

    async def _list_blobs(self, request: web.Request) -> web.Response:
        folder = self._folder / (await read_message(request, ScanRequest)).scan_id
        return await self._answer(lambda: [file.name for file in folder.glob("*")])

    async def _erase(self, request: web.Request) -> web.Response:
        folder = self._folder / (await read_message(request, ScanRequest)).scan_id
        return await self._answer(lambda: shutil.rmtree(folder) if exists(folder) else None)

    async def _answer(self, work: Callable[[], object]) -> web.Response:
        try:
            return message_response(await asyncio.get_running_loop().run_in_executor(self._thread, work))
        except OSError as error:
            raise unavailable(f"The archive {self._folder} cannot be used: {error.strerror}.") from error


def _for_a_while(names: list[str]) -> Iterator[str]:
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


def _is_sound(path: Path) -> bool:
    try:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # Read the file system, and not our cache.
            blob_format.verify(path.name, blob_format.in_memory(file.read()))
    except (FileNotFoundError, DamagedError):
        return False
    return True
