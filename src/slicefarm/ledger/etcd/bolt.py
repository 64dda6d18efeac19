"""A strict reader of bbolt, etcd's database file. Only its two headers have checksums, so this checks its shape."""

import functools
import mmap
import struct
from collections.abc import Iterator

from slicefarm.ledger.checksums import DamagedError

_PAGE = struct.Struct("<QHHI")
"""Its number, kind, count of elements, and further pages."""
_HEADER = struct.Struct("<8xI4xQ24xQQ")
"""The size of a page, the root's page, the transaction and the checksum."""
_LEAF_ELEMENT, _BRANCH_ELEMENT = struct.Struct("<4xIII"), struct.Struct("<IIQ")
"""Where the key is and its size, and then the value's size or the child's page."""
_BUCKET = struct.Struct("<Q8x")
_BRANCH, _LEAF = 1, 2

Content = bytes | mmap.mmap
Entries = Iterator[tuple[bytes, bytes]]


class BoltFile:
    """Damage raises `DamagedError`, or `struct.error` or `RecursionError` if it leads nowhere."""

    def __init__(self, content: Content) -> None:
        headers = [header for at in (0, mmap.PAGESIZE) if (header := _header(content, at + _PAGE.size))]
        require(bool(headers), "Neither header passes its checksum")
        self._content, (_, self._page_bytes, root) = content, max(headers)
        self._buckets = dict(self._below(root))

    def bucket(self, name: bytes) -> Entries:
        """In the order of the keys. A small bucket has its page within its own entry."""
        require(name in self._buckets, f"It has no bucket {name!r}")
        (root,) = _BUCKET.unpack_from(entry := self._buckets[name])
        return self._below(root) if root else self._entries(entry, _BUCKET.size)

    def _below(self, page: int) -> Entries:
        at = page * self._page_bytes
        require(at < len(self._content) and _PAGE.unpack_from(self._content, at)[0] == page, f"Page {page} is lost")
        return self._entries(self._content, at)

    def _entries(self, content: Content, at: int) -> Entries:
        """bbolt packs keys and values right behind the elements, so a wrong count, place or size shows as a gap."""
        _, kind, count, _ = _PAGE.unpack_from(content, at)
        require(kind == _LEAF or (kind == _BRANCH and count > 0), "A page is of no known kind")
        element, first, last = _LEAF_ELEMENT if kind == _LEAF else _BRANCH_ELEMENT, at + _PAGE.size, b""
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


def _header(content: Content, at: int) -> tuple[int, int, int] | None:
    page_bytes, root, transaction, checksum = _HEADER.unpack_from(content, at)
    covered = content[at : at + _HEADER.size - 8]
    fnv_1a = functools.reduce(lambda sum_, byte: (sum_ ^ byte) * 0x100000001B3 % 2**64, covered, 0xCBF29CE484222325)
    return (transaction, page_bytes, root) if fnv_1a == checksum else None
