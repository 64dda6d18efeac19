"""A strict reader of bbolt, etcd's database file. Only its two headers have checksums, so this checks its shape."""

import functools
import mmap
import os
import struct
from collections.abc import Iterator
from typing import BinaryIO

from slicefarm.ledger.checksums import DamagedError

_PAGE = struct.Struct("<QHHI")
"""Its number, kind, count of elements, and further pages."""
_HEADER = struct.Struct("<8xI4xQ24xQQ")
"""The size of a page, the root's page, the transaction and the checksum."""
_LEAF_ELEMENT, _BRANCH_ELEMENT = struct.Struct("<4xIII"), struct.Struct("<IIQ")
"""Where the key is and its size, and then the value's size or the child's page."""
_BUCKET = struct.Struct("<Q8x")
_BRANCH, _LEAF = 1, 2

Entries = Iterator[tuple[bytes, bytes]]


class BoltFile:
    """Damage raises `DamagedError`, or `struct.error` or `RecursionError` if it leads nowhere.

    The file is read, not mapped, so that a bad sector raises `OSError` and does not kill the process.
    """

    def __init__(self, file: BinaryIO) -> None:
        self._file, self._file_bytes = file, file.seek(0, os.SEEK_END)
        self._last_page = 0, b""
        first = _header(self._read(0, _PAGE.size + _HEADER.size))
        second = _header(self._read(first[1] if first else mmap.PAGESIZE, _PAGE.size + _HEADER.size))
        require(bool(first or second), "Neither header passes its checksum")
        _, self._page_bytes, self._root = max(filter(None, (first, second)))
        self._buckets = dict(self._below(self._root))

    def bucket(self, name: bytes) -> Entries:
        """In the order of the keys. A small bucket has its page within its own entry."""
        require(name in self._buckets, f"It has no bucket {name!r}")
        (root,) = _BUCKET.unpack_from(entry := self._buckets[name])
        return self._below(root) if root else self._entries(entry[_BUCKET.size :])

    def offset_of(self, bucket: bytes, key: bytes) -> int:
        """Where in the file that key's value is. It reads the whole bucket."""
        entry = key + dict(self.bucket(bucket))[key]
        (root,) = _BUCKET.unpack_from(self._buckets[bucket])
        for _ in self._below(root or self._root):
            at, content = self._last_page
            if (found := content.find(entry)) >= 0:
                return at + found + len(key)
        raise KeyError(key)

    def _read(self, at: int, size: int) -> bytes:
        require(at + size <= self._file_bytes, "A page lies beyond its end")
        self._file.seek(at)
        return self._file.read(size)

    def _below(self, page: int) -> Entries:
        at = page * self._page_bytes
        number, _, _, further = _PAGE.unpack(self._read(at, _PAGE.size))
        require(number == page, f"Page {page} is lost")
        self._last_page = at, self._read(at, (1 + further) * self._page_bytes)
        return self._entries(self._last_page[1])

    def _entries(self, content: bytes) -> Entries:
        """bbolt packs keys and values right behind the elements, so a wrong count, place or size shows as a gap."""
        _, kind, count, _ = _PAGE.unpack_from(content)
        require(kind == _LEAF or (kind == _BRANCH and count > 0), "A page is of no known kind")
        element, first, last = _LEAF_ELEMENT if kind == _LEAF else _BRANCH_ELEMENT, _PAGE.size, b""
        cursor = first + count * element.size
        for place in range(first, cursor, element.size):
            offset, key_bytes, rest = element.unpack_from(content, place)
            key = content[cursor : cursor + key_bytes]
            require(place + offset == cursor and key > last, "A page's keys are out of place")
            cursor += key_bytes
            if kind == _LEAF:
                yield (last := key), content[cursor : (cursor := cursor + rest)]
                continue
            for last, value in self._below(rest):
                require(last >= key, "A page is under the wrong key")
                yield last, value
            require(last >= key, "A page is empty")


def require(condition: bool, otherwise: str) -> None:
    if not condition:
        raise DamagedError(f"etcd's database is damaged. {otherwise}.")


def _header(page: bytes) -> tuple[int, int, int] | None:
    page_bytes, root, transaction, checksum = _HEADER.unpack_from(page, _PAGE.size)
    covered = page[_PAGE.size : -8]
    fnv_1a = functools.reduce(lambda sum_, byte: (sum_ ^ byte) * 0x100000001B3 % 2**64, covered, 0xCBF29CE484222325)
    return (transaction, page_bytes, root) if fnv_1a == checksum else None
