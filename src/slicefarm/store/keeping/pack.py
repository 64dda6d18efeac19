"""One scan's blobs on one disk. They are appended to the file `pack`, each after a line that describes it (lines.py).

An append is one write and one sync. Only then are its lines copied to the file `index`. That is not synced, because it
only spares reading the pack: whatever it does not cover is examined when the folder is read. A dropped blob's line is
replaced and synced before its space is given back. So a power loss can leave bytes that the index does not name, but
never a line without its bytes. Folder format 1 had a file for each blob. Such loose files are still read and dropped.
"""

import contextlib
import ctypes
import errno
import fcntl
import functools
import itertools
import logging
import os
import re
import secrets
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from slicefarm.blobs.bands import Place
from slicefarm.blobs.format import MAX_BLOB_BYTES, Bytes
from slicefarm.blobs.protocol import BLOB_PATTERN
from slicefarm.ledger.files import sync_directory
from slicefarm.model.errors import unavailable
from slicefarm.model.paths import is_file
from slicefarm.model.records import blob_slot
from slicefarm.store import _native
from slicefarm.store.keeping import lines
from slicefarm.store.keeping.blob_source import is_a_shortage
from slicefarm.store.keeping.lines import DIRECT_BYTES, FREE, PAGE_BYTES, TORN, UNKNOWN, Line

log = logging.getLogger(__name__)

PACK_FILE, INDEX_FILE = "pack", "index"
_OUR_FILES = re.compile(f"{PACK_FILE}|{INDEX_FILE}|{BLOB_PATTERN}")
_PUNCH_HOLE = 3
_MOMENT_S, _ALONE_WITHIN_S, _SETTLED_S = 0.5, 5.0, 5.0
_LARGEST_PAGE_BYTES = 2 << 20
"""The page cache lets go only of whole pages."""

_fallocate = ctypes.CDLL(None).fallocate
_fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]


_TakingRoom = Callable[[], contextlib.AbstractContextManager[None]]


class _Write(NamedTuple):
    pieces: Sequence[Bytes | int]
    start: int
    text: bytes
    """For the index."""
    entries: list[Line]
    direct: bool


class Extent(NamedTuple):
    descriptor: int
    offset: int
    size: int

    def read_at(self, size: int, offset: int, direct: bool) -> Bytes:
        """A large blob that is read whole may pass the page cache. Whoever reads parts is likely to come back."""
        size = max(0, min(size, self.size - offset))
        if direct and size >= max(DIRECT_BYTES, self.size):
            return self.read_uncached()
        return os.pread(self.descriptor, size, self.offset + offset)

    def read_what_is_left(self) -> bytes:
        """Zeros stand for the pages that cannot be read."""
        stop = self.offset + min(self.size, MAX_BLOB_BYTES)
        edges = [self.offset, *range(lines.page_after(self.offset + 1), stop, PAGE_BYTES), stop]
        pages = ((end - at, _read_if_possible(self.descriptor, end - at, at)) for at, end in itertools.pairwise(edges))
        return b"".join(bytes(size) if page is None else page for size, page in pages)

    def read_uncached(self) -> Bytes:
        """All of it, from the medium."""
        size, skipped = min(self.size, MAX_BLOB_BYTES), self.offset % PAGE_BYTES
        memory = np.empty(lines.page_after(skipped + size) + PAGE_BYTES, np.uint8)
        pages = memory[-memory.ctypes.data % PAGE_BYTES :][: len(memory) - PAGE_BYTES].data
        try:
            fcntl.fcntl(self.descriptor, fcntl.F_SETFL, os.O_DIRECT)
            return pages[: os.preadv(self.descriptor, [pages], self.offset - skipped)][skipped : skipped + size]
        except OSError as error:
            if error.errno != errno.EINVAL:  # The file system has no direct reads, or none with this alignment.
                raise
        finally:
            fcntl.fcntl(self.descriptor, fcntl.F_SETFL, 0)
        start = self.offset - self.offset % _LARGEST_PAGE_BYTES
        length = (self.offset + size - start) // _LARGEST_PAGE_BYTES * _LARGEST_PAGE_BYTES + _LARGEST_PAGE_BYTES
        os.posix_fadvise(self.descriptor, start, length, os.POSIX_FADV_DONTNEED)
        return os.pread(self.descriptor, size, self.offset)


