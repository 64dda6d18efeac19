"""Keeping pixels until they are acknowledged: in memory at first, and in files when they wait or crowd it."""

import asyncio
import logging
import math
import shutil
import time
from collections import Counter, OrderedDict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import msgspec

from slicefarm.bridges.pixels import Packed
from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.files import read_file, sync_directory, write_file
from slicefarm.net.loops import Bell

log = logging.getLogger(__name__)

Fate = Literal["saved", "set aside", "live view", "dropped with their scan", "lost"]

SPILL_AFTER_S = 5.0
"""A frame that has waited this long goes to disk, so that a crash during an outage loses little."""
KEEP_FREE_BYTES = 256 << 20
_WRITERS = 8
_OVERHEAD_BYTES = 1024
_DISK_TIMEOUT_S = 5.0
_DELIVERY_TIMEOUT_S = 2.0
_LOOK_AGAIN_S, _LOOK_AT_BACKLOG_S = 0.25, 0.01
_MOST_UNDER_WAY_BYTES, _LEAST_UNDER_WAY_BYTES = 400 << 20, 32 << 20
_MOST_BACKLOG_BYTES = 1 << 30
_COPIES_UNDER_WAY = 3
"""A frame is copied as it is written, read back and unpacked."""


class FrameBuffer:
    def __init__(self, folder: Path, memory_bytes: int, next_serial: int) -> None:
        spare_bytes = min(max(memory_bytes // 8 - _LEAST_UNDER_WAY_BYTES, 0), _MOST_UNDER_WAY_BYTES)
        self.under_way_bytes = max(spare_bytes, _LEAST_UNDER_WAY_BYTES)
        """For frames on their way to the cluster. It comes out of `memory_bytes`, unless that is very little."""
        self.backlog_bytes = min(max(memory_bytes // 8, _LEAST_UNDER_WAY_BYTES), _MOST_BACKLOG_BYTES)
        """For frames that queue up behind one while `add` waits. It comes out of it likewise."""
        reserved_bytes = _COPIES_UNDER_WAY * spare_bytes + self.backlog_bytes - _LEAST_UNDER_WAY_BYTES
        self._folder, self._limit_bytes = folder, memory_bytes - reserved_bytes
        folder.mkdir(exist_ok=True)
        self.on_disk = {int(file.name) for file in folder.iterdir() if file.name.isdecimal()}
        self.next_serial = max(next_serial, max(self.on_disk, default=0) + 1)
        self.came, self.fates = len(self.on_disk), Counter[Fate]()
        """The account of every frame: each that came, or was found here, is still held or has exactly one fate."""
        self._held_bytes, self._released_s = 0, -math.inf
        self._in_memory: dict[int, Packed] = {}
        self._unwritten: OrderedDict[int, float] = OrderedDict()
        """Since when each has been held, oldest first."""
        self._disk_fails = self._flushing = False
        self._crowded, self._freed = Bell(), Bell()
        self._writers = ThreadPoolExecutor(_WRITERS)  # Its own, so that a stalled disk holds up nothing else.

    async def add(self, pixels: Packed, may_wait: Callable[[], bool] = lambda: True) -> int | None:
        """The serial number, or None if there is no room. It may wait while the disk or the cluster makes room."""
        deadline_s, self.came = time.monotonic() + _DISK_TIMEOUT_S, self.came + 1
        while self._in_memory and self._held_bytes + _size(pixels) > self._limit_bytes:
            self._disk_fails |= time.monotonic() > deadline_s
            if not may_wait() or (self._disk_fails and time.monotonic() > self._released_s + _DELIVERY_TIMEOUT_S):
                self.fates["lost"] += 1
                return None
            self._crowded.ring()
            await self._freed.wait(_LOOK_AT_BACKLOG_S)
        serial, self.next_serial = self.next_serial, self.next_serial + 1
        self._in_memory[serial], self._unwritten[serial] = pixels, time.monotonic()
        self._held_bytes += _size(pixels)
        if self._is_crowded:
            self._crowded.ring()
        return serial

    async def get(self, serial: int) -> Packed | None:
        """None if its file is gone or damaged. An `OSError` says nothing about the file, so try again later."""
        if pixels := self._in_memory.get(serial):
            return pixels
        return await asyncio.to_thread(self._read, serial)

    async def copy(self, serials: list[int]) -> list[int]:
        """New serial numbers for those whose files are sound. After an `OSError` no copy is left."""
        copies = list[int]()
        try:
            for serial in serials:
                if pixels := await self.get(serial):
                    if (copy := await self.add(pixels)) is None:
                        self.came, self.fates["lost"] = self.came - 1, self.fates["lost"] - 1
                        raise OSError("there is no room for a copy")
                    copies.append(copy)
            await self._spill_now(copies)
        except BaseException:
            self.came -= len(copies)
            for copy in copies:
                self._forget(copy)
                self._erase(copy)
            raise
        return copies

    def is_in_the_way(self, serial: int) -> bool:
        """It takes up memory that is running out, and the disk does not take it."""
        return serial in self._in_memory and self._disk_fails and self._held_bytes > self._limit_bytes / 2

    def release(self, serial: int | None, fate: Fate) -> None:
        """A frame that found no room, and so has no serial number, counts as lost until it proves to be live view."""
        if serial is None:
            self.fates.update({"lost": -1, fate: 1})
        elif serial in self._in_memory or serial in self.on_disk:
            self.fates[fate] += 1
            if serial in self._in_memory:
                self._released_s = time.monotonic()
            self._forget(serial)
            self._erase(serial)

    async def keep_spilling(self) -> None:
        await asyncio.gather(*(self._spill_when_due() for _ in range(_WRITERS)))

    async def flush(self) -> None:
        """Returns once everything is on disk, or the disk fails. `keep_spilling` must be running."""
        self._flushing, self._disk_fails = True, False
        while self._in_memory and not self._disk_fails:
            self._crowded.ring()
            await self._freed.wait(_LOOK_AGAIN_S)

    @property
    def _is_crowded(self) -> bool:
        return self._flushing or self._held_bytes > self._limit_bytes / 2

    async def _spill_now(self, serials: list[int]) -> None:
        """So that a crash does not take the copies of frames that were safe. It does not wait for a failing disk."""
        deadline_s = time.monotonic() + _DISK_TIMEOUT_S
        for serial in self._unwritten.keys() & serials:
            self._unwritten[serial] = -math.inf
            self._unwritten.move_to_end(serial, last=False)
        while self._in_memory.keys() & serials and not self._disk_fails and time.monotonic() < deadline_s:
            self._crowded.ring()
            await self._freed.wait(_LOOK_AGAIN_S)

    async def _spill_when_due(self) -> None:
        while True:
            serial, since_s = next(iter(self._unwritten.items()), (None, 0.0))
            if serial is None or not (self._is_crowded or time.monotonic() - since_s > SPILL_AFTER_S):
                await self._crowded.wait(_LOOK_AGAIN_S)
                continue
            del self._unwritten[serial]
            try:
                await asyncio.wrap_future(self._writers.submit(self._write, serial, self._in_memory[serial]))
            except OSError as error:
                if not self._disk_fails:
                    log.error("Cannot spill frames to %s: %s.", self._folder, error.strerror or error)
                self._disk_fails = True
                if serial in self._in_memory:
                    self._unwritten[serial] = since_s
                await asyncio.sleep(_LOOK_AGAIN_S)
                continue
            self._disk_fails = False
            self.on_disk.add(serial)
            if serial in self._in_memory:
                self._forget(serial)
            else:
                self._erase(serial)

    def _erase(self, serial: int) -> None:
        if serial in self.on_disk:
            self.on_disk.remove(serial)
            asyncio.get_running_loop().run_in_executor(None, self._file(serial).unlink, True)

    def _read(self, serial: int) -> Packed | None:
        file = self._file(serial)
        try:
            return read_file(file, Packed)
        except FileNotFoundError as error:
            log.error("Cannot read the held frame %s: %s", file, error)
        except (DamagedError, msgspec.DecodeError) as error:
            (damaged := self._folder.parent / "aside" / "damaged").mkdir(parents=True, exist_ok=True)
            file.rename(damaged / file.name)  # Most of its pixels may be sound.
            sync_directory(damaged)
            log.error("Cannot read the held frame %s, which goes to %s: %s", file, damaged, error)
        return None

    def _write(self, serial: int, pixels: Packed) -> None:
        require_room(self._folder, _size(pixels))
        write_file(self._file(serial), pixels)

    def _forget(self, serial: int) -> None:
        if pixels := self._in_memory.pop(serial, None):
            self._unwritten.pop(serial, None)
            self._held_bytes -= _size(pixels)
            self._freed.ring()

    def _file(self, serial: int) -> Path:
        return self._folder / str(serial)


def require_room(folder: Path, size: int) -> None:
    """Frames leave some room, or the list of what they are could not be written."""
    if shutil.disk_usage(folder).free < size + KEEP_FREE_BYTES:
        raise OSError("the disk is full")


def _size(pixels: Packed) -> int:
    return len(pixels.data) + _OVERHEAD_BYTES
