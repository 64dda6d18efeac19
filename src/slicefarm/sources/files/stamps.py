"""Noticing that files have changed, without opening them."""

import contextlib
import os
import stat
import time
from collections.abc import Iterator
from contextvars import ContextVar
from pathlib import Path
from typing import NamedTuple


class Stamp(NamedTuple):
    size: int
    written_ns: int
    inode: int
    changed_ns: int
    """No program can set this time back. It also moves when the file is renamed, or gets other rights."""

    @classmethod
    def of(cls, found: os.stat_result) -> "Stamp":
        return cls(found.st_size, found.st_mtime_ns, found.st_ino, found.st_ctime_ns)

    @property
    def of_writes(self) -> "Stamp":
        return self._replace(changed_ns=0)

    @property
    def age_s(self) -> float:
        return max(0, time.time() - self.changed_ns / 1e9)


Stamps = dict[str, Stamp | None]
"""By path. None stands for a file that is not there."""

_reached = ContextVar[tuple[Stamps, ...]]("reached", default=())


def stamp_of(path: Path | str) -> Stamp | None:
    with contextlib.suppress(OSError):
        return Stamp.of(os.stat(path))  # noqa: PTH116 (Quicker.)
    return None


def stamps_in(folder: Path, depth: int = 1) -> dict[str, Stamp]:
    """Of the files in a folder, and in the folders so deep inside it. It raises only if its own cannot be listed."""
    stamps = dict[str, Stamp]()
    with os.scandir(folder) as entries:
        for entry in entries:
            with contextlib.suppress(OSError):  # It may just have been renamed.
                if not stat.S_ISDIR((found := entry.stat()).st_mode):
                    stamps[entry.path.removeprefix("./")] = Stamp.of(found)
                elif depth:
                    stamps |= stamps_in(Path(entry.path), depth - 1)
    return stamps


@contextlib.contextmanager
def stamping(stamps: Stamps) -> Iterator[None]:
    """Adds each file that a reader reaches meanwhile, as it was then. Any part of an HDF5 file may lead to another."""
    token = _reached.set((*_reached.get(), stamps))
    try:
        yield
    finally:
        _reached.reset(token)


def note_reached(path: Path) -> None:
    for stamps in _reached.get():
        if str(path) not in stamps:
            stamps[str(path)] = stamp_of(path)
