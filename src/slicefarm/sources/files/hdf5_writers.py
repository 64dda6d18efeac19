"""Whether a program has an HDF5 file open for writing. No lock is tried, since even a brief one can make it fail."""

import contextlib
import fcntl
import os
import re
import struct
from collections.abc import Iterator
from pathlib import Path

from slicefarm.model.errors import Problem, invalid
from slicefarm.sources.files.stamps import Stamps, stamping

_SIGNATURE = b"\x89HDF\r\n\x1a\n"
_HEAD_BYTES = 24
_OPEN_FLAGS = (1, 5)
"""For writing, and for that in SWMR mode. HDF5 1.6 left a 3 in every file."""
_SILENT_S = 60
"""A writer may take no lock. A file that it never closed is read all the same once it has been silent for so long."""
_FLOCK = struct.Struct("hhqqi4x")


def is_marked_open(path: Path) -> bool:
    """Its superblock says so from the opening to the closing, and for ever if the writer dies."""
    with contextlib.suppress(OSError), path.open("rb") as file:
        offset = 0
        while len(head := os.pread(file.fileno(), _HEAD_BYTES, offset)) == _HEAD_BYTES:
            if head.startswith(_SIGNATURE):
                version = head[8]
                return head[20 if version < 2 else 11] in _OPEN_FLAGS
            offset = 2 * offset or 512  # Past a user block.
    return False


@contextlib.contextmanager
def refusing_open_files(writer_is_dead: bool) -> Iterator[None]:
    """Of all that are reached meanwhile. That goes before any other refusal, since an open file may show anything."""
    reached = Stamps()
    try:
        with stamping(reached):
            yield
    finally:
        for path, stamp in zip(map(Path, reached), reached.values(), strict=True):
            if (
                stamp
                and is_marked_open(path)
                and ((stamp.age_s < _SILENT_S and not writer_is_dead) or _is_locked(path))
            ):
                raise not_closed(path, is_readable=not writer_is_dead)


def not_closed(path: Path, is_readable: bool) -> Problem:
    advice = "give --stopped-early" if is_readable else "run `h5clear -s` on a copy of it, and give that"
    return invalid(
        f"{path} has not been closed by the program that writes it. If the scan is still running, wait for its "
        f"end, or use `submit --follow`. Only if that program has died, {advice}."
    )


def _is_locked(path: Path) -> bool:
    """As HDF5 does by default to a file that it writes, except in SWMR mode."""
    with contextlib.suppress(OSError), path.open("rb") as file:
        asked = _FLOCK.pack(fcntl.F_RDLCK, os.SEEK_SET, 0, 0, 0)  # NFS and SMB show another machine's lock this way.
        if _FLOCK.unpack(fcntl.fcntl(file, fcntl.F_GETLK, asked))[0] != fcntl.F_UNLCK:
            return True
    with contextlib.suppress(OSError):
        return bool(re.search(rf"FLOCK .* WRITE .*:{path.stat().st_ino} ", Path("/proc/locks").read_text()))
    return False
