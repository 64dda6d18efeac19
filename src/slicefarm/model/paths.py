"""Asking what is at a path, and locking or removing it.

The questions raise if the disk cannot tell, since a file that is out of reach is not gone.
From Python 3.14 on, the methods of `Path` with the same names answer False after any error, as `os.path` always has.
"""

import contextlib
import errno
import fcntl
import os
import shutil
import stat
from collections.abc import Iterator
from pathlib import Path

from slicefarm.model.errors import invalid

_NOTHING_THERE = (errno.ENOENT, errno.ENOTDIR)


def exists(path: Path, follow_symlinks: bool = True) -> bool:
    return _mode(path, follow_symlinks) != 0


def is_file(path: Path) -> bool:
    return stat.S_ISREG(_mode(path))


def is_dir(path: Path) -> bool:
    return stat.S_ISDIR(_mode(path))


def at_home(path: Path | str) -> Path:
    """With `~` or `~user` at its start spelled out."""
    try:
        return Path(path).expanduser()
    except RuntimeError:
        raise invalid(f"{path} begins with the home of a user who is not known here.") from None


def remove_folder(folder: Path) -> None:
    """It need not exist."""
    try:
        shutil.rmtree(folder)
    except FileNotFoundError:
        if exists(folder, follow_symlinks=False):  # Someone else is removing its files too, and may not finish.
            raise


@contextlib.contextmanager
def locked(path: Path, refusal: Exception) -> Iterator[None]:
    """Locks a folder, or a file that it creates if need be. It raises `refusal` if another has the lock."""
    with contextlib.ExitStack() as opened:
        # A file that is open for writing keeps its disk from being remounted read-only. Only NFS insists on one.
        for flags in [os.O_RDONLY] if is_dir(path) else [os.O_RDONLY | os.O_CREAT, os.O_WRONLY]:
            opened.callback(os.close, descriptor := os.open(path, flags, 0o600))
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                raise refusal from None
            except OSError as error:
                if error.errno != errno.EBADF or flags != os.O_RDONLY | os.O_CREAT:
                    raise
        yield


def _mode(path: Path, follow_symlinks: bool = True) -> int:
    try:
        return path.stat(follow_symlinks=follow_symlinks).st_mode
    except ValueError:  # No file's name has a null byte.
        return 0
    except OSError as error:
        if error.errno in _NOTHING_THERE:
            return 0
        raise
