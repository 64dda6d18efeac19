"""One scan's blobs on one disk. They are appended to the file `pack`, and the file `index` has a line for each:

    NAME OFFSET SIZE CRC

A line is written only once its blob is synced, and it is blanked and synced before the blob's space is given back.
So a power loss can leave bytes that no line names, and a torn line, which is ignored, but never a line without its
bytes. Folder format 1 had a file for each blob. Such loose files are still read and dropped.
"""

import contextlib
import ctypes
import errno
import os
import threading
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from slicefarm.blobs.bands import Place
from slicefarm.blobs.format import Bytes
from slicefarm.ledger.files import sync_directory

PACK_FILE, INDEX_FILE = "pack", "index"
_PAGE_BYTES = 4096
"""Each append starts on a new page, so it never rewrites a block that holds synced blobs."""
_PUNCH_HOLE = 3

_fallocate = ctypes.CDLL(None).fallocate
_fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]


class Entry(NamedTuple):
    offset: int
    size: int
    line_offset: int
    line_size: int


class Extent(NamedTuple):
    descriptor: int
    offset: int
    size: int


class Pack:
    """Every method but `holds` blocks, and any thread may call it. A folder must have only one at a time."""

    def __init__(self, folder: Path, on_fault: Callable[[list[str]], None]) -> None:
        """`on_fault` is called when copies have vanished, or with the names of those that the pack is too short for."""
        self._folder, self._on_fault = folder, on_fault
        self._pack, self._index = f"{folder}/{PACK_FILE}", f"{folder}/{INDEX_FILE}"
        self._entries: dict[str, Entry] = {}
        self._loose: set[str] = set()
        self._version: tuple[object, object] | None = None
        self._end = self._appending = 0
        self._folder_synced = False
        self._being_read: list[Entry] = []
        self._unused: list[Entry] = []
        """Their lines are gone, and their space is not yet given back."""
        self._lock = threading.Lock()

    def holds(self, name: str) -> bool | None:
        """None if the index has not been read yet."""
        return None if self._version is None else name in self._entries or name in self._loose

    def names(self, reread: bool = False) -> set[str]:
        with self._lock:
            self._refresh(reread)
            self._reclaim()
            return self._entries.keys() | self._loose

    def sync(self) -> None:
        """A writer may have died between writing a line and syncing it."""
        with contextlib.suppress(FileNotFoundError):
            sync_directory(self._folder)
            with _opened(self._index, os.O_RDONLY) as index:
                os.fdatasync(index)

    def append(self, blobs: Mapping[str, Bytes], taking_room: contextlib.AbstractContextManager[None]) -> None:
        """Returns once all would survive a power loss. Several appends may write and sync their bytes at once."""
        size = sum(map(len, blobs.values()))
        with contextlib.ExitStack() as stack:
            with self._lock:
                self._refresh()
                if not self._folder_synced:
                    self._create()
                # Descriptors of its own make sure that this append hears of every error that could concern it.
                pack, index = (stack.enter_context(_opened(file, os.O_WRONLY)) for file in (self._pack, self._index))
                start, self._end = self._end, _page_after(self._end + size)
                self._appending += 1
            try:
                with taking_room:
                    _write(pack, list(blobs.values()), start)
                    os.fdatasync(pack)
            except OSError:
                with self._lock:
                    self._appending -= 1
                    self._abandon(pack, start, size)
                raise
            with self._lock:
                self._appending -= 1
                entries = self._enter(pack, index, blobs, start)
                replaced = [self._entries[name] for name in entries if name in self._entries]
                self._entries.update(entries)
                self._retire(replaced, entries)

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
            self._refresh()
            self._retire([entry for name in names if (entry := self._entries.pop(name, None))], names)
            self._remove_if_empty()

    def erase(self, remove_folder: Callable[[Path], None]) -> None:
        with self._lock:
            self._entries, self._loose, self._version, self._unused = {}, set(), None, []
            remove_folder(self._folder)

    def _create(self) -> None:
        self._folder.mkdir(exist_ok=True)
        for file in (self._pack, self._index):
            os.close(os.open(file, os.O_WRONLY | os.O_CREAT, 0o666))
        sync_directory(self._folder)
        sync_directory(self._folder.parent)
        self._folder_synced, self._version = True, self._current_version()

    def _abandon(self, pack: int, start: int, size: int) -> None:
        _fallocate(pack, _PUNCH_HOLE, start, _page_after(size))
        with contextlib.suppress(OSError):  # The next reading of the folder tries again.
            self._version = None
            self._refresh()

    def _enter(self, pack: int, index: int, blobs: Mapping[str, Bytes], start: int) -> dict[str, Entry]:
        status, offset = os.fstat(index), start
        if not status.st_nlink:
            raise OSError(errno.ENOENT, "The scan was erased meanwhile")
        lines, entries, line_offset = [b"\n"], {}, status.st_size + 1  # That ends a torn line.
        for name, blob in blobs.items():
            text = b"%s %d %d" % (name.encode(), offset, len(blob))
            lines.append(line := b"%s %08x\n" % (text, zlib.crc32(text)))
            entries[name] = Entry(offset, len(blob), line_offset, len(line) - 1)
            offset, line_offset = offset + len(blob), line_offset + len(line)
        try:
            _write(index, [b"".join(lines)], status.st_size)
            os.fdatasync(index)
        except OSError:
            self._version = None
            os.ftruncate(index, status.st_size)
            os.fdatasync(index)  # If this fails too, the lines may be on the disk, so their bytes must stay.
            self._abandon(pack, start, offset - start)
            raise
        if self._version and self._version[1] == _version_of(status):
            self._version = self._version[0], _version_of(os.fstat(index))
        return entries

    def _retire(self, entries: list[Entry], loose: Iterable[str] = ()) -> None:
        try:
            for name in self._loose.intersection(loose):
                (self._folder / name).unlink(missing_ok=True)
                self._loose.remove(name)
            if entries:
                with _opened(self._index, os.O_WRONLY) as index:
                    unchanged = self._version == self._current_version()
                    for entry in entries:
                        os.pwrite(index, b" " * entry.line_size, entry.line_offset)
                    os.fdatasync(index)
                if unchanged:
                    self._version = self._current_version()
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
        for entry in sorted(set(self._unused) - busy):  # Neighbours go together, since they may share pages.
            if runs and runs[-1][1] == entry.offset:
                runs[-1][1] += entry.size
            else:
                runs.append([entry.offset, entry.offset + entry.size])
        self._unused = [entry for entry in self._unused if entry in busy]
        with contextlib.suppress(FileNotFoundError), _opened(self._pack, os.O_WRONLY) as pack:
            for start, stop in runs:
                _fallocate(pack, _PUNCH_HOLE, start, stop - start)

    def _remove_if_empty(self) -> None:
        if not self._entries and not self._appending:
            self._folder_synced, self._unused = False, []
            for file in (INDEX_FILE, PACK_FILE):
                (self._folder / file).unlink(missing_ok=True)

    def _current_version(self) -> tuple[object, object]:
        return _version_of(_status(self._folder)), _version_of(_status(self._index))

    def _refresh(self, reread: bool = False) -> None:
        """Reads the folder again if anything else has changed it."""
        if (version := self._current_version()) == self._version and not reread:
            return
        files = set[str]()
        with contextlib.suppress(FileNotFoundError):
            files = {file.name for file in os.scandir(self._folder)}
        entries, replaced = _parse(Path(self._index).read_bytes() if INDEX_FILE in files else b"")
        size = status.st_size if (status := _status(self._pack)) else 0
        cut_off = [name for name, entry in entries.items() if entry.offset + entry.size > size]
        vanished = self._entries.keys() - entries.keys()
        self._end = _page_after(max(self._end, size, *(entries[name].offset + entries[name].size for name in cut_off)))
        self._entries, self._loose = entries, files - {PACK_FILE, INDEX_FILE}
        self._folder_synced, self._version = False, version
        if cut_off or vanished:
            self._on_fault(cut_off)
        with contextlib.suppress(OSError):  # A disk that is read-only still serves what it has.
            if replaced:
                self.sync()
                self._retire(replaced)
            if files != self._loose:
                self._remove_if_empty()


