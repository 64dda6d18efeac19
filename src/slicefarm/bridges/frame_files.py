"""The file of one held frame.

It begins as a *draft*, which is written but not synced. The kernel then has it, so it outlasts the process, and it
costs the disk next to nothing if it is erased soon. Only a frame that has been synced gets its final name.
"""

import contextlib
import os
import struct
from collections import deque
from pathlib import Path

import msgspec

from slicefarm.bridges.pixels import Packed
from slicefarm.ledger.checksums import DamagedError, checksum, unseal_in_place
from slicefarm.ledger.files import sync_directory
from slicefarm.model.paths import exists

_BIN_32 = struct.Struct(">BI")
_LEAST_SPARE_BYTES, _SPARE_BYTES = 1 << 18, 1 << 27


class Spares:
    """Large drafts that are no longer needed, for later ones to be written over. Any thread may use it.

    That spares the kernel freeing their pages and finding new ones. A checksum covers its file's name, so what a spare
    held never passes for another frame.
    """

    def __init__(self, folder: Path) -> None:
        self._files = deque(folder.glob("*.spare"))
        self.clear()

    def __bool__(self) -> bool:
        return bool(self._files)

    def keep(self, draft: Path, size: int) -> bool:
        if is_wanted := _LEAST_SPARE_BYTES <= size <= _SPARE_BYTES / (len(self._files) + 1):
            self._files.append(draft.rename(draft.with_suffix(".spare")))
        return is_wanted

    def use_for(self, draft: str) -> bool:
        with contextlib.suppress(IndexError, FileNotFoundError):
            return bool(self._files.pop().rename(draft))
        return False

    def clear(self) -> None:
        while self._files:
            with contextlib.suppress(IndexError, OSError):
                self._files.pop().unlink()


def write_file(file: Path, pixels: Packed, spares: Spares | None = None) -> None:
    """Writes its draft. MessagePack's header for the pixels is made here, so that they need not be copied."""
    head = msgspec.msgpack.encode((pixels.shape, pixels.codec, None, None))[:-2]
    head += _BIN_32.pack(0xC6, pixels.data.nbytes)
    draft = f"{file}.draft"
    is_reused = spares and pixels.data.nbytes >= _LEAST_SPARE_BYTES and spares.use_for(draft)
    write_sealed(draft, file.name, head, pixels.data, msgspec.msgpack.encode(pixels.label), cut=bool(is_reused))


def write_sealed(path: Path | str, key: str, *parts: bytes | memoryview, cut: bool = False) -> int:
    """Writes over the start of a file, with no sync, and returns how many bytes that took. `cut` drops the rest.

    Emptying or replacing a file would make ext4 write it out at once. A file object would double the system calls,
    after each of which this thread must win back the interpreter's lock.
    """
    pieces = [memoryview(part).cast("B") for part in (checksum(key.encode(), *parts), *parts)]
    size, descriptor = sum(map(len, pieces)), os.open(path, os.O_WRONLY | os.O_CREAT, 0o666)
    try:
        if cut:
            os.ftruncate(descriptor, size)
        if os.writev(descriptor, pieces) < size:
            raise OSError("the disk took only a part of a file")
    finally:
        os.close(descriptor)
    return size


def sync_file(file: Path) -> None:
    """Gives the draft its final name. After an `OSError`, only writing it again makes it safe."""
    with _draft(file).open("rb") as stream:
        os.fsync(stream.fileno())
        # Later drafts then get these pages. In a virtual machine, fresh ones make a draft several times as slow.
        os.posix_fadvise(stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    _draft(file).replace(file)
    try:
        sync_directory(file.parent)
    except OSError:
        file.replace(_draft(file))  # A frame has only one file.
        raise


def read_file(file: Path) -> Packed:
    """Raises `OSError`, `DamagedError` or `msgspec.DecodeError`."""
    return msgspec.msgpack.decode(unseal_in_place(file.name.encode(), as_found(file).read_bytes()), type=Packed)


def erase_file(file: Path, spares: Spares, size: int) -> None:
    try:
        if not spares.keep(_draft(file), size):
            _draft(file).unlink()
    except FileNotFoundError:
        file.unlink(missing_ok=True)


def as_found(file: Path) -> Path:
    """A draft that could not be recovered, as on a read-only disk, stands in for its file."""
    return _draft(file) if not exists(file) and exists(_draft(file)) else file


def recover(draft: Path) -> None:
    """Syncs a draft that an earlier start left whole, and erases one that it did not. If in doubt, it stays."""
    with contextlib.suppress(OSError):
        try:
            unseal_in_place(draft.stem.encode(), draft.read_bytes())
        except DamagedError:
            draft.unlink()
        else:
            sync_file(draft.with_suffix(""))


def _draft(file: Path) -> Path:
    return file.with_suffix(".draft")
