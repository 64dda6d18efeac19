"""A store's own copies, in a pack for each scan. Any thread may call its methods, and they may block.

A ledger may live on the same file system, and without it nothing can be read or deleted. So no write may eat into a
reserve, whoever asks for it. Only the sidecars of scans that are here may have a little, since reads depend on them.
"""

import contextlib
import errno
import functools
import os
import re
import secrets
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path

from slicefarm.blobs.bands import Place
from slicefarm.blobs.format import Bytes, DamagedError, ReadAt, checked_size, in_memory, read_index
from slicefarm.blobs.protocol import NO_COPY, SCAN_ID_PATTERN, UNREADABLE, Listing, summary_of
from slicefarm.ledger.files import sync_directory
from slicefarm.ledger.formats import read_stamp, stamp_folder
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.paths import remove_folder
from slicefarm.model.sidecars import is_sidecar
from slicefarm.store.keeping.blob_source import BlobSource, NoCopyError, is_a_shortage
from slicefarm.store.keeping.lines import DIRECT_BYTES
from slicefarm.store.keeping.pack import Extent, Pack, is_ours
from slicefarm.store.keeping.pulse import Pulse

_USUAL_RESERVE_BYTES, _MOST_RESERVE_BYTES = 256 << 20, 8 << 30
_RESERVE_FILES, _SIDECARS_SHARE = 1000, 16
_KEEP_INDEX_S, _LONGEST_RECALL_S = 20.0, 3600.0
_QUICK_S, _QUICK_BYTES_PER_S, _WRITES_REMEMBERED = 0.02, 200e6, 8
_TINY_BYTES = 1 << 15
"""Such blobs always go through the page cache. They need little of it, and their bands are a fraction of a page."""
_UNWATCHED_SHARE = 256
"""Writes may take one such part of the free space between two looks at it."""