def _parse(index: bytes) -> tuple[dict[str, Entry], list[Entry]]:
    """The latest entry of each name, and the earlier ones that a crash has left."""
    entries, replaced, line_offset = dict[str, Entry](), list[Entry](), 0
    for line in index.split(b"\n"):
        if len(line) > 9 and line[-9:] == b" %08x" % zlib.crc32(text := line[:-9]):
            name, offset, size = text.decode().split()
            if name in entries:
                replaced.append(entries[name])
            entries[name] = Entry(int(offset), int(size), line_offset, len(line))
        line_offset += len(line) + 1
    return entries, replaced


def _write(descriptor: int, pieces: list[Bytes], offset: int) -> None:
    if (written := os.pwritev(descriptor, pieces, offset)) < sum(map(len, pieces)):
        _write(descriptor, [memoryview(b"".join(pieces))[written:]], offset + written)


def _page_after(offset: int) -> int:
    return -(-offset // _PAGE_BYTES) * _PAGE_BYTES


def _status(path: str | Path) -> os.stat_result | None:
    try:
        return os.stat(path)  # noqa: PTH116
    except FileNotFoundError:
        return None


def _version_of(status: os.stat_result | None) -> object:
    return status and (status.st_ino, status.st_size, status.st_mtime_ns)


@contextlib.contextmanager
def _opened(path: str, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
