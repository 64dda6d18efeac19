"""Bytes at their place in an export, and the receipts by which a later run knows that they are still there.

Each piece is synced through the descriptor that wrote it, since a later one may not hear of a failed write-back.
A later run believes a receipt only once it has read the bytes back.
"""

import contextlib
import errno
import fcntl
import os
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec
import xxhash

_RUN_BYTES = 1 << 22
"""What goes to the disk, or comes from it, at a time: enough to be worth a seek."""


class Piece(NamedTuple):
    name: str
    """A path inside the export, or nothing where the export is one file."""
    parts: Iterable[bytes | memoryview]
    """Taken once, and each is written before the next is taken."""
    offset: int | None = None
    """Without one, the piece is a whole file."""
    direct: bool = False
    """Its parts are whole pages, in memory and in the file, so they need not pass through the file cache."""


class Place(NamedTuple):
    name: str
    offset: int
    size: int


class Receipt(msgspec.Struct, frozen=True, array_like=True, gc=False):
    name: str
    offset: int
    size: int
    checksum: int


def write_piece(root: Path, piece: Piece) -> Receipt:
    """It makes few system calls. Python's own files make a dozen, and each gives up the interpreter's lock."""
    start = unsent = end = piece.offset or 0
    descriptor, checksum = _opened(root, piece), xxhash.xxh3_64()
    try:
        if piece.direct:
            with contextlib.suppress(OSError):  # Not every file system allows it.
                fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
        for content in piece.parts:
            checksum.update(part := memoryview(content))
            while part:
                written = _write(descriptor, part, end)
                part, end = part[written:], end + written
            unsent = _write_back(descriptor, unsent, end)
        os.fdatasync(descriptor)
    finally:
        os.close(descriptor)
    return Receipt(piece.name, start, end - start, checksum.intdigest())


def read_back(root: Path, place: Place) -> Receipt:
    checksum = xxhash.xxh3_64()
    with (root / place.name).open("rb") as file:
        file.seek(place.offset)
        for start in range(0, place.size, _RUN_BYTES):
            checksum.update(file.read(min(_RUN_BYTES, place.size - start)))
    return Receipt(*place, checksum.intdigest())


def is_intact(root: Path, receipt: Receipt) -> bool:
    try:
        return read_back(root, Place(receipt.name, receipt.offset, receipt.size)) == receipt
    except FileNotFoundError:
        return False


def checksum_of(receipts: Iterable[Receipt]) -> str:
    """Of a whole export, whatever the order of its pieces."""
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(sorted(map(msgspec.structs.astuple, set(receipts)))))


def _opened(root: Path, piece: Piece) -> int:
    path, flags = root / piece.name, os.O_WRONLY | (os.O_CREAT | os.O_TRUNC if piece.offset is None else 0)
    try:
        return os.open(path, flags, 0o666)
    except FileNotFoundError:
        if "/" not in piece.name:
            raise
    path.parent.mkdir(parents=True, exist_ok=True)
    return os.open(path, flags, 0o666)


def _write(descriptor: int, part: memoryview, offset: int) -> int:
    try:
        return os.pwrite(descriptor, part, offset)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
    fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)  # This disk's blocks are larger than a page.
    return os.pwrite(descriptor, part, offset)


def _write_back(descriptor: int, start: int, end: int) -> int:
    """Sets the disk to work now, rather than at the sync, if there is enough to do. Gives the next start."""
    if end - start < _RUN_BYTES:
        return start
    os.posix_fadvise(descriptor, start, end - start, os.POSIX_FADV_DONTNEED)
    return end
