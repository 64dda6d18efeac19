"""Keeping pixels until they are acknowledged.

A frame is sent from memory. Three stages work on its file:

1. It is written as a draft before anything else is done with it, unless the disk is late. It then outlasts a kill.
2. If it waits, or memory is crowded, it is synced. It then outlasts a power cut, and leaves memory.
3. It is erased once it is released.

Sending takes several times the CPU of a draft. So while frames come, it gets only what the drafts leave.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import math
import shutil
import time
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import msgspec

from slicefarm.bridges.frame_files import Spares, as_found, erase_file, read_file, recover, sync_file, write_file
from slicefarm.bridges.pixels import Label, Packed, Shape
from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.files import sync_directory
from slicefarm.net.loops import Bell, run_together

log = logging.getLogger(__name__)

Fate = Literal["saved", "set aside", "live view", "dropped with their scan", "lost"]

SPILL_AFTER_S = 1.0
"""A frame that has waited this long is synced, so that a power cut loses little. A sound cluster answers sooner."""
KEEP_FREE_BYTES = 256 << 20
_DRAFTERS, _SYNCERS, _ERASERS = 3, 8, 2
_BATCH_FRAMES, _BATCH_BYTES, _GATHER_S = 64, 1 << 20, 0.02
"""Small frames share a trip to a thread. An eraser that found only a few rests, so that more gather."""
_LARGE_BATCH_FRAMES = 8
"""So do large ones that have queued up, since each trip waits for a turn of the event loop."""
_OVERHEAD_BYTES = 1024
_DISK_TIMEOUT_S = 5.0
_DELIVERY_TIMEOUT_S = 2.0
_LOOK_AGAIN_S, _LOOK_AT_BACKLOG_S = 0.25, 0.01
_LATE_S, _TOO_LATE_S = 0.03, 0.5
"""Sending gives way to a draft that is late, but not to one that is so late that the disk must be the cause."""
_RAMP_S = 2.0
"""It then takes this long to get back to the detector's rate. All at once, it would make the next drafts late."""
_BURST_FRAMES, _BURST_BYTES, _LULL_S = 2, 16 << 20, 0.1
"""Until there is a lull, no more is sent for each frame that comes. A long burst could no longer give way."""
_MOST_HELD_BACK = 500
"""A frame that so many have followed gives way no longer, so a long series never stops for a crowded machine."""
_MOST_UNDER_WAY_BYTES, _LEAST_UNDER_WAY_BYTES = 400 << 20, 32 << 20
_MOST_BACKLOG_BYTES = 1 << 30
_COPIES_UNDER_WAY = 3
"""A frame is copied as it is written, read back and unpacked."""


