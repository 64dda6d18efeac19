"""Sums in files, for a scan that the workers' memory cannot hold.

Rays in order touch only a thin edge of the grid, and a finished sector is not needed again until the end. So little
has to be in memory at a time. The files have no names, and go with their arrays or with the process.

Nothing on a disk is mapped. It is read into the process's own memory, and compared there with a checksum that never
left it. So whatever the disk does shows as an `OSError`, even if it hangs.
"""

import contextlib
import errno
import itertools
import math
import mmap
import os
import resource
import shutil
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, cast

import numpy as np
import psutil
from xxhash import xxh3_64_intdigest

from slicefarm.engine.sums_memory import FiledSector, KeptSector, SumsMemory
from slicefarm.net.memfd import memfd_create
from slicefarm.worker.patient_disk import close_with, in_time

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
            self._size_bytes = in_time(lambda: scratch_bytes(scratch_folder(), self._share))

    def fail(self) -> None:
        self._failed_at_s = time.monotonic()


class Place(NamedTuple):
    """Of a sector in its file."""

    start: int
    stop: int
    checksum: int | None
    """None if the file is in memory."""


class SectorFile:
    """Finished sectors end to end, which another process may read too."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        close_with(self, descriptor)
        self._view, self._end, self._lock = memoryview(b""), 0, threading.Lock()
        self._mapped: dict[int, tuple[KeptSector, Place]] = {}

    @classmethod
    def new(cls, folder: str | None) -> "SectorFile":
        """With no folder, it is in memory."""
        return cls(_nameless_file(folder) if folder else memfd_create("sectors"))

    def keep(self, sector: bytes, is_on_disk: bool) -> KeptSector:
        def write() -> None:
            _write(self.descriptor, memoryview(sector), place.start)

        with self._lock:
            place = Place(self._end, self._end + len(sector), xxh3_64_intdigest(sector) if is_on_disk else None)
            if not is_on_disk and place.stop > len(self._view):
                os.ftruncate(self.descriptor, max(_LEAST_FILE_BYTES, 4 * place.stop))
            in_time(write) if is_on_disk else write()
            self._end, kept = place.stop, self.read(place)
            if not is_on_disk:
                self._mapped[id(kept)] = kept, place
        return kept

    def place_of(self, chunk: KeptSector) -> Place | bytes:
        """Or the chunk itself, if it is not from here."""
        if isinstance(chunk, FiledSector):
            return cast("_SectorOnDisk", chunk).place
        return self._mapped.get(id(chunk), (chunk, chunk))[1]

    def read(self, place: Place | bytes) -> KeptSector:
        if not isinstance(place, Place):
            return place
        if place.checksum is not None:
            return _SectorOnDisk(self, place)
        if place.stop > len(view := self._view):
            self._view = view = memoryview(mmap.mmap(self.descriptor, 0, prot=mmap.PROT_READ))
        return cast("bytes", view[place.start : place.stop])


@dataclass
class _SectorOnDisk(FiledSector):
    file: SectorFile
    place: Place

    def __len__(self) -> int:
        return self.place.stop - self.place.start

    def read(self) -> bytes:
        sector = in_time(lambda: os.pread(self.file.descriptor, len(self), self.place.start))
        _check(sector, self.place.checksum)
        return sector


class _ArrayOnDisk:
    """A `FiledArray`. Blocks of zeros are neither written nor read."""

    def __init__(self, shape: tuple[int, ...], folder: str, memory: SumsMemory) -> None:
        self.size, self._block_shape, self._block_floats = math.prod(shape), shape[1:], math.prod(shape[1:])
        self._descriptor, self._memory = _nameless_file(folder), memory
        close_with(self, self._descriptor)
        self._of_zeros = np.uint64(xxh3_64_intdigest(bytes(4 * self._block_floats)))
        self._checksums = np.full(shape[0], self._of_zeros)

    def __getitem__(self, blocks: slice | np.ndarray) -> np.ndarray:
        checksums = self._checksums[blocks]
        floats = self._memory.empty(len(checksums) * self._block_floats).reshape(-1, *self._block_shape)
        floats[~(are_filed := checksums != self._of_zeros)] = 0
        for run, _ in self._move(_read, floats, blocks, are_filed):
            for block, checksum in zip(floats[run], checksums[run].tolist(), strict=True):
                _check(block.data, checksum)
        return floats

    def __setitem__(self, blocks: slice | np.ndarray, floats: np.ndarray) -> None:
        checksums = np.fromiter(map(xxh3_64_intdigest, floats), np.uint64)
        are_new = (checksums != self._checksums[blocks]) & (checksums != self._of_zeros)
        self._checksums[blocks] = checksums  # First, so that what a failed write leaves behind is refused.
        self._move(_write, floats, blocks, are_new)

    def clear(self, blocks: list[int]) -> None:
        self._checksums[blocks] = self._of_zeros

    def _move(
        self,
        move: Callable[[int, memoryview, int], None],
        floats: np.ndarray,
        blocks: slice | np.ndarray,
        marked: np.ndarray,
    ) -> list[tuple[slice, int]]:
        def move_all() -> None:
            for run, offset in runs:
                move(self._descriptor, floats[run].data.cast("B"), offset)

        if runs := list(self._runs(blocks, marked)):
            in_time(move_all)
        return runs

    def _runs(self, blocks: slice | np.ndarray, marked: np.ndarray) -> Iterator[tuple[slice, int]]:
        """The marked ones of these blocks that are neighbours, with their offset in the file."""
        places, numbers = np.flatnonzero(marked), np.arange(len(self._checksums))[blocks][marked]
        starts = np.flatnonzero((np.diff([places, numbers], prepend=-2) != 1).any(axis=0))
        for first, stop in itertools.pairwise([*starts, len(places)]):
            yield slice(places[first], places[stop - 1] + 1), 4 * self._block_floats * int(numbers[first])


class FiledMemory(SumsMemory):
    """For one piece of a job, whose sectors go to a file. With a `folder`, its open cells are in files too."""

    def __init__(self, sectors: SectorFile, folder: str | None, ordinary: SumsMemory) -> None:
        super().__init__()
        self._sectors, self._folder, self._ordinary, self.spills = sectors, folder, ordinary, bool(folder)

    def zeros(self, floats: int) -> np.ndarray:
        return self._ordinary.zeros(floats)

    def lasting(self, floats: int) -> np.ndarray:
        return self._ordinary.lasting(floats)

    def empty(self, floats: int) -> np.ndarray:
        return self._ordinary.empty(floats)

    def filed(self, shape: tuple[int, ...]) -> _ArrayOnDisk | None:
        return _ArrayOnDisk(shape, self._folder, self._ordinary) if self._folder else None

    def keep(self, sector: bytes) -> KeptSector:
        return self._sectors.keep(sector, self.spills)


def _nameless_file(folder: str) -> int:
    def create() -> int:
        with tempfile.TemporaryFile(dir=folder) as file:
            return os.dup(file.fileno())

    return in_time(create)


def _write(descriptor: int, rest: memoryview, offset: int) -> None:
    while rest:
        count = os.pwrite(descriptor, rest, offset)
        rest, offset = rest[count:], offset + count


def _read(descriptor: int, rest: memoryview, offset: int) -> None:
    while rest and (count := os.preadv(descriptor, [rest], offset)):
        rest, offset = rest[count:], offset + count


def _check(data: bytes | memoryview, checksum: int | None) -> None:
    if xxh3_64_intdigest(data) != checksum:
        raise OSError(errno.EIO, "Sums came back other than they were written")
