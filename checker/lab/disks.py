"""A node's disk: a plain folder, or an ext4 file system of its own that can fill up, crawl and lose power."""

import contextlib
import fcntl
import glob
import os
import random
import secrets
import shutil
import struct
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from checker.lab import medium
from checker.lab.system import BLKIO, call

SIZE_BYTES = 4 << 30
FIBMAP = 1
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class Folder:
    def __init__(self, root: Path) -> None:
        self.root, self.data_dir, self._old = root, root / "data", root.with_suffix(".old")
        root.mkdir(parents=True)

    def used_bytes(self) -> int:
        used = 0
        for folder, _, files in os.walk(self.data_dir):
            for file in files:
                with contextlib.suppress(FileNotFoundError):
                    used += Path(folder, file).stat().st_blocks * 512
        return used

    def remember(self) -> None:
        """Keeps a copy for `go_back`. Pause the node first."""
        self.data_dir.mkdir(exist_ok=True)
        call("cp", "-a", "--sparse=always", self.data_dir, self._old)

    def empty(self) -> None:
        if self.data_dir.exists():
            shutil.rmtree(self.data_dir)
        self._sync()

    def go_back(self) -> None:
        self.empty()
        call("cp", "-a", self._old, self.data_dir)
        self._sync()

    def swap(self) -> None:
        """Changes places with a second disk, which is empty at first. Stop the node first."""
        shelf, in_hand = self.root / "shelf", self.root / "in-hand"
        shelf.mkdir(exist_ok=True)
        self.data_dir.mkdir(exist_ok=True)
        for source, target in ((self.data_dir, in_hand), (shelf, self.data_dir), (in_hand, shelf)):
            source.rename(target)
        self._sync()

    @contextlib.contextmanager
    def unmounted(self) -> Iterator[None]:
        """An empty folder takes its place. What is written there is gone afterwards, as it would be under a mount."""
        self.data_dir.rename(away := self.root / "unmounted")
        self.data_dir.mkdir()
        yield
        self.data_dir.rename(self.root / "mount-point")
        away.rename(self.data_dir)
        self._sync()

    def flip_bits(self, pattern: str, rng: random.Random, at_most: int) -> dict[Path, bytes]:
        """Flips one bit in each of some files, in place. Returns their damaged contents."""
        # Path.glob fails if a running store removes a folder meanwhile.
        names = glob.glob(pattern, root_dir=self.data_dir, recursive=True, include_hidden=True)  # noqa: PTH207
        files = sorted(path for name in names if (path := self.data_dir / name).is_file())
        damaged = {}
        for path in rng.sample(files, min(at_most, len(files))):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                # Zeros at the end are space set aside, where a flip would test nothing.
                if content := bytearray(file.read().rstrip(b"\0")):
                    offset = rng.randrange(len(content))
                    content[offset] ^= 1 << rng.randrange(8)
                    os.pwrite(file.fileno(), content[offset : offset + 1], offset)
                    os.fsync(file.fileno())
                    damaged[path] = bytes(content)
        return damaged

    def _sync(self) -> None:
        call("sync", "--file-system", self.root)


class Volume(Folder):
    """Use it only under `system.PRIVATE`, which unmounts it and frees its loop device."""

    def __init__(self, root: Path) -> None:
        super().__init__(root)
        self._image = root.with_suffix(".ext4")
        with self._image.open("wb") as image:
            image.truncate(SIZE_BYTES)
        call("mkfs.ext4", "-q", "-m", "0", "-E", "lazy_itable_init=1,lazy_journal_init=1", self._image)
        self._mount(self._image)

    def cut_power(self) -> None:
        """From now on nothing reaches the device, so whatever was not synced is lost."""
        descriptor = os.open(self.root, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def restore_power(self) -> None:
        _unmount(self.root)
        self._mount(self._image)

    @contextlib.contextmanager
    def bad_sectors(self, places: Iterable[tuple[Path, int]]) -> Iterator[None]:
        """The blocks under these bytes of these files cannot be read until they are written. Stop the node first."""
        self._sync()
        blocks = [str(_block_under(*place)) for place in places]
        (served := self._image.with_suffix(".served")).touch()
        _unmount(self.root)
        command = [sys.executable, medium.__file__, str(self._image), str(served), *blocks]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as server:
            try:
                assert server.stdout and server.stdout.readline()
                self._mount(served)
                # Through the page cache, every error would become EIO.
                call("losetup", "--direct-io=on", call("findmnt", "-n", "-o", "SOURCE", self.root))
                yield
                _unmount(self.root)
                _unmount(served)
            finally:
                server.kill()
        self._mount(self._image)

    @contextlib.contextmanager
    def full(self, but_bytes: int = 0) -> Iterator[None]:
        filler = self.root / "filler"
        with filler.open("wb") as file:
            size = SIZE_BYTES
            while size >= 4096:
                try:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
                except OSError:
                    size //= 2
            file.truncate(max(0, os.fstat(file.fileno()).st_size - but_bytes))
        yield
        filler.unlink()
        self._sync()

    @contextlib.contextmanager
    def slow(self, pids: list[int], writes_per_s: int) -> Iterator[None]:
        device = self.root.stat().st_dev
        own = next(line for line in Path("/proc/self/cgroup").read_text().splitlines() if ":blkio:" in line)
        parent = BLKIO / own.split(":")[2].lstrip("/")
        group = parent / f"checker-{secrets.token_hex(6)}"
        group.mkdir()
        limit = group / "blkio.throttle.write_iops_device"
        try:
            limit.write_text(f"{os.major(device)}:{os.minor(device)} {writes_per_s}")
            _move(pids, group)
            yield
        finally:
            limit.write_text(f"{os.major(device)}:{os.minor(device)} 0")
            while members := (group / "cgroup.procs").read_text().split():
                _move([int(pid) for pid in members], parent)
            group.rmdir()

    def _mount(self, image: Path) -> None:
        # A long commit interval, so that only a node's own syncs save anything.
        call("mount", "-o", "loop,commit=600,noinit_itable,noauto_da_alloc", image, self.root)


def _unmount(path: Path) -> None:
    # The last threads of a killed process may hold their files for a moment longer.
    for _ in range(50):
        with contextlib.suppress(RuntimeError):
            call("umount", path)
            return
        time.sleep(0.1)
    raise RuntimeError(f"Cannot unmount {path}: something still uses it")


def _block_under(file: Path, offset: int) -> int:
    with file.open("rb") as opened:
        (block,) = struct.unpack("i", fcntl.ioctl(opened, FIBMAP, struct.pack("i", offset // medium.BLOCK_BYTES)))
    assert block, f"{file} has a hole at {offset}"
    return int(block)


def _move(pids: list[int], group: Path) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            (group / "cgroup.procs").write_text(str(pid))
