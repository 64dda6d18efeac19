"""Taking a folder that slicefarm keeps data in, and its format stamp.

The stamp is the highest cluster version at which the folder was used. A folder without one has format 1, or is new.
"""

import contextlib
import logging
import os
import stat
import threading
from collections.abc import Iterator
from pathlib import Path

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.files import read_file, write_file
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.paths import is_dir, locked
from slicefarm.model.versions import KNOWN

log = logging.getLogger(__name__)
_stamping = threading.Lock()

STAMP_FILE = "format"
_LOCK_FILE = "node.lock"


@contextlib.contextmanager
def claim_folder(folder: Path) -> Iterator[None]:
    """Holds a node's data_dir against other nodes. Leaves its stamp alone, and closes it to other users."""
    if reason := why_not_private(folder):
        raise invalid(f"Cannot keep a node's data: {reason}")
    refuse_if_newer(folder)
    try:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        if (mode := stat.S_IMODE(folder.stat().st_mode)) & 0o077:
            folder.chmod(mode & ~0o077)
    except OSError as error:  # The disk is failing, or its file system has no modes.
        log.warning("Cannot close %s to other users: %s", folder, error.strerror)
    taken = Problem(
        409,
        "in_use",
        f"Another node is running on {folder.resolve()}, so it is in use. Give each its own data_dir.",
    )
    with contextlib.ExitStack() as locks:
        # The folder's own lock needs no write, and only the file's reaches other hosts on a shared file system.
        for path in (folder / _LOCK_FILE, folder):
            try:
                if is_dir(folder):
                    locks.enter_context(locked(path, taken))
            except OSError as error:
                log.warning("Cannot lock %s against other nodes: %s", path, error.strerror)
        yield


def why_not_private(folder: Path) -> str | None:
    """Why this folder is open to other users and is not ours to close, if so."""
    with contextlib.suppress(OSError):
        found = folder.stat()
        shared = found.st_mode & stat.S_ISVTX or os.geteuid() not in (0, found.st_uid)
        if stat.S_ISDIR(found.st_mode) and found.st_mode & 0o077 and shared:
            return (
                f"{folder} is shared or another user's, so it cannot be made private. Use a folder of this user's own."
            )
    return None


def read_stamp(folder: Path) -> int:
    """0 if it is missing or damaged. One that the disk does not give may be a later slicefarm's, so that raises."""
    with contextlib.suppress(FileNotFoundError, NotADirectoryError, DamagedError):
        return read_file(folder / STAMP_FILE, int)
    return 0


def refuse_if_newer(folder: Path) -> None:
    with contextlib.suppress(OSError):  # A node reports an unusable disk itself.
        if (found := read_stamp(folder)) > KNOWN.newest:
            detail = f"{folder} has format {found}, and this slicefarm knows only up to {KNOWN.newest}."
            raise Problem(500, "newer_format", f"{detail} Upgrade slicefarm.")


def stamp_folder(folder: Path, version: int = KNOWN.oldest) -> None:
    """A higher stamp stays, and a damaged one is replaced."""
    try:
        with _stamping:
            if read_stamp(folder) < version:
                write_file(folder / STAMP_FILE, version)
    except OSError as error:  # A node must start on a full disk.
        log.warning("Cannot stamp %s with its format: %s", folder, error.strerror)
