"""Disks: real files in memory, with a record of what has been synced.

A cluster must survive all of this, on any number of disks at once:

- Syncs and reads are slow, or hang for a while. Writes fail, or the disk is full.
- The power fails. Then each sector that was written since its file's last sync is old or new, and so is the file's
  size. Each name that has come, gone or changed since its folder's last sync is old or new too, each by itself.

And all of this, on one machine at a time and once the last loss has been repaired:

- Bits flip, or pages cannot be read until they are written again.
- The disk comes back empty, or as it was at some earlier moment.

No disk reports a sync that it has not done, and none loses what it has synced in any other way.

The stand-ins are for system calls, so no code can go round them. The scenario's own process looks at the disks from
outside: it never waits for one, and only bad pages fail it.
"""

import contextlib
import errno
import fcntl
import itertools
import os
import random
import shutil
import stat
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, Union

from checker.sim.kernel import Signal, kernel
from checker.sim.system import replace

OUTSIDE = "client"
"""The scenario's process."""
HERE = "/proc/self/cwd"
"""The seed's folder, by an absolute path that is the same in every run."""
TOTAL_BYTES, PAGE_BYTES, _SECTOR_BYTES = 64 << 30, 4096, 512
_SLOW_SYNCS, _SLOW_SYNC_FACTOR = 0.01, 30

Tree = dict[str, Union[bytes, "Tree"]]
"""A folder's contents."""
_Names = dict[str, tuple[int, bool]]
"""Each entry's inode, and whether it is a folder."""

_stat, _open, _pread, _preadv, _listdir, _scandir = os.stat, os.open, os.pread, os.preadv, os.listdir, os.scandir
_disks: dict[str, "Disk"] = {}
_synced_bytes: dict[int, bytes] = {}
_synced_names: dict[int, _Names] = {}
_latest_sync: dict[int, int] = {}
"""These three are by inode, which a file system in memory never uses twice."""
_syncs = itertools.count(1)
_shown: dict[int, tuple[int, int]] = {}
"""By inode, the number and the time of change that nodes see in its place."""


