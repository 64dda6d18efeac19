"""Disk space that a ledger node holds back, so that it can go on when something else fills its disk.

The space is allocated beyond the ends of files, so `du` shows it and a copy of the data_dir does not contain it.
"""

import asyncio
import ctypes
import logging
import os
import shutil
import threading
from collections.abc import Callable
from pathlib import Path

from slicefarm.model.paths import exists
from slicefarm.net.complaints import Complaints

log = logging.getLogger(__name__)

PIECE_BYTES = 16 << 20
_KEEP_SIZE = 1
_LIBC = ctypes.CDLL(None, use_errno=True)


class Reserve:
    """It is kept in pieces, and handed over only as they are needed, since whatever filled the disk may take them."""

    def __init__(self, data_dir: Path) -> None:
        self._data_dir, self._folder = data_dir, data_dir / "reserve"
        self._lock = threading.Lock()
        self._complaints = Complaints(log)

    def keep(self, wanted_bytes: int, growing: Path | None = None) -> None:
        """Allocates room for the file `growing` to grow into, and then as much of the reserve as the disk can spare."""
        if growing and (lacking := _unallocated(growing, size := growing.stat().st_size + PIECE_BYTES)):
            self.make_room(lacking)
            _allocate(growing, size)
        with self._lock:
            for number in range(wanted_bytes // PIECE_BYTES):
                if self._free_bytes() < 2 * PIECE_BYTES:
                    return
                if not exists(piece := self._folder / str(number)):
                    self._folder.mkdir(exist_ok=True)
                    piece.touch()
                if _unallocated(piece, PIECE_BYTES):
                    _allocate(piece, PIECE_BYTES)

    def trim(self, wanted_bytes: int) -> None:
        with self._lock:
            for piece in filter(_is_piece, self._folder.glob("*")):
                if int(piece.name) >= wanted_bytes // PIECE_BYTES:
                    piece.unlink()

    async def tend(self, work: Callable[[], None]) -> None:
        """Runs upkeep in a thread. The ledger goes on if it fails."""
        with self._complaints.noting(f"Cannot hold back room for the ledger in {self._data_dir}", OSError):
            await asyncio.to_thread(work)

    def make_room(self, needed_bytes: int, keeping_bytes: int = 0) -> None:
        """Hands pieces over until so much is free, or only `keeping_bytes` are left."""
        with self._lock:
            for piece in list(filter(_is_piece, self._folder.glob("*")))[keeping_bytes // PIECE_BYTES :]:
                if self._free_bytes() >= needed_bytes:
                    return
                log.warning("The disk of %s is nearly full, so the ledger draws on its reserve.", self._data_dir)
                piece.unlink()

    def _free_bytes(self) -> int:
        return shutil.disk_usage(self._data_dir).free


def _is_piece(path: Path) -> bool:
    return path.name.isdecimal() and not path.stat().st_size


def _unallocated(path: Path, size: int) -> int:
    return max(0, size - 512 * path.stat().st_blocks)


def _allocate(path: Path, size: int) -> None:
    """`os.posix_fallocate` would change the file's size."""
    with path.open("r+b") as file:
        if _LIBC.fallocate(file.fileno(), _KEEP_SIZE, ctypes.c_int64(0), ctypes.c_int64(size)):
            raise OSError(number := ctypes.get_errno(), os.strerror(number))
