"""Sums in files, for a scan that the workers' memory cannot hold.

Rays in order touch only a thin edge of the grid, and a finished sector is not needed again until the end. So little
has to be in memory at a time. The files have no names, and go with their arrays or with the process.
"""

import mmap
import os
import resource
import shutil
import tempfile
import threading
import weakref
from pathlib import Path
from typing import cast

import numpy as np
import psutil

from slicefarm.engine.sums_memory import SumsMemory

_DISK_SHARE = 0.5
_LEAST_FILE_BYTES = 1 << 20


def scratch_folder() -> str:
    """Batch systems name a node's own disk in TMPDIR. /tmp is often in memory."""
    return os.environ.get("TMPDIR") or "/var/tmp"


def scratch_bytes(folder: str, share: float) -> float:
    """How much this process may spill there. That is nothing if the files would count as its memory."""
    mounts = [each for each in psutil.disk_partitions(True) if Path(folder).resolve().is_relative_to(each.mountpoint)]
    kinds = [mount.fstype for mount in sorted(mounts, key=lambda mount: len(mount.mountpoint))]
    is_on_disk = kinds and kinds[-1] not in ("tmpfs", "ramfs", "rootfs") and os.access(folder, os.W_OK | os.X_OK)
    may_map = resource.getrlimit(resource.RLIMIT_AS)[0] == resource.RLIM_INFINITY
    return shutil.disk_usage(folder).free * min(share, _DISK_SHARE) if is_on_disk and may_map else 0


class SpilledMemory(SumsMemory):
    """For the sums of one piece of a job. What they need only for a moment comes from `ordinary`."""

    def __init__(self, folder: str, ordinary: SumsMemory) -> None:
        super().__init__()
        self._folder, self._ordinary = folder, ordinary
        self._files = weakref.WeakSet[mmap.mmap]()
        self._room, self._kept_bytes, self._keeping = memoryview(b""), 0, threading.Lock()

    def zeros(self, floats: int) -> np.ndarray:
        return np.frombuffer(self._new_file(4 * floats), np.float32, floats)

    lasting = zeros

    def empty(self, floats: int) -> np.ndarray:
        return self._ordinary.empty(floats)

    def keep(self, sector: bytes) -> bytes:
        with self._keeping:
            if len(self._room) < len(sector) or not self._room:
                self._room = memoryview(self._new_file(max(len(sector), self._kept_bytes // 2, _LEAST_FILE_BYTES)))
            kept, self._room = self._room[: len(sector)], self._room[len(sector) :]
            self._kept_bytes += len(sector)
        kept[:] = sector
        return cast("bytes", kept.toreadonly())

    def let_go(self) -> None:
        """Leaves all pages to the operating system, which writes them out when it needs the room."""
        for file in list(self._files):
            file.madvise(mmap.MADV_DONTNEED)

    def _new_file(self, size_bytes: int) -> mmap.mmap:
        with tempfile.TemporaryFile(dir=self._folder) as file:
            os.posix_fallocate(file.fileno(), 0, size_bytes or 1)  # A full disk would otherwise kill at a later write.
            self._files.add(mapping := mmap.mmap(file.fileno(), 0))
        return mapping
