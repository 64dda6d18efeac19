"""How a member reads its whole copy, in pages of a few megabytes. No I/O.

etcd limits a page only by its number of keys, and walks all keys of the span for each page, however few it returns. So
the limit follows the sizes of the values, and a span is cut up along the prefixes of its keys.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from itertools import pairwise
from typing import NamedTuple

import msgspec
import xxhash

from slicefarm.ledger.etcd.gateway import Range, Span
from slicefarm.ledger.protocol import MAX_BYTES, MAX_KEYS

_QUICK_TO_WALK = 8 * MAX_KEYS


@dataclass(frozen=True)
class Unread:
    start: bytes = b"\0"
    end: bytes = b"\xff"
    limit: int = 16

    def without(self, read: Iterable[Span]) -> "list[Unread]":
        """The gaps between these, which lie within it and do not overlap."""
        bounds = [self.start, *(bound for span in sorted(read) for bound in span), self.end]
        return [Unread(start, end) for start, end in zip(bounds[::2], bounds[1::2], strict=True) if start < end]

    def after(self, page: Range, most_bytes: int = MAX_BYTES) -> "list[Unread]":
        """What is left once its first page is read.

        It is always cut at the end of a folder, so that a limit which grew on small values is not used on the next
        folder's large ones.
        """
        if not page.more:
            return []
        largest = max(len(record.key) + len(record.value) for record in page.kvs)
        limit = max(1, min(2 * self.limit, MAX_KEYS, most_bytes // largest))
        first, last = page.kvs[0].key, page.kvs[-1].key
        prefixes = [last[:length] for length in range(len(last), 0, -1) if first.startswith(last[:length])]
        cuts = [each + b"\xff" for each in prefixes if each.endswith(b"/") or page.count > _QUICK_TO_WALK]
        bounds = [last + b"\0", *(cut for cut in cuts if last < cut < self.end), self.end]
        return [Unread(start, end, limit) for start, end in pairwise(bounds)]


class Probe(NamedTuple):
    """A page that one member has read, and asks another about."""

    span: Unread
    revision: int


class Listing(NamedTuple):
    keys: int
    """In the whole span."""
    digest: int
    """Of the page's keys, and when each was written."""

    @classmethod
    def of(cls, page: Range) -> "Listing":
        listed = msgspec.msgpack.encode([(record.key, record.mod_revision) for record in page.kvs])
        return cls(page.count, xxhash.xxh3_64_intdigest(listed))