def reserve_bytes(total_bytes: int) -> int:
    """On a file system of 1 GiB, that is room for etcd's next log file."""
    return min(max(total_bytes // 100, _USUAL_RESERVE_BYTES), total_bytes // 16, _MOST_RESERVE_BYTES)


class Disk(BlobSource):
    def __init__(self, folder: Path, on_write: Callable[[str], None], on_bad_copy: Callable[[str], None]) -> None:
        """The callbacks get the scan's id after each write, and whenever a read finds a copy missing or damaged."""
        super().__init__(folder / "blobs", on_bad_copy)
        self.folder, self._on_write, self.written_bytes = folder, on_write, 0
        self.pulse = Pulse(self._blobs)
        self.version: Callable[[], int] = int
        """The cluster's. Blobs may be in its format, so the folder gets that stamp before it takes any."""
        self._stamped = 0
        self._slowness = 0.0
        """Above 1, large blobs go through the page cache too, since reading them back would cost more than CPU."""
        self._packs = weakref.WeakValueDictionary[str, Pack]()
        self._in_use: dict[str, tuple[Pack, float]] = {}
        """Keeps the indexes of the scans that were written or read lately in memory."""
        self._packs_lock = threading.Lock()
        self.proven: set[str] = set()
        """The scans whose slices scrubbing has checked against their digests, since their last write."""
        self._summaries: dict[str, tuple[object, str]] = {}
        """Of the scans that are not in use, with the state of their files. Surveys would parse every index again."""
        self._tickets: dict[str, str] = {}
        self._given_up: dict[str, set[str]] = {}
        """Copies that the disk could not drop, by scan. They are not listed until it takes writes."""
        self._recall_at, self._recall_after_s = 0.0, 2.0
        self._space_lock, self._promised_bytes = threading.Lock(), 0
        self._marks = folder / "damaged"
        """An empty file for each damaged copy, or a restart would call it sound again."""
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._blobs.mkdir(exist_ok=True)
        self._damaged = {(mark.parent.name, mark.name) for mark in self._marks.glob("*/*")}
        self._folders = {each.name for each in self._blobs.iterdir()}
        self.last_free_bytes = self.total_bytes = self._unwatched_bytes = 0
        """As of the latest look."""
        self.free_bytes()
        with self.complaints.noting("The disk refused a write", OSError):  # Its copies can still be read, and drained.
            self._sync_folders()

    def _sync_folders(self) -> None:
        sync_directory(self.folder)
        sync_directory(self.folder.parent)

    def free_bytes(self) -> int:
        """What may still be written."""
        with self.complaints.noting("Cannot see the disk", OSError):
            return max(0, self._above_reserve_bytes())
        self.last_free_bytes = self._unwatched_bytes = 0
        return 0

    def write(self, scan_id: str, blobs: Mapping[str, Bytes]) -> None:
        """Returns once all the blobs would survive a power loss. A reader sees each whole or not at all."""
        sizes, began_s = list(map(len, blobs.values())), time.monotonic()
        is_large = max(sizes) >= DIRECT_BYTES or sum(sizes) >= max(DIRECT_BYTES, _TINY_BYTES * len(sizes))
        queued_bytes = self._promised_bytes + sum(sizes)  # A quick disk with a long queue is not slow.
        with self.refusing():
            if all(map(is_sidecar, blobs)) and scan_id in self._folders and self._can_spare(sum(sizes)):
                self._stamped_pack(scan_id).append(blobs, contextlib.nullcontext, False)
            else:
                self.pack_to_write(scan_id).append(blobs, self.taking_room(sum(sizes)), is_large and self._slowness < 1)
        if is_large:
            slowness = (time.monotonic() - began_s) / (_QUICK_S + queued_bytes / _QUICK_BYTES_PER_S)
            self._slowness += (slowness - self._slowness) / _WRITES_REMEMBERED
        self.note_written(scan_id, blobs)

    @contextlib.contextmanager
    def refusing(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if error.errno != errno.ENOENT:  # The scan was erased meanwhile. The pulse sees if all folders are gone.
                self.complaints.add("The disk refused a write", error.strerror)
            raise unavailable(f"The disk refused a write: {error.strerror}.") from error

    def pack_to_write(self, scan_id: str) -> Pack:
        """Raises `OSError` if the disk is full, before a new scan's folder takes inodes from the reserve."""
        if not self.last_free_bytes and self._above_reserve_bytes() <= 0:
            raise _full()
        return self._stamped_pack(scan_id)

    def _stamped_pack(self, scan_id: str) -> Pack:
        if self._stamped < (version := self.version()):
            self._sync_folders()  # That may have failed at the start.
            stamp_folder(self.folder, version)
            self._stamped = read_stamp(self.folder)
            if self._stamped < version:
                raise OSError(errno.EIO, "Its folder cannot be stamped with its format")
        return self.used_pack(scan_id)

    def taking_room(self, size_bytes: int) -> Callable[[], contextlib.AbstractContextManager[None]]:
        return functools.partial(self._taking_room, size_bytes)

    def note_written(self, scan_id: str, names: Iterable[str]) -> None:
        self._folders.add(scan_id)
        self.proven.discard(scan_id)
        self._given_up.pop(scan_id, None)
        self.pulse.note_written()
        for name in names if self._damaged else ():
            self._note_sound(scan_id, name)
        self._on_write(scan_id)

    def has(self, scan_id: str, name: str) -> bool:
        """It never blocks. While a scan's index is not in memory, its folder is taken to have every blob."""
        pack = self._packs.get(scan_id)
        held = pack.holds(name) if pack else None
        return scan_id in self._folders if held is None else held

    def held(self, scan_id: str, names: Iterable[str]) -> list[str]:
        """Those of them that it has a copy of. None, if the disk fails."""
        pack = self.used_pack(scan_id)
        if pack.holds("") is None:
            with self.complaints.noting("Cannot read an index", OSError):
                pack.names()
        return [name for name in names if pack.holds(name)]

    def forget_idle_indexes(self) -> None:
        for scan_id, (pack, used_at) in self._in_use.copy().items():
            if time.monotonic() - used_at > _KEEP_INDEX_S and not pack.is_only_in_memory:
                self._in_use.pop(scan_id, None)
                pack.names()  # That gives back the space of copies that were dropped while someone read them.

    def recall_given_up(self) -> None:
        """Once the disk takes writes again, audits get to see the copies that it could not drop."""
        if self._given_up and not self.pulse.is_hung and time.monotonic() >= self._recall_at:
            with self.complaints.noting("The disk refused a write", OSError):
                os.utime(self._blobs)
                self._given_up.clear()

    def scans(self) -> list[str]:
        """Those that it has files of, or may have, even if no copy is in them."""
        try:
            folders = [folder for folder in self._blobs.iterdir() if re.fullmatch(SCAN_ID_PATTERN, folder.name)]
        except OSError as error:
            raise unavailable(f"Cannot read {self._blobs}: {error.strerror}.") from error
        self._folders.update(found := [folder.name for folder in folders if _may_have_files(folder)])
        return found

    def may_have(self, scan_id: str) -> bool:
        return _may_have_files(self._blobs / scan_id)

    def names(self, scan_id: str, reread: bool = False) -> set[str]:
        return self._names(scan_id, self._answering_pack(scan_id), reread)

    def _names(self, scan_id: str, pack: Pack, reread: bool = False) -> set[str]:
        try:
            names = pack.names(reread)
            pack.require_permission(lambda name: (scan_id, name) in self._damaged)  # Such copies are not lost.
        except OSError as error:
            self.complaints.add("Cannot read a scan's folder", error)
            code = "unavailable" if is_a_shortage(error) else UNREADABLE
            raise Problem(503, code, f"Cannot read {self._blobs / scan_id}: {error.strerror}.") from error
        if pack.is_only_in_memory:
            self.used_pack(scan_id)
        return names - self._given_up.get(scan_id, set())

    def in_order(self, scan_id: str) -> list[str]:
        """Its `names`, read afresh, as they lie on the disk."""
        return self.used_pack(scan_id).in_order(self.names(scan_id, reread=True))

    def listing(self, scan_id: str) -> Listing:
        self.used_pack(scan_id)
        pack = self._pack_to_list(scan_id)
        with pack.listing_lock:
            ticket = self._tickets[scan_id] = secrets.token_hex(8)
            names = self._names(scan_id, pack)
        return self._listed(scan_id, names, ticket)

    def _listed(self, scan_id: str, names: set[str], ticket: str) -> Listing:
        damaged = {name for name in names if (scan_id, name) in self._damaged}
        return Listing(names - damaged, damaged, ticket)

    def summary(self, scan_id: str) -> str:
        """Stands for a listing, but gives no right to drop anything. It is empty if no copy is here or on its way."""
        try:
            pack = self._pack_to_list(scan_id)
            is_at_rest = not (scan_id in self._in_use or self._damaged or self._given_up)
            state, (known_state, known) = is_at_rest and pack.state(), self._summaries.get(scan_id, (None, ""))
            if state and state == known_state:
                return known
            is_being_written = pack.is_being_written()  # This comes first, since the write may end meanwhile.
            names = self._names(scan_id, pack)
        except Problem as problem:
            if problem.code != UNREADABLE:
                raise
            return UNREADABLE
        if not names and (is_being_written or pack.has_unread_bytes):
            return summary_of({"being written"}) if is_being_written and not self.pulse.is_hung else UNREADABLE
        summary = self._listed(scan_id, names, ticket="").summary
        if state and names and not self._damaged and scan_id not in self._in_use:
            self._summaries[scan_id] = state, summary
        return summary

    def read_small_frames(self, scan_id: str, names: list[str]) -> dict[str, Bytes]:
        """Those of these that are such, and sound. It opens the pack once, and leaves all trouble to `read_whole`."""
        (pack, places), frames = self.used_pack(scan_id).places(names), dict[str, Bytes]()
        with contextlib.suppress(OSError, DamagedError), Path(pack).open("rb", buffering=0) as file:
            for name, offset, size in places:
                if 0 < size < DIRECT_BYTES and not name.startswith("slices."):
                    blob = memoryview(os.pread(file.fileno(), size, offset))
                    frames[name] = blob[: checked_size(name, blob)]
        return frames

    def remains(self, scan_id: str, name: str) -> bytes:
        """A copy's bytes, unchecked, with zeros for the pages that cannot be read."""
        try:
            with contextlib.ExitStack() as stack:
                return self.used_pack(scan_id).open(name, stack).read_what_is_left()
        except OSError as error:
            raise Problem(503, NO_COPY, f"Cannot open {name}: {error.strerror}.") from error

    def keep_remains(self, scan_id: str, name: str, remains: bytes) -> None:
        """They replace no copy, not even one on its way, and are marked as damaged before anyone lists them."""
        pack = self.used_pack(scan_id)
        with pack.listing_lock, pack.alone(), contextlib.suppress(NoCopyError):
            if not self.held(scan_id, [name]):
                self.write(scan_id, {name: remains or b"\0"})
                self.read_whole(scan_id, name, prove=True)

    def drop(self, scan_id: str, names: list[str], ticket: str) -> None:
        """Copies that are only given up come back with a restart, so that is a refusal too."""
        pack = self._answering_pack(scan_id)
        with pack.listing_lock:
            if self._tickets.get(scan_id) != ticket:
                raise unavailable("The scan was listed again since, so its copies may be counted on.")
            if self.pulse.is_hung:
                self._give_up(scan_id, names)
                raise unavailable(f"Cannot drop copies in {self._blobs / scan_id}. {self.pulse.trouble}.")
            with self.refusing():
                try:
                    self.used_pack(scan_id).drop(names)
                except OSError as error:
                    if not is_a_shortage(error):
                        self._give_up(scan_id, names, error)
                    raise
            for name in names:
                self._note_sound(scan_id, name)

    def erase(self, scan_id: str) -> None:
        if self.pulse.is_hung:
            if names := self.names(scan_id):
                self._give_up(scan_id, names)
            raise unavailable(f"Cannot erase {self._blobs / scan_id}. {self.pulse.trouble}.")
        self._tickets.pop(scan_id, None)
        self._summaries.pop(scan_id, None)
        self._folders.discard(scan_id)
        self.proven.discard(scan_id)
        self._damaged.difference_update([key for key in self._damaged.copy() if key[0] == scan_id])
        try:
            self._pack(scan_id).erase(remove_folder)
            remove_folder(self._marks / scan_id)
        except OSError as error:
            if not is_a_shortage(error):
                if error.errno not in (errno.ENOENT, errno.ENOTEMPTY, errno.EROFS):  # Races pass; the pulse sees EROFS.
                    self.complaints.add("Cannot erase a scan's folder", f"{self._blobs / scan_id}: {error.strerror}")
                self._give_up(scan_id, self.names(scan_id), error)
            raise unavailable(f"Cannot erase {self._blobs / scan_id}: {error.strerror}.") from error

    def _give_up(self, scan_id: str, names: Iterable[str], error: OSError | None = None) -> None:
        """Nothing shows when any other error than "read-only" has passed, so the next try comes later each time.

        Drops that fail before that try count as one, or a single outage would put it off for an hour.
        """
        self._given_up[scan_id] = self._given_up.get(scan_id, set()).union(names)
        if error and error.errno != errno.EROFS and time.monotonic() >= self._recall_at:
            self._recall_after_s = min(_LONGEST_RECALL_S, 2 * self._recall_after_s)
            self._recall_at = time.monotonic() + self._recall_after_s

    def _places(self, scan_id: str, names: list[str]) -> list[tuple[str, list[Place]]]:
        return [self.used_pack(scan_id).places(names)]

    def _pack(self, scan_id: str) -> Pack:
        with self._packs_lock:
            if not (pack := self._packs.get(scan_id)):
                pack = self._packs[scan_id] = Pack(self._blobs / scan_id, functools.partial(self._note_fault, scan_id))
            return pack

    def _pack_to_list(self, scan_id: str) -> Pack:
        """Memory must not vouch for the copies on a dead disk."""
        if self.pulse.is_unreadable:
            raise Problem(503, UNREADABLE, "The disk fails both writes and reads.")
        return self._answering_pack(scan_id)

    def _answering_pack(self, scan_id: str) -> Pack:
        """A write that hangs may keep a pack for ever, and with it every thread that waits there."""
        pack = self._pack(scan_id)
        if self.pulse.is_hung and pack.is_stuck():
            raise Problem(503, UNREADABLE, f"A write to {self._blobs / scan_id} hangs.")
        return pack

    def used_pack(self, scan_id: str) -> Pack:
        self._in_use[scan_id] = (pack := self._pack(scan_id)), time.monotonic()
        self._summaries.pop(scan_id, None)
        return pack

    @contextlib.contextmanager
    def opened(self, scan_id: str, name: str) -> Iterator[ReadAt]:
        """The disk is not touched until the first read."""
        extent: Extent | None = None

        def read_at(size: int, offset: int) -> Bytes:
            nonlocal extent
            extent = extent or self.used_pack(scan_id).open(name, stack)
            return extent.read_at(size, offset, direct=self._slowness < 1)

        with contextlib.ExitStack() as stack:
            yield read_at

    def _whole(self, scan_id: str, name: str, uncached: bool) -> Bytes:
        if not uncached:
            return super()._whole(scan_id, name, uncached)
        with contextlib.ExitStack() as stack:
            blob = self.used_pack(scan_id).open(name, stack).read_uncached()
        return blob[: read_index(name, in_memory(blob)).offsets[-1]]

    def _note_fault(self, scan_id: str, damaged: list[str]) -> None:
        for name in damaged:
            self._note_damaged(scan_id, name)
        if not damaged:
            self._on_bad_copy(scan_id)

    def _note_damaged(self, scan_id: str, name: str) -> None:
        """Only news is reported, since audits read damaged copies again."""
        if (scan_id, name) not in self._damaged:
            self._damaged.add((scan_id, name))
            self._on_bad_copy(scan_id)
            with self.complaints.noting("Cannot mark a copy as damaged", OSError):
                self._marks.mkdir(exist_ok=True)
                (self._marks / scan_id).mkdir(exist_ok=True)
                (self._marks / scan_id / name).touch()

    def _note_sound(self, scan_id: str, name: str) -> None:
        if (scan_id, name) in self._damaged:
            with self.complaints.noting("Cannot remove a copy's mark of damage", OSError):
                (self._marks / scan_id / name).unlink(missing_ok=True)
            self._damaged.discard((scan_id, name))

    def _can_spare(self, size_bytes: int) -> bool:
        return self._above_reserve_bytes() + reserve_bytes(self.total_bytes) // _SIDECARS_SHARE >= size_bytes

    def _above_reserve_bytes(self) -> int:
        space = os.statvfs(self._blobs)
        self.total_bytes = space.f_blocks * space.f_frsize
        above_bytes = space.f_bavail * space.f_frsize - reserve_bytes(self.total_bytes)
        if space.f_files and space.f_favail < _RESERVE_FILES:  # Some file systems have no limit, and give 0.
            above_bytes = -1
        self.last_free_bytes = max(0, above_bytes)
        self._unwatched_bytes = above_bytes // _UNWATCHED_SHARE
        return above_bytes

    @contextlib.contextmanager
    def _taking_room(self, size_bytes: int) -> Iterator[None]:
        """Counts the writes that are under way here. It looks again afterwards, since other stores may be writing."""
        with self._space_lock:
            self._promised_bytes += size_bytes
            self._unwatched_bytes -= size_bytes
            self.written_bytes += size_bytes
            promised_bytes, is_watched = self._promised_bytes, self._unwatched_bytes < 0
        try:
            if is_watched and self._above_reserve_bytes() < promised_bytes:
                raise _full()
            yield
            if is_watched and self._above_reserve_bytes() < 0:
                raise _full()
        finally:
            with self._space_lock:
                self._promised_bytes -= size_bytes


def _full() -> OSError:
    return OSError(errno.ENOSPC, "It is full, but for the ledger's reserve. Delete or archive scans, or add a store")


def _may_have_files(folder: Path) -> bool:
    try:
        with os.scandir(folder) as entries:
            return any(map(is_ours, entries))
    except OSError as error:
        return not isinstance(error, FileNotFoundError | NotADirectoryError)
