"""Sums in files, for a scan that the workers' memory cannot hold.

Rays in order touch only a thin edge of the grid, and a finished sector is not needed again until the end. So little
has to be in memory at a time. The files have no names, and go with their arrays or with the process.
"""

import contextlib
import math
import mmap
import os
import resource
import shutil
import tempfile
import threading
import time
import weakref
from pathlib import Path
from typing import cast

import numpy as np
import psutil

from slicefarm.engine.sums_memory import SumsMemory
from slicefarm.net.memfd import memfd_create

_DISK_SHARE, _SHUNNED_S = 0.5, 600.0
_LEAST_FILE_BYTES = 1 << 27
"""Only what is written takes room."""


def may_map_files() -> bool:
    """A limit on the address space would count them."""
    return resource.getrlimit(resource.RLIMIT_AS)[0] == resource.RLIM_INFINITY


def scratch_folder() -> str:
    """Batch systems name a node's own disk in TMPDIR. /tmp is often in memory."""
    return os.environ.get("TMPDIR") or "/var/tmp"


def scratch_bytes(folder: str, share: float) -> float:
    """How much this process may spill there. That is nothing if the files would count as its memory."""
    mounts = [each for each in psutil.disk_partitions(True) if Path(folder).resolve().is_relative_to(each.mountpoint)]
    kinds = [mount.fstype for mount in sorted(mounts, key=lambda mount: len(mount.mountpoint))]
    is_on_disk = kinds and kinds[-1] not in ("tmpfs", "ramfs", "rootfs") and os.access(folder, os.W_OK | os.X_OK)
    return shutil.disk_usage(folder).free * min(share, _DISK_SHARE) if is_on_disk and may_map_files() else 0


class Scratch:
    """A worker's room for sums in files."""

    def __init__(self, share: float) -> None:
        self._share, self._size_bytes, self._failed_at_s = share, 0.0, -math.inf
        self.measure()

    @property
    def size_bytes(self) -> float:
        return self._size_bytes if time.monotonic() > self._failed_at_s + _SHUNNED_S else 0

    @property
    def folder(self) -> str | None:
        return scratch_folder() if self.size_bytes else None

    def measure(self) -> None:
        with contextlib.suppress(OSError):
            self._size_bytes = scratch_bytes(scratch_folder(), self._share)

    def fail(self) -> None:
        self._failed_at_s = time.monotonic()


class SectorFile:
    """Finished sectors end to end, which another process may read too."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor, self._mappings = descriptor, list[mmap.mmap]()
        weakref.finalize(self, os.close, descriptor)
        self._view, self._end, self._lock = memoryview(b""), 0, threading.Lock()
        self._kept: dict[int, tuple[bytes, slice]] = {}

    @classmethod
    def new(cls, folder: str | None) -> "SectorFile":
        """With no folder, it is in memory."""
        if not folder:
            return cls(memfd_create("sectors"))
        with tempfile.TemporaryFile(dir=folder) as file:
            return cls(os.dup(file.fileno()))

    def keep(self, sector: bytes) -> bytes:
        with self._lock:
            place, rest = slice(self._end, self._end + len(sector)), memoryview(sector)
            if place.stop > len(self._view):
                os.ftruncate(self.descriptor, max(_LEAST_FILE_BYTES, 4 * place.stop))
            while rest:
                rest = rest[os.pwrite(self.descriptor, rest, place.stop - len(rest)) :]
            self._end, kept = place.stop, self.read(place)
            self._kept[id(kept)] = kept, place
        return kept

    def place_of(self, chunk: bytes) -> slice | bytes:
        """Or the chunk itself, if it is not from here."""
        return self._kept.get(id(chunk), (chunk, chunk))[1]

    def read(self, place: slice | bytes) -> bytes:
        if not isinstance(place, slice):
            return place
        if place.stop > len(view := self._view):
            self._mappings.append(mapping := mmap.mmap(self.descriptor, 0, prot=mmap.PROT_READ))
            self._view = view = memoryview(mapping)
        return cast("bytes", view[place])

    def let_go(self) -> None:
        for mapping in self._mappings:
            mapping.madvise(mmap.MADV_DONTNEED)


class FiledMemory(SumsMemory):
    """For one piece of a job, whose sectors go to a file. With a `folder`, its sums are in files too."""

    def __init__(self, sectors: SectorFile, folder: str | None, ordinary: SumsMemory) -> None:
        super().__init__()
        self._sectors, self._folder, self._ordinary = sectors, folder, ordinary
        self._files = list[weakref.ref[mmap.mmap]]()

    def zeros(self, floats: int) -> np.ndarray:
        if not self._folder:
            return self._ordinary.zeros(floats)
        with tempfile.TemporaryFile(dir=self._folder) as file:
            os.posix_fallocate(file.fileno(), 0, 4 * floats or 1)  # A full disk would otherwise kill at a later write.
            self._files.append(weakref.ref(mapping := mmap.mmap(file.fileno(), 0)))
        return np.frombuffer(mapping, np.float32, floats)

    def lasting(self, floats: int) -> np.ndarray:
        return self.zeros(floats) if self._folder else self._ordinary.lasting(floats)

    def empty(self, floats: int) -> np.ndarray:
        return self._ordinary.empty(floats)

    def keep(self, sector: bytes) -> bytes:
        return self._sectors.keep(sector)

    def let_go(self) -> None:
        """Leaves the files' pages to the operating system, which writes them out when it needs the room."""
        for mapping in filter(None, (file() for file in self._files)):
            mapping.madvise(mmap.MADV_DONTNEED)
        if self._folder:
            self._sectors.let_go()