class Pack:
    """Every method but `holds` blocks, and any thread may call it. A folder must have only one at a time."""

    def __init__(self, folder: Path, on_fault: Callable[[list[str]], None]) -> None:
        """`on_fault` is called when copies have vanished, or with the names of those that are torn or cut off."""
        self._folder, self._on_fault = folder, on_fault
        self._pack, self._index = f"{folder}/{PACK_FILE}", f"{folder}/{INDEX_FILE}"
        self._entries: dict[str, Line] = {}
        self._loose: set[str] = set()
        self._version: object = None
        """Of the folder. None while what is known of it cannot be trusted."""
        self._index_version: object = None
        """When it was last read."""
        self._end = self._index_end = self._appending = 0
        self._folder_synced = self._has_unknown_bytes = self._has_appended = False
        self.has_unread_bytes = False
        """The index lacks them and the pack fails there, so they may be copies."""
        self._rooms: set[Line] = set()
        self._lost_end = 0
        """Of the rooms that drafts have lost. No other draft may get one, or both would take it for their own."""
        self._versions: Counter[str] | None = None
        """How many blobs each slot has. It is counted when first needed."""
        self._being_read: list[Line] = []
        self._unused: list[Line] = []
        """Their lines are gone, and their space is not yet given back."""
        self._unwritten: tuple[object, bytes] | None = None
        """What was last examined, and the lines for it, if the index did not take them."""
        self._lock = threading.Condition()
        self.listing_lock = threading.Lock()
        """For whoever must not have a listing and a drop overlap."""

    @property
    def is_only_in_memory(self) -> bool:
        """Another object would have to read the whole pack again to know what this one does."""
        return self._unwritten is not None

    def is_stuck(self) -> bool:
        """Whether another thread keeps it for more than a moment."""
        for lock in (self.listing_lock, self._lock):
            if not lock.acquire(timeout=_MOMENT_S):
                return True
            lock.release()
        return False

    def holds(self, name: str) -> bool | None:
        """None if the folder must be read to tell."""
        return name in self._entries or name in self._loose or (None if self._version is None else False)

    def has_rivals(self, names: Iterable[str]) -> bool:
        """Whether any of these blobs shares its slot with another, or did lately."""
        with self._lock:
            if self._versions is None:
                self._versions = Counter(map(blob_slot, self._entries))
            return any(self._versions[blob_slot(name)] > 1 for name in names)

    def state(self) -> object:
        """It differs after any change to the files. None if they cannot be seen, or changed too lately to tell."""
        with contextlib.suppress(OSError):
            found = [os.stat(path) for path in (self._folder, self._pack, self._index)]  # noqa: PTH116
            if all(time.time() - status.st_ctime > _SETTLED_S for status in found):
                return hash(tuple((status.st_ino, status.st_size, status.st_ctime_ns) for status in found))
        return None

    def is_being_written(self) -> bool:
        """A draft at rest does not count, since nothing relies on it."""
        with self._lock:
            return bool(self._appending)

    def names(self, reread: bool = False) -> set[str]:
        with self._lock:
            has_appended, self._has_appended = self._has_appended, False  # Then it is read once those have ended.
            self._refresh(reread or (not has_appended and _version_of(self._index) != self._index_version))
            self._reclaim()
            return self._entries.keys() | self._loose

    def require_permission(self, is_damaged: Callable[[str], bool]) -> None:
        """Raises `PermissionError` if this user may not read the pack, or a file that passes for damaged."""
        for name in (PACK_FILE, *filter(is_damaged, self._loose.copy())):
            try:
                os.close(os.open(f"{self._folder}/{name}", os.O_RDONLY))
            except PermissionError:
                raise
            except OSError:
                pass  # Reads judge that, copy by copy.

    def in_order(self, names: Iterable[str]) -> list[str]:
        """As they lie in the pack."""
        return sorted(names, key=lambda name: entry.offset if (entry := self._entries.get(name)) else 0)

    def append(self, blobs: Mapping[str, Bytes], taking_room: _TakingRoom, direct: bool = False) -> None:
        """Returns once all would survive a power loss. Several appends may write and sync their bytes at once."""

        def plan() -> _Write:
            pieces, text, entries = lines.lay_out(blobs, start := self._end, self._index_end)
            self._end = entries[-1].stop
            return _Write(pieces, start, text, entries, direct)

        try:
            self._write(plan, taking_room)
        except FileNotFoundError:  # Someone removed a file. The failure has made it read the folder again.
            self._write(plan, taking_room)

    @contextlib.contextmanager
    def alone(self) -> Iterator[None]:
        """No other thread writes during the block."""
        with self._lock:
            if not self._lock.wait_for(lambda: not self._appending, _ALONE_WITHIN_S):
                raise unavailable("Other copies of this scan are being written.")
            yield

    def reserve(self, before: int, size: int) -> Line:
        """Sets room aside for a draft. It is lost if any write fails, or if the pack goes."""
        with self._lock:
            self._prepare()
            room = Line(FREE, offset := self._end + before, size, self._end, lines.page_after(offset + size))
            self._rooms.add(room)
            self._end = room.stop
            return room

    def claim(self, drafts: Mapping[Line, int]) -> list[Line]:
        """Takes over an earlier process's rooms, with so many bytes in each. Returns those that still hold a draft.

        Any other use of the pack gives them back, so this must be the first.
        """

        def is_marked(room: Line) -> bool:
            mark, start, _ = lines.heading(FREE, room.offset, room.size)
            return self.read(len(mark), start) == mark

        with self._lock:
            self._refresh(reread=True, claimed=list(filter(is_marked, drafts)))
            for room in self._rooms:  # What was written after those bytes would be left over behind the blob.
                self._unused.append(room._replace(start=lines.page_after(room.offset + drafts[room])))
            self._reclaim()
            return [room for room in drafts if room in self._rooms]

    def fill(self, rooms: Mapping[Line, Line | None], pieces: list[Bytes | int], taking_room: _TakingRoom) -> None:
        """Writes and syncs pages of the rooms. A room that comes with a blob's line is complete, and becomes that blob.

        A number among the pieces is the offset of the next one.
        """

        def plan() -> _Write:
            if not self._rooms.issuperset(rooms):
                raise unavailable("The draft is gone.")  # As when its scan was deleted, so the disk is not blamed.
            self._rooms.difference_update(room for room, blob in rooms.items() if blob)
            text = b"".join(b"\n" + lines.text_of(*blob[:5]) for blob in rooms.values() if blob)
            return _Write(pieces, 0, text, list(lines.parse(text, self._index_end)), direct=True)

        self._write(plan, taking_room)

    def release(self, room: Line) -> None:
        with self._lock:
            if room in self._rooms:
                self._rooms.remove(room)
                self._unused.append(room)
                self._reclaim()
                self._remove_if_empty()

    def read(self, size: int, offset: int, head: bytes = b"") -> memoryview:
        """The bytes follow the `head`, without being copied for that."""
        (room := np.empty(len(head) + size, np.uint8).data)[: len(head)] = head
        with _opened(self._pack, os.O_RDONLY) as pack:
            return room[: len(head) + os.preadv(pack, [room[len(head) :]], offset)]

    def open(self, name: str, until: contextlib.ExitStack) -> Extent:
        """The bytes stay readable until the stack is closed, even if the blob is dropped. Closing never waits."""
        if not self.holds(name):
            with self._lock:
                self._refresh()
        if name in self._loose:  # It goes first, since an operator may have put it in the place of a damaged copy.
            with contextlib.suppress(FileNotFoundError):
                descriptor = until.enter_context(_opened(f"{self._folder}/{name}", os.O_RDONLY))
                return Extent(descriptor, 0, os.fstat(descriptor).st_size)
        while entry := self._entries.get(name):
            self._being_read.append(entry)
            until.callback(self._being_read.remove, entry)
            try:
                descriptor = until.enter_context(_opened(self._pack, os.O_RDONLY))
            except FileNotFoundError:
                self.names()
                raise
            if self._entries.get(name) == entry:
                return Extent(descriptor, entry.offset, entry.size)
        raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), name)

    def places(self, names: list[str]) -> tuple[str, list[Place]]:
        """The pack's path, and where each blob is, or zeros. Nothing holds the bytes in place."""
        if self._version is None:
            with contextlib.suppress(OSError):
                self.names()
        entries = [self._entries.get(name) for name in names]
        return self._pack, [(n, e.offset, e.size) if e else (n, 0, 0) for n, e in zip(names, entries, strict=True)]

    def drop(self, names: list[str]) -> None:
        """It needs no free space."""
        with self._lock:
            self._refresh(reread=self.is_only_in_memory)
            self._retire([entry for name in names if (entry := self._entries.pop(name, None))], names)
            self._remove_if_empty()

    def erase(self, remove_folder: Callable[[Path], None]) -> None:
        with self._lock:
            self._entries, self._loose, self._version, self._unused = {}, set(), None, []
            self._versions = self._unwritten = None
            self._lose_rooms()
            remove_folder(self._folder)

    def _write(self, plan: Callable[[], _Write], taking_room: _TakingRoom) -> None:
        with self._lock:
            self._prepare()
            (pieces, start, text, entries, direct), at = plan(), self._index_end
            self._index_end += len(text)
            self._appending += 1
            self._unwritten = None
        try:
            with taking_room():
                _native.append(os.fsencode(self._pack), pieces, start, os.fsencode(self._index), text, at, direct)
        except BaseException:
            with self._lock, contextlib.suppress(OSError):  # What is left is examined when the folder is next read.
                self._end_append()
                self._version = None
                self._lose_rooms()
                self._retire(entries)
                self._refresh()
            raise
        with self._lock:
            self._end_append()
            self._has_appended = True
            named = {entry.label: entry for entry in entries}
            replaced = [self._entries[name] for name in named if name in self._entries]
            if self._versions is not None:
                self._versions.update(blob_slot(name) for name in named if name not in self._entries)
            self._entries.update(named)
            if replaced or self._loose:
                self._retire(replaced, named)

    def _lose_rooms(self) -> None:
        self._lost_end, self._rooms = max([self._lost_end, *(room.stop for room in self._rooms)]), set()

    def _end_append(self) -> None:
        self._appending -= 1
        if not self._appending:
            self._lock.notify_all()

    def _prepare(self) -> None:
        if self._version is not None and self._folder_synced:
            return
        self._refresh()
        self._folder.mkdir(exist_ok=True)
        for file in (self._pack, self._index):
            os.close(os.open(file, os.O_WRONLY | os.O_CREAT, 0o666))
        sync_directory(self._folder)
        sync_directory(self._folder.parent)
        self._folder_synced, self._version = True, _version_of(self._folder)

    def _retire(self, entries: list[Line], loose: Iterable[str] = ()) -> None:
        try:
            for name in self._loose.intersection(loose):
                (self._folder / name).unlink(missing_ok=True)
                self._loose.remove(name)
            if entries:
                with _opened(self._index, os.O_RDWR) as index:
                    for entry in entries:
                        if os.pread(index, 1, entry.at).strip(b"\0"):  # A full disk may not have taken the line.
                            os.pwrite(index, lines.freed(entry), entry.at)
                    os.fdatasync(index)
                self._unused += entries
                self._reclaim()
        except OSError:
            self._version = None
            raise

    def _reclaim(self) -> None:
        """Where a file system cannot punch holes, the space comes back with the pack's last blob."""
        if not self._unused:
            return
        busy, runs = set(self._being_read), list[list[int]]()
        for entry in sorted(set(self._unused) - busy, key=lambda entry: entry.start):
            if runs and runs[-1][1] == entry.start:  # Neighbours go together, since they may share pages.
                runs[-1][1] = entry.stop
            else:
                runs.append([entry.start, entry.stop])
        self._unused = [entry for entry in self._unused if entry in busy]
        with contextlib.suppress(OSError), _opened(self._pack, os.O_WRONLY) as pack:  # It may be read-only.
            self._unwritten = None
            for start, stop in runs:
                _fallocate(pack, _PUNCH_HOLE, start, stop - start)

    def _remove_if_empty(self) -> None:
        """Only if the index accounts for every byte of the pack, and none is needed."""
        if not (self._entries or self._rooms or self._appending or self._has_unknown_bytes or self._version is None):
            self._folder_synced, self._unused, self._end, self._index_end = False, [], self._lost_end, 0
            for file in (PACK_FILE, INDEX_FILE):
                (self._folder / file).unlink(missing_ok=True)

    def _refresh(self, reread: bool = False, claimed: Sequence[Line] = ()) -> None:
        """Reads the folder again if anything else has changed it. It cannot tell while appends are under way."""
        self._lock.wait_for(lambda: self._version is not None or not self._appending)
        if self._appending:
            return
        version, size = _version_of(self._folder), _size(self._pack)
        knows_the_index = self.is_only_in_memory or _size(self._index) == self._index_end
        if version == self._version and size <= self._end and knows_the_index and not reread:
            return
        if version != self._version:  # It may be another pack now.
            self._folder_synced = False
            self._lose_rooms()
        files, self._version, self._index_version = set[str](), None, _version_of(self._index)
        with contextlib.suppress(FileNotFoundError):
            files = {file.name for file in os.scandir(self._folder) if is_ours(file)}
        index = self._read_index() if INDEX_FILE in files else b""
        found, self._index_end = list(lines.parse(index)), len(index)
        unwritten, self._unwritten = self._unwritten, None
        for gap in lines.gaps(found, max(room.stop for room in claimed)) if claimed else ():
            self._rooms.update(room for room in claimed if gap.start <= room.start and room.stop <= gap.stop)
        if gaps := list(lines.gaps([*found, *self._rooms], size)):
            found += self._examine(gaps, size, unwritten)
            gaps = list(lines.gaps([*found, *self._rooms], size))
        self._has_unknown_bytes = self.has_unread_bytes = bool(gaps)
        entries, replaced = dict[str, Line](), list[Line]()
        for line in found:
            if line.label == UNKNOWN or (line.label.startswith(TORN) and line.name in entries):
                self._has_unknown_bytes = True
            elif line.label != FREE:
                replaced += [entries[line.name]] if line.name in entries else []
                entries[line.name] = line
        damaged = [name for name, line in entries.items() if line.label != name or line.offset + line.size > size]
        vanished = self._entries.keys() - entries.keys()
        self._end = lines.page_after(max(self._end, size, *(line.stop for line in (*found, *self._rooms))))
        self._entries, self._loose, self._versions = entries, files - {PACK_FILE, INDEX_FILE}, None
        live = {line.offset for line in entries.values()}
        self._unused = [line for line in self._unused if line.offset not in live]
        self._version = version
        if damaged or vanished:
            self._on_fault(damaged)
        with contextlib.suppress(OSError):  # A disk that is read-only still serves what it has.
            self._retire(replaced)
            self._reclaim()
            if files != self._loose:
                self._remove_if_empty()

    def _read_index(self) -> bytes:
        """Zeros stand for pages that cannot be read. Then a new file takes its place, and the old one is kept aside."""
        try:
            return Path(self._index).read_bytes()
        except OSError as error:
            if is_a_shortage(error) or isinstance(error, PermissionError):
                raise
        index = bytearray(_size(self._index))
        for at in range(0, len(index), PAGE_BYTES):
            with contextlib.suppress(OSError), _opened(self._index, os.O_RDONLY) as file:
                os.preadv(file, [memoryview(index)[at : at + PAGE_BYTES]], at)
        try:
            Path(self._index).rename(aside := f"{self._index}.unreadable-{secrets.token_hex(4)}")
            log.warning("An index cannot be read. It is rebuilt from its pack, and kept as %s.", aside)
            Path(self._index).write_bytes(index)
        except OSError as error:
            if error.errno not in (errno.EROFS, errno.ENOSPC):  # Otherwise more than this file has failed.
                raise
        return bytes(index)

    def _examine(self, gaps: list[range], size: int, unwritten: tuple[object, bytes] | None) -> list[Line]:
        """Adds lines for the gaps to the index. A disk that is full or read-only still serves the blobs found."""
        at, examined = self._index_end, (gaps, size, _version_of(self._pack))
        text, is_whole = (unwritten[1], True) if unwritten and unwritten[0] == examined else self._lines_for(gaps, size)
        if not text.strip():
            return []
        self._index_end += len(text)
        try:
            with _opened(self._index, os.O_WRONLY | os.O_CREAT) as index:
                os.pwrite(index, text, at)
        except OSError:
            self._unwritten = (examined, text) if is_whole else None
        found = list(lines.parse(text, at))
        self._unused += [line for line in found if line.label == FREE]  # Some are drafts.
        if unknown_bytes := sum(line.size for line in found if line.label == UNKNOWN):
            log.warning("%s has %d bytes that nothing describes. They are kept.", self._pack, unknown_bytes)
        return found

    def _lines_for(self, gaps: list[range], size: int) -> tuple[bytes, bool]:
        """With whether it got to the end."""
        texts = [b"\n"]
        try:
            with _opened(self._pack, os.O_RDONLY) as pack:
                os.fdatasync(pack)  # A writer may have died before its sync.
                for gap in gaps:
                    with contextlib.suppress(OSError):  # After a failed sync, the cache has what the disk lacks.
                        os.posix_fadvise(pack, gap.start, len(gap), os.POSIX_FADV_DONTNEED)
                    texts += lines.examine(pack, functools.partial(_read_if_possible, pack), gap, gap.stop == size)
        except OSError as error:
            log.warning("Cannot examine %s: %s", self._pack, error.strerror)
            return b"".join(texts), False
        return b"".join(texts), True


def _read_if_possible(pack: int, size: int, offset: int) -> Bytes | None:
    """The page cache reads ahead, so through it a bad sector fails its sound neighbours too."""
    with contextlib.suppress(OSError):
        if len(content := os.pread(pack, size, offset)) == size or offset + len(content) >= os.fstat(pack).st_size:
            return content
    try:
        return Extent(pack, offset, size).read_uncached()
    except OSError as error:
        if is_a_shortage(error):
            raise
    return None


def is_ours(file: os.DirEntry[str]) -> bool:
    """Other files, such as an operator's notes, are left alone until the scan is erased."""
    return bool(_OUR_FILES.fullmatch(file.name)) and is_file(Path(file))


def _status(path: str | Path) -> os.stat_result | None:
    try:
        return os.stat(path)  # noqa: PTH116
    except FileNotFoundError:
        return None


def _version_of(path: str | Path) -> object:
    return (status.st_ino, status.st_mtime_ns) if (status := _status(path)) else ()


def _size(path: str) -> int:
    return status.st_size if (status := _status(path)) else 0


@contextlib.contextmanager
def _opened(path: str, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o666)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