class FrameBuffer:
    def __init__(self, folder: Path, memory_bytes: int, next_serial: int, released: Iterable[int] = ()) -> None:
        spare_bytes = min(max(memory_bytes // 8 - _LEAST_UNDER_WAY_BYTES, 0), _MOST_UNDER_WAY_BYTES)
        self.under_way_bytes = max(spare_bytes, _LEAST_UNDER_WAY_BYTES)
        """For frames on their way to the cluster. It comes out of `memory_bytes`, unless that is very little."""
        self.backlog_bytes = min(max(memory_bytes // 8, _LEAST_UNDER_WAY_BYTES), _MOST_BACKLOG_BYTES)
        """For frames that queue up behind one while `add` waits. It comes out of it likewise."""
        reserved_bytes = _COPIES_UNDER_WAY * spare_bytes + self.backlog_bytes - _LEAST_UNDER_WAY_BYTES
        self._folder, self._limit_bytes = folder, memory_bytes - reserved_bytes
        folder.mkdir(exist_ok=True)
        # Its own threads, so that a stalled disk holds up nothing else, and a slow sync no draft.
        self._threads = ThreadPoolExecutor(_DRAFTERS + _SYNCERS + _ERASERS)
        list(self._threads.map(recover, folder.glob("*.draft")))
        self._spares, self._draft_bytes = Spares(folder), dict[int, int]()
        """The sizes are those of the drafts that are to be erased."""
        self.on_disk = {
            int(name) for file in folder.iterdir() if (name := file.name.removesuffix(".draft")).isdecimal()
        }
        self.released = self.on_disk.intersection(released)
        """Frames that are no longer needed, but may still have a file."""
        self.on_disk -= self.released
        self.next_serial = max(next_serial, max(self.on_disk, default=0) + 1)
        self.came, self.fates = len(self.on_disk), Counter[Fate]()
        """The account of every frame: each that came, or was found here, is still held or has exactly one fate."""
        self._held_bytes, self._released_s = 0, -math.inf
        self._in_memory: dict[int, Packed] = {}
        self._unwritten: OrderedDict[int, float] = OrderedDict()
        self._unsynced: OrderedDict[int, float] = OrderedDict()
        """The queues of the first two stages, with the time since when each frame has been held."""
        self._unerased = set(self.released)
        self._in_a_thread, self._has_draft = set[int](), set[int]()
        """Those being written or synced; and those in memory whose draft was begun."""
        self._urgent, self._untried = set[int](), OrderedDict[int, float]()
        """Those to be synced now; and those whose first draft has neither been written nor failed, since when."""
        self._turns, self._added_s, self._was_late_s = 0.0, -math.inf, -math.inf
        """How many frames may be sent now; when the last one came; and when a draft was last late."""
        self._erasing = 0
        self._disk_fails = self._flushing = False
        self._added, self._drafted, self._crowded, self._erasable, self._freed = Bell(), Bell(), Bell(), Bell(), Bell()

    @property
    def kept(self) -> set[int]:
        """The frames that the next start would find."""
        return self.on_disk | self._unsynced.keys()

    async def add(self, pixels: Packed, may_wait: Callable[[], bool] = lambda: True, draft_s: float = 0) -> int | None:
        """The serial number, or None if there is no room.

        It waits up to `draft_s` for the frame's draft, and then for as long as the disk or the cluster makes room.
        """
        serial, began_s = self.next_serial, time.monotonic()
        self.next_serial, self.came = serial + 1, self.came + 1
        draft_due_s = began_s + (0 if self._untried else draft_s)  # A disk that is behind is not waited for.
        self._untried[serial] = self._added_s = began_s
        self._earn_turns(_size(pixels))
        self._in_memory[serial], self._unwritten[serial] = pixels, began_s
        self._held_bytes += _size(pixels)
        self._added.ring()
        if self._is_crowded:
            self._crowded.ring()
        while serial in self._untried and (left_s := draft_due_s - time.monotonic()) > 0:
            await self._drafted.wait(left_s)
        while serial in self._in_memory and self._held_bytes > max(self._limit_bytes, _size(pixels)):
            self._disk_fails |= time.monotonic() > began_s + _DISK_TIMEOUT_S
            if not may_wait() or (self._disk_fails and time.monotonic() > self._released_s + _DELIVERY_TIMEOUT_S):
                self.fates["lost"] += 1
                self._discard(serial)
                return None
            self._crowded.ring()
            await self._freed.wait(_LOOK_AT_BACKLOG_S)
        return serial

    async def take_turn(self, serial: int) -> None:
        """Before a frame is sent. A kill takes the frames that have no draft, so those go first."""
        while self._turns < 1 and self._late_s < _TOO_LATE_S and not (self._is_crowded or self._disk_fails):
            is_lull = not self._untried and time.monotonic() > self._added_s + _LULL_S
            if is_lull or self.next_serial - serial > _MOST_HELD_BACK:
                break
            await self._added.wait(_LOOK_AT_BACKLOG_S)
        self._turns = max(self._turns - 1, 0)

    def label(self, serial: int) -> tuple[Label, Shape] | None:
        """Of a frame that an earlier start left, if it has one and can be read."""
        with contextlib.suppress(OSError, DamagedError, msgspec.DecodeError):
            if (pixels := read_file(self._file(serial))).label:
                return pixels.label, pixels.shape
        return None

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
                    if (copy := await self.add(msgspec.structs.replace(pixels, label=None))) is None:
                        self.came, self.fates["lost"] = self.came - 1, self.fates["lost"] - 1
                        raise OSError("there is no room for a copy")
                    copies.append(copy)
            await self._spill_now(copies)
        except BaseException:
            self.came -= len(copies)
            for copy in copies:
                self._discard(copy)
            raise
        return copies

    def holds(self, serial: int) -> bool:
        return serial in self._in_memory or serial in self.on_disk

    def is_in_the_way(self, serial: int) -> bool:
        """It takes up memory that is running out, and the disk does not take it."""
        return serial in self._in_memory and self._disk_fails and self._held_bytes > self._limit_bytes / 2

    def release(self, serial: int | None, fate: Fate) -> None:
        """A frame that found no room, and so has no serial number, counts as lost until it proves to be live view."""
        if serial is None:
            self.fates.update({"lost": -1, fate: 1})
        elif self.holds(serial):
            self.fates[fate] += 1
            if serial in self._in_memory:
                self._released_s = time.monotonic()
            self._discard(serial)

    async def keep_spilling(self) -> None:
        stages = [self._keep_drafting] * _DRAFTERS + [self._keep_syncing] * _SYNCERS + [self._keep_erasing] * _ERASERS
        await run_together(*(stage() for stage in stages))

    async def flush(self) -> None:
        """Returns once just the held frames are on disk, or the disk fails. `keep_spilling` must be running."""
        self._flushing, self._disk_fails = True, False
        while (self._in_memory and not self._disk_fails) or self._is_erasing:
            self._crowded.ring()
            await self._freed.wait(_LOOK_AGAIN_S)

    @property
    def _late_s(self) -> float:
        """For how long the oldest frame has been without a draft."""
        return time.monotonic() - next(iter(self._untried.values())) if self._untried else 0

    def _earn_turns(self, frame_bytes: int) -> None:
        if self._late_s > _LATE_S and len(self._untried) > _DRAFTERS:
            self._turns, self._was_late_s = 0, self._added_s
        earned = (self._added_s - self._was_late_s) / _RAMP_S
        self._turns = min(self._turns + earned, max(_BURST_BYTES // frame_bytes, _BURST_FRAMES))

    @property
    def _is_erasing(self) -> bool:
        return bool(self._unerased or self._erasing or self._spares or self.released & self._in_a_thread)

    @property
    def _is_crowded(self) -> bool:
        return self._flushing or bool(self._urgent) or self._held_bytes > self._limit_bytes / 2

    async def _spill_now(self, serials: list[int]) -> None:
        """So that a crash does not take the copies of frames that were safe. It does not wait for a failing disk."""
        deadline_s = time.monotonic() + _DISK_TIMEOUT_S
        self._urgent.update(self._in_memory.keys() & serials)
        while self._urgent and not self._disk_fails and time.monotonic() < deadline_s:
            self._crowded.ring()
            await self._freed.wait(_LOOK_AGAIN_S)

    async def _keep_drafting(self) -> None:
        while True:
            await self._added.until(lambda: self._unwritten or None)
            batch, size, share = dict[int, float](), 0, min(len(self._unwritten) / _DRAFTERS, _LARGE_BATCH_FRAMES)
            while self._unwritten and len(batch) < _BATCH_FRAMES and (size < _BATCH_BYTES or len(batch) < share):
                serial, batch[serial] = self._unwritten.popitem(last=False)
                size += _size(self._in_memory[serial])
            self._has_draft.update(batch)
            drafted = await self._on_disk(self._writer(size), batch)
            self._unsynced |= drafted
            for serial in batch:
                self._untried.pop(serial, None)
            self._drafted.ring()
            if self._is_crowded:
                self._crowded.ring()
            if not drafted and not self._unwritten.keys().isdisjoint(batch):
                await asyncio.sleep(_LOOK_AGAIN_S)

    async def _keep_syncing(self) -> None:
        while True:
            since_s = next(iter(self._unsynced.values()), None)
            if since_s is None or not (self._is_crowded or time.monotonic() - since_s > SPILL_AFTER_S):
                await self._crowded.wait(_LOOK_AGAIN_S)
                continue
            serial, _ = self._unsynced.popitem(last=False)
            if await self._on_disk(lambda each: sync_file(self._file(each)), {serial: since_s}):
                self._disk_fails = False
                self.on_disk.add(serial)
                self._forget(serial)
            elif serial in self._unwritten:
                await asyncio.sleep(_LOOK_AGAIN_S)

    async def _keep_erasing(self) -> None:
        """A file that cannot be erased stays in `released`, for the next start."""
        while True:
            if self._spares and not self._unerased:
                await self._erasable.wait(_LOOK_AGAIN_S)
                if time.monotonic() > self._released_s + _LOOK_AGAIN_S:
                    await asyncio.wrap_future(self._threads.submit(self._spares.clear))
                continue
            await self._erasable.until(lambda: self._unerased or None)
            batch = set(itertools.islice(self._unerased, _BATCH_FRAMES))
            self._unerased -= batch
            self._erasing += 1
            try:
                failed = await self._for_each(self._erase, batch)
            finally:
                self._erasing -= 1
            self.released -= batch - failed.keys()
            self._freed.ring()
            if len(batch) < _BATCH_FRAMES:
                await asyncio.sleep(_GATHER_S)

    async def _on_disk(self, step: Callable[[int], None], batch: dict[int, float]) -> dict[int, float]:
        """Returns the frames that it worked for, if they are still held. After a failure, a frame is written anew."""
        self._in_a_thread.update(batch)
        failed = await self._for_each(step, batch)
        self._in_a_thread.difference_update(batch)
        if error := next(iter(failed.values()), None):
            if not self._disk_fails:
                log.error("Cannot spill frames to %s: %s.", self._folder, error.strerror or error)
            self._disk_fails = True
        if unwanted := self.released.intersection(batch):
            self._unerased |= unwanted
            self._erasable.ring()
        held = {serial: since_s for serial, since_s in batch.items() if serial in self._in_memory}
        self._unwritten |= {serial: held.pop(serial) for serial in failed if serial in held}
        if failed:
            self._added.ring()
        return held

    async def _for_each(self, step: Callable[[int], None], serials: Iterable[int]) -> dict[int, OSError]:
        """Runs in a thread, and returns the failures."""

        def run() -> dict[int, OSError]:
            failed = {}
            for serial in serials:
                try:
                    step(serial)
                except OSError as error:
                    failed[serial] = error.with_traceback(None)  # Its frames would keep the pixels alive.
            return failed

        return await asyncio.wrap_future(self._threads.submit(run))

    def _discard(self, serial: int) -> None:
        if serial in self.on_disk or serial in self._has_draft:
            self.released.add(serial)
            if pixels := self._in_memory.get(serial):
                self._draft_bytes[serial] = len(pixels.data)
            if serial not in self._in_a_thread:
                self._unerased.add(serial)
                self._erasable.ring()
        self.on_disk.discard(serial)
        self._forget(serial)

    def _read(self, serial: int) -> Packed | None:
        file = self._file(serial)
        try:
            return read_file(file)
        except FileNotFoundError as error:
            log.error("Cannot read the held frame %s: %s", file, error)
        except (DamagedError, msgspec.DecodeError) as error:
            (damaged := self._folder.parent / "aside" / "damaged").mkdir(parents=True, exist_ok=True)
            as_found(file).rename(damaged / file.name)  # Most of its pixels may be sound.
            sync_directory(damaged)
            log.error("Cannot read the held frame %s, which goes to %s: %s", file, damaged, error)
        return None

    def _writer(self, batch_bytes: int) -> Callable[[int], None]:
        require_room_once = functools.cache(lambda: require_room(self._folder, batch_bytes))

        def write(serial: int) -> None:
            if pixels := self._in_memory.get(serial):
                require_room_once()
                write_file(self._file(serial), pixels, self._spares)

        return write

    def _erase(self, serial: int) -> None:
        erase_file(self._file(serial), self._spares, self._draft_bytes.pop(serial, 0))

    def _forget(self, serial: int) -> None:
        if pixels := self._in_memory.pop(serial, None):
            self._unwritten.pop(serial, None)
            self._unsynced.pop(serial, None)
            self._has_draft.discard(serial)
            self._urgent.discard(serial)
            self._untried.pop(serial, None)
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
