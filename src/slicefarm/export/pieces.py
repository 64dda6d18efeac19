"""Bytes at their place in an export, and the receipts by which a later run knows that they are still there.

Nothing is synced until the end. A receipt is believed only once its bytes have been read back, so it does not matter
in which order a crash let writes reach the disk.
"""

import os
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec
import xxhash

from slicefarm.blobs.format import Bytes

_WRITE_BACK_BYTES = 1 << 18


class Piece(NamedTuple):
    name: str
    """A path inside the export, or nothing where the export is one file."""
    parts: Iterable[Bytes]
    """Taken once, by the thread that writes them."""
    offset: int | None = None
    """Without one, the piece is a whole file."""


class Receipt(msgspec.Struct, frozen=True, array_like=True, gc=False):
    name: str
    offset: int
    size: int
    checksum: int


def write_piece(root: Path, piece: Piece) -> Receipt:
    path, offset, checksum = root / piece.name, piece.offset or 0, xxhash.xxh3_64()
    if "/" in piece.name:
        path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb" if piece.offset is None else "r+b") as file:
        file.seek(offset)
        for part in piece.parts:
            file.write(part)
            checksum.update(part)
        size = file.tell() - offset
        if size >= _WRITE_BACK_BYTES:  # Sets the disk to work now, rather than at the final sync.
            file.flush()
            os.posix_fadvise(file.fileno(), offset, size, os.POSIX_FADV_DONTNEED)
    return Receipt(piece.name, offset, size, checksum.intdigest())


def is_intact(root: Path, receipt: Receipt) -> bool:
    try:
        with (root / receipt.name).open("rb") as file:
            file.seek(receipt.offset)
            return xxhash.xxh3_64_intdigest(file.read(receipt.size)) == receipt.checksum
    except FileNotFoundError:
        return False
