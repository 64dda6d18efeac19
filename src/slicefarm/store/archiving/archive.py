"""The archive: a folder on the facility's file system that every store of the tier has mounted.

It has a folder for each scan's id, with the scan's blobs as stores keep them and a `scan.json` that says what they are.
A second tree of such folders holds a copy of every file. Checking a blob makes a bad or missing copy from the other, so
one step serves to archive, to scrub, and to protect what was archived with a single copy.

A mount point without its mount looks like an empty archive. So every request names the cluster's identity file, and
works only in a folder that has it.
"""

import asyncio
import contextlib
import errno
import logging
import os
import re
import secrets
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from aiohttp import web

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.format import Bytes, DamagedError
from slicefarm.blobs.protocol import (
    ARCHIVE_DESCRIPTION,
    ARCHIVE_SECOND_COPIES,
    NOT_SOLE_OWNER,
    ArchiveCheck,
    ArchiveErasure,
    ArchiveRequest,
    ScanRequest,
    SummaryRequest,
)
from slicefarm.ledger.archive_owner import (
    claim_archive,
    create_identity,
    refuse_second_identity,
    why_not_to_add,
    why_not_to_erase,
)
from slicefarm.ledger.files import sync_directory, write_synced
from slicefarm.ledger.places import LedgerPlaces
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.paths import exists
from slicefarm.model.records import MANIFEST_SLOT, blob_slot
from slicefarm.net.server import message_response, read_message
from slicefarm.store.keeping.blob_source import NoCopyError
from slicefarm.store.keeping.disk import Disk, remove_folder

T = TypeVar("T")
log = logging.getLogger(__name__)

_BATCH_S = 3.0
_ADVICE = "Is it mounted? If it is, and the archive is new, run `slicefarm begin-archive`"
_DRAFT = re.compile("draft-[0-9a-f]+")
_BAD_MEDIA = {errno.EIO, errno.EBADMSG, errno.EUCLEAN, errno.ENODATA, errno.EILSEQ}
"""A network file system gives other errors in passing, and a file is not replaced for those."""


class ArchiveService:
    """It has one thread, so that neither a large scan nor a hanging file system holds up the store."""

    def __init__(self, folder: Path, disk: Disk, ledgers: LedgerPlaces) -> None:
        self._folder, self._disk, self._ledgers, self._thread = folder, disk, ledgers, ThreadPoolExecutor(1)

    def routes(self) -> list[web.RouteDef]:
        return [
            self._route("claims", SummaryRequest, lambda root, _: sync_directory(root)),
            self._route("writes", ArchiveRequest, self._write),
            self._route("checks", ArchiveRequest, self._check),
            self._route("scans", type(None), _list_scans),
            self._route("listings", ScanRequest, _list_blobs),
            self._route("finds", ScanRequest, _find_blobs),
            self._route("erasures", ArchiveErasure, _erase),
        ]

    def _route(self, action: str, kind: type[T], work: Callable[[Path, T], object]) -> web.RouteDef:
        def in_archive(identity: str, asked: Any) -> object:
            """The open folder stays the same one, even if its file system is unmounted half way."""
            if action == "claims" and not asked.scan_ids:
                self._folder.mkdir(parents=True, exist_ok=True)
            try:
                descriptor = os.open(self._folder, os.O_RDONLY | os.O_DIRECTORY)
            except FileNotFoundError as error:
                raise unavailable(f"The archive {self._folder} cannot be used: {error.strerror}. {_ADVICE}.") from error
            try:
                root = Path(f"/proc/self/fd/{descriptor}")
                failure = self._require_own(root / identity, asked.scan_ids if action == "claims" else None)
                if action == "writes" and (doubt := why_not_to_add(root / identity, self._folder, failure)):
                    raise unavailable(doubt)
                if action == "erasures":
                    self._require_sole_owner(root / identity, asked, failure)
                return work(root, asked)
            finally:
                os.close(descriptor)

        async def answer(request: web.Request) -> web.Response:
            arguments = request.match_info["identity"], await read_message(request, kind)
            try:
                return message_response(await asyncio.wrap_future(self._thread.submit(in_archive, *arguments)))
            except OSError as error:
                raise unavailable(f"The archive {self._folder} cannot be used: {error.strerror}.") from error

        return web.post(f"/archive/{{identity:identity-[0-9a-f]+}}/{action}", answer)

    def _require_own(self, identity: Path, archived_ids: list[str] | None) -> OSError | None:
        """Only a claim has `archived_ids`. Returns what kept the claim from being noted."""
        places = self._ledgers.current()
        if not exists(identity):
            lack = f"The archive {self._folder} lacks this cluster's file {identity.name}"
            if archived_ids is None:
                raise unavailable(f"{lack}. {_ADVICE} to create that file.")
            if not _holds_most(identity.parent, archived_ids):
                advice = "If they are lost for good, create that file, which may be empty."
                raise Problem(409, "conflict", f"{lack}, and scans that were archived. Is it mounted? {advice}")
            refuse_second_identity(identity, self._folder, places)
            create_identity(identity, self._folder, places)
        return claim_archive(identity, self._folder, places)

    def _require_sole_owner(self, identity: Path, asked: ArchiveErasure, failure: OSError | None) -> None:
        places = self._ledgers.current()
        if any(map(exists, _folders(identity.parent, asked.scan_id))) and (
            doubt := why_not_to_erase(identity, self._folder, places, asked.is_of_earlier_release, failure)
        ):
            raise Problem(409, NOT_SOLE_OWNER, doubt)

    def _write(self, root: Path, asked: ArchiveRequest) -> None:
        first = root / asked.scan_id
        for name in for_a_while(self._disk.held(asked.scan_id, asked.blobs)):
            _make(root, first)
            if _read_sound(first / name) is None:
                with contextlib.suppress(NoCopyError):  # The disk has reported it, and the check will not find it.
                    _write_whole(first / name, self._disk.read_whole(asked.scan_id, name, prove=True))
        _sync(root, asked.scan_id)

    def _check(self, root: Path, asked: ArchiveRequest) -> ArchiveCheck:
        folders, copies, mended, trouble = _folders(root, asked.scan_id), dict[str, int](), 0, ""
        unread, forbidden = dict[Path, str](), dict[str, str]()

        def read(file: Path, description: bytes | None = None) -> bytes | None:
            """Another account's file may be sound, so it stays. It holds up no other."""
            nonlocal trouble
            try:
                return _read_sound(file, description)
            except PermissionError as error:
                trouble = unread[file] = f"Cannot read {self._folder / file.relative_to(root)}: {error.strerror}."
                return None

        def rewrite(file: Path, content: bytes) -> bool:
            nonlocal trouble
            try:
                _make(root, file.parent)
                _write_whole(file, content)
                if _read_sound(file, content) is None:
                    raise OSError(errno.EIO, "It reads back damaged")
            except OSError as error:
                trouble = f"Cannot write {self._folder / file.relative_to(root)}: {error.strerror}."
                return False
            return True

        for name in for_a_while(asked.blobs):
            contents = {folder / name: read(folder / name) for folder in folders}
            sound = [content for content in contents.values() if content is not None]
            copies[name] = len(sound)
            if not sound and (refused := unread.keys() & contents):
                forbidden[name] = unread[min(refused)]
            for file in (file for file in contents if sound and contents[file] is None and file not in unread):
                if file.parent == folders[0] or exists(file):
                    shown = self._folder / file.relative_to(root)
                    log.warning("Mending %s from its other copy.", shown, extra={"event": "archive_damaged"})
                if rewrite(file, sound[0]):
                    copies[name], mended = 2, mended + 1
        is_all_written = asked.description or MANIFEST_SLOT in map(blob_slot, asked.blobs)
        for folder in folders:
            for name in filter(_DRAFT.fullmatch, _names_in(folder) if is_all_written else ()):
                with contextlib.suppress(OSError):  # It is of a store that died while writing.
                    (folder / name).unlink()
            file = folder / ARCHIVE_DESCRIPTION
            if asked.description and not read(file, asked.description) and file not in unread:
                rewrite(file, asked.description)
        _sync(root, asked.scan_id)  # Also for what was there already: its writer may have died before its own sync.
        return ArchiveCheck(copies, mended, trouble, forbidden)