class Disk:
    def __init__(self, folder: str) -> None:
        self.root, self._chance = Path(folder), kernel.chance(f"disk {folder}")
        self.sync_s = self._chance.choice([0.0002, 0.002, 0.008])
        self.slowness, self.free_bytes, self.write_error = 1.0, TOTAL_BYTES // 2, 0
        self.bad_pages: set[tuple[int, int]] = set()
        """Each is an inode, and a page's number."""
        self.at_next_write: list[Callable[[], object]] = []
        self._hung: tuple[str, ...] = ()
        self._freed = Signal()

    @contextlib.contextmanager
    def hanging(self, *ways: str) -> Iterator[None]:
        """The ways are "read" and "write"."""
        self._hung = ways
        yield
        self._hung = ()
        self._freed.fire()

    def cut_power(self) -> None:
        """Its users must be dead."""
        if self.root.is_dir():
            _lose_unsynced(self.root, self._chance.choice([0, 0, 0.5, 0.9]), self._chance)
            _sync_all(self.root)

    def spoil(self, file: Path, offset: int) -> None:
        """The page under that byte cannot be read until it is written."""
        self.bad_pages.add((_stat(file).st_ino, offset // PAGE_BYTES))

    def contents(self) -> Tree:
        return _tree_of(self.root) if self.root.is_dir() else {}

    def put_back(self, contents: Tree) -> None:
        """As a copy from a backup is, so nothing keeps its inode. Its users must be dead."""
        shutil.rmtree(self.root, ignore_errors=True)
        _plant(self.root, contents)
        _sync_all(self.root)
        self.bad_pages.clear()

    def wait(self, way: str) -> None:
        while way in self._hung:
            self._freed.wait()

    def write(self, share: float = 1) -> None:
        """Takes that share of a sync's time, and may fail."""
        self.wait("write")
        while self.at_next_write:
            self.at_next_write.pop()()
        draw = self._chance.random()
        kernel.sleep(share * self.sync_s * self.slowness * (_SLOW_SYNC_FACTOR if draw < _SLOW_SYNCS else 0.5 + draw))
        if error := self.write_error:
            raise OSError(error, os.strerror(error))

    def read(self, descriptor: int, size: int, offset: int) -> None:
        if kernel.process.name != OUTSIDE:
            self.wait("read")
            if self.slowness > 1:
                kernel.sleep(self.sync_s * self.slowness / 10)
        if self.bad_pages and not self.bad_pages.isdisjoint(_pages(descriptor, size, offset)):
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    @property
    def reads_well(self) -> bool:
        return not (self.bad_pages or "read" in self._hung or self.slowness > 1)


def at(folder: str) -> Disk:
    """The one that holds this folder of the seed's. Files that are on none are quick and sound."""
    return _disks.get(folder) or _disks.setdefault(folder, Disk(folder))


def install() -> None:
    replace(os, fsync=_sync, fdatasync=_sync, stat=_status, statvfs=_space, listdir=_sorted_names, scandir=_Entries)
    replace(os, open=_open_when_readable, pread=_read, preadv=_read_into)
    replace(fcntl, flock=lambda *_: None)  # A killed process would keep its locks, and no two nodes share a folder.


def install_in_product() -> None:
    from slicefarm.ledger import places
    from slicefarm.store import _native

    replace(_native, append=_append)
    replace(places, _birth_of=lambda _: "0")


def _within(path: Any) -> str | None:
    """Its path from the seed's folder, if it is in there."""
    name = f"/proc/self/fd/{path}" if isinstance(path, int) else os.fsdecode(path)
    if name.startswith("/proc/self/fd/"):
        number, slash, rest = name.removeprefix("/proc/self/fd/").partition("/")
        name = os.readlink(f"/proc/self/fd/{number}") + slash + rest  # noqa: PTH115
    if not name.startswith("/"):
        return name
    return next((name[len(top) + 1 :] for top in (HERE, os.getcwd()) if name.startswith(f"{top}/")), None)  # noqa: PTH109


def _disk_of(path: Any) -> Disk | None:
    return _disks.get("/".join((_within(path) or "").split("/", 2)[:2]))


def _sync(file: Any) -> None:
    """It covers what was written when it began, and counts only once it has ended."""
    descriptor = file if isinstance(file, int) else file.fileno()
    status, number = os.fstat(descriptor), next(_syncs)
    content = (
        _names_in(descriptor) if stat.S_ISDIR(status.st_mode) else Path(f"/proc/self/fd/{descriptor}").read_bytes()
    )
    if kernel.process.name != OUTSIDE and (disk := _disk_of(descriptor)):
        disk.write()
    if status.st_nlink and number > _latest_sync.get(inode := status.st_ino, 0):
        _latest_sync[inode] = number
        if isinstance(content, bytes):
            _synced_bytes[inode] = content
        else:
            _synced_names[inode] = content


def _append(pack: bytes, pieces: Sequence[Any], offset: int, index: bytes, lines: bytes, at: int, direct: bool) -> None:
    """As slicefarm/store/native/append.c does it."""
    with contextlib.ExitStack() as opened:
        opened.callback(os.close, blobs := _open(pack, os.O_WRONLY))
        opened.callback(os.close, listing := _open(index, os.O_WRONLY))
        if disk := _disk_of(pack):
            disk.write(share=0.2)
        for are_jumps, run in itertools.groupby(pieces, lambda piece: isinstance(piece, int)):
            if are_jumps:
                *_, offset = run
            else:
                written = b"".join(run)
                os.pwrite(blobs, written + bytes(-len(written) % PAGE_BYTES), offset)
                if disk and disk.bad_pages:
                    disk.bad_pages.difference_update(_pages(blobs, len(written), offset))
        _sync(blobs)
        if not os.fstat(blobs).st_nlink:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT))
        os.pwrite(listing, lines, at)


