"""Asking what is at a path. These raise if the disk cannot tell, since a file that is out of reach is not gone.

From Python 3.14 on, the methods of `Path` with the same names answer False after any error, as `os.path` always has.
"""

import errno
import stat
from pathlib import Path

_NOTHING_THERE = (errno.ENOENT, errno.ENOTDIR)


def exists(path: Path, follow_symlinks: bool = True) -> bool:
    return _mode(path, follow_symlinks) != 0


def is_file(path: Path) -> bool:
    return stat.S_ISREG(_mode(path))


def is_dir(path: Path) -> bool:
    return stat.S_ISDIR(_mode(path))


def _mode(path: Path, follow_symlinks: bool = True) -> int:
    try:
        return path.stat(follow_symlinks=follow_symlinks).st_mode
    except ValueError:  # No file's name has a null byte.
        return 0
    except OSError as error:
        if error.errno in _NOTHING_THERE:
            return 0
        raise