def _holds_most(root: Path, scan_ids: list[str]) -> bool:
    return not scan_ids or 2 * sum(exists(root / scan_id) for scan_id in scan_ids) > len(scan_ids)


def _list_scans(root: Path, _: None) -> set[str]:
    return {*_names_in(root), *_names_in(root / ARCHIVE_SECOND_COPIES)}


def _list_blobs(root: Path, asked: ScanRequest) -> list[str]:
    return _names_in(root / asked.scan_id)


def _find_blobs(root: Path, asked: ScanRequest) -> set[str]:
    return {name for folder in _folders(root, asked.scan_id) for name in _names_in(folder)}


def _names_in(folder: Path) -> list[str]:
    """Unlike `glob`, it does not take a folder that cannot be read for an empty one."""
    try:
        return [file.name for file in folder.iterdir()]
    except (FileNotFoundError, NotADirectoryError):
        return []


def _erase(root: Path, asked: ArchiveErasure) -> None:
    for folder in reversed(_folders(root, asked.scan_id)):
        remove_folder(folder)
    with contextlib.suppress(OSError):  # It goes with its last scan, unless it is a mount point.
        (root / ARCHIVE_SECOND_COPIES).rmdir()


def _folders(root: Path, scan_id: str) -> list[Path]:
    return [root / scan_id, root / ARCHIVE_SECOND_COPIES / scan_id]


def _make(root: Path, folder: Path) -> None:
    if folder.parent != root:
        folder.parent.mkdir(exist_ok=True)
    folder.mkdir(mode=0o700, exist_ok=True)


def _sync(root: Path, scan_id: str) -> None:
    for folder in (*_folders(root, scan_id), root / ARCHIVE_SECOND_COPIES, root):
        with contextlib.suppress(FileNotFoundError):  # Nothing was written there.
            sync_directory(folder)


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
        while True:
            write_synced(draft, content)
            with contextlib.suppress(FileNotFoundError):  # Another store's check has taken it for abandoned.
                draft.replace(path)
                return
    finally:
        draft.unlink(missing_ok=True)


def _read_sound(path: Path, description: bytes | None = None) -> bytes | None:
    """None if the file is missing, damaged or not this `description`. Errors that say nothing about it are raised."""
    try:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # Read the file system, and not our cache.
            content = file.read()
        if path.name == ARCHIVE_DESCRIPTION:
            return content if content == description else None
        blob_format.verify(path.name, blob_format.in_memory(content))
    except (FileNotFoundError, DamagedError):
        return None
    except OSError as error:
        if error.errno not in _BAD_MEDIA:
            raise
        return None
    return content