def _pages(descriptor: int, size: int, offset: int) -> Iterator[tuple[int, int]]:
    pages = range(offset // PAGE_BYTES, -(-(offset + size) // PAGE_BYTES))
    return zip(itertools.repeat(os.fstat(descriptor).st_ino), pages)


def _ailing_disk_of(path: Any) -> Disk | None:
    """Finding a descriptor's disk takes longer than the read."""
    return None if all(disk.reads_well for disk in _disks.values()) else _disk_of(path)


def _open_when_readable(path: Any, *how: Any, **named: Any) -> int:
    if kernel.process.name != OUTSIDE and (disk := _ailing_disk_of(path)):
        disk.wait("read")
    return _open(path, *how, **named)


def _read(descriptor: int, size: int, offset: int) -> bytes:
    if disk := _ailing_disk_of(descriptor):
        disk.read(descriptor, size, offset)
    return _pread(descriptor, size, offset)


def _read_into(descriptor: int, buffers: Sequence[Any], offset: int) -> int:
    if disk := _ailing_disk_of(descriptor):
        disk.read(descriptor, sum(map(len, buffers)), offset)
    return _preadv(descriptor, buffers, offset)


def _status(path: Any, **how: Any) -> os.stat_result:
    """A look sets the real time of change to 0, so the next one can tell whether anything has happened since."""
    found = _stat(path, **how)
    if how.get("dir_fd") is not None or _within(path) is None:
        return found
    number, changed_ns = _shown.get(found.st_ino, (len(_shown) + 1, 0))
    if found.st_mtime_ns or not changed_ns:
        os.utime(path, ns=(0, 0))
        now_ns = int(1e9 * (kernel.now + kernel.process.machine.wall_offset_s))
        _shown[found.st_ino] = number, (changed_ns := now_ns + (now_ns == changed_ns))
    times = {f"st_{kind}time{unit}": it for kind in "amc" for unit, it in (("", changed_ns / 1e9), ("_ns", changed_ns))}
    return os.stat_result((found.st_mode, number, *found[2:7], *[changed_ns // 10**9] * 3), times)


def _space(path: Any) -> os.statvfs_result:
    _stat(path)
    free = (disk.free_bytes if (disk := _disk_of(path)) else TOTAL_BYTES // 2) // PAGE_BYTES
    sizes = PAGE_BYTES, PAGE_BYTES, TOTAL_BYTES // PAGE_BYTES, free, free
    return os.statvfs_result((*sizes, 0, 0, 0, 0, 255), {"f_fsid": 1})


def _sorted_names(path: Any = ".") -> list[Any]:
    return sorted(_listdir(path))


class _Entries:
    """What `os.scandir` gives, in the same order on every machine."""

    def __init__(self, path: Any = ".") -> None:
        with _scandir(path) as entries:
            self._entries = iter(sorted(entries, key=lambda entry: entry.name))

    def __iter__(self) -> "_Entries":
        return self

    def __next__(self) -> os.DirEntry[Any]:
        return next(self._entries)

    __enter__ = __iter__

    def close(self, *_: object) -> None:
        pass

    __exit__ = close


def _names_in(folder: Path | int) -> _Names:
    return {entry.name: (entry.inode(), entry.is_dir()) for entry in _Entries(folder)}


def _tree_of(folder: Path) -> Tree:
    entries = _names_in(folder).items()
    return {
        name: _tree_of(folder / name) if is_folder else (folder / name).read_bytes() for name, (_, is_folder) in entries
    }


def _as_synced(inode: int, is_folder: bool) -> bytes | Tree:
    if is_folder:
        return {name: _as_synced(*entry) for name, entry in _synced_names.get(inode, {}).items()}
    return _synced_bytes.get(inode, b"")


def _plant(path: Path, content: bytes | Tree) -> None:
    if isinstance(content, bytes):
        path.write_bytes(content)
    else:
        path.mkdir(mode=0o700, parents=True)
        for name, inner in content.items():
            _plant(path / name, inner)


def _sync_all(folder: Path) -> None:
    names = _synced_names[_stat(folder).st_ino] = _names_in(folder)
    for name, (inode, is_folder) in names.items():
        if is_folder:
            _sync_all(folder / name)
        else:
            _synced_bytes[inode] = (folder / name).read_bytes()


def _lose_unsynced(folder: Path, kept: float, chance: random.Random) -> None:
    """`kept` is the chance of each change."""
    old, new = _synced_names.get(_stat(folder).st_ino, {}), _names_in(folder)
    for name in sorted(old.keys() | new.keys()):
        path, entry = folder / name, new.get(name)
        if entry != old.get(name) and chance.random() >= kept:
            if entry:
                shutil.rmtree(path) if entry[1] else path.unlink()
            if name in old:
                _plant(path, _as_synced(*old[name]))
        elif entry and entry[1]:
            _lose_unsynced(path, kept, chance)
        elif entry and (written := path.read_bytes()) != (synced := _synced_bytes.get(entry[0], b"")):
            path.write_bytes(_torn(synced, written, kept, chance))


def _torn(old: bytes, new: bytes, kept: float, chance: random.Random) -> bytes:
    size, step = len(new if chance.random() < kept else old), chance.choice([_SECTOR_BYTES, PAGE_BYTES])
    pieces = ((new if chance.random() < kept else old)[at : at + step] for at in range(0, size, step))
    return b"".join(piece.ljust(step, b"\0") for piece in pieces)[:size]
